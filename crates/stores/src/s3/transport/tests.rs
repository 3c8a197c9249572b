//! Requests to a server on loopback that is slow, or that stalls.

use object_store::client::HttpRequestBody;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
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
        let (mut stream, mut head) = (listener.accept().await.unwrap().0, Vec::new());
        while !head.ends_with(b"\r\n\r\n") {
            head.push(stream.read_u8().await.unwrap());
        }
        serve(&mut stream).await;
        sleep(60 * STALL).await;
    };
    tokio::select! {
        answer = asking => answer.map_err(|error| error.to_string()),
        () = serving => panic!("the request was never given up"),
    }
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
