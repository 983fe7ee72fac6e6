//! Writing one lane's rows as a run of files.

use crate::files::shred::{fill_defaults, shred};
use crate::files::{Columns, Effort, FileWriter, Style, conform, slices};
use crate::layout::{self, Envelope, Shred, op_number};
use crate::manifest::{Defaults, File, ObjectId, Run, Span};
use crate::objects::Outcome;
use crate::{AddedDefault, Lake};
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::changes::Op;
use tidewater_model::{ColumnId, ShardId, SnapshotId, Timestamp, Version};

const LASTING_TIME: Duration = Duration::from_secs(3 * 24 * 60 * 60);

/// Several times what rewriting them takes, whether they are many or wide.
pub(super) fn time_for(rows: u64, bytes: u64) -> Duration {
    Duration::from_micros(10 * rows + bytes / 10)
}

/// Rows that took long to gather will lie at least as long before they are written again.
pub(super) fn effort_for(span: Span) -> Effort {
    if span.latest.since(span.earliest) < LASTING_TIME { Effort::Quick } else { Effort::Thorough }
}

pub(super) struct RunWriter<'a> {
    lake: &'a Lake,
    shard: ShardId,
    style: Style,
    effort: Effort,
    time: Duration,
    schema: SchemaRef,
    open: Option<FileWriter>,
    files: Vec<File>,
    span: Option<Span>,
    growth: i64,
    group_bytes: u64,
    oldest: Version,
    used: BTreeSet<Shred>,
}

impl<'a> RunWriter<'a> {
    /// Its files are dated `time` ahead, so that the fence doesn't pass them during a long job.
    pub fn new(
        lake: &'a Lake,
        shard: ShardId,
        shreds: &[Shred],
        style: Style,
        time: Duration,
    ) -> Self {
        let schema = layout::schema(&Envelope::ALL, shreds);
        let (files, used) = Default::default();
        Self {
            lake,
            shard,
            style,
            effort: Effort::Quick,
            time,
            schema,
            open: None,
            files,
            span: None,
            growth: 0,
            group_bytes: 0,
            oldest: Version(u32::MAX),
            used,
        }
    }

    pub fn for_rows_of(self, span: Span) -> Self {
        match effort_for(span) {
            Effort::Quick => self,
            effort => Self { effort, time: 2 * self.time, ..self },
        }
    }

    /// For rows whose values are in the residual.
    pub async fn shred_and_write(
        &mut self,
        batch: RecordBatch,
        defaults: &[AddedDefault],
    ) -> Outcome<()> {
        for piece in slices(batch, self.schema.fields().len()) {
            self.write(&fill_defaults(&shred(&piece, None), defaults)).await?;
        }
        Ok(())
    }

    pub async fn write(&mut self, batch: &RecordBatch) -> Outcome<()> {
        let batch = conform(batch, &self.schema);
        self.span = self.span.into_iter().chain(span_of(&batch)).reduce(Span::join);
        let versions = batch.ints(Envelope::Version).iter().map(|version| Version(*version as u32));
        self.oldest = versions.fold(self.oldest, Version::min);
        let count = |op| batch.ints(Envelope::Op).iter().filter(|of| **of == op_number(op)).count();
        self.growth += count(Op::Insert) as i64 - count(Op::Delete) as i64;
        let has_values =
            |(place, _): &(usize, Shred)| batch.column(*place).null_count() < batch.num_rows();
        self.used
            .extend(layout::shreds_of(&self.schema).filter(has_values).map(|(_, shred)| shred));
        metrics::counter!("tidewater_lake_rewritten_rows_total").increment(batch.num_rows() as u64);

        let new_file = || {
            let id = self.lake.new_id();
            let id = ObjectId { born: id.born.plus(self.time), ..id };
            let (form, group_rows) = ((self.style, self.effort), self.lake.options.group_rows);
            FileWriter::with_effort(id, self.schema.clone(), form, group_rows)
        };
        let open = self.open.get_or_insert_with(new_file);
        open.write(&batch);
        self.group_bytes = self.group_bytes.max(open.largest_group_bytes());
        if open.bytes() >= self.lake.options.file_bytes || open.is_full() {
            self.close_file().await?;
        }
        Ok(())
    }

    async fn close_file(&mut self) -> Outcome<()> {
        let Some((file, bytes)) = self.open.take().map(FileWriter::finish) else { return Ok(()) };
        self.lake.put_file(self.shard, file.id, bytes).await?;
        self.files.push(file);
        Ok(())
    }

    /// `written` are the columns whose defaults the rows had been given.
    pub async fn finish(mut self, written: Vec<ColumnId>) -> Outcome<Run> {
        self.close_file().await?;
        let (span, shreds) = (self.span.unwrap_or_default(), self.used.into_iter().collect());
        let defaults = Defaults { oldest: self.oldest, written };
        let is_plain = self.style == Style::Plain;
        let Self { files, growth, group_bytes, .. } = self;
        Ok(Run { span, files, growth, shreds, defaults, group_bytes, is_plain })
    }
}

/// `None` for an empty batch.
pub(super) fn span_of(batch: &RecordBatch) -> Option<Span> {
    let rows = batch.longs(Envelope::Snapshot).iter().zip(batch.times());
    let span =
        |(snapshot, time): (&i64, &i64)| Span::at(SnapshotId(*snapshot as u64), Timestamp(*time));
    rows.map(span).reduce(Span::join)
}
