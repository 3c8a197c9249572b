//! Upgrades an HTTP/1.1 connection to a session, and hands it to the gateway's [table](super::table).

use std::convert::Infallible;
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, UPGRADE};
use axum::response::IntoResponse;
use axum::{BoxError, Extension};
use bytes::Bytes;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::upgrade::downcast;
use meridian_api::frames::PROTOCOL;
use meridian_api::trust::NonblockingStream;
use meridian_model::api::Error;
use tokio::sync::oneshot;

use crate::front::bridge::FrontEnd;
use crate::front::net::pacing::{HolderId, PacedSocket};
use crate::front::wire::errors::HttpError;

/// A connection on its way to the table.
pub(crate) struct NewSession {
    pub(super) front: Arc<FrontEnd>,
    pub(super) tenant: HolderId,
    pub(super) stream: NonblockingStream,
    /// What was read along with the request to upgrade.
    pub(super) early_input: Bytes,
    pub(super) connection: oneshot::Sender<Infallible>,
}

/// Left in the response's extensions, for the task that owns the connection.
#[derive(Clone)]
pub(crate) struct Upgrade {
    front: Arc<FrontEnd>,
    connection: OnUpgrade,
}

pub(crate) async fn accept(
    State(front): State<Arc<FrontEnd>>,
    mut request: Request,
) -> Result<impl IntoResponse, HttpError> {
    let wanted = request.headers().get(UPGRADE).is_some_and(|protocol| protocol == PROTOCOL);
    let connection = (request.extensions_mut().remove().filter(|_| wanted))
        .ok_or_else(|| Error::invalid(format!("use HTTP/1.1, with `Upgrade: {PROTOCOL}`")))?;
    // An idle gateway answers pings soonest, so clients that hedge would move to this one.
    if let Some(refusal) = front.service.draining() {
        return Err(refusal.into());
    }
    let front = front.for_caller(request.extensions());
    let headers = [(CONNECTION, "upgrade"), (UPGRADE, PROTOCOL)];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers, Extension(Upgrade { front, connection })))
}

impl Upgrade {
    /// Returns when the session has ended. Dropping it disconnects the client.
    pub(crate) async fn run(self) -> Result<(), BoxError> {
        let (connection, ended) = oneshot::channel();
        let _socket = {
            let parts = downcast::<TokioIo<PacedSocket>>(self.connection.await?);
            let parts = parts.map_err(|_| "the connection is not one of ours")?;
            let (tenant, stream) = parts.io.into_inner().into_unpaced()?;
            let socket = ShutdownOnDrop(Arc::clone(stream.socket()));
            let (front, early_input) = (Arc::clone(&self.front), parts.read_buf);
            (self.front.sessions)(NewSession { front, tenant, stream, early_input, connection });
            socket
        };
        let Err(_) = ended.await;
        Ok(())
    }
}

/// The table sees that the socket has been shut down, and removes its row.
struct ShutdownOnDrop(Arc<TcpStream>);

impl Drop for ShutdownOnDrop {
    fn drop(&mut self) {
        // The client may have reset it already.
        let _ = self.0.shutdown(Shutdown::Both);
    }
}
