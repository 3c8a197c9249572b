//! What a gateway says is not being decided, when its hub goes on saying that all is well.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{Ack, Call, CallRequest};
use meridian_model::cluster::ClusterFile;
use meridian_model::{
    BlockId, Cluster, ClusterId, Epoch, Instant, Lane, Outcome, Peer, Position, Region, Stripe,
    Transaction, ValueRef, WriteIntent, WriteTarget,
};
use meridian_protocol::{
    AdminCommand, AppendResult, BootId, CertifierProgress, DenialReason, DiskPressure, Effect,
    Input, LeaderHint, Message, RegionHealth, RegionMetadata, Role, Submission, WriteAck,
};
use meridian_roles::gateway::{CallId, Gateway};

const REGION: Region = Region(0);
const ME: Peer = Peer::Gateway { region: REGION, number: 0 };
const HUB: Peer = Peer::Hub { region: REGION, lane: Lane(0) };
const STEP: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const TRANSACTIONS: Option<Stripe> = None;
const WRITES: Option<Stripe> = Some(Stripe(0));

/// A gateway whose status is asked for all the time, and a log that does as it is told.
struct WatchdogHarness {
    gateway: Gateway,
    now: Instant,
    progress: CertifierProgress,
    seals: bool,
    folds: bool,
    denial: Option<DenialReason>,
    room: DiskPressure,
}

impl WatchdogHarness {
    fn new() -> Self {
        let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 3, 1)).unwrap();
        let gateway = Gateway::new(Arc::new(cluster), ME, BootId(1), Instant::ZERO);
        let progress =
            CertifierProgress { folded: vec![BlockId::default()], ..CertifierProgress::default() };
        let mut scene = Self {
            gateway,
            now: Instant::ZERO,
            progress,
            seals: true,
            folds: true,
            denial: None,
            room: DiskPressure::Normal,
        };
        scene.pass(SECOND);
        scene
    }

    fn pass(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / STEP.as_millis() {
            self.now = self.now + STEP;
            self.progress.head.fold.0 += 1;
            self.progress.folded[0].number.0 += u64::from(self.folds);
            let progress = self.progress.clone();
            self.progress.verdicts.clear();
            self.hear(HUB, Message::Progress(progress));
            self.hear(
                HUB,
                Message::RegionMetadata(RegionMetadata {
                    stripe_disk_pressure: vec![self.room],
                    ..all_is_well()
                }),
            );
            let mut effects = Vec::new();
            self.gateway.step(self.now, Input::Admin(AdminCommand::Probe), &mut effects);
            self.gateway.step(self.now, Input::Tick, &mut effects);
            effects.into_iter().for_each(|effect| self.answer(effect));
        }
    }

    fn hear(&mut self, from: Peer, message: Message) {
        self.gateway.step(self.now, Input::Message { from, message }, &mut Vec::new());
    }

    fn answer(&mut self, effect: Effect) {
        let (position, denial) = (Position(1), self.denial);
        match effect {
            Effect::Send { message: Message::Submit(_, submissions), .. } if self.seals => {
                submissions.into_iter().for_each(|submission| self.seal(submission));
            }
            Effect::Send { to, message: Message::Append { writes, .. } } => {
                let result = denial.map_or(Ok(WriteAck::Global(position)), Err);
                let answers = writes
                    .into_iter()
                    .map(|(correlation_id, ..)| AppendResult { correlation_id, result });
                self.hear(to, Message::Appended(answers.collect()));
            }
            _ => {}
        }
    }

    fn seal(&mut self, submission: Submission) {
        match submission {
            Submission::Barrier(correlation_id) => {
                let last = self.progress.folded[0];
                let block = BlockId { number: last.number.next(), ..last };
                self.hear(HUB, Message::BarrierPassed(vec![correlation_id], block));
            }
            Submission::Proposal(proposal) => {
                let verdict =
                    self.denial.map_or(Ok(Outcome::Committed { position: Position(1) }), Err);
                self.progress.verdicts.push((proposal.caller.correlation_id, verdict));
            }
        }
    }

    /// A write and a transaction every two seconds, for ten.
    fn calls(&mut self, timeout: Duration) {
        for _ in 0..5 {
            let changes = [("n", Some(ValueRef::Integer(1)))].into_iter().collect();
            let write = Call::Write {
                idempotency_key: None,
                entity: "e".into(),
                changes,
                ack: Ack::Global,
            };
            let removal =
                WriteIntent { target: WriteTarget::Key("e".into()), remove: true, edits: vec![] };
            let transaction = Transaction { writes: vec![removal], ..Transaction::default() };
            for call in [write, Call::Transact { idempotency_key: None, transaction }] {
                self.gateway.call(
                    self.now,
                    CallId(0),
                    CallRequest { call, bookmark: None, timeout },
                );
            }
            self.pass(2 * SECOND);
        }
    }

    /// For five seconds or more.
    fn stalled(&self) -> Vec<Option<Stripe>> {
        let undecided = self.gateway.status(self.now).undecided(ME).into_iter();
        undecided.filter(|it| it.time >= 5 * SECOND).map(|it| it.stripe).collect()
    }
}

fn all_is_well() -> RegionMetadata {
    let leader = Some(LeaderHint { term: 1, lane: Lane(0) });
    RegionMetadata {
        revision: (BootId(0), 0),
        epoch: Epoch(0),
        health: RegionHealth::Open,
        round_trip: Duration::ZERO,
        sequencer: leader,
        stripes: vec![leader],
        disk_pressure: DiskPressure::Normal,
        stripe_disk_pressure: Vec::new(),
    }
}

#[test]
fn with_no_calls_it_still_finds_out_whether_any_could_be_decided() {
    for (seals, folds) in [(false, true), (true, false)] {
        let mut scene = WatchdogHarness::new();
        scene.pass(60 * SECOND);
        assert_eq!(scene.stalled(), []);
        (scene.seals, scene.folds) = (seals, folds);
        scene.pass(8 * SECOND);
        assert_eq!(scene.stalled(), [TRANSACTIONS]);
        scene.pass(600 * SECOND);
        (scene.seals, scene.folds) = (true, true);
        scene.pass(3 * SECOND);
        assert_eq!(scene.stalled(), []);
    }
}

#[test]
fn calls_that_only_wait_or_fail_are_told_of_though_its_probes_get_through() {
    for denial in [DenialReason::Deferred, DenialReason::Overloaded, DenialReason::NotLeader] {
        for timeout in [3 * SECOND / 2, 100 * SECOND] {
            let mut scene = WatchdogHarness { denial: Some(denial), ..WatchdogHarness::new() };
            scene.calls(timeout);
            scene.pass(10 * SECOND);
            assert_eq!(scene.stalled(), [TRANSACTIONS, WRITES], "{denial:?}");
            scene.denial = None;
            scene.calls(timeout);
            assert_eq!(scene.stalled(), []);
        }
    }
}

#[test]
fn failures_that_nobody_repeats_are_forgotten() {
    let mut scene =
        WatchdogHarness { denial: Some(DenialReason::Deferred), ..WatchdogHarness::new() };
    scene.calls(2 * SECOND);
    scene.pass(40 * SECOND);
    assert_eq!(scene.stalled(), []);
}

#[test]
fn refusals_are_forgotten_as_soon_as_their_cause_has_gone() {
    let mut scene = WatchdogHarness { room: DiskPressure::OverBudget, ..WatchdogHarness::new() };
    scene.pass(SECOND);
    scene.calls(SECOND);
    assert_eq!(scene.stalled(), [WRITES]);
    scene.room = DiskPressure::Normal;
    scene.pass(SECOND);
    assert_eq!(scene.stalled(), []);
}

#[test]
fn a_lone_client_that_is_past_its_quota_or_allows_no_time_raises_no_alarm() {
    for (denial, timeout) in [(DenialReason::OverQuota, 2 * SECOND), (DenialReason::Deferred, STEP)]
    {
        let mut scene = WatchdogHarness { denial: Some(denial), ..WatchdogHarness::new() };
        scene.calls(timeout);
        assert!(scene.gateway.finished().all(|(_, ending)| ending.is_err()));
        assert_eq!(scene.stalled(), [], "{denial:?}");
    }
}
