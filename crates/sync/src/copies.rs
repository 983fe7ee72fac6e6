//! A lake node's copies: it answers calls about them, and drops those that it must or has no room for.

use crate::calls::{Call, Reply, Revision};
use crate::generations::{self, Generations, Next};
use crate::keeper::{Current, Demand, Keeper, State};
use crate::{Shape, Subject, blocking, failed};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tempfile::NamedTempFile;
use tidewater_catalog::Router;
use tidewater_live::Live;
use tidewater_model::home::absent;
use tidewater_model::schema::Schema;
use tidewater_model::{Code, DbId, Error, Lsn, Result, Version};
use tidewater_net::Service;
use tokio::sync::{OnceCell, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

/// Beyond either, the copies that have gone unused for longest are dropped.
const MOST_COPIES: usize = 1024;
const MOST_BYTES: u64 = 16 << 30;
const KEPT_TIME: Duration = Duration::from_secs(24 * 3600);
const TIDY_TIME: Duration = Duration::from_secs(5);
const CALLS_IN_FLIGHT: usize = 4096;
/// A copy that takes longer to make or to catch up goes on for the client's next try.
const PATIENCE: Duration = Duration::from_secs(60);

/// Exports a database as it was at an LSN or later, in the node's folder.
pub type Exporter = Box<dyn Fn(Subject, Lsn) -> BoxFuture<'static, Result<Export>> + Send + Sync>;

pub struct Export {
    pub file: NamedTempFile,
    pub shape: Shape,
    /// These three are the database's, at the state that was exported.
    pub lsn: Lsn,
    pub version: Version,
    pub own_schema: Arc<Schema>,
}

/// What copies are made from, and where.
pub struct Sources {
    pub exporter: Exporter,
    /// Nothing in it outlives the process.
    pub folder: PathBuf,
    router: Router,
    live: OnceCell<Live>,
}

impl Sources {
    /// Its threads start with the first copy.
    pub async fn live(&self) -> Result<&Live> {
        self.live.get_or_try_init(async || Live::start(self.router.clone()).map_err(failed)).await
    }
}

struct Copies {
    sources: Arc<Sources>,
    all: Mutex<HashMap<Subject, Arc<Kept>>>,
}

/// A copy, and its successors if it is made anew.
struct Kept {
    state: watch::Receiver<State>,
    demand: watch::Sender<Demand>,
    generations: tokio::sync::Mutex<Generations>,
    keeper: AbortHandle,
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.keeper.abort();
    }
}

/// Starts keeping copies on a lake node.
pub fn start(router: Router, exporter: Exporter) -> std::io::Result<()> {
    let net = router.net().clone();
    let folder = net.my_config().dir.join("sync");
    if folder.exists() {
        std::fs::remove_dir_all(&folder)?;
    }
    std::fs::create_dir_all(&folder)?;
    let sources = Arc::new(Sources { exporter, folder, router, live: OnceCell::new() });
    let copies = Arc::new(Copies { sources, all: Mutex::default() });
    tokio::spawn(copies.clone().keep_tidy());
    net.answer_while_awaited(Service::Sync, CALLS_IN_FLIGHT, move |_, (subject, call)| {
        copies.clone().answer(subject, call)
    });
    Ok(())
}

impl Copies {
    async fn answer(self: Arc<Self>, subject: Subject, call: Call) -> Result<Reply> {
        let reply = match call {
            Call::Since(lsn, held) => {
                Reply::Delta(self.reach(&subject, lsn).await?.with(|copy| copy.since(held))?)
            }
            Call::Frames { lsn, generation, frame } => {
                let kept = self.reach(&subject, lsn).await?;
                self.frames(&kept, subject.db, (generation, frame)).await?
            }
            Call::Generation(lsn) => {
                let kept = self.want(&subject, lsn);
                let mut generations = kept.generations.lock().await;
                if generations.last().is_none() {
                    generations.add(generations::claim(&self.sources.router, subject.db).await?);
                }
                Reply::Generation(generations.last().expect("there is one by now"))
            }
            Call::Read(revision, numbers) => self.read(&subject, revision, numbers).await?,
        };
        if self.is_erased(subject.db) { Err(absent()) } else { Ok(reply) }
    }

    fn is_erased(&self, db: DbId) -> bool {
        self.sources.router.net().erased().contains(db)
    }

    /// Has the copy made or fed up to a record, without waiting for that.
    fn want(&self, subject: &Subject, lsn: Lsn) -> Arc<Kept> {
        let mut all = self.all.lock();
        if let Some(kept) = all.get(subject).filter(|it| !it.keeper.is_finished()) {
            kept.demand.send_modify(|demand| *demand = (Instant::now(), demand.1.max(lsn)));
            return kept.clone();
        }
        let (state, demand) = (watch::channel(None), watch::channel((Instant::now(), lsn)));
        let (sources, subject) = (self.sources.clone(), subject.clone());
        let keeper = Keeper { sources, subject: subject.clone(), state: state.0, demand: demand.1 };
        let (keeper, generations) = (tokio::spawn(keeper.run()).abort_handle(), Default::default());
        let kept = Arc::new(Kept { state: state.1, demand: demand.0, generations, keeper });
        all.insert(subject, kept.clone());
        kept
    }

    async fn reach(&self, subject: &Subject, lsn: Lsn) -> Result<Arc<Kept>> {
        let kept = self.want(subject, lsn);
        let is_settled = |state: &State| match state {
            Some(Ok(copy)) => copy.lsn >= lsn,
            ended => ended.is_some(),
        };
        let late = |_| Code::NotYet.error("the copy to sync from is not ready yet: try again");
        let mut state = kept.state.clone();
        timeout(PATIENCE, state.wait_for(is_settled)).await.map_err(late)?.map_err(failed)?;
        Ok(kept)
    }

    async fn frames(&self, kept: &Kept, db: DbId, place: (u32, u32)) -> Result<Reply> {
        let mut generations = kept.generations.lock().await;
        let now = std::time::Instant::now();
        let next = kept.with(|copy| generations.next(place, now, |held| copy.since(held)))?;
        let onward = match next {
            Next::Send(delta) => return Ok(Reply::Delta(delta)),
            Next::GoTo(generation) => generation,
            Next::NeedsGeneration => {
                let claimed = generations::claim(&self.sources.router, db).await?;
                generations.add(generations::check_reachable(place.0.saturating_add(1), claimed)?);
                claimed
            }
        };
        generations::check_reachable(place.0, onward).map(Reply::Generation)
    }

    async fn read(&self, subject: &Subject, at: Revision, numbers: Vec<u32>) -> Result<Reply> {
        let kept = self.all.lock().get(subject).cloned().ok_or_else(lost)?;
        kept.demand.send_modify(|demand| demand.0 = Instant::now());
        let pages = kept.with(|copy| copy.pages_at(at))?.ok_or_else(lost)?;
        let pages = blocking(move || pages.read(at.writes, &numbers).map_err(failed)).await?;
        Ok(Reply::Pages(pages.into()))
    }

    async fn keep_tidy(self: Arc<Self>) {
        let mut erasures = self.sources.router.net().erasures_changed();
        loop {
            tokio::select! {
                Ok(()) = erasures.changed() => {}
                () = sleep(TIDY_TIME) => {}
            }
            let dropped = self.take_unwanted();
            if !dropped.is_empty() {
                dropped.iter().for_each(|kept| kept.keeper.abort());
                tokio::task::spawn_blocking(|| drop(dropped));
            }
        }
    }

    fn take_unwanted(&self) -> Vec<Arc<Kept>> {
        let mut all = self.all.lock();
        let mut by_use = Vec::from_iter(all.drain());
        by_use.sort_by_cached_key(|(_, kept)| kept.idle_time());
        let (mut bytes, mut unwanted) = (0, Vec::new());
        for (subject, kept) in by_use {
            let size = kept.with(Current::bytes).unwrap_or_default();
            let fits = all.is_empty() || (all.len() < MOST_COPIES && bytes + size <= MOST_BYTES);
            let has_ended = kept.keeper.is_finished() || self.is_erased(subject.db);
            if fits && !has_ended && kept.idle_time() < KEPT_TIME {
                bytes += size;
                all.insert(subject, kept);
            } else {
                unwanted.push(kept);
            }
        }
        metrics::gauge!("tidewater_sync_copy_bytes").set(bytes as f64);
        unwanted
    }
}

impl Kept {
    fn with<T>(&self, read: impl FnOnce(&Current) -> T) -> Result<T> {
        self.state.borrow().as_ref().ok_or_else(lost)?.as_ref().map(read).map_err(Error::clone)
    }

    fn idle_time(&self) -> Duration {
        self.demand.borrow().0.elapsed()
    }
}

fn lost() -> Error {
    Code::Unavailable.error("the copy that this download came from is gone: sync again")
}
