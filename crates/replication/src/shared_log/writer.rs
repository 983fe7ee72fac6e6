//! Writes and syncs the shared log.
//!
//! A sync is far cheaper when it changes no metadata. So segments that are no longer needed are
//! used again, and a new file is filled with zeros a stretch ahead of its frames.

use super::ballast::Ballast;
use super::format::{self, FOLDER, HEADER_BYTES, SegmentName};
use crate::disk::damage;
use crate::{Disk, File};
use std::io;
use std::sync::Arc;
use tidewater_model::planted::planted;

/// As many as one checkpoint frees. Deleting that many would keep the next sync waiting.
const SPARE_SEGMENTS: usize = 24;
/// On a full disk, the log goes on in these.
const LAST_SPARE_SEGMENTS: usize = 2;
/// A new file grows by its own size, up to this much at a time.
const GROWTH_BYTES: u64 = 256 << 10;
const BLOCK_BYTES: u64 = 4096;
pub(super) const SPARE_SUFFIX: &str = ".spare";

/// Work for the [`LogWriter`].
pub struct Job {
    pub(super) start: Option<SegmentName>,
    /// Empty, or with room for its header.
    pub(super) frame: Vec<u8>,
    pub(super) obsolete: Vec<SegmentName>,
    /// No file that has held a segment with a lower number is used again.
    pub(super) condemned_below: u64,
    /// How many spare segments the disk has room for.
    pub(super) room_for_spares: usize,
}

/// The outcome of a [`Job`]: its buffer to use again, or the job itself if the disk was full.
pub struct Done {
    pub(super) outcome: Result<Vec<u8>, Job>,
    /// The disk is full, and the log is living on its ballast.
    pub(crate) is_short: bool,
}

/// Owns the files under `log/`. It blocks, so it belongs on a thread of its own.
pub struct LogWriter {
    disk: Arc<dyn Disk>,
    spares: Vec<String>,
    /// Segments that the disk could not read all of, whose files are never used again.
    unsound: Vec<SegmentName>,
    open: Option<OpenSegment>,
    ballast: Ballast,
    condemned_below: u64,
}

struct OpenSegment {
    file: Box<dyn File>,
    salt: u64,
    end: u64,
    file_bytes: u64,
    /// Its name is not synced yet.
    is_new: bool,
}

impl LogWriter {
    pub(super) fn new(disk: Arc<dyn Disk>, spares: Vec<String>, unsound: Vec<SegmentName>) -> Self {
        Self { disk, spares, unsound, open: None, ballast: Ballast::new(0), condemned_below: 0 }
    }

    pub(crate) fn with_ballast(self, bytes: u64) -> Self {
        Self { ballast: Ballast::new(bytes), ..self }
    }

    /// Writes and syncs. A full disk is no error: the job comes again a little later. After any
    /// error the node must stop, as a failed sync may have dropped data that the next won't report.
    pub fn run(&mut self, mut job: Job) -> io::Result<Done> {
        if self.condemned_below < job.condemned_below && !planted("reuse-a-condemned-segment") {
            self.condemned_below = job.condemned_below;
            std::mem::take(&mut self.spares).iter().try_for_each(|spare| self.destroy(spare))?;
        }
        while let Err(error) = self.write(&mut job) {
            if error.kind() != io::ErrorKind::StorageFull {
                return Err(error);
            }
            if !self.ballast.give_up_some(&*self.disk) {
                return Ok(Done { outcome: Err(job), is_short: true });
            }
        }
        let open = self.open.as_mut().expect("the first job starts a segment");
        if !job.frame.is_empty() {
            open.file.sync()?;
        }
        if std::mem::take(&mut open.is_new) {
            self.disk.sync_folder(FOLDER)?;
        }
        for name in job.obsolete {
            self.retire(name)?;
        }
        let kept = self.spares.len().min(job.room_for_spares.max(LAST_SPARE_SEGMENTS));
        self.spares.split_off(kept).iter().try_for_each(|spare| self.destroy(spare))?;
        self.ballast.refill(&*self.disk);
        Ok(Done { outcome: Ok(job.frame), is_short: self.ballast.is_drawn })
    }

    /// If it fails, it can be tried again with the same job.
    fn write(&mut self, job: &mut Job) -> io::Result<()> {
        if let Some(name) = job.start {
            self.open = Some(self.start_segment(name)?);
            job.start = None;
        }
        let open = self.open.as_mut().filter(|_| !job.frame.is_empty());
        open.map_or(Ok(()), |open| open.append(&mut job.frame))
    }

    fn start_segment(&mut self, name: SegmentName) -> io::Result<OpenSegment> {
        if let Some(spare) = self.spares.last() {
            self.disk.rename(spare, &name.path())?;
            self.spares.pop();
        }
        let file = self.disk.create(&name.path())?;
        file.write_at(&format::header(), 0)?;
        let (end, file_bytes) = (HEADER_BYTES as u64, file.size()?);
        Ok(OpenSegment { file, salt: name.salt, end, file_bytes, is_new: true })
    }

    fn destroy(&self, path: &str) -> io::Result<()> {
        damage::unless_lost(self.disk.remove(path))?;
        self.disk.sync_folder(FOLDER)
    }

    /// Needs no sync: a segment that comes back after a crash holds only what was superseded.
    fn retire(&mut self, name: SegmentName) -> io::Result<()> {
        if name.number < self.condemned_below {
            return self.destroy(&name.path());
        }
        if self.unsound.contains(&name) {
            // If it stays, the next start finds it as this one did.
            return damage::unless_lost(self.disk.remove(&name.path())).map(drop);
        }
        if self.spares.len() >= SPARE_SEGMENTS {
            return self.disk.remove(&name.path());
        }
        let spare = format!("{}{SPARE_SUFFIX}", name.path());
        match self.disk.rename(&name.path(), &spare) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.disk.remove(&name.path())
            }
            renamed => renamed.map(|()| self.spares.push(spare)),
        }
    }
}

impl OpenSegment {
    fn append(&mut self, frame: &mut Vec<u8>) -> io::Result<()> {
        format::seal_frame(frame, self.salt);
        let end = self.end + frame.len() as u64;
        // Zeros first: once a frame is whole in the file, nothing may fail before its sync.
        if end > self.file_bytes {
            let growth = end.min(GROWTH_BYTES);
            self.file.write_at(&vec![0; growth as usize], end)?;
            self.file_bytes = end + growth;
        }
        // The kernel would first read a block from the disk, if only a part of it were written.
        let (length, padded_end) = (frame.len(), end.next_multiple_of(BLOCK_BYTES));
        frame.resize((padded_end.min(self.file_bytes) - self.end) as usize, 0);
        let written = self.file.write_at(frame, self.end);
        frame.truncate(length);
        written?;
        self.end = end;
        Ok(())
    }
}
