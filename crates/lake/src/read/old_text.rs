//! Finds text that isn't UTF-8 in a column for which the index of apps doesn't say so.
//!
//! Ingest notes such text, but that of 0.1.0 didn't. The first query to meet it has it noted.

use super::{Picked, Scan};
use crate::Lake;
use crate::files::is_wide;
use crate::layout::{Envelope, Shred};
use crate::manifest::{Held, Since};
use crate::protocol::Offer;
use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{Int64Type, TimestampMicrosecondType};
use tidewater_model::changes::Row;
use tidewater_model::{Code, Result, SnapshotId, Timestamp};

impl Lake {
    /// Fails if `read`, which came from that row group, has stand-ins for bytes in a `plain` column
    /// of text. A query that is planned afterwards takes that column for a mixed one.
    pub async fn check_text(
        &self,
        scan: &Scan,
        (picked, row_group): (&Picked, usize),
        plain: &[Shred],
        read: &RecordBatch,
    ) -> Result<()> {
        let has_stand_in = |shred: &&Shred| {
            let texts = read.column_by_name(&shred.name()).and_then(|it| it.as_string_view_opt());
            let mut texts = texts.into_iter().flatten().flatten();
            texts.any(|text| !text.is_ascii() && text.contains(char::REPLACEMENT_CHARACTER))
        };
        let shreds: Vec<_> = plain.iter().filter(has_stand_in).copied().collect();
        if shreds.is_empty() {
            return Ok(());
        }
        let envelope = vec![Envelope::Snapshot, Envelope::Time, Envelope::Residual];
        let exact = Scan { envelope, shreds, ..scan.clone() };
        let batches = self.read_picked(&exact, picked, row_group).await?;
        let batches = batches
            .ok_or_else(|| Code::Unavailable.error("compaction has moved these rows: try again"))?;
        let mut noted = Vec::new();
        for batch in &batches {
            let snapshots = batch.column(0).as_primitive::<Int64Type>();
            let times = batch.column(1).as_primitive::<TimestampMicrosecondType>();
            for shred in &exact.shreds {
                let holds_it = |row: &usize| {
                    let residual = batch.column(2).as_binary_view();
                    let fields =
                        Row(if residual.is_valid(*row) { residual.value(*row) } else { &[] });
                    fields.fields().any(|(column, value)| column == shred.column && is_wide(value))
                };
                let since = (0..batch.num_rows()).filter(holds_it).map(|row| Since {
                    snapshot: SnapshotId(snapshots.value(row) as u64),
                    time: Timestamp(times.value(row)),
                });
                let first = since.reduce(Since::earliest);
                noted.extend(first.map(|it| (scan.app, scan.table, Held::Wide(shred.column), it)));
            }
        }
        if noted.is_empty() {
            return Ok(());
        }
        let committer = self.objects.newest().await?.committer;
        if let Some(bulletin) = self.offer(committer, Offer { noted, ..Offer::default() }).await {
            self.objects.at_least(bulletin.snapshot).await?;
        }
        Err(Code::Unavailable.error("a column turns out to hold text that isn't UTF-8: try again"))
    }
}
