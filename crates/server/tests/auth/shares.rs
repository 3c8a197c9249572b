//! What is left for the others when a holder takes all that it may.

use super::*;

const SEARCH: &str = r#"{"text": "fish"}"#;

fn write_of(bytes: usize) -> String {
    format!(r#"{{"entity": "a", "set": {{"n": "{}"}}}}"#, "x".repeat(bytes))
}

fn hits_of(bytes: usize) -> Reply {
    let entities = vec!["k".repeat(bytes).into()];
    Reply::Search { position: Position(1), entities, next_page: None, values: None, count: None }
}

impl Secured {
    /// Makes small writes until one is refused. Returns what keeps them in progress.
    async fn fill(&mut self, holder: &str) -> impl Sized + use<> {
        let (token, mut waiting) = (self.token(holder, Quota::default()), Vec::new());
        let mut shared = self.multiplex().await;
        loop {
            let mut call = Box::pin(shared.send(&token, "/v1/write", write_of(4 << 10).into()));
            tokio::select! {
                caller = self.next_call() => waiting.push((caller, call)),
                refusal = &mut call => {
                    assert_eq!(refusal.unwrap().status(), 429);
                    return (shared, waiting);
                }
            }
        }
    }

    /// Asks for an answer of this size, of which the client takes nothing until it reads the body.
    async fn unread(&mut self, token: &Token, bytes: usize) -> hyper::Response<Incoming> {
        let socket = TokioIo::new(self.connect().await.0);
        let mut builder = http2::Builder::new(TokioExecutor::new());
        let shaken = builder.initial_stream_window_size(1 << 10).handshake(socket).await;
        let (sender, connection) = shaken.unwrap();
        tokio::spawn(connection);
        let response = Multiplexed(sender).send(token, "/v1/search", SEARCH.into());
        self.next_call().await.send(answer(hits_of(bytes)));
        response.await.unwrap()
    }
}

#[tokio::test]
async fn a_holders_http2_streams_are_refused_past_its_share_and_no_other_holders_are() {
    let gateway = Secured::with(32, 1 << 20, Handle::current()).await;
    let mut open = Vec::new();
    for (holder, count, is_refused) in [("greedy", 120, true), ("modest", 30, false)] {
        let socket = TokioIo::new(gateway.connect().await.0);
        let mut builder = http2::Builder::new(TokioExecutor::new());
        let (sender, connection) =
            builder.initial_stream_window_size(0).handshake(socket).await.unwrap();
        tokio::spawn(connection);
        let (token, mut shared) = (gateway.token(holder, Quota::default()), Multiplexed(sender));
        let mut refusals = 0;
        for _ in 0..count {
            let unread = shared.send(&token, "/v1/read", READ.into()).await.unwrap();
            refusals += usize::from(unread.headers().contains_key("grpc-status"));
            open.push((unread, shared.0.clone()));
        }
        assert_eq!(refusals > 0, is_refused, "{holder}");
    }
}

#[tokio::test]
async fn holders_leave_connections_for_others_whatever_their_quotas() {
    let gateway = Secured::start(32).await;
    let mut open = Vec::new();
    for holder in ["a", "b", "c"] {
        let (token, before) = (gateway.token(holder, Quota::default()), open.len());
        loop {
            let mut connection = gateway.connect().await;
            if connection.read(&token).await == 429 {
                break;
            }
            open.push(connection);
            assert!(open.len() < 32, "the node is full");
        }
        assert!(open.len() > before, "{holder} got none");
    }
    let admin = gateway.secrets.credentials(None).unwrap().token;
    assert_eq!(gateway.connect().await.read(&admin).await, 200);
}

#[tokio::test]
async fn a_holder_that_has_its_whole_share_keeps_out_no_large_call() {
    let mut gateway = Secured::start(10).await;
    let _greedy = gateway.fill("greedy").await;
    let admin = gateway.secrets.credentials(None).unwrap().token;
    for token in [gateway.token("modest", Quota::default()), admin] {
        let mut connection = gateway.connect().await;
        connection.send(&bearer(&token), "write", &write_of(BUDGET / 8)).await;
        tokio::select! {
            _ = gateway.next_call() => {}
            status = connection.status() => panic!("a large write got {status}"),
        }
        assert_eq!(gateway.unread(&token, BUDGET / 4).await.status(), 200);
    }
}

#[tokio::test]
async fn three_holders_cannot_keep_out_a_fourth() {
    let mut gateway = Secured::start(10).await;
    let _greedy = (gateway.fill("a").await, gateway.fill("b").await, gateway.fill("c").await);
    let token = gateway.token("modest", Quota::default());
    assert_eq!(gateway.unread(&token, BUDGET / 64).await.status(), 200);
}

#[tokio::test]
async fn a_holder_past_its_quota_loses_its_own_stalled_connections_and_nobody_elses() {
    let mut gateway = Secured::start(100).await;
    let [greedy, modest] = ["greedy", "modest"].map(|it| gateway.token(it, Quota::default()));
    let download = gateway.unread(&modest, BUDGET / 16).await;
    let stalled = gateway.unread(&greedy, BUDGET / 8).await;
    // An answer counts as stalled after 3 s.
    tokio::time::sleep(Duration::from_millis(3_100)).await;
    assert_eq!(gateway.unread(&greedy, BUDGET / 8).await.status(), 429);
    assert!(stalled.collect().await.is_err());
    assert!(download.collect().await.is_ok(), "the other holder was hung up on");
}
