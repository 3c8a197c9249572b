//! Lets clients, faults and the operator be written as plain `async` scripts in simulated time.
//!
//! There is one thread, and a task runs only when the event queue says so. A task holds the world
//! only between its `await`s.

use std::cell::{Cell, RefCell, RefMut};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{self, Poll, Waker};
use std::time::Duration;

use meridian_model::Peer;
use meridian_model::api::{Call, CallRequest, CallResponse, Code, Error, Reply};
use meridian_roles::gateway::CallId;

use crate::oracle::CallContext;
use crate::plan::SimPlan;
use crate::rng::SimRng;
use crate::world::World;

/// How often a task looks again at a condition that it is waiting for.
const POLL: Duration = Duration::from_millis(50);
/// How long past its timeout a client waits for a gateway that has stopped.
const HANG_UP: Duration = Duration::from_millis(300);

type SimTask = Pin<Box<dyn Future<Output = ()>>>;

/// One wait of one task. The first event that names it wakes the task; later ones are ignored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct WaitId {
    task: usize,
    nth: u64,
}

struct SimShared {
    world: RefCell<World>,
    /// The wait that the running task will enter at its next `await`.
    next_wait: Cell<WaitId>,
    spawned: RefCell<Vec<SimTask>>,
}

/// A task's handle on the world.
#[derive(Clone)]
pub(crate) struct Sim {
    shared: Rc<SimShared>,
    pub(crate) plan: Arc<SimPlan>,
}

/// Says whether a task has ended.
pub(crate) struct TaskHandle(Rc<Cell<bool>>);

impl TaskHandle {
    pub(crate) fn has_ended(&self) -> bool {
        self.0.get()
    }
}

impl Sim {
    pub(crate) fn new(plan: Arc<SimPlan>, world: World) -> Self {
        let (world, next_wait, spawned) = (world.into(), Cell::default(), RefCell::default());
        Self { shared: Rc::new(SimShared { world, next_wait, spawned }), plan }
    }

    /// Runs the world until `main` ends.
    pub(crate) fn run<T: 'static>(&self, main: impl AsyncFnOnce(&Self) -> T + 'static) -> T {
        let output = Rc::new(Cell::new(None));
        let (sim, slot) = (self.clone(), output.clone());
        self.spawn(async move { slot.set(Some(main(&sim).await)) });
        let mut tasks: Vec<Option<(SimTask, WaitId)>> = Vec::new();
        loop {
            if let Some(output) = output.take() {
                return output;
            }
            for task in self.shared.spawned.take() {
                let start = WaitId { task: tasks.len(), nth: 0 };
                self.world().resume_after(Duration::ZERO, start);
                tasks.push(Some((task, start)));
            }
            let ended = self.world().run_until_resume();
            let Some((task, wait)) = tasks[ended.task].as_mut().filter(|task| task.1 == ended)
            else {
                continue;
            };
            wait.nth += 1;
            self.shared.next_wait.set(*wait);
            if task.as_mut().poll(&mut task::Context::from_waker(Waker::noop())).is_ready() {
                tasks[ended.task] = None;
            }
        }
    }

    pub(crate) fn spawn(&self, script: impl Future<Output = ()> + 'static) -> TaskHandle {
        let ended = Rc::new(Cell::new(false));
        let handle = TaskHandle(ended.clone());
        self.shared.spawned.borrow_mut().push(Box::pin(async move {
            script.await;
            ended.set(true);
        }));
        handle
    }

    pub(crate) fn world(&self) -> RefMut<'_, World> {
        self.shared.world.borrow_mut()
    }

    pub(crate) fn now(&self) -> Duration {
        self.world().now()
    }

    pub(crate) fn rng(&self) -> SimRng {
        self.world().rng.fork()
    }

    pub(crate) async fn sleep(&self, span: Duration) {
        self.world().resume_after(span, self.shared.next_wait.get());
        let mut polled = false;
        poll_fn(
            |_| if std::mem::replace(&mut polled, true) { Poll::Ready(()) } else { Poll::Pending },
        )
        .await;
    }

    pub(crate) async fn until(&self, mut condition: impl FnMut(&World) -> bool) {
        while !condition(&self.world()) {
            self.sleep(POLL).await;
        }
    }

    pub(crate) async fn join(&self, tasks: &[TaskHandle]) {
        self.until(|_| tasks.iter().all(|task| task.0.get())).await;
    }

    /// Makes a call that has no bookmark, and waits for its answer.
    pub(crate) async fn ask(&self, gateway: Peer, call: Call, timeout: Duration) -> Option<Reply> {
        let request = CallRequest { call, bookmark: None, timeout };
        Some(self.call(gateway, request, CallContext::default()).await.1.ok()?.reply)
    }

    /// Makes a call that has no bookmark, and leaves its answer to the oracle.
    pub(crate) fn fire(&self, gateway: Peer, call: Call, timeout: Duration) {
        let request = CallRequest { call, bookmark: None, timeout };
        self.world().call(gateway, request, CallContext::default(), None);
    }

    pub(crate) async fn call(
        &self,
        gateway: Peer,
        request: CallRequest,
        context: CallContext,
    ) -> (CallId, Result<CallResponse, Error>) {
        let timeout = request.timeout + HANG_UP;
        let id = self.world().call(gateway, request, context, Some(self.shared.next_wait.get()));
        self.sleep(timeout).await;
        let answer = self.world().collect(id);
        (id, answer.unwrap_or_else(|| Err(Error::new(Code::Unknown, "the gateway is silent"))))
    }
}
