//! Finds out whether the node's own disk hangs.
//!
//! Ingest and commits never wait for that disk. Queries may, so the edges send them to other nodes meanwhile.

use parking_lot::Mutex;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

const REST: Duration = Duration::from_secs(2);
const HUNG_AFTER: Duration = Duration::from_secs(6);

/// Holds when the write that is under way began.
#[derive(Clone, Default)]
pub(crate) struct DiskWatch(Arc<Mutex<Option<Instant>>>);

impl DiskWatch {
    /// Its thread ends when the last clone is dropped.
    pub fn start(folder: PathBuf) -> Self {
        let watch = Self::default();
        let shared = Arc::downgrade(&watch.0);
        let keep_trying = move || {
            while let Some(began) = shared.upgrade() {
                *began.lock() = Some(Instant::now());
                // A disk that fails at once holds up nothing.
                drop(write_and_sync(&folder));
                *began.lock() = None;
                drop(began);
                std::thread::sleep(REST);
            }
        };
        let thread = std::thread::Builder::new().name("disk-watch".into()).spawn(keep_trying);
        thread.expect("a thread starts");
        watch
    }

    pub fn is_hung(&self) -> bool {
        self.0.lock().is_some_and(|began| began.elapsed() >= HUNG_AFTER)
    }
}

fn write_and_sync(folder: &Path) -> std::io::Result<()> {
    let file = tempfile::tempfile_in(folder)?;
    file.write_all_at(&[0], 0)?;
    file.sync_data()
}
