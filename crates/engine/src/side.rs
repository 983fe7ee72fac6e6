//! The side file: what the engine remembers about a database, where no client's SQL can see it.
//!
//! It is a second SQLite file within the database's pages, so it commits, replicates and moves
//! with them. It holds the ids of own tables, and the replies to requests that had idempotency
//! keys. A database that has neither has no side file.

use crate::host::Host;
use crate::meter::Stop;
use crate::shape::{Own, short_hash};
use crate::sqlite::{File, Handle, Host as _};
use crate::{Done, PAGE_BYTES};
use parking_lot::Mutex;
use rusqlite::OptionalExtension;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;
use tidewater_model::sql::{Output, Session, SqlError, SqlRequest};
use tidewater_model::{Code, Position, limits};

const OWN_SCHEMA_KEY: &[u8] = b"";

/// Keys are hashes, so the few that follow a new one are a fair sample. Looking at eight keeps
/// expired ones to about an eighth of the file.
const SWEEP: &str = "DELETE FROM kept WHERE expires <= ?2
    AND key IN (SELECT key FROM kept WHERE key > ?1 ORDER BY key LIMIT 8)";

pub struct Side {
    /// As many as there have been calls at once.
    idle: Mutex<Vec<Handle>>,
    key_life: Duration,
}

impl Default for Side {
    fn default() -> Self {
        Self::new(limits::IDEMPOTENCY_KEY_LIFE)
    }
}

pub type Results = Vec<Result<Output, SqlError>>;

#[derive(Serialize, Deserialize)]
struct Remembered<R, S> {
    request: [u8; 16],
    results: R,
    session: S,
    position: Position,
}

impl Side {
    pub fn new(key_life: Duration) -> Self {
        Self { idle: Mutex::default(), key_life }
    }

    pub fn own(&self, host: &Host<'_>) -> Result<Own, Stop> {
        if !host.draft.borrow().header.has_own_schema {
            return Ok(Own::default());
        }
        self.get(host, OWN_SCHEMA_KEY)?.ok_or_else(damaged)
    }

    pub fn set_own(&self, host: &Host<'_>, own: &Own) -> Result<(), Stop> {
        host.draft.borrow_mut().header.has_own_schema = true;
        self.put(host, OWN_SCHEMA_KEY, i64::MAX, &own.encode())
    }

    /// The first reply to this request, if it is a repeat.
    pub fn recall(&self, host: &Host<'_>, request: &SqlRequest) -> Result<Option<Done>, Stop> {
        let Some(key) = &request.idempotency_key else { return Ok(None) };
        match self.get::<Remembered<_, _>>(host, &short_hash(key.as_bytes()))? {
            Some(first) if first.request != digest(request) => Err(Code::Conflict
                .error("this Idempotency-Key was used for a different request: choose a new key")
                .into()),
            first => Ok(first.map(|Remembered { results, session, position, .. }| Done {
                results,
                session,
                commit: None,
                transaction: None,
                repeats: Some(position),
            })),
        }
    }

    pub fn remember(
        &self,
        host: &Host<'_>,
        request: &SqlRequest,
        results: &Results,
        session: &Session,
    ) -> Result<(), Stop> {
        let Some(key) = &request.idempotency_key else { return Ok(()) };
        let value =
            encode(&Remembered { request: digest(request), results, session, position: host.next });
        let expires = host.now().plus(self.key_life);
        self.put(host, &short_hash(key.as_bytes()), expires.0, &value)
    }

    fn get<T: DeserializeOwned>(&self, host: &Host<'_>, key: &[u8]) -> Result<Option<T>, Stop> {
        if host.page_count(File::Side) == 0 {
            return Ok(None);
        }
        let value: Option<Vec<u8>> = self.with_handle(host, |handle| {
            let sql = "SELECT value FROM kept WHERE key = ?1 AND expires > ?2";
            handle.prepare_cached(sql)?.query_row((key, host.now().0), |row| row.get(0)).optional()
        })?;
        value.map(|value| postcard::from_bytes(&value).map_err(|_| damaged())).transpose()
    }

    fn put(&self, host: &Host<'_>, key: &[u8], expires: i64, value: &[u8]) -> Result<(), Stop> {
        self.with_handle(host, |handle| {
            handle.prepare_cached(SWEEP)?.execute((key, host.now().0))?;
            let sql = "REPLACE INTO kept VALUES (?1, ?2, ?3)";
            handle.prepare_cached(sql)?.execute((key, expires, value)).map(drop)
        })
    }

    fn with_handle<T>(
        &self,
        host: &Host<'_>,
        work: impl FnOnce(&Handle) -> rusqlite::Result<T>,
    ) -> Result<T, Stop> {
        let exists = host.page_count(File::Side) > 0;
        let idle = self.idle.lock().pop();
        let handle = match idle.filter(|_| exists) {
            Some(handle) => handle,
            None => open(exists)?,
        };
        let result = work(&handle)?;
        if handle.forget_pages() {
            self.idle.lock().push(handle);
        }
        Ok(result)
    }
}

fn open(exists: bool) -> rusqlite::Result<Handle> {
    let handle = Handle::open(File::Side)?;
    handle.pragma_update(None, "page_size", PAGE_BYTES as u32)?;
    handle.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA temp_store = MEMORY")?;
    if !exists {
        handle.execute_batch("CREATE TABLE kept(key PRIMARY KEY, expires, value) WITHOUT ROWID")?;
    }
    Ok(handle)
}

/// Leaves out the session, which a client that has lost a reply may have lost too.
fn digest(request: &SqlRequest) -> [u8; 16] {
    short_hash(&encode(&request.commands))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory can't fail")
}

fn damaged() -> Stop {
    Code::Unavailable.error("the database's side file is damaged: restore it from history").into()
}
