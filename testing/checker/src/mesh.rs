//! The load machines of one run, each with a connection to every other.
//!
//! They all take the same steps in the same order, so a message needs no name. Only data crosses:
//! nothing that a machine is sent tells it what to do. Nothing is sent between steps, so a network
//! that is cut and healed while the load runs breaks no connection.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "a mesh has sockets")]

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
const GREETING: &str = "meridian-mesh/1";
/// For all the machines to turn up.
const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
/// For one that has connected to say who it is.
const HELLO: Duration = Duration::from_secs(5);
/// For the slowest machine to end a step, such as waiting for an import or a backlog.
const STEP: Duration = Duration::from_secs(2 * 3_600);
/// Times that a machine asks the first for the time. The quickest answer is believed.
const CLOCK_SAMPLES: usize = 8;
const POLL: Duration = Duration::from_millis(20);

/// A check has two sets of shuffle files.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum ShuffleStage {
    /// Frames, by the buckets of their entities.
    Partitions,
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
            let (connection, port): (MeshConnection, u16) =
                MeshConnection::accept(listener, deadline)?;
            addresses.push(SocketAddr::new(connection.socket.peer_addr()?.ip(), port));
            connections.push(Some(connection));
        }
        for (number, connection) in connections.iter().enumerate().skip(1) {
            connection
                .iter()
                .try_for_each(|connection| connection.send_message(&(number, &addresses)))?;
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
        first.send_message(&(GREETING, listener.local_addr()?.port()))?;
        let (number, addresses): (usize, Vec<SocketAddr>) = first.receive_message()?;

        let mut connections = vec![Some(first)];
        for earlier in addresses.iter().take(number.saturating_sub(1)) {
            let connection = MeshConnection::new(TcpStream::connect(earlier)?)?;
            connection.send_message(&(GREETING, number))?;
            connections.push(Some(connection));
        }
        connections.resize_with(addresses.len() + 1, || None);
        for _ in number..addresses.len() {
            let (connection, later): (MeshConnection, usize) =
                MeshConnection::accept(&listener, Instant::now() + JOIN_TIMEOUT)?;
            let place =
                connections.get_mut(later).filter(|place| later > number && place.is_none());
            *place.ok_or_else(|| io::Error::other("a machine of another run called"))? =
                Some(connection);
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

    /// All-gather: sends `own` to every machine, and returns each machine's value, in order.
    pub fn gather<T: Serialize + DeserializeOwned>(&self, own: &T) -> io::Result<Vec<T>> {
        let own = CompressedBlock::of(&codec::encode(own));
        let receive_message = |connection: &Option<MeshConnection>| {
            connection.as_ref().map_or_else(|| decode(&own), MeshConnection::receive_message)
        };
        let own = &own;
        let send_own = |connection: &MeshConnection| connection.write(&[own]);
        self.beside(send_own, || self.each(|number| receive_message(&self.connections[number])))
    }

    /// A moment just past, which is the same on every machine, whatever their wall clocks say. It
    /// is out by half the difference between the way to the first machine and the way back.
    pub fn common_moment(&self) -> io::Result<Instant> {
        self.gather(&())?;
        let zero = Instant::now();
        let Some(first) = &self.connections[0] else {
            let send_time = |connection: &MeshConnection| {
                (0..CLOCK_SAMPLES).try_for_each(|_| {
                    connection
                        .receive_message()
                        .and_then(|()| connection.send_message(&zero.elapsed()))
                })
            };
            return self.beside(send_time, || Ok(zero));
        };
        let mut best = (Duration::MAX, zero);
        for _ in 0..CLOCK_SAMPLES {
            let asked = Instant::now();
            let told = first.send_message(&()).and_then(|()| first.receive_message::<Duration>());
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
        let receive = |connection: &MeshConnection| {
            while let Some((stage, file_number)) =
                connection.receive_message::<Option<(ShuffleStage, u16)>>()?
            {
                store(stage, file_number, &connection.read()?)?;
            }
            Ok(())
        };
        self.beside(receive, || {
            let done = work()?;
            self.connections
                .iter()
                .flatten()
                .try_for_each(|connection| connection.send_message(&None::<()>))?;
            Ok(done)
        })
    }

    pub(crate) fn owner(&self, file_number: u16) -> usize {
        usize::from(file_number) % self.machines()
    }

    pub(crate) fn send(
        &self,
        stage: ShuffleStage,
        file_number: u16,
        block: &CompressedBlock,
    ) -> io::Result<()> {
        let (owner, label) = (
            self.owner(file_number),
            CompressedBlock::of(&codec::encode(&Some((stage, file_number)))),
        );
        let connection = self.connections[owner].as_ref().expect("a machine sends itself nothing");
        connection.write(&[&label, block]).map_err(|error| blame(owner, &error))
    }

    fn each<T>(&self, ask: impl Fn(usize) -> io::Result<T>) -> io::Result<Vec<T>> {
        (0..self.machines()).map(|it| ask(it).map_err(|error| blame(it, &error))).collect()
    }

    /// Runs `task` on a thread for each connection, beside `work`. A failure closes every
    /// connection, so that no machine is left waiting.
    fn beside<T>(
        &self,
        task: impl Fn(&MeshConnection) -> io::Result<()> + Sync,
        work: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        thread::scope(|scope| {
            let connections = self.connections.iter().enumerate();
            let tasks = connections.filter_map(|(number, connection)| {
                let (connection, task) = (connection.as_ref()?, &task);
                let task = move || task(connection).map_err(|error| blame(number, &error));
                Some(scope.spawn(move || self.or_hang_up(task)))
            });
            let tasks: Vec<_> = tasks.collect();
            let done = self.or_hang_up(work);
            let tasks = tasks
                .into_iter()
                .try_for_each(|it| it.join().expect("a connection's thread panicked"));
            match (done, tasks) {
                (Err(one), Err(other)) => Err(io::Error::other(format!("{one}; {other}"))),
                (done, tasks) => tasks.and(done),
            }
        })
    }

    fn or_hang_up<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        /// It is dropped by a panic too.
        struct HangUp<'a>(&'a [Option<MeshConnection>]);

        impl Drop for HangUp<'_> {
            fn drop(&mut self) {
                self.0
                    .iter()
                    .flatten()
                    .for_each(|connection| _ = connection.socket.shutdown(Shutdown::Both));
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
            let connection = Self::new(socket)?;
            connection.socket.set_read_timeout(Some(HELLO))?;
            if let Ok((greeting, more)) = connection.receive_message::<(String, T)>()
                && greeting == GREETING
            {
                connection.socket.set_read_timeout(Some(STEP))?;
                return Ok((connection, more));
            }
        }
        Err(io::Error::other(format!("not all the machines had joined after {JOIN_TIMEOUT:?}")))
    }

    fn write(&self, blocks: &[&CompressedBlock]) -> io::Result<()> {
        let _guard = lock(&self.writing);
        blocks.iter().try_for_each(|block| block.write(&mut &self.socket))
    }

    fn read(&self) -> io::Result<CompressedBlock> {
        CompressedBlock::read(&mut *lock(&self.reading))?
            .ok_or_else(|| ErrorKind::InvalidData.into())
    }

    fn send_message(&self, message: &impl Serialize) -> io::Result<()> {
        self.write(&[&CompressedBlock::of(&codec::encode(message))])
    }

    fn receive_message<T: DeserializeOwned>(&self) -> io::Result<T> {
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
