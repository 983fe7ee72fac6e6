//! Writes the files of 0.2.0 and earlier again, row for row, so that they have checksums and only
//! the encodings that outside engines read.

use super::edit::LaneEdit;
use super::job::Job;
use crate::ALL_DATABASES;
use crate::files::{FileWriter, OpenFile, Style};
use crate::manifest::{File, Inherited, Kind, ObjectId};
use crate::objects::Outcome;

impl Job {
    pub(super) async fn renew(self, files: Vec<File>) -> Outcome<LaneEdit> {
        let (objects, mut renewed) = (&self.lake.objects, Vec::new());
        for old in files {
            let open = OpenFile::open(objects, self.shard, &old, false).await?;
            let style = if open.is_packed() { Style::Packed } else { Style::Plain };
            let id = self.lake.new_id();
            // The copy of an inherited file has the other shards' rows too.
            let inherited =
                old.id.inherited.and(Some(Inherited { folder: self.shard.number, heirs: 1 }));
            let id = ObjectId { born: id.born.plus(self.time), inherited, ..id };
            let mut writer =
                FileWriter::new(id, open.schema(), style, self.lake.options.group_rows);
            for group in 0..open.group_rows().count() {
                let fetched = open.clone().fetch(objects, group, |_| true).await?;
                if let Some((_, batch)) = fetched.decode(&ALL_DATABASES, None)? {
                    writer.write(&batch);
                }
            }
            let (new, bytes) = writer.finish();
            if new.rows != old.rows {
                let cause = format!("it has {} rows, and should have {}", new.rows, old.rows);
                return Err(crate::objects::Fault::unreadable(open.path(), cause));
            }
            metrics::counter!("tidewater_lake_rewritten_rows_total").increment(new.rows);
            objects.put(&id.path(Some(self.shard), Kind::Parquet), bytes).await?;
            renewed.push((old.id, new));
        }
        Ok(LaneEdit::Renew(renewed))
    }
}
