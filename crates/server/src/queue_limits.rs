//! The limits of a node's queues, which `resources` sets.

#[derive(Clone, Copy, Debug)]
pub(crate) struct QueueLimits {
    /// The bytes in each role's inbox. The role may be working through as many more.
    pub(crate) inbox: usize,
    /// The bytes queued on all outbound links, and the bytes of all partly received frames.
    pub(crate) sending: usize,
    pub(crate) receiving: usize,
    /// The bytes of the calls in the front end. The gateway role has as many again, for what they fetch.
    pub(crate) calls: usize,
    /// Connections to the port for clients.
    pub(crate) clients: usize,
    /// The bytes that their HTTP/2 streams may take besides.
    pub(crate) streams: usize,
    /// Connections to the port for nodes that have yet to identify themselves.
    pub(crate) handshakes: usize,
}
