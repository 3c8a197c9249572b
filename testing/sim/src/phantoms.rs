//! Transactions that search: at random among faults, and as a crowd that boards one truck.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::api::{At, Call, CallRequest, IdempotencyKey, Reply};
use meridian_model::{
    Bookmark, Cluster, Name, Outcome, Peer, Position, Region, RequestId, SearchRead, Transaction,
    WriteTarget, limits,
};

use crate::clients::{Action, set};
use crate::oracle::CallContext;
use crate::plan::SimPlan;
use crate::reshards;
use crate::rng::SimRng;
use crate::scenario::CONVERGENCE;
use crate::tasks::Sim;

/// These are transactional. The index of the second may be dropped, and added again.
pub(crate) const SEARCHED: [&str; 2] = ["truck", "holder"];

pub(crate) fn draw(rng: &mut SimRng) -> SimPlan {
    let mut plan = if rng.chance(0.2) { reshards::draw(rng) } else { SimPlan::draw(rng) };
    plan.actions.extend([Action::SearchThenCommit; 12]);
    plan.actions.extend([Action::SlowSearcher; 2]);
    with_indexes(plan)
}

pub(crate) fn with_indexes(mut plan: SimPlan) -> SimPlan {
    let mut file = plan.cluster.file().clone();
    file.attributes.indexed.extend(SEARCHED.map(Name::from));
    plan.cluster = Cluster::new(file).expect("any attribute may be indexed").into();
    plan
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct BoardingResult {
    /// For each region.
    pub boarded: [usize; 3],
    pub rejections: usize,
    /// Until every caller had seen that there was no more room.
    pub took: Duration,
}

/// Each caller boards one container after another, for as long as its search finds room.
pub(crate) async fn board(sim: &Sim, callers: usize, capacity: usize) -> BoardingResult {
    let (result, start) = (Rc::<RefCell<BoardingResult>>::default(), sim.now());
    sim.world().await_within("the callers to find no more room", CONVERGENCE);
    let tasks = (0..callers).map(|number| {
        let gateways = sim.plan.cluster.gateways(Region((number % 3) as u8));
        let gateway = gateways[number / 3 % gateways.len()];
        let boarder = Boarder { sim: sim.clone(), number, gateway, bookmark: None };
        sim.spawn(boarder.run(capacity, Rc::clone(&result)))
    });
    sim.join(&Vec::from_iter(tasks)).await;
    BoardingResult { took: sim.now() - start, ..result.take() }
}

struct Boarder {
    sim: Sim,
    number: usize,
    gateway: Peer,
    bookmark: Option<Bookmark>,
}

impl Boarder {
    async fn run(mut self, capacity: usize, result: Rc<RefCell<BoardingResult>>) {
        for sequence in 1.. {
            let aboard = self.search().await;
            if aboard.hits.len() >= capacity {
                return;
            }
            let container =
                WriteTarget::Key(format!("container/{}-{sequence}", self.number).into());
            let writes = vec![set(container, &aboard.attribute, Some(aboard.equals.clone()))];
            let transaction = Transaction { searches: vec![aboard], writes, ..Default::default() };
            let id = RequestId { client: format!("crane-{}", self.number).into(), sequence };
            let idempotency_key = Some(IdempotencyKey::new(id, 0));
            match self.call(Call::Transact { idempotency_key, transaction }).await {
                Reply::Transact(Outcome::Committed { .. }) => {
                    result.borrow_mut().boarded[self.gateway.region().index()] += 1;
                }
                Reply::Transact(Outcome::Rejected { .. }) => result.borrow_mut().rejections += 1,
                other => panic!("nothing is broken, and yet a caller got {other:?}"),
            }
        }
    }

    async fn search(&mut self) -> SearchRead {
        let wanted = SearchRead::new("truck".into(), "truck/1".into(), Position::ZERO, Vec::new());
        let reply = self.call(search_call(&wanted, At::Recent)).await;
        with_result(wanted, reply)
    }

    async fn call(&mut self, call: Call) -> Reply {
        loop {
            let (call, bookmark) = (call.clone(), self.bookmark.clone());
            let request = CallRequest { call, bookmark, timeout: limits::DEFAULT_TIMEOUT };
            match self.sim.call(self.gateway, request, CallContext::default()).await.1 {
                Ok(response) => {
                    self.bookmark = Some(response.bookmark);
                    return response.reply;
                }
                Err(error) => self.sim.sleep(error.retry_after.expect("it is only refused")).await,
            }
        }
    }
}

pub(crate) fn search_call(wanted: &SearchRead, at: At) -> Call {
    Call::Search { search: wanted.search(), limit: limits::PAGE, page: None, at }
}

/// Takes the reply to [`search_call`].
pub(crate) fn with_result(wanted: SearchRead, reply: Reply) -> SearchRead {
    let Reply::Search { position, entities: hits, next_page: None, .. } = reply else {
        panic!("{reply:?} is not the whole of a small result");
    };
    SearchRead { position, hits, ..wanted }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clients::transact;
    use crate::load::set_serial;

    /// Every 20 ms another container takes the last one's place on the truck, with no search.
    async fn swap_containers(sim: Sim, end: Duration) {
        let gateway = sim.plan.cluster.gateways(Region(0))[0];
        for nth in (1..).take_while(|_| sim.now() < end) {
            let container = |nth: u32| WriteTarget::Key(format!("container/{nth}").into());
            let boards = set(container(nth), "truck", Some("truck/1".into()));
            let receipt = set_serial(format!("receipt/{nth}").into(), nth.into());
            let writes = vec![set(container(nth - 1), "truck", None), boards, receipt];
            sim.fire(gateway, transact(None, Vec::new(), writes), limits::DEFAULT_TIMEOUT);
            sim.sleep(Duration::from_millis(20)).await;
        }
    }

    // Known issue: starved-transactions.
    #[test]
    #[should_panic(expected = "the writers starved the search")]
    fn a_search_whose_hits_keep_changing_commits_once_in_two_seconds() {
        let commits = crate::measure(1, with_indexes(SimPlan::demo()), async |sim| {
            sim.world().await_within("the load to end", CONVERGENCE);
            sim.sleep(Duration::from_secs(3)).await;
            let (end, mut commits) = (sim.now() + Duration::from_secs(9), 0);
            let writers = sim.spawn(swap_containers(sim.clone(), end));
            sim.sleep(Duration::from_secs(1)).await;
            let gateway = sim.plan.cluster.gateways(Region(2))[0];
            let mut caller = Boarder { sim: sim.clone(), number: 0, gateway, bookmark: None };
            for nth in (1 << 20..).take_while(|_| sim.now() < end) {
                let searches = vec![caller.search().await];
                let writes = vec![set_serial("manifest/1".into(), nth)];
                let transaction = Transaction { searches, writes, ..Default::default() };
                let reply =
                    caller.call(Call::Transact { idempotency_key: None, transaction }).await;
                commits += u32::from(matches!(reply, Reply::Transact(it) if it.is_committed()));
            }
            sim.join(&[writers]).await;
            commits
        });
        let commits = commits.unwrap();
        assert!(commits >= 4, "the writers starved the search: {commits} commits");
    }
}
