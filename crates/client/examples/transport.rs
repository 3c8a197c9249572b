//! Measures what carrying a small write costs each side, with no cluster behind the gateway.
//!
//! `cargo run --release --example transport -- TRANSPORT CONNECTIONS CALLERS_EACH CALLS_PER_S`
//!
//! TRANSPORT is `session` (this crate), `unary` (a gRPC call each), `json` (HTTP/1.1), or `bare`:
//! as many bytes over plain TCP and through the same hand-over, which shows the floor. Each caller
//! makes one call at a time, and each is answered after 40 ms. It reads `/proc`, so it needs Linux.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "a benchmark does IO")]

use std::collections::VecDeque;
use std::io::BufRead;
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use meridian_api::proto::v1::meridian_client::MeridianClient;
use meridian_api::proto::{encode_request, v1};
use meridian_client::{Client, Config};
use meridian_model::api::{Ack, Call, CallResponse, Reply};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Bookmark, Cluster, ClusterId, Position, ValueRef};
use meridian_server::front::GatewayJob;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tonic::transport::Channel;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Fallible<T = ()> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

const ANSWER_AFTER: Duration = Duration::from_millis(40);
const MEASURED: Duration = Duration::from_secs(6);
const BARE_REQUEST: [u8; 330] = [0; 330];
const BARE_ANSWER: [u8; 64] = [0; 64];
static CALLS: AtomicU64 = AtomicU64::new(0);

#[tokio::main(worker_threads = 4)]
async fn main() -> Fallible {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments[..] {
        [transport] => serve(transport).await,
        [transport, connections, callers, rate] => {
            measure(transport, connections.parse()?, callers.parse()?, rate.parse()?).await
        }
        _ => {
            Err("usage: transport session|unary|json|bare CONNECTIONS CALLERS_EACH CALLS_PER_S"
                .into())
        }
    }
}

fn bookmark() -> Bookmark {
    Bookmark::at(ClusterId(i64::MAX / 3), Position(1 << 30))
}

/// Stands in for the gateway's thread, which answers in a batch each millisecond.
fn gateway<T: Send + 'static>(answer: fn(T)) -> mpsc::Sender<T> {
    let (sender, inbox) = mpsc::channel();
    std::thread::spawn(move || {
        let mut waiting = VecDeque::new();
        loop {
            std::thread::sleep(Duration::from_millis(1));
            let now = Instant::now();
            waiting.extend(inbox.try_iter().map(|job| (now + ANSWER_AFTER, job)));
            while let Some((_, job)) = waiting.pop_front_if(|(due, _)| *due <= now) {
                answer(job);
            }
        }
    });
    sender
}

async fn serve(transport: &str) -> Fallible {
    let socket = TcpSocket::new_v4()?;
    socket.bind("127.0.0.1:0".parse()?)?;
    let listener = socket.listen(4_096)?;
    println!("{}", listener.local_addr()?);
    std::thread::spawn(|| {
        // Standard input closes when the measuring process ends.
        std::io::stdin().lines().count();
        std::process::exit(0)
    });
    if transport == "bare" {
        let gateway = gateway(|caller: oneshot::Sender<()>| _ = caller.send(()));
        loop {
            tokio::spawn(serve_bare(listener.accept().await?.0, gateway.clone()));
        }
    }
    let gateway = gateway(|job| match job {
        GatewayJob::Ping(ping) => ping.answer(),
        GatewayJob::Call(_, responder) => {
            let reply = Reply::Write { position: Some(bookmark().position) };
            responder.send(Ok(CallResponse { reply, bookmark: bookmark() }));
        }
    });
    let cluster = Arc::new(Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 1))?);
    let router =
        meridian_server::front::router(cluster, move |job| drop(gateway.send(job)), 256 << 20);
    match meridian_server::front::serve(
        listener,
        router,
        meridian_server::front::Authenticator::plain(""),
        usize::MAX,
    )
    .await {}
}

async fn serve_bare(mut socket: TcpStream, gateway: mpsc::Sender<oneshot::Sender<()>>) -> Fallible {
    socket.set_nodelay(true)?;
    loop {
        socket.read(&mut [0; 1_024]).await?.checked_sub(1).ok_or("closed")?;
        let (caller, answered) = oneshot::channel();
        gateway.send(caller)?;
        answered.await?;
        socket.write_all(&BARE_ANSWER).await?;
    }
}

enum Caller {
    Session(Client),
    Unary(MeridianClient<Channel>),
    /// With the bytes of its request.
    Socket(TcpStream, Vec<u8>),
}

impl Caller {
    async fn connect(transport: &str, address: &str) -> Fallible<Self> {
        let request = match transport {
            "session" => return Ok(Self::Session(Client::new(Config::new([address])))),
            "unary" => {
                let channel = Channel::from_shared(format!("http://{address}"))?.connect().await?;
                return Ok(Self::Unary(MeridianClient::new(channel)));
            }
            "json" => {
                let Call::Write { entity, changes, .. } = write() else { unreachable!() };
                let (set, bookmark) = (meridian_api::json::changes(&changes), bookmark());
                let body =
                    format!(r#"{{"entity":"{entity}","set":{set},"bookmark":"{bookmark}"}}"#);
                let head = "POST /v1/write HTTP/1.1\r\nhost: gateway\r\ncontent-length";
                format!("{head}: {}\r\n\r\n{body}", body.len()).into()
            }
            _ => BARE_REQUEST.into(),
        };
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        Ok(Self::Socket(socket, request))
    }

    fn share(&self) -> Fallible<Self> {
        match self {
            Self::Session(client) => Ok(Self::Session(client.clone())),
            Self::Unary(client) => Ok(Self::Unary(client.clone())),
            Self::Socket(..) => Err("this transport carries one call at a time".into()),
        }
    }

    async fn call(&mut self) -> Fallible {
        match self {
            Self::Session(client) => drop(client.call(write()).await?),
            Self::Unary(client) => {
                let wire = encode_request(&write(), Some(&bookmark()), MEASURED);
                let v1::request::Call::Write(request) = wire else { unreachable!() };
                Box::pin(client.write(request)).await?;
            }
            Self::Socket(socket, request) => {
                socket.write_all(request).await?;
                socket.read(&mut [0; 512]).await?.checked_sub(1).ok_or("closed")?;
            }
        }
        Ok(())
    }

    async fn run(mut self, period: Duration) {
        sleep(period.mul_f64(rand::random())).await;
        let mut ticks = interval(period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            CALLS.fetch_add(self.call().await.is_ok().into(), Relaxed);
        }
    }
}

/// Six attributes, as in the average write at peak.
fn write() -> Call {
    let names = ["status", "carrier", "destination", "location", "weight", "eta"];
    let changes = names.map(|name| (name, Some(ValueRef::String("twenty-four bytes of it."))));
    let (entity, changes) = ("shipment/123456789".into(), changes.into_iter().collect());
    Call::Write { idempotency_key: None, entity, changes, ack: Ack::Global }
}

/// Microseconds of user and of system time, and resident KiB.
fn usage(process: u32) -> Fallible<[f64; 3]> {
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat"))?;
    let fields: Vec<&str> = stat.split(' ').collect();
    let number = |at: usize| fields[at].parse::<f64>();
    Ok([number(13)? * 1e4, number(14)? * 1e4, number(23)? * 4.0])
}

async fn measure(transport: &str, connections: u32, callers: u32, rate: u32) -> Fallible {
    let mut command = Command::new(std::env::current_exe()?);
    let mut server = command.arg(transport).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let mut lines = std::io::BufReader::new(server.stdout.take().ok_or("no output")?).lines();
    let address = lines.next().ok_or("no address")??;
    let both = || -> Fallible<_> { Ok([usage(server.id())?, usage(std::process::id())?]) };
    let idle = both()?;
    let period = Duration::from_secs(u64::from(connections * callers)) / rate;
    for connection in 0..connections {
        let caller = Caller::connect(transport, &address).await?;
        for _ in 1..callers {
            tokio::spawn(caller.share()?.run(period));
        }
        tokio::spawn(caller.run(period));
        if connection % 10 == 0 {
            sleep(Duration::from_millis(1)).await;
        }
    }
    sleep(Duration::from_secs(2)).await;
    let (before, calls_before) = (both()?, CALLS.load(Relaxed));
    sleep(MEASURED).await;
    let (after, calls) = (both()?, (CALLS.load(Relaxed) - calls_before) as f64);
    print!("{transport}: {:.0} calls/s", calls / MEASURED.as_secs_f64());
    for (side, name) in ["gateway", "client"].into_iter().enumerate() {
        let [user, system] = [0, 1].map(|at| (after[side][at] - before[side][at]) / calls);
        let memory = (after[side][2] - idle[side][2]) / f64::from(connections);
        print!("; {name} {user:.1} + {system:.1} us a call, {memory:.0} KiB a connection");
    }
    println!();
    Ok(())
}
