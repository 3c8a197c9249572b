//! Keeps this build out of a cluster that runs release 0.4.0 and still writes edition 2.
//!
//! Under that edition this build gives the verdicts of 0.3.0, and 0.4.0 gives others. The two releases
//! say the same in their hellos, so each node is asked once whether it can read a hello of edition 3.

use std::io::ErrorKind::{ConnectionReset, UnexpectedEof};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use meridian_api::dial::connect;
use meridian_api::trust::{Keyring, MaybeTlsStream};
use meridian_model::{Cluster, Edition, Editions, Format};
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use super::dial::HANDSHAKE_TIMEOUT;
use super::hello::{Hello, HelloError};

/// Whom the question is for. No node has this name, so none takes the connection for a link. One of
/// this build answers to the same name. Earlier ones log it.
pub(super) const QUESTION: &str = "(none: a newer node asks which release this is)";
const PAUSE: Duration = Duration::from_millis(500);

/// Fails if any other node runs 0.4.0 under edition 2. It ends once each has answered, or the edition
/// is no longer 2.
pub(crate) async fn rule_out(
    cluster: Arc<Cluster>,
    me: usize,
    keyring: Option<Arc<Keyring>>,
    has_asked_all: impl FnOnce(),
) -> Result<()> {
    let (mut silent, mut has_asked_all) =
        (Vec::from_iter(cluster.present_nodes().filter(|it| *it != me)), Some(has_asked_all));
    while !silent.is_empty() && Editions::in_force().required == Edition::SECOND {
        let check = async |node: usize| {
            let answer = timeout(HANDSHAKE_TIMEOUT, ask(&cluster, (me, node), keyring.as_deref()));
            let is_unfinished = answer.await.ok().and_then(Result::ok);
            ensure!(
                is_unfinished != Some(true),
                "{} runs release 0.4.0, and its cluster still writes edition 2 of the formats, so \
                 it could give other verdicts than this build. Start this node with 0.4.0, as \
                 every other must be; run `meridian upgrade finish` with 0.4.0; and then upgrade",
                cluster.nodes()[node].name
            );
            Ok(is_unfinished.is_none().then_some(node))
        };
        silent = try_join_all(silent.into_iter().map(check)).await?.into_iter().flatten().collect();
        has_asked_all.take().into_iter().for_each(|tell| tell());
        sleep(PAUSE).await;
    }
    Ok(())
}

/// Whether the node runs 0.4.0 under edition 2. It fails if the node does not answer.
async fn ask(
    cluster: &Cluster,
    (me, node): (usize, usize),
    keyring: Option<&Keyring>,
) -> Result<bool, HelloError> {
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
        // Release 0.3.0 cannot read who asks. It names nobody, or if it expects TLS it hangs up.
        Ok((theirs, version)) => Ok((theirs.config_hash, &theirs.to) == (config_hash, &me.name)
            && version == Format::Peer.version_in(Edition::SECOND)),
        Err(HelloError::Io(error))
            if keyring.is_some() && [UnexpectedEof, ConnectionReset].contains(&error.kind()) =>
        {
            Ok(false)
        }
        Err(error) => Err(error),
    }
}
