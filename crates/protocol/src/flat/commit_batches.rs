//! Cuts a verdict batch into a commit batch for each stripe, by copying slices of its record.

use bytes::Bytes;
use meridian_model::{Bucket, Cluster, RequestId, Stripe, codec};
use smallvec::SmallVec;

use super::cursor::Cursor;
use super::{FlatVerdict, FlatVerdictBatch, Rows};
use crate::records::FoldLayout;
use crate::work::Work;

/// The encodings of one stripe's entries.
#[derive(Clone, Default)]
struct StripeEntries {
    count: usize,
    bytes: Vec<u8>,
}

impl FlatVerdictBatch {
    /// The encoding of each stripe's [`CommitBatch`](crate::records::CommitBatch).
    pub fn commit_batches(&self, cluster: &Cluster) -> Vec<Bytes> {
        Work::VerdictsSplit.count(self.verdicts.len());
        let FoldLayout { after, through, parent, hash, time, runs, .. } = &self.layout;
        let mut buffer = Vec::with_capacity(self.record.len());
        codec::encode_into(&(after, through, parent, hash, time, self.horizon), &mut buffer);
        let common = buffer.len();
        let commit_batch = |(stripe, entries): (Stripe, StripeEntries)| {
            let runs = Rows::from_iter(runs.iter().filter(|run| run.growth.stripe == stripe));
            buffer.truncate(common);
            // A list is encoded as its length, and then its items.
            codec::encode_into(&(&runs[..], entries.count), &mut buffer);
            buffer.extend_from_slice(&entries.bytes);
            codec::encode_into(&(&self.import, self.date), &mut buffer);
            Bytes::copy_from_slice(&buffer)
        };
        cluster.stripes().zip(self.entries(cluster)).map(commit_batch).collect()
    }

    fn entries(&self, cluster: &Cluster) -> Vec<StripeEntries> {
        let mut stripes = vec![StripeEntries::default(); cluster.stripes().len()];
        let typical = 2 * self.record.len() / stripes.len();
        let (mut start, mut writes) = (Vec::with_capacity(256), SmallVec::<[_; 16]>::new());
        for verdict in &self.verdicts {
            writes.clear();
            for write in self.writes(verdict) {
                let stripe = cluster.stripe_of_bucket(Bucket::of_bytes(write.entity));
                writes.push((stripe, write.encoding));
            }
            writes.sort_by_key(|(stripe, _)| *stripe);
            self.start_entry(verdict, &mut start);
            for writes in writes.chunk_by(|a, b| a.0 == b.0) {
                let StripeEntries { count, bytes } = &mut stripes[writes[0].0.index()];
                if *count == 0 {
                    bytes.reserve(typical);
                }
                *count += 1;
                bytes.extend_from_slice(&start);
                codec::encode_into(&writes.len(), bytes);
                writes.iter().for_each(|(_, write)| bytes.extend_from_slice(write));
            }
        }
        stripes
    }

    /// Replaces `start` with the fields of an [`Entry`](meridian_model::Entry) before its writes.
    fn start_entry(&self, verdict: &FlatVerdict, start: &mut Vec<u8>) {
        let key = Cursor(self.encoded_key(verdict));
        let mut rest = key;
        let (client, _) = rest.bytes().zip(rest.decode::<u64>()).expect("a key starts with an id");
        let is_public = client.first() != Some(&(RequestId::GATEWAY_PREFIX as u8));
        start.clear();
        codec::encode_into(&(verdict.position, verdict.origin, is_public), start);
        if is_public {
            start.extend_from_slice(rest.since(key));
        }
    }
}
