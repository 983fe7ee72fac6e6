//! Rids an edge's disk of erased databases, once they have been deleted.
//!
//! Nothing records which files a database's old bytes lie in, here or at a former home. So a purge
//! *condemns* every file that is older than itself, has checkpoints move what is live out of them, and
//! is done when they are gone. It writes nothing that a checkpoint wouldn't, and so can harm no other
//! database. Each [replica](replica) goes first, and then the shared log.
//!
//! Each loop takes its own replicas through that. The log is condemned once all loops' replicas are done,
//! and the last loop to end stores the mark.
//!
//! Only its end is stored. A purge that a restart has cut short begins again.
//!
//! The log alone is also purged when the edge leaves a group of another region. An edge that is outside a
//! jurisdiction purges it when it leaves any group, and when it learns of that jurisdiction, since a database
//! that it no longer holds may go there. One replica and the log are purged after [departures] into a jurisdiction.

mod board;
mod departures;
mod replica;
mod set_aside;

pub use departures::Departures;
pub use replica::Progress;

use crate::core::Core;
use crate::env::JobKind;
use crate::group::Group;
use board::Board;
use std::{collections::BTreeSet, io, time::Duration};
use tidewater_model::erasure::{Purge, Purged, Residue, Wave};
use tidewater_model::updates::Since;
use tidewater_model::{DbId, GroupId, SnapshotId};
use tidewater_replication::disk::damage;
use tidewater_replication::{Disk, FIRST_LOOP};

/// Holds the last batch that the disk was rid of. An older copy of the folder has an older one.
const MARK_PATH: &str = "purged";

pub const REWRITING: &str = "is rewriting its files";

/// A clone is another loop's.
#[derive(Clone)]
pub struct Purging {
    order: Option<Purge>,
    stage: Stage,
    board: Board,
    /// Such an edge can't be an older copy.
    started_empty: bool,
    /// As in [`Residue`].
    logged: Vec<GroupId>,
    /// Whether the log has been condemned for a jurisdiction, whatever it may have of that.
    is_log_suspect: bool,
}

#[derive(Clone, Default, PartialEq)]
enum Stage {
    #[default]
    Replicas,
    Log,
    /// A job looks at what is set aside, and stores the mark.
    Ending,
    /// That job has yet to run, or has failed.
    Unended(Option<String>),
    Done(Vec<(String, Vec<DbId>)>),
}

impl Purging {
    /// A mark that can't be read only costs another purge.
    pub fn open(disk: &dyn Disk, loops: usize, started_empty: bool) -> io::Result<Self> {
        let bytes = damage::read_remains(disk, MARK_PATH)?.map(|it| it.bytes).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let batch = text.split_once(' ').and_then(|(batch, _)| batch.parse().ok().map(SnapshotId));
        let finished = batch.filter(|batch| mark(*batch) == text).unwrap_or_default();
        let (order, stage, logged, is_log_suspect) = Default::default();
        let board = Board::new(loops, finished);
        Ok(Self { order, stage, board, started_empty, logged, is_log_suspect })
    }
}

fn mark(batch: SnapshotId) -> String {
    format!("{batch} {:08x}", crc32fast::hash(&batch.0.to_le_bytes()))
}

impl Core {
    pub(crate) fn purge(&mut self, order: Purge) -> Purged {
        let purging = &mut self.purging;
        let known = purging.order.as_ref().map(|known| (known.batch, known.wave));
        match known.cmp(&Some((order.batch, order.wave))) {
            // A driver that has only just started knows of no rewrite.
            std::cmp::Ordering::Greater if order.wave == Wave::Settle => {
                return Purged::Done(Vec::new());
            }
            std::cmp::Ordering::Greater => return Purged::Underway("has a later batch".into()),
            std::cmp::Ordering::Less if order.batch <= purging.board.finished() => {
                purging.stage = Stage::Unended(None);
            }
            std::cmp::Ordering::Less => purging.stage = Stage::Replicas,
            std::cmp::Ordering::Equal => {}
        }
        // A replica that is new since the purge may have come from an edge that had not settled.
        if order.wave == Wave::Rewrite
            && order.is_open.is_some_and(|it| *it)
            && !self.groups.values().all(|it| it.replica.purge.is_over(order.batch))
        {
            purging.stage = Stage::Replicas;
        }
        purging.order = Some(order);
        if purging.stage == Stage::Replicas {
            purging.board.show(self.env.raft.loop_id(), |it| it.ended = None);
        }
        let report = self.report_purge();
        // The operator may have deleted a folder since, or mended what failed.
        if let Stage::Unended(Some(_)) = &self.purging.stage {
            self.purging.stage = Stage::Unended(None);
        } else if matches!(&self.purging.stage, Stage::Done(kept) if !kept.is_empty()) {
            self.end_purge();
        }
        report
    }

    fn report_purge(&self) -> Purged {
        let rewriting = || REWRITING.to_owned();
        Purged::Underway(match &self.purging.stage {
            Stage::Done(kept) => return Purged::Done(kept.clone()),
            Stage::Replicas => {
                let mut waits = self.groups.values().filter_map(|it| it.purge_waits_for(&self.env));
                waits.next().unwrap_or_else(rewriting)
            }
            Stage::Log => match self.env.raft.condemned_entries().next() {
                Some((group, _)) => replica::log_is_kept(&self.env, group),
                None => rewriting(),
            },
            Stage::Unended(Some(error)) => format!("has failed to finish: {error}"),
            Stage::Ending | Stage::Unended(None) => rewriting(),
        })
    }

    pub(crate) fn residue(&self) -> Option<Since<3, Residue>> {
        let Purging { ref board, started_empty, ref logged, .. } = self.purging;
        let purged_to = Some(board.finished()).filter(|it| !started_empty || it.0 > 0);
        let departed_to = self.groups.values().flat_map(|it| it.replica.departures.unpurged());
        let logged = BTreeSet::from_iter(logged.iter().chain(departed_to).copied());
        Some(Since::always(Residue { purged_to, logged: Vec::from_iter(logged) }))
    }

    /// Comes at the start, once the log has been condemned for them.
    pub(crate) fn note_left_in_log(&mut self) {
        let left = self.env.raft.left_in_log().iter();
        self.purging.logged.extend(left.filter(|id| **id != GroupId::CATALOG));
    }

    /// Comes before a group is closed. If it is another region's, this edge may be outside its jurisdiction.
    pub(crate) fn purge_log_of(&mut self, id: GroupId) {
        let region = self.groups.get(&id).and_then(|it| it.replica.state.region.as_ref());
        if id != GroupId::CATALOG && region != Some(&self.env.config.region) {
            self.env.raft.condemn_log();
            self.purging.logged.retain(|it| *it != id);
            self.purging.logged.push(id);
        }
        // Its files go with it, but the log may still have the databases that it gave to a jurisdiction.
        let group = self.groups.get(&id);
        let abroad = group.map(|it| it.replica.closed_targets(&self.env)).unwrap_or_default();
        self.purging.logged.extend(abroad);
        self.purge_log_if_outside();
    }

    pub(crate) fn purge_log_if_outside(&mut self) {
        if self.env.config.jurisdictions.exclude(&self.env.config.region) {
            self.env.raft.condemn_log();
            self.purging.is_log_suspect = true;
        }
    }

    pub(crate) fn tend_purge(&mut self) {
        if self.env.raft.is_log_purged() {
            self.purging.logged.clear();
            self.purging.is_log_suspect = false;
        }
        self.groups.values_mut().for_each(|group| group.tend_departures(&mut self.env));
        let has_logged = !self.purging.logged.is_empty()
            || self.purging.is_log_suspect
            || self.groups.values().any(|it| it.replica.departures.awaits_log());
        let (me, board) = (self.env.raft.loop_id(), &self.purging.board);
        board.show(me, |it| it.has_logged = has_logged);
        let Some(order) = &self.purging.order else { return };
        let key = Some((order.batch, order.wave));
        if matches!(self.purging.stage, Stage::Replicas | Stage::Log) {
            let tended = self.groups.values_mut().map(|it| it.tend_purge(&mut self.env, order));
            let is_ready = tended.filter(|is_done| !is_done).count() == 0;
            board.show(me, |it| (it.ready_for, it.ended) = (key.filter(|_| is_ready), None));
            let are_done =
                is_ready && (order.wave == Wave::Settle || board.all(|it| it.ready_for == key));
            self.purging.stage = match self.purging.stage {
                // A replica that has only just come may have brought old entries into the new file.
                _ if !are_done => Stage::Replicas,
                _ if order.wave == Wave::Settle => Stage::Done(Vec::new()),
                Stage::Replicas => {
                    self.env.raft.condemn_log();
                    Stage::Log
                }
                _ if self.env.raft.is_log_purged() => Stage::Unended(None),
                _ => Stage::Log,
            };
        } else {
            board.show(me, |it| it.ready_for = key);
        }
        board.show(me, |it| it.awaits_log = self.purging.stage == Stage::Log);
        if self.purging.stage == Stage::Unended(None) {
            self.purging.stage = Stage::Ending;
            self.end_purge();
        }
    }

    fn end_purge(&mut self) {
        let Some(order) = self.purging.order.clone() else { return };
        let (groups, key) =
            (Vec::from_iter(self.groups.keys().copied()), (order.batch, order.wave));
        let written_off = self.groups.values().filter_map(|it| it.keeps_erased(&self.env, &order));
        let mut kept = Vec::from_iter(written_off);
        let (me, mut deal) = (self.env.raft.loop_id(), self.env.raft.deal());
        let board = self.purging.board.clone();
        // These jobs run one at a time, so one loop finds that it is the last.
        let end = move |disk: &dyn Disk| {
            set_aside::remove_leftovers(disk, |group| deal.loop_of(*group) == me, &groups)?;
            if me == FIRST_LOOP {
                kept.extend(set_aside::holding(disk, &order.databases)?);
            }
            board.show(me, |it| it.ended = Some(key));
            if board.finished() < order.batch && board.all(|it| it.ended == Some(key)) {
                disk.replace(MARK_PATH, mark(order.batch).as_bytes())?;
                metrics::counter!("tidewater_purges_total").increment(1);
                board.finish(order.batch);
            }
            io::Result::Ok(kept)
        };
        self.env.spawn(JobKind::Files, end, move |core, ended| {
            let ended =
                ended.inspect_err(|error| tracing::warn!(%error, "a purge failed to finish"));
            let purging = &mut core.purging;
            if purging.order.as_ref().is_some_and(|it| (it.batch, it.wave) == key)
                && !matches!(purging.stage, Stage::Replicas | Stage::Log)
            {
                let failed = |error: io::Error| Stage::Unended(Some(error.to_string()));
                purging.stage = ended.map_or_else(failed, Stage::Done);
            }
        });
    }

    /// How often checkpoints are due, if a purge waits for them.
    pub(crate) fn purge_checkpoints_every(&self) -> Option<Duration> {
        let raft = &self.env.raft;
        let does_log_wait = || {
            raft.condemned_entries().any(|(id, last)| {
                let applied = self.groups.get(&id).map_or(0, |group| group.replica.applied);
                raft.trimmed(id).checkpointed < last && last <= applied
            })
        };
        let awaits =
            |it: &Group| it.replica.departures.progress.awaits_checkpoint(&self.env, it.replica.id);
        if self.purging.board.any(|it| it.has_logged) && does_log_wait()
            || self.groups.values().any(awaits)
        {
            return Some(URGENT_CHECKPOINTS);
        }
        let order = self.purging.order.as_ref()?;
        // Whichever loop has condemned a segment, all that have entries in it must checkpoint.
        let is_awaited = self.purging.stage == Stage::Replicas
            && self
                .groups
                .values()
                .any(|it| it.replica.purge.awaits_checkpoint(&self.env, it.replica.id))
            || self.purging.board.any(|it| it.awaits_log) && does_log_wait();
        let paced = self.env.config.checkpoint_every / 3;
        is_awaited.then_some(if order.is_urgent { URGENT_CHECKPOINTS } else { paced })
    }

    pub(crate) fn is_purge_urgent(&self) -> bool {
        self.purge_checkpoints_every() == Some(URGENT_CHECKPOINTS)
    }
}

const URGENT_CHECKPOINTS: Duration = Duration::from_millis(250);
