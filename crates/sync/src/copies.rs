//! A lake node's copies: it answers calls about them, and drops those that it must or has no room for.

use crate::calls::{Call, PAGES_AT_ONCE, Reply, Revision};
use crate::connections::Connections;
use crate::generations::{self, Generations, Next};
use crate::keeper::{Current, Demand, Keeper, State};
use crate::pages::{OPEN_FILES, Pages};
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
use tidewater_net::{Service, client_files};
use tokio::sync::{Notify, OnceCell, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

/// Beyond either, the copies that have gone unused for longest are dropped. So they are beyond half of
/// the files that clients may open, or half of the room that the disk has for them.
const MOST_COPIES: usize = 1024;
const MOST_BYTES: u64 = 16 << 30;
const KEPT_TIME: Duration = Duration::from_secs(24 * 3600);
/// A download that asks for no pages in this time may lose them.
const HELD_TIME: Duration = Duration::from_secs(600);
/// Downloads hold at most this many revisions of one copy, in this many files.
const MOST_HELD: (usize, usize) = (1024, 16);
const TIDY_TIME: Duration = Duration::from_secs(5);
const CALLS_IN_FLIGHT: usize = 4096;
/// A copy that takes longer to make or to catch up goes on for the client's next try.
const PATIENCE: Duration = Duration::from_secs(60);

/// Exports a database as it was at an LSN or later, in the node's folder.
pub type Exporter = Box<dyn Fn(Subject, Lsn) -> BoxFuture<'static, Result<Export>> + Send + Sync>;

pub struct Export {
    pub file: NamedTempFile,
    pub shape: Shape,
    /// [As it is shown](crate::as_shown). It is empty if there is no app.
    pub app_schema: Schema,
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
    pub connections: Connections,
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
    has_grown: Notify,
}

/// A copy, and its successors if it is made anew.
struct Kept {
    state: watch::Receiver<State>,
    demand: watch::Sender<Demand>,
    generations: tokio::sync::Mutex<Generations>,
    /// The files that downloads are reading, and when each revision was last read.
    held: Mutex<HashMap<Revision, (Arc<Pages>, Instant)>>,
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
    let (connections, live) = Default::default();
    let sources = Arc::new(Sources { exporter, folder, connections, router, live });
    let copies = Arc::new(Copies { sources, all: Mutex::default(), has_grown: Notify::new() });
    tokio::spawn(copies.clone().keep_tidy());
    net.answer_while_awaited(Service::Sync, CALLS_IN_FLIGHT, move |_, (subject, call)| {
        copies.clone().answer(subject, call)
    });
    Ok(())
}

impl Copies {
    async fn answer(self: Arc<Self>, subject: Subject, call: Call) -> Result<Reply> {
        let reply = match call {
            Call::Since(..) => return Err(crate::turso::refusal()),
            Call::Frames { lsn, generation, frame } => {
                let kept = self.reach(&subject, lsn).await?;
                self.frames(&kept, subject.db, (generation, frame)).await?
            }
            Call::Generation(lsn) => {
                let kept = self.want(&subject, lsn);
                let mut generations = kept.generations.lock().await;
                if generations.last().is_none() {
                    generations.add(
                        generations::claim(&self.sources.router, subject.db, true, None).await?,
                    );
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
        let kept = Arc::new(Kept {
            state: state.1,
            demand: demand.0,
            generations,
            held: Mutex::default(),
            keeper,
        });
        self.has_grown.notify_one();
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
        kept.demand.send_modify(|demand| demand.0 = Instant::now());
        Ok(kept)
    }

    async fn frames(&self, kept: &Kept, db: DbId, place: (u32, u32)) -> Result<Reply> {
        let mut generations = kept.generations.lock().await;
        let now = std::time::Instant::now();
        let onward = loop {
            match kept.with(|copy| generations.next(place, now, |held| copy.since(held)))? {
                Next::Send(delta) => return Ok(Reply::Delta(delta)),
                Next::GoTo(generation) => break generation,
                Next::NeedsGeneration => {}
            }
            let is_new = generations.last().is_none();
            let claim = generations::claim(&self.sources.router, db, is_new, Some(place.0));
            let claimed = if !generations.knows(place) {
                claim.await?
            } else if let Ok(Ok(claimed)) =
                tokio::time::timeout(generations::CLAIM_TIME, claim).await
            {
                claimed
            } else {
                generations.prolong(place.1);
                continue;
            };
            generations.add(generations::check_reachable(place.0.saturating_add(1), claimed)?);
            break claimed;
        };
        generations::check_reachable(place.0, onward).map(Reply::Generation)
    }

    async fn read(&self, subject: &Subject, at: Revision, numbers: Vec<u32>) -> Result<Reply> {
        let kept = self.all.lock().get(subject).cloned().ok_or_else(lost)?;
        kept.demand.send_modify(|demand| demand.0 = Instant::now());
        let pages = kept.pages_at(at, numbers.len() < PAGES_AT_ONCE)?;
        let pages = blocking(move || pages.read(at.writes, &numbers).map_err(failed)).await;
        if let Err(cause) = &pages {
            tracing::warn!(db = %subject.db, %cause, "a sync copy can't be read");
            self.all.lock().retain(|_, it| !Arc::ptr_eq(it, &kept));
        }
        Ok(Reply::Pages(pages?.into()))
    }

    async fn keep_tidy(self: Arc<Self>) {
        let mut erasures = self.sources.router.net().erasures_changed();
        loop {
            tokio::select! {
                Ok(()) = erasures.changed() => {}
                () = self.has_grown.notified() => {}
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
        let disk = rustix::fs::statvfs(&self.sources.folder);
        let free = disk.map_or(2 * MOST_BYTES, |it| it.f_bavail * it.f_frsize);
        let most_copies = MOST_COPIES.min(client_files::limit() / 2 / OPEN_FILES as usize);
        let mut all = self.all.lock();
        let taken: u64 = all.values().map(|it| it.shrink_to(MOST_BYTES)).sum();
        let most_bytes = MOST_BYTES.min(free.midpoint(taken));
        let mut by_use = Vec::from_iter(all.drain());
        by_use.sort_by_cached_key(|(_, kept)| kept.idle_time());
        let (mut bytes, mut unwanted) = (0, Vec::new());
        for (subject, kept) in by_use {
            let size = kept.shrink_to(most_bytes.saturating_sub(bytes));
            let is_awaited = Arc::strong_count(&kept) > 1;
            let has_place = all.len() < most_copies || kept.is_being_read();
            let fits = all.is_empty() || (has_place && bytes + size <= most_bytes);
            let has_ended = kept.keeper.is_finished() || self.is_erased(subject.db);
            if (fits || is_awaited) && !has_ended && kept.idle_time() < KEPT_TIME {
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

    /// A download that may ask for more holds its files, however often the copy moves on from them.
    fn pages_at(&self, at: Revision, is_last: bool) -> Result<Arc<Pages>> {
        let mut held = self.held.lock();
        let pages = match held.get(&at) {
            Some((pages, _)) => pages.clone(),
            None => self.with(|copy| copy.pages_at(at))?.ok_or_else(lost)?,
        };
        if !is_last {
            held.insert(at, (pages.clone(), Instant::now()));
        }
        Ok(pages)
    }

    /// Lets go of the stalest downloads' files until it fits in `room`, and says how much disk it takes.
    fn shrink_to(&self, room: u64) -> u64 {
        let mut held = self.held.lock();
        held.retain(|_, (_, read)| read.elapsed() < HELD_TIME);
        loop {
            let mut files = self.with(|it| Vec::from_iter(it.files().cloned())).unwrap_or_default();
            files.extend(held.values().map(|it| it.0.clone()));
            files.sort_by_key(Arc::as_ptr);
            files.dedup_by_key(|it| Arc::as_ptr(it));
            let bytes = files.iter().map(|it| it.bytes()).sum();
            let fits = bytes <= room && held.len() <= MOST_HELD.0 && files.len() <= MOST_HELD.1;
            match held.iter().min_by_key(|(_, (_, read))| *read).map(|it| *it.0) {
                Some(stalest) if !fits => held.remove(&stalest),
                _ => return bytes,
            };
        }
    }

    fn is_being_read(&self) -> bool {
        self.held.lock().values().any(|(_, read)| read.elapsed() < PATIENCE)
    }

    fn idle_time(&self) -> Duration {
        self.demand.borrow().0.elapsed()
    }
}

fn lost() -> Error {
    Code::Unavailable.error("the copy that this download came from is gone: sync again")
}
