//! Requests to a server on loopback that is slow, stalls, or fails once.

use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::HttpRequestBody;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use super::*;

const STALL: Duration = Duration::from_secs(1);
/// A slow transfer has this many steps, and takes several times as long as any stall may.
const STEPS: usize = 100;
const STEP: Duration = Duration::from_millis(50);
const STEP_BYTES: usize = 256 << 10;

/// Sends a request with so many bytes, and gives the answer's body. `serve` is given the connection
/// once the request's head has been read.
async fn exchange(bytes: usize, serve: impl AsyncFnOnce(&mut TcpStream)) -> Result<Bytes, String> {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(STEP_BYTES as u32).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(1).unwrap();
    let request = hyper::Request::put(format!("http://{}/", listener.local_addr().unwrap()));
    let request = request.body(HttpRequestBody::from(vec![0; bytes])).unwrap();
    let client = Connector { stall: STALL }.connect(&ClientOptions::new().with_allow_http(true));
    let asking = async { client.unwrap().execute(request).await?.into_body().bytes().await };
    let serving = async {
        let (mut stream, _) = accept(&listener).await;
        serve(&mut stream).await;
        sleep(60 * STALL).await;
    };
    tokio::select! {
        answer = asking => answer.map_err(|error| error.to_string()),
        () = serving => panic!("the request was never given up"),
    }
}

/// The next connection, and the head of its request.
async fn accept(listener: &TcpListener) -> (TcpStream, String) {
    let (mut stream, mut head) = (listener.accept().await.unwrap().0, Vec::new());
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap());
    }
    (stream, String::from_utf8(head).unwrap())
}

async fn begin_answer(stream: &mut TcpStream, bytes: usize) {
    let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {bytes}\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
}

#[tokio::test]
async fn a_slow_upload_and_a_slow_download_are_not_given_up() {
    let answer = exchange(STEPS * STEP_BYTES, async |stream| {
        for _ in 0..STEPS {
            stream.read_exact(&mut vec![0; STEP_BYTES]).await.unwrap();
            sleep(STEP).await;
        }
        begin_answer(stream, STEPS).await;
        for _ in 0..STEPS {
            stream.write_u8(7).await.unwrap();
            sleep(STEP).await;
        }
    });
    assert_eq!(answer.await, Ok(vec![7; STEPS].into()));
}

#[tokio::test]
async fn a_request_is_given_up_wherever_it_stalls() {
    let in_upload = exchange(STEPS * STEP_BYTES, async |_| {});
    let before_answer = exchange(0, async |_| {});
    let in_download = exchange(0, async |stream| begin_answer(stream, 1).await);
    for answer in <[_; 3]>::from(tokio::join!(in_upload, before_answer, in_download)) {
        assert!(answer.as_ref().is_err_and(|it| it.contains("no progress")), "{answer:?}");
    }
}

fn answer(status: &str, body: &str) -> String {
    let headers =
        "connection: close\r\netag: \"1\"\r\nlast-modified: Tue, 05 Jan 2027 14:30:00 GMT";
    format!("HTTP/1.1 {status}\r\n{headers}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

/// The server answers one call as it should, and the next with a failure. That call must still succeed, by
/// sending the same request again.
async fn assert_is_repeated<T>(
    [failure, success]: [&str; 2],
    call: impl AsyncFn(&AmazonS3) -> object_store::Result<T>,
) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = AmazonS3Builder::new().with_bucket_name("freight").with_allow_http(true);
    let server = server.with_endpoint(format!("http://{}", listener.local_addr().unwrap()));
    let server = server.with_access_key_id("key").with_secret_access_key("secret");
    let mut requests = Vec::new();
    let serving = async {
        for answer in [success, failure, success] {
            let (mut stream, head) = accept(&listener).await;
            requests.push(head.lines().next().unwrap().to_owned());
            stream.write_all(answer.as_bytes()).await.unwrap();
        }
        std::future::pending().await
    };
    let server = crate::s3::connect(server).unwrap();
    tokio::select! {
        outcome = async { call(&server).await.and(call(&server).await) } => drop(outcome.unwrap()),
        () = serving => {}
    }
    assert_eq!(requests, [&*requests[0]; 3], "after {failure}");
}

#[tokio::test]
async fn a_redirected_request_is_repeated_at_its_own_address() {
    let (path, done) = ("backup.json".into(), answer("200 OK", ""));
    for status in [301, 302, 303, 307, 308] {
        let redirect = answer(&format!("{status} Moved\r\nlocation: /maintenance.html"), "");
        assert_is_repeated([&redirect, &done], async |it| it.put(&path, "".into()).await).await;
        assert_is_repeated([&redirect, &done], async |it| it.head(&path).await).await;
    }
}

#[tokio::test]
async fn a_request_is_repeated_if_its_answer_breaks_off_or_the_server_tires_of_waiting() {
    let listing = answer("200 OK", "<ListBucketResult></ListBucketResult>");
    let timeout = answer("400 Bad Request", "<Error><Code>RequestTimeout</Code></Error>");
    for failure in [&listing[..listing.len() - 9], &timeout[..timeout.len() - 9], &timeout] {
        assert_is_repeated([failure, &listing], async |it| it.list_with_delimiter(None).await)
            .await;
    }
}
