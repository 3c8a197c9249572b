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

mod bookmarks;
mod cut_off;
mod positions;
mod resumed;
mod stores;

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
    let take = WriteIntent {
        target: WriteTarget::Key("slot/7".into()),
        remove: false,
        edits,
        set_as_of: None,
        erase: None,
    };
    let transaction = Transaction { reads, writes: vec![take], ..Transaction::default() };
    Call::Transact { idempotency_key: None, transaction }
}

fn assert_nothing_has_diverged(sim: &Sim) {
    for peer in sim.plan.cluster.peers() {
        let trouble = sim.world().status(peer).and_then(Status::trouble);
        assert_ne!(trouble, Some(Trouble::Diverged), "{peer}");
    }
}

fn assert_nothing_is_doubted(sim: &Sim) {
    for peer in sim.plan.cluster.peers() {
        let trouble = sim.world().status(peer).and_then(Status::trouble);
        let is_doubted = matches!(trouble, Some(Trouble::Diverged | Trouble::Unconfirmed));
        assert!(!is_doubted, "{peer} is {trouble:?} at {:?}", sim.now());
    }
}

/// Every hub begins another timeline, if it leads.
async fn step_dates(sim: &Sim, to: u64) {
    let peers = sim.plan.cluster.peers();
    let step = DateStep { to: Duration::from_secs(to) };
    peers.for_each(|peer| sim.world().step_date(peer, step));
    sim.sleep(Duration::from_millis(10)).await;
}

// A limit of the fault model: nothing tells the process that it has been resumed.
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
