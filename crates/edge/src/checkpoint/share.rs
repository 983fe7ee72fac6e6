//! One group's share of a checkpoint.
//!
//! Its changes are set aside in one burst, without being visited, and jobs take them to the packs.
//! Its spool is written last, when the lake has usually confirmed everything that would have gone there.

use super::{Checkpoint, warn_of_leftovers};
use crate::env::Env;
use crate::files::{Failure, remove_others};
use crate::group::Group;
use crate::ledger::{Ledger, News};
use crate::packs::{Allowance, Flush, Packs};
use crate::replica::Replica;
use rand::Rng;
use std::collections::BTreeSet;
use std::{io, sync::Arc};
use tidewater_model::GroupId;
use tidewater_replication::disk::damage;
use tidewater_replication::{Base, Disk};

/// How many databases one burst restates for a new ledger, for each MiB of a parcel.
const RESTATED_IN_A_BURST: usize = 2048;

/// Where a replica stands with its checkpoints.
#[derive(Default)]
pub struct Saving {
    stage: Stage,
    /// The last that was written.
    ledger: Option<Ledger>,
    /// Whether news has been taken from the state that the ledger doesn't have.
    is_ledger_behind: bool,
    /// The id of a damaged ledger, until a checkpoint is stored that has another.
    damaged_ledger: Option<u64>,
    /// The id of one that a purge waits to be rid of.
    condemned_ledger: Option<u64>,
    /// How much the packs are due to move.
    pub cleaning_bytes: u64,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// Noting the whole state, for a new ledger.
    Restating,
    /// The flush is away during each step. After a failure it has no draft, and the next checkpoint
    /// sees it through before it begins.
    Flushing(Option<Box<Flush>>, Option<Box<Draft>>),
}

/// The state as of the changes that are being flushed.
struct Draft {
    checkpoint: Checkpoint,
    ledger: Ledger,
    news: News,
    queue_ends: Vec<u64>,
}

/// One job of a share.
pub enum Work {
    /// Lets the core take other input.
    Pause,
    Step(Box<Flush>, u64),
    End(Box<Ending>),
}

/// What is left once the packs have the changes.
pub struct Ending {
    group: GroupId,
    packs: Arc<Packs>,
    checkpoint: Checkpoint,
    /// The ledger to append to, until that has been tried.
    news: Option<(Ledger, News)>,
    /// The ledger once it has the news.
    ledger: Option<Ledger>,
    allowance: Allowance,
    segment_bytes: u64,
    cleaning_bytes: u64,
}

impl Saving {
    pub fn new(ledger: Option<Ledger>) -> Self {
        Self { ledger, ..Self::default() }
    }

    pub fn ledger(&self) -> Option<Ledger> {
        self.ledger
    }

    pub fn note_damaged(&mut self, ledger: Ledger) {
        if self.ledger.is_some_and(|current| current.id == ledger.id) {
            tracing::warn!("a ledger is damaged: writing a new one");
            metrics::counter!("tidewater_damage_found_total").increment(1);
            self.damaged_ledger = Some(ledger.id);
        }
    }

    /// The cause of a database's failed upgrade is in it, and may quote a row.
    pub fn condemn_ledger(&mut self) {
        self.condemned_ledger = self.ledger.map(|ledger| ledger.id);
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged_ledger.is_some()
    }

    pub(super) fn done_bytes(&self) -> u64 {
        match &self.stage {
            Stage::Flushing(Some(flush), _) => flush.done_bytes,
            _ => 0,
        }
    }

    /// Whether only the share's last job is left.
    pub(super) fn is_ending(&self) -> bool {
        matches!(self.stage, Stage::Flushing(None, Some(_)))
    }
}

impl Group {
    /// `None` if the group has no part in this checkpoint, or no further one.
    pub(super) fn next_work(
        &mut self,
        env: &mut Env,
        step_bytes: u64,
        allowance: Allowance,
    ) -> Option<Work> {
        let (replica, parcel_bytes) = (&mut self.replica, env.config.parcel_bytes);
        let saving = &mut replica.saving;
        let ledger = match std::mem::take(&mut saving.stage) {
            Stage::Flushing(Some(flush), draft) => {
                saving.stage = Stage::Flushing(None, draft);
                return Some(Work::Step(flush, step_bytes));
            }
            // A copy is about to become the group's checkpoint.
            _ if self.copies.is_installing() || replica.applied == 0 => return None,
            Stage::Flushing(None, Some(draft)) => return Some(self.end(env, *draft, allowance)),
            Stage::Restating => {
                if !replica.state.restate_some(1 + ((RESTATED_IN_A_BURST * parcel_bytes) >> 20)) {
                    saving.stage = Stage::Restating;
                    return Some(Work::Pause);
                }
                Ledger::new(env.random.random())
            }
            Stage::Idle | Stage::Flushing(None, None) => match saving.ledger {
                Some(ledger)
                    if !saving.is_ledger_behind
                        && saving.damaged_ledger != Some(ledger.id)
                        && saving.condemned_ledger != Some(ledger.id)
                        && !ledger.is_worn(parcel_bytes as u64 / 4) =>
                {
                    ledger
                }
                _ => {
                    replica.state.begin_restating();
                    saving.stage = Stage::Restating;
                    return self.next_work(env, step_bytes, allowance);
                }
            },
        };
        let base = env.raft.base(replica.id)?;
        assert_eq!(base.id.index, replica.applied, "every committed entry has been applied");
        replica.freeze(base, ledger, allowance);
        self.next_work(env, step_bytes, allowance)
    }

    fn end(&mut self, env: &Env, draft: Draft, allowance: Allowance) -> Work {
        let (replica, Draft { mut checkpoint, ledger, news, queue_ends }) =
            (&mut self.replica, draft);
        self.repairs.note_saving();
        replica.buffer.has_dropped_files = false;
        let queues =
            replica.buffer.queues.iter().zip(queue_ends).map(|(queue, end)| queue.up_to(end));
        checkpoint.queues = queues.collect();
        let ending = Ending::new(replica, checkpoint, (ledger, news), allowance);
        Work::End(Box::new(Ending { segment_bytes: env.config.parcel_bytes as u64, ..ending }))
    }

    /// Says whether the share has ended.
    pub(super) fn work_done(&mut self, env: &mut Env, work: Work, has_failed: bool) -> bool {
        match work {
            Work::Pause => false,
            Work::Step(flush, _) => {
                self.step_done(env, flush, has_failed);
                has_failed
            }
            Work::End(ending) => {
                let saving = &mut self.replica.saving;
                saving.ledger = ending.ledger.or(saving.ledger);
                saving.is_ledger_behind = ending.ledger.is_none();
                if !has_failed {
                    self.checkpointed(env, *ending);
                }
                true
            }
        }
    }

    fn step_done(&mut self, env: &mut Env, mut flush: Box<Flush>, has_failed: bool) {
        let Replica { state, pages, saving, .. } = &mut self.replica;
        for (file, damaged) in flush.damaged.drain(..) {
            let stored = state.databases.get(&file.db).map(|database| &database.stored);
            if stored.is_some_and(|it| it.born == file.born && !pages.has_holes(it)) {
                self.repairs.want_pages(file, &damaged);
            }
        }
        let Stage::Flushing(place, draft) = &mut saving.stage else { unreachable!("it stays") };
        if has_failed {
            env.discard(draft.take());
            flush.allowance.room_bytes = 0;
        }
        if flush.is_done() {
            pages.release_frozen();
            env.discard(flush);
        } else {
            *place = Some(flush);
        }
    }

    fn checkpointed(&mut self, env: &mut Env, ending: Ending) {
        let saving = &mut self.replica.saving;
        saving.cleaning_bytes = ending.cleaning_bytes;
        saving.damaged_ledger.take_if(|id| ending.ledger.is_some_and(|new| new.id != *id));
        env.wants_checkpoint |= saving.is_damaged();
        self.repairs.note_saved();
        self.replica.buffer.spooled(ending.checkpoint.queues);
        env.raft.checkpointed(self.replica.id, ending.checkpoint.base.id.index);
    }
}

impl Replica {
    fn freeze(&mut self, base: Base, ledger: Ledger, allowance: Allowance) {
        let trash = std::mem::take(&mut self.state.trash);
        let has_cleaning = self.saving.cleaning_bytes > 0 || self.is_emptying();
        let is_idle = self.pages.is_clean()
            && trash.is_empty()
            && !has_cleaning
            && !self.pages.packs.wants_folding();
        let flush = (!is_idle)
            .then(|| Flush::new(self.pages.packs.clone(), self.pages.freeze(), trash, allowance));
        let draft = Draft {
            news: self.state.take_news(&ledger),
            checkpoint: Checkpoint::brief(self, base),
            queue_ends: self.buffer.queues.iter().map(|queue| queue.end).collect(),
            ledger,
        };
        self.saving.is_ledger_behind = true;
        self.saving.stage = Stage::Flushing(flush.map(Box::new), Some(Box::new(draft)));
    }

    /// Makes a copy that has all arrived the group's checkpoint. It blocks.
    pub fn store_copy(&mut self, disk: &dyn Disk, base: Base) -> Result<(), Failure> {
        let folder = &self.pages.folder;
        for segment in self.buffer.queues.iter().flat_map(|queue| &queue.segments) {
            // One that the sender has deleted since is confirmed, and the log will say so.
            let file = damage::unless_lost(disk.open(&segment.path(folder)))?;
            file.map_or(Ok(()), |file| file.sync()).map_err(Failure::Sync)?;
        }
        disk.sync_folder(&format!("{folder}/spool")).map_err(Failure::Sync)?;
        self.store_whole(disk, base, self.generation)
    }

    /// Stores a checkpoint with a new ledger. No change may be waiting in memory. It blocks.
    pub fn store_whole(&mut self, disk: &dyn Disk, base: Base, ledger: u64) -> Result<(), Failure> {
        let ledger = Ledger::new(ledger);
        self.state.begin_restating();
        self.state.restate_some(usize::MAX);
        let news = self.state.take_news(&ledger);
        let checkpoint =
            Checkpoint { queues: self.buffer.queues.clone(), ..Checkpoint::brief(self, base) };
        let mut ending = Ending::new(self, checkpoint, (ledger, news), Allowance::default());
        ending.write(disk)?;
        self.saving = Saving::new(ending.ledger);
        Ok(())
    }
}

impl Work {
    pub fn run(&mut self, disk: &dyn Disk) -> Result<(), Failure> {
        match self {
            Self::Pause => Ok(()),
            Self::Step(flush, bytes) => flush.step(disk, *bytes),
            Self::End(ending) => ending.write(disk),
        }
    }
}

impl Ending {
    fn new(
        replica: &Replica,
        checkpoint: Checkpoint,
        news: (Ledger, News),
        allowance: Allowance,
    ) -> Self {
        Self {
            group: replica.id,
            packs: replica.pages.packs.clone(),
            checkpoint,
            news: Some(news),
            ledger: None,
            allowance,
            segment_bytes: u64::MAX,
            cleaning_bytes: 0,
        }
    }

    fn write(&mut self, disk: &dyn Disk) -> Result<(), Failure> {
        let (ledger, news) = self.news.take().expect("it is written once");
        let folder = self.packs.folder.clone();
        let mut writer = self.packs.writer(disk, self.allowance.pack_bytes);
        let packs = writer.finish().map_err(Failure::Sync)?;
        let ledger = *self.ledger.insert(ledger.append(disk, &folder, news, &mut writer)?);
        drop(writer);
        self.spool(disk)?;
        self.checkpoint.store(disk, self.group, ledger, packs)?;
        warn_of_leftovers(self.remove_spooled(disk));
        warn_of_leftovers(Ledger::remove_all_but(Some(ledger), disk, &folder));
        warn_of_leftovers(self.packs.remove_unused(disk));
        self.cleaning_bytes = self.packs.cleaning_due(self.allowance);
        Ok(())
    }

    fn spool(&mut self, disk: &dyn Disk) -> Result<(), Failure> {
        let (folder, mut has_new_names) = (&self.packs.folder, false);
        for (number, queue) in (0..).zip(&mut self.checkpoint.queues) {
            *queue =
                std::mem::take(queue).spool(number, self.segment_bytes, |segment, bytes| {
                    let file = disk.create(&segment.path(folder))?;
                    file.set_size(0).and_then(|()| file.write_at(bytes, 0))?;
                    has_new_names = true;
                    file.sync().map_err(Failure::Sync)
                })?;
        }
        match has_new_names {
            true => disk.sync_folder(&format!("{folder}/spool")).map_err(Failure::Sync),
            false => Ok(()),
        }
    }

    fn remove_spooled(&self, disk: &dyn Disk) -> io::Result<()> {
        let used: BTreeSet<_> = self.checkpoint.segments().map(|segment| segment.name()).collect();
        remove_others(disk, &format!("{}/spool", self.packs.folder), |name| used.contains(name))
    }
}
