//! What one caller can make a node spend, with no token or with its own.

use meridian_model::Selection;
use meridian_model::api::At;
use tokio::task::coop::unconstrained;

use super::*;

#[tokio::test]
async fn a_connection_that_shows_no_good_token_gets_few_answers() {
    let gateway = Secured::start(10).await;
    let forged = "open.sesame".parse().unwrap();
    for path in ["/v1/read", "/v1/openapi.yaml"] {
        let (mut stranger, mut answered) = (gateway.multiplex().await, 0);
        while stranger.send(&forged, path, Body::empty()).await.is_ok() {
            answered += 1;
            assert!(answered <= 64, "{path} is answered without end");
        }
        assert!(answered > 16, "the console needs more than {answered}");
    }
}

#[tokio::test]
async fn a_probe_that_keeps_its_connection_is_never_refused() {
    let gateway = Secured::start(10).await;
    // The allowance runs out within a request for some sizes, and between two for others.
    for padding in (0..4_000).step_by(250) {
        let probe = format!("HEAD /v1/openapi.yaml HTTP/1.1\r\na: {}\r\n\r\n", "a".repeat(padding));
        let mut prober = gateway.connect().await.0;
        while prober.write_all(probe.as_bytes()).await.and(prober.flush().await).is_ok()
            && prober.fill_buf().await.is_ok_and(|answer| !answer.is_empty())
        {
            assert_eq!(&read_head(&mut prober).await[9..12], "200");
        }
    }
}

#[tokio::test]
async fn a_connection_that_shows_no_good_token_is_not_read_for_long() {
    const PINGS: usize = 20_000;
    const PING: &[u8] = b"\0\0\x08\x06\0\0\0\0\0pingpong";
    let gateway = Secured::start(10).await;
    let (mut reader, mut writer) = tokio::io::split(gateway.connect().await.0);
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let (sent, mut received) = ([&preface[..], &PING.repeat(PINGS)].concat(), Vec::new());
    let send = async { writer.write_all(&sent).await.and(writer.flush().await) };
    let _ = tokio::join!(send, reader.read_to_end(&mut received));
    let pongs = received.len() / PING.len();
    assert!((1..PINGS / 2).contains(&pongs), "it got {pongs} pongs");
}

#[tokio::test]
async fn a_call_overtakes_another_holders_flood() {
    const SESSIONS: usize = 200;
    const CALLS: usize = 2_000;
    let gateway = Secured::start(1_000).await;
    let quota = Quota { calls_per_s: NonZeroU32::new(1), ..Quota::default() };
    let (flooder, other) = (gateway.token("a", quota), gateway.token("b", Quota::default()));
    let mut bystander = gateway.connect().await;
    assert_eq!(bystander.read(&other).await, 200);
    let mut sessions = Vec::new();
    for _ in 0..SESSIONS {
        sessions.push(gateway.connect().await);
        sessions.last_mut().unwrap().become_session(&flooder).await;
    }

    let call = Call::Read { entities: vec![("a".into(), Selection::All)], at: At::Recent };
    let mut read = Vec::new();
    frames::put_request(1, &meridian_harness::request(call), LONG, &mut read).unwrap();
    // The gateway shares this thread, so it finds the whole flood waiting.
    let flood = async {
        for Connection(session) in &mut sessions {
            session.write_all(&read.repeat(CALLS)).await.and(session.flush().await).unwrap();
        }
    };
    unconstrained(flood).await;
    assert_eq!(bystander.read(&other).await, 200);
    let ahead = gateway.refused.load(SeqCst);
    assert!(ahead < SESSIONS * CALLS / 2, "{ahead} refusals went first");
}

#[tokio::test]
async fn a_request_has_at_most_a_hundred_headers() {
    let gateway = Secured::start(10).await;
    let mut request = hyper::Request::get("https://127.0.0.1/v1/openapi.yaml");
    request = (0..101).fold(request, |request, _| request.header("a", ""));
    let answer = gateway.multiplex().await.0.send_request(request.body(Body::empty()).unwrap());
    assert_eq!(answer.await.unwrap().status(), 400);
}

#[tokio::test]
async fn an_error_quotes_only_the_start_of_a_key() {
    let gateway = Secured::start(10).await;
    let token = gateway.token_with("a", Rights::default(), Quota::default(), 10 * LONG);
    let read = format!(r#"{{"entities": ["{}"]}}"#, "\x7f".repeat(BUDGET / 10));
    let refusal = gateway.multiplex().await.send(&token, "/v1/read", read.into()).await.unwrap();
    assert_eq!(refusal.status(), 403);
    let bytes = refusal.collect().await.unwrap().to_bytes().len();
    assert!(bytes < 1_000, "it has {bytes} bytes");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn strangers_at_one_address_do_not_evict_a_newcomer_at_another() {
    let gateway = Secured::start(4).await;
    let (mut newcomer, token) = (gateway.connect().await, gateway.token("a", Quota::default()));
    let mut flood = meridian_harness::flood(&gateway.cluster.nodes()[0].api, 20).await;
    assert!(timeout(LONG, flood[10].read_u8()).await.unwrap().is_err());
    assert_eq!(newcomer.read(&token).await, 200);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_handshake_overtakes_a_flood_of_them_from_another_address() {
    const FLOOD: usize = 200;
    let paused = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let gateway = Secured::with(1_000, BUDGET, paused.handle().clone()).await;
    let mut sockets = meridian_harness::flood(&gateway.cluster.nodes()[0].api, FLOOD / 2).await;
    sockets.extend(meridian_harness::flood(&gateway.cluster.nodes()[0].api, FLOOD / 2).await);
    sockets.push(gateway.socket().await);
    let dialler = ClientTls::new(&gateway.secrets.credentials(None).unwrap().roots).unwrap();
    let mut answers = Vec::new();
    for socket in sockets {
        let socket = socket.into_std().unwrap();
        answers.push(socket.try_clone().unwrap());
        // It sends its hello, and goes no further.
        let socket = TcpStream::from_std(socket).unwrap();
        socket.writable().await.unwrap();
        futures_util::FutureExt::now_or_never(unconstrained(dialler.secure("127.0.0.1", socket)));
    }
    while paused.metrics().num_alive_tasks() <= FLOOD {
        tokio::task::yield_now().await;
    }

    let is_answered = |socket: &std::net::TcpStream| socket.peek(&mut [0]).is_ok();
    let count_ahead = move || {
        paused.block_on(async {
            while !is_answered(&answers[FLOOD]) {
                tokio::task::yield_now().await;
            }
            answers[..FLOOD].iter().filter(|it| is_answered(it)).count()
        })
    };
    let ahead = tokio::task::spawn_blocking(count_ahead).await.unwrap();
    assert!(ahead < FLOOD / 2, "{ahead} went first");
}
