//! The cheap way to upgrade, for the thread that serves requests.
//!
//! Most releases only change the schema's text. What to write, and the fingerprint that results,
//! are worked out for the first database that has a fingerprint, and remembered for the rest.

use crate::connection::{Connection, Key};
use crate::header::Fingerprint;
use crate::host::Host;
use crate::meter::Stop;
use crate::shape::Own;
use crate::{App, Commit, Context, Engine, Upgraded, request};
use parking_lot::Mutex;
use rusqlite::config::DbConfig;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use tidewater_model::Version;
use tidewater_schema::Rewording;

/// Stands for the lens in the key of a connection that may write to `sqlite_schema`.
const WRITES_SCHEMA: u64 = u64::MAX;
/// Past this much, all are forgotten.
const KNOWN_BYTES: usize = 4 << 20;
const ENTRY_BYTES: usize = 256;

/// `None` for an upgrade that takes more than text.
type Reworded = Option<Arc<(Rewording, Fingerprint)>>;
/// The fingerprint and version of a database, and the lens of the version that it is to reach.
type Start = (Fingerprint, Version, u64);

#[derive(Default)]
pub struct Rewordings(Mutex<(FxHashMap<Start, Reworded>, usize)>);

impl Rewordings {
    fn get(&self, start: &Start) -> Option<Reworded> {
        self.0.lock().0.get(start).cloned()
    }

    fn remember(&self, start: Start, reworded: Reworded) {
        let (known, bytes) = &mut *self.0.lock();
        if *bytes > KNOWN_BYTES {
            (*known, *bytes) = Default::default();
        }
        *bytes += ENTRY_BYTES + reworded.as_ref().map_or(0, |reworded| reworded.0.bytes());
        known.insert(start, reworded);
    }
}

impl Engine {
    /// As [`Engine::upgrade`] if only text changes. Any other upgrade is over budget.
    pub fn reword(&self, context: Context<'_>, to: Version) -> Upgraded {
        let Some(app) = context.app else { return Upgraded::OverBudget };
        match Host::serve(context, |host| self.reword_on(host, app, to)) {
            Ok(commit) => Upgraded::Done { commit, failure: None },
            Err(Stop::OverBudget) => Upgraded::OverBudget,
            Err(stop) => Upgraded::Refused(stop.into_error()),
        }
    }

    fn reword_on(&self, host: &Host<'_>, app: &App, to: Version) -> Result<Option<Commit>, Stop> {
        let header = host.draft.borrow().header.clone();
        if header.has_own_schema
            || header.is_unchecked
            || header.version >= to
            || app.changes_data(header.version)
            || app.misses_defaults(header.version, to)
        {
            return Err(Stop::OverBudget);
        }
        let start = (header.fingerprint, header.version, app.past_lens(to, to)?.id());
        let known = self.0.rewordings.get(&start);
        if known.as_ref().is_some_and(Option::is_none) {
            return Err(Stop::OverBudget);
        }
        let connection = self.schema_writer(host, header.fingerprint)?;
        let apply = |rewording: &Rewording| {
            connection.handle.prepare_cached("BEGIN")?.execute([])?;
            rewording.apply(&connection.handle)?;
            connection.handle.prepare_cached("COMMIT")?.execute([])
        };
        let reworded = match known.flatten() {
            Some(reworded) => apply(&reworded.0).map(|_| Some(reworded))?,
            None => {
                let mut reworded = None;
                if let Some(new) = Rewording::new(&connection.handle, app, header.version, to)? {
                    apply(&new)?;
                    reworded =
                        Some(Arc::new((new, connection.shape.fingerprint(&connection.handle)?)));
                }
                self.0.rewordings.remember(start, reworded.clone());
                reworded
            }
        };
        let shape = connection.shape.clone();
        self.0.pool.give_back(connection);
        let fingerprint = reworded.ok_or(Stop::OverBudget)?.1;
        host.capture.borrow_mut().start_from(shape.clone());
        {
            let mut draft = host.draft.borrow_mut();
            (draft.header.fingerprint, draft.header.version) = (fingerprint, to);
            draft.commit();
        }
        request::collect(&self.0, host, &shape)
    }

    /// It never loads the text that it writes, so it stays fit for the databases yet to upgrade.
    fn schema_writer(
        &self,
        host: &Host<'_>,
        fingerprint: Fingerprint,
    ) -> Result<Box<Connection>, Stop> {
        let key = Key {
            fingerprint,
            lens: Some(WRITES_SCHEMA),
            settings: Default::default(),
            guards_parents: false,
        };
        if let Some(connection) = self.0.pool.take(&key) {
            return Ok(connection);
        }
        let connection = Connection::open(key, Own::default(), host)?;
        connection.handle.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false)?;
        connection.handle.execute_batch("PRAGMA writable_schema = ON")?;
        Ok(connection.into())
    }
}
