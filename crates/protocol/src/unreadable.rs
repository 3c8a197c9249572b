//! The panic for a record that does not decode.
//!
//! Disks and connections checksum records, so only a faulty or hostile node can have made one. It says
//! nothing against the rest of this process, so a host may catch this panic, and no other.

/// The panic's payload.
#[derive(Debug)]
pub struct UnreadableRecord;

pub trait OrUnreadable<T>: IntoIterator<Item = T> + Sized {
    /// # Panics
    /// With [`UnreadableRecord`], if nothing was decoded.
    #[track_caller]
    fn or_unreadable(self) -> T {
        let Some(decoded) = self.into_iter().next() else {
            std::panic::panic_any(UnreadableRecord)
        };
        decoded
    }
}

impl<T> OrUnreadable<T> for Option<T> {}
impl<T, E> OrUnreadable<T> for Result<T, E> {}
