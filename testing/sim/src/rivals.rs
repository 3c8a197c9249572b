//! Callers in every region read one entity and commit on it, again and again, to see who gets
//! turns.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use meridian_model::api::{Ack, At, Call, CallRequest, IdempotencyKey, Rehearsal, Reply};
use meridian_model::{
    Field, Key, Outcome, Read, Region, RequestId, Selection, ValueRef, WriteTarget, limits,
};

use crate::clients::{set, transact};
use crate::contention::assuming;
use crate::load::set_serial;
use crate::oracle::{CallContext, SERIAL};
use crate::scenario::CONVERGENCE;
use crate::tasks::Sim;

const CALLERS_PER_REGION: usize = 4;
/// Until then, the entity may not yet be known to be hot.
const WARM_UP: Duration = Duration::from_secs(3);
const STREAM_GAP: Duration = Duration::from_millis(5);
/// It stands in for the `holder`, which no plain write may set.
const PLAIN: &str = "status";
const ENTITY: &str = "trailer/1";
const DOORS: [&str; 2] = ["left", "right"];
const BACKOFF: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub struct Rivals {
    /// What each region's callers do.
    pub claims: [Claim; 3],
    /// The round trip from the last region to both others, if not the demo's.
    pub distance: Option<Duration>,
    pub length: Duration,
    pub stream: Option<Stream>,
}

/// The `holder` is also set 200 times a second, from all regions, by callers who do not read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    Transactions,
    PlainWrites,
    /// Plain writes that each set an attribute that nobody has set before, in place of the `holder`.
    NewAttributes,
    /// No writes, but five times as many pipelined reads of it, whose callers send nothing more.
    IdleReads,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// Reads the `holder`, and sets it.
    Holder,
    /// The same, and accepts a pending value.
    HolderInChain,
    /// The same, and announces the value that it will set.
    HolderInLine,
    /// The same as the first, but passes the snapshot's value off as a pending one, and so asks for no turn.
    HolderOutOfTurn,
    /// Reads the `holder`, and sets an attribute that is the caller's own.
    Onlooker,
    /// Reads the whole entity, and sets nothing of it.
    OnlookerOfWhole,
    /// Reads the whole entity, and sets the `holder`.
    HolderOfWhole,
    /// Reads the whole entity, and sets an attribute that is the caller's own.
    OwnAttribute,
    /// Reads the whole entity, and sets an attribute that nobody has set before.
    NewAttribute,
    /// Reads one of the trailer's doors, and sets it. Each has half of the callers.
    OneDoor,
}

/// Returns each region's commits.
pub(crate) async fn run(sim: &Sim, rivals: Rivals) -> [u64; 3] {
    sim.world().await_within("the load to end", rivals.length + CONVERGENCE);
    let (commits, serial) = (Rc::default(), Rc::default());
    let callers = (0..3).flat_map(|region| (0..CALLERS_PER_REGION).map(move |nth| (region, nth)));
    let tasks = Vec::from_iter(callers.map(|(region, nth)| {
        let (commits, serial) = (Rc::clone(&commits), Rc::clone(&serial));
        sim.spawn(compete(sim.clone(), (Region(region), nth), rivals, commits, serial))
    }));
    if let Some(stream) = rivals.stream {
        overwrite(sim, stream, rivals.length, &serial).await;
    }
    sim.join(&tasks).await;
    commits.take()
}

async fn overwrite(sim: &Sim, stream: Stream, length: Duration, serial: &Cell<u64>) {
    let end = sim.now() + length;
    while sim.now() < end {
        let sequence = serial.replace(serial.get() + 1) + 1;
        let gateways = sim.plan.cluster.gateways(Region((sequence % 3) as u8));
        let call = match stream {
            Stream::IdleReads => Call::read(
                vec![(ENTITY.into(), Selection::only(["holder"]))],
                At::Recent,
                Some(Rehearsal::None),
            ),
            Stream::Transactions => {
                let holder = set(WriteTarget::Key(ENTITY.into()), "holder", Some("stream".into()));
                let receipt = set_serial(format!("receipt/{sequence}").into(), sequence as i64);
                transact(None, Vec::new(), vec![holder, receipt])
            }
            Stream::PlainWrites | Stream::NewAttributes => {
                let new = format!("crate-{sequence}");
                let changes = [
                    (
                        if stream == Stream::PlainWrites { PLAIN } else { &new },
                        Some(ValueRef::String("stream")),
                    ),
                    (SERIAL, Some(ValueRef::Integer(sequence as i64))),
                ];
                let (entity, changes) = (ENTITY.into(), changes.into_iter().collect());
                Call::Write { idempotency_key: None, entity, changes, ack: Ack::Global }
            }
        };
        for call in std::iter::repeat_n(call, if stream == Stream::IdleReads { 5 } else { 1 }) {
            sim.fire(gateways[0], call, limits::DEFAULT_TIMEOUT);
        }
        sim.sleep(STREAM_GAP).await;
    }
}

async fn compete(
    sim: Sim,
    (region, nth): (Region, usize),
    Rivals { claims, length, stream, .. }: Rivals,
    commits: Rc<RefCell<[u64; 3]>>,
    serial: Rc<Cell<u64>>,
) {
    let (start, gateways) = (sim.now(), sim.plan.cluster.gateways(region));
    let claim = claims[region.index()];
    let (entity, name) = (Key::from(ENTITY), format!("r{region}-desk-{nth}"));
    let holder = if stream == Some(Stream::PlainWrites) { PLAIN } else { "holder" };
    let door = DOORS[nth % DOORS.len()];
    let attributes = match claim {
        Claim::Holder | Claim::HolderInChain | Claim::HolderOutOfTurn | Claim::Onlooker => {
            Selection::only([holder])
        }
        Claim::OneDoor => Selection::only([door]),
        _ => Selection::All,
    };
    let mut bookmark = None;
    let mut ask = async |call| {
        let timeout = limits::DEFAULT_TIMEOUT;
        let request = CallRequest { call, bookmark: bookmark.clone(), timeout };
        match sim.call(gateways[nth % gateways.len()], request, CallContext::default()).await.1 {
            Ok(response) => {
                bookmark = Some(response.bookmark);
                Some(response.reply)
            }
            Err(error) => {
                sim.sleep(error.retry_after.unwrap_or(BACKOFF)).await;
                None
            }
        }
    };
    let (mut was_rejected, mut commits_of_its_own) = (false, 0);
    while sim.now() < start + length {
        let entities = vec![(entity.clone(), attributes.clone())];
        let mut value = Some(name.as_str().into());
        let pipelined = match claim {
            Claim::HolderInChain => Some(Rehearsal::None),
            Claim::HolderInLine => {
                value = Some(format!("{name}/{commits_of_its_own}").into());
                Some(Rehearsal::Done(vec![(Field::new(ENTITY, holder), value.clone())]))
            }
            _ => None,
        };
        let read = ask(Call::read(entities, At::Recent, pipelined.filter(|_| !was_rejected))).await;
        let Some((position, seen, mut pending)) = read.and_then(Reply::into_read) else { continue };
        if claim == Claim::HolderOutOfTurn {
            pending.push((Field::new(ENTITY, holder), seen[0].1.value(holder).cloned()));
        }
        let sequence = serial.replace(serial.get() + 1) + 1;
        let attribute = match claim {
            Claim::Holder
            | Claim::HolderInChain
            | Claim::HolderInLine
            | Claim::HolderOutOfTurn
            | Claim::HolderOfWhole => holder.into(),
            Claim::Onlooker | Claim::OnlookerOfWhole | Claim::OwnAttribute => name.clone(),
            Claim::NewAttribute => format!("pallet-{sequence}"),
            Claim::OneDoor => door.into(),
        };
        let reads = vec![Read { entity: entity.clone(), attributes: attributes.clone(), position }];
        let target = if claim == Claim::OnlookerOfWhole { name.as_str() } else { ENTITY };
        let writes = vec![
            set(WriteTarget::Key(target.into()), &attribute, value),
            set_serial(format!("receipt/{sequence}").into(), sequence as i64),
        ];
        let id = IdempotencyKey::new(RequestId { client: name.as_str().into(), sequence }, 0);
        let reply = ask(assuming(transact(Some(id), reads, writes), &pending)).await;
        was_rejected = matches!(reply, Some(Reply::Transact(Outcome::Rejected { .. })));
        commits_of_its_own +=
            u64::from(matches!(reply, Some(Reply::Transact(Outcome::Committed { .. }))));
        if let Some(Reply::Transact(outcome)) = reply
            && (start + WARM_UP..start + length).contains(&sim.now())
        {
            commits.borrow_mut()[region.index()] += u64::from(outcome.is_committed());
        }
    }
}
