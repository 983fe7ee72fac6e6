//! Writes the files of 0.2.0 and earlier again, row for row, so that they have checksums and only
//! the encodings that outside engines read.

use super::edit::LaneEdit;
use super::job::Job;
use crate::files::{FileWriter, OpenFile, Style};
use crate::manifest::{File, Inherited, Kind, ObjectId};
use crate::objects::{Fault, Outcome};
use crate::{ALL_DATABASES, Lake};
use arrow::array::RecordBatch;
use tidewater_model::ShardId;

impl Job {
    pub(super) async fn renew(self, files: Vec<File>) -> Outcome<LaneEdit> {
        let mut renewed = Vec::new();
        for old in files {
            let open = OpenFile::open(&self.lake.objects, self.shard, &old, false).await?;
            let id = self.lake.new_id();
            // The copy of an inherited file has the other shards' rows too.
            let inherited =
                old.id.inherited.and(Some(Inherited { folder: self.shard.number, heirs: 1 }));
            let id = ObjectId { born: id.born.plus(self.time), inherited, ..id };
            let new = self.lake.copy_file(self.shard, (&old, &open), id, |batch| batch).await?;
            renewed.extend(new.map(|new| (old.id, new)));
        }
        Ok(LaneEdit::Renew(renewed))
    }
}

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
        self.objects.put(&id.path(Some(shard), Kind::Parquet), bytes).await?;
        Ok(Some(new))
    }
}
