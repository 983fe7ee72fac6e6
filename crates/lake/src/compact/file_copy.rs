//! Writes one file again, with the same columns.

use crate::files::{FileWriter, OpenFile, Style};
use crate::manifest::{File, ObjectId};
use crate::objects::{Fault, Outcome};
use crate::{ALL_DATABASES, Lake};
use arrow::array::RecordBatch;
use tidewater_model::ShardId;

impl Lake {
    /// Stores the rows of a file that `sift` leaves, in the same style, if there are any.
    pub(super) async fn copy_file(
        &self,
        shard: ShardId,
        (old, open): (&File, &OpenFile),
        id: ObjectId,
        sift: impl Fn(RecordBatch) -> RecordBatch,
    ) -> Outcome<Option<File>> {
        let style = if open.is_packed() { Style::Packed } else { Style::Plain };
        let mut writer = FileWriter::new(id, open.schema(), style, self.options.group_rows);
        let mut rows = 0;
        for group in 0..open.group_rows().count() {
            let fetched = open.clone().fetch(&self.objects, group, |_| true).await?;
            if let Some((_, batch)) = fetched.decode(&ALL_DATABASES, None)? {
                rows += batch.num_rows() as u64;
                writer.write(&sift(batch));
            }
        }
        if rows != old.rows {
            let cause = format!("it has {rows} rows, and should have {}", old.rows);
            return Err(Fault::unreadable(open.path(), cause));
        }
        let (new, bytes) = writer.finish();
        if new.rows == 0 {
            return Ok(None);
        }
        metrics::counter!("tidewater_lake_rewritten_rows_total").increment(new.rows);
        self.put_file(shard, id, bytes).await?;
        Ok(Some(new))
    }
}
