//! Routes exchanges to the partitions that hold their entities.
//!
//! A write, a history or a transaction goes whole. An answer about many entities is cut into
//! pieces, so whatever concerns it as a whole, such as its order and its length, is checked here.

use std::collections::BTreeSet;
use std::io;

use meridian_model::codec::encode_into as put;
use meridian_model::query::{KeyFilter, Search};
use meridian_model::{Bucket, Buckets, Position, Selection};

use super::sketch::{Sketch, delivered};
use super::{answers, validity};
use crate::facts::FactWriter;
use crate::findings::{BreachCollector, breach};
use crate::mesh::ShuffleStage;
use crate::rebuild::coverage::admits;
use crate::rebuild::pages::{
    LinkedPage, PageFill, UNSEEN_BYTES, check_length, entity_bytes, hit_bytes, link,
};
use crate::rebuild::transactions::transaction_of;
use crate::record::{
    EntryHead, Frame, FrameHeader, FrameKind, RecordedHistory, RecordedPage, RequestIdRef,
    StateRef, put_frame,
};
use crate::shuffle::{ShuffleFiles, ShuffleWriter};
use crate::{CheckReport, Setup, rules};

pub(crate) struct Partitioner<'a> {
    setup: &'a Setup<'a>,
    sketch: &'a Sketch,
    clock: u16,
    partitions: u16,
    sampled: BTreeSet<u16>,
    writer: ShuffleWriter<'a>,
    facts: FactWriter<'a>,
    report: CheckReport,
}

impl<'a> Partitioner<'a> {
    pub(crate) fn new(
        setup: &'a Setup<'a>,
        sketch: &'a Sketch,
        clock: u16,
        partitions: &'a ShuffleFiles<'a>,
        facts: FactWriter<'a>,
    ) -> Self {
        let (writer, partitions) =
            (ShuffleWriter::new(partitions, ShuffleStage::Partitions), partitions.count());
        let buckets = (0..Bucket::COUNT).map(Bucket).filter(|it| setup.sample.contains(*it));
        let sampled = buckets.map(|bucket| bucket.part(partitions)).collect();
        let report = CheckReport::default();
        Self { setup, sketch, clock, partitions, sampled, writer, facts, report }
    }

    pub(crate) fn route(&mut self, record: &RecordedHistory) -> io::Result<()> {
        let findings = BreachCollector::new();
        for mut frame in record.frames() {
            frame.head.clock = self.clock;
            frame.head.seen = self.sketch.seen.before(frame.head.sent.as_micros());
            answers::check(&frame, &self.sketch.acked, &findings, &mut self.facts);
            self.route_frame(&frame, &findings);
        }
        self.note(findings, record);
        self.writer.health()
    }

    /// Call it once everything has been routed.
    pub(crate) fn check_invalids(&mut self) {
        let (suspects, findings) = (&self.sketch.suspects, BreachCollector::new());
        for mut frame in suspects.invalid.frames() {
            frame.head.seen = self.sketch.seen.before(frame.head.sent.as_micros());
            if !validity::is_deserved(&frame, self.setup) && !suspects.is_reused(&frame) {
                breach!(findings, NeedlessInvalid, [frame.offset], "nothing is wrong with it");
            }
        }
        self.note(findings, &suspects.invalid);
    }

    pub(crate) fn finish(self) -> io::Result<CheckReport> {
        self.writer.finish().and(self.facts.finish()).map(|()| self.report)
    }

    fn note(&mut self, findings: BreachCollector, record: &RecordedHistory) {
        self.report.add(findings.into_report(|offset| record.describe(offset, Some(self.clock))));
    }

    fn partition_of(&self, key: &str) -> u16 {
        Bucket::of(key).part(self.partitions)
    }

    /// The partitions that hold any sampled entity, and overlap these buckets.
    fn sampled_partitions(&self, buckets: Buckets) -> Vec<u16> {
        let overlaps =
            |partition: &u16| Buckets::part(*partition, self.partitions).overlaps(buckets);
        self.sampled.iter().copied().filter(overlaps).collect()
    }

    fn send(&mut self, partition: u16, head: &FrameHeader, body: impl FnOnce(&mut Vec<u8>)) {
        self.writer.add(partition, |block| put_frame(head, block, body));
    }

    fn send_whole(&mut self, partition: u16, frame: &Frame<'_>) {
        self.send(partition, &frame.head, |block| block.extend_from_slice(frame.body.bytes()));
    }

    fn route_frame(&mut self, frame: &Frame<'_>, findings: &BreachCollector) {
        let mut body = frame.body;
        match (frame.head.kind, frame.position()) {
            (FrameKind::GlobalWrite | FrameKind::RegionalWrite, _) => {
                let (_, key): (Option<RequestIdRef<'_>>, &str) = body.take();
                self.sketch.suspects.note(frame);
                self.send_whole(self.partition_of(key), frame);
            }
            (FrameKind::Transact, _) => {
                self.sketch.suspects.note(frame);
                let entities = rules::entities(&transaction_of(frame));
                let partitions =
                    BTreeSet::from_iter(entities.iter().map(|key| self.partition_of(key)));
                partitions.into_iter().for_each(|partition| self.send_whole(partition, frame));
            }
            (FrameKind::Garbled, _) => {
                breach!(findings, GarbledReply, [frame.offset], "it fits another call");
            }
            (_, None) | (FrameKind::Invalid | FrameKind::Search, _) => {}
            (FrameKind::Verify, _) => answers::check_digests(frame, findings),
            (FrameKind::Import, _) => self.send_whole(0, frame),
            (FrameKind::History, _) => {
                let (_, key): (RecordedPage<'_>, &str) = body.take();
                findings.answer(|tally| &mut tally.histories);
                self.send_whole(self.partition_of(key), frame);
            }
            (FrameKind::Read, _) => self.route_read(frame, findings),
            (FrameKind::Scan, _) => self.route_scan(frame, findings),
            (FrameKind::Events, Some(through)) => self.route_delivery(frame, through, findings),
        }
    }

    fn route_read(&mut self, frame: &Frame<'_>, findings: &BreachCollector) {
        let mut body = frame.body;
        if body.bytes().is_empty() {
            return;
        }
        let asked = (0..body.take()).map(|_: usize| body.span::<(&str, Selection)>());
        let asked: Vec<_> = asked.collect();
        let given: Vec<_> = body.spans::<(&str, StateRef<'_>)>().collect();
        findings.answer(|tally| &mut tally.reads);
        if !asked.iter().map(|(it, _)| it.0).eq(given.iter().map(|(it, _)| it.0)) {
            return breach!(findings, WrongRead, [frame.offset], "it is not about what was asked");
        }
        let sampled = asked.iter().zip(&given).filter(|(it, _)| self.setup.sample.holds(it.0.0));
        let mut pairs =
            Vec::from_iter(sampled.map(|(a, b)| (self.partition_of(a.0.0), [a.1, b.1])));
        pairs.sort_by_key(|(partition, _)| *partition);
        for piece in pairs.chunk_by(|a, b| a.0 == b.0) {
            self.send(piece[0].0, &frame.head, |block| {
                put(&piece.len(), block);
                for side in 0..2 {
                    piece.iter().for_each(|(_, pair)| block.extend_from_slice(pair[side]));
                }
            });
        }
    }

    fn route_scan(&mut self, frame: &Frame<'_>, findings: &BreachCollector) {
        let mut body = frame.body;
        let (filter, after, limit, more): (KeyFilter, Option<&str>, u32, bool) = body.take();
        let (mut listed, mut previous, mut filled) = (Vec::new(), after, 0);
        for ((key, state), bytes) in body.spans::<(&str, StateRef<'_>)>() {
            if !state.exists() || Some(key) <= previous || !admits(&filter, key, Bucket::of(key)) {
                let offset = frame.offset;
                breach!(findings, WrongScan, [offset], "{key} does not belong after {previous:?}");
            }
            listed.push((self.partition_of(key), key, bytes));
            filled += entity_bytes(key, &state);
            previous = previous.max(Some(key));
        }
        // The next entity of the shard that was full need not be the first of the next page.
        let next = self.sketch.largest_scanned(frame).max(UNSEEN_BYTES);
        let fill = PageFill { items: listed.len(), bytes: filled + next };
        check_length(frame, fill, limit, more, findings);
        findings.answer(|tally| &mut tally.reads);
        let through = more.then(|| previous.unwrap_or_default());
        listed.retain(|(_, key, _)| self.setup.sample.holds(key));
        listed.sort_unstable();
        for partition in self.sampled_partitions(filter.buckets) {
            let own = listed[listed.partition_point(|it| it.0 < partition)..].iter();
            self.send(partition, &frame.head, |block| {
                put(&(&filter, after, through), block);
                own.take_while(|it| it.0 == partition).for_each(|it| block.extend_from_slice(it.2));
            });
        }
    }

    /// That it lacks nothing is checked in the partitions, which know how far each watch reached.
    fn route_delivery(&mut self, frame: &Frame<'_>, through: Position, findings: &BreachCollector) {
        let (offset, mut body) = (frame.offset, frame.body);
        let (filter, after) = delivered(&mut body, through);
        let (mut previous, mut shown) = (after, Vec::new());
        for (_, entry, writes) in body.entries() {
            let at = entry.position;
            if at <= previous || at > through {
                breach!(findings, WrongEvent, [offset], "{at} does not belong after {previous}");
            }
            let mut is_fit = writes.is_sorted_by(|a, b| a.1.entity < b.1.entity);
            for (_, written) in &writes {
                let bucket = Bucket::of(written.entity);
                is_fit &= admits(&filter, written.entity, bucket);
                shown.push((bucket.part(self.partitions), entry, *written));
            }
            if writes.is_empty() || !is_fit {
                breach!(findings, WrongEvent, [offset], "{at} should have matching writes, by key");
            }
            previous = at;
        }
        findings.answer(|tally| &mut tally.deliveries);
        shown.sort_by_key(|(partition, ..)| *partition);
        for piece in shown.chunk_by(|a, b| a.0 == b.0) {
            self.send(piece[0].0, &frame.head, |block| {
                put(&(&filter, Some(after)), block);
                for (_, entry, written) in piece {
                    put(&(EntryHead { writes: 1, ..*entry }, written), block);
                }
            });
        }
    }

    /// Joins the pages of each search, and sends every sampled partition its hits as one page.
    pub(crate) fn route_searches(&mut self) -> io::Result<()> {
        let (record, findings) = (&self.sketch.searches, BreachCollector::new());
        let pages = link(record.frames().collect());
        let mut followed = vec![false; pages.len()];
        for page in &pages {
            let hits = hits(page);
            let fill = PageFill { items: hits.len(), bytes: hits.into_iter().map(hit_bytes).sum() };
            page.check_shape(fill, &pages, &findings);
            page.previous.into_iter().for_each(|previous| followed[previous] = true);
        }
        for (last, _) in pages.iter().zip(followed).filter(|(_, followed)| !followed) {
            self.route_search(last, &pages, &findings);
        }
        self.note(findings, record);
        self.writer.health()
    }

    fn route_search(
        &mut self,
        last: &LinkedPage<'_>,
        all: &[LinkedPage<'_>],
        findings: &BreachCollector,
    ) {
        let pages = std::iter::successors(Some(last), |page| Some(&all[page.previous?]));
        let first = pages.clone().last().unwrap_or(last);
        let mut hits =
            Vec::from_iter(pages.flat_map(hits).map(|key| (self.partition_of(key), key)));
        hits.sort_unstable();
        for same in hits.chunk_by(|a, b| a == b).filter(|same| same.len() > 1) {
            breach!(findings, RepeatedHit, [last.frame.offset], "it has {} twice", same[0].1);
        }
        hits.dedup();
        hits.retain(|(_, key)| self.setup.sample.holds(key));
        findings.answer(|tally| &mut tally.searches);
        let page = RecordedPage { token: first.page.token, ..last.page };
        let (_, search) = { last.query }.span::<Search>();
        let head = FrameHeader { clock: self.clock, ..first.frame.head.clone() };
        for partition in self.sampled_partitions(Buckets::ALL) {
            let own = hits[hits.partition_point(|it| it.0 < partition)..].iter();
            let own = Vec::from_iter(own.take_while(|it| it.0 == partition).map(|it| it.1));
            self.send(partition, &head, |block| {
                put(&page, block);
                block.extend_from_slice(search);
                put(&own, block);
            });
        }
    }
}

fn hits<'r>(page: &LinkedPage<'r>) -> Vec<&'r str> {
    { page.query }.take::<(Search, _)>().1
}
