//! Writes the files of 0.2.0 and earlier again, row for row, so that they have checksums and only
//! the encodings that outside engines read.

use super::edit::LaneEdit;
use super::job::Job;
use crate::files::OpenFile;
use crate::manifest::{File, Inherited, ObjectId};
use crate::objects::Outcome;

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
