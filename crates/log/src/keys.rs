//! The key hashes of a stripe's latest writes, on their way into a block.
//!
//! Certifiers filter on them to avoid most screen requests. Losing them costs only those requests.
//! But a certifier trusts the hashes that it gets, so **they always cover a suffix of the writes,
//! with no gap.**

use meridian_model::KeyHash;

/// A block with more writes than this from one stripe is part of a backlog, and carries no hashes.
const MAX_KEYS: usize = 16_384;

#[derive(Clone, Debug, Default)]
pub(crate) struct RecentKeys(Vec<KeyHash>);

impl RecentKeys {
    /// The stripe has grown by so many `writes`, and its very last writes have these `keys`.
    pub(crate) fn extend(&mut self, writes: u64, keys: &[KeyHash]) {
        let new = &keys[keys.len().saturating_sub(writes as usize)..];
        if (new.len() as u64) < writes || self.0.len() + new.len() > MAX_KEYS {
            self.0.clear();
        }
        self.0.extend(&new[new.len().saturating_sub(MAX_KEYS)..]);
    }

    pub(crate) fn take(&mut self) -> Vec<KeyHash> {
        std::mem::take(&mut self.0)
    }

    /// The hashes of exactly the last `writes` writes, or none if any is missing.
    pub(crate) fn take_last(&mut self, writes: u64) -> Vec<KeyHash> {
        let mut keys = self.take();
        keys.len().checked_sub(writes as usize).map(|old| keys.split_off(old)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(offsets: std::ops::Range<u64>) -> Vec<KeyHash> {
        offsets.map(|offset| KeyHash::of(&offset.to_le_bytes())).collect()
    }

    #[test]
    fn a_repeat_is_left_out_and_a_gap_loses_all_before_it() {
        let mut recent = RecentKeys::default();
        recent.extend(3, &keys(0..3));
        recent.extend(2, &keys(1..5));
        assert_eq!(recent.clone().take_last(5), keys(0..5));
        assert_eq!(recent.clone().take_last(2), keys(3..5));

        recent.extend(4, &keys(6..9));
        assert_eq!(recent.clone().take_last(3), keys(6..9));
        assert_eq!(recent.take_last(4), []);
    }
}
