//! How a link authenticates: not at all, or with TLS and a token.

use meridian_api::trust::{ClientTls, MaybeTlsStream, claimed_holder};
use meridian_model::api::{Code, Error};
use meridian_model::{Credentials, Key, Token};
use tokio::net::TcpStream;

#[derive(Clone, Debug)]
pub(crate) enum Access {
    Plain,
    Secured(ClientTls, Token),
    /// Every call fails with this, and nothing is sent.
    Unusable(Box<Error>),
}

impl Access {
    pub(crate) fn with(Credentials { roots, token }: &Credentials) -> Self {
        match ClientTls::new(roots) {
            Ok(tls) => Self::Secured(tls, token.clone()),
            Err(error) => Self::unusable(format!("the cluster's ca.pem is unusable: {error}")),
        }
    }

    pub(crate) fn missing_credentials() -> Self {
        Self::unusable("the cluster is secured, and this client has no credentials".into())
    }

    fn unusable(why: String) -> Self {
        Self::Unusable(Box::new(Error::new(Code::Unauthenticated, why)))
    }

    pub(crate) async fn open(
        &self,
        address: &str,
        socket: TcpStream,
    ) -> std::io::Result<MaybeTlsStream> {
        match self {
            Self::Plain => Ok(socket.into()),
            Self::Secured(tls, _) => tls.secure(address, socket).await,
            Self::Unusable(error) => Err(std::io::Error::other(error.clone())),
        }
    }

    pub(crate) fn token(&self) -> Option<Token> {
        let Self::Secured(_, token) = self else { return None };
        Some(token.clone())
    }

    pub(crate) fn holder(&self) -> Option<Key> {
        let Self::Secured(_, token) = self else { return None };
        claimed_holder(token)
    }

    /// The `Authorization` line of the upgrade request, if there is a token.
    pub(crate) fn header(&self) -> String {
        match self {
            Self::Secured(_, token) => format!("Authorization: Bearer {}\r\n", token.reveal()),
            Self::Plain | Self::Unusable(_) => String::new(),
        }
    }
}
