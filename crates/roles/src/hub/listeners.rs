//! The gateways that listen to this hub, and what each has yet to be told.
//!
//! Every hub sends a gateway its verdicts at once. News with no verdict in it goes on the beat, and
//! the hubs take a beat each in turn, so one that is silent costs only its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::{Cluster, Instant, Outcome, Peer, Region};
use meridian_protocol::records::{Mark, Verdict};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Boot, Bulletin, Denial, Effect, Message, Paces, Progress, SendTo, Ticket};

use super::court::Court;

/// A gateway not heard from for this long is forgotten.
const LEASE: Duration = Duration::from_secs(1);
/// How long a gateway is taken to be running transactions, after its last verdict.
const ACTIVE_FOR: Duration = Duration::from_secs(5);
/// So many gateways get their bulletins together, and the next as many this much earlier.
const TOGETHER: u16 = 4;
const STAGGER: Duration = Duration::from_millis(4);

#[derive(Debug, Default)]
struct Listener {
    heard: Instant,
    verdicts: Vec<(Ticket, Result<Outcome, Denial>)>,
    last_verdict: Option<Instant>,
    told: (Mark, Instant),
    next_bulletin: Instant,
}

#[derive(Debug)]
pub(super) struct Listeners {
    region: Region,
    gateways: BTreeMap<u16, Listener>,
    /// Those that are meant for transactions.
    transacting: BTreeSet<Peer>,
    beat: Duration,
    /// This hub's place among the region's, and how many they are.
    lane: u32,
    lanes: u32,
    /// See [`Progress::queue`].
    pub(super) queue: Duration,
    bulletin: Option<Bulletin>,
    edition: (Boot, u64),
    wake_at: Instant,
}

impl Listeners {
    pub(super) fn new(cluster: &Cluster, me: Peer, boot: Boot) -> Self {
        let region = me.region();
        Self {
            region,
            gateways: BTreeMap::new(),
            transacting: cluster.gateways_for(region, true).into_iter().collect(),
            beat: Paces::of(cluster).news,
            lane: me.lane().map_or(0, |lane| lane.0.into()),
            lanes: cluster.lanes().len() as u32,
            queue: Duration::ZERO,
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

    /// Those that are meant for transactions, and any other that has had a verdict lately.
    pub(super) fn transacting(&self, now: Instant) -> impl Iterator<Item = Peer> {
        self.gateways.iter().filter_map(move |(number, listener)| {
            let gateway = Peer::Gateway { region: self.region, number: *number };
            let is_active = listener.last_verdict.is_some_and(|at| now - at < ACTIVE_FOR);
            (is_active || self.transacting.contains(&gateway)).then_some(gateway)
        })
    }

    pub(super) fn renew(&mut self, now: Instant, gateway: u16) {
        self.gateways.entry(gateway).or_default().heard = now;
    }

    pub(super) fn learn(&mut self, verdicts: Vec<Verdict>) {
        for Verdict { origin, caller, result, .. } in verdicts {
            if origin == self.region {
                self.tell(caller.gateway, caller.ticket, result);
            }
        }
    }

    /// Returns whether that gateway is listening.
    pub(super) fn tell(
        &mut self,
        gateway: u16,
        ticket: Ticket,
        verdict: Result<Outcome, Denial>,
    ) -> bool {
        let listener = self.gateways.get_mut(&gateway);
        listener.map(|listener| listener.verdicts.push((ticket, verdict))).is_some()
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
        let Self { beat, lane, lanes, .. } = *self;
        for (number, listener) in &mut self.gateways {
            let gateway = Peer::Gateway { region: self.region, number: *number };
            let is_due = is_news || now >= listener.next_bulletin;
            let (told, told_at) = listener.told;
            let tell_at = match listener.verdicts.is_empty() {
                true if told == head => Instant::NEVER,
                true => (told_at + beat).next_beat_at(beat * lanes, beat * lane),
                false => now,
            };
            if court.knows_head() && (is_due || now >= tell_at) {
                listener.told = (head, now);
                if !listener.verdicts.is_empty() {
                    listener.last_verdict = Some(now);
                }
                let progress = Progress {
                    head,
                    time: court.layout().time,
                    fresh_from: court.fresh_from(),
                    folded: court.layout().folded.clone(),
                    closed: court.layout().closed.clone(),
                    queue: self.queue,
                    verdicts: std::mem::take(&mut listener.verdicts),
                };
                effects.send(gateway, Message::Progress(progress));
            } else if court.knows_head() {
                self.wake_at = self.wake_at.min(tell_at);
            }
            if is_due {
                let ahead = now + STAGGER * u32::from(number / TOGETHER);
                listener.next_bulletin = now + (ahead.next_beat(HEARTBEAT) - ahead);
                effects.send(gateway, Message::Bulletin(bulletin.clone()));
            }
            self.wake_at = self.wake_at.min(listener.next_bulletin);
        }
        self.bulletin = Some(bulletin);
    }

    pub(super) fn wake_at(&self) -> Instant {
        self.wake_at
    }
}
