//! Refuses Python's `libsql` at an app that doesn't allow it, and notes its use at one that does.
//!
//! The catalog has each app's setting. A region must serve without the catalog, so a node goes by what it
//! last heard, and takes the client if it has heard nothing.

use quick_cache::sync::Cache;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_catalog::{Router, Sql, Timeouts};
use tidewater_model::{AppId, Code, Result};

const CACHED_DATABASES: usize = 65_536;
/// After so long, the next request has the catalog asked again, and doesn't wait for that.
const FRESH_TIME: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct PythonGate {
    router: Router,
    /// When the catalog was last asked about each database, and whether its app then refused the client.
    known: Arc<Cache<String, (Instant, bool)>>,
}

impl PythonGate {
    pub fn new(router: Router) -> Self {
        Self { router, known: Arc::new(Cache::new(CACHED_DATABASES)) }
    }

    pub async fn admit(&self, database: &str) -> Result<()> {
        let is_refused = match self.known.get(database) {
            Some((asked_at, false)) if asked_at.elapsed() < FRESH_TIME => false,
            Some((_, false)) => {
                let (gate, database) = (self.clone(), database.to_owned());
                self.known.insert(database.clone(), (Instant::now(), false));
                tokio::spawn(async move { gate.learn(&database, false).await });
                false
            }
            known => self.learn(database, known.is_some()).await,
        };
        if !is_refused {
            return Ok(());
        }
        Err(Code::BadRequest.error(
            "this was not run, because Python's libsql hides errors and can commit half of a \
             transaction: use the Python package `tidewater`. An operator can allow libsql with \
             `tidewater schema python-libsql APP --allow`",
        ))
    }

    async fn learn(&self, database: &str, was_refused: bool) -> bool {
        let is_refused = self.is_refused(database).await.unwrap_or(was_refused);
        self.known.insert(database.into(), (Instant::now(), is_refused));
        is_refused
    }

    /// This fails until the catalog has the table, which comes with cluster version 4.
    async fn is_refused(&self, database: &str) -> Result<bool> {
        let catalog = self.router.catalog().within(Timeouts::STATUS);
        let select = Sql::new(
            "SELECT databases.app, allowed.app NOTNULL, coalesce(used_at, 0) > unixepoch() - 3600
             FROM databases LEFT JOIN python_libsql AS allowed USING (app)
             WHERE name = ? AND databases.app NOTNULL AND state != 'deleted'",
        );
        let found =
            catalog.read(select.bind(database), |row| (row.get::<AppId>(), row.flag(), row.flag()));
        let Some((id, is_allowed, is_noted)) = found.await?.pop() else { return Ok(false) };
        if is_allowed && !is_noted {
            let note = Sql::new("UPDATE python_libsql SET used_at = unixepoch() WHERE app = ?");
            _ = catalog.write([note.bind(id)]).await;
        }
        Ok(!is_allowed)
    }
}
