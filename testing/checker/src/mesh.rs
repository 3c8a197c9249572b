//! The machines that share one run, each with a connection to every other.
//!
//! They all take the same steps in the same order, so a message needs no name. Only data crosses:
//! nothing that a machine is sent tells it what to do. Nothing is sent between steps, so a network
//! that is cut and mended while the load runs breaks no connection.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "a crew has sockets")]

use std::io::{self, BufReader, ErrorKind};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use meridian_model::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::lock;
use crate::record::CompressedBlock;

/// Starts every connection. Its number rises when anything that crosses changes shape.
const GREETING: &str = "meridian-crew/1";
/// For all the machines to turn up.
const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
/// For one that has connected to say who it is.
const HELLO: Duration = Duration::from_secs(5);
/// For the slowest machine to end a step, such as waiting for an import or a backlog.
const STEP: Duration = Duration::from_secs(2 * 3_600);
/// Times that a machine asks the first for the time. The quickest answer is believed.
const CLOCK_SAMPLES: usize = 8;
const POLL: Duration = Duration::from_millis(20);

/// A check has two sets of piles.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum ShuffleStage {
    /// Frames, by the buckets of their entities.
    Shares,
    /// Facts, by position.
    Slices,
}

pub struct Mesh {
    number: usize,
    /// By machine; `None` for this one.
    connections: Vec<Option<MeshConnection>>,
}

struct MeshConnection {
    socket: TcpStream,
    reading: Mutex<BufReader<TcpStream>>,
    writing: Mutex<()>,
}

impl Mesh {
    pub fn alone() -> Self {
        Self { number: 0, connections: vec![None] }
    }

    /// Waits until there are so many `machines`, counting this one, which is the first.
    pub fn lead(listener: &TcpListener, machines: usize) -> io::Result<Self> {
        let (mut connections, mut addresses) = (vec![None], Vec::new());
        let deadline = Instant::now() + JOIN_TIMEOUT;
        while connections.len() < machines {
            let (line, port): (MeshConnection, u16) = MeshConnection::accept(listener, deadline)?;
            addresses.push(SocketAddr::new(line.socket.peer_addr()?.ip(), port));
            connections.push(Some(line));
        }
        for (number, line) in connections.iter().enumerate().skip(1) {
            line.iter().try_for_each(|line| line.say(&(number, &addresses)))?;
        }
        Ok(Self { number: 0, connections })
    }

    /// Joins the first machine, which may not be there yet. It says where the others are.
    pub fn join(first: &str) -> io::Result<Self> {
        let deadline = Instant::now() + JOIN_TIMEOUT;
        let first = loop {
            match TcpStream::connect(first) {
                Err(error) if error.kind() == ErrorKind::InvalidInput => return Err(error),
                Err(_) if Instant::now() < deadline => thread::sleep(10 * POLL),
                socket => break MeshConnection::new(socket?)?,
            }
        };
        let listener = TcpListener::bind((first.socket.local_addr()?.ip(), 0))?;
        first.say(&(GREETING, listener.local_addr()?.port()))?;
        let (number, addresses): (usize, Vec<SocketAddr>) = first.hear()?;

        let mut connections = vec![Some(first)];
        for earlier in addresses.iter().take(number.saturating_sub(1)) {
            let line = MeshConnection::new(TcpStream::connect(earlier)?)?;
            line.say(&(GREETING, number))?;
            connections.push(Some(line));
        }
        connections.resize_with(addresses.len() + 1, || None);
        for _ in number..addresses.len() {
            let (line, later): (MeshConnection, usize) =
                MeshConnection::accept(&listener, Instant::now() + JOIN_TIMEOUT)?;
            let place =
                connections.get_mut(later).filter(|place| later > number && place.is_none());
            *place.ok_or_else(|| io::Error::other("a machine of another run called"))? = Some(line);
        }
        Ok(Self { number, connections })
    }

    /// This machine's, from 0.
    pub fn number(&self) -> usize {
        self.number
    }

    pub fn machines(&self) -> usize {
        self.connections.len()
    }

    /// Tells every machine `own`, and waits for what each has to tell, in order of their numbers.
    pub fn gather<T: Serialize + DeserializeOwned>(&self, own: &T) -> io::Result<Vec<T>> {
        let own = CompressedBlock::of(&codec::encode(own));
        let hear = |line: &Option<MeshConnection>| {
            line.as_ref().map_or_else(|| decode(&own), MeshConnection::hear)
        };
        let own = &own;
        let tell = |line: &MeshConnection| line.write(&[own]);
        self.beside(tell, || self.each(|number| hear(&self.connections[number])))
    }

    /// A moment just past, which is the same on every machine, whatever their calendars say. It is
    /// out by half the difference between the way to the first machine and the way back.
    pub fn common_moment(&self) -> io::Result<Instant> {
        self.gather(&())?;
        let zero = Instant::now();
        let Some(first) = &self.connections[0] else {
            let tell_time = |line: &MeshConnection| {
                (0..CLOCK_SAMPLES)
                    .try_for_each(|_| line.hear().and_then(|()| line.say(&zero.elapsed())))
            };
            return self.beside(tell_time, || Ok(zero));
        };
        let mut best = (Duration::MAX, zero);
        for _ in 0..CLOCK_SAMPLES {
            let asked = Instant::now();
            let told = first.say(&()).and_then(|()| first.hear::<Duration>());
            let (told, round_trip) = (told.map_err(|error| blame(0, &error))?, asked.elapsed());
            best =
                best.min((round_trip, (asked + round_trip / 2).checked_sub(told).unwrap_or(zero)));
        }
        Ok(best.1)
    }

    /// Runs `work`, which may [send](Self::send) blocks, and stores those that the others send.
    /// Returns once every machine has sent its last.
    pub(crate) fn deliver<T>(
        &self,
        store: impl Fn(ShuffleStage, u16, &CompressedBlock) -> io::Result<()> + Sync,
        work: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let receive = |line: &MeshConnection| {
            while let Some((set, pile)) = line.hear::<Option<(ShuffleStage, u16)>>()? {
                store(set, pile, &line.read()?)?;
            }
            Ok(())
        };
        self.beside(receive, || {
            let done = work()?;
            self.connections.iter().flatten().try_for_each(|line| line.say(&None::<()>))?;
            Ok(done)
        })
    }

    pub(crate) fn owner(&self, pile: u16) -> usize {
        usize::from(pile) % self.machines()
    }

    pub(crate) fn send(
        &self,
        set: ShuffleStage,
        pile: u16,
        block: &CompressedBlock,
    ) -> io::Result<()> {
        let (owner, label) =
            (self.owner(pile), CompressedBlock::of(&codec::encode(&Some((set, pile)))));
        let line = self.connections[owner].as_ref().expect("a machine sends itself nothing");
        line.write(&[&label, block]).map_err(|error| blame(owner, &error))
    }

    fn each<T>(&self, ask: impl Fn(usize) -> io::Result<T>) -> io::Result<Vec<T>> {
        (0..self.machines()).map(|it| ask(it).map_err(|error| blame(it, &error))).collect()
    }

    /// Runs `chore` on a thread for each line, beside `work`. Whichever fails hangs up, so that
    /// nobody, here or elsewhere, is left waiting.
    fn beside<T>(
        &self,
        chore: impl Fn(&MeshConnection) -> io::Result<()> + Sync,
        work: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        thread::scope(|scope| {
            let lines = self.connections.iter().enumerate();
            let chores = lines.filter_map(|(number, line)| {
                let (line, chore) = (line.as_ref()?, &chore);
                let chore = move || chore(line).map_err(|error| blame(number, &error));
                Some(scope.spawn(move || self.or_hang_up(chore)))
            });
            let chores: Vec<_> = chores.collect();
            let done = self.or_hang_up(work);
            let chores = chores.into_iter().try_for_each(|it| it.join().expect("a line panicked"));
            match (done, chores) {
                (Err(one), Err(other)) => Err(io::Error::other(format!("{one}; {other}"))),
                (done, chores) => chores.and(done),
            }
        })
    }

    fn or_hang_up<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        /// It is dropped by a panic too.
        struct HangUp<'a>(&'a [Option<MeshConnection>]);

        impl Drop for HangUp<'_> {
            fn drop(&mut self) {
                self.0.iter().flatten().for_each(|line| _ = line.socket.shutdown(Shutdown::Both));
            }
        }

        let mut guard = HangUp(&self.connections);
        work().inspect(|_| guard.0 = &[])
    }
}

impl MeshConnection {
    fn new(socket: TcpStream) -> io::Result<Self> {
        socket.set_nonblocking(false)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(STEP))?;
        socket.set_write_timeout(Some(STEP))?;
        let reading = Mutex::new(BufReader::new(socket.try_clone()?));
        Ok(Self { socket, reading, writing: Mutex::new(()) })
    }

    /// The next caller that greets properly, with what it adds. Others are passed over.
    fn accept<T: DeserializeOwned>(
        listener: &TcpListener,
        deadline: Instant,
    ) -> io::Result<(Self, T)> {
        listener.set_nonblocking(true)?;
        while Instant::now() < deadline {
            let Ok((socket, _)) = listener.accept() else {
                thread::sleep(POLL);
                continue;
            };
            let line = Self::new(socket)?;
            line.socket.set_read_timeout(Some(HELLO))?;
            if let Ok((greeting, more)) = line.hear::<(String, T)>()
                && greeting == GREETING
            {
                line.socket.set_read_timeout(Some(STEP))?;
                return Ok((line, more));
            }
        }
        Err(io::Error::other(format!("not all the machines had joined after {JOIN_TIMEOUT:?}")))
    }

    fn write(&self, blocks: &[&CompressedBlock]) -> io::Result<()> {
        let _turn = lock(&self.writing);
        blocks.iter().try_for_each(|block| block.write(&mut &self.socket))
    }

    fn read(&self) -> io::Result<CompressedBlock> {
        CompressedBlock::read(&mut *lock(&self.reading))?
            .ok_or_else(|| ErrorKind::InvalidData.into())
    }

    fn say(&self, message: &impl Serialize) -> io::Result<()> {
        self.write(&[&CompressedBlock::of(&codec::encode(message))])
    }

    fn hear<T: DeserializeOwned>(&self) -> io::Result<T> {
        decode(&self.read()?)
    }
}

fn decode<T: DeserializeOwned>(message: &CompressedBlock) -> io::Result<T> {
    codec::decode(&message.unpack()?).map_err(io::Error::other)
}

fn blame(machine: usize, error: &io::Error) -> io::Error {
    io::Error::other(match error.kind() {
        ErrorKind::UnexpectedEof => format!("load machine {machine} has hung up"),
        _ => format!("with load machine {machine}: {error}"),
    })
}
