//! Random runs with lost requests, lost answers, late arrivals, refusals and backlogs.

use meridian_checker::CheckCounts;
use meridian_model::api::{Ack, At, Call, Code, Reply};
use meridian_model::query::{KeyFilter, Search};
use meridian_model::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::world::{CheckerWorld, Op};

/// How much of the truth the record shows.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Observer {
    /// No subscriber, and no unknown outcome is settled on purpose.
    Nobody,
    /// Subscribers that follow some entities for some of the time.
    Partly,
    /// Every request has an id, and a subscriber sees the whole log.
    Fully,
}

struct RandomRun {
    world: CheckerWorld,
    rng: Pcg64Mcg,
    observer: Observer,
    /// Whether most writes have an `as_of` or a `set_as_of`.
    has_marks: bool,
    /// Requests with ids, which may be sent again.
    resendable: Vec<Op>,
    /// Sends that the network holds back.
    delayed: Vec<Op>,
}

pub(crate) fn run(seed: u64, observer: Observer) -> CheckerWorld {
    run_with(seed, observer, false)
}

fn run_with(seed: u64, observer: Observer, has_marks: bool) -> CheckerWorld {
    let rng = Pcg64Mcg::seed_from_u64(seed);
    let (world, resendable, delayed) = (CheckerWorld::new(), Vec::new(), Vec::new());
    let mut run = RandomRun { world, rng, observer, has_marks, resendable, delayed };
    run.world.exclusive.clear();
    (0..250).for_each(|_| run.step());
    run.world.system.lag = 0;
    run.world.close();
    if observer == Observer::Fully {
        run.world.watch();
    }
    run.world
}

impl RandomRun {
    fn pick<T: Clone>(&mut self, from: &[T]) -> T {
        from.choose(&mut self.rng).unwrap().clone()
    }

    fn key(&mut self) -> Key {
        if self.has_marks {
            return format!("shipment/{}", self.rng.random_range(0..3)).into();
        }
        let kind = self.pick(&["shipment", "shipment", "container", "slot"]);
        format!("{kind}/{}", self.rng.random_range(0..7)).into()
    }

    fn key_scope(&mut self) -> KeyScope {
        let around = |prefix: &str| KeyScope::Prefixes([prefix.into()].into());
        let all = KeyScope::Unrestricted;
        self.pick(&[all.clone(), all, around("s"), around("shipment/")])
    }

    fn name(&mut self) -> Name {
        self.pick(&["status", "status", "description", "count", "slot"]).into()
    }

    fn field(&mut self) -> Field {
        Field::new(self.key(), self.name())
    }

    fn value(&mut self) -> Value {
        match self.rng.random_range(0..8) {
            0 | 1 => self.pick(&[0, 1, 2, i64::MAX]).into(),
            _ => self.pick(&["new", "held", "Frozen-fish", "café fish", "shipment/1"]).into(),
        }
    }

    fn as_of(&mut self, share: f64) -> Option<AsOf> {
        let has_one = self.has_marks && self.rng.random_bool(share);
        has_one.then(|| AsOf::number(self.rng.random_range(1..9)).unwrap())
    }

    fn past(&mut self) -> Position {
        let (system, entries) = (&self.world.system, self.world.system.entries());
        system.before_head(entries - self.rng.random_range(entries.saturating_sub(15)..=entries))
    }

    fn selection(&mut self) -> Selection {
        if self.rng.random() { Selection::All } else { Selection::only([self.name()]) }
    }

    fn filter(&mut self) -> KeyFilter {
        let (entity, half) = (Some(self.key()), self.rng.random_range(0..2));
        self.pick(&[
            KeyFilter::default(),
            KeyFilter { entity, ..KeyFilter::default() },
            KeyFilter { prefix: "s".into(), ..KeyFilter::default() },
            KeyFilter { buckets: Buckets::part(half, 2), ..KeyFilter::default() },
        ])
    }

    fn some<T>(&mut self, most: usize, make: impl Fn(&mut Self) -> T) -> Vec<T> {
        (0..self.rng.random_range(0..=most)).map(|_| make(self)).collect()
    }

    fn condition(&mut self, depth: u8) -> Condition {
        let (value, bound) = (self.value(), Value::from(1));
        match self.rng.random_range(0..8) {
            0 if depth > 0 => Condition::All(self.pair(depth - 1)),
            1 if depth > 0 => Condition::Any(self.pair(depth - 1)),
            _ => {
                let ordering =
                    self.pick(&[Test::LessThan, Test::AtMost, Test::GreaterThan, Test::AtLeast]);
                let equality = self.pick(&[Test::Equals, Test::NotEquals]);
                let tests = [Test::Absent, Test::Present, equality(value), ordering(bound)];
                Condition::Test(self.field(), self.pick(&tests))
            }
        }
    }

    fn pair(&mut self, depth: u8) -> Vec<Condition> {
        vec![self.condition(depth), self.condition(depth)]
    }

    fn intent(&mut self) -> WriteIntent {
        let edits = [Edit::Set(self.value()), Edit::Remove, Edit::Copy(self.field())];
        let (target, edit) = match self.rng.random_range(0..8) {
            0 => (WriteTarget::From(self.field()), self.pick(&edits)),
            1 => (WriteTarget::Key(self.key()), Edit::Add(1.into())),
            _ => (WriteTarget::Key(self.key()), self.pick(&edits)),
        };
        WriteIntent {
            target,
            remove: self.rng.random_bool(0.1),
            edits: vec![(self.name(), edit)],
            set_as_of: self.as_of(0.5),
            erase: None,
        }
    }

    fn request(&mut self) -> Call {
        let named = self.observer == Observer::Fully || self.rng.random_bool(0.8);
        let idempotency_key = self.world.idempotency_key().filter(|_| named);
        if self.rng.random() {
            let values = [Some(self.value()), Some(self.value()), None];
            let (name, value) = (self.name(), self.pick(&values));
            let changes = Changes::from_iter([(name, value.as_ref().map(Value::as_ref))])
                .with_as_of(self.as_of(0.9));
            let ack = self.pick(&[Ack::Global, Ack::Regional]);
            return Call::Write { idempotency_key, entity: self.key(), changes, ack };
        }
        let reads = self.some(2, |run| Read {
            entity: run.key(),
            attributes: run.selection(),
            position: run.past(),
        });
        let (mut conditions, writes) =
            (self.some(1, |run| run.condition(3)), self.some(3, Self::intent));
        if writes.len() == 3 && !conditions.is_empty() {
            conditions = vec![Condition::AfterWrites(2, conditions)];
        }
        let transaction = Transaction {
            searches: Vec::new(),
            reads,
            conditions,
            writes,
            key_scope: self.key_scope(),
        };
        Call::Transact { idempotency_key, transaction }
    }

    fn query(&mut self) -> Call {
        let past = self.past();
        let at = self.pick(&[At::Recent, At::Latest, At::Exactly(past), At::AtLeast(past)]);
        let limit = self.rng.random_range(1..6);
        match self.rng.random_range(0..12) {
            0 => Call::History { entity: self.key(), limit, page: None, at },
            1 => {
                let after = self.rng.random::<bool>().then(|| self.key());
                Call::Scan {
                    filter: self.filter(),
                    after,
                    after_attribute: None,
                    limit,
                    at,
                    for_watch: false,
                    marks: false,
                }
            }
            2 | 3 if self.observer != Observer::Nobody => {
                let after = self.rng.random_bool(0.9).then_some(past);
                Call::Events {
                    filter: self.filter(),
                    after,
                    limit: 999,
                    options: Default::default(),
                }
            }
            4..8 => {
                let equals = self.some(1, |run| ("status".into(), run.value()));
                let text = self.pick(&["fish", "CAFÉ", "fish frozen"]).into();
                let search =
                    Search { equals, text, key_scope: self.key_scope(), ..Search::default() };
                Call::Search { search, limit, page: None, at }
            }
            _ => Call::Read { entities: self.some(3, |run| (run.key(), run.selection())), at },
        }
    }

    /// Sends a request through a bad network.
    fn attempt(&mut self, client: u8, call: Call) {
        match self.rng.random_range(0..20) {
            0 => _ = self.world.fail(client, call, Code::Unavailable),
            1 => self.world.send_lost(client, call, Code::Unknown),
            2 => self.delayed.push(self.world.fail(client, call, Code::Unknown).clone()),
            _ => _ = self.world.send(client, call),
        }
    }

    fn step(&mut self) {
        let client = self.rng.random_range(0..6);
        self.world.system.lag = self.rng.random_range(0..5);
        if self.world.ops.len().is_multiple_of(23) {
            self.world.system.gap = 1 << 44;
        }
        self.world.system.forced =
            self.rng.random_bool(0.03).then_some(|position| Outcome::Expired { position });
        match self.rng.random_range(0..24) {
            0 => self.world.merge(),
            1 => {
                let handed = self.pick(&self.world.bookmarks.clone());
                self.world.bookmarks[usize::from(client)].join(&handed);
            }
            2 => {
                let Some(late) = self.delayed.pop() else { return };
                self.world.system.call(late.region, &late.call, &late.bookmark);
            }
            3 | 4 if !self.resendable.is_empty() => {
                let recent = self.resendable[self.resendable.len().saturating_sub(8)..].to_vec();
                let Op { client: own, call, bookmark, .. } = self.pick(&recent);
                // A transaction may go to any region, and a plain write only to its first.
                let client = if matches!(call, Call::Transact { .. }) { client } else { own };
                self.world.bookmarks[usize::from(client)].join(&bookmark);
                self.attempt(client, call);
            }
            5..14 => {
                let call = self.request();
                self.attempt(client, call.clone());
                if let Call::Write { idempotency_key: Some(_), .. }
                | Call::Transact { idempotency_key: Some(_), .. } = call
                {
                    self.resendable.push(self.world.last().clone());
                }
            }
            _ => {
                let (call, pages) = (self.query(), self.pick(&[1, 99, 99]));
                self.world.follow(client, call, pages);
            }
        }
    }
}

#[test]
fn valid_records_pass_however_little_they_show() {
    for observer in [Observer::Nobody, Observer::Partly] {
        let (mut checked, mut unchecked) = (0, 0);
        for seed in 0..150 {
            let world = run(seed, observer);
            let (report, split) = (world.report(), world.report_on(1, 2 + seed as u16 % 9));
            assert!(report.breaches.is_empty(), "seed {seed}: {report}");
            assert!(split.breaches.is_empty(), "seed {seed}: {split}");
            checked += report.checked.total();
            unchecked += report.unchecked.total();
        }
        assert!(checked > unchecked && unchecked > 0, "{checked} and {unchecked}");
    }
}

#[test]
fn with_one_whole_subscriber_every_answer_is_checked() {
    for seed in 0..150 {
        let report = run(seed, Observer::Fully).report();
        assert!(report.breaches.is_empty(), "seed {seed}: {report}");
        assert_eq!(report.unchecked, CheckCounts::default(), "seed {seed}");
    }
}

#[test]
fn valid_records_with_marks_pass_and_are_checked_whole_with_a_subscriber() {
    for seed in 0..300 {
        let observer = [Observer::Nobody, Observer::Partly, Observer::Fully][seed as usize % 3];
        let world = run_with(seed, observer, true);
        let (report, split) = (world.report(), world.report_on(1, 2 + seed as u16 % 9));
        assert!(report.breaches.is_empty(), "seed {seed}: {report}");
        assert!(split.breaches.is_empty(), "seed {seed}: {split}");
        assert!(observer != Observer::Fully || report.unchecked.total() == 0, "seed {seed}");
    }
}

#[test]
fn several_machines_check_as_much_as_one() {
    for seed in 0..60 {
        let world = run(seed, Observer::Fully);
        let (whole, split) = (world.report(), world.report_on(3, 7));
        assert!(split.breaches.is_empty(), "seed {seed}: {split}");
        // A transaction that was never answered is placed only by the partitions that it names and
        // writes to. If there are none, it is left unsettled.
        let unanswered = world.ops.iter().filter(|op| op.result.is_err()).count() as u64;
        let verdicts = split.unchecked.verdicts;
        assert!(verdicts <= unanswered, "seed {seed}");
        let only_verdicts = CheckCounts { verdicts, ..CheckCounts::default() };
        assert_eq!(split.unchecked, only_verdicts, "seed {seed}");
        let unplaced = whole.checked.verdicts - split.checked.verdicts - verdicts;
        assert!(unplaced <= split.unsettled - whole.unsettled, "seed {seed}");
        let all = CheckCounts { verdicts: whole.checked.verdicts, ..split.checked };
        assert_eq!(all, whole.checked, "seed {seed}");
    }
}

/// Takes the last item out of an answer, if it has one that it must not leave out.
fn drop_something(reply: &mut Reply) -> Option<()> {
    match reply {
        Reply::Read { entities, .. } => entities.last_mut()?.1.cells.pop()?.value.map(drop),
        Reply::Scan { entities, .. } => entities.pop().map(drop),
        Reply::Events { entries, .. } => entries.last_mut()?.writes.pop().map(drop),
        Reply::History { changes, .. } => changes.pop().map(drop),
        Reply::Search { entities, .. } => entities.pop().map(drop),
        Reply::Transact(Outcome::Rejected { conflicts, .. }) => conflicts.pop()?.value.map(drop),
        _ => None,
    }
}

#[test]
fn any_omission_from_any_answer_is_caught() {
    for seed in 0..4 {
        let mut world = run(seed, Observer::Fully);
        for index in 0..world.ops.len() {
            let honest = world.ops[index].clone();
            let resent = world.ops[..index].iter().any(|op| op.call == honest.call);
            if let Ok(response) = &mut world.ops[index].result
                && !(resent && matches!(honest.call, Call::Transact { .. }))
                && drop_something(&mut response.reply).is_some()
            {
                for report in [world.report(), world.report_on(1, 7)] {
                    assert!(!report.breaches.is_empty(), "seed {seed}: {:?}", honest.result);
                }
            }
            world.ops[index] = honest;
        }
    }
}
