//! Decides whether the region has all that a call refers to: it is ready, must wait, or is refused.
//!
//! **Whatever makes a call wait must also wake it.** A change of the region's health or of the
//! log's [foundations](super::view::Foundations) wakes every call. For anything else, a wait names
//! what is [`Awaited`], and [`HomeRegion::has_come`] tests that.

use std::time::Duration;

use meridian_model::api::{Ack, At, Code, Error, IdempotencyKey};
use meridian_model::{Bookmark, Date, Edition, Instant, LogId, LogPoint, LogTime, Position};
use meridian_model::{SealedBlock, Transaction};
use meridian_protocol::planted::Bug;
use meridian_protocol::timing::{HEARTBEAT, INDEX_LEASE};
use meridian_protocol::{CorrelationId, RegionHealth};

use super::waitlist::{AnyOf, Awaited};
use super::{HomeRegion, branch};
use crate::gateway::{CallNumber, gone};

/// How long a region that is catching up keeps a read waiting for its bookmark's position. One that
/// came from this region is reached sooner.
const WAIT_WHILE_BEHIND: Duration = Duration::from_millis(250);

/// What a call refers to, besides its bookmark.
#[derive(Clone, Copy, Default)]
pub(crate) struct Needs<'a> {
    pub at: At,
    pub intent: Intent,
    /// The idempotency keys that its caller has given.
    pub keys: &'a [&'a IdempotencyKey],
    pub transaction: Option<&'a Transaction>,
    /// The log and the branch that its page token is from.
    pub page: Option<(Option<LogId>, Option<LogPoint>)>,
    /// It wants every change since position 0.
    pub follows_zero: bool,
    /// An index that this gateway has yet to hear of could answer it otherwise.
    pub latest_indexes: bool,
    /// It is answered otherwise once this edition is required.
    pub edition: Option<Edition>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Intent {
    #[default]
    Read,
    /// It adds to a stripe.
    Append(Ack),
    /// It goes to the sequencer, for a verdict.
    Propose,
}

pub(crate) struct Waiter<'a> {
    pub id: CallNumber,
    pub bookmark: &'a mut Bookmark,
    pub freshness: &'a mut Freshness,
    pub started: Instant,
    pub deadline: Instant,
}

/// Whether the gateway knows of everything that was acked before the call.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Freshness {
    #[default]
    Unknown,
    /// The call must send a barrier, to find out.
    Wanted,
    /// The barrier is on its way through the sequencer.
    Asked(CorrelationId),
    /// The barrier is in this block, which has yet to be folded. The block may be lost with the
    /// region, so it is kept out of the caller's bookmark.
    Passed(SealedBlock),
    Known,
}

impl HomeRegion {
    /// The position at which a call may go on, or `None` if it is now on the waitlist. For a time,
    /// that is the position at which to look the time up.
    pub(crate) fn check(
        &mut self,
        now: Instant,
        waiter: &mut Waiter,
        needs: &Needs,
    ) -> Result<Option<Position>, Error> {
        self.waitlist.leave(waiter.id);
        self.require_service(waiter.bookmark, needs)?;
        if matches!(*waiter.freshness, Freshness::Passed(block) if self.view.is_folded(block)) {
            *waiter.freshness = Freshness::Known;
        }
        if self.await_former_log(needs)?
            || self.await_rejoin(now, waiter, needs)?
            || self.await_branch(now, waiter, needs)?
            || self.await_stamps(now, waiter.started, needs)?
        {
            self.await_news(waiter.id);
            return Ok(None);
        }
        // Position 0 is empty, though the stores show an import there. No event tells of one.
        if (needs.follows_zero || needs.at == At::Exactly(Position::ZERO))
            && self.view.is_imported() == Some(true)
        {
            return Err(gone(Position(1), self.view.head()));
        }
        self.view.settle(waiter.bookmark);
        let known = self.view.head().max(waiter.bookmark.position);
        let is_known = match needs.at {
            At::Recent => true,
            At::Exactly(position) | At::AtLeast(position) => position <= known,
            At::Time(date) => self.view.has_passed(date) || Bug::AnswerTimeEarly.is_planted(),
            At::Latest => Bug::StaleLatest.is_planted(),
        };
        if self.await_log(waiter, needs, is_known)? {
            return Ok(None);
        }
        if self.await_seal(waiter.bookmark, needs)
            || self.await_indexes(waiter.bookmark, needs)
            || needs.edition.is_some_and(|it| self.may_have_missed(it))
        {
            self.await_news(waiter.id);
            return Ok(None);
        }
        match needs.at {
            At::Exactly(position) | At::AtLeast(position) if !is_known => Err(Error::invalid(
                format!("position {position} is in the future; the log ends at {known}"),
            )),
            At::Exactly(position) => Ok(Some(position)),
            At::Time(_) if is_known => Ok(Some(self.view.head())),
            At::Time(date) => {
                self.require_reachable(now, date, waiter.deadline)?;
                self.view.require_open()?;
                self.waitlist.join(waiter.id, self.awaited(waiter, needs, is_known));
                Ok(None)
            }
            At::Recent | At::AtLeast(_) | At::Latest => Ok(Some(known)),
        }
    }

    /// Refuses a call that the region cannot serve in its present health, or that is of another
    /// log.
    fn require_service(&self, bookmark: &Bookmark, needs: &Needs) -> Result<(), Error> {
        self.view.require_undiverged()?;
        self.view.require_log(bookmark.log)?;
        self.view.require_log(needs.page.and_then(|(log, _)| log))?;
        match needs.intent {
            Intent::Append(Ack::Regional) => Ok(()),
            Intent::Read => self.view.require_snapshot(),
            _ => self.view.require_open().and(self.view.require_snapshot()),
        }
    }

    /// Returns whether a read must wait because its bookmark is ahead of a region that is catching up.
    /// That may take minutes, and a region that is cut off comes no nearer. So the read is refused in
    /// time for its caller to ask another region.
    fn await_rejoin(
        &mut self,
        now: Instant,
        waiter: &Waiter,
        needs: &Needs,
    ) -> Result<bool, Error> {
        let is_ahead = needs.intent == Intent::Read
            && !matches!(needs.at, At::Exactly(_) | At::Time(_))
            && waiter.bookmark.position > self.view.head();
        if !is_ahead || !matches!(self.view.health, RegionHealth::CutOff | RegionHealth::Behind) {
            return Ok(false);
        }
        // A bookmark that can never be served is invalid, here as in any other region.
        self.view.branch.is_behind(waiter.bookmark)?;
        self.lacks_position(waiter.bookmark, needs)?;
        let position = waiter.bookmark.position;
        let is_further = (self.view.head().next()..=position).contains(&self.out_of_reach);
        if self.view.health == RegionHealth::CutOff || is_further {
            return Err(self.view.refusal());
        }
        if now - waiter.started >= WAIT_WHILE_BEHIND {
            self.out_of_reach = position;
            return Err(self.view.refusal());
        }
        self.wakes_at_heartbeat = true;
        self.wants_progress |= now == waiter.started;
        Ok(true)
    }

    /// Returns whether the call has joined the waitlist, because the log has yet to reach its
    /// bookmark, or its snapshot unless that `is_known`.
    fn await_log(
        &mut self,
        waiter: &mut Waiter,
        needs: &Needs,
        is_known: bool,
    ) -> Result<bool, Error> {
        let is_fixed = matches!(needs.at, At::Exactly(_) | At::Time(_));
        let is_write = needs.intent != Intent::Read;
        let is_ahead = waiter.bookmark.position > self.view.head();
        // A position that the gateway has not heard of may be new, or may not exist. A barrier
        // tells which, and is also all that `latest` needs.
        let must_wait = match *waiter.freshness {
            Freshness::Known if !is_known => self.view.must_wait(waiter.bookmark, false)?,
            _ if !is_known => true,
            _ if is_fixed => false,
            _ => self.view.must_wait(waiter.bookmark, is_write)?,
        };
        // Anybody can make up a bookmark. A transaction must not hold its place while the stores wait
        // for that position, nor take the bookmark's word that its reads' positions exist.
        let reads =
            |it: &Transaction| it.positions().next().is_some() || !it.inputs_as_named().is_empty();
        let is_early = is_ahead && needs.transaction.is_some_and(reads);
        if !must_wait && !is_early {
            return Ok(false);
        }
        self.view.require_open()?;
        if !is_known && *waiter.freshness == Freshness::Unknown {
            *waiter.freshness = Freshness::Wanted;
        }
        self.waitlist.join(waiter.id, self.awaited(waiter, needs, is_known));
        Ok(true)
    }

    /// All that a call names and the log has yet to reach.
    fn awaited(&self, waiter: &Waiter, needs: &Needs, is_known: bool) -> AnyOf {
        let Bookmark { unmerged, position, .. } = &*waiter.bookmark;
        let mut awaited = AnyOf::from_iter(unmerged.iter().copied().map(Awaited::Block));
        if let Freshness::Passed(block) = *waiter.freshness {
            awaited.push(Awaited::Block(block));
        }
        awaited.extend((*position > self.view.head()).then_some(Awaited::Head(*position)));
        awaited.extend(match needs.at {
            _ if is_known => None,
            At::Exactly(position) | At::AtLeast(position) => Some(Awaited::Head(position)),
            At::Time(date) => Some(Awaited::Date(date, waiter.deadline)),
            At::Recent | At::Latest => None,
        });
        // A write may go as soon as a hub shows that the region's own log has these blocks.
        let are_own =
            !unmerged.is_empty() && unmerged.iter().all(|it| it.origin.region == self.home);
        awaited.extend((are_own && needs.intent != Intent::Read).then_some(Awaited::News));
        awaited
    }

    pub(super) fn has_come(&self, now: Instant, awaited: Awaited) -> bool {
        match awaited {
            Awaited::News => true,
            Awaited::Head(position) => position <= self.view.head(),
            Awaited::Date(date, deadline) => {
                self.view.has_passed(date) || self.require_reachable(now, date, deadline).is_err()
            }
            Awaited::Block(block) => self.view.is_folded(block) || self.view.is_lost(block),
        }
    }

    /// Refuses a date that the log will not pass by the deadline. No other gateway would answer
    /// sooner, so this is the kind of refusal that a client waits out.
    fn require_reachable(&self, now: Instant, date: Date, deadline: Instant) -> Result<(), Error> {
        match self.view.date() {
            Some(newest) if newest.is_undated() => {
                let message = format!(
                    "entries' times stand still, since no quorum of hubs agrees on a later date; \
                     give a position, or a time before {newest}"
                );
                Err(Error::new(Code::Overloaded, message).retry_after(10 * HEARTBEAT))
            }
            Some(newest) if date > newest + (deadline - now) => {
                let message = format!("{date} is in the future; the log has reached {newest}");
                Err(Error::new(Code::Overloaded, message).retry_after(date - newest))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the call must wait to learn that its bookmark, its page token and the
    /// positions that it names are from this branch of the log. One that is ahead of the gateway is
    /// usually known to the hubs. If not, a barrier tells whether it ever will be.
    fn await_branch(
        &mut self,
        now: Instant,
        waiter: &mut Waiter,
        needs: &Needs,
    ) -> Result<bool, Error> {
        if let Some((_, Some(point))) = needs.page {
            waiter.bookmark.depend_on(point);
        }
        let is_behind = self.view.branch.is_behind(waiter.bookmark)?;
        let lacks_position = self.lacks_position(waiter.bookmark, needs)?;
        if !is_behind && !lacks_position {
            return Ok(false);
        }
        // These need nothing that the region lacks. The answer's bookmark keeps the point.
        let is_local = needs.intent == Intent::Append(Ack::Regional)
            || matches!(needs.at, At::Exactly(position) if position <= self.view.head())
            || matches!(needs.at, At::Time(date) if self.view.has_passed(date));
        let is_local = is_local && !lacks_position && self.view.branch.rules_out_every_loss();
        match (self.view.health, *waiter.freshness) {
            (RegionHealth::Open, Freshness::Known) => {
                self.view.settle(waiter.bookmark);
                if !self.view.must_wait(waiter.bookmark, false)? {
                    return Err(branch::lost());
                }
            }
            (RegionHealth::Open, Freshness::Unknown) if now - waiter.started >= HEARTBEAT => {
                *waiter.freshness = Freshness::Wanted;
            }
            (RegionHealth::Open, Freshness::Unknown) => {
                self.wakes_at_heartbeat = true;
                self.wants_progress |= now == waiter.started;
            }
            (RegionHealth::Open, _) => {}
            _ if is_local => return Ok(false),
            (RegionHealth::CutOff, _) => return Err(self.view.refusal()),
            _ => {}
        }
        Ok(true)
    }

    /// Refuses a call that names a skipped position. Returns whether it names one that is said to
    /// exist, but cannot be checked yet. Any later one needs a barrier, and is checked after that.
    fn lacks_position(&self, bookmark: &Bookmark, needs: &Needs) -> Result<bool, Error> {
        let snapshot = match (needs.transaction, needs.at) {
            (None, At::Exactly(position) | At::AtLeast(position)) => Some(position),
            _ => None,
        };
        self.view.has_position(bookmark.position)?;
        let known = self.view.head().max(bookmark.position);
        let read = needs.transaction.into_iter().flat_map(Transaction::positions);
        read.chain(snapshot).try_fold(false, |lacks, position| {
            Ok((!self.view.has_position(position)? && position <= known) || lacks)
        })
    }

    /// Returns whether a plain write must wait to learn that its bookmark's blocks were
    /// [sealed](super::sealed).
    fn await_seal(&mut self, bookmark: &Bookmark, needs: &Needs) -> bool {
        let was_sealed =
            |it: &SealedBlock| self.sealed.has(*it) || self.view.is_in_ended_generation(*it);
        if !matches!(needs.intent, Intent::Append(_)) || bookmark.unmerged.iter().all(was_sealed) {
            return false;
        }
        self.sealed.want_news();
        self.wakes_at_heartbeat = true;
        true
    }

    /// Whether the cluster may have this edition, though the gateway's configuration lacks it. A node
    /// with an empty or an old disk starts from one that may be long out of date.
    pub(crate) fn may_have_missed(&self, edition: Edition) -> bool {
        self.cluster.editions().required < edition
            && (self.confirmed_through == LogTime::ZERO
                || !self.view.has_progress()
                || self.view.time() - self.confirmed_through > INDEX_LEASE)
    }

    /// Returns whether a call must wait until the configuration's indexes are known to be the
    /// latest.
    fn await_indexes(&mut self, bookmark: &Bookmark, needs: &Needs) -> bool {
        if !needs.latest_indexes || self.confirmed_through == LogTime::NEVER {
            return false;
        }
        // The time of such a position is not known yet.
        let is_early =
            bookmark.position > self.view.head() && self.view.health == RegionHealth::Open;
        self.wants_progress |= is_early;
        is_early || self.view.time() - self.confirmed_through > INDEX_LEASE
    }
}
