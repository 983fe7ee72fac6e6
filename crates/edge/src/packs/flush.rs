//! Takes one checkpoint's changes into the packs, and then cleans them, a step at a time.

use super::cleaning::{Allowance, PacksToEmpty};
use super::{ALL_PAGES, Edit, Edits, Head, Packs, Writer, pages_of};
use crate::files::Failure;
use crate::pages::{Backlogs, Extent, FileId};
use std::collections::{BTreeSet, VecDeque};
use std::{io, sync::Arc};
use tidewater_replication::Disk;

/// A longer chain is merged, since each link costs a cold page a read.
pub(super) const LINKS: u8 = 3;
/// A chain is folded into its image once it would weigh more than this fraction of it.
const CHAIN_SHARE: usize = 3;
/// A lighter chain is not worth a new image, however small.
const LIGHT_CHAIN_BYTES: usize = 1 << 10;
/// One write to a pack is about this large at most.
const COMMIT_BYTES: u64 = 512 << 10;
/// A busy file's changes are sorted this many bytes at a time. Each lot may rewrite its blocks.
const SORTED_BYTES: usize = 16 << 20;
/// How many blocks one search for those in victims finds.
const FOUND_BLOCKS: usize = 256;

/// If a step fails, the next does its work again.
pub struct Flush {
    packs: Arc<Packs>,
    backlogs: Arc<Backlogs>,
    /// Files that the group no longer has.
    trash: Vec<FileId>,
    pub allowance: Allowance,
    /// Chosen in the first step.
    to_empty: Option<PacksToEmpty>,
    /// Chosen with them, and not yet folded.
    to_fold: BTreeSet<(FileId, u32)>,
    /// The next backlog to sort, and how far into it the last lot came.
    next_backlog: (u64, Option<Extent>),
    /// Where the search for blocks in victims goes on, until it has ended.
    next_block: Option<(FileId, u32)>,
    /// No block is here twice.
    pending: VecDeque<Edits>,
    /// How much of the changes it has written, and of the victims it has moved.
    pub done_bytes: u64,
    /// Pages that it has come across, which fail their checksums. Some may be a move's holes.
    pub damaged: Vec<(FileId, Vec<u32>)>,
}

impl Flush {
    pub fn new(
        packs: Arc<Packs>,
        backlogs: Arc<Backlogs>,
        trash: Vec<FileId>,
        allowance: Allowance,
    ) -> Self {
        Self {
            packs,
            backlogs,
            trash,
            allowance,
            to_empty: None,
            to_fold: BTreeSet::new(),
            next_backlog: (0, None),
            next_block: Some(Default::default()),
            pending: VecDeque::new(),
            done_bytes: 0,
            damaged: Vec::new(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.pending.is_empty() && self.next_block.is_none()
    }

    /// Leaves undone what only makes reads quicker, since something waits for the checkpoint's end.
    pub fn hurry(&mut self) {
        self.allowance.folding_bytes = 0;
        self.to_fold.clear();
    }

    /// Writes about this many bytes.
    pub fn step(&mut self, disk: &dyn Disk, bytes: u64) -> Result<(), Failure> {
        let packs = self.packs.clone();
        let mut writer = packs.writer(disk, self.allowance.pack_bytes);
        let to_empty = match self.to_empty.take() {
            Some(to_empty) => to_empty,
            None => self.begin(&mut writer)?,
        };
        let mut written = 0;
        while self.refill(&to_empty, bytes.min(COMMIT_BYTES) as usize) && written < bytes {
            written += self.write_some(&mut writer, &to_empty, bytes.min(COMMIT_BYTES))?;
        }
        self.to_empty = Some(to_empty);
        Ok(())
    }

    fn begin(&mut self, writer: &mut Writer<'_>) -> Result<PacksToEmpty, Failure> {
        self.trash.iter().for_each(|file| writer.drop_file(*file));
        writer.commit()?;
        let to_empty = writer.state.to_empty(self.allowance);
        writer.state.close(|pack| to_empty.packs.contains(&pack));
        let bytes = self.allowance.folding_bytes.min(self.allowance.left_bytes / 2);
        self.to_fold = self.packs.choose_folds(&mut writer.state.demand, bytes);
        Ok(to_empty)
    }

    /// Says whether anything is pending afterwards.
    fn refill(&mut self, to_empty: &PacksToEmpty, bytes: usize) -> bool {
        if self.pending.is_empty() {
            self.sort_some(bytes);
        }
        if self.pending.is_empty() {
            self.find_folds();
        }
        if self.pending.is_empty() {
            self.find_some(to_empty);
        }
        !self.pending.is_empty()
    }

    fn sort_some(&mut self, wanted_bytes: usize) {
        let mut bytes = 0;
        for (&born, backlog) in self.backlogs.range(self.next_backlog.0..) {
            let mut end = self.next_backlog.1.take().unwrap_or(backlog.filed);
            let (start, limit) = (end, bytes + SORTED_BYTES);
            let rest =
                backlog.changes.iter().skip((end.revision - backlog.filed.revision) as usize);
            for change in rest.clone() {
                end = Extent { revision: end.revision + 1, pages: change.page_count() };
                bytes += change.bytes();
                if bytes >= limit {
                    break;
                }
            }
            let lot = rest.take((end.revision - start.revision) as usize);
            self.pending.extend(Edits::sort(backlog.file, start, ALL_PAGES, lot));
            self.next_backlog =
                if end == backlog.extent() { (born + 1, None) } else { (born, Some(end)) };
            if self.next_backlog.1.is_some() || (bytes >= wanted_bytes && !self.pending.is_empty())
            {
                break;
            }
        }
        // A lot may hold nothing but pages that it drops again.
        if self.pending.is_empty() && self.next_backlog.1.is_some() {
            self.sort_some(wanted_bytes);
        }
    }

    /// Those that had no edits in this checkpoint are left.
    fn find_folds(&mut self) {
        while self.pending.len() < FOUND_BLOCKS
            && let Some(&(file, block)) = self.next_fold()
        {
            let head = self.packs.index.read().get(file, block);
            match head.links {
                0 => _ = self.to_fold.remove(&(file, block)),
                _ => self.pending.push_back(Edits::none(file, block, head.pages)),
            }
        }
    }

    fn next_fold(&self) -> Option<&(FileId, u32)> {
        let after = self.pending.back().map(|last| (last.file, last.block + 1));
        self.to_fold.range(after.unwrap_or_default()..).next()
    }

    fn find_some(&mut self, to_empty: &PacksToEmpty) {
        let Some((file, block)) = self.next_block.take() else { return };
        if to_empty.packs.is_empty() {
            return;
        }
        let index = self.packs.index.read();
        let is_in_victim = |head: &Head| to_empty.has_image(head) || to_empty.has_chain(head);
        let found = index.blocks_from(file, block).filter(|(_, _, head)| is_in_victim(head));
        let found = found.take(FOUND_BLOCKS).map(|(f, b, head)| Edits::none(f, b, head.pages));
        self.pending.extend(found);
        self.next_block = self.pending.back().map(|last| (last.file, last.block + 1));
    }

    /// Returns how much it wrote, or would have if no image were common.
    fn write_some(
        &mut self,
        writer: &mut Writer<'_>,
        to_empty: &PacksToEmpty,
        bytes: u64,
    ) -> Result<u64, Failure> {
        let (mut count, mut done) = (0, 0);
        while count < self.pending.len() && writer.uncommitted_bytes().max(done) < bytes {
            let edits = &self.pending[count];
            let mut head = writer.head(edits.file, edits.block);
            let mut moves_image = to_empty.has_image(&head);
            let moves_chain = to_empty.has_chain(&head);
            done += edits.bytes.len() as u64 + u64::from(moves_image) * head.image_bytes();
            done += u64::from(moves_chain) * u64::from(head.chain_bytes);
            let is_heavy = head.chain_bytes as usize + edits.bytes.len()
                > LIGHT_CHAIN_BYTES.max(head.image_bytes() as usize / CHAIN_SHARE);
            let is_due = self.to_fold.remove(&(edits.file, edits.block)) || is_heavy;
            if moves_image
                && head.is_common
                && !is_due
                && let Some(bytes) = writer.source.sound_common_image(edits.block, &head)?
            {
                (head, moves_image) =
                    (writer.share_image(edits.file, edits.block, head, bytes), false);
            }
            let wants_image = moves_image || (is_due && self.allowance.room_bytes > 0);
            let damaged = write_block(writer, edits, head, wants_image, moves_chain)?;
            self.damaged.extend((!damaged.is_empty()).then_some((edits.file, damaged)));
            count += 1;
        }
        let written = writer.uncommitted_bytes();
        writer.commit()?;
        self.pending.drain(..count);
        self.allowance.room_bytes = self.allowance.room_bytes.saturating_sub(written);
        self.done_bytes += done;
        Ok(written.max(done))
    }
}

impl PacksToEmpty {
    fn has_image(&self, head: &Head) -> bool {
        head.exists() && self.packs.contains(&head.image.pack)
    }

    fn has_chain(&self, head: &Head) -> bool {
        head.links > 0 && self.packs.contains(&head.first_link_pack)
    }
}

/// Returns the pages that turned out damaged or unreadable, for a peer to lend.
fn write_block(
    writer: &mut Writer<'_>,
    edits: &Edits,
    head: Head,
    wants_image: bool,
    moves_chain: bool,
) -> io::Result<Vec<u32>> {
    let &Edits { file, block, pages, .. } = edits;
    let linked @ Head { revision, .. } = edits.applied_to(head);
    let may_link = !wants_image && head.exists() && pages >= head.pages;
    if pages == 0 {
        writer.drop_block(file, block);
    } else if may_link && !moves_chain && head.links < LINKS {
        if edits.edited != 0 {
            writer.add_link(file, block, linked, &edits.bytes);
        }
    } else if may_link && let Some((rest, merged)) = merge(writer, edits, linked, moves_chain)? {
        writer.add_link(file, block, rest, &merged);
    } else {
        let mut read = writer.read(file, &head, pages_of(block, pages), u64::MAX)?;
        read.slots.apply(&edits.bytes);
        let damaged = read.slots.damaged().collect();
        if read.would_lose_pages() {
            return writer.link_over(edits, head, moves_chain).map(|()| damaged);
        }
        let is_as_created =
            revision == 1 && matches!(edits.iter().next(), Some((_, Edit::Patch { .. })));
        let add = if is_as_created { Writer::add_common_image } else { Writer::add_image };
        add(writer, file, block, revision, &read.slots.into_bytes());
        return Ok(damaged);
    }
    Ok(Vec::new())
}

/// Joins some edits to the end of their block's chain, unless that is broken. Gives the head without
/// the links that were joined. The first link stays while it outweighs the rest, or each small edit
/// would write it again.
fn merge(
    writer: &mut Writer<'_>,
    edits: &Edits,
    head: Head,
    moves_chain: bool,
) -> io::Result<Option<(Head, Vec<u8>)>> {
    let &Edits { file, block, .. } = edits;
    let later = writer.source.read_chain(file, block, &Head { links: head.links - 1, ..head })?;
    if later.is_broken {
        return Ok(None);
    }
    let ((last_link, bytes), merged) = (later.rest, [&later.edits[..], &edits.bytes].concat());
    let first = Head { links: 1, last_link, last_link_bytes: bytes, chain_bytes: bytes, ..head };
    if !moves_chain && 2 * merged.len() < bytes as usize {
        return Ok(Some((first, merged)));
    }
    let earlier = writer.source.read_chain(file, block, &first)?;
    Ok((!earlier.is_broken).then(|| (Head { links: 0, ..head }, [earlier.edits, merged].concat())))
}
