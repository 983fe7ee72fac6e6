//! Lends spans of pages, and mends a file with those that are lent.

use super::{Message, SPAN_PAGES};
use crate::env::Env;
use crate::group::Group;
use crate::packs::Slot;
use crate::pages::{Fault, FileId, View, WholePages};
use tidewater_model::NodeId;
use tidewater_replication::Disk;

impl Group {
    pub(super) fn lend_pages(
        &mut self,
        env: &mut Env,
        to: NodeId,
        file: FileId,
        span: u32,
        revision: u64,
    ) {
        let Some(backlog) = self.replica.backlog_of(file) else { return };
        let revision = revision.max(self.replica.pages.frozen_revision(file));
        let packs = self.replica.pages.packs.clone();
        self.lend(env, to, move |disk| {
            let mut view = View::load(packs, &backlog.up_to(revision));
            let (head, start) = (view.head, span * SPAN_PAGES);
            let (mut reader, mut numbers, mut bytes) = (view.reader(disk), Vec::new(), Vec::new());
            for number in start..head.pages.min(start + SPAN_PAGES) {
                match reader.fetch(number) {
                    Ok(slot) => bytes.extend_from_slice(&slot.page),
                    Err(Fault::Damaged(_) | Fault::Overtaken) => continue,
                    Err(_) => return None,
                }
                numbers.push(number);
            }
            let pages = WholePages::pack(numbers, &bytes);
            Some(Message::Pages { file, span, revision: head.revision, pages })
        });
    }

    pub(super) fn take_pages(
        &mut self,
        env: &mut Env,
        file: FileId,
        span: u32,
        revision: u64,
        pages: WholePages,
    ) {
        let stored = self.replica.state.stored(file.db).filter(|it| it.born == file.born);
        let Some((stored, damaged)) = stored.zip(self.repairs.spans.get(&(file, span)).cloned())
        else {
            return;
        };
        // The peer may have the same pages damaged.
        let is_useful = pages.numbers().iter().any(|number| damaged.contains(number));
        if !is_useful || revision > stored.extent.revision {
            return;
        }
        let (packs, pack_bytes) = (self.replica.pages.packs.clone(), env.config.pack_bytes());
        let write = move |disk: &dyn Disk| {
            let mut lent = Vec::new();
            pages.for_each(|number, page| lent.push((number, Slot { revision, page: *page })));
            packs.writer(disk, pack_bytes).mend(file, &damaged, &lent)
        };
        self.write_repair(env, write, move |group, mended| {
            group.repairs.note_mended(file, span, &mended.unwrap_or_default());
        });
    }
}
