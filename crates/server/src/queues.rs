//! The limits of a node's queues, which `resources` sets.

#[derive(Clone, Copy, Debug)]
pub(crate) struct QueueLimits {
    /// The bytes in each role's inbox. The role may be working through as many more.
    pub(crate) inbox: usize,
    /// The bytes that wait on all links, and in all half-read frames.
    pub(crate) sending: usize,
    pub(crate) receiving: usize,
    /// The bytes of the calls in the front, and again of those in the gateway.
    pub(crate) calls: usize,
    /// Connections to the port for clients.
    pub(crate) clients: usize,
    /// And to the port for nodes, from strangers.
    pub(crate) handshakes: usize,
}
