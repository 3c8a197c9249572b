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
use socket2::{SockRef, TcpKeepalive};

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
/// Between probes of a silent machine. The kernel gives up after several.
const PROBE: Duration = Duration::from_secs(5);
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
    links: Vec<Option<MeshLink>>,
}

struct MeshLink {
    socket: TcpStream,
    reading: Mutex<BufReader<TcpStream>>,
    writing: Mutex<()>,
}

impl Mesh {
    pub fn alone() -> Self {
        Self { number: 0, links: vec![None] }
    }

    /// Waits until there are so many `machines`, counting this one, which is the first.
    pub fn lead(listener: &TcpListener, machines: usize) -> io::Result<Self> {
        let (mut links, mut addresses) = (vec![None], Vec::new());
        let deadline = Instant::now() + JOIN_TIMEOUT;
        while links.len() < machines {
            let (link, port) = MeshLink::accept(listener, deadline)?;
            addresses.push(SocketAddr::new(link.socket.peer_addr()?.ip(), port));
            links.push(Some(link));
        }
        for (number, link) in links.iter().enumerate().skip(1) {
            link.iter().try_for_each(|link| link.send(&(number, &addresses)))?;
        }
        Ok(Self { number: 0, links })
    }

    /// Joins the first machine, which may not be there yet. It says where the others are.
    pub fn join(first: &str) -> io::Result<Self> {
        let deadline = Instant::now() + JOIN_TIMEOUT;
        let first = loop {
            match TcpStream::connect(first) {
                Err(error) if error.kind() == ErrorKind::InvalidInput => return Err(error),
                Err(_) if Instant::now() < deadline => thread::sleep(10 * POLL),
                socket => break MeshLink::new(socket?)?,
            }
        };
        let listener = TcpListener::bind((first.socket.local_addr()?.ip(), 0))?;
        first.send(&(GREETING, listener.local_addr()?.port()))?;
        let (number, addresses): (usize, Vec<SocketAddr>) = first.receive()?;

        let mut links = vec![Some(first)];
        for earlier in addresses.iter().take(number.saturating_sub(1)) {
            let link = MeshLink::new(TcpStream::connect(earlier)?)?;
            link.send(&(GREETING, number))?;
            links.push(Some(link));
        }
        links.resize_with(addresses.len() + 1, || None);
        for _ in number..addresses.len() {
            let (link, later): (_, usize) =
                MeshLink::accept(&listener, Instant::now() + JOIN_TIMEOUT)?;
            let place = links.get_mut(later).filter(|place| later > number && place.is_none());
            *place.ok_or_else(|| io::Error::other("a machine of another run called"))? = Some(link);
        }
        Ok(Self { number, links })
    }

    /// This machine's, from 0.
    pub fn number(&self) -> usize {
        self.number
    }

    pub fn machines(&self) -> usize {
        self.links.len()
    }

    /// From now on, a machine that vanishes without closing its connections is noticed.
    pub fn keep_alive(&self) -> io::Result<()> {
        let probes = TcpKeepalive::new().with_time(PROBE).with_interval(PROBE);
        let mut links = self.links.iter().flatten();
        links.try_for_each(|link| SockRef::from(&link.socket).set_tcp_keepalive(&probes))
    }

    /// All-gather: sends `own` to every machine, and returns each machine's value, in order.
    pub fn gather<T: Serialize + DeserializeOwned>(&self, own: &T) -> io::Result<Vec<T>> {
        let own = CompressedBlock::of(&codec::encode(own));
        let receive = |(number, link): (usize, &Option<MeshLink>)| {
            let value = link.as_ref().map_or_else(|| decode(&own), MeshLink::receive);
            value.map_err(|error| blame(number, &error))
        };
        let receive_all = || self.links.iter().enumerate().map(receive).collect();
        self.beside(|link| link.write(&[&own]), receive_all)
    }

    /// A moment just past, which is the same on every machine, whatever their wall clocks say. It
    /// is out by half the difference between the way to the first machine and the way back.
    pub fn common_moment(&self) -> io::Result<Instant> {
        self.gather(&())?;
        let zero = Instant::now();
        let Some(first) = &self.links[0] else {
            let send_time = |link: &MeshLink| {
                let answer = |()| link.send(&zero.elapsed());
                (0..CLOCK_SAMPLES).try_for_each(|_| link.receive().and_then(answer))
            };
            return self.beside(send_time, || Ok(zero));
        };
        let mut best = (Duration::MAX, zero);
        for _ in 0..CLOCK_SAMPLES {
            let asked = Instant::now();
            let told = first.send(&()).and_then(|()| first.receive::<Duration>());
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
        let receive = |link: &MeshLink| {
            while let Some((stage, file)) = link.receive::<Option<(ShuffleStage, u16)>>()? {
                store(stage, file, &link.read()?)?;
            }
            Ok(())
        };
        self.beside(receive, || {
            let done = work()?;
            self.links.iter().flatten().try_for_each(|link| link.send(&None::<()>))?;
            Ok(done)
        })
    }

    pub(crate) fn owner(&self, file: u16) -> usize {
        usize::from(file) % self.machines()
    }

    pub(crate) fn send(
        &self,
        stage: ShuffleStage,
        file: u16,
        block: &CompressedBlock,
    ) -> io::Result<()> {
        let owner = self.owner(file);
        let label = CompressedBlock::of(&codec::encode(&Some((stage, file))));
        let link = self.links[owner].as_ref().expect("a machine sends itself nothing");
        link.write(&[&label, block]).map_err(|error| blame(owner, &error))
    }

    /// Runs `task` on a thread for each connection, beside `work`. A failure closes every
    /// connection, so that no machine is left waiting.
    fn beside<T>(
        &self,
        task: impl Fn(&MeshLink) -> io::Result<()> + Sync,
        work: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        thread::scope(|scope| {
            let links = self.links.iter().enumerate();
            let tasks = links.filter_map(|(number, link)| {
                let (link, task) = (link.as_ref()?, &task);
                let task = move || task(link).map_err(|error| blame(number, &error));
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
        struct HangUp<'a>(&'a [Option<MeshLink>]);

        impl Drop for HangUp<'_> {
            fn drop(&mut self) {
                self.0.iter().flatten().for_each(|link| _ = link.socket.shutdown(Shutdown::Both));
            }
        }

        let mut guard = HangUp(&self.links);
        work().inspect(|_| guard.0 = &[])
    }
}

impl MeshLink {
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
            let link = Self::new(socket)?;
            link.socket.set_read_timeout(Some(HELLO))?;
            if let Ok((greeting, more)) = link.receive::<(String, T)>()
                && greeting == GREETING
            {
                link.socket.set_read_timeout(Some(STEP))?;
                return Ok((link, more));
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

    fn send(&self, message: &impl Serialize) -> io::Result<()> {
        self.write(&[&CompressedBlock::of(&codec::encode(message))])
    }

    fn receive<T: DeserializeOwned>(&self) -> io::Result<T> {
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
