//! What the catalog noted when this version of Tidewater took over from an earlier one.

use crate::Control;
use tidewater_catalog::{CATALOG_CLOCK, Sql};
use tidewater_model::{DbId, Result, Timestamp};

impl Control {
    /// The id and name of the next live database that has yet to be compared with the lake.
    pub async fn next_unverified(&self, after: DbId) -> Result<Option<(DbId, String)>> {
        let sql = Sql::new(
            "SELECT d.id, d.name FROM unverified CROSS JOIN databases d
             ON d.id BETWEEN max(first, ?1 + 1) AND last
             WHERE last > ?1 AND d.state = 'live' AND NOT d.hidden ORDER BY first, d.id LIMIT 1",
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
             WHERE id BETWEEN first AND last AND state != 'deleted')",
        ];
        self.catalog().write(statements.map(|sql| Sql::new(sql).bind(db))).await.map(drop)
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
