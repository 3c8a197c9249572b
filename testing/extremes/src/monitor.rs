//! Watches the nodes' processes from outside, through Linux's `/proc`.
//!
//! It also keeps what is needed to tell a stall from a busy machine: how long each thread ran, how
//! long it waited for a core, and how long a sync of one byte took. That explains a failure, and
//! never excuses one.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

const SAMPLE_EVERY: Duration = Duration::from_millis(50);
const SAMPLES_KEPT: usize = 200;

/// A thread's node, id and name.
type ThreadId = (usize, String, String);

#[derive(Default)]
struct Samples {
    /// For each thread: the time that it had run, and had been ready to.
    threads: VecDeque<(Instant, BTreeMap<ThreadId, [Duration; 2]>)>,
    /// When each of the control's syncs ended, and how long it took.
    syncs: VecDeque<(Instant, Duration)>,
    disk_bytes: u64,
}

pub(crate) struct ProcessMonitor {
    /// Each node's name and process.
    nodes: Vec<(String, u32)>,
    samples: Arc<Mutex<Samples>>,
}

impl ProcessMonitor {
    /// Its threads end soon after it is dropped.
    pub(crate) fn start(nodes: Vec<(String, u32)>, dir: &Path) -> std::io::Result<Self> {
        let samples = Arc::new(Mutex::new(Samples::default()));
        let processes: Vec<u32> = nodes.iter().map(|(_, process)| *process).collect();
        repeat(Arc::downgrade(&samples), move |samples| {
            let threads = processes.iter().enumerate().flat_map(|(node, it)| threads_of(node, *it));
            let sample = (Instant::now(), threads.collect());
            push(&mut samples.lock().unwrap().threads, sample);
        });
        let (control, dir) = (File::create(dir.join("control"))?, PathBuf::from(dir));
        repeat(Arc::downgrade(&samples), move |samples| {
            let began = Instant::now();
            let _ = control.write_at(&[0], 0).and_then(|_| control.sync_data());
            let (sync, disk_bytes) = ((Instant::now(), began.elapsed()), bytes_in(&dir));
            let mut samples = samples.lock().unwrap();
            push(&mut samples.syncs, sync);
            samples.disk_bytes = disk_bytes;
        });
        Ok(Self { nodes, samples })
    }

    pub(crate) fn name(&self, node: usize) -> &str {
        &self.nodes[node].0
    }

    /// Each node's resident memory.
    pub(crate) fn memory(&self) -> Vec<u64> {
        self.field("VmRSS:")
    }

    /// The most that each has had since [`ProcessMonitor::forget_peaks`]. The kernel misses no
    /// moment.
    pub(crate) fn peaks(&self) -> Vec<u64> {
        self.field("VmHWM:")
    }

    pub(crate) fn forget_peaks(&self) -> std::io::Result<()> {
        self.nodes.iter().try_for_each(|(_, it)| fs::write(format!("/proc/{it}/clear_refs"), "5"))
    }

    pub(crate) fn disk_bytes(&self) -> u64 {
        self.samples.lock().unwrap().disk_bytes
    }

    /// What the machine did from then until now, or in the last second if that is longer.
    pub(crate) fn explain(&self, since: Instant) -> String {
        let since = since.min(Instant::now() - Duration::from_secs(1));
        let Samples { threads, syncs, .. } = &*self.samples.lock().unwrap();
        let first = threads.iter().rfind(|(at, _)| *at <= since).or(threads.front());
        let (Some((began, before)), Some((ended, after))) = (first, threads.back()) else {
            return String::new();
        };
        let most = |which: usize| {
            let spent = after.iter().map(|(thread, now)| {
                let then = before.get(thread).map_or(Duration::ZERO, |then| then[which]);
                (now[which].saturating_sub(then), self.name(thread.0), &thread.2)
            });
            spent
                .max()
                .map_or(String::new(), |(time, node, name)| format!("{time:.2?} ({node}, {name})"))
        };
        let sync = syncs.iter().filter(|(at, _)| *at >= since).map(|(_, took)| *took).max();
        let sync = sync.map_or("did not end".into(), |took| format!("took {took:.2?}"));
        format!(
            "In the last {:.2?}, the busiest thread ran for {}, the longest that one waited for a core \
             was {}, and the slowest sync of a control file {sync}.",
            *ended - *began,
            most(0),
            most(1),
        )
    }

    fn field(&self, name: &str) -> Vec<u64> {
        let bytes = |process: u32| {
            let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
            let kib = status.split_once(name)?.1.split_whitespace().next()?;
            Some(kib.parse::<u64>().ok()? << 10)
        };
        self.nodes.iter().map(|(_, process)| bytes(*process).unwrap_or(0)).collect()
    }
}

fn repeat(samples: Weak<Mutex<Samples>>, take: impl Fn(&Mutex<Samples>) + Send + 'static) {
    std::thread::spawn(move || {
        while let Some(samples) = samples.upgrade() {
            take(&samples);
            std::thread::sleep(SAMPLE_EVERY);
        }
    });
}

fn push<T>(samples: &mut VecDeque<T>, sample: T) {
    samples.push_back(sample);
    samples.drain(..samples.len().saturating_sub(SAMPLES_KEPT));
}

fn threads_of(node: usize, process: u32) -> impl Iterator<Item = (ThreadId, [Duration; 2])> {
    let tasks = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    tasks.filter_map(move |task| {
        let read = |file| fs::read_to_string(task.path().join(file)).ok();
        let (times, name) = (read("schedstat")?, read("comm")?.trim().to_owned());
        let mut times = times.split(' ').flat_map(str::parse).map(Duration::from_nanos);
        Some(((node, task.file_name().into_string().ok()?, name), [times.next()?, times.next()?]))
    })
}

fn bytes_in(dir: &Path) -> u64 {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let bytes = entries.map(|entry| match entry.metadata() {
        Ok(it) if it.is_dir() => bytes_in(&entry.path()),
        Ok(it) => it.blocks() * 512,
        Err(_) => 0,
    });
    bytes.sum()
}
