//! The lake: ingest, commit, compaction, retention, and reading any retained moment.
//!
//! All of its state is in the object store. [`protocol`] decides what is taken and committed,
//! [`manifest`] and [`layout`] say how it is stored, and [`Lake`] reads it.

mod backup;
mod cache;
mod canvass;
mod compact;
mod copies;
mod damage;
mod disk_cache;
mod disk_watch;
mod doubts;
mod erased;
mod files;
mod finalize;
mod idle;
mod inherited;
mod kept_id;
mod keys;
pub mod layout;
mod leases;
pub mod manifest;
mod mending;
mod needed;
mod newest;
mod node;
mod objects;
mod options;
mod originals;
mod parity;
mod parts;
pub mod protocol;
mod read;
mod reseed;
mod reshard;
mod routes;
mod settings;
mod stale;
mod witness;
mod write_off;

pub use backup::{CheckedCopy, Depth, check_copy};
pub use compact::imagined;
pub use erased::{CATALOG_SQL, Register, is_uncommitted, was_erased};
pub use files::{Lacking, Suffixes, is_containing_panics, is_wide};
pub use finalize::check_head_version;
pub use inherited::{FindGap, awaits_comparison};
pub use options::Options;
pub use parts::StoredPart;
pub use read::{
    AHEAD_BYTES, ALL_DATABASES, AddedDefault, App, Cut, DELETED_DATABASES, Database, Focus,
    Horizon, LiveRows, LoggedRecord, OwnSchemaRecord, Picked, RowGroup, Rows, Scan, Standing,
    Status, StoredRow, ValueRange, View,
};
pub use read::{COUNT_COLUMN, Finding, Found, Undecoded, Window, once_each};

use object_store::ObjectStore;
use objects::{Objects, Outcome};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::Code;
use tidewater_net::{Net, Service};
use tokio_util::sync::CancellationToken;

/// A running lake node. Clones share it.
#[derive(Clone)]
pub struct Lake {
    net: Net,
    objects: Arc<Objects>,
    options: Arc<Options>,
    compactor: Arc<compact::Compactor>,
    lost_parts: Arc<parts::LostParts>,
    unsettled: tokio::sync::mpsc::Sender<doubts::Unsettled>,
    inherited: Arc<inherited::Findings>,
    stands_aside: Arc<AtomicBool>,
    disk_watch: disk_watch::DiskWatch,
    region_of: Arc<std::sync::OnceLock<stale::RegionOf>>,
    /// As of this reseed, the lake has so many of the erasures that the node has heard of.
    erasures_checked: Arc<Mutex<(tidewater_model::Timestamp, usize)>>,
    /// How long to wait for the committer's answer, with the store as slow as it is now.
    offer_time: Arc<Mutex<Duration>>,
    stopped: CancellationToken,
}

/// Starts a lake node. If the store holds no lake yet, it makes one. `store` is a client from
/// [`tidewater_store`], as the lake has no time limits of its own.
pub fn start(net: Net, store: Arc<dyn ObjectStore>) -> Lake {
    let options = Options::following(&net);
    start_with(net, store, options)
}

pub fn start_with(net: Net, store: Arc<dyn ObjectStore>, options: Options) -> Lake {
    let calls = net.serve_all(&[Service::Ship, Service::Lake]);
    net.serve_in_parts(Service::Shipments, Service::Ship);
    let mut objects = Objects::new(store, options.config.cache.as_u64(), net.cluster());
    let disk_bytes = options.config.disk_cache.as_u64();
    objects.cache.disk =
        options.folder.clone().and_then(|it| disk_cache::DiskCache::new(it, disk_bytes));
    objects.canvass = Some(canvass::Canvass::new(net.clone(), options.folder.as_deref()));
    let (unsettled, to_settle) = tokio::sync::mpsc::channel(doubts::MOST_WAITING);
    let lake = Lake {
        disk_watch: options.folder.clone().map(disk_watch::DiskWatch::start).unwrap_or_default(),
        objects: Arc::new(objects),
        net,
        options: Arc::new(options),
        compactor: Arc::default(),
        lost_parts: Arc::default(),
        unsettled,
        inherited: Arc::default(),
        stands_aside: Arc::default(),
        region_of: Arc::default(),
        erasures_checked: Arc::default(),
        offer_time: Arc::new(Mutex::new(protocol::OFFER_TIME)),
        stopped: CancellationToken::new(),
    };
    lake.spawn(node::run(lake.clone(), calls));
    lake.spawn(doubts::run(lake.clone(), to_settle));
    if lake.options.automatic {
        lake.spawn(compact::run(lake.clone()));
    }
    lake
}

impl Lake {
    /// The cluster's time.
    pub fn now(&self) -> tidewater_model::Timestamp {
        self.options.now()
    }

    /// Records up to this time may be those of 0.3.1 or earlier. Zero if the lake has none.
    pub fn updated_at(&self) -> tidewater_model::Timestamp {
        self.objects.latest().updated_at
    }

    pub fn store(&self) -> &Arc<dyn ObjectStore> {
        &self.objects.store
    }

    /// Whether the store has this cluster's lake, even an old copy of it, or has none.
    pub async fn owns_store(&self) -> tidewater_model::Result<bool> {
        let head = self.objects.read_head().await?;
        Ok(head.is_none_or(|(head, _)| self.objects.check_owner(&head).is_ok()))
    }

    /// While set, other lake nodes ingest this one's shards, if there are any that can.
    pub fn stand_aside(&self, stands_aside: bool) {
        self.stands_aside.store(stands_aside, Relaxed);
    }

    /// Whether queries should be sent to this node.
    pub fn check_fitness(&self) -> tidewater_model::Result<()> {
        match self.disk_watch.is_hung() {
            true => Err(Code::Unavailable
                .error("this lake node's disk hangs: check it, or replace the machine")),
            false => Ok(()),
        }
    }

    /// Ends ingest, commits and compaction wherever they are, as a crash would. Reads go on.
    pub fn stop(&self) {
        self.stopped.cancel();
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stopped.clone().run_until_cancelled_owned(task));
    }

    /// Runs long stretches of encoding and decoding away from the threads that answer calls.
    async fn on_own_thread<T: Send + 'static>(
        &self,
        work: impl Future<Output = Outcome<T>> + Send + 'static,
    ) -> Outcome<T> {
        self.on_thread_of_niceness(0, work).await
    }

    async fn on_thread_of_niceness<T: Send + 'static>(
        &self,
        niceness: i32,
        work: impl Future<Output = Outcome<T>> + Send + 'static,
    ) -> Outcome<T> {
        let (runtime, abandoned) = (tokio::runtime::Handle::current(), CancellationToken::new());
        let work = abandoned.clone().run_until_cancelled_owned(work);
        let _guard = abandoned.drop_guard();
        let run = move || match niceness {
            0 => Ok(runtime.block_on(work)),
            // A thread can't raise its priority again, so this one is not the pool's.
            _ => std::thread::Builder::new()
                .spawn(move || {
                    let _ = rustix::process::nice(niceness);
                    runtime.block_on(work)
                })
                .map(|thread| thread.join().unwrap_or_else(|it| std::panic::resume_unwind(it))),
        };
        let cause = match tokio::task::spawn_blocking(run).await {
            Ok(Ok(Some(outcome))) => return outcome,
            Ok(Err(error)) => format!("can't start a thread: {error}"),
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            _ => "is stopping".into(),
        };
        Err(Code::Unavailable.error(format!("this lake node {cause}")).into())
    }
}
