//! Sends verdicts, progress and region metadata to the gateways that subscribe to this hub.
//!
//! Every hub sends verdicts at once, and a gateway takes the first. Progress with no verdict goes
//! on the beat, and the hubs share the beats round robin, so a silent hub costs only its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_certifier::Certifier;
use meridian_flow::Grant;
use meridian_log::Merger;
use meridian_model::{
    Cluster, Date, DateSpan, FoldNumber, HistoryLength, Instant, Outcome, Peer, Position, Region,
    Timeline,
};
use meridian_protocol::flat::FlatVerdict;
use meridian_protocol::records::{FoldDates, Watermark};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{
    BootId, CertifierProgress, CorrelationId, DenialReason, Effect, Message, RegionMetadata,
    SendIntervals, SendTo,
};

use super::verdict_stage::Certified;

/// A gateway not heard from for this long is forgotten.
const LEASE: Duration = Duration::from_secs(1);
/// How long a gateway is taken to be running transactions, after its last verdict.
const ACTIVE_FOR: Duration = Duration::from_secs(5);
/// Gateways get region metadata in groups of this size, each group `STAGGER` before the last.
const TOGETHER: u16 = 4;
const STAGGER: Duration = Duration::from_millis(4);

#[derive(Debug, Default)]
struct GatewaySubscription {
    heard: Instant,
    /// How far it has the log's history.
    known: HistoryLength,
    /// It has just subscribed again, so any new position is sent without waiting for the beat.
    has_asked: bool,
    wants_former_log: bool,
    verdicts: Vec<(CorrelationId, Result<Outcome, DenialReason>)>,
    last_verdict: Option<Instant>,
    last_sent: (Watermark, Instant),
    next_metadata: Instant,
}

#[derive(Debug, Default)]
pub(super) struct GatewaySubscriptions {
    region: Region,
    gateways: BTreeMap<u16, GatewaySubscription>,
    /// The gateways that the cluster file sets apart for transactions.
    transacting: BTreeSet<Peer>,
    beat: Duration,
    /// This hub's lane, and the number of lanes.
    lane: u32,
    lanes: u32,
    /// Those that have yet to be sent.
    pub(super) grants: BTreeMap<u16, Grant>,
    pub(super) has_full_shard: bool,
    /// See [`meridian_log::Merger::live_timeline`].
    pub(super) live_timeline: Option<Timeline>,
    /// The last fold that the merger has committed. A certifier that has copied its way past that
    /// tells gateways no date, since it cannot say whether times stand still.
    dates_known_through: FoldNumber,
    doubtful_times: Vec<DateSpan>,
    /// While times stand still, gateways are told of no later date, so they refuse any later time.
    last_trusted_date: Option<Date>,
    metadata: Option<RegionMetadata>,
    pub(super) revision: (BootId, u64),
    pub(super) wake_at: Instant,
}

impl GatewaySubscriptions {
    pub(super) fn new(cluster: &Cluster, me: Peer, boot: BootId) -> Self {
        let region = me.region();
        Self {
            region,
            transacting: cluster.gateways_for(region, true).into_iter().collect(),
            beat: SendIntervals::of(cluster).progress,
            lane: me.lane().map_or(0, |lane| lane.0.into()),
            lanes: cluster.lanes().len() as u32,
            revision: (boot, 0),
            wake_at: Instant::NEVER,
            ..Self::default()
        }
    }

    pub(super) fn configure(&mut self, cluster: &Cluster) {
        self.transacting = cluster.gateways_for(self.region, true).into_iter().collect();
    }

    pub(super) fn follow_dates(&mut self, merger: &Merger) {
        self.dates_known_through = merger.group.committed().head().into();
        self.doubtful_times = merger.doubtful_times.spans().collect();
        let standing_since = merger.last_committed().dates.0.and_then(FoldDates::standing_since);
        self.last_trusted_date = standing_since.map(Date::previous_undated);
    }

    pub(super) fn has(&self, gateway: u16) -> bool {
        self.gateways.contains_key(&gateway)
    }

    pub(super) fn all(&self) -> impl Iterator<Item = Peer> {
        self.gateways.keys().map(|number| Peer::Gateway { region: self.region, number: *number })
    }

    /// Those that are meant for transactions, and any other that has had a verdict lately.
    pub(super) fn transacting(&self, now: Instant) -> impl Iterator<Item = Peer> {
        self.gateways.iter().filter_map(move |(number, subscriber)| {
            let gateway = Peer::Gateway { region: self.region, number: *number };
            let is_active = subscriber.last_verdict.is_some_and(|at| now - at < ACTIVE_FOR);
            (is_active || self.transacting.contains(&gateway)).then_some(gateway)
        })
    }

    pub(super) fn renew(&mut self, now: Instant, gateway: u16, known: HistoryLength) {
        let subscriber = self.gateways.entry(gateway).or_default();
        (subscriber.heard, subscriber.known, subscriber.has_asked) = (now, known, true);
    }

    pub(super) fn want_former_log(&mut self, gateway: u16) {
        self.gateways.entry(gateway).and_modify(|subscriber| subscriber.wants_former_log = true);
    }

    pub(super) fn learn(&mut self, verdicts: Vec<FlatVerdict>) {
        for FlatVerdict { origin, caller, result, .. } in verdicts {
            if origin == self.region
                && let Some(subscriber) = self.gateways.get_mut(&caller.gateway)
            {
                subscriber.verdicts.push((caller.correlation_id, result));
            }
        }
    }

    /// Queues a verdict, and returns whether the gateway is subscribed.
    pub(super) fn queue_verdict(
        &mut self,
        gateway: u16,
        correlation_id: CorrelationId,
        verdict: Result<Outcome, DenialReason>,
    ) -> bool {
        let subscriber = self.gateways.get_mut(&gateway);
        subscriber.map(|subscriber| subscriber.verdicts.push((correlation_id, verdict))).is_some()
    }

    /// Sends only the metadata, at once.
    pub(super) fn announce(&mut self, mut metadata: RegionMetadata, effects: &mut Vec<Effect>) {
        self.revision.1 += 1;
        metadata.revision = self.revision;
        for gateway in self.all() {
            effects.send(gateway, Message::RegionMetadata(metadata.clone()));
        }
        self.metadata = Some(metadata);
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        mut metadata: RegionMetadata,
        (certified, fresh_from): (&Certified, Position),
        core: &Certifier,
        effects: &mut Vec<Effect>,
    ) {
        self.gateways.retain(|_, subscriber| now - subscriber.heard < LEASE);
        self.wake_at = Instant::NEVER;
        self.metadata.iter_mut().for_each(|last| last.sealed = metadata.sealed);
        let has_changed = self.metadata.as_ref() != Some(&metadata);
        self.revision.1 += u64::from(has_changed);
        metadata.revision = self.revision;
        let head = certified.head();
        let date = certified.date.min(self.last_trusted_date.or(certified.date));
        let date = date.filter(|_| head.fold <= self.dates_known_through);
        let Self { beat, lane, lanes, .. } = *self;
        for (number, subscriber) in &mut self.gateways {
            let gateway = Peer::Gateway { region: self.region, number: *number };
            if std::mem::take(&mut subscriber.wants_former_log)
                && let Some(restore) = core.restored()
            {
                effects.send(gateway, Message::FormerLog(restore, core.former_log()));
            }
            let is_due = has_changed || now >= subscriber.next_metadata;
            let (last_sent, sent_at) = subscriber.last_sent;
            // A gateway takes no store's word for a timeline that it has not heard of.
            let is_same_timeline = last_sent.hash.timeline == head.hash.timeline;
            let is_awaited = std::mem::take(&mut subscriber.has_asked)
                && subscriber.known.position.max(last_sent.position) < head.position;
            let send_at = match subscriber.verdicts.is_empty() && is_same_timeline && !is_awaited {
                true if last_sent == head => Instant::NEVER,
                true => (sent_at + beat).next_beat_at(beat * lanes, beat * lane),
                false => now,
            };
            if certified.is_known && (is_due || now >= send_at) {
                subscriber.last_sent = (head, now);
                if !subscriber.verdicts.is_empty() {
                    subscriber.last_verdict = Some(now);
                }
                let progress = CertifierProgress {
                    head,
                    history: core.history().since(subscriber.known, head.position).into(),
                    timeline: certified.layout.timeline,
                    may_be_restored: self
                        .live_timeline
                        .is_none_or(|it| certified.layout.timeline < it),
                    time: certified.layout.time,
                    date,
                    doubtful_times: Vec::new(),
                    fresh_from,
                    is_imported: core.is_imported(),
                    restore: core.restored().map(Box::new),
                    folded: certified.layout.folded.clone(),
                    closed: certified.layout.closed.clone(),
                    generations: certified.layout.generations.clone(),
                    has_full_shard: self.has_full_shard,
                    grant: self.grants.remove(number).map(Box::new),
                    verdicts: std::mem::take(&mut subscriber.verdicts),
                };
                let message = match &self.doubtful_times[..] {
                    [] => Message::Progress(progress),
                    spans => Message::ProgressWithDoubts(progress.into(), spans.into()),
                };
                effects.send(gateway, message);
            } else if certified.is_known {
                self.wake_at = self.wake_at.min(send_at);
            }
            if is_due {
                let ahead = now + STAGGER * u32::from(number / TOGETHER);
                subscriber.next_metadata = now + (ahead.next_beat(HEARTBEAT) - ahead);
                effects.send(gateway, Message::RegionMetadata(metadata.clone()));
            }
            self.wake_at = self.wake_at.min(subscriber.next_metadata);
        }
        self.metadata = Some(metadata);
    }
}
