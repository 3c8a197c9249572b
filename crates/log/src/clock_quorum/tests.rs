use meridian_model::{Lane, Region};

use super::*;

const STEP: Duration = Duration::from_millis(100);
const HOUR: u32 = 36_000;

fn hub(nth: u8) -> Peer {
    Peer::Hub { region: Region(nth / 3), lane: Lane(nth % 3) }
}

/// A leader in region 0 that writes a record at every step of true time.
struct ClockHarness {
    quorum: ClockQuorum,
    check: TimeCheck,
    /// Each region's.
    clocks: [Instant; 3],
    boot: BootId,
    /// Responses in flight.
    answers: Vec<(Peer, TimeCheck, BootId, Instant)>,
}

impl ClockHarness {
    fn new() -> Self {
        Self {
            quorum: ClockQuorum::among((0..9).map(hub), hub(0)),
            check: TimeCheck { term: 1, time: LogTime::ZERO },
            clocks: [Instant::ZERO; 3],
            boot: BootId(0),
            answers: Vec::new(),
        }
    }

    /// With each region's clocks at these rates, and up to `arrivals` answers arriving at each step.
    /// Returns the seconds that the log's time gained.
    fn run(&mut self, steps: u32, rates: [u32; 3], arrivals: usize) -> u64 {
        let start = self.check.time;
        for _ in 0..steps {
            self.clocks = [0, 1, 2].map(|region| self.clocks[region] + STEP * rates[region]);
            let mut effects = Vec::new();
            self.quorum.check(self.clocks[0], self.check, 10 * STEP, &mut effects);
            self.check.time = self.quorum.advance(self.check.time, STEP * rates[0]);
            for effect in effects {
                let Effect::Send { to, message: Message::CheckTime(check) } = effect else {
                    panic!("{effect:?} is not a request")
                };
                self.answers.push((to, check, self.boot, self.clocks[to.region().index()]));
            }
            let arrivals = arrivals.min(self.answers.len());
            for (from, check, boot, reading) in self.answers.drain(..arrivals) {
                self.quorum.on_clock(from, check, boot, reading);
            }
        }
        (self.check.time - start).as_secs()
    }
}

#[test]
fn time_keeps_its_rate_despite_one_fast_region_or_one_stopped_clock_peer() {
    for rates in [[1, 1, 1], [10, 1, 1], [1_000, 1, 1], [1, 10, 1], [1, 0, 1]] {
        let gained = ClockHarness::new().run(HOUR, rates, 8);
        assert!((3_598..=3_600).contains(&gained), "{gained} s in an hour, at {rates:?}");
    }
}

#[test]
fn time_stands_still_in_a_partition_and_is_not_made_up_from_late_answers() {
    let mut leader = ClockHarness::new();
    leader.run(100, [10, 1, 1], 8);
    assert!(leader.run(HOUR / 10, [10, 1, 1], 0) <= LEEWAY.as_secs());
    let gained = leader.run(600, [10, 1, 1], 80);
    assert!((10..=60 + LEEWAY.as_secs()).contains(&gained), "{gained} s in a minute");
}

#[test]
fn elections_and_restarts_add_no_time() {
    let (mut leader, mut gained) = (ClockHarness::new(), 0);
    for round in 0..100 {
        gained += leader.run(30, [10, 1, 1], 8);
        if round % 2 == 0 {
            leader.check.term += 1;
        } else {
            leader.boot.0 += 1;
            leader.clocks = leader.clocks.map(|clock| clock + STEP * HOUR);
        }
    }
    assert!((200..=300).contains(&gained), "{gained} s in five minutes");
}

#[test]
fn two_fast_machines_do_not_age_ids() {
    let mut quorum = ClockQuorum::among((0..9).map(hub), hub(0));
    let mut check = TimeCheck { term: 1, time: LogTime::ZERO };
    quorum.start(1);
    for step in 1..=2_400 {
        for nth in 3..9 {
            let rate = if nth == 8 { 10 } else { 1 };
            quorum.on_clock(hub(nth), check, BootId(0), Instant::ZERO + STEP * step * rate);
        }
        check.time = quorum.advance(check.time, STEP * 10);
    }
    let aged = check.time - LogTime::ZERO;
    assert!(aged < Duration::from_secs(35 * 60), "the log aged {aged:?} in four minutes");
}

/// The seconds that the time gains in a minute, with the leader's clock first. A rate of `None` is
/// a peer that does not answer.
fn gain(rates: [Option<u32>; 9]) -> u64 {
    let mut quorum = ClockQuorum::among((0..9).map(hub), hub(0));
    let mut check = TimeCheck { term: 1, time: LogTime::ZERO };
    quorum.start(1);
    for second in 0..=60 {
        for (nth, rate) in (1..9).filter_map(|nth| Some((nth, rates[nth]?))) {
            let reading = Instant::ZERO + Duration::from_secs(1) * second * rate;
            quorum.on_clock(hub(nth as u8), check, BootId(0), reading);
        }
        check.time = quorum.advance(check.time, Duration::from_secs(1) * rates[0].unwrap());
    }
    (check.time - LogTime::ZERO).as_secs()
}

/// Every set of the nine, as bits, and whether it has two in each of two regions.
fn sets() -> impl Iterator<Item = (u32, bool)> {
    let regions = |set: u32| (0..3).filter(|at| (set >> (3 * at) & 7).count_ones() >= 2).count();
    (0..1 << 9).map(move |set| (set, regions(set) >= 2))
}

#[test]
fn time_runs_fast_only_if_the_leader_and_two_clocks_in_each_of_two_regions_are_fast() {
    for (fast, is_quorum) in sets() {
        let gained =
            gain(std::array::from_fn(|nth| Some(if fast >> nth & 1 == 1 { 5 } else { 1 })));
        assert_eq!(gained > 60, is_quorum && fast & 1 == 1, "{gained} s with {fast:09b} fast");
    }
}

#[test]
fn two_good_clocks_in_each_of_two_regions_keep_the_time_going() {
    for (good, _) in sets().filter(|(_, is_quorum)| *is_quorum) {
        for others in [None, Some(0)] {
            let rate = |nth| if (good | 1) >> nth & 1 == 1 { Some(1) } else { others };
            assert_eq!(gain(std::array::from_fn(rate)), 60, "with only {good:09b}");
        }
    }
}
