//! The file that holds what a group has many of: its databases, its apps' versions and its blocks.
//!
//! Each checkpoint appends what has changed, and names how long the ledger then is. Once most of it
//! is superseded, or any of it is damaged, the next checkpoint starts a new one that restates all.

use crate::earlier::versions::WholeVersions;
use crate::files::Failure;
use crate::packs::{Head, Index, Writer};
use crate::pages::FileId;
use crate::sealed::Unreadable;
use crate::state::State;
use crate::tracked::Rows;
use crate::versions::{Logged, Timed};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::io;
use tidewater_formats::stored::LEDGER;
use tidewater_replication::disk::{Disk, File, damage};

/// A ledger is renewed before it gets this many times as long as it began, and longer than the least.
const GROWTH: u64 = 2;
const FRAME_HEADS: usize = 2048;
/// No sync of the ledger has much more than this to write, since the log's may wait behind it.
const SYNC_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ledger {
    /// Random, like a pack's.
    pub id: u64,
    bytes: u64,
    first_bytes: u64,
    /// How many of the group's versions it has.
    versions: usize,
    /// What the last checkpoint added to it. The next is expected to add as much.
    #[serde(skip)]
    added_bytes: u64,
}

/// On the disk each has its length in front.
#[derive(Serialize, Deserialize)]
enum Frame {
    Databases(ByteBuf),
    Gone(ByteBuf),
    /// Up to 0.3.1, all of them.
    Versions(WholeVersions),
    Heads(Vec<(FileId, u32, Head)>),
    /// Those from this place on, in the order in which the group logged them.
    MoreVersions(usize, Timed),
}

/// What has changed in a state since its ledger was last written.
pub struct News {
    databases: Rows,
    gone: Rows,
    versions: Option<(usize, Timed)>,
}

impl State {
    pub fn begin_restating(&mut self) {
        self.databases.begin_restating();
        self.gone.begin_restating();
    }

    /// Takes a bounded step, and says whether the news now holds the whole state.
    pub fn restate_some(&mut self, count: usize) -> bool {
        self.databases.restate_some(count) && self.gone.restate_some(count)
    }

    pub fn take_news(&mut self, ledger: &Ledger) -> News {
        let versions = self.versions.take_news(ledger.versions);
        News { databases: self.databases.take_changes(), gone: self.gone.take_changes(), versions }
    }

    /// A copy without what the ledger holds, for a checkpoint to encode. It copies nothing large.
    pub fn without_ledger(&self) -> Self {
        Self {
            databases: Default::default(),
            gone: Default::default(),
            discarded: self.discarded.clone(),
            versions: Default::default(),
            whole_versions: Default::default(),
            region: self.region.clone(),
            arriving: self.arriving.clone(),
            routes: self.routes.clone(),
            staged: self.staged.iter().map(|(id, staged)| (*id, staged.snapshot())).collect(),
            trash: self.trash.clone(),
            lineage: self.lineage.clone(),
            pending_parts: self.pending_parts.clone(),
            stubs: self.stubs.clone(),
            leaders: self.leaders.clone(),
            upgraded_rows: self.upgraded_rows.clone(),
            ..*self
        }
    }
}

struct Appending {
    file: Box<dyn File>,
    end: u64,
    synced: u64,
}

impl Appending {
    fn add(&mut self, frame: &Frame) -> Result<(), Failure> {
        let mut bytes = vec![0; 4];
        LEDGER.seal(frame, &mut bytes);
        let length = bytes.len() as u32 - 4;
        bytes[..4].copy_from_slice(&length.to_le_bytes());
        self.file.write_at(&bytes, self.end)?;
        self.end += bytes.len() as u64;
        if self.end - self.synced >= SYNC_BYTES { self.sync() } else { Ok(()) }
    }

    fn sync(&mut self) -> Result<(), Failure> {
        match std::mem::replace(&mut self.synced, self.end) < self.end {
            true => self.file.sync().map_err(Failure::Sync),
            false => Ok(()),
        }
    }
}

impl Ledger {
    /// One that must be given everything.
    pub fn new(id: u64) -> Self {
        Self { id, bytes: 0, first_bytes: 0, versions: 0, added_bytes: 0 }
    }

    pub fn is_worn(&self, least_bytes: u64) -> bool {
        self.bytes + self.added_bytes > (GROWTH * self.first_bytes).max(least_bytes)
    }

    pub fn name(&self) -> String {
        format!("{:016x}", self.id)
    }

    fn path(&self, folder: &str) -> String {
        format!("{folder}/ledger/{}", self.name())
    }

    /// Durably adds the news and the heads that have changed. If that fails, only a new ledger will do.
    pub fn append(
        self,
        disk: &dyn Disk,
        folder: &str,
        news: News,
        packs: &mut Writer<'_>,
    ) -> Result<Self, Failure> {
        let appended = self.try_to_append(disk, folder, news, packs);
        if self.bytes == 0 && matches!(appended, Err(Failure::Write(_))) {
            disk.remove(&self.path(folder))?;
        }
        appended
    }

    fn try_to_append(
        self,
        disk: &dyn Disk,
        folder: &str,
        news: News,
        packs: &mut Writer<'_>,
    ) -> Result<Self, Failure> {
        let file = disk.create(&self.path(folder))?;
        let (mut out, is_new) =
            (Appending { file, end: self.bytes, synced: self.bytes }, self.bytes == 0);
        let versions =
            news.versions.as_ref().map_or(self.versions, |(first, new)| first + new.len());
        let lots = |rows: &Rows| rows.compacted().lots.into_iter().map(ByteBuf::from);
        (lots(&news.databases).map(Frame::Databases))
            .chain(lots(&news.gone).map(Frame::Gone))
            .chain(news.versions.map(|(first, new)| Frame::MoreVersions(first, new)))
            .try_for_each(|frame| out.add(&frame))?;
        let mut heads = Vec::new();
        packs.take_heads(is_new, |head| {
            heads.push(head);
            match heads.len() {
                FRAME_HEADS => out.add(&Frame::Heads(std::mem::take(&mut heads))),
                _ => Ok(()),
            }
        })?;
        if !heads.is_empty() {
            out.add(&Frame::Heads(heads))?;
        }
        out.sync()?;
        if is_new && out.end > 0 {
            disk.sync_folder(&format!("{folder}/ledger")).map_err(Failure::Sync)?;
        }
        let first_bytes = if is_new { out.end } else { self.first_bytes };
        let added_bytes = if is_new { 0 } else { out.end - self.bytes };
        Ok(Self { bytes: out.end, first_bytes, versions, added_bytes, ..self })
    }

    fn read_frames(
        &self,
        disk: &dyn Disk,
        folder: &str,
        mut visit: impl FnMut(Frame),
    ) -> Result<(), Unreadable> {
        let (file, mut at) =
            (damage::unless_lost(damage::open_surely(disk, &self.path(folder)))?, 0);
        while at < self.bytes {
            let (file, mut length) = (file.as_deref().ok_or(Unreadable::Damaged)?, [0; 4]);
            damage::read_surely(disk, file, &mut length, at)?;
            let (start, length) = (at + 4, u64::from(u32::from_le_bytes(length)));
            at =
                Some(start + length).filter(|end| *end <= self.bytes).ok_or(Unreadable::Damaged)?;
            let mut frame = vec![0; length as usize];
            damage::read_surely(disk, file, &mut frame, start)?;
            visit(LEDGER.open(&frame)?);
        }
        Ok(())
    }

    pub fn is_damaged(&self, disk: &dyn Disk, folder: &str) -> bool {
        matches!(self.read_frames(disk, folder, drop), Err(Unreadable::Damaged))
    }

    /// Puts what it holds in `state`, and returns the blocks' index.
    pub fn read(
        &self,
        disk: &dyn Disk,
        folder: &str,
        state: &mut State,
    ) -> Result<Index, Unreadable> {
        let (mut databases, mut gone, mut index) = <(Rows, Rows, Index)>::default();
        let mut versions = Vec::new();
        self.read_frames(disk, folder, |frame| match frame {
            Frame::Databases(lot) => databases.lots.push(lot.into_vec()),
            Frame::Gone(lot) => gone.lots.push(lot.into_vec()),
            Frame::Versions(whole) => state.whole_versions = whole,
            Frame::MoreVersions(first, more) => {
                state.whole_versions = WholeVersions::default();
                versions.splice(first.., more);
            }
            Frame::Heads(heads) => heads.into_iter().for_each(|(f, b, it)| _ = index.set(f, b, it)),
        })?;
        (state.databases, state.gone) = (databases.decode()?, gone.decode()?);
        state.versions = Logged::new(versions);
        Ok(index)
    }

    pub fn remove_all_but(kept: Option<Self>, disk: &dyn Disk, folder: &str) -> io::Result<()> {
        let is_kept = |name: &str| kept.is_some_and(|kept| kept.name() == name);
        crate::files::remove_others(disk, &format!("{folder}/ledger"), is_kept)
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::stored::<Frame>("ledger", LEDGER);
}
