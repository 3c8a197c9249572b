//! The wide-area network: a relay in front of each node, which delays bytes or loses them.
//!
//! A relay learns who is dialling from the hello that opens a connection. A cut drops packets
//! silently: neither end is told, and that connection never works again, as if TCP had backed off
//! for ever. Nodes must detect that by themselves, and reconnect.

mod pipe;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use meridian_server::{Rounds, WakeCoalescer};
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::event::{PollFd, PollFlags, Timespec};

use self::pipe::Pipe;

const LISTENER: Token = Token(usize::MAX);
const WAKER: Token = Token(usize::MAX - 1);
const READ_BYTES: usize = 256 << 10;
/// A busy relay may be this late in taking bytes, and again in passing them on. It is never early.
const ROUND: Duration = Duration::from_micros(300);

/// The route from one node to the node behind a relay.
#[derive(Debug, Default)]
pub(crate) struct RelayRoute {
    /// When no fault has changed it.
    pub(crate) round_trip: Duration,
    /// Of each [`Direction`] now, in microseconds.
    delays: [AtomicU64; 2],
    /// How many faults are cutting each [`Direction`] now.
    cuts: [AtomicU32; 2],
}

/// Nodes send both ways on a connection, whichever of them dialled.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Direction {
    FromDialler,
    ToDialler,
}

impl Direction {
    const BOTH: [Self; 2] = [Self::FromDialler, Self::ToDialler];
}

impl RelayRoute {
    pub(crate) fn new(round_trip: Duration) -> Arc<Self> {
        let route = Self { round_trip, ..Self::default() };
        Direction::BOTH.into_iter().for_each(|way| route.set_delay(way, round_trip / 2));
        Arc::new(route)
    }

    /// Bytes that are on their way keep their delay, and are not overtaken.
    pub(crate) fn set_delay(&self, direction: Direction, delay: Duration) {
        self.delays[direction as usize].store(delay.as_micros() as u64, Ordering::Relaxed);
    }

    pub(crate) fn cut(&self, direction: Direction) {
        self.cuts[direction as usize].fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn heal(&self, direction: Direction) {
        self.cuts[direction as usize].fetch_sub(1, Ordering::Relaxed);
    }

    /// For what is sent from this side of a pipe.
    fn delay(&self, side: usize) -> Duration {
        Duration::from_micros(self.delays[side].load(Ordering::Relaxed))
    }

    fn is_cut(&self, side: usize) -> bool {
        self.cuts[side].load(Ordering::Relaxed) > 0
    }
}

/// By the name of the node that dials.
pub(crate) type RelayRoutes = BTreeMap<String, Arc<RelayRoute>>;

/// It runs on a thread of its own until it is dropped.
pub(crate) struct WanRelay {
    pub(crate) address: SocketAddr,
    pub(crate) routes: Arc<Mutex<RelayRoutes>>,
    stop: Arc<AtomicBool>,
    waker: Waker,
    thread: Option<JoinHandle<()>>,
}

impl WanRelay {
    pub(crate) fn start(
        address: SocketAddr,
        node: SocketAddr,
        routes: RelayRoutes,
    ) -> io::Result<Self> {
        Self::spawn("relay", address, node, routes, None)
    }

    /// For clients, which send no hello. All their connections take this route.
    pub(crate) fn for_clients(gateway: SocketAddr, route: Arc<RelayRoute>) -> io::Result<Self> {
        let any_port = SocketAddr::new(gateway.ip(), 0);
        Self::spawn("client-relay", any_port, gateway, RelayRoutes::new(), Some(route))
    }

    fn spawn(
        thread: &str,
        address: SocketAddr,
        node: SocketAddr,
        routes: RelayRoutes,
        only_route: Option<Arc<RelayRoute>>,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::bind(address)?;
        let routes = Arc::new(Mutex::new(routes));
        let address = listener.local_addr()?;
        let poll = Poll::new()?;
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let waker = Waker::new(poll.registry(), WAKER)?;
        let stop = Arc::new(AtomicBool::new(false));
        let pump = Pump {
            node,
            routes: routes.clone(),
            only_route,
            listener,
            poll,
            pipes: BTreeMap::new(),
            next_pipe: 0,
            alarms: BTreeSet::new(),
            scratch: vec![0; READ_BYTES],
        };
        let stopped = Arc::clone(&stop);
        let thread =
            thread::Builder::new().name(thread.into()).spawn(move || pump.run(&stopped))?;
        Ok(Self { address, routes, stop, waker, thread: Some(thread) })
    }
}

impl Drop for WanRelay {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::SeqCst);
        if let (Ok(()), Some(thread)) = (self.waker.wake(), self.thread.take()) {
            let _ = thread.join();
        }
    }
}

struct Pump {
    node: SocketAddr,
    routes: Arc<Mutex<RelayRoutes>>,
    only_route: Option<Arc<RelayRoute>>,
    listener: TcpListener,
    poll: Poll,
    /// The two ends of pipe `n` have the tokens `2n` and `2n + 1`.
    pipes: BTreeMap<usize, Pipe>,
    next_pipe: usize,
    /// When a pipe next has something to do.
    alarms: BTreeSet<(Instant, usize)>,
    scratch: Vec<u8>,
}

impl Pump {
    fn run(mut self, stop: &AtomicBool) {
        let mut events = Events::with_capacity(256);
        let mut coalescer = WakeCoalescer::new(Rounds::fixed(ROUND));
        while !stop.load(Ordering::SeqCst) {
            coalescer.before_waiting();
            self.wait(&mut events);
            coalescer.after_waiting();
            for event in &events {
                match event.token() {
                    LISTENER => self.accept(),
                    WAKER => {}
                    Token(end) => {
                        if let Some(pipe) = self.pipes.get_mut(&(end / 2)) {
                            pipe.notice(end % 2, event);
                            self.serve(end / 2);
                        }
                    }
                }
            }
            let now = Instant::now();
            while let Some(&(_, pipe)) = self.alarms.first().filter(|(at, _)| *at <= now) {
                self.alarms.pop_first();
                self.serve(pipe);
            }
        }
    }

    /// Waiting in `Poll` rounds up to a whole millisecond, so a timed wait is made *on* it instead.
    fn wait(&mut self, events: &mut Events) {
        events.clear();
        let mut timeout = None;
        if let Some((at, _)) = self.alarms.first() {
            let left = Timespec::try_from(at.saturating_duration_since(Instant::now())).ok();
            let queue = self.poll.registry().as_fd();
            if rustix::event::poll(&mut [PollFd::new(&queue, PollFlags::IN)], left.as_ref())
                == Ok(0)
            {
                return;
            }
            timeout = Some(Duration::ZERO);
        }
        // The only error to be had is an interruption, and the caller comes straight back.
        let _ = self.poll.poll(events, timeout);
    }

    fn accept(&mut self) {
        while let Ok((dialler, _)) = self.listener.accept() {
            // If it cannot be joined up it is dropped, and the dialler tries again.
            let _ = self.join(dialler);
        }
    }

    fn join(&mut self, dialler: TcpStream) -> io::Result<()> {
        self.next_pipe += 1;
        let dialler = watch(&self.poll, dialler, Token(2 * self.next_pipe))?;
        self.pipes.insert(self.next_pipe, Pipe::new(dialler, self.only_route.as_ref()));
        Ok(())
    }

    fn serve(&mut self, id: usize) {
        let Some(pipe) = self.pipes.get_mut(&id) else { return };
        let dial = || watch(&self.poll, TcpStream::connect(self.node)?, Token(2 * id + 1));
        match pipe.serve(&crate::lock(&self.routes), &mut self.scratch, dial) {
            Ok(alarm) => self.alarms.extend(alarm.map(|at| (at, id))),
            Err(pipe::Closed) => drop(self.pipes.remove(&id)),
        }
    }
}

fn watch(poll: &Poll, mut end: TcpStream, token: Token) -> io::Result<TcpStream> {
    end.set_nodelay(true)?;
    poll.registry().register(&mut end, token, Interest::READABLE | Interest::WRITABLE)?;
    Ok(end)
}
