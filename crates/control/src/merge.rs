//! Adds to the catalog what only a catalog of another history has. Each step is safe to repeat.
//!
//! Audit entries and databases have ids that are never given out twice, so both merge by union.

use crate::Control;
use serde::{Deserialize, Serialize};
use tidewater_catalog::recovery::{Rule, rule_of};
use tidewater_catalog::{Sql, json};
use tidewater_model::{AppId, DbId, GroupId, Result, Timestamp};

const WRITTEN_TOGETHER: usize = 1000;

/// A row of the `audit` table.
#[derive(Serialize, Deserialize)]
pub struct AuditRow {
    pub id: String,
    pub action: String,
    pub db: Option<String>,
    pub copy: Option<String>,
    pub entry: String,
}

/// What it takes to find a deleted database's past by its name.
#[derive(Serialize, Deserialize)]
pub struct DeletedDatabase {
    pub db: DbId,
    pub name: String,
    pub app: Option<AppId>,
    pub home: GroupId,
    /// It was a copy that never became whole.
    pub is_hidden: bool,
    pub deleted_at: Timestamp,
}

impl Control {
    /// Where both have an entry, the one that knows its call's outcome stands.
    pub async fn merge_audit(&self, rows: &[AuditRow]) -> Result<()> {
        let sql = Sql::new(
            "INSERT INTO audit (id, action, db, copy, entry)
             SELECT value->>'id', value->>'action', value->>'db', value->>'copy',
                iif(value->>'action' = 'restore',
                    json_remove(value->>'entry', '$.details.schema'), value->>'entry')
             FROM json_each(?) WHERE true
             ON CONFLICT DO UPDATE SET entry = excluded.entry, db = excluded.db, copy = excluded.copy
             WHERE entry->>'outcome' = 'unknown' AND excluded.entry->>'outcome' <> 'unknown'",
        );
        self.catalog().write([sql.bind(json(&rows))]).await.map(drop)
    }

    /// Adds rows by their table's rule, unless this catalog is of a format that lacks the table.
    pub async fn merge_rows(&self, table: &str, rows: &[serde_json::Value]) -> Result<()> {
        let Some(Rule::Added { columns, ending }) = rule_of(table) else { return Ok(()) };
        let exists = Sql::new("SELECT 1 FROM sqlite_schema WHERE name = ?").bind(table);
        if self.catalog().read(exists, |_| ()).await?.is_empty() {
            return Ok(());
        }
        let values = (0..columns.split(',').count()).map(|place| format!("value->>{place}"));
        let values = Vec::from_iter(values).join(", ");
        let sql =
            format!("INSERT INTO {table} ({columns}) SELECT {values} FROM json_each(?) {ending}");
        self.catalog().write([Sql::new(sql).bind(json(&rows))]).await.map(drop)
    }

    /// Leaves alone those that the catalog lists.
    pub async fn list_deleted(&self, databases: &[DeletedDatabase]) -> Result<()> {
        for page in databases.chunks(WRITTEN_TOGETHER) {
            let sql = Sql::new(
                "INSERT OR IGNORE INTO databases (id, name, app, first_home, home, state, hidden, since)
                 SELECT value->>'db', value->>'name', value->>'app', value->>'home', value->>'home',
                    'deleted', value->>'is_hidden', value->>'deleted_at'
                 FROM json_each(?)",
            );
            self.catalog().write([sql.bind(json(&page))]).await?;
        }
        Ok(())
    }

    /// Ends those that the catalog lists, each as of the time of its delete, which orders a name's databases.
    pub async fn date_deletes(&self, deletes: &[(DbId, Timestamp)]) -> Result<()> {
        for page in deletes.chunks(WRITTEN_TOGETHER) {
            let sql = Sql::new(
                "UPDATE databases SET state = 'deleted', since = other.value->>1 FROM json_each(?) other
                 WHERE databases.id = other.value->>0 AND state != 'deleted'",
            );
            self.catalog().write([sql.bind(json(&page))]).await?;
        }
        Ok(())
    }

    /// Each database's tokens from before that time stay revoked.
    pub async fn merge_revocations(&self, revoked: &[(DbId, Timestamp)]) -> Result<()> {
        for page in revoked.chunks(WRITTEN_TOGETHER) {
            let sql = Sql::new(
                "UPDATE databases SET tokens_revoked_before = other.value->>1 FROM json_each(?) other
                 WHERE databases.id = other.value->>0 AND tokens_revoked_before < other.value->>1",
            );
            self.catalog().write([sql.bind(json(&page))]).await?;
        }
        Ok(())
    }

    /// The times of the reseeds whose replaced catalogs have been merged.
    pub async fn merges(&self) -> Result<Vec<Timestamp>> {
        self.catalog().read(Sql::new("SELECT reseeded_at FROM merges"), |row| row.get()).await
    }

    pub async fn note_merges(&self, reseeds: &[Timestamp]) -> Result<()> {
        let sql = Sql::new("INSERT OR IGNORE INTO merges SELECT value FROM json_each(?)");
        self.catalog().write([sql.bind(json(&reseeds))]).await.map(drop)
    }
}
