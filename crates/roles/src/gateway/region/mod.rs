//! What the gateway knows of its region, and whether that is enough for a call to go on.
//!
//! A call says what it [needs](Needs). The answer is a position to go on at, a refusal, or a place
//! on the [waitlist](waitlist). A waiting call is woken only once what it waits for may have come.

mod bookmark_hint;
mod branch;
mod former_log;
mod readiness;
mod sealed;
mod stamps;
mod view;
mod waitlist;

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::Error;
use meridian_model::{
    Cluster, Date, Epoch, Generations, Instant, Lane, LogPoint, LogTime, Peer, Position, Region,
    SealedBlock,
};
use meridian_protocol::{
    CertifierProgress, Demand, Effect, Message, RegionHealth, RegionMetadata, SendTo, Subscription,
};

pub(crate) use self::readiness::{Freshness, Intent, Needs, Waiter};
use self::sealed::SealedBlocks;
use self::view::Foundations;
pub(crate) use self::view::{REGION_METADATA_LIFE, RegionState, refusal};
use self::waitlist::{Awaited, Waitlist};
use super::{CallNumber, unavailable};
use crate::hubs_of;

/// Hubs send at every heartbeat. A gateway that has heard nothing for this long is cut off from its
/// own region.
const ISOLATED_AFTER: Duration = Duration::from_millis(600);

pub(crate) struct HomeRegion {
    cluster: Arc<Cluster>,
    home: Region,
    view: RegionState,
    sealed: SealedBlocks,
    /// See [`meridian_protocol::Input::ConfirmedThrough`].
    confirmed_through: LogTime,
    /// When the last message came, from anyone.
    heard: Instant,
    /// The last [date of the region's hubs](meridian_protocol::Message::RegionDate), and when that came.
    hubs_date: Option<(Date, Instant)>,
    waitlist: Waitlist,
    /// As they were when calls were last woken.
    foundations: Foundations,
    /// Something has changed since then.
    has_news: bool,
    /// Some call waits for a time to pass, or for something that does not count as news.
    wakes_at_heartbeat: bool,
    /// A call has just come that is ahead of the gateway, so a hub is asked for its progress.
    wants_progress: bool,
    next_progress_request: Instant,
    /// A read has waited in vain for this position, while the region was catching up. Until it has
    /// come, no read waits for a later one.
    out_of_reach: Position,
}

/// Which log a hub's progress is from.
pub(crate) enum WhichLog {
    Same,
    Other,
    /// Most hubs are on another log, so the cluster has been founded again or put back.
    Replacement,
}

impl HomeRegion {
    pub(crate) fn new(now: Instant, cluster: Arc<Cluster>, home: Region) -> Self {
        let view = RegionState::new(&cluster, home);
        Self {
            cluster,
            home,
            hubs_date: None,
            foundations: view.foundations(),
            view,
            sealed: SealedBlocks::default(),
            confirmed_through: LogTime::NEVER,
            heard: now,
            waitlist: Waitlist::default(),
            has_news: false,
            wakes_at_heartbeat: false,
            wants_progress: false,
            next_progress_request: now,
            out_of_reach: Position::ZERO,
        }
    }

    pub(crate) fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub(crate) fn view(&self) -> &RegionState {
        &self.view
    }

    pub(crate) fn is_isolated(&self, now: Instant) -> bool {
        now - self.heard >= ISOLATED_AFTER
    }

    /// Out of touch, a gateway cannot tell an idle log from one that has gone on without it.
    pub(crate) fn require_in_touch(&self, now: Instant) -> Result<(), Error> {
        if self.is_isolated(now) {
            return Err(unavailable("this gateway is cut off from its region"));
        }
        self.view.require_open()
    }

    pub(crate) fn set_hubs_date(&mut self, now: Instant, date: Date) {
        self.hubs_date = Some((date, now));
    }

    /// The log's date, or that of the region's hubs while the log's stands still. This machine's own
    /// clock has no say, since nothing vouches for it.
    pub(crate) fn latest_date(&self, now: Instant) -> Option<Date> {
        self.view.running_date(now).max(self.fresh_hubs_date(now))
    }

    /// Whether [`Self::latest_date`] is the present one, and not only a date that has passed.
    pub(crate) fn knows_the_date(&self, now: Instant) -> bool {
        self.view.health == RegionHealth::Open || self.fresh_hubs_date(now).is_some()
    }

    fn fresh_hubs_date(&self, now: Instant) -> Option<Date> {
        self.hubs_date.filter(|(_, heard)| now - *heard < ISOLATED_AFTER).map(|(date, _)| date)
    }

    /// Has a call woken when the log next moves, or anything else changes.
    pub(crate) fn await_news(&mut self, id: CallNumber) {
        self.waitlist.join(id, [Awaited::News].into_iter().collect());
    }

    /// Has a call woken at the next tick.
    pub(crate) fn wake_soon(&mut self, id: CallNumber) {
        self.await_news(id);
        self.has_news = true;
    }

    pub(crate) fn stop_waiting(&mut self, id: CallNumber) {
        self.waitlist.leave(id);
    }

    pub(crate) fn waiting(&self) -> impl Iterator<Item = CallNumber> {
        self.waitlist.all()
    }

    /// The calls that should be [checked](Self::check) again, oldest first.
    pub(crate) fn woken(&mut self, now: Instant) -> Vec<CallNumber> {
        if !std::mem::take(&mut self.has_news) {
            return Vec::new();
        }
        let before = std::mem::replace(&mut self.foundations, self.view.foundations());
        if before != self.foundations || self.view.health != RegionHealth::Open {
            return self.waitlist.all().collect();
        }
        self.waitlist.woken(|awaited| self.has_come(now, awaited))
    }

    pub(crate) fn configure(&mut self, cluster: Arc<Cluster>) {
        (self.cluster, self.has_news) = (cluster, true);
    }

    pub(crate) fn on_confirmed(&mut self, through: LogTime) {
        (self.confirmed_through, self.has_news) = (through, true);
    }

    pub(crate) fn on_heard(&mut self, now: Instant) {
        self.heard = now;
    }

    pub(crate) fn on_acked(&mut self, position: Position) {
        self.view.on_acked(position);
    }

    pub(crate) fn on_sealed(&mut self, block: SealedBlock) {
        self.has_news |= self.sealed.learn(block) && self.wakes_at_heartbeat;
    }

    /// Notes that the log has come this far. Returns the end of the branch, unless the point is on
    /// another.
    pub(crate) fn reach(&mut self, point: LogPoint) -> Option<Position> {
        self.view.branch.reach(point).then(|| self.view.branch.tip().position)
    }

    /// Whether a store that has applied this far is on the gateway's branch.
    pub(crate) fn believes(&mut self, now: Instant, applied: LogPoint) -> bool {
        self.view.believes(now, applied)
    }

    /// Returns whether the epoch is a new one.
    pub(crate) fn enter_epoch(&mut self, epoch: Epoch) -> bool {
        self.view.enter(epoch)
    }

    /// Returns whether the region may have been restored, and have lost some blocks.
    pub(crate) fn enter_generation(&mut self, generations: &Generations) -> bool {
        self.view.enter_generation(generations)
    }

    /// Returns whether a leader has changed.
    pub(crate) fn on_metadata(&mut self, now: Instant, lane: Lane, latest: RegionMetadata) -> bool {
        self.view.on_metadata(now, lane, latest)
    }

    pub(crate) fn which_log(&mut self, lane: Lane, progress: &CertifierProgress) -> WhichLog {
        match self.view.note_log(lane, progress) {
            true => WhichLog::Same,
            false if self.view.is_outvoted() => WhichLog::Replacement,
            false => WhichLog::Other,
        }
    }

    pub(crate) fn forget_log(&mut self) {
        self.view = RegionState::new(&self.cluster, self.home);
    }

    /// Takes a hub's history. Returns whether the branch then leads to that hub's head.
    pub(crate) fn extend(
        &mut self,
        now: Instant,
        lane: Lane,
        progress: &CertifierProgress,
    ) -> bool {
        self.view.branch.extend(now, lane, progress)
    }

    pub(crate) fn on_progress(&mut self, now: Instant, progress: CertifierProgress) {
        self.has_news |= self.view.on_progress(now, progress);
    }

    pub(crate) fn heartbeat(&mut self, now: Instant) {
        self.has_news |= self.view.check_health(now);
        self.has_news |= std::mem::take(&mut self.wakes_at_heartbeat);
        self.sealed.forget_if(|block| self.view.is_folded(block));
    }

    /// Tells every hub the gateway's demand, and asks for its reports.
    pub(crate) fn subscribe(&self, demand: Demand, effects: &mut Vec<Effect>) {
        let known = self.view.branch.history_length();
        let subscription = Subscription { known, demand: Some(Box::new(demand)) };
        self.hubs().for_each(|hub| effects.send(hub, Message::Subscribe(subscription.clone())));
    }

    /// Asks the hubs for their last block, if a call wants that.
    pub(crate) fn ask_for_blocks(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        self.sealed.ask(now, self.hubs(), effects);
    }

    /// Asks a hub for its progress if a call wants that, but at most once in each `interval`.
    pub(crate) fn ask_for_progress(
        &mut self,
        now: Instant,
        interval: Duration,
        out: &mut Vec<Effect>,
    ) {
        if std::mem::take(&mut self.wants_progress)
            && now >= self.next_progress_request
            && let Some(hub) = self.view.coordinator()
        {
            self.next_progress_request = now + interval;
            let known = self.view.branch.history_length();
            out.send(hub, Message::Subscribe(Subscription { known, demand: None }));
        }
    }

    pub(crate) fn wake_at(&self) -> Instant {
        self.sealed.wake_at()
    }

    fn hubs(&self) -> impl Iterator<Item = Peer> + use<> {
        hubs_of(&self.cluster, self.home)
    }
}
