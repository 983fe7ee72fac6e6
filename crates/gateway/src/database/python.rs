//! Says whether a database refuses Python's `libsql`, and notes that client's use of the apps that take it.
//!
//! The answer needs nothing outside the home's region. The home says which database has the name and
//! what its app is, and each node keeps its own [copy of the setting](super::python_setting).

use super::python_setting::Setting;
use quick_cache::sync::Cache;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_catalog::{Router, Sql, Timeouts};
use tidewater_model::home::TokenTerms;
use tidewater_model::{AppId, Code, DbId, Error, Result};

const CACHED: usize = 65_536;
/// After so long the home is asked again, as another database may have taken the name.
const FRESH_TIME: Duration = Duration::from_secs(1);
/// How often a node tries to note that the client still uses an app.
const NOTE_TIME: Duration = Duration::from_secs(60);

pub struct PythonGate {
    router: Router,
    setting: Arc<Setting>,
    databases: Cache<String, (Instant, DbId, Option<AppId>)>,
    noted_at: Cache<AppId, Instant>,
}

impl PythonGate {
    pub fn start(router: Router) -> io::Result<Self> {
        let setting = Setting::start(router.clone())?;
        Ok(Self { router, setting, databases: Cache::new(CACHED), noted_at: Cache::new(CACHED) })
    }

    /// The error for the client's requests, unless the database takes them.
    pub async fn refusal(&self, name: &str) -> Result<Option<Error>> {
        let (db, app) = self.identify(name).await?;
        if self.setting.allows(db, app).await? {
            app.inspect(|app| self.note_use(*app));
            return Ok(None);
        }
        let switch = match app {
            Some(_) => "schema python-libsql APP".into(),
            None => format!("db python-libsql {name}"),
        };
        Ok(Some(Code::BadRequest.error(format!(
            "this was not run, because Python's libsql hides errors and can commit half of a \
             transaction: use the Python package `tidewater`. An operator can allow libsql with \
             `tidewater {switch} --allow`"
        ))))
    }

    async fn identify(&self, name: &str) -> Result<(DbId, Option<AppId>)> {
        let known = self.databases.get(name);
        if let Some((_, db, app)) = known.filter(|(at, ..)| at.elapsed() < FRESH_TIME) {
            return Ok((db, app));
        }
        let (db, app) = match (self.router.token_terms_at_home(name).await, known) {
            (Ok(TokenTerms { db, app, .. }), _) => (db, app),
            (Err(error), Some((_, db, app))) if error.code != Code::NotFound => (db, app),
            (Err(error), _) if error.code == Code::NotFound => return Err(error),
            (Err(error), _) => return Err(Code::Unavailable.error(error.message)),
        };
        self.databases.insert(name.into(), (Instant::now(), db, app));
        Ok((db, app))
    }

    fn note_use(&self, app: AppId) {
        if self.noted_at.get(&app).is_some_and(|at| at.elapsed() < NOTE_TIME)
            || !self.setting.is_for_apps()
        {
            return;
        }
        self.noted_at.insert(app, Instant::now());
        let router = self.router.clone();
        let note = Sql::new(
            "UPDATE python_libsql SET used_at = unixepoch()
             WHERE app = ? AND coalesce(used_at, 0) < unixepoch() - 3600",
        );
        tokio::spawn(async move {
            _ = router.catalog().within(Timeouts::STATUS).write([note.bind(app)]).await;
        });
    }
}
