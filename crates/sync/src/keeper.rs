//! The task that makes one copy, feeds it, and makes it anew when it can't take a record.

use crate::calls::{Delta, Revision};
use crate::copies::Sources;
use crate::file::CopyFile;
use crate::pages::Pages;
use crate::{Subject, blocking};
use futures::FutureExt;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tidewater_live::{Follower, Transaction, Wanted};
use tidewater_model::{Code, Lsn, Result};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// A copy that nobody has asked for in this time takes no records until somebody does.
const AWAKE_TIME: Duration = Duration::from_secs(90);
const RETRY_TIME: Duration = Duration::from_millis(200);
/// Records that are at hand share a commit, up to this many, or this many bytes.
const BATCH: (usize, usize) = (1024, 4 << 20);
/// A new export is quicker than more records than this, and ten for each page.
const MOST_BEHIND: u64 = 50_000;

/// A copy as it stands.
pub struct Current {
    pub revision: Revision,
    pub lsn: Lsn,
    /// For each page, the first revision that has it as it is.
    written_at: Vec<u64>,
    pages: Arc<Pages>,
    /// The files before these, and the last revision in them, for downloads that are about to begin.
    former: Option<(Revision, Arc<Pages>)>,
}

/// `None` until there is a copy. An error ends the keeper.
pub type State = Option<Result<Current>>;

/// When a copy was last asked for, and the furthest record that anyone has wanted.
pub type Demand = (Instant, Lsn);

impl Current {
    pub fn since(&self, held: Option<Revision>) -> Delta {
        let Self { revision, lsn, .. } = *self;
        let held = held.filter(|it| it.copy == revision.copy && it.writes <= revision.writes);
        let pages = (0..).zip(&self.written_at);
        let pages = pages.filter(|(_, at)| held.is_none_or(|held| **at > held.writes));
        let page_count = self.written_at.len() as u32;
        Delta { revision, lsn, page_count, pages: pages.map(|it| it.0).collect(), ends_open: false }
    }

    pub fn pages_at(&self, wanted: Revision) -> Option<Arc<Pages>> {
        let mut all = self.former.iter().cloned().chain([(self.revision, self.pages.clone())]);
        let found = all.rfind(|(last, pages)| {
            last.copy == wanted.copy && (pages.first_write..=last.writes).contains(&wanted.writes)
        });
        found.map(|it| it.1)
    }

    pub fn files(&self) -> impl Iterator<Item = &Arc<Pages>> {
        self.former.iter().map(|it| &it.1).chain([&self.pages])
    }

    fn advance(&mut self, file: &CopyFile, written: &[u32], lsn: Lsn) {
        if !Arc::ptr_eq(&self.pages, &file.pages) {
            let former = std::mem::replace(&mut self.pages, file.pages.clone());
            self.former = Some((self.revision, former));
        }
        (self.revision.writes, self.lsn) = (file.writes(), lsn);
        self.written_at.resize(file.page_count as usize, self.revision.writes);
        written.iter().for_each(|page| self.written_at[*page as usize] = self.revision.writes);
    }
}

pub struct Keeper {
    pub sources: Arc<Sources>,
    pub subject: Subject,
    pub state: watch::Sender<State>,
    pub demand: watch::Receiver<Demand>,
}

impl Keeper {
    pub async fn run(mut self) {
        let Err(error) = self.keep().await;
        self.state.send_replace(Some(Err(error)));
    }

    async fn keep(&mut self) -> Result<Infallible> {
        loop {
            let wanted = self.demand.borrow().1;
            let (file, lsn) = self.make(wanted).await?;
            let reached = self.feed(file, lsn).await?;
            _ = self.demand.wait_for(|(_, wanted)| *wanted > reached).await;
        }
    }

    async fn make(&self, at_least: Lsn) -> Result<(CopyFile, Lsn)> {
        let export = (self.sources.exporter)(self.subject.clone(), at_least).await?;
        let (lsn, sources) = (export.lsn, self.sources.clone());
        let file = blocking(move || CopyFile::new(export, &sources.folder)).await?;
        metrics::counter!("tidewater_sync_copies_made_total").increment(1);
        self.state.send_modify(|state| {
            *state = Some(Ok(Current {
                revision: Revision { copy: rand::random(), writes: 0 },
                lsn,
                written_at: vec![0; file.page_count as usize],
                pages: file.pages.clone(),
                former: state.take().and_then(Result::ok).map(|it| (it.revision, it.pages)),
            }));
        });
        Ok((file, lsn))
    }

    async fn follow(&self, lsn: Lsn) -> Result<Follower> {
        let Subject { name, db, version, .. } = self.subject.clone();
        let wanted = Wanted { name, after: Some(lsn), version, db: Some(db), ..Wanted::default() };
        let live = self.sources.live().await?;
        match live.follow(wanted.clone()).await {
            // A database whose upgrade has failed still serves clients that name no version.
            Err(retired) if retired.code == Code::VersionRetired => {
                let follower = live.follow(Wanted { version: None, ..wanted }).await?;
                if Some(follower.standing().version) == version {
                    Ok(follower)
                } else {
                    Err(retired)
                }
            }
            follower => follower,
        }
    }

    /// Returns the last record that the file has taken, once it can take no more.
    async fn feed(&mut self, mut file: CopyFile, mut reached: Lsn) -> Result<Lsn> {
        let shared = self.sources.clone();
        let (mut follower, mut room) = (None, None);
        loop {
            let is_wanted = |(at, lsn): &Demand| *lsn > reached || at.elapsed() < AWAKE_TIME;
            if !is_wanted(&self.demand.borrow()) {
                // A follower gathers records even while nothing reads them.
                file.disconnect();
                (follower, room) = (None, None);
            }
            let wanted = self.demand.wait_for(is_wanted).await.map_err(crate::failed)?.1;
            if wanted.0 > reached.0 + MOST_BEHIND + 10 * u64::from(file.page_count) {
                return Ok(reached);
            }
            let next = async {
                match &mut follower {
                    Some(follower) => next_records(follower).await,
                    none => next_records(none.insert(self.follow(reached).await?)).await,
                }
            };
            let next = tokio::select! {
                biased;
                () = shared.connections.wanted(), if room.is_some() => {
                    file.disconnect();
                    room = None;
                    continue;
                }
                next = next => next,
            };
            let records = match next {
                Err(error) if error.code == Code::PastRetention => return Ok(reached),
                Err(error) if error.code == Code::VersionRetired && follower.take().is_some() => {
                    continue;
                }
                // To give up would cost every client a download.
                Err(error) if error.code.is_transient() => {
                    sleep(RETRY_TIME).await;
                    continue;
                }
                records => records?,
            };
            if room.is_none() {
                room = Some(shared.connections.room_for(file.columns()).await);
            }
            let last = records.last().map_or(reached, |it| it.record().lsn);
            let (sources, written) = (self.sources.clone(), &mut Vec::new());
            (file, *written) = match blocking(move || file.apply(&records, &sources.folder)).await {
                Ok(applied) => applied,
                Err(cause) => {
                    tracing::info!(db = %self.subject.db, %cause, "a sync copy will be made anew");
                    return Ok(reached);
                }
            };
            reached = last;
            self.state.send_modify(|state| {
                if let Some(Ok(current)) = state {
                    current.advance(&file, written, reached);
                }
            });
        }
    }
}

async fn next_records(follower: &mut Follower) -> Result<Vec<Transaction>> {
    let mut records = vec![follower.next().await?];
    let mut bytes = records[0].record().changes.0.len();
    while records.len() < BATCH.0
        && bytes < BATCH.1
        && let Some(Ok(next)) = follower.next().now_or_never()
    {
        bytes += next.record().changes.0.len();
        records.push(next);
    }
    Ok(records)
}
