//! Gives a file the columns that it lacks, for outside readers.
//!
//! A file has no column for what none of its rows holds, and an added default may not be written
//! into it yet. Iceberg's format 2 has no defaults, and PyIceberg's filters go wrong on a missing
//! column. So readers get the file's own bytes and then an appendix: those columns, and a footer
//! that lists them with the rest. It has `_db` too, if a database is shown under another name, and
//! any columns that are [`Derived`].

use super::encoder::Encoder;
use super::shred::{fill_defaults, replace};
use super::writer::{Effort, Style, properties};
use super::{Columns, OpenFile, batch_of, conform, slices};
use crate::layout::{self, Derived, Envelope, Shred};
use crate::manifest::File;
use crate::objects::{Fault, Outcome};
use crate::{ALL_DATABASES, AddedDefault, Lake, Picked};
use arrow::array::{RecordBatch, StringViewArray};
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use parquet::errors::ParquetError;
use parquet::file::metadata::*;
use parquet::schema::types::{SchemaDescriptor, Type};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_model::{DbId, Result, ShardId};

/// What a file lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lacking {
    /// The columns of its appendix. Each takes the place of the file's own, if there is one.
    shreds: Vec<Shred>,
    defaults: Vec<AddedDefault>,
}

/// What is added to the names of some databases.
pub type Suffixes = BTreeMap<DbId, String>;

impl Lake {
    /// `None` if the file has all of these columns and defaults.
    pub async fn lacking(
        &self,
        picked: &Picked,
        shreds: &[Shred],
        defaults: &[AddedDefault],
    ) -> Result<Option<Lacking>> {
        let open = OpenFile::open(&self.objects, picked.shard, picked.file(), true).await?;
        let stored = BTreeSet::from_iter(layout::shreds_of(&open.schema()).map(|it| it.1));
        let defaults =
            Vec::from_iter(defaults.iter().filter(|it| picked.defaults.lack(it)).cloned());
        let is_lacking = |it: &Shred| {
            !stored.contains(it) || defaults.iter().any(|default| default.shred == *it)
        };
        let shreds = Vec::from_iter(shreds.iter().copied().filter(is_lacking));
        Ok(Some(Lacking { shreds, defaults }).filter(|it| *it != Lacking::default()))
    }

    /// Gives an appendix a piece at a time: one for each row group, and then the footer. With `only_group`, it
    /// gives just that piece. The bytes are the same on every node. `None` if the file has been deleted.
    pub async fn appendix(
        &self,
        (shard, file): (ShardId, &File),
        (lacking, suffixes, derived): (&Lacking, &Suffixes, &dyn Derived),
        only_group: Option<usize>,
        give: impl FnMut(Bytes),
    ) -> Result<Option<()>> {
        let making =
            self.make_appendix((shard, file), (lacking, suffixes, derived), only_group, give);
        super::served::unless_gone(making.await)
    }

    async fn make_appendix(
        &self,
        (shard, file): (ShardId, &File),
        (lacking, suffixes, derived): (&Lacking, &Suffixes, &dyn Derived),
        only_group: Option<usize>,
        mut give: impl FnMut(Bytes),
    ) -> Outcome<()> {
        let open = OpenFile::open(&self.objects, shard, file, true).await?;
        let unreadable = |error: ParquetError| Fault::unreadable(open.path(), error);
        let name = (!suffixes.is_empty()).then_some(Envelope::DbName);
        let schema = schema_with(&layout::schema(name.as_slice(), &lacking.shreds), derived);
        let mut writer =
            Encoder::new(schema.clone(), &schema, properties(&schema, Style::Plain, Effort::Quick));
        let envelope = [Envelope::Version, Envelope::Op].into_iter().chain(name);
        let mut inputs = derived.inputs();
        let envelope = envelope.chain((!inputs.is_empty()).then_some(Envelope::Residual));
        inputs.extend(lacking.defaults.iter().map(|it| it.shred));
        let needed = envelope.map(Envelope::field_id).chain(inputs.iter().map(|it| it.field_id()));
        let needed = BTreeSet::from_iter(needed);
        let is_needed = |id| needed.contains(&id);
        for (group, rows) in Vec::from_iter(open.group_rows()).into_iter().enumerate() {
            if only_group.is_some_and(|it| it != group) {
                // The four letters that begin a file belong to the first piece.
                take_written(&mut writer);
                continue;
            }
            let mut stored = batch_of(Schema::empty().into(), Vec::new(), rows.len());
            if !inputs.is_empty() || name.is_some() {
                let fetched = open.clone().fetch(&self.objects, group, is_needed).await?;
                stored = fetched.decode(&ALL_DATABASES, None)?.map_or(stored, |it| it.1);
            }
            for mut piece in slices(stored, schema.fields().len()) {
                if name.is_some() {
                    piece = renamed(&piece, suffixes);
                }
                if !lacking.defaults.is_empty() {
                    piece = fill_defaults(&piece, &lacking.defaults);
                }
                writer.write(&conform(&with_derived(&piece, derived), &schema));
            }
            writer.flush();
            give(take_written(&mut writer).into());
            tokio::task::yield_now().await;
        }
        if only_group.is_some() {
            return Ok(());
        }
        let mut bytes = take_written(&mut writer);
        let added = writer.file.finish().map_err(unreadable)?;
        let footer = joined(open.metadata(), &added, file.bytes as i64).map_err(unreadable)?;
        ParquetMetaDataWriter::new(&mut bytes, &footer).finish().map_err(unreadable)?;
        give(bytes.into());
        Ok(())
    }
}

/// The writer counts its bytes by itself, so those that are taken away change no offset.
fn take_written(writer: &mut Encoder) -> Vec<u8> {
    writer.file.flush().expect("writing to memory can't fail");
    let mut bytes = std::mem::take(writer.file.inner_mut());
    bytes.shrink_to_fit();
    bytes
}

pub(super) fn schema_with(stored: &Schema, derived: &dyn Derived) -> SchemaRef {
    let added = derived.fields().into_iter().map(Arc::new);
    Schema::new(Vec::from_iter(stored.fields().iter().cloned().chain(added))).into()
}

pub(super) fn with_derived(stored: &RecordBatch, derived: &dyn Derived) -> RecordBatch {
    let inputs = conform(stored, &layout::schema(&[Envelope::Residual], &derived.inputs()));
    replace(stored, derived.fields().into_iter().map(Arc::new).zip(derived.arrays(&inputs)))
}

pub(super) fn renamed(batch: &RecordBatch, suffixes: &Suffixes) -> RecordBatch {
    let shown = |(row, db): (usize, &u64)| {
        [batch.names().value(row), suffixes.get(&DbId(*db)).map_or("", String::as_str)].concat()
    };
    let names = StringViewArray::from_iter_values(batch.databases().iter().enumerate().map(shown));
    let place = batch.schema_ref().index_of(Envelope::DbName.name()).expect("it was read");
    let mut columns = batch.columns().to_vec();
    columns[place] = Arc::new(names);
    batch_of(batch.schema(), columns, batch.num_rows())
}

/// The footer of a file's own columns, and of those of a file that follows it at `start`.
fn joined(
    own: &ParquetMetaData,
    added: &ParquetMetaData,
    start: i64,
) -> Result<ParquetMetaData, ParquetError> {
    let [own_root, added_root] = [own, added].map(|it| it.file_metadata().schema());
    let added_names = BTreeSet::from_iter(added_root.get_fields().iter().map(|it| it.name()));
    let is_kept = |field: &Type| !added_names.contains(field.name());
    let fields = own_root.get_fields().iter().filter(|it| is_kept(it));
    let fields = fields.chain(added_root.get_fields()).cloned().collect();
    let root = Type::group_type_builder(own_root.name()).with_fields(fields).build()?;
    let schema = Arc::new(SchemaDescriptor::new(root.into()));
    let moved = |chunk: &ColumnChunkMetaData| {
        (chunk.clone().into_builder())
            .set_data_page_offset(start + chunk.data_page_offset())
            .set_dictionary_page_offset(chunk.dictionary_page_offset().map(|it| start + it))
            .build()
    };
    let group = |(own, added): (&RowGroupMetaData, &RowGroupMetaData)| {
        let kept = own.columns().iter().filter(|it| is_kept(it.column_descr().self_type()));
        let chunks = kept.cloned().map(Ok).chain(added.columns().iter().map(moved));
        RowGroupMetaData::builder(schema.clone())
            .set_num_rows(own.num_rows())
            .set_total_byte_size(own.total_byte_size() + added.total_byte_size())
            .set_column_metadata(chunks.collect::<Result<_, _>>()?)
            .build()
    };
    let groups = own.row_groups().iter().zip(added.row_groups()).map(group);
    let groups = groups.collect::<Result<_, _>>()?;
    let about = own.file_metadata();
    let maker = about.created_by().map(String::from);
    let about = FileMetaData::new(about.version(), about.num_rows(), maker, None, schema, None);
    Ok(ParquetMetaData::new(about, groups))
}
