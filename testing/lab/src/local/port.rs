//! Loopback ports that stay ours while the node that listens on them is down.
//!
//! Linux lets a listener share a port with a socket that is bound but not listening, and gives
//! that port to nobody who asks for "any". So a restart never finds its port taken, by another
//! cluster or by some outgoing connection. Elsewhere a port is only known to have been free.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use socket2::{Domain, Socket, Type};

pub struct Port {
    pub address: SocketAddr,
    _holder: Option<Socket>,
}

impl Port {
    /// The port of `wanted` if that is an address and is free, and otherwise any.
    pub fn reserve(wanted: &str) -> io::Result<Self> {
        let wanted = wanted.parse().map_or(0, |address: SocketAddr| address.port());
        Self::bind(wanted).or_else(|_| Self::bind(0))
    }

    fn bind(port: u16) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        // Without it, a port that was ours a moment ago is refused for a minute.
        socket.set_reuse_address(true)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())?;
        let address = socket.local_addr()?.as_socket().expect("it is an IP socket");
        Ok(Self { address, _holder: cfg!(target_os = "linux").then_some(socket) })
    }
}
