//! The audit trail: who read the past or changed what, and when.
//!
//! An entry is synced to this node's disk before the reply that it describes leaves, and goes from
//! there to the catalog. So a read of the past waits for no other node, and works without the catalog.

mod calls;
mod table;

pub use calls::Audited;

use crate::lines;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tidewater_auth::{Authority, Grant, TokenId};
use tidewater_catalog::Router;
use tidewater_catalog::batch::{Batcher, batcher};
use tidewater_model::{Code, Result, Timestamp};
use tidewater_net::{FileKind, Service, read_what_is_left, write_file};
use tidewater_threads::workers::{self, Priority};
use tokio::sync::{Mutex, Notify};

const FILE: &str = "audit-1";
/// Past this many entries that the catalog hasn't taken, whatever would add one is refused.
const MOST_WAITING: usize = 100_000;
const BATCH: usize = 1000;
/// The file is cut back to what is waiting once the catalog has this many of its entries.
const STALE_ENTRIES: usize = 10 * BATCH;
/// Between hand-overs that nobody waits for, so that each takes many entries.
const PAUSE: Duration = Duration::from_millis(250);
const CATALOG_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Sorts by time.
    id: String,
    time: String,
    action: String,
    who: Who,
    pub db: Option<String>,
    pub app: Option<String>,
    outcome: Outcome,
    pub details: Map<String, Value>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Who {
    id: Option<TokenId>,
    name: String,
    scope: String,
}

/// A change is first recorded as unknown, so that a crash in the middle of it leaves a trace.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Outcome {
    Unknown,
    Done,
    /// Takes the entry back.
    Refused,
}

impl Entry {
    pub fn new(action: &str, caller: &Grant) -> Self {
        let time = Timestamp::now();
        Self {
            id: format!("{}{:08x}", first_id_at(time), rand::random::<u32>()),
            time: time.to_string(),
            action: action.into(),
            who: Who { id: caller.id, name: caller.name(), scope: caller.scope.to_string() },
            db: None,
            app: None,
            outcome: Outcome::Done,
            details: Map::new(),
        }
    }
}

fn first_id_at(time: Timestamp) -> String {
    format!("{:016x}", time.0.max(0))
}

/// Clones share it.
#[derive(Clone)]
pub struct Audit(Arc<Shared>);

struct Shared {
    router: Router,
    file: PathBuf,
    appends: Batcher<String, ()>,
    /// The entries that the catalog may lack, as JSON. Its lock is also the file's.
    waiting: Mutex<Vec<String>>,
    /// How many of the file's entries the catalog has. Whoever hands some over holds it.
    handed_over: Mutex<usize>,
    added: Notify,
}

impl Audit {
    pub fn start(router: Router) -> io::Result<Self> {
        let file = router.net().my_config().dir.join(FILE);
        let text = read_what_is_left(&router.net().my_config().dir, FILE)?;
        let whole = text.lines().filter(|line| serde_json::from_str::<Entry>(line).is_ok());
        let waiting = Mutex::new(whole.map(String::from).collect());
        let ((appends, batches), (handed_over, added)) = (batcher(), Default::default());
        let audit = Self(Arc::new(Shared { router, file, appends, waiting, handed_over, added }));
        let writer = audit.clone();
        batches.serve(BATCH, 1, move |entries| writer.clone().append(entries));
        let server = audit.clone();
        audit.0.router.net().answer(Service::Audit, 64, move |_, ()| {
            let audit = server.clone();
            async move { audit.hand_over_soon().await }
        });
        tokio::spawn(audit.clone().keep_handing_over());
        tokio::spawn(table::keep_trimming(audit.0.router.clone()));
        Ok(audit)
    }

    /// Those over the Postgres protocol, which don't pass the gateway.
    pub fn record_queries_of(&self, authority: &Authority) {
        let audit = self.clone();
        authority.record_queries_with(move |caller, app, at| {
            let (audit, mut entry) = (audit.clone(), Entry::new("query", caller));
            entry.app = Some(app.into());
            entry.details.extend(at.map(|moment| ("at".into(), moment.to_string().into())));
            Box::pin(async move { audit.record(entry).await })
        });
    }

    /// Returns once the entry would survive a crash.
    pub async fn record(&self, entry: Entry) -> Result<()> {
        let text = tidewater_catalog::json(&entry);
        if entry.outcome == Outcome::Done {
            tracing::info!(target: "tidewater::audit", entry = text);
        }
        let Err(cause) = self.0.appends.submit(text.clone()).await else { return Ok(()) };
        // A node whose disk is full must still be able to delete a database.
        table::insert(&self.0.router, &[text]).await.map_err(|error| {
            Code::Unavailable
                .error(format!("this can't be put in the audit trail: {cause}; {error}"))
        })
    }

    async fn append(self, entries: Vec<String>) -> Result<Vec<()>> {
        let mut waiting = self.0.waiting.lock().await;
        if waiting.len() >= MOST_WAITING {
            return Err(Code::Unavailable.error("too many entries are waiting for the catalog"));
        }
        lines::append(&self.0.file, &entries).await?;
        self.0.added.notify_one();
        Ok(entries.into_iter().map(|entry| waiting.push(entry)).collect())
    }

    async fn keep_handing_over(self) {
        loop {
            match self.clone().hand_over().await {
                Ok(()) => self.0.added.notified().await,
                Err(_) => tokio::time::sleep(4 * PAUSE).await,
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Says whether the catalog has all that this node had recorded. If not, it will later.
    async fn hand_over_soon(&self) -> bool {
        let done = tokio::time::timeout(CATALOG_TIME, tokio::spawn(self.clone().hand_over())).await;
        matches!(done, Ok(Ok(Ok(()))))
    }

    async fn hand_over(self) -> Result<()> {
        let mut handed_over = self.0.handed_over.lock().await;
        let entries = self.0.waiting.lock().await.clone();
        for batch in entries.chunks(BATCH) {
            table::insert(&self.0.router, batch).await?;
            self.0.waiting.lock().await.drain(..batch.len());
            *handed_over += batch.len();
        }
        if *handed_over >= STALE_ENTRIES {
            let waiting = self.0.waiting.lock().await;
            let (file, text) = (self.0.file.clone(), waiting.join("\n"));
            let cut =
                workers::run(Priority::Node, move || write_file(&file, text, FileKind::Secret));
            if cut.await.is_ok() {
                *handed_over = 0;
            }
        }
        Ok(())
    }
}
