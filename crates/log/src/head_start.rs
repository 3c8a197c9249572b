//! How long a region's batches are given to cross, before a block names them.
//!
//! A block cannot be folded until its batches are synced abroad, and every transaction behind it
//! waits too. Batches pass through three more machines for every stripe, so in a large or noisy
//! cluster some are always late. The other regions say how late, and the head start grows until they
//! seldom are. Plain writes pay for it, and transactions do not.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{BlockNumber, Instant, Peer};

/// The least covers the stripes' hops and syncs on a quiet machine.
const LEAST: Duration = Duration::from_millis(5);
const MOST: Duration = Duration::from_millis(30);
/// A shorter wait is lost among the rounds.
const HARMLESS: Duration = Duration::from_millis(2);
/// A quarter of each wait is added, and this much is taken off each heartbeat. It is steady when
/// blocks wait for one part in 250 of the time.
const GAIN: u32 = 4;
const DECAY: Duration = Duration::from_micros(100);

#[derive(Debug, Default)]
pub struct HeadStart {
    extra: Duration,
    /// The longest wait that each hub abroad has told of since the last heartbeat.
    waits: BTreeMap<Peer, Duration>,
}

impl HeadStart {
    pub(crate) fn length(&self) -> Duration {
        LEAST + self.extra
    }

    pub fn on_wait(&mut self, hub: Peer, wait: Duration) {
        let longest = self.waits.entry(hub).or_default();
        *longest = wait.min(MOST).max(*longest);
    }

    /// One slow lane holds nobody up, unless it is that of the merger's leader.
    pub fn heartbeat(&mut self, merger: Option<Peer>) {
        let waits = std::mem::take(&mut self.waits);
        let felt = |(hub, wait): (&Peer, &Duration)| {
            let neighbours =
                waits.iter().filter(|(it, _)| *it != hub && it.region() == hub.region());
            let next = neighbours.map(|(_, wait)| *wait).max().unwrap_or_default();
            if merger == Some(*hub) { *wait } else { next.min(*wait) }
        };
        let wait = waits.iter().map(felt).max().unwrap_or_default().saturating_sub(HARMLESS);
        self.extra = (self.extra + wait / GAIN).saturating_sub(DECAY).min(MOST - LEAST);
    }
}

/// Times how long a hub has had one region's blocks without their batches.
#[derive(Clone, Debug, Default)]
pub struct BatchWait {
    /// The last block that was ready, and since when the next has been there.
    stuck: Option<(BlockNumber, Instant)>,
    longest: Duration,
}

impl BatchWait {
    /// Call it on every tick.
    pub fn watch(&mut self, now: Instant, ready: BlockNumber, head: BlockNumber) {
        if let Some((_, since)) = self.stuck.take_if(|(stuck, _)| *stuck != ready) {
            self.longest = self.longest.max(now - since);
        }
        if ready < head {
            self.stuck.get_or_insert((ready, now));
        }
    }

    /// The longest that has ended since the last call.
    pub fn take(&mut self) -> Duration {
        std::mem::take(&mut self.longest)
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Lane, Region};

    use super::*;

    fn hub(lane: u8) -> Peer {
        Peer::Hub { region: Region(1), lane: Lane(lane) }
    }

    /// After a minute in which these lanes' batches are 20 ms behind their blocks once a second.
    fn settled(lanes: &[u8]) -> HeadStart {
        let mut head_start = HeadStart::default();
        for beat in 0..600 {
            let wait = Duration::from_millis(20).saturating_sub(head_start.length());
            let late = lanes.iter().filter(|_| beat % 10 == 0);
            late.for_each(|lane| head_start.on_wait(hub(*lane), wait));
            head_start.heartbeat(Some(hub(0)));
        }
        head_start
    }

    #[test]
    fn it_grows_to_cover_waits_that_hold_up_folds_and_then_shrinks() {
        assert_eq!(settled(&[1]).length(), LEAST);
        for lanes in [&[0][..], &[1, 2]] {
            let mut head_start = settled(lanes);
            assert!((13..20).contains(&head_start.length().as_millis()));
            (0..200).for_each(|_| head_start.heartbeat(None));
            assert_eq!(head_start.length(), LEAST);
        }
    }
}
