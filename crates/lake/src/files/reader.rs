//! Reading some columns of some databases' rows from one Parquet file, in few requests.
//!
//! A small file takes one request. A large one takes one for its footer and one for each row group.

use super::Columns;
use super::earlier::{assert_well_formed, containing};
use super::pack::{packed_schema, unpack};
use super::signed::{signed_schema, unsigned};
use super::words::Words;
use super::writer::{CHECKSUMS_KEY, FORMAT_KEY, MAGIC, WHOLE_FILE_BYTES, WORDS_KEY};
use super::writer::{PACKED_FORMAT, PLAIN_FORMAT, SIGNED_FORMAT};
use crate::ValueRange;
use crate::cache::{CacheKey, Digest};
use crate::damage::Piece;
use crate::layout::{Envelope, Shred};
use crate::manifest::{File, Kind, Lane, ObjectId, Tail};
use crate::objects::{Fault, Objects, Outcome};
use crate::read::part::{RowGroup, meet};
use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Schema, SchemaRef};
use bytes::{Buf, Bytes};
use object_store::path::Path;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::errors::ParquetError;
use parquet::file::metadata::{
    ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData,
};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::statistics::Statistics;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use tidewater_model::{DbId, ShardId, TableId};

/// The size of the pieces that a file without checksums is cut into.
const UNCHECKED_BYTES: u64 = 64 << 10;
/// The length of a file's metadata, and the magic.
const PARQUET_ENDING_BYTES: u64 = 8;
/// About what Arrow keeps for each column of an open file.
const COLUMN_BYTES: usize = 1024;
/// The decoder of a column takes 100 KB or more, however little it holds.
const COLUMNS_AT_ONCE: usize = 256;

/// `None` if there are no rows.
type Keys = Arc<Option<RecordBatch>>;

struct Footer {
    metadata: ArrowReaderMetadata,
    /// The field id of each column.
    ids: Vec<i32>,
    /// For a packed file, its words and the columns that it unpacks to.
    packed: Option<(Words, SchemaRef)>,
    /// For a file with signed ids, the columns that it is read as.
    unsigned: Option<SchemaRef>,
    whole_file: Option<Bytes>,
    /// Of each column chunk, in order. Empty if the file is read whole, or is of 0.2.0 or earlier.
    checksums: Vec<u32>,
    is_checked: bool,
    /// Where the file lies in its object.
    range: Range<u64>,
}

#[derive(Clone)]
pub(crate) struct OpenFile {
    id: ObjectId,
    path: Path,
    footer: Arc<Footer>,
    /// Compaction reads each byte once, and would only push out what readers use.
    fills_cache: bool,
}

/// One row group's bytes for some columns, ready to decode.
pub(crate) struct Fetched {
    file: OpenFile,
    group: usize,
    columns: Vec<usize>,
    chunks: Chunks,
}

impl OpenFile {
    pub async fn open(
        objects: &Objects,
        shard: ShardId,
        file: &File,
        fills_cache: bool,
    ) -> Outcome<Self> {
        let (path, key) = (file.id.path(Some(shard), Kind::Parquet), CacheKey::Footer(file.id));
        let load = async {
            let tail = objects.mended_pieces(&path, range_of(file), vec![tail_of(file)]).await?;
            let footer = Self::footer_in(&tail[0], file, &path)?;
            let bytes = footer.memory_bytes();
            Ok((footer, bytes))
        };
        let footer = match objects.cache.peek(&key) {
            Some(footer) => footer,
            None if fills_cache => objects.cache.get_or_load(key, load).await?,
            None => Arc::new(load.await?.0),
        };
        Ok(Self { id: file.id, path: path.clone(), footer, fills_cache })
    }

    fn footer_in(tail: &Bytes, file: &File, path: &Path) -> Outcome<Footer> {
        let is_small = tail_of(file).range.start == start_of(file.id);
        let footer = containing(|| Footer::parse(tail, is_small, file));
        let footer = footer.ok_or_else(|| Fault::unreadable(path, "its metadata is damaged"))?;
        footer.map_err(|e| Fault::unreadable(path, e))
    }

    /// It leaves the cache alone, and reads the [original](crate::originals) if this node has that.
    pub async fn open_to_compact(objects: &Objects, shard: ShardId, file: &File) -> Outcome<Self> {
        let Some(bytes) = objects.cache.originals.get(file.id) else {
            return Self::open(objects, shard, file, false).await;
        };
        let path = file.id.path(Some(shard), Kind::Parquet);
        let footer = Footer::parse(&bytes, true, file).map_err(|e| Fault::unreadable(&path, e))?;
        Ok(Self { id: file.id, path, footer: footer.into(), fills_cache: false })
    }

    /// Opens an object of so many bytes that no manifest describes, so its tail has no checksum.
    pub async fn open_unlisted(
        objects: &Objects,
        id: ObjectId,
        path: &Path,
        bytes: u64,
    ) -> Outcome<Self> {
        let last = async |bytes: u64, length: u64| {
            let piece = Piece { range: bytes.saturating_sub(length)..bytes, checksum: None };
            Outcome::Ok(objects.pieces(path, vec![piece]).await?.remove(0))
        };
        let check_length = |bytes| match bytes < PARQUET_ENDING_BYTES {
            true => Err(Fault::unreadable(path, "it is cut short")),
            false => Ok(bytes),
        };
        let mut tail = last(check_length(bytes)?, WHOLE_FILE_BYTES).await?;
        let before_parity = crate::parity::file_bytes_in(&tail).filter(|it| *it < bytes);
        let bytes = check_length(before_parity.unwrap_or(bytes))?;
        if before_parity.is_some() {
            tail = last(bytes, WHOLE_FILE_BYTES).await?;
        }
        let ending = &tail[tail.len() - PARQUET_ENDING_BYTES as usize..];
        let needed = u64::from((&ending[..]).get_u32_le()) + PARQUET_ENDING_BYTES;
        if needed > tail.len() as u64 {
            tail = last(bytes, needed).await?;
        }
        let parse = || {
            let metadata = ParquetMetaDataReader::new().parse_and_finish(&tail)?;
            let rows = metadata.file_metadata().num_rows() as u64;
            Footer::parse(
                &tail,
                tail.len() as u64 == bytes,
                &File { id, bytes, rows, ..File::default() },
            )
        };
        let footer =
            containing(parse).ok_or_else(|| Fault::unreadable(path, "its metadata is damaged"))?;
        let footer = Arc::new(footer.map_err(|cause| Fault::unreadable(path, cause))?);
        Ok(Self { id, path: path.clone(), footer, fills_cache: false })
    }

    pub fn cached(objects: &Objects, shard: ShardId, file: &File) -> Option<Self> {
        let footer = objects.cache.peek(&CacheKey::Footer(file.id))?;
        let path = file.id.path(Some(shard), Kind::Parquet);
        Some(Self { id: file.id, path, footer, fills_cache: true })
    }

    /// Reads and checks all of a file as the store has it now, whatever its parity, a spare or the cache has.
    pub async fn check(objects: &Objects, shard: ShardId, file: &File) -> Outcome<()> {
        let path = file.id.path(Some(shard), Kind::Parquet);
        let tail = objects.pieces(&path, vec![tail_of(file)]).await?;
        let footer = Self::footer_in(&tail[0], file, &path)?.into();
        let open = Self { id: file.id, path, footer, fills_cache: false };
        let unread = match open.whole_file() {
            Some(_) => Vec::new(),
            None => open.pieces(file),
        };
        for pieces in super::served::in_steps(&unread) {
            objects.pieces(open.path(), pieces).await?;
        }
        Ok(())
    }

    pub(super) fn metadata(&self) -> &ParquetMetaData {
        self.footer.metadata.metadata()
    }

    fn groups(&self) -> &[RowGroupMetaData] {
        self.metadata().row_groups()
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The columns that it is read as.
    pub fn schema(&self) -> SchemaRef {
        let Footer { packed, unsigned, metadata, .. } = &*self.footer;
        let plain = packed.as_ref().map(|(_, plain)| plain).or(unsigned.as_ref());
        plain.unwrap_or(metadata.schema()).clone()
    }

    pub fn whole_file(&self) -> Option<&Bytes> {
        self.footer.whole_file.as_ref()
    }

    fn chunk(&self, group: usize, column: usize) -> Piece {
        let (start, length) = self.groups()[group].column(column).byte_range();
        let checksum = self.footer.checksums.get(group * self.footer.ids.len() + column);
        let start = start_of(self.id) + start;
        Piece { range: start..start + length, checksum: checksum.copied() }
    }

    /// All of a file that is not read whole, in order.
    pub fn pieces(&self, file: &File) -> Vec<Piece> {
        if file.tail.checksum.is_none() {
            let piece =
                |at| Piece { range: at..file.bytes.min(at + UNCHECKED_BYTES), checksum: None };
            return (0..file.bytes).step_by(UNCHECKED_BYTES as usize).map(piece).collect();
        }
        let range = start_of(file.id)..start_of(file.id) + MAGIC.len() as u64;
        let magic = Piece { range, checksum: Some(crc32fast::hash(MAGIC)) };
        let columns = |group| (0..self.footer.ids.len()).map(move |it| self.chunk(group, it));
        let chunks = (0..self.groups().len()).flat_map(columns);
        [magic].into_iter().chain(chunks).chain([tail_of(file)]).collect()
    }

    /// Whether only the lake can read its values.
    pub fn is_packed(&self) -> bool {
        self.footer.packed.is_some()
    }

    /// The row numbers of each row group.
    pub fn group_rows(&self) -> impl Iterator<Item = Range<usize>> {
        self.groups().iter().scan(0, |end, group| {
            let start = *end;
            *end += group.num_rows() as usize;
            Some(start..*end)
        })
    }

    /// The first and last database of a row group. The database id is every file's first column.
    pub fn databases(&self, group: usize) -> RangeInclusive<DbId> {
        let bounds = match self.groups()[group].column(0).statistics() {
            Some(Statistics::Int64(ids)) => ids.min_opt().zip(ids.max_opt()),
            _ => None,
        };
        // The bounds of a signed column cross if only some of its ids have the top bit.
        let bounds = bounds.map(|(min, max)| DbId(*min as u64)..=DbId(*max as u64));
        bounds.filter(|it| !it.is_empty()).unwrap_or(crate::ALL_DATABASES)
    }

    pub fn may_hold(&self, group: usize, wanted: &RangeInclusive<DbId>) -> bool {
        let held = self.databases(group);
        held.start() <= wanted.end() && wanted.start() <= held.end()
    }

    /// The least and the greatest in a row group, unless the file is older than such bounds.
    fn bounds(&self, group: usize, of: Envelope) -> Option<RangeInclusive<i64>> {
        let column = self.footer.ids.iter().position(|id| *id == of.field_id())?;
        match self.groups()[group].column(column).statistics()? {
            Statistics::Int64(held) => Some(*held.min_opt()?..=*held.max_opt()?),
            Statistics::Int32(held) => {
                let (min, max) = (*held.min_opt()? as u32, *held.max_opt()? as u32);
                Some(if min <= max { min.into()..=max.into() } else { 0..=u32::MAX.into() })
            }
            _ => None,
        }
    }

    /// `rowids` are in order.
    pub fn may_hold_any(&self, group: usize, rowids: &[RangeInclusive<i64>]) -> bool {
        self.bounds(group, Envelope::Rowid).is_none_or(|held| meet(rowids, &held))
    }

    pub fn may_hold_values(&self, group: usize, range: &ValueRange) -> bool {
        let column = self.footer.ids.iter().position(|id| *id == range.shred.field_id());
        let group = &self.groups()[group];
        let held = column.and_then(|column| group.column(column).statistics());
        held.is_none_or(|held| range.may_meet(held, group.num_rows() as u64))
    }

    pub fn may_hold_table(&self, group: usize, table: TableId) -> bool {
        self.bounds(group, Envelope::Table).is_none_or(|held| held.contains(&table.0.into()))
    }

    /// `None` if the file is older than the bounds on rowids.
    pub fn describe(&self, group: usize) -> Option<RowGroup> {
        let held = &self.groups()[group];
        let (rows, bytes) = (held.num_rows() as u64, held.total_byte_size() as u64);
        Some(RowGroup { rowids: self.bounds(group, Envelope::Rowid)?, rows, bytes })
    }

    /// Whether a row group that may hold a database's table holds nothing else.
    pub fn holds_one_table(&self, group: usize) -> bool {
        let databases = self.databases(group);
        databases.start() == databases.end()
            && self.bounds(group, Envelope::Table).is_none_or(|it| it.start() == it.end())
    }

    /// What all of a row group costs, once the file is open.
    pub fn bytes_to_fetch(&self, group: usize) -> u64 {
        if self.whole_file().is_some() { 0 } else { self.groups()[group].compressed_size() as u64 }
    }

    /// The tables and keys that one database has in a row group.
    pub async fn keys_of(&self, objects: &Objects, group: usize, db: DbId) -> Outcome<Keys> {
        let load = async {
            let is_key = |id| {
                [Envelope::Table, Envelope::Rowid, Envelope::Key]
                    .iter()
                    .any(|it| it.field_id() == id)
            };
            let fetched = self.clone().fetch(objects, group, is_key).await?;
            let keys = fetched.decode(&(db..=db), None)?.map(|(_, keys)| keys);
            let bytes = keys.as_ref().map_or(0, |it| COLUMN_BYTES + it.get_array_memory_size());
            Ok((keys, bytes))
        };
        objects.cache.get_or_load(CacheKey::Keys(self.id, group, db), load).await
    }

    pub fn cached_keys_of(&self, objects: &Objects, group: usize, db: DbId) -> Option<Keys> {
        objects.cache.peek(&CacheKey::Keys(self.id, group, db))
    }

    /// Fetches the database id, and the columns whose field ids are `wanted`.
    pub async fn fetch(
        self,
        objects: &Objects,
        group: usize,
        wanted: impl Fn(i32) -> bool,
    ) -> Outcome<Fetched> {
        let ids = self.footer.ids.iter().enumerate();
        let columns: Vec<_> =
            ids.filter(|(place, id)| *place == 0 || wanted(**id)).map(|(place, _)| place).collect();
        if let Some(bytes) = self.footer.whole_file.clone() {
            return Ok(Fetched { file: self, group, columns, chunks: Chunks(vec![(0, bytes)]) });
        }
        let (mut chunks, mut missing) = (Vec::new(), Vec::new());
        for column in &columns {
            let piece = self.chunk(group, *column);
            match objects.cache.peek::<Bytes>(&CacheKey::Chunk(self.id, piece.range.start)) {
                Some(bytes) => chunks.push((piece.range.start, Bytes::clone(&bytes))),
                None => missing.push(piece),
            }
        }
        for (start, bytes) in self.fetch_uncached(objects, missing).await? {
            if self.fills_cache {
                let chunk = Arc::new(bytes.clone());
                objects.cache.keep(CacheKey::Chunk(self.id, start), chunk, bytes.len());
            }
            chunks.push((start, bytes));
        }
        chunks.iter_mut().for_each(|(start, _)| *start -= start_of(self.id));
        Ok(Fetched { file: self, group, columns, chunks: Chunks(chunks) })
    }

    /// From the node's disk, or else from the store. Each comes with its start.
    async fn fetch_uncached(
        &self,
        objects: &Objects,
        mut pieces: Vec<Piece>,
    ) -> Outcome<Vec<(u64, Bytes)>> {
        let is_kept = self.fills_cache && pieces.iter().all(|piece| piece.checksum.is_some());
        let disk = objects.cache.disk.as_ref().filter(|_| is_kept && !pieces.is_empty());
        let (disk, mut found) = (disk.map(|it| (it, it.generation())), Vec::new());
        if let Some((disk, _)) = disk {
            let mut read = disk.read(self.id, &pieces).await.into_iter();
            pieces.retain(|piece| {
                read.next().flatten().map(|bytes| found.push((piece.range.start, bytes))).is_none()
            });
        }
        if pieces.is_empty() {
            return Ok(found);
        }
        let starts = Vec::from_iter(pieces.iter().map(|piece| piece.range.start));
        let fetched = objects.mended_pieces(&self.path, self.footer.range.clone(), pieces).await?;
        // Without a copy, a cached chunk would keep the whole response alive.
        let alone = |it: Bytes| if self.fills_cache { Bytes::copy_from_slice(&it) } else { it };
        let fetched = Vec::from_iter(starts.into_iter().zip(fetched.into_iter().map(alone)));
        disk.inspect(|(disk, generation)| disk.keep(*generation, self.id, fetched.clone()));
        found.extend(fetched);
        Ok(found)
    }

    pub fn key_of(&self, group: usize, digest: Digest) -> CacheKey {
        CacheKey::Digest(self.id, group, digest)
    }

    /// Whether a row group of a mixed file has rows of one of the lake's own tables.
    pub async fn holds(&self, objects: &Objects, group: usize, table: TableId) -> Outcome<bool> {
        let load = async {
            let is_table = |id| id == Envelope::Table.field_id();
            let fetched = self.clone().fetch(objects, group, is_table).await?;
            let rows = fetched.decode(&crate::ALL_DATABASES, None)?;
            Ok((rows.is_some_and(|(_, rows)| rows.tables().contains(&table.0)), 0))
        };
        let key = self.key_of(group, Digest::Holds(Lane::of(None, table)));
        Ok(*objects.cache.get_or_load(key, load).await?)
    }
}

impl File {
    /// What opening it costs.
    pub(crate) fn first_read_bytes(&self) -> u64 {
        let Range { start, end } = tail_of(self).range;
        end - start
    }
}

/// Where a file lies in its object. Pieces are ranges of the object.
pub(crate) fn start_of(id: ObjectId) -> u64 {
    id.offset.unwrap_or(0).into()
}

fn range_of(file: &File) -> Range<u64> {
    start_of(file.id)..start_of(file.id) + file.bytes
}

fn tail_of(file: &File) -> Piece {
    let Tail { bytes, checksum } = file.tail;
    let is_old_and_small = checksum.is_none() && file.bytes <= WHOLE_FILE_BYTES;
    let start = if is_old_and_small { 0 } else { file.bytes - u64::from(bytes) };
    Piece { range: start_of(file.id) + start..start_of(file.id) + file.bytes, checksum }
}

/// Whether a file's row groups agree with its manifest. A file of 0.2.0 has no checksum to say so.
fn fits(groups: &[RowGroupMetaData], file: &File) -> bool {
    let is_inside = |chunk: &ColumnChunkMetaData| {
        let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
        let range = u64::try_from(start).ok().zip(u64::try_from(chunk.compressed_size()).ok());
        range.is_some_and(|(start, length)| start + length <= file.bytes)
    };
    let add = |sum: u64, it: &RowGroupMetaData| sum.checked_add(it.num_rows().try_into().ok()?);
    groups.iter().try_fold(0, add) == Some(file.rows)
        && groups.iter().flat_map(RowGroupMetaData::columns).all(is_inside)
}

impl Footer {
    fn parse(tail: &Bytes, is_whole_file: bool, file: &File) -> Result<Self, ParquetError> {
        let metadata = ParquetMetaDataReader::new().parse_and_finish(tail)?;
        if !fits(metadata.row_groups(), file) {
            return Err(ParquetError::General("its metadata is damaged".into()));
        }
        let about = metadata.file_metadata();
        let value = |key: &str| {
            about.key_value_metadata()?.iter().find(|pair| pair.key == key)?.value.as_deref()
        };
        let words = match value(FORMAT_KEY).unwrap_or("unknown") {
            PLAIN_FORMAT | SIGNED_FORMAT => None,
            PACKED_FORMAT => Some(Words::new(value(WORDS_KEY).unwrap_or_default().into())),
            format => {
                let message = format!("it is in the later format {format}: update this node");
                return Err(ParquetError::General(message));
            }
        };
        let checksums = value(CHECKSUMS_KEY).unwrap_or_default().as_bytes().chunks(8);
        let checksums =
            checksums.map(|hex| u32::from_str_radix(str::from_utf8(hex).ok()?, 16).ok());
        let checksums = checksums.collect::<Option<_>>();
        let checksums = checksums.ok_or_else(|| ParquetError::General("bad checksums".into()))?;
        let columns = about.schema_descr().columns().iter();
        let ids: Vec<_> = columns.map(|column| column.self_type().get_basic_info().id()).collect();
        let fields = ids.iter().map(|id| {
            let envelope = Envelope::from_field_id(*id).map(Envelope::field);
            let field = envelope.or_else(|| Shred::from_field_id(*id).map(Shred::field));
            field.ok_or_else(|| ParquetError::General(format!("unknown field id {id}")))
        });
        let schema = Schema::new(fields.collect::<Result<Vec<_>, _>>()?);
        let envelope = Envelope::ALL.map(Envelope::field_id);
        if !ids.starts_with(&envelope[..Envelope::Cause as usize]) {
            return Err(ParquetError::General("its envelope's columns are damaged".into()));
        }
        let schema = Arc::new(schema);
        let unsigned = (value(FORMAT_KEY) == Some(SIGNED_FORMAT)).then(|| schema.clone());
        let stored = match (&words, &unsigned) {
            (Some(_), _) => packed_schema(&schema),
            (_, Some(_)) => signed_schema(&schema),
            _ => schema.clone(),
        };
        let options = ArrowReaderOptions::new().with_schema(stored);
        let metadata = ArrowReaderMetadata::try_new(Arc::new(metadata), options)?;
        // A copy, as a small response can lie in a much larger buffer of its connection.
        let whole_file = is_whole_file.then(|| Bytes::copy_from_slice(tail));
        let packed = words.map(|words| (words, schema));
        let is_checked = file.tail.checksum.is_some();
        Ok(Self {
            metadata,
            ids,
            packed,
            unsigned,
            whole_file,
            checksums,
            is_checked,
            range: range_of(file),
        })
    }

    fn memory_bytes(&self) -> usize {
        let words = self.packed.as_ref().map_or(0, |(words, _)| words.memory_bytes());
        let whole_file = self.whole_file.as_ref().map_or(0, Bytes::len);
        let columns = COLUMN_BYTES * self.ids.len() + size_of_val(&self.checksums[..]);
        self.metadata.metadata().memory_size() + columns + words + whole_file
    }
}

impl Fetched {
    /// The rows of some databases, if there are any, and the first one's place in the row group.
    /// With `keep`, which has a bit for each row of the group, the others are left out.
    pub fn decode(
        &self,
        wanted: &RangeInclusive<DbId>,
        keep: Option<&BooleanBuffer>,
    ) -> Outcome<Option<(usize, RecordBatch)>> {
        if self.file.footer.is_checked {
            return self.decode_sound(wanted, keep);
        }
        let check = |found: &Option<(_, _)>| found.iter().for_each(|it| assert_well_formed(&it.1));
        let decoded = containing(|| self.decode_sound(wanted, keep).inspect(check));
        decoded.ok_or_else(|| Fault::unreadable(&self.file.path, "its rows are damaged"))?
    }

    fn decode_sound(
        &self,
        wanted: &RangeInclusive<DbId>,
        keep: Option<&BooleanBuffer>,
    ) -> Outcome<Option<(usize, RecordBatch)>> {
        let held = self.file.databases(self.group);
        let mut rows = 0..self.file.groups()[self.group].num_rows() as usize;
        if !wanted.contains(held.start()) || !wanted.contains(held.end()) {
            let ids = self.decode_rows(&[0], rows)?;
            let ids = ids.databases();
            rows = ids.partition_point(|id| *id < wanted.start().0)
                ..ids.partition_point(|id| *id <= wanted.end().0);
        }
        if rows.is_empty() {
            return Ok(None);
        }
        let keep = keep.map(|keep| BooleanArray::from(keep.slice(rows.start, rows.len())));
        let (first, batch) = (rows.start, self.decode_rows(&self.columns, rows)?);
        let Some((words, plain)) = &self.file.footer.packed else {
            let kept = keep.map(|keep| filter_record_batch(&batch, &keep).expect("a bit a row"));
            return Ok(Some((first, kept.unwrap_or(batch))));
        };
        let plain = plain.project(&self.columns).expect("columns of this file");
        match unpack(&batch, plain.into(), words, keep.as_ref()) {
            Some(batch) => Ok(Some((first, batch))),
            None => Err(Fault::unreadable(&self.file.path, "its packed values are damaged")),
        }
    }

    fn decode_rows(&self, columns: &[usize], rows: Range<usize>) -> Outcome<RecordBatch> {
        if columns.len() > COLUMNS_AT_ONCE {
            let (left, right) = columns.split_at(columns.len() / 2);
            let left = self.decode_rows(left, rows.clone())?;
            let right = self.decode_rows(right, rows.clone())?;
            let fields = [&left, &right].map(|it| it.schema_ref().fields().to_vec()).concat();
            let columns = [left.columns(), right.columns()].concat();
            return Ok(super::batch_of(Schema::new(fields).into(), columns, rows.len()));
        }
        let metadata = self.file.footer.metadata.clone();
        let mask = ProjectionMask::roots(metadata.parquet_schema(), columns.iter().copied());
        let mut builder =
            ParquetRecordBatchReaderBuilder::new_with_metadata(self.chunks.clone(), metadata)
                .with_row_groups(vec![self.group])
                .with_projection(mask)
                .with_batch_size(rows.len());
        if rows.len() < self.file.groups()[self.group].num_rows() as usize {
            builder = builder.with_offset(rows.start).with_limit(rows.len());
        }
        let batch = builder.build().and_then(|mut reader| Ok(reader.next().transpose()?));
        match batch.map_err(|error| Fault::unreadable(&self.file.path, error))? {
            Some(batch) if batch.num_rows() == rows.len() => Ok(match &self.file.footer.unsigned {
                Some(all) => unsigned(&batch, all.project(columns).expect("its columns").into()),
                None => batch,
            }),
            _ => Err(Fault::unreadable(&self.file.path, "it has fewer rows than it says")),
        }
    }
}

/// Pieces of a file, each with its offset.
#[derive(Clone)]
struct Chunks(Vec<(u64, Bytes)>);

impl Chunks {
    fn from(&self, offset: u64) -> parquet::errors::Result<Bytes> {
        let holds = |(start, bytes): &&(u64, Bytes)| {
            (*start..*start + bytes.len() as u64).contains(&offset)
        };
        let chunk = self.0.iter().find(holds);
        let (start, bytes) = chunk.ok_or_else(|| ParquetError::EOF(format!("at {offset}")))?;
        Ok(bytes.slice((offset - start) as usize..))
    }
}

impl Length for Chunks {
    fn len(&self) -> u64 {
        self.0.iter().map(|(start, bytes)| start + bytes.len() as u64).max().unwrap_or(0)
    }
}

impl ChunkReader for Chunks {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        Ok(self.from(start)?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        self.from(start)?.get_bytes(0, length)
    }
}
