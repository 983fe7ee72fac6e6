//! Writing one lane's rows as a run of files.

use crate::Lake;
use crate::files::{Columns, FileWriter, conform};
use crate::layout::{self, Envelope, Shred, op_number};
use crate::manifest::{File, Kind, Run, Span};
use crate::objects::Outcome;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use std::collections::BTreeSet;
use tidewater_model::changes::Op;
use tidewater_model::{ShardId, SnapshotId, Timestamp, Version};

pub(super) struct RunWriter<'a> {
    lake: &'a Lake,
    shard: ShardId,
    schema: SchemaRef,
    open: Option<FileWriter>,
    files: Vec<File>,
    span: Option<Span>,
    growth: i64,
    used: BTreeSet<Shred>,
}

impl<'a> RunWriter<'a> {
    pub fn new(lake: &'a Lake, shard: ShardId, shreds: &[Shred]) -> Self {
        let schema = layout::schema(&Envelope::ALL, shreds);
        let (files, used) = Default::default();
        Self { lake, shard, schema, open: None, files, span: None, growth: 0, used }
    }

    pub async fn write(&mut self, batch: &RecordBatch) -> Outcome<()> {
        let batch = conform(batch, &self.schema);
        self.span = self.span.into_iter().chain(span_of(&batch)).reduce(Span::join);
        let count = |op| batch.ints(Envelope::Op).iter().filter(|of| **of == op_number(op)).count();
        self.growth += count(Op::Insert) as i64 - count(Op::Delete) as i64;
        let has_values =
            |(place, _): &(usize, Shred)| batch.column(*place).null_count() < batch.num_rows();
        self.used
            .extend(layout::shreds_of(&self.schema).filter(has_values).map(|(_, shred)| shred));
        metrics::counter!("tidewater_lake_rewritten_rows_total").increment(batch.num_rows() as u64);

        let new_file = || {
            FileWriter::lasting(
                self.lake.new_id(),
                self.schema.clone(),
                self.lake.options.group_rows,
            )
        };
        let open = self.open.get_or_insert_with(new_file);
        open.write(&batch);
        if open.bytes() >= self.lake.options.file_bytes {
            self.close_file().await?;
        }
        Ok(())
    }

    async fn close_file(&mut self) -> Outcome<()> {
        let Some((file, bytes)) = self.open.take().map(FileWriter::finish) else { return Ok(()) };
        self.lake.objects.put(&file.id.path(Some(self.shard), Kind::Parquet), bytes).await?;
        self.files.push(file);
        Ok(())
    }

    pub async fn finish(mut self, defaults_to: Version) -> Outcome<Run> {
        self.close_file().await?;
        let (span, shreds) = (self.span.unwrap_or_default(), self.used.into_iter().collect());
        Ok(Run { span, files: self.files, growth: self.growth, shreds, defaults_to })
    }
}

/// `None` for an empty batch.
pub(super) fn span_of(batch: &RecordBatch) -> Option<Span> {
    let rows = batch.longs(Envelope::Snapshot).iter().zip(batch.times());
    let span =
        |(snapshot, time): (&i64, &i64)| Span::at(SnapshotId(*snapshot as u64), Timestamp(*time));
    rows.map(span).reduce(Span::join)
}
