//! A dialler that the other end has never heard of sends it the configuration.
//!
//! A node may have been away while every node that it knew was replaced, and could learn in no other way.

use std::io;

use meridian_api::trust::MaybeTlsStream;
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

/// The agent adopts it only if it is sound, and later than its own.
pub(super) async fn receive(stream: &mut MaybeTlsStream, node: &LocalNode) -> io::Result<()> {
    let (length, mut json) = (stream.read_u32_le().await?.min(MAX_BYTES), Vec::new());
    stream.take(length.into()).read_to_end(&mut json).await?;
    let message = NodeMessage::Configuration(serde_json::from_slice(&json)?);
    node.deliver_to_agent(node.me, message, json.len());
    Ok(())
}
