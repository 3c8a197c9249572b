//! Shares the thread for handshakes among callers' addresses, and spends it on callers who are still there.
//!
//! It runs ready tasks in order, so a new client would wait behind every connection of a flood. So
//! only one handshake from each address is ready at a time.
//!
//! A handshake's first step is the costly one, and is wasted if its caller gives up before the last. So those
//! that have begun go first, and then the newest: in a long queue, the oldest caller is about to leave.
//! That is the order within each address, and among the addresses too.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use foldhash::fast::FixedState;
use meridian_api::trust::{Keyring, MaybeTlsStream};
use meridian_model::api::CallerAddress;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::Notify;

use crate::lock;

/// Addresses are hashed to this many queues.
const QUEUES: usize = 4_096;
/// Among addresses, one turn in this many goes to the oldest, so that a few that flood cannot starve another.
const OLDEST_EVERY: u64 = 4;

pub(crate) struct HandshakeQueues {
    queues: Box<[Mutex<Queue>]>,
    /// The heads of those.
    heads: Mutex<Queue>,
}

/// Each step in it is notified when its turn comes. One that is dropped before that stays, and is passed over.
#[derive(Default)]
struct Queue {
    running: Option<Arc<Notify>>,
    begun: VecDeque<Arc<Notify>>,
    new: VecDeque<Arc<Notify>>,
    /// How many turns it has given, if some go to the oldest.
    turns: Option<u64>,
}

impl Queue {
    fn run_next(&mut self) {
        let is_dropped = |step: &Arc<Notify>| Arc::strong_count(step) == 1;
        while self.new.pop_front_if(|it| is_dropped(it)).is_some() {}
        let is_oldests = self.turns.is_some_and(|it| (it + 1).is_multiple_of(OLDEST_EVERY));
        let oldest = self.new.pop_front_if(|_| is_oldests);
        let others = std::iter::from_fn(|| self.begun.pop_front().or_else(|| self.new.pop_back()));
        self.running = oldest.into_iter().chain(others).find(|it| !is_dropped(it));
        if let Some(step) = &self.running {
            step.notify_one();
            self.turns = self.turns.map(|it| it + 1);
        }
    }
}

/// One step's place in its queue. If it has the turn, that passes on when it is dropped.
struct Place<'a> {
    queue: &'a Mutex<Queue>,
    turn: Option<Arc<Notify>>,
}

impl<'a> Place<'a> {
    async fn at_head_of(queue: &'a Mutex<Queue>, has_begun: bool) -> Self {
        let place = Self { queue, turn: Some(Arc::default()) };
        if let Some(turn) = &place.turn {
            {
                let queue = &mut *lock(queue);
                if has_begun { &mut queue.begun } else { &mut queue.new }
                    .push_back(Arc::clone(turn));
                if queue.running.is_none() {
                    queue.run_next();
                }
            }
            turn.notified().await;
        }
        place
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        // It lets go under the lock, so that the turn cannot be given to a step that is being dropped.
        let mut queue = lock(self.queue);
        if self
            .turn
            .take()
            .zip(queue.running.as_ref())
            .is_some_and(|(own, it)| Arc::ptr_eq(&own, it))
        {
            queue.run_next();
        }
    }
}

struct Readiness(Notify);

impl Wake for Readiness {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Default for HandshakeQueues {
    fn default() -> Self {
        let heads = Mutex::new(Queue { turns: Some(0), ..Queue::default() });
        Self { queues: (0..QUEUES).map(|_| Mutex::default()).collect(), heads }
    }
}

impl HandshakeQueues {
    pub(crate) async fn accept(
        &self,
        from: Option<CallerAddress>,
        socket: TcpStream,
        keyring: &Keyring,
    ) -> io::Result<MaybeTlsStream> {
        // So that its first step is the costly one.
        socket.readable().await?;
        let handshake = async {
            if socket.ready(Interest::READABLE).await?.is_read_closed() {
                return Err(io::Error::new(
                    io::ErrorKind::ConnectionAborted,
                    "the caller has left",
                ));
            }
            keyring.accept_client(socket).await
        };
        self.run(from, handshake).await
    }

    /// It holds its queue for one step at a time, and never while it waits for its caller.
    async fn run<F: Future>(&self, from: Option<CallerAddress>, work: F) -> F::Output {
        let queue = &self.queues[FixedState::default().hash_one(from) as usize % QUEUES];
        let (mut work, ready) = (pin!(work), Arc::new(Readiness(Notify::new())));
        let waker = Waker::from(Arc::clone(&ready));
        let mut has_begun = false;
        loop {
            let of_address = Place::at_head_of(queue, has_begun).await;
            let turn = Place::at_head_of(&self.heads, has_begun).await;
            tokio::task::yield_now().await;
            if let Poll::Ready(done) = work.as_mut().poll(&mut Context::from_waker(&waker)) {
                return done;
            }
            drop((turn, of_address));
            has_begun = true;
            ready.0.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_handshake_that_has_begun_goes_first_and_then_the_newest() {
        let (queues, steps) = (HandshakeQueues::default(), Mutex::new(Vec::new()));
        let handshake = async |caller: u8| {
            lock(&steps).push(caller);
            let mut has_waited = false;
            let reply = std::future::poll_fn(|context| {
                context.waker().wake_by_ref();
                if std::mem::replace(&mut has_waited, true) {
                    Poll::Ready(())
                } else {
                    Poll::Pending
                }
            });
            reply.await;
            lock(&steps).push(caller);
        };
        join_all((0..5).map(|caller| queues.run(None, handshake(caller)))).await;
        // Each has its reply while the next takes its first step.
        assert_eq!(*lock(&steps), [0, 4, 0, 4, 3, 2, 3, 2, 1, 1]);
    }

    #[tokio::test]
    async fn among_addresses_the_newest_goes_first_but_every_fourth_turn_is_the_oldests() {
        let (queues, steps) = (HandshakeQueues::default(), Mutex::new(Vec::new()));
        let address = |caller| Some(std::net::IpAddr::from([127, 0, 0, caller]).into());
        let handshake = async |caller| lock(&steps).push(caller);
        join_all((0..10).map(|caller| queues.run(address(caller), handshake(caller)))).await;
        assert_eq!(*lock(&steps), [0, 9, 8, 1, 7, 6, 5, 2, 4, 3]);
    }
}
