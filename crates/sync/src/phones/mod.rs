//! The server's side of `@tidewater/sync`, whose protocol is in `docs/sync-protocol.md`.
//!
//! It runs on the node that a client talks to, and keeps no state there. A push is ordinary SQL at the
//! home, which moves its writer's mark in the same transaction. A pull is made from the database's
//! records, or else from queries at the home.

mod changes;
mod cursor;
mod definition;
mod displaced;
mod holdings;
mod lines;
mod marks;
mod ops;
mod orphans;
mod outdated;
mod own_rows;
mod owner;
mod permits;
mod portable;
mod pull;
mod push;
mod schema;
mod snapshot;
mod turso;
mod values;

pub use lines::MEDIA_TYPE;

use bytes::Bytes;
use futures::future::BoxFuture;
use quick_cache::sync::Cache;
use schema::FileSchema;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use tidewater_catalog::{Router, Timeouts};
use tidewater_live::{Live, Wanted};
use tidewater_model::follow::Standing;
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::mend::{Mend, Mended};
use tidewater_model::sql::{Command, Output, Rows, SqlError, SqlReply, SqlRequest, Statement};
use tidewater_model::{AppId, Code, DbId, Error, Position, Result, Version};
use tidewater_schema::App;
use tokio::runtime::{Builder, Handle};

const CACHED_APPS: usize = 16;
const CACHED_SCHEMAS: usize = 256;
/// Rows are encoded and decoded on these, so that serving threads have only to pass bytes on.
const THREADS: usize = 2;

/// Runs a request at the home, at the version that it names and with the rights of the client's token.
pub type Run = Box<dyn Fn(SqlRequest) -> BoxFuture<'static, Result<SqlReply>> + Send + Sync>;

/// One client's access to one database.
pub struct Caller {
    pub name: Arc<str>,
    pub db: DbId,
    /// The one in the URL.
    pub version: Option<Version>,
    /// Set if the token is for this user's rows alone.
    pub user: Option<Arc<str>>,
    pub run: Run,
}

impl Caller {
    fn wanted(&self, version: Option<Version>) -> Wanted {
        Wanted { name: self.name.clone(), db: Some(self.db), version, ..Wanted::default() }
    }

    /// Each statement's own result, and the one state of the database that they all read.
    async fn read_all(
        &self,
        version: Option<Version>,
        statements: Vec<Statement>,
    ) -> Result<(Vec<Result<Rows, SqlError>>, Position)> {
        let commands = statements.into_iter().map(Command::Execute).collect();
        let request = SqlRequest { commands, close: true, version, ..SqlRequest::default() };
        let reply = (self.run)(request).await?;
        let rows = |output| match output {
            Output::Execute(rows) => rows,
            _ => unreachable!("a statement is answered with rows"),
        };
        Ok((reply.results.into_iter().map(|it| it.map(rows)).collect(), reply.position))
    }

    async fn read(
        &self,
        version: Option<Version>,
        statement: Statement,
    ) -> Result<(Result<Rows, SqlError>, Position)> {
        let (mut results, position) = self.read_all(version, vec![statement]).await?;
        Ok((results.remove(0), position))
    }

    /// As [`Caller::read`], for a table that has no rows until somebody makes it.
    async fn read_if_made(
        &self,
        version: Option<Version>,
        statement: Statement,
    ) -> Result<(Rows, Position)> {
        let (rows, position) = self.read(version, statement).await?;
        Ok((if_made(rows)?, position))
    }
}

fn if_made(rows: Result<Rows, SqlError>) -> Result<Rows> {
    match rows {
        Err(error) if error.message.contains("no such table") => Ok(Rows::default()),
        rows => Ok(rows?),
    }
}

/// One node's service to sync clients. Clones share it.
#[derive(Clone)]
pub struct Phones(Arc<Shared>);

struct Shared {
    router: Router,
    live: Live,
    runtime: Handle,
    /// Signs cursors. All nodes have the same.
    key: [u8; 32],
    /// Hashes the keys of users' rows.
    key_for_rows: [u8; 32],
    /// By their newest version and its digest.
    apps: Cache<(AppId, (Version, u64)), App>,
    /// By a digest of all that they are made from.
    schemas: Cache<[u8; 32], Arc<FileSchema>>,
    /// The versions whose rules may be followed, each with the digest of its app.
    sound_rules: Cache<(AppId, u64, Version), ()>,
}

impl Phones {
    /// `secret` is one that all nodes share.
    pub fn start(router: Router, secret: &[u8]) -> std::io::Result<Self> {
        let mut runtime = Builder::new_multi_thread();
        let runtime = runtime.worker_threads(THREADS).thread_name("sync").enable_all().build()?;
        Ok(Self(Arc::new(Shared {
            live: Live::start(router.clone())?,
            router,
            runtime: Box::leak(Box::new(runtime)).handle().clone(),
            key: blake3::derive_key("tidewater sync cursors", secret),
            key_for_rows: blake3::derive_key("tidewater sync holdings", secret),
            apps: Cache::new(CACHED_APPS),
            schemas: Cache::new(CACHED_SCHEMAS),
            sound_rules: Cache::new(CACHED_SCHEMAS),
        })))
    }

    /// Answers `sync/push`.
    pub async fn push(&self, caller: Caller, body: Bytes) -> Result<String> {
        let phones = self.clone();
        let pushed =
            self.0.runtime.spawn(async move { phones.apply(&caller, parse(&body)?).await });
        pushed.await.map_err(|cause| Code::OutcomeUnknown.error(cause.to_string()))?
    }

    /// What a file knows its database by. No other database of any cluster has it.
    fn identity(&self, db: DbId) -> String {
        format!("{}-{db}", self.0.router.net().cluster())
    }

    fn check_identity(&self, db: DbId, of_file: &str) -> Result<()> {
        (of_file == self.identity(db)).then_some(()).ok_or_else(of_another_database)
    }

    /// The versions of the database's app that it has or is due to get. There are none if it has no app.
    async fn app(&self, caller: &Caller, standing: &Standing) -> Result<App> {
        let Some(id) = standing.app else { return Ok(App::default()) };
        let fetch = async {
            let (mut home, _) = self.0.live.stand(&caller.wanted(None)).await?;
            let (mut versions, mut next) = (Vec::new(), Version(1));
            while next <= standing.newest.0 {
                let call = GroupCall::Mend(Mend::Versions(id, next));
                let reply = self.0.router.call_home(&mut home, call, Timeouts::COMMIT).await?.0;
                let GroupReply::Mended(Mended::Versions(page)) = reply else {
                    unreachable!("versions were asked for")
                };
                let lacking = || Code::Unavailable.error("the database is moving: try again");
                next = page.last().ok_or_else(lacking)?.version.next();
                versions.extend(page);
            }
            // The home also has the releases that are staged for other databases.
            versions.retain(|it| it.version <= standing.newest.0);
            Ok(App::from_iter(versions))
        };
        self.0.apps.get_or_insert_async(&(id, standing.newest), fetch).await
    }
}

fn of_another_database() -> Error {
    Code::Conflict.error(
        "the local file was synced with another database, which may have had this name: \
         call rejoin() to go on with this one, or sync to a new file",
    )
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body).map_err(|cause| {
        let cause: String = cause.to_string().chars().take(300).collect();
        Code::BadRequest.error(format!("this is no request of the sync protocol: {cause}"))
    })
}

fn check_count(what: &str, count: usize, most: usize) -> Result<()> {
    let message = || format!("a request may have at most {most} {what}, and this has {count}");
    if count <= most { Ok(()) } else { Err(Code::TooLarge.error(message())) }
}
