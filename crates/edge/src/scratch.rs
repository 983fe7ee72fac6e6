//! Scratch files for a large upgrade or write. They lie in a folder that no checkpoint names, so the next
//! start removes any that a crash has left.

use crate::checked::Checked;
use crate::env::Env;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{io, sync::Arc};
use tidewater_engine::{Scratch, ScratchFile};
use tidewater_model::GroupId;
use tidewater_replication::{Disk, File};

pub struct ScratchFolder {
    shared: Arc<Shared>,
    is_wanted: Box<dyn Fn() -> bool + Send + Sync>,
}

struct Shared {
    disk: Arc<dyn Disk>,
    prefix: String,
    /// The files leave this much of the disk free, so that they never cost others their writes.
    spare_bytes: u64,
    files: AtomicU64,
    written_bytes: AtomicU64,
}

impl ScratchFolder {
    pub fn new(
        env: &mut Env,
        group: GroupId,
        is_wanted: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let shared = Shared {
            disk: env.disk.clone(),
            prefix: format!("groups/{group}/scratch/{}", env.next_serial()),
            spare_bytes: 2 * env.config.disk_reserve_bytes,
            files: AtomicU64::new(0),
            written_bytes: AtomicU64::new(0),
        };
        Self { shared: shared.into(), is_wanted: Box::new(is_wanted) }
    }
}

impl Scratch for ScratchFolder {
    fn file(&self) -> io::Result<Box<dyn ScratchFile>> {
        let shared = self.shared.clone();
        let path = format!("{}-{}", shared.prefix, shared.files.fetch_add(1, Relaxed));
        Ok(Box::new(Checked::new(Lent { file: shared.disk.create(&path)?, path, shared })))
    }

    fn is_wanted(&self) -> bool {
        (self.is_wanted)()
    }
}

struct Lent {
    file: Box<dyn File>,
    path: String,
    shared: Arc<Shared>,
}

impl ScratchFile for Lent {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let is_whole = self.file.read_at(buffer, offset)? == buffer.len();
        is_whole.then_some(()).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let Shared { disk, spare_bytes, written_bytes, .. } = &*self.shared;
        let (length, step) = (bytes.len() as u64, (spare_bytes / 64).max(1));
        let before = written_bytes.fetch_add(length, Relaxed);
        if before / step != (before + length) / step && disk.free_bytes()? < spare_bytes + length {
            return Err(io::Error::other("the disk is too full for them"));
        }
        self.file.write_at(bytes, offset)
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if let Err(error) = self.shared.disk.remove(&self.path) {
            tracing::warn!(%error, "a scratch file stays on the disk until the next start");
        }
    }
}
