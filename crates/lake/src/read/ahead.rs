//! Fetches what one database has in many tables side by side, into the cache. Whoever then reads those
//! tables one after another waits for the store a few times in all, and not a few times for each.

use super::database::changes_after;
use super::plan::Source;
use super::{Database, Rows};
use crate::Lake;
use crate::files::OpenFile;
use crate::manifest::{File, Lane, ObjectId};
use crate::objects::{CONCURRENCY, Outcome};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tidewater_model::{DbId, ShardId, TableId};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The most that [`Lake::fetch_ahead`] has on its way from the store.
pub const AHEAD_BYTES: u64 = 32 << 20;
const FILES_AT_ONCE: usize = 4 * CONCURRENCY;
/// A database with more of a file's row groups is large there, and a scan reads ahead by itself.
const MOST_GROUPS: usize = 3;
/// More than this share of the cache might be pushed out again before it is read.
const CACHE_DIVISOR: u64 = 4;

struct Allowance {
    in_flight: Semaphore,
    left: AtomicU64,
}

impl Allowance {
    /// `None` if so many bytes aren't left.
    async fn take(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        let bytes = Some(bytes).filter(|bytes| *bytes <= AHEAD_BYTES)?;
        self.left.try_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).ok()?;
        self.in_flight.acquire_many(bytes as u32).await.ok()
    }
}

impl Lake {
    /// For the tables' live rows, or their changes `since` an earlier state. It is only a hint: what
    /// fails here is left for the read itself to meet.
    pub async fn fetch_ahead(&self, of: &Database, since: Option<&Database>, tables: &[TableId]) {
        let allowance = Allowance {
            in_flight: Semaphore::new(AHEAD_BYTES as usize),
            left: (self.options.config.cache.as_u64() / CACHE_DIVISOR).into(),
        };
        let rows = since.map_or(Rows::Live, changes_after);
        let Ok(files) = self.files_of(of, rows, tables).await else { return };
        let fetches = files.values().map(|it| self.fetch_file(it, of.db, &allowance));
        stream::iter(Vec::from_iter(fetches)).buffer_unordered(FILES_AT_ONCE).count().await;
    }

    async fn files_of(
        &self,
        of: &Database,
        rows: Rows,
        tables: &[TableId],
    ) -> Outcome<BTreeMap<ObjectId, (ShardId, File)>> {
        let head = &self.objects.at_least(of.cut.snapshot).await?;
        let plans = tables.iter().map(|table| async move {
            let target =
                self.want(of.db, Lane::of(of.app, *table), of.cut, rows, &[]).await?.target;
            let sources: Vec<Source> = target.plan(&self.objects, head).await?;
            let files = sources.into_iter().flat_map(|source| source.files);
            Outcome::Ok(files.map(|file| (file.id, (target.shard, file))).collect())
        });
        stream::iter(Vec::from_iter(plans)).buffer_unordered(FILES_AT_ONCE).try_concat().await
    }

    async fn fetch_file(
        &self,
        (shard, file): &(ShardId, File),
        db: DbId,
        allowance: &Allowance,
    ) -> Outcome<()> {
        let open = match allowance.take(file.first_read_bytes()).await {
            Some(_permit) => &OpenFile::open(&self.objects, *shard, file, true).await?,
            None => return Ok(()),
        };
        let groups = (0..open.group_rows().count()).filter(|it| open.may_hold(*it, &(db..=db)));
        let fetches = Vec::from_iter(groups.map(|group| async move {
            if let Some(_permit) = allowance.take(open.bytes_to_fetch(group)).await {
                open.clone().fetch(&self.objects, group, |_| true).await?;
            }
            Outcome::Ok(())
        }));
        if fetches.len() <= MOST_GROUPS {
            try_join_all(fetches).await?;
        }
        Ok(())
    }
}
