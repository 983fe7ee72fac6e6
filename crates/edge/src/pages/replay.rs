//! Turns the changes that the packs lack into cached pages, without reading the disk.

use super::kept::Kept;
use super::table::Table;
use super::{Backlog, sparse};
use crate::packs::{Edit, Edits, checksum};
use std::ops::Range;
use tidewater_engine::PAGE_BYTES;

pub fn replay(backlog: &Backlog, numbers: Range<u32>) -> Table {
    let mut table = Table::default();
    table.complete_after = backlog.filed.revision;
    for block in Edits::sort(backlog.file, backlog.filed, numbers, backlog.changes.iter()) {
        let mut edits: Vec<_> = block.iter().collect();
        edits.sort_by_key(|(_, edit)| edit.number());
        for edits in edits.chunk_by(|(_, a), (_, b)| a.number() == b.number()) {
            table.update(edits[0].1.number(), |_| fold(edits));
        }
    }
    table
}

/// Edits two pages that differ in every byte, which then agree in just the bytes that were written.
fn fold(edits: &[(u64, Edit<'_>)]) -> Kept {
    let (mut pages, mut logged) = ([[0; PAGE_BYTES], [u8::MAX; PAGE_BYTES]], None);
    for (_, edit) in edits {
        logged = match edit {
            Edit::Whole { page, .. } => {
                pages.iter_mut().for_each(|it| it.copy_from_slice(page));
                None
            }
            Edit::Patch { patch, check } => {
                pages.iter_mut().for_each(|it| patch.apply(it));
                Some(u32::from_le_bytes(*check))
            }
        };
    }
    let ([page, other], revision) = (&pages, edits[edits.len() - 1].0);
    match logged {
        Some(check) if page != other || checksum(page) != check => {
            Kept::part(revision, &sparse::in_common(page, other), check)
        }
        _ => Kept::added(revision, page),
    }
}
