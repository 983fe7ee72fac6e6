//! The databases that lake nodes are comparing with the lake, each as it was at one record.
//!
//! Clients go on writing meanwhile. A write gives the lake the whole of each row that it touches, so
//! the comparison's mends hold for all other rows, and only those are logged.

use crate::packs::Pin;
use crate::pages::View;
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_engine::Commit;
use tidewater_model::changes::Changes;
use tidewater_model::mend::ComparisonId;
use tidewater_model::{DbId, Position, Version};

const AT_ONCE: usize = 32;
/// One whose lake node has been silent for this long is dropped.
const PATIENCE: Duration = Duration::from_secs(60);
/// A comparison that would have to keep more changes than this can mend nothing more.
const MOST_KEPT_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Comparisons(BTreeMap<ComparisonId, Comparison>);

pub struct Comparison {
    pub db: DbId,
    pub as_of: Position,
    pub version: Version,
    /// Until they have all been handed out.
    pub pages: Option<(View, Arc<Pin>)>,
    /// The changes of each record since `as_of`, up to `followed_to`.
    written: Vec<Changes>,
    written_bytes: usize,
    followed_to: Position,
    last_asked: Duration,
}

/// The changes of a commit that a comparison can follow.
pub fn followed(commit: &Commit) -> Option<&Changes> {
    commit.own_schema.is_none().then_some(&commit.changes)
}

impl Comparisons {
    /// Says whether there was room.
    pub fn begin(
        &mut self,
        id: ComparisonId,
        (db, as_of, version): (DbId, Position, Version),
        now: Duration,
    ) -> bool {
        if self.0.len() >= AT_ONCE {
            return false;
        }
        let (pages, written, written_bytes) = Default::default();
        let (followed_to, last_asked) = (as_of, now);
        let comparison = Comparison {
            db,
            as_of,
            version,
            pages,
            written,
            written_bytes,
            followed_to,
            last_asked,
        };
        self.0.insert(id, comparison);
        true
    }

    pub fn get(&mut self, id: ComparisonId, now: Duration) -> Option<&mut Comparison> {
        let comparison = self.0.get_mut(&id)?;
        comparison.last_asked = now;
        Some(comparison)
    }

    pub fn end(&mut self, id: ComparisonId) {
        self.0.remove(&id);
    }

    pub fn upkeep(&mut self, now: Duration) {
        self.0.retain(|_, it| now < it.last_asked + PATIENCE);
    }

    /// A record that is never noted leaves a gap, after which nothing is followed.
    pub fn note_logged(&mut self, db: DbId, at: Position, changes: &Changes) {
        for it in self.0.values_mut().filter(|it| it.db == db) {
            let next = Position { lsn: it.followed_to.lsn.next(), ..it.followed_to };
            if at == next && it.written_bytes < MOST_KEPT_BYTES {
                it.written_bytes += changes.0.len() + size_of::<Changes>();
                it.written.push(changes.clone());
                it.followed_to = at;
            }
        }
    }
}

impl Comparison {
    /// All that has been written since, if that is known for a database that is now as given.
    pub fn written_since(&self, position: Position, version: Version) -> Option<Vec<Changes>> {
        ((position, version) == (self.followed_to, self.version)).then(|| self.written.clone())
    }
}

/// The mends of the rows that none of the `written` touch.
pub fn still_due(mends: &Changes, written: &[Changes]) -> Changes {
    let mut due: FxHashSet<_> = mends.iter().map(|it| (it.table, it.key)).collect();
    for change in written.iter().flat_map(Changes::iter) {
        due.remove(&(change.table, change.key));
    }
    let mut bytes = Vec::new();
    mends
        .iter()
        .filter(|it| due.contains(&(it.table, it.key)))
        .for_each(|it| it.encode(&mut bytes));
    Changes(bytes.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::changes::{Change, Key, Op, Row};
    use tidewater_model::{Epoch, Lsn, TableId};

    const ID: ComparisonId = ComparisonId(1);
    const DB: DbId = DbId(7);

    fn at(lsn: u64) -> Position {
        Position { epoch: Epoch(1), lsn: Lsn(lsn) }
    }

    fn deletes(rows: &[(u32, i64)]) -> Changes {
        let mut bytes = Vec::new();
        for &(table, rowid) in rows {
            let (table, key) = (TableId(table), Key::Rowid(rowid));
            Change { table, op: Op::Delete, key, row: Row::default() }.encode(&mut bytes);
        }
        Changes(bytes.into())
    }

    fn written_since(all: &mut Comparisons, lsn: u64, version: u32) -> Option<Vec<Changes>> {
        all.get(ID, Duration::ZERO).unwrap().written_since(at(lsn), Version(version))
    }

    #[test]
    fn no_mend_undoes_a_later_write() {
        let mut all = Comparisons::default();
        assert!(all.begin(ID, (DB, at(5), Version(1)), Duration::ZERO));
        all.note_logged(DbId(8), at(6), &deletes(&[(1, 1)]));
        all.note_logged(DB, at(6), &deletes(&[(1, 2), (2, 3)]));
        let written = written_since(&mut all, 6, 1).unwrap();
        let due = still_due(&deletes(&[(1, 1), (1, 2), (1, 3)]), &written);
        assert_eq!(due, deletes(&[(1, 1), (1, 3)]));
    }

    #[test]
    fn nothing_is_mended_after_an_upgrade_or_a_record_that_was_not_followed() {
        let mut all = Comparisons::default();
        assert!(all.begin(ID, (DB, at(5), Version(1)), Duration::ZERO));
        all.note_logged(DB, at(6), &deletes(&[]));
        assert_eq!(written_since(&mut all, 6, 2), None);
        all.note_logged(DB, at(8), &deletes(&[]));
        assert_eq!(written_since(&mut all, 8, 1), None);
    }
}
