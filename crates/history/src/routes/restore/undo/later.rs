//! What the records since an upgrade have done to the cells and rows that it changed.
//!
//! Today's value can't tell. A client may have chosen the very value that the upgrade gave, also after
//! an undo, and a new row may have taken a deleted one's id.

use super::super::refills::Refills;
use super::super::reuse::note_reused;
use super::table::{Change, Part, Row, UpgradedTable, digest};
use crate::{Shared, items};
use std::collections::{HashMap, HashSet};
use tidewater_engine::App;
use tidewater_lake::Database;
use tidewater_model::changes::Op;
use tidewater_model::record::Cause;
use tidewater_model::schema::Table;
use tidewater_model::{Result, Version};
use tidewater_transfer::{Keys, Since};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Fate {
    /// It is as the upgrade left it.
    #[default]
    Intact,
    Written,
    /// A restore has put it back.
    Undone,
    /// It was put back, and has been written since.
    Settled,
}

impl Fate {
    fn after(self, part: Part, change: &Change, row: Option<&Row>, cause: Option<Cause>) -> Self {
        let [is_old, is_new] = [&change.old, &change.new].map(|it| part.is_alike(it.as_ref(), row));
        let is_restore = cause == Some(Cause::Restore);
        match self {
            Self::Intact if is_old && is_restore => Self::Undone,
            Self::Intact if !is_new => Self::Written,
            Self::Undone if is_new && is_restore => Self::Written,
            Self::Undone if !is_old => Self::Settled,
            Self::Written if is_old && is_restore => Self::Settled,
            same => same,
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Inserts {
    pub by_restores: u32,
    pub in_all: u32,
}

#[derive(Default)]
pub struct Later {
    /// The upgrade gave rows other ids, so they go back whole, and all or none.
    pub is_rekeyed: bool,
    /// A later release may have, so a cell is known to be its row's only while all the rest is alike.
    /// For rows that go by their key, and by their rowid.
    is_unsteady: [bool; 2],
    fates: HashMap<(u64, Part), Fate>,
    /// The rows that one record deleted and another inserted, or that are another's now.
    replaced: HashSet<u64>,
    reused: Keys,
    /// How many rows with these values have been inserted, of those that have no key.
    inserted: HashMap<u64, Inserts>,
}

impl Later {
    /// `span` starts just after the record that reached `version`.
    pub fn read(
        (shared, span): (&Shared, [&Database; 2]),
        (app, version): (&App, Version),
        rows: &UpgradedTable<'_>,
    ) -> Result<Self> {
        let is_rekeyed = rows.is_rekeyed(&*app.effects(version)?)?;
        let mut later = Self { is_rekeyed, ..Self::default() };
        for version in app.changing_rows(version).take_while(|it| *it <= span[1].version) {
            let effects = app.effects(version)?;
            for is_by_rowid in [false, true] {
                later.is_unsteady[usize::from(is_by_rowid)] |=
                    rows.may_rekey(&effects, is_by_rowid);
            }
        }
        let mut unmatched = HashSet::new();
        for stored in items(shared.lake.changes(span[0], span[1], rows.table.id)) {
            let stored = stored?;
            let row = rows.row_of(&stored);
            let change = rows.change_of(rows.id_of(&row))?;
            let (id, parts) = (change.id.digest(), later.parts(rows, &change));
            let is_restore = stored.cause == Some(Cause::Restore);
            // A row that an undo brought back has the defaults of that day.
            let as_deleted = |row| if is_restore { rows.without_added(row) } else { row };
            let row = if change.new.is_none() { as_deleted(row) } else { row };
            if change.id.is_rowid() && stored.op == Op::Insert {
                let row = as_deleted(row.clone());
                // One that a restore puts in its old place has a fate.
                let is_counted =
                    !(is_restore && Part::Row.is_alike(change.old.as_ref(), Some(&row)));
                let inserts = later.inserted.entry(digest(&row[1..])).or_default();
                inserts.by_restores += u32::from(is_counted && is_restore);
                inserts.in_all += u32::from(is_counted);
            }
            // A `REPLACE` deletes and inserts in one record.
            if stored.op != Op::Update && !parts.is_empty() && !unmatched.remove(&(id, stored.lsn))
            {
                unmatched.insert((id, stored.lsn));
            }
            let row = Some(&row).filter(|_| stored.op != Op::Delete);
            for part in parts.into_iter().filter(|part| row.is_some() || *part == Part::Row) {
                let fate = later.fates.entry((id, part)).or_default();
                *fate = fate.after(part, &change, row, stored.cause);
            }
        }
        later.replaced = unmatched.into_iter().map(|(id, _)| id).collect();
        if !later.fates.is_empty() && !rows.table.without_rowid {
            later.reused = reused(shared, span, rows.table)?;
        }
        Ok(later)
    }

    /// What there is to put back of a row.
    pub fn parts(&self, rows: &UpgradedTable<'_>, change: &Change) -> Vec<Part> {
        let cells = rows.cells(change).filter(|place| !rows.is_added(*place));
        let cells = Vec::from_iter(cells.map(Part::Cell));
        match change.old.is_some() != change.new.is_some() || (self.is_rekeyed && !cells.is_empty())
        {
            true => vec![Part::Row],
            false => cells,
        }
    }

    pub fn fate(&self, table: &Table, change: &Change, part: Part, now: Option<&Row>) -> Fate {
        let (id, new) = (change.id.digest(), change.new.as_ref());
        let is_another = |now: &Row| {
            let is_by_rowid = change.id.values() == &now[..1];
            (part != Part::Row && self.replaced.contains(&id))
                || (is_by_rowid && self.reused.has(&table.name, &[now[0].as_ref()]))
        };
        let is_unsteady = self.is_unsteady[usize::from(change.id.is_rowid())];
        let compared = if is_unsteady { Part::Row } else { part };
        match self.fates.get(&(id, part)).copied().unwrap_or_default() {
            Fate::Intact if !compared.is_alike(new, now) || now.is_some_and(is_another) => {
                Fate::Written
            }
            fate => fate,
        }
    }

    /// A row with no key may have come back under another rowid.
    pub fn inserts_of(&self, values: u64) -> Inserts {
        self.inserted.get(&values).copied().unwrap_or_default()
    }
}

/// The rowids that have passed to other rows between two states.
pub fn reused(shared: &Shared, span: [&Database; 2], table: &Table) -> Result<Keys> {
    let (mut since, changes) = (Since::default(), shared.lake.changes(span[0], span[1], table.id));
    note_reused((shared, span), [table; 2], (changes, &Refills::default()), &mut since)?;
    Ok(since.reused)
}
