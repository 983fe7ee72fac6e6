//! Finds the row groups of a database's likely tables, while its state at a moment is still being looked up.
//!
//! In an aged lake each takes four or five requests in a row, and neither needs the other's answer.

use super::{Cut, Rows};
use crate::Lake;
use crate::manifest::{Head, Lane, ShardManifest};
use crate::objects::Outcome;
use futures::future::try_join_all;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use tidewater_model::schema::Table;
use tidewater_model::{AppId, DbId, Moment, TableId};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

/// The database's app is not known yet, so the largest are tried.
const MOST_APPS: usize = 4;
const MOST_TABLES: usize = 4;
/// About what the keys of a row group take.
const KEYS_BYTES: u64 = 64 << 10;
/// For the bytes on their way. Reads take their turns only later, so there may be very many of these.
static ROOM: Semaphore = Semaphore::const_new(128 << 20);

impl Lake {
    /// It is only a hint, and goes on until the handle is dropped. What fails here is left for the
    /// read itself to meet.
    pub fn foresee(
        &self,
        db: DbId,
        moment: Moment,
        is_likely: impl Fn(&Table) -> bool + Send + Sync + 'static,
    ) -> Option<AbortOnDropHandle<()>> {
        let (lake, head) = (self.clone(), self.objects.latest());
        let cut = match moment {
            _ if head.shards.is_empty() || self.has_looked_up(db, moment) => return None,
            Moment::Time(time) => Cut { time: Some(time), ..Cut::at(head.snapshot) },
            Moment::Snapshot(snapshot) => Cut::at(snapshot),
            Moment::Record { .. } => return None,
        };
        Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let lanes = lake.likely_lanes(&head, db, is_likely).await.unwrap_or_default();
            _ = try_join_all(lanes.iter().map(|lane| lake.open_files(&head, db, *lane, cut))).await;
        })))
    }

    /// Only those with an archive, as the others have few files.
    async fn likely_lanes(
        &self,
        head: &Head,
        db: DbId,
        is_likely: impl Fn(&Table) -> bool,
    ) -> Outcome<Vec<(AppId, TableId)>> {
        let shard = db.shard(head.shard_count());
        let (manifest, apps) = futures::try_join!(
            self.objects.manifest::<ShardManifest>(Some(shard), head.shard(shard)?.manifest),
            self.objects.apps(head),
        )?;
        let mut lanes = Vec::new();
        for app in largest_apps(&manifest) {
            let newest = self.version(app, apps.newest(app)).await?;
            let tables = newest.schema.tables.iter().filter(|table| is_likely(table));
            lanes.extend(tables.map(|table| (app, table.id)));
        }
        lanes.retain(|&(app, table)| {
            manifest.lanes.get(&Lane::Table(app, table)).is_some_and(|it| it.archive.is_some())
        });
        lanes.truncate(MOST_TABLES);
        Ok(lanes)
    }

    async fn open_files(
        &self,
        head: &Head,
        db: DbId,
        (app, table): (AppId, TableId),
        cut: Cut,
    ) -> Outcome<()> {
        let target = self.want(db, Lane::Table(app, table), cut, Rows::Live, &[]).await?.target;
        let sources = target.plan(&self.objects, head).await?;
        let files = Vec::from_iter(sources.iter().flat_map(|source| &source.files));
        let bytes = files.iter().map(|file| file.first_read_bytes() + KEYS_BYTES).sum::<u64>();
        match ROOM.try_acquire_many(bytes.try_into().unwrap_or(u32::MAX)) {
            Ok(_room) => self.groups_in(target.shard, &files, (db, table), false).await.map(drop),
            Err(_) => Ok(()),
        }
    }
}

/// By the bytes that they have archived.
fn largest_apps(manifest: &ShardManifest) -> Vec<AppId> {
    let mut bytes = BTreeMap::<AppId, u64>::new();
    for (lane, files) in &manifest.lanes {
        if let (Lane::Table(app, _), Some(archive)) = (lane, &files.archive) {
            *bytes.entry(*app).or_default() += archive.totals.bytes;
        }
    }
    let mut apps = Vec::from_iter(bytes.keys().copied());
    apps.sort_by_key(|app| Reverse(bytes[app]));
    apps.truncate(MOST_APPS);
    apps
}
