use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};

use meridian_server::Hello;

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(20);

/// A relay in front of a node that sends back whatever it is sent.
fn relay_to_echo() -> WanRelay {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            stream.set_nodelay(true).unwrap();
            thread::spawn(move || io::copy(&mut &stream, &mut &stream));
        }
    });
    let routes = ["east", "west"].map(|name| (name.to_owned(), RelayRoute::new(ROUND_TRIP)));
    WanRelay::start(([127, 0, 0, 1], 0).into(), address, routes.into()).unwrap()
}

fn dial(relay: &WanRelay, from: &str) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect(relay.address)?;
    stream.set_nodelay(true)?;
    echo(&mut stream, &Hello { from: from.into(), ..Hello::default() }.to_bytes())?;
    Ok(stream)
}

fn echo(stream: &mut TcpStream, bytes: &[u8]) -> io::Result<()> {
    stream.set_read_timeout(Some(ROUND_TRIP * 50))?;
    stream.write_all(bytes)?;
    let mut back = vec![0; bytes.len()];
    stream.read_exact(&mut back)?;
    assert_eq!(back, bytes);
    Ok(())
}

#[test]
fn nothing_arrives_early() {
    let relay = relay_to_echo();
    let mut stream = dial(&relay, "east").unwrap();
    for _ in 0..20 {
        let started = Instant::now();
        echo(&mut stream, b"ping").unwrap();
        assert!(started.elapsed() >= ROUND_TRIP);
    }
}

#[test]
fn a_connection_takes_a_round_trip_to_open_and_then_follows_its_routes_delay() {
    let (relay, started) = (relay_to_echo(), Instant::now());
    let mut stream = dial(&relay, "east").unwrap();
    assert!(started.elapsed() >= 2 * ROUND_TRIP);
    crate::lock(&relay.routes)["east"].set_delay(Direction::ToDialler, 5 * ROUND_TRIP);
    let started = Instant::now();
    echo(&mut stream, b"ping").unwrap();
    assert!(started.elapsed() >= 5 * ROUND_TRIP);
}

#[test]
fn a_stream_larger_than_every_buffer_arrives_whole_and_in_order() {
    let relay = relay_to_echo();
    let mut stream = dial(&relay, "east").unwrap();
    stream.set_read_timeout(None).unwrap();
    let sent: Vec<u8> = (0..25_000_000u32).flat_map(u32::to_le_bytes).collect();
    let mut back = vec![0; sent.len()];
    thread::scope(|scope| {
        scope.spawn(|| (&stream).write_all(&sent).unwrap());
        (&stream).read_exact(&mut back).unwrap();
    });
    assert!(back == sent);
    echo(&mut stream, b"and it still works").unwrap();
}

#[test]
fn a_cut_is_silence_for_one_dialler_until_it_dials_again() {
    let relay = relay_to_echo();
    let silent = |result: io::Result<()>| result.unwrap_err().kind() == ErrorKind::WouldBlock;
    let (mut east, mut west) = (dial(&relay, "east").unwrap(), dial(&relay, "west").unwrap());

    Direction::BOTH
        .into_iter()
        .for_each(|direction| crate::lock(&relay.routes)["east"].cut(direction));
    assert!(silent(echo(&mut east, b"lost")));
    assert!(silent(dial(&relay, "east").map(drop)));
    echo(&mut west, b"heard").unwrap();

    Direction::BOTH
        .into_iter()
        .for_each(|direction| crate::lock(&relay.routes)["east"].heal(direction));
    assert!(silent(echo(&mut east, b"after a gap")));
    dial(&relay, "east").unwrap();
}

#[test]
fn a_dead_node_closes_the_connection() {
    let nobody = crate::local::port::Port::reserve("").unwrap();
    let relay = WanRelay::start(
        ([127, 0, 0, 1], 0).into(),
        nobody.address,
        [("east".into(), RelayRoute::new(ROUND_TRIP))].into(),
    );
    assert_ne!(dial(&relay.unwrap(), "east").unwrap_err().kind(), ErrorKind::WouldBlock);
}
