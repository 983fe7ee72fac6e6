//! Picks live rows without sorting: it goes from the newest row group to the oldest, and keeps a row
//! unless its key has been seen.
//!
//! It is only for rowids, which mostly lie close together and then take a bit each. A row group's [`Rowids`] are the
//! same at every snapshot that has all of it, and are cached. So a pick at another snapshot decodes only the new files.

use super::merge::Ended;
use super::plan::Source;
use super::source::{SourceReader, Want};
use crate::ALL_DATABASES;
use crate::cache::Digest;
use crate::files::{Columns, OpenFile};
use crate::layout::{Envelope, op_number};
use crate::objects::{CONCURRENCY, Objects, Outcome};
use arrow::array::{Array, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_model::changes::Op;
use tidewater_model::{DbId, TableId};

/// With rowids that all lie apart, this many take about 100 MB.
const MOST_WORDS: usize = 3 << 20;
/// For a row that can't be live: a delete, one that a later row of its group changes, or one that is not wanted.
const DEAD: u8 = 64;

/// A bit for each row of each file, by the file's key.
pub(super) type Kept = FxHashMap<u64, BooleanBufferBuilder>;
/// For each database and each 64 rowids, which of them a newer change has.
type Seen = FxHashMap<(u64, i64), u64>;

/// The keys of a row group's changes, in about a byte for each.
#[derive(Default)]
struct Rowids {
    /// That of each word.
    databases: Vec<u64>,
    words: Vec<Word>,
    /// For each row from `first_row` on, its rowid's bit in its word, or [`DEAD`].
    bits: Vec<u8>,
    first_row: usize,
}

/// One database's changes of 64 neighbouring rowids.
struct Word {
    high: i64,
    changed: u64,
    /// In `bits`.
    rows: std::ops::Range<u32>,
}

/// Sets the live rows' bits. `false` if it gave up, by when it has set no bit that it shouldn't.
pub(super) async fn mark_live(
    objects: &Arc<Objects>,
    want: &Want,
    (sources, ended): (&[Source], Option<&Ended>),
    kept: &mut Kept,
) -> Outcome<bool> {
    let (want, schema) = (Arc::new(want.clone()), want.merge_schema());
    let reader = |it: &Source| SourceReader::new(want.clone(), schema.clone(), it.clone());
    let readers = Vec::from_iter(sources.iter().rev().map(reader));
    let files =
        readers.iter().flat_map(|it| it.source.files.iter().rev().map(move |file| (it, file)));
    let groups_of = files.map(|(reader, file)| async move {
        let open = OpenFile::open(objects, reader.want.target.shard, file, true).await?;
        let groups = reader.groups_of(&open).into_iter().rev().map(|(group, first_row)| {
            let (open, file_key) = (open.clone(), file.id.file_key());
            let rowids = async move {
                Ok((reader, file_key, first_row, rowids_of(objects, reader, open, group).await?))
            };
            Outcome::Ok(rowids)
        });
        Outcome::Ok(stream::iter(Vec::from_iter(groups)))
    });
    let groups = stream::iter(Vec::from_iter(groups_of)).buffered(2 * CONCURRENCY).try_flatten();
    let (mut groups, mut seen) = (groups.try_buffered(CONCURRENCY).boxed(), Seen::default());
    while let Some((reader, file_key, first_row, rowids)) = groups.try_next().await? {
        let Some(rowids) = rowids.as_ref().as_ref().filter(|_| seen.len() <= MOST_WORDS) else {
            return Ok(false);
        };
        let flags = kept.get_mut(&file_key).expect("a file of the plan").as_slice_mut();
        rowids.mark((reader, ended), &mut seen, flags, first_row);
    }
    Ok(true)
}

/// `None` if the table has no rowids.
async fn rowids_of(
    objects: &Objects,
    reader: &SourceReader,
    open: OpenFile,
    group: usize,
) -> Outcome<Arc<Option<Rowids>>> {
    let target = &reader.want.target;
    let read = |databases: RangeInclusive<DbId>| {
        let open = open.clone();
        async move {
            let fetched = open.fetch(objects, group, |id| reader.reads(id)).await?;
            let rowids = fetched.decode(&databases, None)?.map_or_else(
                || Some(Rowids::default()),
                |(first_row, batch)| {
                    let batch = reader.stamp(batch);
                    Rowids::of(&batch, reader.wanted_changes(&batch), first_row)
                },
            );
            let bytes = rowids.as_ref().map_or(0, Rowids::memory_bytes);
            Outcome::Ok((rowids, bytes))
        }
    };
    if !reader.takes_whole_lane() {
        return Ok(Arc::new(read(target.databases.clone()).await?.0));
    }
    let key = open.key_of(group, Digest::Rowids(target.lane));
    objects.cache.get_or_load(key, read(ALL_DATABASES)).await
}

impl Rowids {
    fn of(batch: &RecordBatch, wanted: Option<BooleanBuffer>, first_row: usize) -> Option<Self> {
        let (databases, rowids) = (batch.databases(), batch.longs(Envelope::Rowid));
        let (keys, ops) = (batch.binaries(Envelope::Key), batch.ints(Envelope::Op));
        let wanted = wanted.unwrap_or_else(|| BooleanBuffer::new_set(batch.num_rows()));
        if keys.null_count() < keys.len() && wanted.set_indices().any(|row| keys.is_valid(row)) {
            return None;
        }
        let mut all = Self { bits: vec![DEAD; batch.num_rows()], first_row, ..Self::default() };
        let mut rows = wanted.set_indices().peekable();
        while let Some(&start) = rows.peek() {
            let (db, high) = (databases[start], rowids[start] >> 6);
            let (mut changed, mut last) = (0, start);
            while let Some(row) =
                rows.next_if(|row| (databases[*row], rowids[*row] >> 6) == (db, high))
            {
                let bit = (rowids[row] & 63) as u8;
                if changed >> bit & 1 == 1 {
                    all.bits[last] = DEAD;
                }
                all.bits[row] = if ops[row] == op_number(Op::Delete) { DEAD } else { bit };
                (changed, last) = (changed | 1 << bit, row);
            }
            all.databases.push(db);
            all.words.push(Word { high, changed, rows: start as u32..last as u32 + 1 });
        }
        all.databases.shrink_to_fit();
        all.words.shrink_to_fit();
        Some(all)
    }

    fn memory_bytes(&self) -> usize {
        size_of_val(&self.databases[..]) + size_of_val(&self.words[..]) + self.bits.len()
    }

    /// `flags` has a bit for each row of the file, in which the group starts at `group_start`.
    fn mark(
        &self,
        (reader, ended): (&SourceReader, Option<&Ended>),
        seen: &mut Seen,
        flags: &mut [u8],
        group_start: usize,
    ) {
        let range = &reader.want.target.databases;
        let places = self.databases.partition_point(|db| *db < range.start().0)
            ..self.databases.partition_point(|db| *db <= range.end().0);
        let (databases, words) = (&self.databases[places.clone()], &self.words[places]);
        let wanted = reader.wanted_databases(databases);
        for (place, (db, word)) in databases.iter().zip(words).enumerate() {
            if wanted.as_ref().is_some_and(|wanted| !wanted.value(place))
                || ended.is_some_and(|ended| ended(DbId(*db), TableId(0)))
            {
                continue;
            }
            let newer = seen.entry((*db, word.high)).or_default();
            let unchanged = word.changed & !*newer;
            *newer |= word.changed;
            let rows = word.rows.start as usize..word.rows.end as usize;
            let starts = (group_start + self.first_row + rows.start..).step_by(64);
            for (start, bits) in starts.zip(self.bits[rows].chunks(64)).filter(|_| unchanged != 0) {
                let is_live = |bit: &u8| unchanged.unbounded_shr((*bit).into()) & 1;
                set_flags(flags, start, bits.iter().rfold(0, |all, bit| all << 1 | is_live(bit)));
            }
        }
    }
}

fn set_flags(flags: &mut [u8], start: usize, more: u64) {
    let (mut more, mut place) = (u128::from(more) << (start % 8), start / 8);
    while more != 0 {
        flags[place] |= more as u8;
        (more, place) = (more >> 8, place + 1);
    }
}
