//! What a node tells its operator, and takes from them, as JSON on its API port.

use meridian_model::{ClusterId, Peer};
use meridian_protocol::Order;
use meridian_protocol::status::Status;
use meridian_trust::KeyringStatus;
use serde::{Deserialize, Serialize};

use crate::{DiskStatus, Usage};

/// `GET` gives a [`NodeStatus`].
pub const STATUS_PATH: &str = "/admin/status";
/// `POST` takes an [`OrderRequest`].
pub const ORDER_PATH: &str = "/admin/order";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub cluster: ClusterId,
    #[serde(flatten)]
    pub usage: Usage,
    pub disk: DiskStatus,
    /// In a secured cluster.
    pub secrets: Option<KeyringStatus>,
    pub roles: Vec<RoleStatus>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoleStatus {
    pub peer: Peer,
    /// `None` while it opens its disk, or is too busy to say.
    pub status: Option<Status>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderRequest {
    /// So that an order sent to a stale address cannot land in another cluster.
    pub cluster: ClusterId,
    pub to: Peer,
    pub order: Order,
}
