//! Writes and syncs the shared log.
//!
//! A sync is far cheaper when it changes no metadata. So segments that are no longer needed are
//! used again, and a new file is filled with zeros a stretch ahead of its frames.

use super::format::{self, FOLDER, HEADER_BYTES, SegmentName};
use crate::{Disk, File};
use std::io;
use std::sync::Arc;

const SPARE_SEGMENTS: usize = 4;
/// A new file grows by its own size, up to this much at a time.
const GROWTH_BYTES: u64 = 256 << 10;
pub(super) const SPARE_SUFFIX: &str = ".spare";

/// Work for the [`LogWriter`].
pub struct Job {
    pub(super) start: Option<SegmentName>,
    /// Empty, or with room for its header.
    pub(super) frame: Vec<u8>,
    pub(super) obsolete: Vec<SegmentName>,
}

/// The outcome of a [`Job`].
pub struct Done {
    pub(super) buffer: Vec<u8>,
}

/// Owns the files under `log/`. It blocks, so it belongs on a thread of its own.
pub struct LogWriter {
    disk: Arc<dyn Disk>,
    spares: Vec<String>,
    open: Option<OpenSegment>,
}

struct OpenSegment {
    file: Box<dyn File>,
    salt: u64,
    end: u64,
    file_bytes: u64,
}

impl LogWriter {
    pub(super) fn new(disk: Arc<dyn Disk>, spares: Vec<String>) -> Self {
        Self { disk, spares, open: None }
    }

    /// Writes and syncs. After an error the node must stop: a failed sync may have dropped data
    /// that a later one would not report.
    pub fn run(&mut self, mut job: Job) -> io::Result<Done> {
        if let Some(name) = job.start {
            self.open = Some(self.start_segment(name)?);
        }
        if !job.frame.is_empty() {
            self.open.as_mut().expect("the first job starts a segment").append(&mut job.frame)?;
        }
        if job.start.is_some() {
            self.disk.sync_folder(FOLDER)?;
        }
        for name in job.obsolete {
            self.retire(name)?;
        }
        Ok(Done { buffer: job.frame })
    }

    fn start_segment(&mut self, name: SegmentName) -> io::Result<OpenSegment> {
        if let Some(spare) = self.spares.pop() {
            self.disk.rename(&spare, &name.path())?;
        }
        let file = self.disk.create(&name.path())?;
        file.write_at(&format::header(), 0)?;
        Ok(OpenSegment {
            salt: name.salt,
            end: HEADER_BYTES as u64,
            file_bytes: file.size()?,
            file,
        })
    }

    /// Needs no sync: a segment that comes back after a crash holds only what was superseded.
    fn retire(&mut self, name: SegmentName) -> io::Result<()> {
        if self.spares.len() >= SPARE_SEGMENTS {
            return self.disk.remove(&name.path());
        }
        let spare = format!("{}{SPARE_SUFFIX}", name.path());
        self.disk.rename(&name.path(), &spare)?;
        self.spares.push(spare);
        Ok(())
    }
}

impl OpenSegment {
    fn append(&mut self, frame: &mut Vec<u8>) -> io::Result<()> {
        format::seal_frame(frame, self.salt);
        let end = self.end + frame.len() as u64;
        if end > self.file_bytes {
            let growth = end.min(GROWTH_BYTES);
            frame.resize(frame.len() + growth as usize, 0);
            self.file_bytes = end + growth;
        }
        self.file.write_at(frame, self.end)?;
        self.end = end;
        self.file.sync()
    }
}
