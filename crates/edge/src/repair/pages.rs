//! Lends blocks of pages, and mends a file with those that are lent.
//!
//! A page from any revision between what the file was last given and what is committed will do,
//! because the changes since are replayed over it. An older one will do if it matches the checksum
//! beside the damaged page.

use super::{BLOCK_PAGES, Message};
use crate::env::Env;
use crate::group::Group;
use crate::pages::file::{self, PageFile, Slot};
use crate::pages::{Fault, FileId, Reach, View, WholePages};
use tidewater_model::NodeId;
use tidewater_replication::Disk;

impl Group {
    pub(super) fn lend_pages(
        &mut self,
        env: &mut Env,
        to: NodeId,
        file: FileId,
        block: u32,
        revision: u64,
    ) {
        let Some(mut backlog) = self.replica.backlog_of(file).filter(|_| self.replica.is_settled())
        else {
            return;
        };
        let revision = revision.max(self.repairs.writing.get(&file).copied().unwrap_or(0));
        std::sync::Arc::make_mut(&mut backlog.changes)
            .truncate(revision.saturating_sub(backlog.filed.revision) as usize);
        let folder = self.replica.pages.folder.clone();
        self.lend(env, to, move |disk| {
            let (mut view, damaged) = View::load_sound(Reach::Disk(disk), folder, &backlog).ok()?;
            let (head, start) = (view.head, block * BLOCK_PAGES);
            let (mut reader, mut numbers, mut bytes) = (view.reader(disk), Vec::new(), Vec::new());
            for number in
                (start..head.pages.min(start + BLOCK_PAGES)).filter(|n| !damaged.contains(n))
            {
                match reader.fetch(number) {
                    Ok(slot) => bytes.extend_from_slice(&slot.page),
                    Err(Fault::Damaged(_)) => continue,
                    Err(_) => return None,
                }
                numbers.push(number);
            }
            let pages = WholePages::pack(numbers, &bytes);
            Some(Message::Pages { file, block, revision: head.revision, pages })
        });
    }

    pub(super) fn take_pages(
        &mut self,
        env: &mut Env,
        id: FileId,
        block: u32,
        revision: u64,
        pages: WholePages,
    ) {
        let Some(backlog) = self.replica.backlog_of(id) else { return };
        let oldest =
            backlog.filed.revision.max(self.repairs.writing.get(&id).copied().unwrap_or(0));
        // The peer may have the same pages damaged.
        let Some(damaged) = self.repairs.blocks.get(&(id, block)).cloned() else { return };
        let is_useful = pages.numbers().iter().any(|number| damaged.contains(number));
        if !is_useful || revision > backlog.extent().revision {
            return;
        }
        let folder = self.replica.pages.folder.clone();
        let write = move |disk: &dyn Disk| {
            let mut file = PageFile::create(disk, &folder, id, backlog.filed)?;
            let (mut slots, mut mended) = (Vec::new(), Vec::new());
            pages.for_each(|number, page| slots.push((number, Slot { revision, page: *page })));
            if revision >= oldest {
                file.write(
                    slots.iter().map(|(number, slot)| (*number, slot, file::checksum(&slot.page))),
                )?;
                file.write_header(oldest)?;
            }
            for (number, slot) in slots.iter().filter(|(number, _)| damaged.contains(number)) {
                if revision >= oldest || file.restore(*number, &slot.page)? {
                    mended.push(*number);
                }
            }
            Ok((file::path(&folder, id), mended))
        };
        self.write_repair(env, write, move |group, _, mended| {
            group.repairs.note_mended(id, block, &mended.unwrap_or_default());
        });
    }
}
