//! The audit trail: who read the past or changed what, and when.
//!
//! An entry is synced to this node's disk and another's before the reply that it describes leaves,
//! and goes from both to the catalog. So a read of the past works without the catalog. If this node's disk
//! fails or hangs, the catalog takes its place.

mod calls;
mod copies;
mod earlier;
mod file;
mod table;

pub use calls::Audited;

use copies::Copies;
use file::File;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tidewater_auth::{Authority, Grant, TokenId};
use tidewater_catalog::Router;
use tidewater_catalog::batch::{Batcher, batcher};
use tidewater_model::{Code, Result, Timestamp};
use tidewater_net::Service;
use tokio::sync::{Mutex, Notify};
use tokio::time::timeout;

/// These are ways out of an outage, so they go on with one copy of their entry.
const URGENT: [&str; 3] = ["revoke", "declare-dead", "vouch"];
/// Past this many entries that the catalog hasn't taken, whatever would add one is refused.
const MOST_WAITING: usize = 100_000;
const BATCH: usize = 1000;
/// The file keeps at least this many entries that the catalog has, in case that is put back.
const KEPT_ENTRIES: usize = 10 * BATCH;
/// Between hand-overs that nobody waits for, so that each takes many entries.
const PAUSE: Duration = Duration::from_millis(250);
/// Between looks at whether the catalog still has what it was given.
const CHECK_TIME: Duration = Duration::from_secs(30);
/// A disk that takes longer for an entry may hang, so the catalog is asked as well.
const DISK_TIME: Duration = Duration::from_secs(1);
/// How long it is still waited for, if the catalog has failed too.
const LONGEST_DISK_TIME: Duration = Duration::from_secs(10);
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
    /// Takes the entry back. It stays as a mark, since a copy of the entry may still come.
    Refused,
}

impl Entry {
    /// It gets its time and its id from the [`Audit`] that records it.
    pub fn new(action: &str, caller: &Grant) -> Self {
        Self {
            id: String::new(),
            time: String::new(),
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
    file: File,
    appends: Batcher<String, ()>,
    copies: Batcher<String, ()>,
    /// The entries that the catalog may lack, as JSON. Its lock is also the file's.
    waiting: Mutex<Vec<String>>,
    /// Whoever hands some over holds it.
    handed_over: Mutex<HandedOver>,
    added: Notify,
}

/// The file's other entries, which the catalog has taken.
#[derive(Default)]
struct HandedOver {
    entries: Vec<String>,
    /// The stamp of the last hand-over, or zero before the first.
    stamp: Timestamp,
}

#[derive(Serialize, Deserialize)]
enum Call {
    HandOver,
    Keep(Vec<String>),
}

impl Audit {
    pub fn start(router: Router) -> io::Result<Self> {
        let net = router.net().clone();
        let (file, waiting) = File::open(&net.my_config().dir)?;
        let ((appends, to_append), (copies, to_copy)) = (batcher(), batcher());
        let (waiting, (handed_over, added)) = (Mutex::new(waiting), Default::default());
        let shared = Shared { router, file, appends, copies, waiting, handed_over, added };
        let audit = Self(Arc::new(shared));
        let writer = audit.clone();
        to_append.serve(BATCH, 1, move |entries| writer.clone().append(entries));
        let server = audit.clone();
        net.answer(Service::Audit, 64, move |_, call| server.clone().answer(call));
        let copier = Arc::new(Copies::default());
        to_copy.serve(BATCH, 8, move |entries: Vec<String>| {
            let (copier, net, done) = (copier.clone(), net.clone(), vec![(); entries.len()]);
            async move { copier.make(&net, entries).await.map(|()| done) }
        });
        tokio::spawn(audit.clone().keep_handing_over());
        tokio::spawn(table::keep_trimming(audit.0.router.clone()));
        Ok(audit)
    }

    async fn answer(self, call: Call) -> bool {
        match call {
            Call::HandOver => self.hand_over_soon().await,
            Call::Keep(mut entries) => {
                entries.iter_mut().for_each(|entry| _ = earlier::drop_sql(entry));
                self.append(entries).await.is_ok()
            }
        }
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

    /// Dates a new entry by the cluster's time. One that is recorded again keeps its date.
    fn date(&self, entry: &mut Entry) {
        if entry.id.is_empty() {
            let time = self.0.router.net().likely_now();
            entry.id = format!("{}{:08x}", first_id_at(time), rand::random::<u32>());
            entry.time = time.to_string();
        }
    }

    /// Returns once the entry would survive the loss of this node.
    pub async fn record(&self, mut entry: Entry) -> Result<()> {
        self.date(&mut entry);
        match self.0.copies.submit(tidewater_catalog::json(&entry)).await {
            Err(error) if !URGENT.contains(&&*entry.action) => Err(error),
            _ => self.record_here(entry).await,
        }
    }

    /// For a call that has been recorded as unknown, and has run.
    async fn record_outcome(&self, entry: Entry) -> Result<()> {
        let copy = self.0.copies.submit(tidewater_catalog::json(&entry));
        futures::join!(copy, self.record_here(entry)).1
    }

    async fn record_here(&self, entry: Entry) -> Result<()> {
        let text = tidewater_catalog::json(&entry);
        if entry.outcome == Outcome::Done {
            tracing::info!(target: "tidewater::audit", entry = text);
        }
        let on_disk = self.0.appends.submit(text.clone()).shared();
        if let Ok(Ok(())) = timeout(DISK_TIME, on_disk.clone()).await {
            return Ok(());
        }
        // A node whose disk is full or hangs must still be able to answer a query, or delete a database.
        let entries = [text];
        let in_catalog = tokio::select! {
            Ok(()) = on_disk.clone() => return Ok(()),
            inserted = table::insert(&self.0.router, &entries) => inserted,
        };
        let Err(error) = in_catalog else { return Ok(()) };
        let hangs = |_| Err(Code::Unavailable.error("this node's disk hangs"));
        timeout(LONGEST_DISK_TIME, on_disk).await.unwrap_or_else(hangs).map_err(|cause| {
            Code::Unavailable
                .error(format!("this can't be put in the audit trail: {cause}; {error}"))
        })
    }

    async fn append(self, entries: Vec<String>) -> Result<Vec<()>> {
        let mut waiting = self.0.waiting.lock().await;
        if waiting.len() >= MOST_WAITING {
            return Err(Code::Unavailable.error("too many entries are waiting for the catalog"));
        }
        self.0.file.append(&entries).await?;
        self.0.added.notify_one();
        Ok(entries.into_iter().map(|entry| waiting.push(entry)).collect())
    }

    async fn keep_handing_over(self) {
        loop {
            match self.clone().hand_over().await {
                Ok(()) => _ = timeout(CHECK_TIME, self.0.added.notified()).await,
                Err(_) => tokio::time::sleep(4 * PAUSE).await,
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// Says whether the catalog has all that this node had recorded. If not, it will later.
    async fn hand_over_soon(&self) -> bool {
        let done = timeout(CATALOG_TIME, tokio::spawn(self.clone().hand_over())).await;
        matches!(done, Ok(Ok(Ok(()))))
    }

    async fn hand_over(self) -> Result<()> {
        let mut handed_over = self.0.handed_over.lock().await;
        // No entry can tell whether the catalog was put back: another node may have given it again.
        if !handed_over.entries.is_empty()
            && table::stamp(&self.0.router).await? < handed_over.stamp
        {
            let mut waiting = self.0.waiting.lock().await;
            waiting.splice(..0, std::mem::take(&mut *handed_over).entries);
        }
        let entries = self.0.waiting.lock().await.clone();
        for batch in entries.chunks(BATCH) {
            handed_over.stamp = table::hand_over(&self.0.router, batch, handed_over.stamp).await?;
            handed_over.entries.extend(self.0.waiting.lock().await.drain(..batch.len()));
        }
        if let Some(stale) = handed_over.entries.len().checked_sub(KEPT_ENTRIES)
            && stale >= KEPT_ENTRIES
        {
            let waiting = self.0.waiting.lock().await;
            let kept = [&handed_over.entries[stale..], &waiting].concat();
            if self.0.file.replace(&kept).await.is_ok() {
                handed_over.entries.drain(..stale);
            }
        }
        Ok(())
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<Call>("audit");
}
