//! Where a store under test keeps its data.

use std::sync::Arc;

use meridian_stores::{Medium, MemoryDisk, Store, StoreError, StoreSpec};
use tempfile::TempDir;

pub(crate) enum StoreDisk {
    Memory(MemoryDisk),
    Folder(TempDir),
}

impl StoreDisk {
    pub(crate) fn fallible() -> Self {
        Self::Memory(MemoryDisk::default())
    }

    pub(crate) fn real() -> Self {
        Self::Folder(TempDir::new().expect("a temporary folder"))
    }

    pub(crate) fn open(&self, spec: &StoreSpec) -> Result<Arc<dyn Store>, StoreError> {
        match self {
            Self::Memory(disk) => meridian_stores::open(spec, Medium::Memory(disk)),
            Self::Folder(folder) => meridian_stores::open(spec, Medium::Folder(folder.path())),
        }
    }

    pub(crate) fn fail_after(&self, steps: u64) {
        self.memory().fail_after(steps);
    }

    pub(crate) fn repair(&self) {
        self.memory().repair();
    }

    pub(crate) fn copy(&self) -> Self {
        Self::Memory(self.memory().copy())
    }

    fn memory(&self) -> &MemoryDisk {
        let Self::Memory(disk) = self else { panic!("a real disk cannot be told to fail") };
        disk
    }
}
