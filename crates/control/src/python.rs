//! Which apps and databases take Python's `libsql`, and which apps still use it. The gateway enforces this.

use crate::Control;
use crate::apps::no_such_app;
use futures::future::join_all;
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts, no_such_database};
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{AppId, Code, Error, Result};
use tidewater_net::Service;

/// Every app takes the client before this version, and those that exist by then go on taking it.
const SETTING_SINCE: ClusterVersion = ClusterVersion(4);
/// From this version on, each change of the setting is dated, so that the later wins in a merge of catalogs.
const CHOICES_SINCE: ClusterVersion = ClusterVersion(5);
/// A node that takes longer to hear of a change reads of it by itself.
const SPREAD_TIME: Duration = Duration::from_secs(5);

impl Control {
    pub(crate) async fn allow_python_libsql(&self, app: &str, is_allowed: bool) -> Result<()> {
        let version = self.cluster_version().await?;
        if version < SETTING_SINCE {
            return Err(too_early("app"));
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
        if found.is_empty() {
            return Err(no_such_app(app));
        }
        if version >= CHOICES_SINCE {
            self.spread_python_setting().await;
        }
        Ok(())
    }

    /// For a database with no app.
    pub(crate) async fn allow_python_libsql_at(&self, name: &str, is_allowed: bool) -> Result<()> {
        if self.cluster_version().await? < CHOICES_SINCE {
            return Err(too_early("database with no app"));
        }
        let find = Sql::new("SELECT app FROM databases WHERE name = ? AND state != 'deleted'");
        let choose = Sql::new(
            "INSERT INTO python_databases
             SELECT id, ?2, ?3 FROM databases WHERE name = ?1 AND state != 'deleted' AND app ISNULL
             ON CONFLICT DO UPDATE SET is_allowed = ?2, chosen_at = max(chosen_at + 1, ?3)",
        );
        let choose = choose.bind(name).bind(is_allowed).bind(self.now());
        let [mut found, _] = self.catalog().write([find.bind(name), choose]).await?;
        if found.pop().ok_or_else(|| no_such_database(name))?.get::<Option<AppId>>().is_some() {
            return Err(Code::Conflict.error(format!(
                "{name} goes by its app's setting: use `tidewater schema python-libsql APP`"
            )));
        }
        self.spread_python_setting().await;
        Ok(())
    }

    /// Has every node in reach renew its copy.
    async fn spread_python_setting(&self) {
        let config = self.net().config();
        let tell = |node: &NodeConfig| {
            self.net().call::<_, ()>(node.id, Service::PythonSetting, &(), SPREAD_TIME)
        };
        join_all(config.nodes.iter().filter(|node| node.role != Role::Store).map(tell)).await;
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
        self.catalog().write(statements.map(Sql::new)).await?;
        self.spread_python_setting().await;
        Ok(())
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

fn too_early(kind: &str) -> Error {
    Code::Conflict.error(format!(
        "every {kind} takes Python's libsql until the cluster's update is complete: finalize first, \
         with `tidewater cluster finalize`"
    ))
}
