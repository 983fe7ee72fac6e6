//! Walks through a replica's files for a copy, checking what it reads.

use super::{CHECKPOINT, Piece};
use crate::buffer::Segment;
use crate::checkpoint::Checkpoint;
use crate::pages::file;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::{io, sync::Arc};
use tidewater_model::GroupId;
use tidewater_replication::disk::{Disk, damage};

pub struct Reader {
    folder: Arc<str>,
    checkpoint: Bytes,
    /// The checkpoint's spool files, by name.
    segments: BTreeMap<String, Arc<Segment>>,
    /// Those that are left, with the next at the end.
    paths: Vec<String>,
    offset: u64,
    /// Whether damage ends the copy.
    strict: bool,
}

/// A replica's files, relative to its folder.
pub fn list_files(disk: &dyn Disk, folder: &str) -> io::Result<Vec<String>> {
    let mut paths = Vec::new();
    for kind in ["pages", "spool"] {
        let names = disk.list(&format!("{folder}/{kind}"))?;
        paths.extend(names.iter().map(|name| format!("{kind}/{name}")));
    }
    Ok(paths)
}

impl Reader {
    pub fn open(
        disk: &dyn Disk,
        group: GroupId,
        folder: Arc<str>,
        strict: bool,
    ) -> io::Result<Self> {
        let loaded = Checkpoint::load(disk, group).map_err(io::Error::other)?;
        let (decoded, _) = loaded.ok_or(io::ErrorKind::NotFound)?;
        let checkpoint = decoded.encode();
        let segments = decoded.segments().map(|it| (it.name(), it.clone())).collect();
        let mut paths = list_files(disk, &folder)?;
        paths.push(CHECKPOINT.into());
        Ok(Self { folder, checkpoint: checkpoint.into(), segments, paths, offset: 0, strict })
    }

    pub fn is_done(&self) -> bool {
        self.paths.is_empty()
    }

    /// Must not run beside a checkpoint's step, whose torn pages would look damaged.
    pub fn read(&mut self, disk: &dyn Disk, mut room: usize) -> io::Result<Vec<Piece>> {
        let mut pieces = Vec::new();
        while let Some(path) = self.paths.last().filter(|_| room > 0).cloned() {
            let (bytes, offset) = (self.read_piece(disk, &path, room)?, self.offset);
            self.offset += bytes.len() as u64;
            let is_last = bytes.len() < room;
            if self.strict && !bytes.is_empty() {
                self.check(disk, &path, offset)?;
            }
            if is_last {
                self.paths.pop();
                self.offset = 0;
            }
            room = room.saturating_sub(bytes.len() + 64);
            pieces.extend((!bytes.is_empty()).then_some(Piece { path, offset, bytes }));
        }
        Ok(pieces)
    }

    fn read_piece(&self, disk: &dyn Disk, path: &str, most: usize) -> io::Result<Bytes> {
        if path == CHECKPOINT {
            let rest = self.checkpoint.slice(self.offset as usize..);
            return Ok(rest.slice(..most.min(rest.len())));
        }
        // If it has been deleted since, the log will say so.
        let Some(file) = damage::unless_lost(disk.open(&format!("{}/{path}", self.folder)))? else {
            return Ok(Bytes::new());
        };
        let mut bytes = vec![0; most.min(file.size()?.saturating_sub(self.offset) as usize)];
        if damage::read_around(&*file, &mut bytes, self.offset)? && self.strict {
            return Err(io::Error::other(format!("the disk can't read all of {path}")));
        }
        Ok(bytes.into())
    }

    /// Checks what has just been read of a file, from `start` on.
    fn check(&self, disk: &dyn Disk, path: &str, start: u64) -> io::Result<()> {
        match path.split_once('/') {
            Some(("pages", name)) => file::check(disk, &self.folder, name, start..self.offset),
            Some((_, name)) if let Some(segment) = self.segments.get(name) => {
                segment.check(disk, &self.folder, start..self.offset)
            }
            _ => Ok(()),
        }
    }
}
