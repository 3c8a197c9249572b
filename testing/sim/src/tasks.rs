//! Lets clients, faults and the operator be written as plain `async` stories in simulated time.
//!
//! There is one thread, and a task runs only when the agenda says so. A task holds the world only
//! between its `await`s.

use std::cell::{Cell, RefCell, RefMut};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{self, Poll, Waker};
use std::time::Duration;

use meridian_model::Peer;
use meridian_model::api::{Code, Error, Request, Response};
use meridian_roles::gateway::CallId;

use crate::dice::Dice;
use crate::oracle::Context;
use crate::plan::Plan;
use crate::world::World;

/// How often a task looks again at a condition that it is waiting for.
const POLL: Duration = Duration::from_millis(50);
/// How long past its timeout a client waits for a gateway that has stopped.
const HANG_UP: Duration = Duration::from_millis(300);

type Task = Pin<Box<dyn Future<Output = ()>>>;

/// One wait of one task. Only the first event to name it ends the wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Wait {
    task: usize,
    nth: u64,
}

struct Shared {
    world: RefCell<World>,
    /// The wait that the running task will enter at its next `await`.
    next_wait: Cell<Wait>,
    spawned: RefCell<Vec<Task>>,
}

/// A task's handle on the world.
#[derive(Clone)]
pub(crate) struct Sim {
    shared: Rc<Shared>,
    pub(crate) plan: Arc<Plan>,
}

/// Says whether a task has ended.
pub(crate) struct Handle(Rc<Cell<bool>>);

impl Sim {
    pub(crate) fn new(plan: Arc<Plan>, world: World) -> Self {
        let (world, next_wait, spawned) = (world.into(), Cell::default(), RefCell::default());
        Self { shared: Rc::new(Shared { world, next_wait, spawned }), plan }
    }

    /// Runs the world until `main` ends.
    pub(crate) fn run(&self, main: impl Future<Output = ()> + 'static) {
        let main = self.spawn(main);
        let mut tasks: Vec<Option<(Task, Wait)>> = Vec::new();
        while !main.0.get() {
            for task in self.shared.spawned.take() {
                let start = Wait { task: tasks.len(), nth: 0 };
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

    pub(crate) fn spawn(&self, story: impl Future<Output = ()> + 'static) -> Handle {
        let ended = Rc::new(Cell::new(false));
        let handle = Handle(ended.clone());
        self.shared.spawned.borrow_mut().push(Box::pin(async move {
            story.await;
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

    pub(crate) fn dice(&self) -> Dice {
        self.world().dice.fork()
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

    pub(crate) async fn join(&self, tasks: &[Handle]) {
        self.until(|_| tasks.iter().all(|task| task.0.get())).await;
    }

    pub(crate) async fn call(
        &self,
        gateway: Peer,
        request: Request,
        context: Context,
    ) -> (CallId, Result<Response, Error>) {
        let patience = request.timeout + HANG_UP;
        let id = self.world().call(gateway, request, context, Some(self.shared.next_wait.get()));
        self.sleep(patience).await;
        let answer = self.world().collect(id);
        (id, answer.unwrap_or_else(|| Err(Error::new(Code::Unknown, "the gateway is silent"))))
    }
}
