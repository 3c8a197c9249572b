//! What a token has begun does not go on once it is revoked.

use meridian_model::{Conflict, Outcome, Value};
use meridian_server::{ListenAddresses, Node, Protection, Provenance};
use meridian_stores::Recipes;

use super::*;

#[tokio::test]
async fn a_write_that_waits_at_a_real_gateway_ends_with_its_token() {
    let mut file = ClusterFile::example(ClusterId(1), &["east"], 1, 1);
    let any_port = || "127.0.0.1:0".to_owned();
    (file.secure, file.nodes[0].api, file.nodes[0].peer) = (true, any_port(), any_port());
    // With one core, every role stops with the node's thread, before its folder is deleted.
    file.nodes[0].cores = Some(1);
    let (cluster, dir) = (Arc::new(Cluster::new(file).unwrap()), tempfile::tempdir().unwrap());
    let (secrets, data) = (Secrets::at(dir.path()), dir.path().join("data"));
    Authority::create(&cluster, &secrets).unwrap();
    let authority = Authority::open(&cluster, &secrets).unwrap();
    let protection = Protection::Secrets(secrets.clone());
    let ((bound, address), (stop, stopped)) = (oneshot::channel(), oneshot::channel::<()>());
    let own = Arc::clone(&cluster);
    let node = std::thread::spawn(move || {
        let listen = ListenAddresses::default();
        let node =
            Node::bind(own, "east-1", &data, Provenance::default(), None, protection, &listen)?;
        bound.send(node.api_address()?).unwrap();
        let until_stopped = async |_| stopped.await.or(Ok(()));
        node.serve(axum::Router::new(), &Recipes::default(), until_stopped)
    });

    let dialler = ClientTls::new(&secrets.credentials(None).unwrap().roots).unwrap();
    let (address, began) = (address.await.unwrap(), tokio::time::Instant::now());
    // The cluster has not been founded, so this waits for a leader.
    let write = r#"{"entity": "a", "set": {"n": 1}, "ack": "regional", "timeout_ms": 120000}"#;
    let status = loop {
        let socket = dialler.secure("127.0.0.1", TcpStream::connect(address).await.unwrap()).await;
        let mut thief = Connection(BufReader::new(socket.unwrap()));
        let rights = Rights { write: vec!["".into()], ..Rights::default() };
        let token = authority.token("a", rights, Quota::default(), SystemTime::now() + 10 * LONG);
        thief.send(&bearer(&token.unwrap()), "write", write).await;
        if timeout(Duration::from_secs(1), thief.0.fill_buf()).await.is_err() {
            authority.revoke("a").unwrap();
        }
        // A gateway that has not heard from its hub lately keeps nothing waiting.
        match thief.status().await {
            503 if began.elapsed() < LONG => {}
            status => break status,
        }
    };
    assert_eq!(status, 401);
    drop(stop);
    node.join().unwrap().unwrap();
}

#[tokio::test]
async fn a_transaction_that_outwaits_its_token_is_told_of_a_commit_but_shown_no_values() {
    let mut gateway = Secured::start(10).await;
    let (position, value) = (Position(2), Some(Value::from("secret")));
    let conflict = Conflict { entity: "a".into(), attribute: None, overtaken_at: position, value };
    let rejected = Outcome::rejected(position, vec![conflict]);
    for (outcome, status) in [(Outcome::Committed { position }, 200), (rejected, 401)] {
        let (mut thief, token) = (gateway.connect().await, gateway.token("a", Quota::default()));
        let removal = r#"{"writes": [{"entity": "a", "remove": true}]}"#;
        thief.send(&bearer(&token), "transact", removal).await;
        let caller = gateway.next_call().await;
        gateway.revoke("a");
        caller.send(answer(Reply::Transact(outcome)));
        assert_eq!(thief.status().await, status);
    }
}

#[tokio::test]
async fn an_administrators_order_is_not_taken_if_it_ends_after_its_token() {
    let gateway = Secured::start(10).await;
    let token = gateway.token_with("a", Rights::admin(), Quota::default(), 10 * LONG);
    let (mut thief, token) = (gateway.connect().await, bearer(&token));
    let head = "POST /admin/order HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: 3\r\n";
    thief.0.write_all(format!("{head}{token}\r\n").as_bytes()).await.unwrap();
    thief.0.flush().await.unwrap();
    assert_eq!(&read_head(&mut thief.0).await[9..12], "100");
    gateway.revoke("a");
    thief.0.write_all(b"{}\n").await.and(thief.0.flush().await).unwrap();
    assert_eq!(&read_head(&mut thief.0).await[9..12], "400");
}

#[tokio::test]
async fn the_client_resends_a_request_in_doubt_only_as_the_holder_that_first_sent_it() {
    let mut gateway = Secured::start(10).await;
    let roots = gateway.secrets.credentials(None).unwrap().roots;
    let [first, other] = ["depot", "another"].map(|holder| meridian_model::Credentials {
        roots: roots.clone(),
        token: gateway.token(holder, Quota::default()),
    });
    let config = meridian_client::Config::new([&gateway.cluster.nodes()[0].api]);
    let client = meridian_client::Client::new(config.credentials(&first).timeout(LONG));
    let mut prepared = client.prepare(meridian_harness::write());
    let mut next_call = async || loop {
        match gateway.held.recv().await.unwrap() {
            GatewayJob::Ping(ping) => ping.answer(),
            call => break call,
        }
    };
    let _unanswered = tokio::select! {
        call = next_call() => call,
        answer = client.send(&mut prepared) => panic!("{answer:?}"),
    };
    client.set_credentials(&other);
    tokio::select! {
        _ = next_call() => panic!("it was sent again, as a new request"),
        answer = client.send(&mut prepared) => assert_eq!(answer.unwrap_err().code, Code::Unknown),
    }
}

#[tokio::test]
async fn a_node_whose_date_is_ahead_of_most_sends_a_good_token_elsewhere() {
    let gateway = Secured::start(32).await;
    let token = gateway.token_for("a", Quota::default(), Duration::ZERO);
    let now = meridian_api::trust::unix_seconds(SystemTime::now());
    for (cluster_date, status) in [(0, 401), (now - 3, 401), (now - 3_600, 503)] {
        gateway.keyring.set_cluster_date(cluster_date);
        assert_eq!(gateway.connect().await.read(&token).await, status);
    }
}
