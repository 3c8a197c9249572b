//! One relayed connection: two sockets, and the bytes on their way between them.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::sync::Arc;
use std::time::Instant;

use bytes::{Buf, Bytes};
use meridian_server::Hello;
use mio::event::Event;
use mio::net::TcpStream;

use super::{RelayRoute, RelayRoutes};

/// In flight each way; past it the sender is held back. It allows 500 MB/s at 60 ms.
const FLIGHT_BYTES: usize = 32 << 20;
const HELLO_BYTES: usize = 4 << 10;
const CHUNKS_PER_WRITE: usize = 64;
const DIALLER: usize = 0;

pub(super) struct Closed;

pub(super) struct Pipe {
    ends: [PipeEnd; 2],
    /// Unknown until the dialler's hello has arrived.
    route: Option<Arc<RelayRoute>>,
    hello: Vec<u8>,
    /// Nothing is forwarded before this, to model the TCP handshake.
    connected: Instant,
    /// Which sides have lost bytes to a cut. Nothing more may pass from those.
    broken: [bool; 2],
}

#[derive(Default)]
struct PipeEnd {
    /// The node is dialled only when the first bytes are due there, as it would hear of nothing sooner.
    socket: Option<TcpStream>,
    readable: bool,
    writable: bool,
    /// It has closed, though there may be more to read.
    closing: bool,
    /// What was read from this end, and when each chunk is due at the other.
    flight: VecDeque<(Instant, Bytes)>,
    flight_bytes: usize,
    /// There is no more to read.
    drained: bool,
}

impl Pipe {
    /// Without a `route`, the dialler is a node, and its hello will name one.
    pub(super) fn new(dialler: TcpStream, route: Option<&Arc<RelayRoute>>) -> Self {
        let ends = [Some(dialler), None].map(|socket| PipeEnd { socket, ..PipeEnd::default() });
        let (hello, connected, broken) = (Vec::new(), Instant::now(), [false; 2]);
        let mut pipe = Self { ends, route: None, hello, connected, broken };
        route.into_iter().for_each(|route| pipe.follow(route));
        pipe
    }

    fn follow(&mut self, route: &Arc<RelayRoute>) {
        // TCP's own handshake would have taken a round trip.
        self.connected = Instant::now() + route.delay(0) + route.delay(1);
        self.route = Some(Arc::clone(route));
    }

    pub(super) fn notice(&mut self, side: usize, event: &Event) {
        let end = &mut self.ends[side];
        end.closing |= event.is_read_closed() || event.is_error();
        end.readable |= event.is_readable() || end.closing;
        end.writable |= event.is_writable() || end.closing;
    }

    /// Moves whatever can move, and says when to call again if no socket is ready first.
    pub(super) fn serve(
        &mut self,
        routes: &RelayRoutes,
        scratch: &mut [u8],
        dial: impl FnOnce() -> io::Result<TcpStream>,
    ) -> Result<Option<Instant>, Closed> {
        let [dialler, node] = &mut self.ends;
        if node.socket.is_none()
            && dialler.flight.front().is_some_and(|(due, _)| *due <= Instant::now())
        {
            node.socket = Some(dial().map_err(|_| Closed)?);
        }
        for side in 0..2 {
            self.deliver(side)?;
            self.take(side, routes, scratch)?;
        }
        // A dialler that has been cut off does not even learn that the other end has died.
        let silent =
            self.broken.contains(&true) || self.route.as_ref().is_some_and(|route| route.is_cut(1));
        let finished = |end: &PipeEnd| end.drained && end.flight.is_empty();
        if finished(&self.ends[DIALLER]) || (finished(&self.ends[1]) && !silent) {
            return Err(Closed);
        }
        self.broken = self.broken.map(|broken| broken || finished(&self.ends[1]));
        let sides = (0..2)
            .filter(|side| self.ends[1 - side].writable || self.ends[1 - side].socket.is_none());
        Ok(sides.filter_map(|side| Some(self.ends[side].flight.front()?.0)).min())
    }

    fn take(
        &mut self,
        side: usize,
        routes: &RelayRoutes,
        scratch: &mut [u8],
    ) -> Result<(), Closed> {
        loop {
            let end = &mut self.ends[side];
            if !end.readable || end.drained || end.flight_bytes >= FLIGHT_BYTES {
                return Ok(());
            }
            match end.socket().read(scratch) {
                Ok(count @ 1..) => {
                    // A short read emptied the socket, so do not pay for a call to be told that.
                    end.readable = count == scratch.len() || end.closing;
                    self.launch(side, &scratch[..count], routes)?;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => end.readable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Ok(0) | Err(_) => end.drained = true,
            }
        }
    }

    fn launch(&mut self, side: usize, bytes: &[u8], routes: &RelayRoutes) -> Result<(), Closed> {
        let Some(route) = &self.route else {
            self.hello.extend_from_slice(bytes);
            let Some(hello) = Hello::peek(&self.hello) else {
                return if self.hello.len() < HELLO_BYTES { Ok(()) } else { Err(Closed) };
            };
            self.follow(routes.get(&hello.from).ok_or(Closed)?);
            let bytes = std::mem::take(&mut self.hello);
            return self.launch(side, &bytes, routes);
        };
        // The open direction of a one-way cut works only for as long as that cut lasts.
        self.broken[side] |=
            route.is_cut(side) || (self.broken[1 - side] && !route.is_cut(1 - side));
        if !self.broken[side] {
            let end = &mut self.ends[side];
            let due = Instant::now().max(self.connected) + route.delay(side);
            end.flight.push_back((due, Bytes::copy_from_slice(bytes)));
            end.flight_bytes += bytes.len();
        }
        Ok(())
    }

    /// Writes what is due from `side` to the other end.
    fn deliver(&mut self, side: usize) -> Result<(), Closed> {
        let [from, to] = self.ends.get_disjoint_mut([side, 1 - side]).expect("there are two ends");
        let now = Instant::now();
        while to.writable && from.flight.front().is_some_and(|(due, _)| *due <= now) {
            let due = from.flight.iter().take(CHUNKS_PER_WRITE).take_while(|(due, _)| *due <= now);
            let chunks: Vec<IoSlice<'_>> = due.map(|(_, bytes)| IoSlice::new(bytes)).collect();
            match to.socket().write_vectored(&chunks) {
                Ok(count) => from.landed(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => to.writable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(_) => return Err(Closed),
            }
        }
        Ok(())
    }
}

impl PipeEnd {
    fn socket(&self) -> &TcpStream {
        self.socket.as_ref().expect("it is neither readable nor writable until it has one")
    }

    fn landed(&mut self, mut count: usize) {
        self.flight_bytes -= count;
        while let Some((_, chunk)) = self.flight.front_mut() {
            if count < chunk.len() {
                return chunk.advance(count);
            }
            count -= chunk.len();
            self.flight.pop_front();
        }
    }
}
