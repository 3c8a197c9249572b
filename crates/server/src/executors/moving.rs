//! Runs a task that may be moved from one executor to another.

use std::future::poll_fn;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::task::Poll;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;

use super::{Executor, Executors};

/// Runs `work` on the executor that is `wanted`, which is asked each time that the work is woken.
/// If none is wanted, it stays where it is.
///
/// A timer or socket that the work has made still wakes it through the executor where it was made.
pub(crate) async fn run_where_wanted(
    threads: Arc<Executors>,
    wanted: impl Fn() -> Option<Executor> + Clone + Send + 'static,
    mut work: BoxFuture<'static, ()>,
) {
    loop {
        let (executor, wanted) = (wanted().unwrap_or_default(), wanted.clone());
        let until_moved = async move {
            let is_moving = poll_fn({
                let work = &mut work;
                move |context| match wanted() {
                    Some(other) if other != executor => Poll::Ready(true),
                    _ => work.poll_unpin(context).map(|()| false),
                }
            });
            is_moving.await.then_some(work)
        };
        match threads.runtime(executor).spawn(until_moved).await {
            Ok(Some(rest)) => work = rest,
            Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
            Ok(None) | Err(_) => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;
    use std::time::Duration;

    use tokio::sync::{mpsc, oneshot};

    use super::*;
    use crate::{Rounds, lock};

    #[tokio::test]
    async fn the_input_that_wakes_a_task_is_taken_on_the_thread_that_it_has_been_moved_to() {
        let (ask, mut questions) = mpsc::unbounded_channel::<oneshot::Sender<String>>();
        let work = async move {
            while let Some(reply) = questions.recv().await {
                reply.send(std::thread::current().name().unwrap().to_owned()).unwrap();
            }
        };
        let threads = Arc::new(Executors::start(Rounds::fixed(Duration::ZERO)));
        let place = Arc::new(Mutex::new(None));
        let wanted = Arc::clone(&place);
        let task =
            tokio::spawn(run_where_wanted(threads.clone(), move || *lock(&wanted), work.boxed()));
        let (shared, own) = (Some(Executor::Stripes(0)), Some(Executor::Kv(0)));
        for (wanted, thread) in
            [(shared, "stripes-0"), (own, "kv-0"), (None, "kv-0"), (shared, "stripes-0")]
        {
            *lock(&place) = wanted;
            let (reply, answer) = oneshot::channel();
            ask.send(reply).unwrap();
            assert_eq!(answer.await.unwrap(), thread);
            // Until its thread has run something else, the work could take the next input unwoken.
            for executor in [shared, own].into_iter().flatten() {
                threads.runtime(executor).spawn(async {}).await.unwrap();
            }
        }
        drop(ask);
        task.await.unwrap();
    }
}
