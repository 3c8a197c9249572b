//! Keeps this build out of a cluster that runs release 0.4.0 and still writes edition 2.
//!
//! Under that edition this build gives the verdicts of 0.3.0, and 0.4.0 gives others. The two releases
//! say the same in their hellos, so each node is asked once whether it can read a hello of edition 3.

use std::io::ErrorKind::{ConnectionReset, UnexpectedEof};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use meridian_api::dial::connect;
use meridian_api::trust::{Keyring, MaybeTlsStream};
use meridian_model::{Cluster, Edition, Editions, Format};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::dial::HANDSHAKE_TIMEOUT;
use super::hello::{Hello, HelloError};

/// Whom the question is for. No node has this name, so none takes the connection for a link. One of
/// this build answers to the same name. Earlier ones log it.
pub(super) const QUESTION: &str = "(none: a newer node asks which release this is)";
const PAUSE: Duration = Duration::from_millis(500);
/// How long the node's roles wait for the other nodes' answers.
const FIRST_ANSWERS: Duration = Duration::from_millis(500);
/// A node of 0.4.0 with an empty disk also writes edition 2 at first. So once one has answered, the
/// others have this long to say that the cluster has left that edition.
const SECOND_OPINIONS: Duration = Duration::from_secs(2);

enum Answer {
    /// It runs 0.4.0, and writes edition 2.
    Unfinished,
    /// It knows that the cluster has left edition 2.
    Finished,
    Harmless,
}

/// Fails if any other node runs 0.4.0 under edition 2. It ends once each has answered, or the edition
/// is no longer 2. It calls `start_roles` if they need not wait for that.
pub(crate) async fn rule_out(
    cluster: Arc<Cluster>,
    me: usize,
    keyring: Option<Arc<Keyring>>,
    start_roles: impl FnOnce(),
) -> Result<()> {
    let is_second = || Editions::in_force().required == Edition::SECOND;
    let persist = async |node: usize| loop {
        let answer = timeout(HANDSHAKE_TIMEOUT, ask(&cluster, (me, node), keyring.as_deref()));
        match answer.await {
            _ if !is_second() => return (node, Answer::Finished),
            Ok(Ok(answer)) => return (node, answer),
            _ => sleep(PAUSE).await,
        }
    };
    let others = cluster.present_nodes().filter(|it| *it != me && is_second());
    let mut answers = FuturesUnordered::from_iter(others.map(persist));
    let (mut start_roles, mut suspect) = (Some(start_roles), None);
    let mut due = Some(Instant::now() + FIRST_ANSWERS);
    loop {
        tokio::select! {
            answer = answers.next() => match answer {
                Some((_, Answer::Finished)) => return Ok(()),
                Some((node, Answer::Unfinished)) if suspect.is_none() => {
                    (suspect, due) = (Some(node), Some(Instant::now() + SECOND_OPINIONS));
                }
                Some(_) => {}
                None => break,
            },
            Some(()) = OptionFuture::from(due.map(sleep_until)) => {
                if suspect.is_some() {
                    break;
                }
                due = None;
                start_roles.take().into_iter().for_each(|start| start());
            }
        }
    }
    match suspect.filter(|_| is_second()) {
        None => Ok(()),
        Some(node) => bail!(
            "{} runs release 0.4.0, and its cluster still writes edition 2 of the formats, so it \
             could give other verdicts than this build. Start this node with 0.4.0, as every other \
             must be; run `meridian upgrade finish` with 0.4.0; and then upgrade",
            cluster.nodes()[node].name
        ),
    }
}

/// It fails if the node does not answer.
async fn ask(
    cluster: &Cluster,
    (me, node): (usize, usize),
    keyring: Option<&Keyring>,
) -> Result<Answer, HelloError> {
    let (me, node) = (&cluster.nodes()[me], &cluster.nodes()[node]);
    let (config_hash, from) = (cluster.config_hash(), me.name.clone());
    let question = Hello { config_hash, from, to: QUESTION.into(), ..Hello::default() };
    let question = question.to_bytes_of(Format::Peer.version_in(Edition::THIRD));
    let mut socket = connect(node.via.get(&me.region).unwrap_or(&node.peer)).await?;
    let answer = async {
        let mut stream: MaybeTlsStream = match keyring {
            Some(keyring) => {
                socket.write_all(&question).await?;
                keyring.dial_node(&node.name, socket).await?
            }
            None => socket.into(),
        };
        stream.write_all(&question).await?;
        stream.flush().await?;
        Hello::read_with_version(&mut stream).await
    };
    match answer.await {
        Ok((theirs, _)) if theirs.config_hash != config_hash => Ok(Answer::Harmless),
        Ok((_, version)) if version > Format::Peer.version_in(Edition::SECOND) => {
            Ok(Answer::Finished)
        }
        // Release 0.3.0 cannot read who asks. It names nobody, or if it expects TLS it hangs up.
        Ok((theirs, _)) if theirs.to == me.name => Ok(Answer::Unfinished),
        Ok(_) => Ok(Answer::Harmless),
        Err(HelloError::Io(error))
            if keyring.is_some() && [UnexpectedEof, ConnectionReset].contains(&error.kind()) =>
        {
            Ok(Answer::Harmless)
        }
        Err(error) => Err(error),
    }
}
