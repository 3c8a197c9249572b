//! What a gateway says is not being decided, when its hub goes on saying that all is well.

use std::time::Duration;

use meridian_model::api::Ack;
use meridian_model::*;
use meridian_protocol::*;

use super::harness::*;

const STEP: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const TRANSACTIONS: Option<Stripe> = None;
const WRITES: Option<Stripe> = Some(Stripe(0));

/// A gateway whose status is asked for all the time, and a log that does as it is told.
struct WatchdogHarness {
    gateway: TestGateway,
    progress: CertifierProgress,
    seals: bool,
    folds: bool,
    denial: Option<DenialReason>,
    pressure: DiskPressure,
}

impl WatchdogHarness {
    fn new() -> Self {
        let (gateway, progress) = (TestGateway::new(cluster(1, 3, 1)), progress(0, 0));
        let (seals, folds, pressure) = (true, true, DiskPressure::Normal);
        let mut rig = Self { gateway, progress, seals, folds, denial: None, pressure };
        rig.pass(SECOND);
        rig
    }

    fn pass(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / STEP.as_millis() {
            self.gateway.now = self.gateway.now + STEP;
            self.progress.head.fold.0 += 1;
            self.progress.folded[0].number.0 += u64::from(self.folds);
            let number = self.progress.folded[0].number;
            self.progress.generations.push(SealedBlock { number, ..SealedBlock::default() });
            let progress = self.progress.clone();
            self.progress.verdicts.clear();
            let stripe_disk_pressure = vec![self.pressure];
            self.gateway
                .hear_hub(progress, RegionMetadata { stripe_disk_pressure, ..metadata(Some(1)) });
            let probe = Input::Admin(AdminCommand::Probe);
            self.gateway.role.step(self.gateway.now, probe, &mut Vec::new());
            self.gateway.tick().all.into_iter().for_each(|(to, message)| self.answer(to, message));
        }
    }

    fn answer(&mut self, to: Peer, message: Message) {
        let (position, denial) = (Position(1), self.denial);
        match message {
            Message::Submit(_, submissions) if self.seals => {
                submissions.into_iter().for_each(|submission| self.seal(submission));
            }
            Message::Append { writes, .. } => {
                let result = denial.map_or(Ok(WriteAck::Global(position)), Err);
                let answers = writes.iter().map(|it| AppendResult { correlation_id: it.0, result });
                self.gateway.hear(to, Message::Appended(answers.collect(), point(position.0)));
            }
            _ => {}
        }
    }

    fn seal(&mut self, submission: Submission) {
        match submission {
            Submission::Barrier(correlation_id) => {
                let number = self.progress.folded[0].number.next();
                let block = SealedBlock { number, ..SealedBlock::default() };
                self.gateway.hear(HUB, Message::BarrierPassed(vec![correlation_id], block));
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
        self.gateway.timeout = timeout;
        let writes = vec![WriteIntent { remove: true, ..edit("e", []) }];
        let removal = Transaction { writes, ..Transaction::default() };
        for _ in 0..5 {
            self.gateway.call(write("e", 1, Ack::Global));
            self.gateway.call(transact(removal.clone()));
            self.pass(2 * SECOND);
        }
    }

    /// For five seconds or more.
    fn stalled(&self) -> Vec<Option<Stripe>> {
        let undecided = self.gateway.role.status(self.gateway.now).undecided(ME).into_iter();
        undecided.filter(|it| it.time >= 5 * SECOND).map(|it| it.stripe).collect()
    }
}

#[test]
fn with_no_calls_it_still_finds_out_whether_any_could_be_decided() {
    for (seals, folds) in [(false, true), (true, false)] {
        let mut rig = WatchdogHarness::new();
        rig.pass(60 * SECOND);
        assert_eq!(rig.stalled(), []);
        (rig.seals, rig.folds) = (seals, folds);
        rig.pass(8 * SECOND);
        assert_eq!(rig.stalled(), [TRANSACTIONS]);
        rig.pass(600 * SECOND);
        (rig.seals, rig.folds) = (true, true);
        rig.pass(3 * SECOND);
        assert_eq!(rig.stalled(), []);
    }
}

#[test]
fn calls_that_only_wait_or_fail_are_reported_though_its_probes_get_through() {
    for denial in [DenialReason::Deferred, DenialReason::Overloaded, DenialReason::NotLeader] {
        for timeout in [3 * SECOND / 2, 100 * SECOND] {
            let mut rig = WatchdogHarness { denial: Some(denial), ..WatchdogHarness::new() };
            rig.calls(timeout);
            rig.pass(10 * SECOND);
            assert_eq!(rig.stalled(), [TRANSACTIONS, WRITES], "{denial:?}");
            rig.denial = None;
            rig.calls(timeout);
            assert_eq!(rig.stalled(), []);
        }
    }
}

#[test]
fn failures_that_nobody_repeats_are_forgotten() {
    let mut rig =
        WatchdogHarness { denial: Some(DenialReason::Deferred), ..WatchdogHarness::new() };
    rig.calls(2 * SECOND);
    rig.pass(40 * SECOND);
    assert_eq!(rig.stalled(), []);
}

#[test]
fn refusals_are_forgotten_as_soon_as_their_cause_has_gone() {
    let mut rig = WatchdogHarness { pressure: DiskPressure::OverBudget, ..WatchdogHarness::new() };
    rig.pass(SECOND);
    rig.calls(SECOND);
    assert_eq!(rig.stalled(), [WRITES]);
    rig.pressure = DiskPressure::Normal;
    rig.pass(SECOND);
    assert_eq!(rig.stalled(), []);
}

#[test]
fn a_lone_client_that_is_past_its_quota_or_allows_no_time_raises_no_alarm() {
    for (denial, timeout) in
        [(DenialReason::OverQuota { retry_after_s: 1 }, 2 * SECOND), (DenialReason::Deferred, STEP)]
    {
        let mut rig = WatchdogHarness { denial: Some(denial), ..WatchdogHarness::new() };
        rig.calls(timeout);
        assert!(rig.gateway.ended().iter().all(|(_, error)| error.is_some()));
        assert_eq!(rig.stalled(), [], "{denial:?}");
    }
}
