//! The judge of a run. It watches the disks and the gateways, and panics at the first breach.
//!
//! It shares no logic with the certifier or the stores. The [`ledger`] remembers the tapes, [`log`]
//! lays them out as the global log, [`scan`] runs that through a plain model, and [`answers`] holds
//! every reply against the model.

mod answers;
mod budgets;
mod errand;
mod fork;
mod ids;
mod ledger;
mod log;
mod loss;
mod rights;
mod scan;
mod serial;
mod spares;
mod state;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub(crate) use answers::position_in;
use bytes::Bytes;
pub(crate) use errand::{Cover, SERIAL, Tag, stamp_of};
use errand::{Errand, Send};
use fork::Forks;
use ids::Ids;
use ledger::Ledger;
pub(crate) use ledger::decides;
use log::Log;
use meridian_model::api::{Call, Error, Reply, Request};
use meridian_model::{
    BatchNumber, Bookmark, Changes, Cluster, Epoch, Index, Key, Origin, Peer, Position, Region,
    Stripe, ValueRef,
};
use meridian_protocol::disk::{Change, TapeId};
use meridian_protocol::records::{Batch, Block};
use meridian_roles::gateway::CallId;
use scan::Scan;
use spares::Saved;
use state::State;

use crate::clients::Token;
use crate::plan::Plan;

/// What the oracle must know of a call, besides the request.
#[derive(Clone, Debug, Default)]
pub(crate) struct Context {
    pub(crate) cover: Cover,
    pub(crate) token: Option<Token>,
    /// The call whose page token this one carries.
    pub(crate) continues: Option<CallId>,
    /// The client knows that the request is bad.
    pub(crate) invalid: bool,
}

#[derive(Debug)]
struct Asked {
    call: Call,
    bookmark: Option<Bookmark>,
    context: Context,
    region: Region,
    epoch: Epoch,
    /// The latest position that had been acked anywhere.
    acked: Position,
    /// The end of the global log.
    head: Position,
    /// Its place among its errand's sends.
    send: usize,
}

/// A search or a history, as far as its pages have gone.
#[derive(Clone, Debug, Default)]
struct Pages {
    position: Position,
    hits: Vec<Key>,
    changes: usize,
}

pub(crate) struct Oracle {
    plan: Arc<Plan>,
    ledger: Ledger,
    log: Log,
    scan: Scan,
    state: State,
    errands: BTreeMap<Tag, Errand>,
    asked: BTreeMap<u64, Asked>,
    /// Answers from positions that the scan has yet to reach, in the order that they were given.
    held: VecDeque<(CallId, Asked, Result<Reply, Error>)>,
    pages: BTreeMap<u64, Pages>,
    ids: Ids,
    /// The holder, if any, whose ids go under each name.
    owners: BTreeMap<Key, Option<Key>>,
    /// The batches that final blocks cover.
    sealed: BTreeMap<(Region, Stripe), BatchNumber>,
    acked: Position,
    /// For each region, the writes that it has given a regional ack, in that order; `None`
    /// for one that was lost with the region.
    regional_acks: Vec<Vec<Option<Tag>>>,
    destroyed: BTreeSet<Origin>,
    /// Those that a stripe has committed after its log was closed, not having heard.
    lost_writes: BTreeSet<(Region, Stripe, Tag)>,
    forks: Forks,
    saved: Saved,
}

impl Oracle {
    pub(crate) fn new(plan: Arc<Plan>) -> Self {
        let (regions, lanes) = (plan.cluster.regions().len(), plan.cluster.lanes().len());
        Self {
            plan,
            ledger: Ledger::default(),
            log: Log::new(regions, lanes),
            scan: Scan::new(regions),
            state: State::default(),
            errands: BTreeMap::new(),
            asked: BTreeMap::new(),
            held: VecDeque::new(),
            pages: BTreeMap::new(),
            ids: Ids::default(),
            owners: BTreeMap::new(),
            sealed: BTreeMap::new(),
            acked: Position::ZERO,
            regional_acks: vec![Vec::new(); regions],
            destroyed: BTreeSet::new(),
            lost_writes: BTreeSet::new(),
            forks: Forks::default(),
            saved: Saved::default(),
        }
    }

    /// The end of the global log.
    pub(crate) fn head(&self) -> Position {
        self.log.head
    }

    /// Whether every position and every answer so far has been checked.
    pub(crate) fn is_current(&self) -> bool {
        self.scan.head == self.log.head && self.held.is_empty()
    }

    /// Whether this is a plain write that is already in its region's log.
    pub(crate) fn has_logged(&self, call: &Call) -> bool {
        Tag::of_call(call).and_then(|tag| self.errands.get(&tag)?.batch).is_some()
    }

    /// A write that has had a regional ack, and has no position yet.
    pub(crate) fn unmerged(&self) -> Option<&Tag> {
        self.regional_acks.iter().flatten().flatten().find(|tag| self.position_of(tag).is_none())
    }

    /// Whether the last write that the region gave a regional ack has no position yet.
    pub(crate) fn is_merging(&self, region: Region) -> bool {
        let last = self.regional_acks[region.index()].last().and_then(Option::as_ref);
        last.is_some_and(|tag| self.position_of(tag).is_none())
    }

    /// How many of the region's latest regional acks have no position yet.
    pub(crate) fn unfolded(&self, region: Region) -> usize {
        let acks = self.regional_acks[region.index()].iter().rev().flatten();
        acks.take_while(|tag| self.position_of(tag).is_none()).count()
    }

    /// `holder` has written this to its disk.
    pub(crate) fn written(&mut self, holder: Peer, change: &Change) {
        let Change::Append { tape, first, records } = change else { return };
        if decides(holder, *tape) {
            return;
        }
        for (index, record) in (first.0..).map(Index).zip(records) {
            let news = self.ledger.decided(holder, *tape, index, &record.data);
            let derived = matches!(tape, TapeId::Rulings | TapeId::Shares);
            assert!(derived || !news, "{holder} copied {index} of {tape:?} before it was final");
        }
    }

    pub(crate) fn synced(&mut self, holder: Peer, change: &Change) {
        self.ledger.synced(holder, change);
        self.note_saved(holder, change);
    }

    /// `holder` says that its group has committed this record. Acks follow from that, so this is
    /// the moment by which it must be durable.
    pub(crate) fn committed(&mut self, holder: Peer, tape: TapeId, index: Index, data: &Bytes) {
        if self.is_on_a_fork(holder, tape, index, data)
            || !self.ledger.decided(holder, tape, index, data)
        {
            return;
        }
        let reel = ledger::reel(holder, tape);
        let regions = if tape == TapeId::Folds { self.cluster().regions().len() } else { 1 };
        let holders = self.ledger.holders(reel, index);
        let has_most = |region: &Region| {
            let there = holders.iter().filter(|holder| holder.region() == *region);
            there.count() > self.cluster().lanes().len() / 2
        };
        assert!(
            self.cluster().regions().filter(has_most).count() > regions / 2,
            "not durable: {holder} calls {index} of {tape:?} committed, but only {holders:?} have synced it"
        );
        match reel {
            (TapeId::Batches(log), Some(stripe)) if self.ledger.is_lost(reel, index) => {
                let batch: Batch = self.ledger.get(reel, index).expect("it was just decided");
                let tags =
                    batch.updates.iter().map(|it| Tag::of_write(Some(&it.stamp), &it.changes));
                self.lost_writes.extend(tags.flatten().map(|tag| (log.region, stripe, tag)));
            }
            _ if self.ledger.is_lost(reel, index) => {}
            (TapeId::Batches(origin), Some(stripe)) => self.batch_is_final(origin, stripe, index),
            (TapeId::Blocks(origin), _) => {
                let block: Block = self.ledger.get(reel, index).expect("it was just decided");
                for growth in block.growth {
                    self.sealed.insert((origin.region, growth.stripe), growth.to.batches);
                }
            }
            _ => {
                let closed = self.log.fold_is_final(&self.ledger, index);
                closed.into_iter().for_each(|last| self.closed(last));
            }
        }
    }

    /// A gateway of `region` has been given this request.
    pub(crate) fn called(
        &mut self,
        id: CallId,
        region: Region,
        request: &Request,
        mut context: Context,
    ) {
        context.cover.writes.retain(|write| !self.forks.doomed.contains(write));
        let call = self.as_allowed(request.call.clone(), context.token.as_ref());
        let acked = self.acked;
        let mut send = 0;
        if let Some(tag) = Tag::of_call(&call) {
            stamp_of(&call).into_iter().for_each(|stamp| self.ids.note(stamp, &tag));
            let errand = self.errands.entry(tag).or_insert_with(|| Errand {
                call: call.clone(),
                cover: context.cover.clone(),
                token: context.token.clone(),
                sends: Vec::new(),
                batch: None,
                outcome: None,
                origin: None,
            });
            // A client whose bookmark was refused resends without it.
            errand.cover.writes.retain(|write| context.cover.writes.contains(write));
            send = errand.sends.len();
            let regional_acks = self.regional_acks[region.index()].len();
            errand.sends.push(Send { region, acked, regional_acks, refused: false });
        }
        let (bookmark, head) = (request.bookmark.clone(), self.head());
        let epoch = self.log.origin(region).epoch;
        self.asked
            .insert(id.0, Asked { call, bookmark, context, region, epoch, acked, head, send });
    }

    fn batch_is_final(&mut self, origin: Origin, stripe: Stripe, index: Index) {
        let reel = (TapeId::Batches(origin), Some(stripe));
        let batch: Batch = self.ledger.get(reel, index).expect("it was just decided");
        for update in batch.updates {
            let (tag, errand) = self.errand(Tag::of_write(Some(&update.stamp), &update.changes));
            let unchanged = matches!(&errand.call, Call::Write { entity, changes, .. }
                if *entity == update.entity && by_name(changes) == by_name(&update.changes));
            assert!(unchanged, "{update:?} was logged for {:?}", errand.call);
            errand.cause(&tag, origin.region);
            let earlier = errand.batch.replace((origin.region, stripe, index.into()));
            assert!(earlier.is_none(), "a resend took effect: {tag:?} was already in {earlier:?}");
            assert!(!self.stripe_has_a_rival(&tag, origin.region), "{tag:?} ran under a used id");
        }
    }

    /// The request behind something that was found in a log.
    fn errand(&mut self, tag: Option<Tag>) -> (Tag, &mut Errand) {
        let errand = tag.as_ref().and_then(|tag| self.errands.get_mut(tag));
        match (tag, errand) {
            (Some(tag), Some(errand)) => (tag, errand),
            (tag, _) => panic!("the log holds {tag:?}, which no client sent"),
        }
    }

    fn position_of(&self, tag: &Tag) -> Option<Position> {
        self.errands[tag].outcome.as_ref().map(|outcome| outcome.position())
    }

    fn cluster(&self) -> &Cluster {
        &self.plan.cluster
    }
}

fn by_name(changes: &Changes) -> BTreeMap<&str, Option<ValueRef<'_>>> {
    changes.iter().collect()
}
