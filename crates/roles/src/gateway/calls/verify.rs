//! One step of `verify`: every copy's digest at one position, or how far the slowest copy has come.
//!
//! The stores drop old changes and tombstones while they read. So the digests count those only from
//! *floors*, which are raised whenever a store has dropped too much.

use meridian_model::api::{At, Error, PageToken, Reply};
use meridian_model::codec::Trailing;
use meridian_model::query::{DigestFloors, QueryAnswer, QueryError, VerifyId};
use meridian_model::{Cluster, LogPoint, Peer, Position};

use super::context::Gathered;
use super::{Context, Event, Machine, Phase, Step};
use crate::gateway::gone;
use crate::gateway::region::Needs;
use crate::gateway::stores::pages::{PageCursor, ResumePoint, Snapshot, verify_hash};
use crate::gateway::stores::{Gather, digests, kept_range};

pub(super) struct Verify {
    resume: Option<PageCursor>,
    /// `None` while the region catches up.
    round: Option<Round>,
}

struct Round {
    id: VerifyId,
    floors: DigestFloors,
    /// The copy behind each part.
    copies: Vec<Peer>,
    gather: Gather,
}

impl Verify {
    pub(super) fn new(resume: Option<PageToken>, cluster: &Cluster) -> Result<Self, Error> {
        let resume = resume.map(|token| PageCursor::read(&token, cluster.id(), verify_hash()));
        Ok(Self { resume: resume.transpose()?, round: None })
    }

    fn advance(&mut self, cx: &mut Context) -> Step {
        self.stop(cx);
        self.round = None;
        let at = self.resume.as_ref().map_or(At::Recent, |it| At::Exactly(it.at));
        let page = self.resume.as_ref().map(|it| (it.log, it.point));
        let needs = Needs { at, page, ..Needs::default() };
        let Some(at) = cx.catch_up(&needs)? else { return Ok(None) };
        let (id, floors) = match self.resume.as_ref().map(|it| &it.after) {
            Some(&ResumePoint::Verify(id, changes_after, Trailing(removals_after))) => {
                let removals_after = removals_after.unwrap_or_default();
                (id, DigestFloors { changes_after, removals_after })
            }
            _ => (cx.stores.new_verify_id(), DigestFloors::default()),
        };
        self.ask((id, floors, at), cx)
    }

    fn ask(
        &mut self,
        (id, floors, at): (VerifyId, DigestFloors, Position),
        cx: &mut Context,
    ) -> Step {
        let (copies, queries) = digests::plan(cx.region.cluster(), id, floors);
        self.stop(cx);
        let gather = cx.ask(at, false, queries)?;
        self.round = Some(Round { id, floors, copies, gather });
        Ok(None)
    }
}

impl Round {
    /// The round to try, now that a store has failed this one.
    fn next(
        &self,
        error: QueryError,
        cx: &Context,
    ) -> Result<(VerifyId, DigestFloors, Position), Error> {
        let (at, mut floors) = (self.gather.at, self.floors);
        // The store will drop more while this runs.
        let halfway = |from: Position| {
            let end = cx.region.view().branch().covering(at);
            from + end.map_or(0, |end| LogPoint { position: at, ..end }.entries_since(from)) / 2
        };
        match error {
            QueryError::ForgotRemovals(through) if through <= at => {
                floors.removals_after = floors.removals_after.max(halfway(through));
            }
            error => match kept_range(error, at)? {
                (oldest, _) if oldest <= at => {
                    floors.changes_after = floors.changes_after.max(halfway(oldest));
                }
                // A store did not begin in time, or has restarted since. They all start over.
                (_, newest) if newest > at => {
                    return Ok((self.id, DigestFloors::default(), newest));
                }
                (oldest, newest) => return Err(gone(oldest, newest)),
            },
        }
        Ok((self.id, floors, at))
    }

    fn reply(
        &self,
        answers: Vec<QueryAnswer>,
        snapshot: &Snapshot,
        cx: &Context,
    ) -> Result<Reply, Error> {
        let position = snapshot.at;
        let Some(percent) = digests::still_digesting(&answers) else {
            return Ok(Reply::Verify {
                position,
                copies: digests::digests(&self.copies, answers)?,
            });
        };
        let DigestFloors { changes_after, removals_after } = self.floors;
        let after = ResumePoint::Verify(self.id, changes_after, Trailing(Some(removals_after)));
        let resume = snapshot.token(verify_hash(), after, cx.region);
        Ok(Reply::Verifying { position, percent, resume })
    }
}

impl Machine for Verify {
    fn step(&mut self, event: Event, cx: &mut Context) -> Step {
        match (&mut self.round, event) {
            (_, Event::Start) => self.advance(cx),
            (Some(round), Event::Answer(id, answer)) => {
                match cx.gather(&mut round.gather, id, answer)? {
                    Gathered::Partly => Ok(None),
                    Gathered::Failed(error) => {
                        let next = round.next(error, cx)?;
                        self.ask(next, cx)
                    }
                    Gathered::Whole(answers) => {
                        let (at, page) = (round.gather.at, self.resume.as_ref());
                        cx.region.view().branch().cover(&mut cx.call.bookmark, at);
                        round
                            .reply(answers, &Snapshot { at, wanted: At::Recent, page }, cx)
                            .map(Some)
                    }
                }
            }
            _ => Ok(None),
        }
    }

    fn phase(&self) -> Phase {
        if self.round.is_some() { Phase::Stores } else { Phase::Region }
    }

    fn stop(&self, cx: &mut Context) {
        self.round.iter().for_each(|round| cx.stores.cancel(&round.gather));
    }
}
