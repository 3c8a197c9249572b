//! What an engine on disk is told when it is opened.

#[derive(Clone, Copy, Debug)]
pub struct EngineTuning {
    /// About how much is written between one save and the next.
    pub save_bytes: usize,
    /// Its files are about this large, before they are compressed.
    pub table_bytes: usize,
    /// The keys that start with this byte or a greater one are *rising*: each is written once, beyond
    /// all that are saved, and they go from the front. It compresses them and never merges them.
    pub rising_from: u8,
}

impl EngineTuning {
    pub(super) fn is_rising(&self, key: &[u8]) -> bool {
        key.first() >= Some(&self.rising_from)
    }

    /// Makes everything that is rare happen often.
    #[cfg(test)]
    pub(super) fn tiny() -> Self {
        let rising_from = super::RESERVED;
        Self { save_bytes: 8 << 10, table_bytes: 4 << 10, rising_from }
    }
}
