//! What the catalog noted when this version of Tidewater took over from an earlier one.

use crate::Control;
use crate::databases::Entry;
use tidewater_catalog::{CATALOG_CLOCK, Sql, json};
use tidewater_model::{DbId, Result, Timestamp};

impl Control {
    /// The id and name of the next live database that has yet to be compared with the lake.
    pub async fn next_unverified(&self, after: DbId) -> Result<Option<(DbId, String)>> {
        let sql = Sql::new(
            "SELECT id, name FROM databases WHERE id = (
                SELECT (SELECT id FROM databases WHERE id BETWEEN max(first, ?1 + 1) AND last
                    AND +state = 'live' AND NOT hidden ORDER BY id LIMIT 1) AS next
                FROM unverified WHERE last > ?1 AND next NOTNULL ORDER BY first LIMIT 1)",
        );
        Ok(self.catalog().read(sql.bind(after), |row| (row.get(), row.get())).await?.pop())
    }

    /// Splits its range, and keeps the part before it only if that has a database that was passed over.
    pub async fn note_verified(&self, db: DbId) -> Result<()> {
        let statements = [
            "INSERT INTO unverified SELECT ?1 + 1, last FROM unverified
             WHERE first <= ?1 AND ?1 < last",
            "UPDATE unverified SET last = ?1 - 1 WHERE ?1 BETWEEN first AND last",
            "DELETE FROM unverified WHERE last = ?1 - 1 AND NOT EXISTS (SELECT 1 FROM databases
             WHERE id BETWEEN first AND last AND +state != 'deleted')",
        ];
        self.catalog().write(statements.map(|sql| Sql::new(sql).bind(db))).await.map(drop)
    }

    /// Gives up those of these databases that an earlier version was still loading. Returns all of
    /// them that are copies which will never be whole.
    pub async fn give_up_earlier_copies(&self, databases: &[DbId]) -> Result<Vec<DbId>> {
        let loading = Entry::select(
            "d.id IN (SELECT value FROM json_each(?)) AND d.state = 'loading'
             AND EXISTS (SELECT 1 FROM unverified WHERE d.id BETWEEN first AND last)",
        );
        for copy in self.catalog().read(loading.bind(json(&databases)), Entry::read).await? {
            self.abandon_copy(&copy).await?;
        }
        let given_up = Sql::new(
            "SELECT id FROM databases WHERE id IN (SELECT value FROM json_each(?))
             AND hidden AND state IN ('deleting', 'deleted')",
        );
        self.catalog().read(given_up.bind(json(&databases)), |row| row.get()).await
    }

    /// Records from before this time may be of a version that sent the lake no idempotency keys.
    pub async fn updated_at(&self) -> Result<Timestamp> {
        let sql = Sql::new("SELECT coalesce(max(at), 0) FROM updates");
        Ok(self.catalog().read(sql, |row| row.get()).await?[0])
    }

    /// For another catalog's time. One that has none was still run by an earlier version.
    pub async fn merge_update(&self, at: Option<Timestamp>) -> Result<()> {
        let sql = format!("INSERT OR IGNORE INTO updates VALUES (coalesce(?, {CATALOG_CLOCK}))");
        self.catalog().write([Sql::new(sql).bind(at)]).await.map(drop)
    }
}
