//! Keeps the tables of one statement at one snapshot.
//!
//! The protocol loads a table at a time, and says nothing of statements. So one client's loads that
//! follow each other closely are taken for a series, which moves on only where no statement can be
//! half loaded. The series is noted in the store, since each load may reach another node.

use super::Catalog;
use super::publish::Folder;
use crate::notes::{self, TRIES};
use crate::sql::AppAt;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_auth::Grant;
use tidewater_lake::manifest::Stored;
use tidewater_model::{Code, Moment, Result, SnapshotId, TableId, Timestamp};

pub(super) const FOLDER: &str = "series";
/// A longer pause ends a series.
const PAUSE: Duration = Duration::from_secs(3);
/// A series that never pauses must still move on. From this age it does so at the table that it
/// began with, which most likely begins a statement again.
const OLD: Duration = Duration::from_secs(60);
/// Well within the time for which the lake keeps replaced files.
const LONGEST: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
struct Series {
    snapshot: SnapshotId,
    began: Timestamp,
    last_load: Timestamp,
    /// In the order of their first loads.
    tables: Vec<TableId>,
}

impl Stored for Series {
    const MAGIC: &[u8; 4] = b"TWIS";
}

impl Series {
    /// No statement loads a table twice. So a client that has loaded no other begins a new one.
    fn goes_on_with(&self, table: TableId, now: Timestamp) -> bool {
        let (age, is_first) = (now.since(self.began), self.tables.first() == Some(&table));
        let begins_again = is_first && (self.tables.len() == 1 || age >= OLD);
        now.since(self.last_load) < PAUSE && age < LONGEST && !begins_again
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
    pub async fn join_series(
        &self,
        grant: &Grant,
        client: Option<&str>,
        newest: &AppAt,
        table: TableId,
    ) -> Result<Load> {
        let path =
            Folder(format!("{}/{FOLDER}", newest.name())).path(&notes::name_of(grant, client));
        for _ in 0..TRIES {
            let ((series, mode), now) =
                (notes::read::<Series>(&**self.store(), &path).await?, Timestamp::now());
            let series = series.filter(|it| it.goes_on_with(table, now));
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
            if !series.tables.contains(&table) {
                series.tables.push(table);
            }
            if notes::write(&**self.store(), &path, &Series { last_load: now, ..series }, mode)
                .await?
            {
                return Ok(Load { app, path, noted: now });
            }
        }
        Err(Code::Unavailable.error("this client is loading too many tables at once: try again"))
    }

    /// The time that a slow load has taken is no pause.
    pub async fn finish_load(&self, load: &Load) -> Result<()> {
        let now = Timestamp::now();
        if now.since(load.noted) > PAUSE / 8
            && let (Some(series), mode) = notes::read::<Series>(&**self.store(), &load.path).await?
        {
            notes::write(&**self.store(), &load.path, &Series { last_load: now, ..series }, mode)
                .await?;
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
}
