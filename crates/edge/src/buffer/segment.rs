//! One file of spooled records: consecutive records of one queue, without page deltas.
//!
//! Inside the file records are grouped by database, so that a move reads only its own.

use super::parts::blank;
use super::{is_blank, weight};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{io, ops::Range};
use tidewater_formats::stored::SPOOL;
use tidewater_model::record::Record;
use tidewater_model::{DbId, Timestamp};
use tidewater_replication::Disk;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub queue: u32,
    /// It holds the records numbered from `first` up to `end`.
    pub first: u64,
    pub end: u64,
    pub first_time: Timestamp,
    /// In order of database, which is also their order in the file. With none there is no file, and
    /// every record is a blank.
    blocks: Vec<Block>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Block {
    db: DbId,
    /// The offset at which it ends.
    end: u32,
    weight: u32,
}

impl Segment {
    /// Describes a run of records that isn't empty, and gives the bytes of its file.
    pub fn encode(queue: u32, first: u64, records: &[Record]) -> (Self, Vec<u8>) {
        let mut by_database = BTreeMap::<DbId, Vec<(u64, &Record)>>::new();
        let is_all_blank = records.iter().all(is_blank);
        for (number, record) in (first..).zip(records).filter(|_| !is_all_blank) {
            by_database.entry(record.db).or_default().push((number, record));
        }
        let mut file = Vec::new();
        let blocks = by_database.into_iter().map(|(db, records)| {
            SPOOL.seal(&records, &mut file);
            let weight = records.iter().map(|(_, record)| weight(record)).sum::<u64>() as u32;
            Block { db, end: file.len() as u32, weight }
        });
        let (end, first_time) = (first + records.len() as u64, records[0].time);
        (Self { queue, first, end, first_time, blocks: blocks.collect() }, file)
    }

    pub fn blanked(&self) -> Self {
        Self { blocks: Vec::new(), ..*self }
    }

    pub fn has_file(&self) -> bool {
        !self.blocks.is_empty()
    }

    fn blanks(&self) -> impl Iterator<Item = (u64, Record)> {
        let numbers = (self.first..self.end).filter(|_| !self.has_file());
        numbers.map(|number| (number, blank(DbId(0), self.first_time)))
    }

    pub fn name(&self) -> String {
        format!("{}-{}-{}", self.queue, self.first, self.end)
    }

    pub fn path(&self, folder: &str) -> String {
        format!("{folder}/spool/{}", self.name())
    }

    pub fn file_bytes(&self) -> u32 {
        self.blocks.last().map_or(0, |block| block.end)
    }

    pub fn weights(&self) -> impl Iterator<Item = (DbId, u64)> {
        self.blocks.iter().map(|block| (block.db, block.weight.into()))
    }

    pub fn weight_of(&self, db: DbId) -> u64 {
        self.block_of(db).map_or(0, |index| self.blocks[index].weight.into())
    }

    fn block_of(&self, db: DbId) -> Option<usize> {
        self.blocks.binary_search_by_key(&db, |block| block.db).ok()
    }

    /// The records from number `from` on, in order: all of them, or one database's.
    pub fn read(
        &self,
        disk: &dyn Disk,
        folder: &str,
        from: u64,
        only: Option<DbId>,
    ) -> io::Result<Vec<Record>> {
        let blocks = match only.map(|db| self.block_of(db)) {
            None => 0..self.blocks.len(),
            Some(Some(index)) => index..index + 1,
            Some(None) => return Ok(Vec::new()),
        };
        let mut records = self.read_blocks(disk, folder, blocks)?;
        records.retain(|(number, _)| *number >= from);
        records.sort_unstable_by_key(|(number, _)| *number);
        Ok(records.into_iter().map(|(_, record)| record).collect())
    }

    /// The records of the blocks that can be read, each with its number.
    pub fn sound_records(
        &self,
        disk: &dyn Disk,
        folder: &str,
    ) -> impl Iterator<Item = (u64, Record)> {
        let read = move |index| self.read_blocks(disk, folder, index..index + 1).ok();
        (0..self.blocks.len()).filter_map(read).flatten().chain(self.blanks())
    }

    /// Checks the blocks that lie in some bytes of the file.
    pub fn check(&self, disk: &dyn Disk, folder: &str, bytes: Range<u64>) -> io::Result<()> {
        let holding = |at: u64| self.blocks.partition_point(|block| u64::from(block.end) <= at);
        let end = self.blocks.len().min(holding(bytes.end.saturating_sub(1)) + 1);
        self.read_blocks(disk, folder, holding(bytes.start).min(end)..end).map(drop)
    }

    fn read_blocks(
        &self,
        disk: &dyn Disk,
        folder: &str,
        blocks: Range<usize>,
    ) -> io::Result<Vec<(u64, Record)>> {
        if !self.has_file() {
            return Ok(self.blanks().collect());
        }
        let offset = |index: usize| self.blocks[..index].last().map_or(0, |b| b.end as usize);
        let start = offset(blocks.start);
        let mut bytes = vec![0; offset(blocks.end) - start];
        disk.open(&self.path(folder))?.read_at(&mut bytes, start as u64)?;
        let mut records = Vec::new();
        for index in blocks {
            let block = &bytes[offset(index) - start..offset(index + 1) - start];
            records.append(&mut SPOOL.open(block).map_err(io::Error::other)?);
        }
        Ok(records)
    }
}
