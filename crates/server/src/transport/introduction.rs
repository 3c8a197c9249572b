//! A dialler that the other end has never heard of sends it the configuration.
//!
//! A node may have been away while every node that it knew was replaced, and could learn in no other way.

use std::io;

use meridian_api::trust::MaybeTlsStream;
use meridian_model::cluster::Configuration;
use meridian_steward::NodeMessage;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::local_node::LocalNode;

/// Several times the configuration of a thousand nodes.
const MAX_BYTES: u32 = 4 << 20;

pub(super) async fn send(stream: &mut MaybeTlsStream, node: &LocalNode) -> io::Result<()> {
    let configuration = node.cluster().encode();
    stream.write_u32_le(configuration.len() as u32).await?;
    stream.write_all(&configuration).await?;
    stream.flush().await
}

/// The agent judges it as it would one from a node that it knows.
pub(super) async fn receive(
    stream: &mut MaybeTlsStream,
    dialler: &str,
    node: &LocalNode,
) -> io::Result<()> {
    let (length, mut json) = (stream.read_u32_le().await?.min(MAX_BYTES), Vec::new());
    stream.take(length.into()).read_to_end(&mut json).await?;
    let theirs: Box<Configuration> = serde_json::from_slice(&json)?;
    let from = theirs.file.nodes.iter().position(|it| it.name == dialler);
    if let Some(from) = from.filter(|from| *from != node.me) {
        node.deliver_to_agent(from, NodeMessage::Configuration(theirs), json.len());
    }
    Ok(())
}
