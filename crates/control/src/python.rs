//! Which apps take Python's `libsql`, and which of them still use it. The gateway enforces this.

use crate::Control;
use crate::apps::no_such_app;
use tidewater_catalog::{Sql, Timeouts};
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{Code, Result};

/// Every app takes the client before this version, and those that exist by then go on taking it.
const SETTING_SINCE: ClusterVersion = ClusterVersion(4);
/// From this version on, each change of the setting is dated, so that the later wins in a merge of catalogs.
const CHOICES_SINCE: ClusterVersion = ClusterVersion(5);

impl Control {
    pub(crate) async fn allow_python_libsql(&self, app: &str, is_allowed: bool) -> Result<()> {
        let version = self.cluster_version().await?;
        if version < SETTING_SINCE {
            return Err(Code::Conflict.error(
                "every app takes Python's libsql until the cluster's update is complete: finalize \
                 first, with `tidewater cluster finalize`",
            ));
        }
        let change = Sql::new(match is_allowed {
            true => "INSERT OR IGNORE INTO python_libsql (app) SELECT id FROM apps WHERE name = ?",
            false => "DELETE FROM python_libsql WHERE app IN (SELECT id FROM apps WHERE name = ?)",
        });
        let find = Sql::new("SELECT 1 FROM apps WHERE name = ?");
        let choose = Sql::new(
            "INSERT INTO python_choices SELECT id, ?2, ?3 FROM apps WHERE name = ?1
             ON CONFLICT DO UPDATE SET is_allowed = ?2, chosen_at = max(chosen_at + 1, ?3)",
        );
        let choose = choose.bind(app).bind(is_allowed).bind(self.now());
        let mut statements = vec![find.bind(app), change.bind(app)];
        statements.extend((version >= CHOICES_SINCE).then_some(choose));
        let found = &self.catalog().write_all(statements).await?[0];
        if found.is_empty() { Err(no_such_app(app)) } else { Ok(()) }
    }

    /// Puts in force the choices that a merge of catalogs has brought.
    pub async fn follow_python_choices(&self) -> Result<()> {
        if self.cluster_version().await? < CHOICES_SINCE {
            return Ok(());
        }
        let statements = [
            "INSERT OR IGNORE INTO python_libsql (app) SELECT app FROM python_choices WHERE is_allowed",
            "DELETE FROM python_libsql WHERE app IN (SELECT app FROM python_choices WHERE NOT is_allowed)",
        ];
        self.catalog().write(statements.map(Sql::new)).await.map(drop)
    }

    /// Those that it has used in the last week, as far as the catalog answers.
    pub(crate) async fn apps_using_python_libsql(&self) -> Vec<String> {
        let select = Sql::new(
            "SELECT name FROM python_libsql JOIN apps ON id = app
             WHERE used_at > unixepoch('now', '-7 days') ORDER BY name",
        );
        let catalog = self.catalog().within(Timeouts::STATUS);
        catalog.read(select, |row| row.get()).await.unwrap_or_default()
    }
}
