//! The gateways that listen to this hub, and what each has yet to be told.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Instant, Outcome, Peer, Region};
use meridian_protocol::records::{Mark, Verdict};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Boot, Bulletin, Denial, Effect, Message, Progress, SendTo, Ticket};

use super::court::Court;

/// A gateway not heard from for this long is forgotten.
const LEASE: Duration = Duration::from_secs(1);
/// The least time between reports of progress that carry no verdict.
const QUIET_PACE: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
struct Listener {
    heard: Instant,
    verdicts: Vec<(Ticket, Result<Outcome, Denial>)>,
    told: (Mark, Instant),
    next_bulletin: Instant,
}

#[derive(Debug)]
pub(super) struct Listeners {
    region: Region,
    gateways: BTreeMap<u16, Listener>,
    bulletin: Option<Bulletin>,
    edition: (Boot, u64),
    wake_at: Instant,
}

impl Listeners {
    pub(super) fn new(region: Region, boot: Boot) -> Self {
        Self {
            region,
            gateways: BTreeMap::new(),
            bulletin: None,
            edition: (boot, 0),
            wake_at: Instant::NEVER,
        }
    }

    pub(super) fn edition(&self) -> (Boot, u64) {
        self.edition
    }

    pub(super) fn gateways(&self) -> impl Iterator<Item = u16> {
        self.gateways.keys().copied()
    }

    pub(super) fn renew(&mut self, now: Instant, gateway: u16) {
        self.gateways.entry(gateway).or_default().heard = now;
    }

    pub(super) fn learn(&mut self, verdicts: Vec<Verdict>) {
        for Verdict { origin, caller, result, .. } in verdicts {
            if origin == self.region
                && let Some(listener) = self.gateways.get_mut(&caller.gateway)
            {
                listener.verdicts.push((caller.ticket, result));
            }
        }
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        mut bulletin: Bulletin,
        court: &Court,
        effects: &mut Vec<Effect>,
    ) {
        self.gateways.retain(|_, listener| now - listener.heard < LEASE);
        self.wake_at = Instant::NEVER;
        let is_news = self.bulletin.as_ref() != Some(&bulletin);
        self.edition.1 += u64::from(is_news);
        bulletin.edition = self.edition;
        let head = court.head();
        for (number, listener) in &mut self.gateways {
            let gateway = Peer::Gateway { region: self.region, number: *number };
            let is_due = is_news || now >= listener.next_bulletin;
            let (told, told_at) = listener.told;
            let has_moved = told != head;
            let is_wanted = is_due || !listener.verdicts.is_empty();
            if court.knows_head() && (is_wanted || (has_moved && now - told_at >= QUIET_PACE)) {
                listener.told = (head, now);
                let progress = Progress {
                    head,
                    time: court.layout().time,
                    fresh_from: court.fresh_from(),
                    folded: court.layout().folded.clone(),
                    closed: court.layout().closed.clone(),
                    verdicts: std::mem::take(&mut listener.verdicts),
                };
                effects.send(gateway, Message::Progress(progress));
            } else if court.knows_head() && has_moved {
                self.wake_at = self.wake_at.min(told_at + QUIET_PACE);
            }
            if is_due {
                listener.next_bulletin = now.next_beat(HEARTBEAT);
                effects.send(gateway, Message::Bulletin(bulletin.clone()));
            }
        }
        self.bulletin = Some(bulletin);
    }

    pub(super) fn wake_at(&self) -> Instant {
        self.wake_at
    }
}
