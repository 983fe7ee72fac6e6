//! Reading one source as batches of the wanted rows, in a shape that is the same for every file.

use super::part::meet;
use super::plan::{Form, Source, Target};
use super::{AddedDefault, Focus, Rows, ValueRange};
use crate::files::{Columns, OpenFile, conform, shred, slices};
use crate::layout::{self, Envelope, Shred};
use crate::manifest::{Head, Lane};
use crate::objects::{Fault, Objects, Outcome};
use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, TimestampMicrosecondArray,
    UInt64Array,
};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use std::iter::repeat_n;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tidewater_model::planted::planted;
use tidewater_model::{AppId, ColumnId, DbId, TableId};

/// How many of a source's row groups are fetched at a time.
const READ_AHEAD: usize = 3;
/// An extra column: the file's key, and the row's number in the file.
pub(crate) const ORIGIN: [&str; 2] = ["_file", "_row"];

pub(crate) type Batches = BoxStream<'static, Outcome<RecordBatch>>;

/// What to read of a target's rows.
#[derive(Clone, Debug)]
pub(crate) struct Want {
    pub target: Target,
    pub envelope: Vec<Envelope>,
    pub values: Values,
    /// Just this one of the own tables.
    pub own_table: Option<TableId>,
    /// Just these rowids, which are in order.
    pub rowids: Option<Arc<[RangeInclusive<i64>]>>,
    /// Of [`Values::Encoded`], the columns that must be there.
    pub columns: Option<Arc<[ColumnId]>>,
    /// Just this app's databases, in a lane that has every app's.
    pub app: Option<AppId>,
    pub purpose: Purpose,
    /// No database of the target was deleted by its cut, which saves looking that up.
    pub all_alive: bool,
    pub focus: Focus,
    /// Such a read fails if its database is erased, as it would otherwise take that for empty.
    pub is_of_one_database: bool,
    pub hidden: Option<crate::erased::Hidden>,
}

#[derive(Clone, Debug)]
pub(crate) enum Values {
    Typed(Vec<Shred>, Vec<AddedDefault>),
    /// All of them, in [`Envelope::Residual`].
    Encoded,
}

impl Values {
    pub const NONE: Self = Self::Typed(Vec::new(), Vec::new());
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Answer,
    /// Adds the [`ORIGIN`] columns.
    Pick,
    /// Reads once, and so leaves the cache alone.
    Compact,
    /// Compacts all the lanes of mixed files together.
    Split,
    /// Answers with all the lanes of mixed files together.
    Gather,
}

impl Want {
    pub fn new(target: Target, envelope: &[Envelope], values: Values) -> Self {
        let envelope = envelope.to_vec();
        Self {
            target,
            envelope,
            values,
            own_table: None,
            rowids: None,
            columns: None,
            app: None,
            purpose: Purpose::Answer,
            all_alive: false,
            focus: Focus::default(),
            is_of_one_database: false,
            hidden: None,
        }
    }

    pub async fn sources(&self, objects: &Objects, head: &Head) -> Outcome<Vec<Source>> {
        if !self.focus.has_any(&self.target.databases) {
            return Ok(Vec::new());
        }
        let mut sources = self.target.plan(objects, head).await?;
        self.drop_superseded(objects, &mut sources);
        Ok(self.focus.prune(sources, self.target.rows))
    }

    /// Whether rows of several tables come, so that the table is part of the order.
    pub fn has_tables(&self) -> bool {
        self.purpose == Purpose::Split || self.target.lane == Lane::Own
    }

    /// The wanted columns, with `more` of the envelope.
    pub fn schema_with(&self, more: &[Envelope]) -> SchemaRef {
        let mut envelope = self.envelope.clone();
        envelope.extend(more.iter().filter(|column| !self.envelope.contains(column)));
        let schema = layout::schema(&envelope, self.shreds());
        let origin = ORIGIN.iter().filter(|_| self.purpose == Purpose::Pick);
        let origin = origin.map(|name| Arc::new(Field::new(*name, DataType::UInt64, false)));
        Arc::new(Schema::new(schema.fields().iter().cloned().chain(origin).collect::<Vec<_>>()))
    }

    /// The wanted columns, and those that merging needs.
    pub fn merge_schema(&self) -> SchemaRef {
        let mut keys = vec![Envelope::DbId, Envelope::Rowid, Envelope::Key];
        keys.extend(self.has_tables().then_some(Envelope::Table));
        keys.extend((self.target.rows == Rows::Live).then_some(Envelope::Op));
        self.schema_with(&keys)
    }

    fn shreds(&self) -> &[Shred] {
        match &self.values {
            Values::Typed(shreds, _) => shreds,
            Values::Encoded => &[],
        }
    }
}

/// Reads one source for one [`Want`].
pub(crate) struct SourceReader {
    pub want: Arc<Want>,
    schema: SchemaRef,
    pub source: Source,
    /// The defaults that the files lack.
    defaults: Vec<AddedDefault>,
    /// Whether the files have rows of other shards.
    filters_shard: bool,
}

impl SourceReader {
    pub fn new(want: Arc<Want>, schema: SchemaRef, source: Source) -> Self {
        let lacks = |default: &&AddedDefault| match &source.form {
            Form::Run(defaults) => defaults.lack(default),
            _ => true,
        };
        let defaults = match &want.values {
            Values::Typed(shreds, defaults) => defaults
                .iter()
                .filter(|d| shreds.contains(&d.shred))
                .filter(lacks)
                .cloned()
                .collect(),
            Values::Encoded => Vec::new(),
        };
        let filters_shard = source.files.iter().any(|file| file.id.inherited.is_some())
            && !planted("read-a-siblings-rows");
        Self { want, schema, source, defaults, filters_shard }
    }

    pub fn is_mixed(&self) -> bool {
        !matches!(self.source.form, Form::Run(_))
    }

    fn filters_lane(&self) -> bool {
        self.is_mixed() && !matches!(self.want.purpose, Purpose::Split | Purpose::Gather)
    }

    fn only_table(&self) -> Option<TableId> {
        match self.want.target.lane {
            Lane::Table(_, table) if self.filters_lane() => Some(table),
            Lane::Log if self.filters_lane() => Some(Lane::LOG_TABLE),
            _ => self.want.own_table,
        }
    }

    /// The table of a lane that every scan asks for, and that few mixed files have.
    fn rare_table(&self) -> Option<TableId> {
        match self.want.target.lane {
            Lane::Created if self.filters_lane() => Some(Lane::CREATED_TABLE),
            Lane::Deleted if self.filters_lane() => Some(Lane::DELETED_TABLE),
            _ => None,
        }
    }

    /// Whether it wants all of the lane's changes of the databases that it wants.
    pub fn takes_whole_lane(&self) -> bool {
        let Want { own_table, rowids, app, .. } = &*self.want;
        (own_table.is_none() && rowids.is_none() && app.is_none())
            && !(self.filters_snapshot() || self.filters_time() || self.filters_lsn())
    }

    /// Equal for readers that make the same rows of the same file, of typed values.
    pub fn describe_columns(&self) -> Vec<u8> {
        let Want { target, envelope, .. } = &*self.want;
        let all = (target.lane, envelope, self.want.shreds(), &self.defaults, self.source.span);
        postcard::to_stdvec(&all).expect("writing to memory can't fail")
    }

    /// The row groups of one of its files that may have wanted rows, each with its first row.
    pub fn groups_of(&self, open: &OpenFile) -> Vec<(usize, usize)> {
        let (Want { target, focus, rowids, .. }, table) = (&*self.want, self.only_table());
        let groups = open.group_rows().enumerate().filter(|(group, _)| {
            open.may_hold(*group, &target.databases)
                && focus.has_any(&open.databases(*group))
                && table.is_none_or(|table| open.may_hold_table(*group, table))
                && rowids.as_ref().is_none_or(|rowids| open.may_hold_any(*group, rowids))
        });
        groups.map(|(group, rows)| (group, rows.start)).collect()
    }

    fn filters_snapshot(&self) -> bool {
        let (Target { cut, rows, .. }, span) = (&self.want.target, self.source.span);
        span.last > cut.snapshot || span.first <= rows.bounds().0
    }

    fn filters_time(&self) -> bool {
        let (Target { cut, rows, .. }, span) = (&self.want.target, self.source.span);
        cut.time.is_some_and(|time| span.latest > time) || span.earliest <= rows.bounds().1
    }

    fn filters_lsn(&self) -> bool {
        let cut = self.want.target.cut;
        cut.lsn.is_some() && self.source.span.last > cut.last_unsplit()
    }

    pub fn reads(&self, field_id: i32) -> bool {
        let Some(column) = Envelope::from_field_id(field_id) else {
            let is_wanted = |shred: Shred| match &self.want.values {
                Values::Typed(shreds, _) => shreds.contains(&shred),
                Values::Encoded => {
                    self.want.columns.as_ref().is_none_or(|them| them.contains(&shred.column))
                }
            };
            return Shred::from_field_id(field_id).is_some_and(is_wanted);
        };
        self.schema.index_of(column.name()).is_ok()
            || match column {
                Envelope::App => self.filters_lane() || self.want.app.is_some(),
                Envelope::Table => self.filters_lane(),
                Envelope::Snapshot => self.filters_snapshot(),
                Envelope::Time => self.filters_time(),
                Envelope::Lsn => self.filters_lsn(),
                Envelope::Version | Envelope::Op => !self.defaults.is_empty(),
                Envelope::Residual => self.is_mixed() && !self.want.shreds().is_empty(),
                _ => false,
            }
    }

    /// The source's rows. No batch is empty.
    pub fn batches(self, objects: Arc<Objects>) -> Batches {
        let files = stream::iter(self.source.files.clone());
        let reader = Arc::new(self);
        let fills_cache =
            matches!(reader.want.purpose, Purpose::Answer | Purpose::Pick | Purpose::Gather);
        let (opener, opening) = (objects.clone(), reader.clone());
        let groups = files.map(move |file| {
            let (objects, reader) = (opener.clone(), opening.clone());
            async move {
                let shard = reader.want.target.shard;
                let open = match fills_cache {
                    true => OpenFile::open(&objects, shard, &file, true).await,
                    false => OpenFile::open_to_compact(&objects, shard, &file).await,
                };
                let open = match open {
                    Err(Fault::Gone(_)) if planted("skip-missing-file") => None,
                    open => Some(open?),
                };
                let mut groups = Vec::<Outcome<_>>::new();
                if let Some(open) = open {
                    let rare =
                        reader.rare_table().filter(|_| fills_cache && open.whole_file().is_some());
                    for (group, first) in reader.groups_of(&open) {
                        match rare {
                            Some(table) if !open.holds(&objects, group, table).await? => {}
                            _ => groups.push(Ok((open.clone(), file.id.file_key(), group, first))),
                        }
                    }
                }
                Outcome::Ok(stream::iter(groups))
            }
        });
        let fetching = reader.clone();
        let fetches =
            groups.buffered(2).try_flatten().map_ok(move |(open, file_key, group, first)| {
                let (objects, reader) = (objects.clone(), fetching.clone());
                async move {
                    Ok((open.fetch(&objects, group, |id| reader.reads(id)).await?, file_key, first))
                }
            });
        let batches =
            fetches.try_buffered(READ_AHEAD).and_then(move |(fetched, file_key, first)| {
                let reader = reader.clone();
                let decoded = fetched.decode(&reader.want.target.databases, None);
                std::future::ready(decoded.map(|decoded| {
                    // A file may have far fewer columns than are wanted.
                    let (mut row, width) = (first, reader.schema.fields().len());
                    row += decoded.as_ref().map_or(0, |(skipped, _)| *skipped);
                    let pieces =
                        decoded.into_iter().flat_map(move |(_, batch)| slices(batch, width));
                    stream::iter(pieces.filter_map(move |piece| {
                        let first = row;
                        row += piece.num_rows();
                        reader.wanted(piece, file_key, first).map(Ok)
                    }))
                }))
            });
        batches.try_flatten().boxed()
    }

    /// Whether a row group may have a row with the values that the caller wants.
    pub fn may_have_values(&self, open: &OpenFile, group: usize) -> bool {
        let may_hold = |range: &ValueRange| {
            self.defaults.iter().any(|default| default.shred == range.shred)
                || open.may_hold_values(group, range)
        };
        self.want.focus.values.iter().all(|ranges| ranges.iter().any(may_hold))
    }

    fn wanted(&self, batch: RecordBatch, file_key: u64, first_row: usize) -> Option<RecordBatch> {
        let mut batch = self.stamp(batch);
        if self.want.purpose == Purpose::Pick {
            let rows = batch.num_rows();
            let numbers = UInt64Array::from_iter_values((first_row as u64..).take(rows));
            let origin = ORIGIN.iter().zip([UInt64Array::from_value(file_key, rows), numbers]);
            let field = |name: &str| Arc::new(Field::new(name, DataType::UInt64, false));
            batch = shred::replace(&batch, origin.map(|(name, c)| (field(name), Arc::new(c) as _)));
        }
        let keep = both(self.wanted_databases(batch.databases()), self.wanted_changes(&batch));
        self.shape(batch, keep)
    }

    /// Gives a fresh file's rows their snapshot, and a part's their time too.
    pub fn stamp(&self, mut batch: RecordBatch) -> RecordBatch {
        if self.source.form == Form::Parts && self.reads(Envelope::Time.field_id()) {
            let times =
                TimestampMicrosecondArray::from_value(self.source.span.latest.0, batch.num_rows());
            let times: ArrayRef = Arc::new(times.with_timezone("UTC"));
            batch = shred::replace(&batch, [(Envelope::Time.field().into(), times)]);
        }
        if !matches!(self.source.form, Form::Fresh | Form::Parts)
            || !self.reads(Envelope::Snapshot.field_id())
        {
            return batch;
        }
        let snapshots = Int64Array::from_value(self.source.span.last.0 as i64, batch.num_rows());
        shred::replace(
            &batch,
            [(Envelope::Snapshot.field().into(), Arc::new(snapshots) as ArrayRef)],
        )
    }

    /// `None` if no row is kept.
    pub fn shape(
        &self,
        mut batch: RecordBatch,
        keep: Option<BooleanBuffer>,
    ) -> Option<RecordBatch> {
        if let Some(keep) = keep {
            batch = arrow::compute::filter_record_batch(&batch, &BooleanArray::from(keep))
                .expect("one flag for each row");
        }
        if batch.num_rows() == 0 {
            return None;
        }
        match &self.want.values {
            Values::Encoded => batch = shred::unshred(&batch),
            Values::Typed(shreds, _)
                if self.is_mixed() && self.reads(Envelope::Residual.field_id()) =>
            {
                batch = shred::shred(&batch, Some(shreds));
            }
            Values::Typed(..) => {}
        }
        if !self.defaults.is_empty() {
            batch = shred::fill_defaults(&batch, &self.defaults);
        }
        Some(conform(&batch, &self.schema))
    }

    /// A flag for each id, or `None` if all are wanted. It leaves the target's range to the caller.
    pub fn wanted_databases(&self, databases: &[u64]) -> Option<BooleanBuffer> {
        let shard = self.want.target.shard;
        let counts = |db| shard.holds(db) && self.source.heir.is_none_or(|heir| heir.holds(db));
        let masks = [
            self.filters_shard.then(|| {
                BooleanBuffer::collect_bool(databases.len(), |row| counts(DbId(databases[row])))
            }),
            self.want.focus.databases.as_ref().map(|wanted| {
                let stretches = databases.chunk_by(u64::eq);
                stretches.flat_map(|it| repeat_n(wanted.contains(&DbId(it[0])), it.len())).collect()
            }),
            (self.want.hidden.as_ref().map(|hidden| hidden.kept_of(databases)))
                .filter(|kept| kept.count_set_bits() < kept.len()),
        ];
        masks.into_iter().fold(None, both)
    }

    /// `None` if the file has no other lane.
    pub fn rows_of_lane(&self, batch: &RecordBatch) -> Option<BooleanBuffer> {
        self.filters_lane().then(|| batch.lanes().map(|of| of == self.want.target.lane).collect())
    }

    /// The rows that are wanted if their databases are, or `None` if all are.
    pub fn wanted_changes(&self, batch: &RecordBatch) -> Option<BooleanBuffer> {
        let Target { cut, rows, .. } = &self.want.target;
        let (after_snapshot, after_time) = rows.bounds();
        let between = |values: &[i64], after: i64, to: i64| {
            BooleanBuffer::collect_bool(values.len(), |row| {
                after < values[row] && values[row] <= to
            })
        };
        let masks = [
            self.rows_of_lane(batch),
            self.want.own_table.map(|table| batch.tables().iter().map(|t| *t == table.0).collect()),
            self.want.rowids.as_ref().map(|wanted| {
                let rowids = batch.longs(Envelope::Rowid).iter();
                rowids.map(|rowid| meet(wanted, &(*rowid..=*rowid))).collect()
            }),
            self.want.app.map(|app| {
                let apps = batch.envelope(Envelope::App).as_primitive::<UInt32Type>();
                apps.iter().map(|of| of == Some(app.0)).collect()
            }),
            self.filters_snapshot().then(|| {
                let snapshots = batch.longs(Envelope::Snapshot);
                between(snapshots, after_snapshot.0 as i64, cut.snapshot.0 as i64)
            }),
            self.filters_time()
                .then(|| between(batch.times(), after_time.0, cut.time.map_or(i64::MAX, |t| t.0))),
            (cut.lsn.filter(|_| self.filters_lsn()))
                .map(|lsn| between(batch.longs(Envelope::Lsn), 0, lsn.0 as i64)),
        ];
        masks.into_iter().fold(None, both)
    }
}

/// `None` stands for all rows.
fn both(a: Option<BooleanBuffer>, b: Option<BooleanBuffer>) -> Option<BooleanBuffer> {
    a.into_iter().chain(b).reduce(|a, b| &a & &b)
}
