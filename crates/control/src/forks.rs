//! What the catalog knows of where a fork's rows came from.

use crate::Control;
use serde::{Deserialize, Serialize};
use tidewater_catalog::{Sql, json};
use tidewater_model::{DbId, Result, Version};

/// The way that a fork's rows took from their source.
#[derive(Serialize, Deserialize)]
pub struct ForkPath {
    /// The source's version at the moment that was copied.
    pub from: Version,
    /// The releases whose changes to rows were then applied.
    pub ran: Vec<Version>,
}

pub struct ForkSource {
    pub db: DbId,
    pub name: String,
    /// `None` if 0.3.1 or earlier made the fork.
    pub path: Option<ForkPath>,
}

impl Control {
    /// Comes before the copy has any rows.
    pub async fn note_fork(&self, source: DbId, copy: DbId, path: &ForkPath) -> Result<()> {
        let sql = Sql::new("INSERT OR IGNORE INTO forks VALUES (?, ?, ?)");
        self.catalog().write([sql.bind(source).bind(copy).bind(json(path))]).await.map(drop)
    }

    pub async fn source_of_fork(&self, copy: DbId) -> Result<Option<ForkSource>> {
        let sql = Sql::new(
            "SELECT source, name, coalesce(path, 'null') FROM forks JOIN databases ON id = source
             WHERE copy = ? ORDER BY source DESC LIMIT 1",
        );
        let catalog = self.catalog();
        let found = catalog.read(sql.bind(copy), |row| ForkSource {
            db: row.get(),
            name: row.get(),
            path: row.json(),
        });
        Ok(found.await?.pop())
    }
}
