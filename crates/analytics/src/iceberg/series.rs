//! Keeps the tables of one statement at one snapshot.
//!
//! The protocol loads a table at a time, and says nothing of statements. So loads with one token
//! that follow each other closely are taken for a series, until one repeats a table. The series is
//! noted in the store, since each load may reach another node.

use super::Catalog;
use super::publish::{Folder, unreachable_store};
use crate::sql::AppAt;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode, UpdateVersion};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_auth::Grant;
use tidewater_lake::manifest::Stored;
use tidewater_model::{Code, Moment, Result, SnapshotId, TableId, Timestamp};

pub(super) const FOLDER: &str = "series";
/// A longer pause ends a series.
const PAUSE: Duration = Duration::from_secs(3);
/// Well within the time for which the lake keeps replaced files.
const LONGEST: Duration = Duration::from_secs(60);
const TRIES: usize = 32;

#[derive(Serialize, Deserialize)]
struct Series {
    snapshot: SnapshotId,
    began: Timestamp,
    last_load: Timestamp,
    tables: Vec<TableId>,
}

impl Stored for Series {
    const MAGIC: &[u8; 4] = b"TWIS";
}

impl Series {
    fn goes_on_at(&self, now: Timestamp) -> bool {
        now.since(self.last_load) < PAUSE && now.since(self.began) < LONGEST
    }
}

/// A table's place in a series.
pub struct Load {
    pub app: AppAt,
    path: Path,
    noted: Timestamp,
}

impl Catalog {
    /// The app as a load of `table` should see it. `newest` has that table.
    pub async fn join_series(&self, grant: &Grant, newest: &AppAt, table: TableId) -> Result<Load> {
        let token = crc32fast::hash(format!("{:?}", grant.id).as_bytes());
        let path = Folder(format!("{}/{FOLDER}", newest.name())).path(&token.to_string());
        for _ in 0..TRIES {
            let ((series, mode), now) = (self.read_series(&path).await?, Timestamp::now());
            let series = series.filter(|it| it.goes_on_at(now) && !it.tables.contains(&table));
            let earlier = match &series {
                Some(series) => self.app_at(series.snapshot, newest, table).await?,
                None => None,
            };
            let (mut series, app) = series.zip(earlier).unwrap_or_else(|| {
                let snapshot = newest.view.cut.snapshot;
                (
                    Series { snapshot, began: now, last_load: now, tables: Vec::new() },
                    newest.clone(),
                )
            });
            series.tables.push(table);
            if self.write_series(&path, Series { last_load: now, ..series }, mode).await? {
                return Ok(Load { app, path, noted: now });
            }
        }
        Err(Code::Unavailable.error("this token is loading too many tables at once: try again"))
    }

    /// The time that a slow load has taken is no pause.
    pub async fn finish_load(&self, load: &Load) -> Result<()> {
        let now = Timestamp::now();
        if now.since(load.noted) > PAUSE / 8
            && let (Some(series), mode) = self.read_series(&load.path).await?
        {
            self.write_series(&load.path, Series { last_load: now, ..series }, mode).await?;
        }
        Ok(())
    }

    /// `None` if the lake no longer has the snapshot, or the table's name meant another there.
    async fn app_at(
        &self,
        at: SnapshotId,
        newest: &AppAt,
        table: TableId,
    ) -> Result<Option<AppAt>> {
        let reader = self.engine.reader();
        let name = |app: &AppAt| {
            let version = &app.app.version;
            version.schema.table(table).map(|it| (version.app, it.name.clone()))
        };
        match AppAt::resolve(reader, newest.name(), Some(Moment::Snapshot(at))).await {
            Ok(app) => Ok(Some(app).filter(|app| name(app) == name(newest))),
            Err(error) if matches!(error.code, Code::PastRetention | Code::NotFound) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Also gives the condition on which to replace it. A damaged one has ended.
    async fn read_series(&self, path: &Path) -> Result<(Option<Series>, PutMode)> {
        let found = match self.store().get(path).await {
            Err(object_store::Error::NotFound { .. }) => return Ok((None, PutMode::Create)),
            other => other.map_err(unreachable_store)?,
        };
        let mode =
            PutMode::Update(UpdateVersion { e_tag: found.meta.e_tag.clone(), version: None });
        Ok((Series::decode(&found.bytes().await.map_err(unreachable_store)?).ok(), mode))
    }

    /// False if another load came first.
    async fn write_series(&self, path: &Path, series: Series, mode: PutMode) -> Result<bool> {
        use object_store::Error::{AlreadyExists, NotFound, Precondition};
        match self.store().put_opts(path, series.encode().into(), mode.into()).await {
            Err(AlreadyExists { .. } | Precondition { .. } | NotFound { .. }) => Ok(false),
            put => put.map(|_| true).map_err(unreachable_store),
        }
    }
}
