//! Reads packs on a thread that may wait for the disk, and keeps those open that it has used lately.

use super::read_ahead::ReadAhead;
use super::{Packs, Span};
use std::collections::VecDeque;
use std::{io, sync::Arc};
use tidewater_replication::disk::{Disk, File, damage};

const OPEN_FILES: usize = 32;

struct OpenPack {
    id: u32,
    /// `None` if it is gone.
    file: Option<Arc<dyn File>>,
    ahead: ReadAhead,
}

pub struct OpenPacks<'a> {
    disk: &'a dyn Disk,
    open: VecDeque<OpenPack>,
    /// Whether it reads for requests, which may use files that the disk has kept open.
    is_scattered: bool,
    pub reads_ahead: bool,
    pub has_missed_a_file: bool,
    /// How many reads have given zeros for bytes that the disk may still have.
    pub failed_reads: u64,
}

impl<'a> OpenPacks<'a> {
    pub fn new(disk: &'a dyn Disk, is_scattered: bool) -> Self {
        let (open, reads_ahead) = (VecDeque::new(), !is_scattered);
        Self { disk, open, is_scattered, reads_ahead, has_missed_a_file: false, failed_reads: 0 }
    }

    /// What is lost or can't be read comes out as zeros.
    pub fn read(&mut self, packs: &Packs, span: Span) -> io::Result<Vec<u8>> {
        let (mut bytes, at) = (vec![0; span.bytes as usize], u64::from(span.offset));
        let known = match self.open.iter().position(|open| open.id == span.pack) {
            Some(known) => known,
            None => {
                let opened = self.open_file(packs, span.pack);
                if opened.as_ref().is_err_and(damage::is_damage) {
                    self.failed_reads += 1;
                    return Ok(bytes);
                }
                let file = damage::unless_lost(opened)?;
                self.has_missed_a_file |= file.is_none();
                self.open.truncate(OPEN_FILES - 1);
                self.open.push_front(OpenPack { id: span.pack, file, ahead: ReadAhead::default() });
                0
            }
        };
        if let OpenPack { file: Some(file), ahead, .. } = &mut self.open[known] {
            if self.reads_ahead
                && let Some(range) = ahead.after(at..at + u64::from(span.bytes))
            {
                file.prefetch(range);
            }
            self.failed_reads += u64::from(damage::read_around(&**file, &mut bytes, at)?);
        }
        Ok(bytes)
    }

    fn open_file(&self, packs: &Packs, pack: u32) -> io::Result<Arc<dyn File>> {
        if self.is_scattered {
            return packs.open(self.disk, pack);
        }
        let file = self.disk.open(&super::path(&packs.folder, pack))?;
        file.stop_reading_ahead();
        Ok(file.into())
    }
}
