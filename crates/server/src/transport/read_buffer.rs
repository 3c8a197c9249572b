//! The buffer that one connection's frames are read into.
//!
//! A small buffer is not accounted for. A large frame first waits for its size from a pool that all
//! connections share, which bounds their total. A buffer that has grown is kept for the next frame,
//! but only while half the pool is free.

use std::sync::Arc;

use bytes::BytesMut;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::frame;

pub(super) const FREE_BYTES: usize = 64 << 10;
/// A buffer that one large frame grew past this is always given back.
const KEPT_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub(super) struct BufferPool {
    bytes: Arc<Semaphore>,
    half: usize,
}

impl BufferPool {
    pub(super) fn new(bytes: usize) -> Self {
        Self { bytes: Arc::new(Semaphore::new(bytes)), half: bytes / 2 }
    }
}

#[derive(Default)]
pub(super) struct ReadBuffer {
    pub(super) buffer: BytesMut,
    /// The size that the buffer may grow to, and what that was charged.
    permit: Option<(usize, OwnedSemaphorePermit)>,
}

impl ReadBuffer {
    /// Waits until the frame that has begun to arrive may be read. Memory is still taken only as
    /// bytes arrive, whatever length a frame claims.
    pub(super) async fn make_room(&mut self, pool: &BufferPool) {
        let wanted = frame::size(&self.buffer).filter(|size| *size > FREE_BYTES);
        let is_unfit = |(granted, _): &mut (usize, _)| match wanted {
            Some(wanted) => wanted > *granted,
            None => *granted > KEPT_BYTES || pool.bytes.available_permits() < pool.half,
        };
        if self.permit.take_if(is_unfit).is_some() {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        if let (Some(wanted), None) = (wanted, &self.permit) {
            let granted = wanted.next_power_of_two();
            // Kept buffers may hold the other half for ever.
            let charge = Arc::clone(&pool.bytes).acquire_many_owned(granted.min(pool.half) as u32);
            self.permit = Some((granted, charge.await.expect("the pool is never closed")));
        }
        self.buffer.reserve(FREE_BYTES);
    }
}
