use meridian_model::{Lane, Region};

use super::*;

const STEP: Duration = Duration::from_millis(100);
const HOUR: u32 = 36_000;

/// A leader in region 0 that writes a record at every step of true time.
struct Leader {
    witnesses: Witnesses,
    check: TimeCheck,
    /// Each region's.
    clocks: [Instant; 3],
    boot: Boot,
    /// Answers on their way.
    answers: Vec<(Peer, TimeCheck, Boot, Instant)>,
}

impl Leader {
    fn new() -> Self {
        let hub = |nth: u8| Peer::Hub { region: Region(nth / 3), lane: Lane(nth % 3) };
        Self {
            witnesses: Witnesses::among((0..9).map(hub), hub(0)),
            check: TimeCheck { term: 1, time: LogTime::ZERO },
            clocks: [Instant::ZERO; 3],
            boot: Boot(0),
            answers: Vec::new(),
        }
    }

    /// With each region's clocks at these rates, and up to `heard` answers arriving at each step.
    /// Returns the seconds that the log's time gained.
    fn run(&mut self, steps: u32, rates: [u32; 3], heard: usize) -> u64 {
        let start = self.check.time;
        for _ in 0..steps {
            self.clocks = [0, 1, 2].map(|region| self.clocks[region] + STEP * rates[region]);
            let mut effects = Vec::new();
            self.witnesses.check(self.clocks[0], self.check, Duration::from_secs(1), &mut effects);
            self.check.time = self.witnesses.advance(self.check.time, STEP * rates[0]);
            for effect in effects {
                let Effect::Send { to, message: Message::CheckTime(check) } = effect else {
                    panic!("{effect:?} is not a question")
                };
                self.answers.push((to, check, self.boot, self.clocks[to.region().index()]));
            }
            for (from, check, boot, reading) in self.answers.drain(..heard.min(self.answers.len()))
            {
                self.witnesses.on_clock(from, check, boot, reading);
            }
        }
        (self.check.time - start).as_secs()
    }
}

#[test]
fn time_keeps_its_pace_past_one_fast_region_or_one_stopped_witness() {
    for rates in [[1, 1, 1], [10, 1, 1], [1_000, 1, 1], [1, 10, 1], [1, 0, 1]] {
        let gained = Leader::new().run(HOUR, rates, 6);
        assert!((3_598..=3_600).contains(&gained), "{gained} s in an hour, at {rates:?}");
    }
}

#[test]
fn time_stands_still_in_a_cut_and_is_not_made_up_from_late_answers() {
    let mut leader = Leader::new();
    leader.run(100, [10, 1, 1], 6);
    assert!(leader.run(HOUR / 10, [10, 1, 1], 0) <= LEEWAY.as_secs());
    let gained = leader.run(600, [10, 1, 1], 60);
    assert!((10..=60 + LEEWAY.as_secs()).contains(&gained), "{gained} s in a minute");
}

#[test]
fn elections_and_restarts_add_no_time() {
    let (mut leader, mut gained) = (Leader::new(), 0);
    for round in 0..100 {
        gained += leader.run(30, [10, 1, 1], 6);
        if round % 2 == 0 {
            leader.check.term += 1;
        } else {
            leader.boot.0 += 1;
            leader.clocks = leader.clocks.map(|clock| clock + STEP * HOUR);
        }
    }
    assert!((200..=300).contains(&gained), "{gained} s in five minutes");
}
