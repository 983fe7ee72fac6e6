//! One database at a past moment: SQL on it, and the tools that support staff use.
//!
//! A read builds a private copy of the database from the lake, table by table as statements reach
//! them, and runs on the same engine as the home. Copies are only a cache: an answer depends on the
//! moment and the request alone. The HTTP routes are described in [`routes`].
//!
//! The work is SQLite's, which blocks. So each request runs on a thread of its own, and waits
//! there for the lake.

mod apps;
mod cache;
mod clashes;
mod copy;
mod counterparts;
mod dropped;
mod earliest;
mod erase;
mod export;
mod feed;
mod file;
mod find;
mod gaps;
mod interruptions;
mod load;
mod moves;
mod names;
mod namesakes;
mod pages;
mod partial;
mod read;
mod recover;
mod rehearsals;
mod releases;
mod replays;
mod reseed;
mod room;
pub mod routes;
mod stages;
mod stamps;
mod synced;
mod tables;
mod taken;
mod unexamined;
mod verify;
mod whole_rows;

pub use gaps::gap_finder;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tidewater_control::Control;
use tidewater_engine::Engine;
use tidewater_lake::Lake;
use tidewater_model::{Code, Error, Result, Timestamp};
use tidewater_net::{Net, Service};
use tidewater_sync::retyped;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// Requests that may have a thread at once. Others wait their turn.
const THREADS: usize = 32;
/// Those of them that diffs, exports and the like may have, so that they leave some for reads.
const TOOL_THREADS: usize = THREADS / 2;
const BATCHES_AHEAD: usize = 2;
/// Most of these are only waiting for history to be complete.
const READS_IN_FLIGHT: usize = 1024;
/// A release or a connection that goes unused for a whole one of these is dropped.
const TIDY_TIME: Duration = Duration::from_secs(60);

/// Clones share their caches.
#[derive(Clone)]
pub struct History(Arc<Shared>);

struct Shared {
    lake: Lake,
    control: Control,
    engine: Engine,
    apps: apps::Apps,
    copies: cache::Copies,
    deletions: find::Deletions,
    names: names::Names,
    unread: feed::unread::Unread,
    imports: routes::Imports,
    restores: routes::Restores,
    /// The lake's last reseed, when the caches were last used.
    reseeded_at: parking_lot::Mutex<Timestamp>,
    /// For large copies and exports. Nothing in it outlives the process.
    folder: PathBuf,
    threads: Arc<Semaphore>,
    tool_threads: Arc<Semaphore>,
    room: room::Room,
}

/// Starts answering reads of the past on a lake node.
pub fn start(net: &Net, lake: Lake, control: Control) -> std::io::Result<History> {
    let folder = net.my_config().dir.join("history");
    if folder.exists() {
        std::fs::remove_dir_all(&folder)?;
    }
    std::fs::create_dir_all(&folder)?;
    let cache_bytes = net.config().lake.cache.as_u64();
    let history = History(Arc::new(Shared {
        names: names::Names::new(lake.clone()),
        lake,
        control,
        engine: Engine::new(),
        apps: apps::Apps::new(cache_bytes / 8),
        copies: cache::Copies::new(cache_bytes / 2, folder.clone()),
        deletions: find::Deletions::default(),
        unread: Default::default(),
        imports: routes::Imports::default(),
        restores: routes::Restores::default(),
        reseeded_at: Default::default(),
        folder,
        threads: Arc::new(Semaphore::new(THREADS)),
        tool_threads: Arc::new(Semaphore::new(TOOL_THREADS)),
        room: room::Room::new(net.config().lake.query_memory.as_u64()),
    }));
    tokio::spawn(history.clone().keep_tidy());
    tokio::spawn(history.clone().keep_ending_the_unrebuilt());
    tokio::spawn(history.clone().keep_finishing_reseeds());
    tokio::spawn(history.clone().keep_verifying_the_earlier());
    tokio::spawn(history.clone().keep_erasing());
    tokio::spawn(history.clone().keep_dropping_erased_copies());
    let reader = history.clone();
    net.answer_while_awaited(Service::Past, READS_IN_FLIGHT, move |_, request| {
        reader.clone().read(request)
    });
    let reader = history.clone();
    net.answer_while_awaited(Service::Recall, READS_IN_FLIGHT, move |_, call| {
        reader.clone().recall(call)
    });
    let exporter = history.clone();
    tidewater_sync::start(
        history.0.control.router().clone(),
        Box::new(move |subject, lsn| Box::pin(exporter.clone().export_to_sync(subject, lsn))),
    )?;
    Ok(history)
}

impl History {
    /// Limits alone would be reached in the end, by versions and moments that nobody reads any more.
    async fn keep_tidy(self) {
        loop {
            tokio::time::sleep(TIDY_TIME).await;
            let tidy = |shared: &Shared| {
                shared.copies.drop_idle();
                shared.unread.drop_idle();
                shared.apps.drop_unused();
                shared.engine.close_unused();
                Ok(())
            };
            _ = self.on_thread(tidy).await;
        }
    }

    /// After a reseed, a lost record's or version's number may name another.
    fn forget_lost_history(&self) {
        let Shared { lake, apps, copies, deletions, names, reseeded_at, .. } = &*self.0;
        let (mut before, now) = (reseeded_at.lock(), lake.reseeded_at());
        if std::mem::replace(&mut *before, now) != now {
            apps.clear();
            copies.clear();
            deletions.clear();
            names.clear();
            self.0.unread.clear();
        }
    }

    async fn on_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Shared) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.forget_lost_history();
        let (shared, turn) = (self.0.clone(), self.0.threads.clone().acquire_owned().await);
        let done = tokio::task::spawn_blocking(move || (work(&shared), turn).0).await;
        done.unwrap_or_else(|_| Err(Code::Unavailable.error("this lake node is stopping")))
    }

    async fn on_tool_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Shared) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let turn = self.0.tool_threads.clone().acquire_owned().await;
        self.on_thread(move |shared| (work(shared), turn).0).await
    }
}

/// Only within [`History::on_thread`].
fn wait<T>(future: impl Future<Output = T>) -> T {
    Handle::current().block_on(future)
}

/// The items of a stream of batches. Only within [`History::on_thread`].
fn items<T>(mut batches: BoxStream<'static, Result<Vec<T>>>) -> impl Iterator<Item = Result<T>> {
    std::iter::from_fn(move || wait(batches.next())).flat_map(|batch| {
        let (items, error) =
            batch.map_or_else(|error| (Vec::new(), Some(error)), |items| (items, None));
        items.into_iter().map(Ok).chain(error.map(Err))
    })
}

/// Runs the first on a thread of its own. Only within [`History::on_thread`].
fn side_by_side<A: Send, B>(
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B,
) -> (A, B) {
    let runtime = Handle::current();
    std::thread::scope(|scope| {
        let first = scope.spawn(|| {
            let _entered = runtime.enter();
            first()
        });
        let second = second();
        (first.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)), second)
    })
}

/// Fetches and decodes on a thread of its own, a little ahead of whoever takes the batches.
fn read_ahead<T: Send + 'static>(
    mut batches: BoxStream<'static, Result<T>>,
) -> BoxStream<'static, Result<T>> {
    let (sender, mut receiver) = tokio::sync::mpsc::channel(BATCHES_AHEAD);
    let reader = tokio::task::spawn_blocking(move || {
        while wait(batches.next()).is_some_and(|batch| sender.blocking_send(batch).is_ok()) {}
    });
    let ended = stream::once(reader).filter_map(async |ended| ended.err().map(failed).map(Err));
    stream::poll_fn(move |context| receiver.poll_recv(context)).chain(ended).boxed()
}

/// For a fault of this node's disk, or of SQLite on a copy.
fn failed(cause: impl std::fmt::Display) -> Error {
    Code::Unavailable.error(format!("this lake node could not rebuild the database: {cause}"))
}
