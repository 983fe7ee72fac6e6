//! Lends spans of pages, and mends a file with those that are lent.

use super::lending::Loan;
use super::{Message, Need, SPAN_PAGES};
use crate::env::Env;
use crate::group::Group;
use crate::packs::Slot;
use crate::pages::{Fault, FileId, View, WholePages};
use tidewater_model::updates::Since;
use tidewater_replication::Disk;

impl Group {
    pub(super) fn loan_of_pages(&self, file: FileId, span: u32, revision: u64) -> Option<Loan> {
        let backlog = self.replica.backlog_of(file)?;
        let revision = revision.max(self.replica.pages.frozen_revision(file));
        let (packs, version) =
            (self.replica.pages.packs.clone(), self.replica.state.cluster_version);
        Some(Box::new(move |disk| {
            let (start, read_errors) = (span * SPAN_PAGES, disk.read_errors());
            let mut view =
                View::load_part(packs, &backlog.up_to(revision), start..start + SPAN_PAGES);
            let head = view.head;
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
            let may_have_more =
                Since::new(version, true).filter(|_| disk.read_errors() > read_errors);
            Some(Message::Pages { file, span, revision: head.revision, pages, may_have_more })
        }))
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
        let Some((stored, damage)) = stored.zip(self.repairs.spans.get(&(file, span))) else {
            return;
        };
        // The peer may have the same pages damaged.
        if !damage.is_among(&pages) {
            return;
        }
        let (damaged, need) = (damage.pages.clone(), Need::Span(file, span));
        if revision > stored.extent.revision || self.repairs.is_being_written(need) {
            return;
        }
        let (packs, pack_bytes) = (self.replica.pages.packs.clone(), env.config.pack_bytes());
        let write = move |disk: &dyn Disk| {
            let mut lent = Vec::new();
            pages.for_each(|number, page| lent.push((number, Slot { revision, page: *page })));
            packs.writer(disk, pack_bytes).mend(file, &damaged, &lent)
        };
        self.write_repair(env, need, write, move |group, mended| {
            group.repairs.note_mended(file, span, &mended.unwrap_or_default());
        });
    }
}
