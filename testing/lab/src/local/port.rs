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
    /// The address `wanted`, if it is on loopback and is free. Otherwise any port on loopback.
    pub fn reserve(wanted: &str) -> io::Result<Self> {
        let any = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let wanted = wanted.parse().ok().filter(|it: &SocketAddr| it.ip().is_loopback());
        Self::bind(wanted.unwrap_or(any)).or_else(|_| Self::bind(any))
    }

    fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        // Without it, a port that was ours a moment ago is refused for a minute.
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        let address = socket.local_addr()?.as_socket().expect("it is an IP socket");
        Ok(Self { address, _holder: cfg!(target_os = "linux").then_some(socket) })
    }
}
