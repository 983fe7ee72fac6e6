//! Stores a spare copy of each shared file that has lasted a minute, as an object of its own.
//!
//! Such a file may stay for weeks, with the rows of many apps and the positions that its shard can't start without. Most are
//! replaced within the minute, and until then they have an [early spare](super::early_spares). A reader turns to the spare if
//! the file is lost, or damaged beyond its parity. No manifest names a spare: it is in use for as long as its file is.

use super::early_spares::Early;
use crate::Lake;
use crate::files::OpenFile;
use crate::manifest::{File, Kind, ObjectId};
use crate::objects::{Fault, Outcome};
use crate::parity::with_parity;
use bytes::Bytes;
use rustc_hash::FxHashSet;
use std::time::Duration;
use tidewater_model::ShardId;
use tidewater_model::updates::Since;

const SPARE_AGE: Duration = Duration::from_secs(60);

impl ObjectId {
    pub(crate) fn spare(self) -> Self {
        Self { nonce: !self.nonce, ..self }
    }

    /// Whether a shared file is old enough for one.
    pub(crate) fn may_have_spare(self, now: tidewater_model::Timestamp) -> bool {
        now.since(self.born) >= SPARE_AGE
    }
}

impl Lake {
    pub(super) async fn make_spares(&self, shard: ShardId) -> Outcome<()> {
        let head = self.objects.latest();
        // Earlier versions would sweep them away.
        if Since::<4, _>::new(head.version, ()).is_none() {
            return Ok(());
        }
        let (manifest, jobs) = (self.manifest(&head, shard).await?, self.compactor.jobs_of(shard));
        let mut spared = jobs.spared.lock().await;
        let files = Vec::from_iter(manifest.shared_files().map(|it| &it.file));
        let in_use = FxHashSet::from_iter(files.iter().map(|file| (file.id, head.recovered_at())));
        spared.retain(|it| in_use.contains(it));
        for file in files.into_iter().filter(|file| file.id.may_have_spare(self.now())) {
            if spared.contains(&(file.id, head.recovered_at())) {
                continue;
            }
            let path = file.id.spare().path(Some(shard), Kind::Parquet);
            match self.objects.find(&path).await {
                Err(Fault::Gone(_)) => match self.bytes_of(shard, file).await {
                    Ok(bytes) => self.objects.put(&path, with_parity(bytes, head.version)).await?,
                    // It must not keep the others from getting theirs.
                    Err(fault) if self.objects.is_damaged_or_lost(&fault) => continue,
                    Err(fault) => return Err(fault),
                },
                found => found?,
            }
            self.delete_early_spares(vec![Early::Shared.path(file.id)]).await;
            spared.insert((file.id, head.recovered_at()));
        }
        Ok(())
    }

    async fn bytes_of(&self, shard: ShardId, file: &File) -> Outcome<Bytes> {
        let open = OpenFile::open_to_compact(&self.objects, shard, file).await?;
        if let Some(bytes) = open.whole_file() {
            return Ok(bytes.clone());
        }
        let pieces = self.objects.mended_pieces(open.path(), 0..file.bytes, open.pieces(file));
        Ok(pieces.await?.concat().into())
    }
}
