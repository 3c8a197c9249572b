//! The settings of the LSM tree.

#[derive(Clone, Copy, Debug)]
pub struct EngineTuning {
    /// Roughly the size of a memtable at a save.
    pub save_bytes: usize,
    /// The target size of an SST, before compression.
    pub table_bytes: usize,
    /// Keys that start with this byte or a greater one are *append-only*: each is written once,
    /// after all saved keys, and they expire from the front. They are compressed and never
    /// compacted.
    pub append_only_from: u8,
}

impl EngineTuning {
    pub(super) fn is_append_only(&self, key: &[u8]) -> bool {
        key.first() >= Some(&self.append_only_from)
    }

    /// Makes rare events common.
    #[cfg(test)]
    pub(super) fn tiny() -> Self {
        let append_only_from = super::RESERVED;
        Self { save_bytes: 8 << 10, table_bytes: 4 << 10, append_only_from }
    }
}
