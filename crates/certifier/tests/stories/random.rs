//! Random logs over a few entities, with every kind of read, condition and edit.

use meridian_protocol::flat::{FlatTransaction, PackedCommand, PackedProposal};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::twin::Twin;
use super::*;

struct Dice {
    rng: Pcg64Mcg,
    end: Position,
    sent: Vec<Proposal>,
    /// Draw only what the first release could log.
    is_first_release: bool,
    /// Draw marks, and so few keys that an attribute has several writes between a read and its commit.
    has_marks: bool,
}

impl Dice {
    fn new(seed: u64) -> Self {
        let rng = Pcg64Mcg::seed_from_u64(seed);
        Self {
            rng,
            end: Position::ZERO,
            sent: Vec::new(),
            is_first_release: false,
            has_marks: false,
        }
    }

    fn below(&mut self, bound: u64) -> u64 {
        self.rng.random::<u64>() % bound
    }

    fn list<T>(&mut self, most: u64, mut item: impl FnMut(&mut Self) -> T) -> Vec<T> {
        let most = if self.below(50) == 0 { 6 * most } else { most };
        (0..self.below(most + 1)).map(|_| item(self)).collect()
    }

    fn key(&mut self) -> Key {
        let number = self.below(if self.has_marks { 2 } else { 24 });
        format!("{}/{number}", ["e", "é", &"long".repeat(40)][number as usize % 3]).into()
    }

    fn name(&mut self) -> Name {
        ["slot", "holder", "status", "größe"][self.below(4) as usize].into()
    }

    fn field(&mut self) -> Field {
        Field::new(self.key(), self.name())
    }

    fn number(&mut self) -> Value {
        match self.below(12) {
            0 => i64::MAX.into(),
            1..4 => (self.below(6) as f64 / 2.0).into(),
            _ => (self.below(4) as i64 - 1).into(),
        }
    }

    fn value(&mut self) -> Value {
        match self.below(20) {
            0 => Value::Bytes(vec![0xff; self.below(4_000) as usize].into()),
            1 => (self.below(2) == 0).into(),
            2 => "".into(),
            3..9 => self.key().into(),
            _ => self.number(),
        }
    }

    fn found(&mut self) -> Option<Value> {
        (self.below(4) > 0).then(|| self.value())
    }

    fn position(&mut self) -> Position {
        match self.below(100) {
            0 => self.end + self.below(30),
            10..80 if self.has_marks => Position(self.end.0.saturating_sub(self.below(40))),
            1..10 => Position(self.end.0.saturating_sub(self.below(400))),
            _ => Position(self.end.0.saturating_sub(self.below(4))),
        }
    }

    fn condition(&mut self, depth: u64) -> Condition {
        let test = match self.below(if depth < 3 { 11 } else { 8 }) {
            0 => Test::Absent,
            1 => Test::Present,
            2 => Test::Equals(self.value()),
            3 => Test::NotEquals(self.value()),
            4 => Test::LessThan(self.number()),
            5 => Test::AtMost(self.number()),
            6 => Test::GreaterThan(self.number()),
            7 => Test::AtLeast(self.number()),
            8 => return Condition::All(self.list(3, |it| it.condition(depth + 1))),
            _ => return Condition::Any(self.list(4, |it| it.condition(depth + 1))),
        };
        Condition::Test(self.field(), test)
    }

    fn deepest_condition(&mut self) -> Condition {
        (0..limits::CONDITION_DEPTH).fold(self.condition(u64::MAX), |inner, _| {
            let mut parts = self.list(1, |it| it.condition(u64::MAX));
            parts.insert(self.below(parts.len() as u64 + 1) as usize, inner);
            if self.below(2) == 0 { Condition::All(parts) } else { Condition::Any(parts) }
        })
    }

    fn mark(&mut self) -> Option<Mark> {
        self.has_marks.then(|| Mark::new(self.below(8))).flatten()
    }

    fn as_of(&mut self) -> Option<AsOf> {
        self.mark().map(|mark| AsOf { mark, is_time: false })
    }

    fn intent(&mut self) -> WriteIntent {
        let has_key = self.below(8) > 0;
        let edit = |it: &mut Self| match it.below(if has_key { 10 } else { 8 }) {
            0..6 => Edit::Set(it.value()),
            6 => Edit::Remove,
            7 => Edit::Copy(it.field()),
            8 => Edit::Add(it.number()),
            _ if it.is_first_release => Edit::Add(it.number()),
            _ => Edit::ChainedAdd(it.number()),
        };
        let target =
            if has_key { WriteTarget::Key(self.key()) } else { WriteTarget::From(self.field()) };
        let edits = self.list(3, |it| (it.name(), edit(it)));
        WriteIntent {
            target,
            remove: self.below(8) == 0,
            edits,
            set_as_of: self.as_of(),
            erase: None,
        }
    }

    fn transaction(&mut self) -> Transaction {
        let reads = self.list(2, |it| {
            let is_whole = it.below(4) == 0;
            let attributes =
                if is_whole { Selection::All } else { Selection::Only(it.list(3, Self::name)) };
            Read { entity: it.key(), attributes, position: it.position() }
        });
        let conditions = self.list(2, |it| match it.below(3) {
            0 if it.is_first_release => it.deepest_condition(),
            0 => Condition::AfterWrites(it.below(6) as u32, it.list(2, |it| it.condition(1))),
            _ => it.condition(0),
        });
        let prefixes = (self.below(4) == 0).then_some(["e/", "long"].as_slice());
        let key_scope = codec::decode(&codec::encode(&prefixes)).unwrap();
        Transaction {
            searches: Vec::new(),
            reads,
            conditions,
            writes: self.list(4, Self::intent),
            key_scope,
        }
    }

    fn pre_read(&mut self, inputs: usize) -> PreRead {
        let conflict = |it: &mut Self| Conflict {
            entity: it.key(),
            attribute: (it.below(5) > 0).then(|| it.name()),
            overtaken_at: Position::ZERO,
            value: it.found(),
        };
        let overtaken = (self.below(6) == 0).then(|| self.list(1, conflict));
        let inputs =
            (0..inputs).map(|_| Marked { value: self.found(), mark: self.mark() }).collect();
        PreRead { position: self.position(), inputs, overtaken }
    }

    fn proposal(&mut self, least_budget: u32) -> Proposal {
        let sequence = self.sent.len() as u64;
        if sequence > 0 && self.below(10) == 0 {
            let nth = self.below(sequence);
            let mut again = self.sent[nth as usize].clone();
            if self.below(5) == 0 {
                again.idempotency_key.fingerprint = Fingerprint::default();
            }
            return again;
        }
        let transaction = self.transaction();
        let inputs = transaction.inputs().len();
        let has_pre_read = if inputs > 0 { self.below(50) > 0 } else { self.below(5) == 0 };
        let pre_read = has_pre_read.then(|| self.pre_read(inputs));
        let client = ["desk", "\0gateway", &"a long name".repeat(4)][self.below(3) as usize].into();
        let id = RequestId { client, sequence };
        let fingerprint = Fingerprint::of_transaction(&id, &transaction);
        let budget = Proposal::budget_for(&Default::default(), &transaction, pre_read.as_ref());
        let correlation_id = CorrelationId(self.rng.random());
        let proposal = Proposal {
            caller: ReplyTo { gateway: self.below(300) as u16, correlation_id, turn_claim: None },
            idempotency_key: IdempotencyKey { fingerprint, ..IdempotencyKey::new(id, 0) },
            deadline: if self.below(50) == 0 { LogTime::ZERO } else { LogTime::NEVER },
            budget: least_budget.max(if self.below(8) == 0 { budget / 4 } else { budget }),
            command: Command::Transact { transaction, pre_read },
        };
        self.sent.push(proposal.clone());
        proposal
    }
}

/// The certifier's verdicts, each with the twin's.
fn certify_random_log(seed: u64, has_plain_writes: bool, least_budget: u32) -> Vec<[Verdict; 2]> {
    let (mut dice, mut harness, mut twin) = (Dice::new(seed), StoryHarness::new(), Twin::default());
    let mut verdicts = Vec::new();
    for _ in 0..400 {
        harness.layout.time = harness.layout.time + Duration::from_millis(dice.below(200));
        dice.end = harness.layout.through;
        if has_plain_writes && dice.below(2) == 0 {
            let (name, value) = (["status", "größe"][dice.below(2) as usize], dice.found());
            let changes = [(name, value.as_ref().map(Value::as_ref))].into_iter().collect();
            let write = Write { entity: dice.key(), removed: false, changes };
            twin.writes.push((dice.end.next(), write.clone()));
            harness.fold(Some(write), Vec::new());
            continue;
        }
        let proposals = dice.list(12, |it| it.proposal(least_budget));
        let fold = (harness.window.horizon_for(&harness.layout).position, harness.layout.time);
        for (verdict, proposal) in harness.fold(None, proposals.clone()).into_iter().zip(proposals)
        {
            let expected = twin.certify(proposal, verdict.position, fold);
            verdicts.push([verdict, expected]);
        }
    }
    verdicts
}

#[test]
fn verdicts_are_those_of_a_slow_and_obvious_certifier() {
    let mut kinds = BTreeMap::<String, usize>::new();
    for seed in 0..40 {
        let (has_plain_writes, least_budget) = [(false, 0), (true, 4 << 20)][seed as usize % 2];
        for [verdict, expected] in certify_random_log(seed, has_plain_writes, least_budget) {
            assert_eq!(verdict, expected, "seed {seed}");
            let kind = match verdict.result {
                Ok(Outcome::Declined { reason, .. }) => format!("{reason:?}"),
                Ok(outcome) => format!("{outcome:?}"),
                Err(denial) => format!("{denial:?}"),
            };
            *kinds.entry(kind.split([' ', '(']).next().unwrap().into()).or_default() += 1;
        }
    }
    assert!(kinds.len() == 10 && kinds.values().all(|count| *count > 50), "{kinds:?}");
}

#[test]
fn conditions_and_copies_see_the_write_that_won() {
    let (mut committed, mut without_values) = (0, 0);
    for seed in 0..30 {
        let mut dice = Dice { has_marks: true, ..Dice::new(seed) };
        let (mut harness, mut twin) = (StoryHarness::new(), Twin::default());
        for _ in 0..1_500 {
            harness.layout.time = harness.layout.time + Duration::from_millis(dice.below(50));
            dice.end = harness.layout.through;
            if dice.below(4) > 0 {
                let (name, value) = (["status", "größe"][dice.below(2) as usize], dice.found());
                let changes = Changes::from_iter([(name, value.as_ref().map(Value::as_ref))]);
                let write = Write {
                    entity: dice.key(),
                    removed: false,
                    changes: changes.with_as_of(dice.as_of()),
                };
                twin.writes.push((dice.end.next(), write.clone()));
                harness.fold(Some(write), Vec::new());
                continue;
            }
            let proposals = dice.list(4, |it| it.proposal(4 << 20));
            let fold = (harness.window.horizon_for(&harness.layout).position, harness.layout.time);
            for (verdict, proposal) in
                harness.fold(None, proposals.clone()).into_iter().zip(proposals)
            {
                assert_eq!(verdict, twin.certify(proposal, verdict.position, fold), "seed {seed}");
                committed += usize::from(verdict.result.as_ref().is_ok_and(Outcome::is_committed));
                without_values += usize::from(verdict.result.is_ok_and(|it| it.omits_values()));
            }
        }
    }
    assert!(committed > 500 && without_values > 500, "{committed} and {without_values}");
}

/// The hash was taken from the certifier that decoded each proposal into owned values.
#[test]
fn a_log_keeps_its_verdicts_byte_for_byte() {
    let verdicts = (0..20).flat_map(|seed| certify_random_log(seed, true, 0));
    let hash = verdicts.fold(0, |hash, [it, _]| codec::extend_hash(hash, &codec::encode(&it)));
    assert_eq!(hash, 5978151025556567469);
}

/// The hash was taken from the first release's certifier and screens. A denial names the budget to
/// retry with, which depends on each charge, so many budgets are small.
#[test]
fn a_log_of_the_first_release_keeps_its_verdicts_byte_for_byte() {
    let (mut hash, mut denials) = (0, 0);
    for seed in 0..20 {
        let mut dice = Dice { is_first_release: true, ..Dice::new(seed) };
        let mut harness = StoryHarness::new();
        for _ in 0..600 {
            harness.layout.time = harness.layout.time + Duration::from_millis(dice.below(100));
            dice.end = harness.layout.through;
            if dice.below(3) > 0 {
                let changes = dice.list(4, |it| {
                    (["status", "größe", "a", "b", "c"][it.below(5) as usize], it.found())
                });
                let changes =
                    changes.iter().map(|(name, it)| (name, it.as_ref().map(Value::as_ref)));
                let write =
                    Write { entity: dice.key(), removed: false, changes: changes.collect() };
                harness.fold(Some(write), Vec::new());
                continue;
            }
            let proposals = dice.list(12, |it| {
                it.end = Position(harness.layout.through.0.saturating_sub(30 * it.below(3)));
                let proposal = it.proposal(0);
                let budget = if it.below(2) == 0 { it.below(600) as u32 } else { proposal.budget };
                Proposal { budget, ..proposal }
            });
            for verdict in harness.fold(None, proposals) {
                denials += usize::from(matches!(verdict.result, Err(DenialReason::OverBudget(_))));
                hash = codec::extend_hash(hash, &codec::encode(&verdict));
            }
        }
    }
    assert_eq!((hash, denials), (6665200827844042578, 2_284));
}

#[test]
fn damaged_commands_are_refused_or_certified_as_what_they_decode_to() {
    let (mut dice, mut harness, mut twin) = (Dice::new(1), StoryHarness::new(), Twin::default());
    let (mut refused, mut certified) = (0, 0);
    for _ in 0..100 {
        dice.end = harness.layout.through;
        let (mut block, mut decoded) = (Vec::new(), Vec::new());
        for _ in 0..400 {
            let mut proposal = PackedProposal::from(dice.proposal(4 << 20));
            let mut bytes = proposal.command.0.to_vec();
            let (at, any) = (dice.below(bytes.len() as u64) as usize, dice.rng.random());
            match dice.below(5) {
                0 => bytes[at] = any,
                1 => bytes[at] = any % 6,
                2 => bytes.truncate(at),
                3 => _ = bytes.remove(at),
                // If it is a number, this spells the same one in two bytes.
                _ => _ = bytes.splice(at..=at, [proposal.command.0[at] | 0x80, 0]),
            }
            proposal.command = PackedCommand(bytes.into());
            let unpacked = proposal.clone().unpack();
            assert_eq!(proposal.command.is_well_formed(), unpacked.is_ok(), "{proposal:?}");
            match unpacked {
                Ok(unpacked @ Proposal { command: Command::Transact { .. }, .. }) => {
                    block.push(proposal);
                    decoded.push(unpacked);
                }
                _ => refused += 1,
            }
        }
        let fold = (Position::ZERO, LogTime::ZERO);
        for (verdict, proposal) in harness.packed_fold(None, block).into_iter().zip(decoded) {
            let expected = twin.certify(proposal, verdict.position, fold);
            assert!(
                codec::encode(&verdict) == codec::encode(&expected),
                "{verdict:?} {expected:?}"
            );
            certified += 1;
        }
    }
    assert!(refused > 10_000 && certified > 5_000, "{refused} and {certified}");
}

#[test]
fn conditions_may_nest_just_as_deeply_in_rows_as_in_owned_values() {
    let is_accepted = |depth| {
        let groups = [1, 1].repeat(depth);
        let command = PackedCommand([&[0, 0], &groups[..], &[0, 0, 0, 0]].concat().into());
        let is_read = command.read(&mut FlatTransaction::default()).is_ok();
        assert_eq!(is_read, codec::decode::<Command>(&command.0).is_ok(), "{depth}");
        is_read
    };
    let depths = [0, limits::CONDITION_DEPTH, limits::CONDITION_DEPTH + 1, 1_000_000];
    assert_eq!(depths.map(is_accepted), [true, true, false, false]);
}
