//! Disks from two branches of the global log meet in one cluster.
//!
//! Each test makes its branches by putting the whole cluster back to a backup, so none depends on a
//! flaw in the quorum rules. The oracle knows only one log, and is turned off.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::api::{
    Ack, At, Call, CallRequest, CallResponse, Code, Error, IdempotencyKey, PageToken, Reply,
};
use meridian_model::cluster::ClusterFile;
use meridian_model::query::KeyFilter;
use meridian_model::{
    Bookmark, ClusterId, Edit, Lane, Outcome, Peer, Position, Read, Region, RequestId, Selection,
    StoreKind, Transaction, Value, ValueRef, WriteIntent, WriteTarget,
};
use meridian_protocol::disk::TapeId;
use meridian_protocol::status::Status;
use meridian_protocol::{DateStep, Message, Trouble};

use crate::clients::transact;
use crate::faults::{Fault, Nemesis, Scope};
use crate::fork::keep_writing;
use crate::load::{serial_write, set_serial, shipment};
use crate::oracle::CallContext;
use crate::plan::{SimPlan, complete};
use crate::rng::SimRng;
use crate::scenario::{CONVERGENCE, bootstrap, vouch};
use crate::tasks::Sim;
use crate::world::{Backup, Link, World, regions_of_nodes};
use crate::{DISASTERS, Detail, LAGS, ROLLBACKS, SNAPSHOTS};

mod positions;

const EAST: Region = Region(0);
const CENTRAL: Region = Region(1);
const WEST: Region = Region(2);
/// Long enough for every store to save.
const SAVING: Duration = Duration::from_secs(25);
const NOTICING: Duration = Duration::from_secs(1);

fn run(plan: SimPlan, story: impl AsyncFnOnce(&Sim) + 'static) {
    let plan = Arc::new(plan);
    let mut world = World::new(plan.clone(), SimRng::new(1), Detail::Quiet);
    world.oracle.is_off = true;
    Sim::new(plan, world).run(async move |sim| {
        bootstrap(sim).await;
        sim.world().await_within("the story to end", 5 * CONVERGENCE);
        story(sim).await;
    });
}

pub(crate) fn single_node() -> SimPlan {
    SimPlan::quiet(complete(ClusterFile::example(ClusterId(1), &["east"], 1, 1)))
}

/// A `tiny` one trims its log within seconds.
fn demo(tiny: bool) -> SimPlan {
    let mut plan = SimPlan::demo();
    plan.tiny = tiny;
    plan
}

fn is_hub(peer: Peer) -> bool {
    matches!(peer, Peer::Hub { .. })
}

fn is_store(peer: Peer) -> bool {
    matches!(peer, Peer::Store { .. })
}

fn is_global_log(message: &Message) -> bool {
    matches!(
        message,
        Message::Raft(TapeId::Folds, _) | Message::Tape(TapeId::VerdictBatches | TapeId::Folds, _)
    )
}

fn back_up(sim: &Sim, which: impl Fn(Peer) -> bool) -> Vec<(Peer, Backup)> {
    let peers = sim.plan.cluster.peers().filter(|peer| which(*peer));
    peers.map(|peer| (peer, sim.world().back_up(peer))).collect()
}

fn empty_disks(sim: &Sim, which: impl Fn(Peer) -> bool) -> Vec<(Peer, Backup)> {
    back_up(sim, which).into_iter().map(|(peer, _)| (peer, Backup::default())).collect()
}

async fn put_back(sim: &Sim, disks: Vec<(Peer, Backup)>) {
    disks.iter().for_each(|(peer, _)| sim.world().crash(*peer));
    // Longer than any message is in flight.
    sim.sleep(Duration::from_secs(1)).await;
    for (peer, disk) in disks {
        sim.world().swap_disk(peer, disk);
        sim.world().restart(peer);
    }
}

async fn call(
    sim: &Sim,
    at: Region,
    call: Call,
    bookmark: Option<&Bookmark>,
) -> Result<CallResponse, Error> {
    let (bookmark, timeout) = (bookmark.cloned(), Duration::from_millis(500));
    let gateway = Peer::Gateway { region: at, number: 0 };
    sim.call(gateway, CallRequest { call, bookmark, timeout }, CallContext::default()).await.1
}

fn write(holder: &str, ack: Ack) -> Call {
    let changes = [("owner", Some(ValueRef::String(holder)))].into_iter().collect();
    Call::Write { idempotency_key: None, entity: "slot/7".into(), changes, ack }
}

/// Tries until it is acked.
async fn claim(sim: &Sim, holder: &str) -> Bookmark {
    loop {
        match call(sim, EAST, write(holder, Ack::Global), None).await {
            Ok(acked) => return acked.bookmark,
            Err(_) => sim.sleep(Duration::from_millis(50)).await,
        }
    }
}

async fn read(sim: &Sim, at: Region, bookmark: Option<&Bookmark>) -> Result<Option<Value>, Error> {
    let read = Call::Read { entities: vec![("slot/7".into(), Selection::All)], at: At::Recent };
    match call(sim, at, read, bookmark).await?.reply {
        Reply::Read { entities, .. } => Ok(entities[0].1.value("owner").cloned()),
        other => panic!("{other:?} does not answer a read"),
    }
}

fn owner(holder: &str) -> Result<Option<Value>, Error> {
    Ok(Some(ValueRef::String(holder).to_owned()))
}

fn all_say(world: &World, sim: &Sim, which: impl Fn(Peer) -> bool, trouble: Trouble) -> bool {
    let mut peers = sim.plan.cluster.peers().filter(|peer| which(*peer));
    peers.all(|peer| world.status(peer).and_then(Status::trouble) == Some(trouble))
}

#[test]
fn a_fork_between_regions_stops_both_sides_until_one_is_emptied() {
    run(SimPlan::demo(), async |sim| {
        let in_central = |peer: Peer| peer.region() == CENTRAL;
        let before = back_up(sim, |_| true);
        claim(sim, "first").await;
        sim.sleep(NOTICING).await;
        let first_branch = back_up(sim, in_central);
        put_back(sim, before).await;
        claim(sim, "second").await;
        put_back(sim, first_branch).await;
        sim.sleep(3 * NOTICING).await;

        assert!(all_say(&sim.world(), sim, is_hub, Trouble::Diverged), "the fork went unnoticed");
        for region in sim.plan.cluster.regions() {
            assert!(read(sim, region, None).await.unwrap_err().message.contains("forked"));
            assert!(call(sim, region, write("third", Ack::Regional), None).await.is_err());
        }

        // Neither a restart nor a cut makes a side forget.
        let links = isolate(sim, CENTRAL);
        put_back(sim, back_up(sim, in_central)).await;
        sim.sleep(3 * NOTICING).await;
        for region in [EAST, CENTRAL] {
            assert!(read(sim, region, None).await.unwrap_err().message.contains("forked"));
        }
        sim.world().network.heal(&links);

        put_back(sim, empty_disks(sim, in_central)).await;
        sim.sleep(NOTICING).await;
        assert_eq!(read(sim, EAST, None).await, owner("second"));
        claim(sim, "third").await;
    });
}

/// Puts all but the `newer` roles back to before a write, and makes another at its position. Those
/// roles restart too, unless they `run_on`.
fn outlive_the_log(plan: SimPlan, newer: fn(Peer) -> bool, run_on: bool) {
    run(plan, async move |sim| {
        let mut disks = back_up(sim, |peer| !newer(peer));
        let first = claim(sim, "first").await.position;
        sim.sleep(SAVING).await;
        disks.extend(back_up(sim, |peer| newer(peer) && !run_on));
        put_back(sim, disks).await;

        // Until well after the log has passed them.
        let (end, mut acked) = (sim.now() + 2 * SAVING, None);
        while sim.now() < end {
            if acked.is_none() {
                let ack = call(sim, EAST, write("second", Ack::Regional), None).await;
                acked = ack.ok().map(|it| it.bookmark);
            }
            let answer = read(sim, EAST, acked.as_ref()).await;
            let expected = if acked.is_some() { owner("second") } else { Ok(None) };
            assert!(answer.is_err() || answer == expected, "a store was believed: {answer:?}");
            sim.sleep(Duration::from_millis(200)).await;
        }
        // A stripe replica that has stopped tells its stores nothing.
        let stripes_are_newer = sim.plan.cluster.peers().any(|peer| newer(peer) && !is_store(peer));
        let stopped = |peer| newer(peer) && is_store(peer) != stripes_are_newer;
        assert!(all_say(&sim.world(), sim, stopped, Trouble::Diverged));
        for store in sim.plan.cluster.peers().filter(|peer| is_store(*peer)) {
            let world = sim.world();
            let Some(Status::Store(status)) = world.status(store) else { unreachable!() };
            assert_eq!(
                (status.saved.position, status.seedings),
                (first, 0),
                "it keeps what it has"
            );
        }
    });
}

#[test]
fn stores_that_are_newer_than_their_log_are_never_believed() {
    outlive_the_log(single_node(), is_store, false);
    outlive_the_log(SimPlan::demo(), is_store, false);
}

#[test]
fn stores_that_run_on_while_their_log_is_put_back_are_never_believed() {
    outlive_the_log(SimPlan::demo(), is_store, true);
}

#[test]
fn a_stripe_that_is_newer_than_its_hub_vouches_for_no_store() {
    outlive_the_log(
        single_node(),
        |peer| is_store(peer) || matches!(peer, Peer::Stripe { .. }),
        false,
    );
}

/// Founds the cluster again on empty disks, and returns a bookmark of the first founding.
async fn found_again(sim: &Sim, restarts: impl Fn(Peer) -> bool) -> Bookmark {
    let old = claim(sim, "first").await;
    put_back(sim, empty_disks(sim, restarts)).await;
    bootstrap(sim).await;
    sim.world().await_within("writes to the new founding", CONVERGENCE);
    claim(sim, "second").await;
    old
}

#[test]
fn a_bookmark_of_an_earlier_founding_is_refused_even_by_a_gateway_that_ran_on() {
    for gateways_run_on in [false, true] {
        run(SimPlan::demo(), async move |sim| {
            let restarts = |peer| !(gateways_run_on && matches!(peer, Peer::Gateway { .. }));
            sim.sleep(SAVING).await;
            let old = found_again(sim, restarts).await;
            assert_eq!(read(sim, EAST, Some(&old)).await.map_err(|it| it.code), Err(Code::Invalid));
            let write = call(sim, EAST, write("third", Ack::Regional), Some(&old)).await;
            assert_eq!(write.map_err(|it| it.code), Err(Code::Invalid));
            assert_eq!(read(sim, EAST, None).await, owner("second"));
        });
    }
}

#[test]
fn a_machine_with_the_disk_of_an_earlier_founding_stops_and_harms_nobody() {
    for node in 0..3 {
        run(SimPlan::demo(), async move |sim| {
            let is_there = |peer| sim.plan.cluster.host(peer) == Some(node);
            // Its groups get later terms and longer logs than the next founding's.
            for _ in 0..5 {
                claim(sim, "first").await;
                put_back(sim, back_up(sim, |_| true)).await;
                sim.sleep(5 * NOTICING).await;
            }
            // A store that had saved nothing would come back empty, and rightly follow the new log.
            sim.sleep(SAVING).await;
            let old_disk = back_up(sim, is_there);
            found_again(sim, |_| true).await;
            put_back(sim, old_disk).await;
            for nth in 0..20 {
                let bookmark = claim(sim, &nth.to_string()).await;
                assert_eq!(read(sim, EAST, Some(&bookmark)).await, owner(&nth.to_string()));
            }
            for peer in sim.plan.cluster.peers().filter(|it| !matches!(it, Peer::Gateway { .. })) {
                let trouble = sim.world().status(peer).and_then(Status::trouble);
                assert_eq!(trouble, is_there(peer).then_some(Trouble::Diverged), "{peer}");
            }
        });
    }
}

fn isolate(sim: &Sim, region: Region) -> Vec<Link> {
    let node = regions_of_nodes(&sim.plan.cluster).iter().position(|home| *home == region).unwrap();
    let links = Nemesis::new(sim).links(Fault::Isolate(Scope::Region), node, &mut sim.rng());
    sim.world().network.cut(&links);
    links
}

/// One machine in central has copied a write of east's that was never folded. It is away while east
/// loses that write, and uses its numbers again.
#[test]
fn a_mirror_never_passes_off_a_lost_tail_as_the_log() {
    for lane in [0, 1, 2].map(Lane) {
        run(SimPlan::demo(), async move |sim| {
            let peers = || sim.plan.cluster.peers();
            let has_tail = |peer: Peer| peer.region() == CENTRAL && peer.lane() == Some(lane);
            let is_away = |it: &Peer| has_tail(*it) || (it.region() == CENTRAL && is_store(*it));
            let starve = |of| {
                let others = peers().filter(|peer| peer.region() != EAST && !has_tail(*peer));
                others.for_each(|peer| sim.world().starve(peer, of));
            };
            sim.sleep(NOTICING).await;
            let before = back_up(sim, |peer| peer.region() == EAST);
            starve(Some(EAST));
            call(sim, EAST, write("lost", Ack::Regional), None).await.unwrap();
            sim.sleep(NOTICING).await;
            peers().filter(is_away).for_each(|peer| sim.world().crash(peer));
            put_back(sim, before).await;
            starve(None);
            let bookmark = claim(sim, "kept").await;
            peers().filter(is_away).for_each(|peer| sim.world().restart(peer));
            sim.sleep(5 * NOTICING).await;

            assert_eq!(read(sim, CENTRAL, Some(&bookmark)).await, owner("kept"));
            for peer in peers() {
                let trouble = sim.world().status(peer).and_then(Status::trouble);
                assert_eq!(trouble, None, "{peer}");
            }
        });
    }
}

async fn lose_marks(sim: &Sim, to: fn(Peer) -> bool, span: Duration) {
    let peers = || sim.plan.cluster.peers().filter(|peer| to(*peer));
    let is_mark = |it: &Message| matches!(it, Message::LogMark { .. } | Message::MarkChecked(..));
    peers().for_each(|peer| sim.world().drop_messages(peer, is_mark));
    sim.sleep(span).await;
    peers().for_each(|peer| sim.world().drop_messages(peer, |_| false));
}

#[test]
fn a_fork_is_noticed_even_after_one_side_has_trimmed_past_the_other() {
    meet_after_trimming(Duration::ZERO, async |sim, before| {
        put_back(sim, before).await;
        claim(sim, "second").await;
        isolate(sim, CENTRAL)
    });
}

/// Central's regional log has not forked, so nothing else keeps it from a rebase.
#[test]
fn nor_does_a_rebase_that_comes_before_the_marks_hide_it() {
    meet_after_trimming(5 * NOTICING, async |sim, before| {
        let links = isolate(sim, CENTRAL);
        put_back(sim, before).await;
        sim.sleep(NOTICING).await;
        sim.plan.cluster.regions().filter(|it| *it != CENTRAL).for_each(|it| vouch(sim, it));
        claim(sim, "second").await;
        links
    });
}

/// Central alone has a write. The side that has it keeps it, and both stop until one is emptied.
fn meet_after_trimming(
    marks_lost_for: Duration,
    fork: impl AsyncFnOnce(&Sim, Vec<(Peer, Backup)>) -> Vec<Link> + 'static,
) {
    run(demo(true), async move |sim| {
        let before = back_up(sim, |_| true);
        let first = claim(sim, "first").await.position;
        sim.sleep(NOTICING).await;
        let first_branch = back_up(sim, |peer| peer.region() == CENTRAL);
        let links = fork(sim, before).await;
        keep_writing(sim, EAST, 20 * NOTICING).await;
        put_back(sim, first_branch).await;
        sim.world().network.heal(&links);
        lose_marks(sim, is_hub, marks_lost_for).await;
        sim.sleep(3 * NOTICING).await;
        assert!(all_say(&sim.world(), sim, is_hub, Trouble::Diverged), "the fork went unnoticed");

        let in_central = |peer: Peer| peer.region() == CENTRAL;
        for peer in sim.plan.cluster.peers().filter(|peer| in_central(*peer)) {
            let position = match sim.world().status(peer) {
                Some(Status::Hub(hub)) => hub.certified.position,
                Some(Status::Stripe(stripe)) => stripe.fed.position,
                Some(Status::Store(store)) => store.applied.position,
                _ => continue,
            };
            assert_eq!(position, first, "{peer} has not kept its branch");
        }
        put_back(sim, empty_disks(sim, in_central)).await;
        let third = claim(sim, "third").await;
        assert_eq!(fate(sim, EAST, read_at(At::Recent), Some(&third)).await, Ok(()));
    });
}

#[test]
fn a_bookmark_of_a_branch_that_was_given_up_is_refused() {
    run(single_node(), async |sim| {
        claim(sim, "before").await;
        let before = back_up(sim, |_| true);
        let lost = claim(sim, "first").await;
        put_back(sim, before).await;
        claim(sim, "second").await;
        let answer = read(sim, EAST, Some(&lost)).await;
        assert!(answer.is_err(), "a lost bookmark was honoured: {answer:?}");
    });
}

#[test]
fn a_regional_acks_bookmark_is_judged_rightly_after_any_number_of_restarts() {
    for writes_meanwhile in [false, true] {
        run(single_node(), async move |sim| {
            let ack = async |holder| {
                claim(sim, "before").await;
                call(sim, EAST, write(holder, Ack::Regional), None).await.unwrap().bookmark
            };
            let kept = ack("kept").await;
            sim.sleep(NOTICING).await;
            let before = back_up(sim, |_| true);
            let lost = Bookmark { unmerged: ack("lost").await.unmerged, ..kept.clone() };
            assert_eq!((kept.unmerged.len(), lost.unmerged.len()), (1, 1));
            put_back(sim, before).await;
            for _ in 0..40 {
                assert_eq!(fate(sim, EAST, read_at(At::Recent), Some(&kept)).await, Ok(()));
                let answer = fate(sim, EAST, read_at(At::Recent), Some(&lost)).await;
                assert_eq!(answer, Err(Code::Invalid));
                if writes_meanwhile {
                    claim(sim, "second").await;
                }
                put_back(sim, back_up(sim, |_| true)).await;
            }
        });
    }
}

/// The hubs lose the block that acked the write, but its stripe still has it, and it is sealed again.
#[test]
fn a_write_whose_bookmark_is_refused_may_yet_be_merged_and_its_id_settles_that() {
    run(SimPlan::demo(), async |sim| {
        claim(sim, "before").await;
        let links = isolate(sim, EAST);
        sim.sleep(NOTICING).await;
        let mut disks = back_up(sim, |peer| peer.region() == EAST && is_hub(peer));
        let mut send = write("doubted", Ack::Regional);
        let Call::Write { idempotency_key, .. } = &mut send else { unreachable!() };
        let id = RequestId { client: "depot".into(), sequence: 1 };
        *idempotency_key = Some(IdempotencyKey::new(id, 0));
        let doubted = call(sim, EAST, send.clone(), None).await.unwrap().bookmark;
        disks.extend(back_up(sim, |peer| peer.region() == EAST && !is_hub(peer)));
        put_back(sim, disks).await;
        sim.world().network.heal(&links);
        sim.sleep(10 * NOTICING).await;

        assert_eq!(read(sim, EAST, None).await, owner("doubted"));
        let refusal = read(sim, EAST, Some(&doubted)).await.unwrap_err();
        assert_eq!(refusal.code, Code::Invalid);
        assert!(refusal.message.contains("may have been lost"), "{refusal:?}");
        let later = claim(sim, "later").await;
        let settled = call(sim, EAST, send, Some(&later)).await.unwrap().bookmark;
        assert_eq!(read(sim, EAST, Some(&settled)).await, owner("later"), "it ran twice");
    });
}

/// Tries until the answer is not a refusal.
async fn fate(sim: &Sim, at: Region, what: Call, bookmark: Option<&Bookmark>) -> Result<(), Code> {
    loop {
        match call(sim, at, what.clone(), bookmark).await.map_err(|error| error.code) {
            Err(Code::Unavailable | Code::Unknown) => sim.sleep(Duration::from_millis(50)).await,
            answer => return answer.map(drop),
        }
    }
}

fn read_at(at: At) -> Call {
    Call::Read { entities: vec![("slot/7".into(), Selection::All)], at }
}

fn history(page: Option<PageToken>) -> Call {
    Call::History { entity: "slot/7".into(), limit: 1, page, at: At::Recent }
}

/// A transaction that has read the slot at `position`, and takes it.
fn take_as_read_at(position: Position) -> Call {
    let reads = vec![Read { entity: "slot/7".into(), attributes: Selection::All, position }];
    let edits = [("owner".into(), Edit::Set("taker".into()))].into_iter().collect();
    let take = WriteIntent { target: WriteTarget::Key("slot/7".into()), remove: false, edits };
    let transaction = Transaction { reads, writes: vec![take], ..Transaction::default() };
    Call::Transact { idempotency_key: None, transaction }
}

#[test]
fn so_is_every_call_that_goes_on_from_that_branch_however_long_the_log_is() {
    for (gateways_run_on, writes_since) in [(false, 0), (false, 1), (false, 4), (true, 4)] {
        run(SimPlan::demo(), async move |sim| {
            let kept = claim(sim, "before").await;
            sim.sleep(NOTICING).await;
            let runs_on = |peer| gateways_run_on && matches!(peer, Peer::Gateway { .. });
            let before = back_up(sim, |peer| !runs_on(peer));
            claim(sim, "first").await;
            let lost = claim(sim, "first again").await;
            let first_page = call(sim, EAST, history(None), Some(&lost)).await.unwrap().reply;
            let Reply::History { next_page, .. } = first_page else { unreachable!() };
            put_back(sim, before).await;
            let mut both = lost.clone();
            for _ in 0..writes_since {
                both.join(&claim(sim, "second").await);
            }

            let (filter, after) = (KeyFilter::default(), Some(lost.position));
            let calls = [
                read_at(At::Recent),
                read_at(At::Latest),
                read_at(At::Exactly(lost.position)),
                take_as_read_at(lost.position),
                Call::Events { filter, after, limit: 1 },
                write("third", Ack::Global),
            ];
            for region in sim.plan.cluster.regions() {
                assert_eq!(fate(sim, region, read_at(At::Latest), Some(&kept)).await, Ok(()));
                for call in calls.iter().chain([&write("third", Ack::Regional)]) {
                    for bookmark in [&lost, &both] {
                        let fate = fate(sim, region, call.clone(), Some(bookmark)).await;
                        assert_eq!(fate, Err(Code::Invalid), "{call:?} with {bookmark:?}");
                    }
                }
                let later_page = fate(sim, region, history(next_page.clone()), None).await;
                assert_eq!(later_page, Err(Code::Invalid));
            }
        });
    }
}

#[test]
fn so_is_a_position_from_that_branch_that_comes_with_no_bookmark() {
    run(single_node(), async |sim| {
        let before = back_up(sim, |_| true);
        let lost = claim(sim, "first").await.position;
        put_back(sim, before).await;
        claim(sim, "second").await;
        let answer = call(sim, EAST, take_as_read_at(lost), None).await.map(|it| it.reply);
        let has_committed = matches!(answer, Ok(Reply::Transact(Outcome::Committed { .. })));
        assert!(!has_committed, "a read from the lost branch was trusted");
    });
}

/// The cluster is put back, or forward again, to any backup so far. Meanwhile its leaders change, its
/// log is trimmed, and its machines are emptied, so that they have their history at second hand.
#[test]
fn a_bookmark_is_honoured_on_just_those_branches_that_have_its_write() {
    run(demo(true), async |sim| {
        let (mut given, mut held) = (Vec::new(), Vec::new());
        let mut backups = vec![(back_up(sim, |_| true), Vec::new())];
        for round in 0..12 {
            for _ in 0..sim.rng().below(3) {
                held.push(given.len());
                given.push(claim(sim, "anyone").await);
            }
            if round % 4 == 1 {
                keep_writing(sim, CENTRAL, 15 * NOTICING).await;
                let node = sim.rng().below(9);
                let is_there = |peer| sim.plan.cluster.host(peer) == Some(node);
                put_back(sim, empty_disks(sim, is_there)).await;
                sim.sleep(10 * NOTICING).await;
            }
            sim.sleep(NOTICING).await;
            backups.extend([(); 2].map(|()| (back_up(sim, |_| true), held.clone())));
            let disks;
            (disks, held) = backups.swap_remove(sim.rng().below(backups.len()));
            put_back(sim, disks).await;
            for (nth, bookmark) in given.iter().enumerate() {
                let region = Region(sim.rng().below(3) as u8);
                let expected = if held.contains(&nth) { Ok(()) } else { Err(Code::Invalid) };
                assert_eq!(fate(sim, region, read_at(At::Recent), Some(bookmark)).await, expected);
            }
            assert_nothing_has_diverged(sim);
        }
    });
}

#[test]
fn a_bookmark_from_the_next_gateway_does_not_wait_for_a_beat() {
    run(SimPlan::demo(), async |sim| {
        let (gateway, mut waited) =
            (Peer::Gateway { region: EAST, number: 1 }, [Duration::ZERO; 2]);
        for nth in 0..400 {
            let pause = Duration::from_micros(sim.rng().below(10_000) as u64);
            sim.sleep(pause).await;
            for _ in 0..8 {
                call(sim, EAST, write("other", Ack::Regional), None).await.ok();
            }
            let mut bookmark = claim(sim, "first").await;
            // With no point it has nothing to be checked for, and waits only at the store.
            bookmark.points.truncate(nth % 2);
            let (start, call) = (sim.now(), read_at(At::Recent));
            let request = CallRequest { call, bookmark: Some(bookmark), timeout: NOTICING };
            sim.call(gateway, request, CallContext::default()).await.1.unwrap();
            waited[nth % 2] += (sim.now() - start) / 200;
        }
        assert!(waited[1] < waited[0] + Duration::from_millis(1), "{waited:?}");
    });
}

fn assert_nothing_has_diverged(sim: &Sim) {
    for peer in sim.plan.cluster.peers() {
        let trouble = sim.world().status(peer).and_then(Status::trouble);
        assert_ne!(trouble, Some(Trouble::Diverged), "{peer}");
    }
}

fn is_store_in_east(peer: Peer) -> bool {
    is_store(peer) && peer.region() == EAST
}

/// East's stores alone have a write, and the log is trimmed past them before they restart.
fn outlive_a_trimmed_log(were_compared: bool, marks_lost_for: Duration) {
    run(demo(true), async move |sim| {
        let mut disks = back_up(sim, |peer| !is_store_in_east(peer));
        claim(sim, "first").await;
        sim.sleep(SAVING).await;
        disks.extend(back_up(sim, is_store_in_east));
        put_back(sim, disks).await;
        let stores = || sim.plan.cluster.peers().filter(|it| is_store_in_east(*it));
        stores().filter(|_| !were_compared).for_each(|store| sim.world().crash(store));
        sim.sleep(2 * SAVING).await;
        keep_writing(sim, EAST, 20 * NOTICING).await;
        stores().filter(|_| !were_compared).for_each(|store| sim.world().restart(store));
        put_back(sim, back_up(sim, |peer| peer.region() == EAST)).await;
        lose_marks(sim, is_store_in_east, marks_lost_for).await;
        sim.sleep(10 * NOTICING).await;
        let are_kept = all_say(&sim.world(), sim, is_store_in_east, Trouble::Diverged);
        assert!(are_kept, "the last copy was overwritten");

        put_back(sim, empty_disks(sim, is_store_in_east)).await;
        sim.sleep(10 * NOTICING).await;
        assert_nothing_is_doubted(sim);
    });
}

#[test]
fn a_store_that_has_diverged_is_not_re_seeded_once_the_log_is_trimmed_past_it() {
    outlive_a_trimmed_log(true, Duration::ZERO);
}

#[test]
fn nor_is_one_that_was_down_until_then() {
    outlive_a_trimmed_log(false, Duration::ZERO);
}

#[test]
fn nor_is_one_that_has_yet_to_be_compared() {
    outlive_a_trimmed_log(false, 10 * NOTICING);
}

/// A store of a lost branch is emptied, follows the log, and is outrun by it while it is down. Its
/// stripe's replicas may then get a question from before it was emptied.
fn fall_behind_after_being_emptied(is_asked_late: bool) {
    run(demo(true), async move |sim| {
        let is_kv = |peer: &Peer| matches!(peer, Peer::Store { kind: StoreKind::Kv, .. });
        let store = sim.plan.cluster.peers().find(is_kv).unwrap();
        let disks = back_up(sim, |_| true);
        claim(sim, "first").await;
        sim.sleep(SAVING).await;
        let Some(Status::Store(lost)) = sim.world().status(store).cloned() else { panic!() };
        put_back(sim, disks).await;
        put_back(sim, empty_disks(sim, |peer| peer == store)).await;
        claim(sim, "second").await;
        sim.sleep(SAVING).await;
        assert_nothing_is_doubted(sim);

        sim.world().crash(store);
        sim.sleep(2 * SAVING).await;
        keep_writing(sim, EAST, 20 * NOTICING).await;
        let is_asked = |it: &Peer| matches!(it, Peer::Stripe { region: EAST, .. }) && is_asked_late;
        for replica in sim.plan.cluster.peers().filter(is_asked) {
            let question = Message::LogMark { mark: lost.applied, wants_answer: true };
            sim.world().deliver_late(store, replica, question);
        }
        sim.world().restart(store);
        sim.sleep(10 * NOTICING).await;
        assert_nothing_is_doubted(sim);
    });
}

#[test]
fn a_store_that_was_emptied_is_seeded_when_it_falls_behind() {
    fall_behind_after_being_emptied(false);
}

// Known issue: late-dispute-stops-seeding.
#[test]
#[should_panic(expected = "is Some(Diverged)")]
fn even_if_a_question_from_its_last_life_comes_late() {
    fall_behind_after_being_emptied(true);
}

/// A store runs on while the log is put back, and `deafen` keeps it from hearing of that.
fn miss_the_restart(deafen: impl AsyncFnOnce(&Sim, Peer) + 'static) {
    run(SimPlan::demo(), async |sim| {
        let disks = back_up(sim, |peer| !is_store(peer));
        claim(sim, "first").await;
        sim.sleep(SAVING).await;
        let is_kv = |peer: &Peer| matches!(peer, Peer::Store { kind: StoreKind::Kv, .. });
        deafen(sim, sim.plan.cluster.peers().find(is_kv).unwrap()).await;
        put_back(sim, disks).await;
        let bookmark = claim(sim, "second").await;
        for _ in 0..10 {
            let answer = read(sim, EAST, Some(&bookmark)).await;
            assert!(answer.is_err() || answer == owner("second"), "it was believed: {answer:?}");
        }
    });
}

#[test]
fn a_store_does_not_rely_on_the_one_replica_that_it_no_longer_hears() {
    miss_the_restart(async |sim, store| {
        let host = sim.plan.cluster.host(store).unwrap();
        sim.world().network.cut(&[((host + 1) % 3, host)]);
    });
}

fn hear_only_queries_for(span: Duration) {
    miss_the_restart(async move |sim, store| {
        sim.world().drop_messages(store, |message| !matches!(message, Message::Queries(_)));
        sim.sleep(span).await;
    });
}

#[test]
fn nor_on_any_once_all_have_been_silent_for_five_seconds() {
    hear_only_queries_for(Duration::from_secs(5));
}

#[test]
fn nor_if_the_log_is_put_back_sooner_than_that() {
    hear_only_queries_for(Duration::ZERO);
}

fn assert_nothing_is_doubted(sim: &Sim) {
    for peer in sim.plan.cluster.peers() {
        let trouble = sim.world().status(peer).and_then(Status::trouble);
        let is_doubted = matches!(trouble, Some(Trouble::Diverged | Trouble::Unconfirmed));
        assert!(!is_doubted, "{peer} is {trouble:?} at {:?}", sim.now());
    }
}

/// No new fold comes to settle a doubt there.
#[test]
fn a_cut_off_region_serves_its_snapshot_while_its_machines_restart_in_turn() {
    for tiny in [false, true] {
        run(demo(tiny), async move |sim| {
            claim(sim, "first").await;
            keep_writing(sim, CENTRAL, 3 * NOTICING).await;
            isolate(sim, EAST);
            for node in 0..3 {
                put_back(sim, back_up(sim, |peer| sim.plan.cluster.host(peer) == Some(node))).await;
                sim.sleep(3 * NOTICING).await;
                assert_nothing_is_doubted(sim);
                assert_eq!(read(sim, EAST, None).await, owner("first"));
            }
        });
    }
}

#[test]
fn a_gateway_that_ran_on_refuses_a_lost_bookmark_before_any_new_write() {
    run(SimPlan::demo(), async |sim| {
        claim(sim, "before").await;
        sim.sleep(NOTICING).await;
        let before = back_up(sim, |peer| !matches!(peer, Peer::Gateway { .. }));
        let lost = claim(sim, "first").await;
        sim.sleep(SAVING).await;
        put_back(sim, before).await;
        sim.sleep(5 * NOTICING).await;
        assert_eq!(read(sim, EAST, None).await, owner("before"));
        let write = fate(sim, EAST, write("second", Ack::Regional), Some(&lost)).await;
        assert_eq!(write, Err(Code::Invalid));
    });
}

/// Every hub begins another timeline, if it leads.
async fn step_dates(sim: &Sim, to: u64) {
    let peers = sim.plan.cluster.peers();
    let step = DateStep { to: Duration::from_secs(to) };
    peers.for_each(|peer| sim.world().step_date(peer, step));
    sim.sleep(Duration::from_millis(10)).await;
}

#[test]
fn even_if_it_had_only_a_stripes_word_for_the_lost_write() {
    for is_on_a_lost_timeline in [false, true] {
        run(SimPlan::demo(), async move |sim| {
            let gateway = Peer::Gateway { region: EAST, number: 0 };
            sim.sleep(SAVING).await;
            claim(sim, "before").await;
            sim.sleep(NOTICING).await;
            let before = back_up(sim, |peer| peer != gateway);
            sim.world().drop_messages(gateway, |message| matches!(message, Message::Progress(_)));
            if is_on_a_lost_timeline {
                step_dates(sim, 1).await;
            }
            let lost = claim(sim, "first").await;
            put_back(sim, before).await;
            sim.world().drop_messages(gateway, |_| false);
            sim.sleep(5 * NOTICING).await;
            let answer = call(sim, EAST, write("second", Ack::Regional), Some(&lost)).await;
            assert!(answer.is_err(), "a write went on from a lost bookmark");
            assert_eq!(read(sim, EAST, None).await, owner("before"));
        });
    }
}

/// Its stripes fetch commit batches from abroad, so its stores get ahead of its hubs.
#[test]
fn a_cut_off_region_serves_its_snapshot_though_its_hubs_missed_an_election() {
    run(SimPlan::demo(), async |sim| {
        let hubs = || sim.plan.cluster.peers().filter(|peer| is_hub(*peer));
        let first = claim(sim, "first").await;
        sim.sleep(NOTICING).await;
        let in_central = |peer: &Peer| peer.region() == CENTRAL;
        hubs().filter(in_central).for_each(|hub| sim.world().drop_messages(hub, is_global_log));
        let mut last = first.clone();
        while last.points[0].timeline == first.points[0].timeline {
            for hub in hubs().filter(|hub| !in_central(hub)) {
                put_back(sim, back_up(sim, |peer| peer == hub)).await;
                sim.sleep(2 * NOTICING).await;
            }
            last = claim(sim, "second").await;
        }
        sim.sleep(5 * NOTICING).await;
        isolate(sim, CENTRAL);
        hubs().for_each(|hub| sim.world().drop_messages(hub, |_| false));
        sim.sleep(10 * NOTICING).await;
        for peer in sim.plan.cluster.peers().filter(in_central) {
            match sim.world().status(peer) {
                Some(Status::Hub(hub)) => assert_eq!(hub.certified.position, first.position),
                Some(Status::Store(store)) => assert_eq!(store.applied.position, last.position),
                _ => {}
            }
        }
        for bookmark in [None, Some(&first), None] {
            let answer = read(sim, CENTRAL, bookmark).await;
            assert!([owner("first"), owner("second")].contains(&answer), "{answer:?}");
        }
    });
}

/// The new branch has no fold yet, so east is just as it was when the lost one began.
#[test]
fn a_restored_region_that_has_heard_no_fold_takes_no_bookmark_that_is_ahead_of_it() {
    run(SimPlan::demo(), async |sim| {
        let kept = claim(sim, "before").await;
        sim.sleep(NOTICING).await;
        let before = back_up(sim, |_| true);
        let lost = claim(sim, "first").await;
        isolate(sim, EAST);
        put_back(sim, before).await;
        sim.sleep(NOTICING).await;
        vouch(sim, EAST);
        assert_eq!(fate(sim, EAST, write("second", Ack::Regional), Some(&kept)).await, Ok(()));
        for call_made in [write("third", Ack::Regional), read_at(At::Exactly(kept.position))] {
            let answer = call(sim, EAST, call_made, Some(&lost)).await;
            assert_eq!(answer.err().map(|error| error.code), Some(Code::Unavailable));
        }
    });
}

#[test]
fn a_cut_off_region_whose_machines_restart_in_turn_still_takes_a_good_bookmark_from_abroad() {
    run(SimPlan::demo(), async |sim| {
        claim(sim, "before").await;
        sim.sleep(NOTICING).await;
        isolate(sim, EAST);
        for node in 0..3 {
            put_back(sim, back_up(sim, |peer| sim.plan.cluster.host(peer) == Some(node))).await;
            sim.sleep(3 * NOTICING).await;
        }
        let good = call(sim, CENTRAL, write("first", Ack::Global), None).await.unwrap().bookmark;
        call(sim, EAST, write("second", Ack::Regional), Some(&good)).await.unwrap();
    });
}

/// Loses some timelines and two writes, makes `writes_since` others, and then cuts east off. Returns
/// the lost bookmark.
async fn lose_and_cut_off(sim: &Sim, writes_since: usize, lost_timelines: usize) -> Bookmark {
    // Until the leader has settled, so that the kept write and the lost ones share a timeline.
    sim.sleep(SAVING).await;
    claim(sim, "before").await;
    sim.sleep(NOTICING).await;
    let before = back_up(sim, |_| true);
    for _ in 0..lost_timelines {
        step_dates(sim, 1).await;
    }
    claim(sim, "first").await;
    let lost = claim(sim, "first again").await;
    put_back(sim, before).await;
    for _ in 0..writes_since {
        claim(sim, "second").await;
    }
    sim.sleep(5 * NOTICING).await;
    isolate(sim, EAST);
    sim.sleep(5 * NOTICING).await;
    lost
}

#[test]
fn a_cut_off_region_refuses_a_bookmark_whose_timeline_has_ended_without_it() {
    run(SimPlan::demo(), async |sim| {
        let lost = lose_and_cut_off(sim, 1, 0).await;
        for call in [read_at(At::Exactly(lost.position.previous())), write("third", Ack::Regional)]
        {
            assert_eq!(fate(sim, EAST, call, Some(&lost)).await, Err(Code::Invalid));
        }
    });
}

#[test]
fn and_one_that_looks_like_a_good_one_from_after_the_cut() {
    run(SimPlan::demo(), async |sim| {
        let lost = lose_and_cut_off(sim, 0, 0).await;
        let answer = call(sim, EAST, write("third", Ack::Regional), Some(&lost)).await;
        let code = answer.err().map(|error| error.code);
        assert_eq!(code, Some(Code::Invalid), "a write went on from a lost bookmark");
    });
}

#[test]
fn and_one_on_a_timeline_that_it_has_never_heard_of() {
    run(SimPlan::demo(), async |sim| {
        let lost = lose_and_cut_off(sim, 0, 1).await;
        let answer = call(sim, EAST, write("third", Ack::Regional), Some(&lost)).await;
        let code = answer.err().map(|error| error.code);
        assert_eq!(code, Some(Code::Invalid), "a write went on from a lost bookmark");
    });
}

#[test]
fn and_one_from_more_timelines_than_there_have_been_since() {
    run(SimPlan::demo(), async |sim| {
        let lost = lose_and_cut_off(sim, 0, 5).await;
        let answer = call(sim, EAST, write("third", Ack::Regional), Some(&lost)).await;
        assert!(answer.is_err(), "a write went on from a lost bookmark");
    });
}

#[test]
fn but_not_a_good_one_from_after_the_cut_on_any_timeline() {
    for (steps_before, steps_after) in [(0, 0), (1, 0), (0, 1), (2, 2)] {
        run(SimPlan::demo(), async move |sim| {
            let step = async |times| {
                for _ in 0..times {
                    step_dates(sim, 1).await;
                    sim.sleep(NOTICING).await;
                }
            };
            claim(sim, "before").await;
            step(steps_before).await;
            isolate(sim, EAST);
            sim.sleep(5 * NOTICING).await;
            step(steps_after).await;
            let good = call(sim, CENTRAL, write("first", Ack::Global), None).await.unwrap();
            let second = write("second", Ack::Regional);
            assert_eq!(fate(sim, EAST, second, Some(&good.bookmark)).await, Ok(()));
        });
    }
}

/// Two runs of one seed are the same until their stories part, as if from a snapshot of memory.
fn resume_from_a_snapshot(plan: fn() -> SimPlan, is_date_set: bool) {
    let (keep, kept) = std::sync::mpsc::channel();
    run(plan(), async move |sim| {
        let before = claim(sim, "before").await;
        keep.send((before, claim(sim, "first").await)).unwrap();
    });
    run(plan(), async move |sim| {
        claim(sim, "before").await;
        if is_date_set {
            step_dates(sim, 3_600).await;
        }
        claim(sim, "second").await;
        let (before, lost) = kept.recv().unwrap();
        assert_eq!(fate(sim, EAST, read_at(At::Recent), Some(&before)).await, Ok(()));
        let answer = fate(sim, EAST, read_at(At::Recent), Some(&lost)).await;
        assert_eq!(answer, Err(Code::Invalid), "a lost bookmark was honoured");
    });
}

#[test]
fn a_cluster_that_is_resumed_from_a_snapshot_of_its_memory_branches_once_its_date_is_set() {
    resume_from_a_snapshot(single_node, true);
    resume_from_a_snapshot(SimPlan::demo, true);
}

#[test]
fn and_then_refuses_the_bookmark_of_a_lost_regional_ack_too() {
    for plan in [single_node, SimPlan::demo] {
        let ack = async |sim: &Sim, holder| {
            call(sim, EAST, write(holder, Ack::Regional), None).await.unwrap().bookmark
        };
        let until_the_snapshot = async move |sim: &Sim| {
            claim(sim, "before").await;
            let kept = ack(sim, "kept").await;
            sim.sleep(NOTICING).await;
            kept
        };
        let (keep, lost) = std::sync::mpsc::channel();
        run(plan(), async move |sim| {
            until_the_snapshot(sim).await;
            keep.send(ack(sim, "first").await).unwrap();
        });
        run(plan(), async move |sim| {
            let (kept, lost) = (until_the_snapshot(sim).await, lost.recv().unwrap());
            step_dates(sim, 3_600).await;
            claim(sim, "second").await;
            assert_eq!(fate(sim, EAST, read_at(At::Recent), Some(&kept)).await, Ok(()));
            let answer = fate(sim, EAST, read_at(At::Recent), Some(&lost)).await;
            assert_eq!(answer, Err(Code::Invalid), "a lost bookmark was honoured");
        });
    }
}

#[test]
fn a_date_that_keeps_jumping_refuses_no_good_regional_bookmark_even_in_a_cut_off_region() {
    for is_cut_off in [false, true] {
        run(SimPlan::demo(), async move |sim| {
            claim(sim, "before").await;
            if is_cut_off {
                isolate(sim, EAST);
            }
            sim.sleep(5 * NOTICING).await;
            let mut bookmarks = Vec::new();
            for date in 0..40 {
                step_dates(sim, date).await;
                sim.sleep(NOTICING / 4).await;
                let ack = call(sim, EAST, write("first", Ack::Regional), bookmarks.last()).await;
                bookmarks.push(ack.unwrap().bookmark);
            }
            for bookmark in &bookmarks {
                call(sim, EAST, write("second", Ack::Regional), Some(bookmark)).await.unwrap();
            }
        });
    }
}

// A limit of the fault model: nothing tells the process that it has been resumed.
#[test]
#[should_panic(expected = "a lost bookmark was honoured")]
fn a_cluster_that_is_resumed_from_a_snapshot_of_its_memory_refuses_a_lost_bookmark() {
    resume_from_a_snapshot(single_node, false);
}

/// The stores have dropped the position that the log goes back to, and offer their newest instead.
#[test]
fn a_deaf_store_answers_no_read_from_the_writes_that_the_log_has_lost() {
    run(demo(true), async |sim| {
        sim.sleep(SAVING).await;
        claim(sim, "before").await;
        sim.sleep(NOTICING).await;
        let disks = back_up(sim, |peer| !is_store(peer));
        for _ in 0..12 {
            claim(sim, "first").await;
            sim.sleep(NOTICING).await;
        }
        for store in sim.plan.cluster.peers().filter(|peer| is_store(*peer)) {
            sim.world().drop_messages(store, |message| !matches!(message, Message::Queries(_)));
        }
        put_back(sim, disks).await;
        let end = sim.now() + 5 * NOTICING;
        while sim.now() < end {
            let answer = read(sim, EAST, None).await;
            assert!(answer.is_err() || answer == owner("before"), "it was believed: {answer:?}");
            sim.sleep(Duration::from_millis(20)).await;
        }
    });
}

#[test]
fn a_deaf_store_gives_no_watch_the_writes_that_the_log_has_lost() {
    run(SimPlan::demo(), async |sim| {
        sim.sleep(SAVING).await;
        let kept = claim(sim, "before").await;
        sim.sleep(NOTICING).await;
        let disks = back_up(sim, |peer| !is_store(peer));
        claim(sim, "first").await;
        sim.sleep(NOTICING).await;
        for store in sim.plan.cluster.peers().filter(|peer| is_store(*peer)) {
            sim.world().drop_messages(store, |message| !matches!(message, Message::Queries(_)));
        }
        put_back(sim, disks).await;
        let (filter, after) = (KeyFilter::default(), Some(Position::ZERO));
        let (end, events) = (sim.now() + 5 * NOTICING, Call::Events { filter, after, limit: 9 });
        while sim.now() < end {
            if let Ok(answer) = call(sim, EAST, events.clone(), None).await {
                assert_eq!(answer.bookmark.position, kept.position, "{:?}", answer.reply);
            }
            sim.sleep(Duration::from_millis(50)).await;
        }
    });
}

/// Drawn scenarios, with the oracle on. Timelines end all the time, with and without a position.
#[test]
fn no_good_bookmark_store_or_region_is_refused_however_often_timelines_change() {
    for seed in [0, 1, LAGS, ROLLBACKS, SNAPSHOTS, DISASTERS] {
        let mut rng = SimRng::new(seed);
        let plan = crate::draw(seed, &mut rng);
        let script = async |sim: &Sim| {
            let (stepper, mut rng) = (sim.clone(), sim.rng());
            sim.spawn(async move {
                for _ in 0..400 {
                    let hubs = stepper.plan.cluster.peers().filter(|peer| is_hub(*peer));
                    hubs.for_each(|hub| stepper.world().step_date(hub, DateStep::default()));
                    stepper.sleep(rng.millis(1..=200)).await;
                }
            });
            crate::scenario::run(sim).await;
        };
        crate::simulate(seed, plan, rng, Detail::Quiet, script).unwrap();
    }
}

/// West's hubs are sent a checkpoint, which has the first outcome, and then the verdicts before it.
#[test]
fn a_hub_that_is_catching_up_answers_no_resend_before_it_can_name_the_branch() {
    for seed in 0..4 {
        let story = async |sim: &Sim| {
            let west = sim.plan.cluster.gateways(WEST)[0];
            let hubs = || sim.plan.cluster.peers().filter(|it| is_hub(*it) && it.region() == WEST);
            let resend = |nth| {
                let id = RequestId { client: "depot".into(), sequence: nth as u64 };
                transact(
                    Some(IdempotencyKey::new(id, 0)),
                    vec![],
                    vec![set_serial(shipment(nth), nth)],
                )
            };
            sim.world().await_within("the story to end", CONVERGENCE);
            sim.sleep(NOTICING).await;
            hubs().for_each(|hub| sim.world().drop_messages(hub, is_global_log));
            let east = sim.plan.cluster.gateways(EAST)[0];
            for nth in 1..=230 {
                sim.fire(east, resend(nth), NOTICING);
                sim.sleep(Duration::from_millis(10)).await;
            }
            hubs().for_each(|hub| sim.world().drop_messages(hub, |_| false));
            for _ in 0..200 {
                sim.fire(west, resend(170), NOTICING);
                sim.sleep(Duration::from_millis(2)).await;
            }
            sim.sleep(2 * NOTICING).await;
        };
        crate::measure(seed, demo(true), story).unwrap();
    }
}

/// West's stripes lose batches that only one holder has and no block names, while their hubs run on and
/// vouch for them. The holder returns once the `fed` have had the new batches, and may give its tail to
/// all the others. No promise covers that, but only `regional` acks may be lost.
#[test]
fn stripes_that_are_restored_under_running_hubs_lose_no_global_ack_to_an_absent_holder() {
    let cases: [fn(Peer) -> bool; 4] =
        [|_| true, |_| false, |it| it.region() == CENTRAL, |it| it.lane() == Some(Lane(0))];
    for (nth, is_fed) in cases.into_iter().enumerate() {
        run(SimPlan::demo(), async move |sim| {
            let peers =
                |which: fn(Peer) -> bool| sim.plan.cluster.peers().filter(move |it| which(*it));
            let is_own = |it: Peer| matches!(it, Peer::Stripe { region: WEST, .. });
            let is_holder = |it| matches!(it, Peer::Stripe { region: EAST, lane: Lane(2), .. });
            let feed = |is_fed: fn(Peer) -> bool| {
                for peer in peers(|it| matches!(it, Peer::Stripe { .. }) && it.region() != WEST) {
                    sim.world().starve(peer, (!is_fed(peer)).then_some(WEST));
                }
            };
            let deafen_hubs = |to: fn(&Message) -> bool| {
                let hubs = peers(|it| is_hub(it) && it.region() == WEST);
                hubs.for_each(|hub| sim.world().drop_messages(hub, to));
            };
            let put = async |serial| {
                let write = serial_write(shipment(serial), serial, None, Ack::Global);
                call(sim, WEST, write, None).await.ok().map(|it| (serial, it.bookmark))
            };
            sim.sleep(NOTICING).await;
            feed(is_holder);
            deafen_hubs(|it| matches!(it, Message::StripeReport(_)));
            let snapshots = back_up(sim, is_own);
            for serial in 0..10 {
                assert_eq!(put(serial).await, None);
            }
            peers(is_holder).for_each(|peer| sim.world().crash(peer));
            put_back(sim, snapshots).await;
            deafen_hubs(|_| false);
            feed(is_fed);
            sim.sleep(8 * NOTICING).await;

            let mut acks = Vec::new();
            for serial in 10..40 {
                acks.extend(put(serial).await);
                if serial == 15 {
                    let links = isolate(sim, WEST);
                    sim.sleep(NOTICING).await;
                    feed(|_| true);
                    peers(is_holder).for_each(|peer| sim.world().restart(peer));
                    sim.sleep(8 * NOTICING).await;
                    sim.world().network.heal(&links);
                    sim.sleep(8 * NOTICING).await;
                }
            }
            let last = claim(sim, "last").await;
            assert_eq!(acks.is_empty(), nth == 1, "west goes on unless the tail has reached both");
            for (region, serial) in
                [EAST, CENTRAL].into_iter().flat_map(|at| (0..40).map(move |it| (at, it)))
            {
                let ack = acks.iter().find(|it| it.0 == serial).map(|it| &it.1);
                let read = Call::Read {
                    entities: vec![(shipment(serial), Selection::All)],
                    at: At::Recent,
                };
                let reply = call(sim, region, read, ack.or(Some(&last))).await.unwrap().reply;
                let Reply::Read { entities, .. } = reply else { unreachable!() };
                let is_there = entities[0].1.value(crate::oracle::SERIAL).is_some();
                assert!(is_there || ack.is_none(), "the ack of {serial} was lost");
                assert!(!is_there || serial >= 10, "the lost tail was taken for the new batches");
            }
        });
    }
}
