//! What the catalog notes about a version besides its definition: its file's name, and how many rows it
//! changed in each group, which may retire or be lost.

use crate::Control;
use crate::counting::Reports;
use crate::rollout::statuses;
use std::collections::BTreeMap;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::home::GroupStatus;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, GroupId, Result, Version};

/// How many rows an app's version has changed in a group.
pub(crate) type RowsChanged = (AppId, Version, GroupId, u64);

pub(crate) fn rows_changed_in(group: GroupId, status: &GroupStatus) -> Vec<RowsChanged> {
    let counts = status.apps.iter().flat_map(|it| {
        it.rows_changed.iter().map(move |(version, rows)| (it.app, *version, group, *rows))
    });
    counts.collect()
}

impl Control {
    /// The first name stays.
    pub(crate) async fn note_file(&self, version: &StoredVersion, file: &str) -> Result<()> {
        let note = Sql::new("INSERT OR IGNORE INTO version_files VALUES (?, ?, ?)");
        self.catalog().write([note.bind(version.app).bind(version.version).bind(file)]).await?;
        Ok(())
    }

    pub(crate) async fn files_of(&self, app: AppId) -> Result<BTreeMap<Version, String>> {
        let files = Sql::new("SELECT version, file FROM version_files WHERE app = ?").bind(app);
        Ok(self.catalog().read(files, |row| (row.get(), row.get())).await?.into_iter().collect())
    }

    pub(crate) async fn note_rows_changed(&self, group: GroupId) -> Result<()> {
        let status = self.group_status(group, Timeouts::COMMIT).await?.status;
        self.note_rows(&rows_changed_in(group, &status)).await
    }

    /// A count only rises, so one that comes late changes nothing.
    pub(crate) async fn note_rows(&self, counts: &[RowsChanged]) -> Result<()> {
        if !counts.is_empty() {
            let note = Sql::new(
                "INSERT INTO upgraded_rows SELECT value ->> 0, value ->> 1, value ->> 2, value ->> 3
                 FROM json_each(?) WHERE true
                 ON CONFLICT DO UPDATE SET changed = excluded.changed WHERE changed < excluded.changed",
            );
            self.catalog().write([note.bind(json(&counts))]).await?;
        }
        Ok(())
    }

    pub(crate) async fn rows_changed(
        &self,
        reports: &Reports,
        app: AppId,
        version: Version,
    ) -> Result<u64> {
        let mut counts = Vec::from_iter(
            statuses(reports).filter_map(|it| it.rows_changed.get(&version).copied()),
        );
        let answered =
            Vec::from_iter(reports.iter().filter(|it| it.1.is_some()).map(|it| it.0.group));
        let noted = Sql::new(
            "SELECT changed FROM upgraded_rows WHERE app = ? AND version = ?
                 AND home NOT IN (SELECT value FROM json_each(?))",
        );
        let noted = noted.bind(app).bind(version).bind(json(&answered));
        counts.extend(self.catalog().read(noted, |row| row.get::<u64>()).await?);
        Ok(counts.into_iter().sum())
    }
}
