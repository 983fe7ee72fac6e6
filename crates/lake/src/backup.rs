//! Whether a copy of the bucket has, undamaged, every object that its `head` leads to.

use crate::files::{OpenFile, start_of};
use crate::manifest::{File, Head, Kind, SHARDS_FOLDER, STAMPS_IN_PAGE};
use crate::needed::needed_in_shard;
use crate::objects::{Fault, Objects, Outcome};
use crate::parity::size_with_parity;
use futures::{StreamExt, stream};
use object_store::{ObjectStore, path::Path};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::lineage::{ClusterId, Heard};
use tidewater_model::{Code, Error, Result, ShardId, SnapshotId};

const CACHE_BYTES: u64 = 64 << 20;
/// Fewer than the damaged objects that [`Objects`] keeps track of.
const READS_AT_ONCE: usize = 16;

/// How closely Parquet files are checked. All other objects are always read.
#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    Sizes,
    Checksums,
}

/// What only a missing or damaged object names has not been checked.
#[derive(Debug, Default)]
pub struct CheckedCopy {
    pub newest: Heard,
    pub missing: Vec<Path>,
    pub damaged: Vec<Path>,
    /// The store fails to give these, with this error, though it gives others. MinIO does so once it
    /// has found damage itself.
    pub unreadable: BTreeMap<Path, Error>,
}

pub async fn check_copy(store: Arc<dyn ObjectStore>, depth: Depth) -> Result<CheckedCopy> {
    let objects = &Objects::new(store, CACHE_BYTES, ClusterId::default());
    let Some((head, _)) = objects.read_head().await? else {
        return Err(Code::NotFound.error("it has no `head`, so it holds no lake"));
    };
    let mut copy = CheckedCopy { newest: head.heard(), ..CheckedCopy::default() };
    let mut others = stamp_pages(&head);
    others.extend(head.erasures.page_paths());
    let sizes = objects.list_as(SHARDS_FOLDER, |it| (it.location, it.size)).await?;
    let sizes = FxHashMap::from_iter(sizes);
    for shard in head.shard_ids() {
        let needed = needed_in_shard(objects, &head, shard).await;
        if let Some(needed) = copy.note(objects, needed).await? {
            copy.check_files(objects, &sizes, shard, needed.files, depth).await?;
            others.extend(needed.manifests.iter().map(|id| id.path(Some(shard), Kind::Manifest)));
        }
    }
    if let Some(apps) = copy.note(objects, objects.apps(&head).await).await? {
        others.extend(apps.0.iter().flat_map(|(app, index)| index.paths(*app)));
    }
    let read = async |path: Path| (objects.whole(&path).await.map(drop), path);
    copy.read_all(objects, others.into_iter().map(read)).await?;
    // Several shards may name one object.
    for paths in [&mut copy.missing, &mut copy.damaged] {
        let mut seen = FxHashSet::default();
        paths.retain(|path| seen.insert(path.clone()));
    }
    Ok(copy)
}

impl CheckedCopy {
    /// Takes in the outcome of a read that ran alone. It fails if the store does.
    async fn note<T>(&mut self, objects: &Objects, read: Outcome<T>) -> Outcome<Option<T>> {
        let suspects: Vec<_> = objects.damage.all().into_keys().collect();
        self.note_about(objects, read, &suspects).await
    }

    async fn note_about<T>(
        &mut self,
        objects: &Objects,
        read: Outcome<T>,
        suspects: &[Path],
    ) -> Outcome<Option<T>> {
        match read {
            Ok(found) => return Ok(Some(found)),
            Err(Fault::Gone(path)) => self.missing.push(path),
            Err(fault) => {
                let known = objects.damage.all();
                let before = self.damaged.len();
                for path in suspects.iter().filter(|path| known.contains_key(path)) {
                    objects.damage.forget(path);
                    self.damaged.push(path.clone());
                }
                if self.damaged.len() == before {
                    let path = fault.failed_get().ok_or(fault.clone())?;
                    objects.read_head().await?;
                    self.unreadable.insert(path, fault.into());
                }
            }
        }
        Ok(None)
    }

    async fn read_all(
        &mut self,
        objects: &Objects,
        reads: impl Iterator<Item = impl Future<Output = (Outcome<()>, Path)>>,
    ) -> Outcome<()> {
        let mut reads = stream::iter(reads).buffered(READS_AT_ONCE);
        while let Some((read, path)) = reads.next().await {
            self.note_about(objects, read, &[path]).await?;
        }
        Ok(())
    }

    async fn check_files(
        &mut self,
        objects: &Objects,
        sizes: &FxHashMap<Path, u64>,
        shard: ShardId,
        files: Vec<File>,
        depth: Depth,
    ) -> Outcome<()> {
        let mut to_read = Vec::new();
        for file in files {
            let path = file.id.path(Some(shard), Kind::Parquet);
            match sizes.get(&path) {
                None => self.missing.push(path),
                Some(size) if !fits(&file, *size) => self.damaged.push(path),
                Some(size) if depth == Depth::Checksums => to_read.push((file, path, *size)),
                Some(_) => {}
            }
        }
        let read = async |(file, path, size): (File, Path, u64)| {
            let mut checked = OpenFile::check(objects, shard, &file).await;
            if checked.is_ok() {
                let start = start_of(file.id);
                checked = objects.check_parity(&path, start..start + file.bytes, size).await;
            }
            (checked, path)
        };
        self.read_all(objects, to_read.into_iter().map(read)).await
    }
}

/// Whether the size of a file's object is right. Its parity may follow it, and in a bundle other files may.
fn fits(file: &File, size: u64) -> bool {
    let end = start_of(file.id) + file.bytes;
    size == end || size == size_with_parity(end) || (size > end && file.id.offset.is_some())
}

/// Those of the retained snapshots, newest first.
pub(crate) fn stamp_pages(head: &Head) -> Vec<Path> {
    let (mut pages, oldest) = (Vec::new(), head.horizon.snapshot.0.saturating_sub(1));
    let mut page = head.snapshot.0.saturating_sub(1) / STAMPS_IN_PAGE;
    while page > oldest / STAMPS_IN_PAGE
        && let Some(last) = head.at_or_before(SnapshotId(page * STAMPS_IN_PAGE)).0.checked_sub(1)
    {
        page = last / STAMPS_IN_PAGE;
        pages.extend((page >= oldest / STAMPS_IN_PAGE).then(|| head.stamp_page(page)));
    }
    pages
}
