//! Keeps the tables of one statement at one snapshot.
//!
//! The protocol loads a table at a time, and says nothing of statements. So one client's loads that
//! follow each other closely are taken for a series, which moves on only where no statement can be
//! half loaded. The series is noted in the store, since each load may reach another node.

use super::Catalog;
use super::publish::Folder;
use super::shown::{self, Shown};
use crate::notes::{self, TRIES};
use crate::sql::AppAt;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_auth::Grant;
use tidewater_formats::{Format, stored};
use tidewater_lake::manifest::Stored;
use tidewater_model::schema::Table;
use tidewater_model::updates::Since;
use tidewater_model::{Code, Moment, Result, SnapshotId, TableId, Timestamp};

pub(super) const FOLDER: &str = "series";
/// A longer pause ends a series.
const PAUSE: Duration = Duration::from_secs(3);
/// A series that never pauses must still move on. From this age it does so at the table that it
/// began with, which most likely begins a statement again.
const OLD: Duration = Duration::from_secs(60);
/// Well within the time for which the lake keeps replaced files.
const LONGEST: Duration = Duration::from_secs(120);
/// By how much a client's clock may differ from ours, either way.
const CLOCK_MARGIN: Duration = Duration::from_millis(1500);
/// For how many pauses a load waits, while others of its table go on.
const MOST_WAITS: u32 = 3;

#[derive(Clone, Serialize, Deserialize)]
struct Series {
    snapshot: SnapshotId,
    began: Timestamp,
    last_load: Timestamp,
    /// In the order of their first loads.
    tables: Vec<TableId>,
    /// The table of the last load, and when another was last loaded.
    last_table: Option<(TableId, Timestamp)>,
    /// What the client's earlier series had, in order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    earlier: Option<Since<3, Vec<Shown>>>,
}

impl Stored for Series {
    const FORMAT: Format = stored::ICEBERG_SERIES;
}

impl Series {
    fn new(snapshot: SnapshotId, now: Timestamp) -> Self {
        let last_load = Timestamp::default();
        Self {
            snapshot,
            began: now,
            last_load,
            tables: Vec::new(),
            last_table: None,
            earlier: None,
        }
    }

    /// No statement loads a table twice. So this load begins one, if no other table's is recent.
    fn is_repeated_by(&self, table: TableId, now: Timestamp) -> bool {
        self.last_table.is_some_and(|(last, other)| last == table && now.since(other) >= PAUSE)
    }

    fn has_paused(&self, now: Timestamp) -> bool {
        now.since(self.last_load) >= PAUSE
    }

    fn is_too_old_for(&self, table: TableId, now: Timestamp) -> bool {
        now.since(self.began) >= if self.tables.first() == Some(&table) { OLD } else { LONGEST }
    }

    fn with_load(mut self, table: TableId, now: Timestamp) -> Self {
        if !self.tables.contains(&table) {
            self.tables.push(table);
        }
        let last_table = self.last_table.filter(|it| it.0 == table);
        Self { last_load: now, last_table: last_table.or(Some((table, self.last_load))), ..self }
    }
}

/// What the name of one of `newest`'s tables means at a series' snapshot: the table that had it, or
/// else the one that has since been given it, unless its old name can still be loaded too.
pub fn table_in<'a>(app: &'a AppAt, newest: &AppAt, table: &Table) -> Option<&'a Table> {
    let is_namesake = |a: &Table, b: &Table| a.name.eq_ignore_ascii_case(&b.name);
    let renamed = || {
        let old = app.tables().find(|it| it.id == table.id)?;
        newest.tables().all(|it| !is_namesake(it, old)).then_some(old)
    };
    app.tables().find(|it| is_namesake(it, table)).or_else(renamed)
}

/// A table's place in a series.
pub struct Load {
    pub app: AppAt,
    pub earlier: Vec<Shown>,
    table: TableId,
    path: Path,
    noted: Timestamp,
}

impl Catalog {
    /// The cluster's time, since other nodes read a series' times.
    pub fn now(&self) -> Timestamp {
        self.engine.reader().lake.now()
    }

    /// The app as a load of `table` should see it. `newest` has that table. A load that mayn't
    /// wait stays in its series. So does one whose table is newer, which is refused: the statement
    /// may have loaded others already. The client's pause ended when it `asked`, however long the
    /// store has taken since.
    pub async fn join_series(
        &self,
        grant: &Grant,
        client: Option<&str>,
        newest: &AppAt,
        table: &Table,
        may_wait: bool,
        mut asked: Timestamp,
    ) -> Result<Load> {
        let (named, name, table) = (table, &table.name, table.id);
        let path =
            Folder(format!("{}/{FOLDER}", newest.name())).path(&notes::name_of(grant, client));
        let (snapshot, mut waits) = (newest.view.cut.snapshot, 0);
        for _ in 0..TRIES {
            let ((series, mode), now) =
                (notes::read::<Series>(&**self.store(), &path).await?, self.now());
            let last = series.clone();
            let mut series = series.filter(|it| !it.has_paused(asked));
            match &mut series {
                // Its age counts from when it fell behind.
                Some(series) if series.snapshot >= snapshot => series.began = now,
                // A client that polls one table never pauses, so the pause is made for it.
                // Statements that are under way finish their loads meanwhile.
                Some(series)
                    if may_wait && series.is_repeated_by(table, now) && waits < MOST_WAITS =>
                {
                    tokio::time::sleep(PAUSE).await;
                    (waits, asked) = (waits + 1, self.now());
                    continue;
                }
                _ => {}
            }
            let series = series.filter(|it| !it.is_too_old_for(table, now));
            let earlier = match &series {
                Some(series) => self.app_at(series.snapshot, newest).await?,
                None => None,
            };
            let (series, app) = match series.zip(earlier) {
                Some(joined) => joined,
                None => (self.series_after(last, newest, now).await?, newest.clone()),
            };
            // A refused load doesn't prolong the series, so that a client which tries again moves on.
            self.check_erased(&app, named).await?;
            if table_in(&app, newest, named).is_none() {
                // Engines repeat a load that is unavailable, and hide why one wasn't found.
                return Err(Code::BadRequest.error(format!(
                    "this client is still reading snapshot {}, which has no table {name:?} yet: \
                     pause for {} s, and try again",
                    series.snapshot,
                    PAUSE.as_secs()
                )));
            }
            let earlier = series.earlier.clone().map(Since::into_inner).unwrap_or_default();
            if notes::write(&**self.store(), &path, &series.with_load(table, now), mode).await? {
                return Ok(Load { app, earlier, table, path, noted: now });
            }
        }
        Err(Code::Unavailable.error("this client is loading too many tables at once: try again"))
    }

    async fn series_after(
        &self,
        last: Option<Series>,
        newest: &AppAt,
        now: Timestamp,
    ) -> Result<Series> {
        let new = Series::new(newest.view.cut.snapshot, now);
        let Some(last) = last else { return Ok(new) };
        if last.snapshot == new.snapshot {
            return Ok(Series { earlier: last.earlier, ..new });
        }
        let Some(app) = self.app_at(last.snapshot, newest).await? else { return Ok(new) };
        // A release may have changed a table, which the client's next statement couldn't then read.
        let can_lag = last.has_paused(now) || app.app.version.version == newest.app.version.version;
        let margin = if can_lag { CLOCK_MARGIN } else { Duration::from_millis(1) };
        let mut earlier = last.earlier.map(Since::into_inner).unwrap_or_default();
        shown::add(&mut earlier, &app, last.last_load.plus(margin));
        Ok(Series { earlier: Some(Since::always(earlier)), ..new })
    }

    /// The time that a slow load takes is no pause.
    pub async fn during_load<T>(&self, load: &Load, work: impl Future<Output = T>) -> Result<T> {
        let beating = async {
            loop {
                tokio::time::sleep(PAUSE / 3).await;
                self.prolong(load).await?;
            }
        };
        let outcome = tokio::select! {
            outcome = work => outcome,
            failure = beating => return failure,
        };
        if self.now().since(load.noted) > PAUSE / 8 {
            // A put that stalls leaves a time that is already old.
            let noted = self.prolong(load).await?;
            if self.now().since(noted) > PAUSE / 3 {
                self.prolong(load).await?;
            }
        }
        Ok(outcome)
    }

    /// Gives the time that it noted.
    async fn prolong(&self, load: &Load) -> Result<Timestamp> {
        let (series, mode) = notes::read::<Series>(&**self.store(), &load.path).await?;
        let now = self.now();
        if let Some(series) = series {
            let series = series.with_load(load.table, now);
            notes::write(&**self.store(), &load.path, &series, mode).await?;
        }
        Ok(now)
    }

    /// `None` if the lake no longer has the snapshot, or the app's name meant another there.
    async fn app_at(&self, at: SnapshotId, newest: &AppAt) -> Result<Option<AppAt>> {
        let reader = self.engine.reader();
        // What Iceberg stores can name only erasures that are committed.
        let resolved = async {
            reader.lake.commit_erasures().await?;
            let view = reader.lake.view(Some(Moment::Snapshot(at))).await?;
            AppAt::of_view(reader, newest.name(), view).await
        };
        match resolved.await {
            Ok(app) => Ok(Some(app.without_erased(newest.erased.are_left_out))
                .filter(|it| it.app.version.app == newest.app.version.app)),
            Err(error) if matches!(error.code, Code::PastRetention | Code::NotFound) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::stored::<Series>("iceberg-series", Series::FORMAT);
    tidewater_golden::stored::<super::publish::Index>("iceberg-index", stored::ICEBERG_INDEX);
}
