//! Follows a database's committed transactions from any node, and streams changes to listeners.
//!
//! ```text
//! home's leader ── news ──▶ watch ──▶ inbox ──▶ follower ──▶ events ──▶ outlet
//! home's buffer, or else the lake ── pages ──────▲
//! ```
//!
//! A [`Follower`] is a cursor, and takes only the record after it. News merely saves it from asking. So
//! whatever is lost, doubled or dropped on the way costs time, and leaves no gap and no repeat.

mod cursor;
pub mod events;
mod follower;
mod inbox;
mod outlet;
mod own_schema;
mod pages;
mod releases;
mod transaction;
mod watches;

pub use cursor::{Cursor, LAST_RECORD};
pub use follower::{Follower, Wanted};
pub use outlet::{Outlet, Pace};
pub use transaction::{RowChange, Transaction};

use quick_cache::sync::Cache;
use std::sync::Arc;
use tidewater_catalog::{Home, Router, Timeouts};
use tidewater_model::follow::{Follow, Followed, Standing};
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::schema::Schema;
use tidewater_model::{AppId, Code, DbId, Result, Version};
use tokio::runtime::{Builder, Handle};

const CACHED_SCHEMAS: usize = 128;
/// Events are made here, so that serving threads have only to write them out.
const THREADS: usize = 2;

/// One node's followers. Clones share it.
#[derive(Clone)]
pub struct Live(Arc<Shared>);

struct Shared {
    router: Router,
    runtime: Handle,
    watches: watches::Watches,
    pages: pages::Pages,
    /// By a digest too, since a reseed may give a version's number out again.
    schemas: Cache<(AppId, Version, u64), Arc<Schema>>,
}

impl Live {
    pub fn start(router: Router) -> std::io::Result<Self> {
        let mut runtime = Builder::new_multi_thread();
        let runtime = runtime.worker_threads(THREADS).thread_name("live").enable_all().build()?;
        let runtime = Box::leak(Box::new(runtime)).handle().clone();
        let ((watches, pages), schemas) = (Default::default(), Cache::new(CACHED_SCHEMAS));
        Ok(Self(Arc::new(Shared { router, runtime, watches, pages, schemas })))
    }

    async fn ask(&self, home: &Home, call: Follow) -> Result<Followed> {
        let (mut home, call) = (home.clone(), GroupCall::Follow(call));
        Ok(followed(self.0.router.call_home(&mut home, call, Timeouts::SQL).await?.0))
    }

    /// One version of the database's app, even a retired one.
    pub async fn app_schema(&self, name: &str, db: DbId, version: Version) -> Result<Arc<Schema>> {
        let wanted = Wanted { name: name.into(), db: Some(db), ..Wanted::default() };
        let (home, Standing { app, newest, .. }) = self.stand(&wanted).await?;
        let unknown = || Code::NotFound.error(format!("{name} has no schema version {version}"));
        let app = app.filter(|_| version <= newest.0).ok_or_else(unknown)?;
        self.schema(&home, (app, version, newest.1)).await
    }

    async fn schema(&self, home: &Home, key: (AppId, Version, u64)) -> Result<Arc<Schema>> {
        let fetch = async {
            match Box::pin(self.ask(home, Follow::AppSchema(key.0, key.1))).await? {
                Followed::Schema(schema) => Ok(Arc::new(schema)),
                _ => unreachable!("a schema was asked for"),
            }
        };
        self.0.schemas.get_or_insert_async(&key, fetch).await
    }
}

fn followed(reply: GroupReply) -> Followed {
    let GroupReply::Followed(reply) = reply else { unreachable!("it answers a follower's call") };
    reply
}
