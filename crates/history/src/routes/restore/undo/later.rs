//! What the records since an upgrade have done to the cells and rows that it changed.
//!
//! Today's value can't tell. A client may have chosen the very value that the upgrade gave, also after
//! an undo, and a new row may have taken a deleted one's id.

use super::super::identity::{Turn, follow, is_by_client, turn};
use super::super::refills::Refills;
use super::table::{Change, Part, Row, UpgradedTable, digest};
use crate::{Shared, items};
use std::collections::{HashMap, HashSet};
use tidewater_engine::App;
use tidewater_lake::Database;
use tidewater_model::changes::Op;
use tidewater_model::record::Cause;
use tidewater_model::schema::Table;
use tidewater_model::{Result, Version};
use tidewater_transfer::{RowId, Since};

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

/// What one later change left in a cell or row.
struct Step {
    of: (u64, Part),
    turn: Turn,
    cause: Option<Cause>,
    value: Option<u64>,
    /// Whether that is what the upgrade found, or what it left.
    is_old: bool,
    is_new: bool,
}

impl Fate {
    fn after(steps: &[Step]) -> Self {
        // Whether only releases have changed it, which may be undone in their turn.
        let (mut fate, mut value, mut is_by_releases) = (Self::Intact, None, false);
        for step @ &Step { is_old, is_new, cause, .. } in steps {
            let is_restore = cause == Some(Cause::Restore);
            is_by_releases = match fate {
                Self::Intact => cause == Some(Cause::Upgrade),
                _ => {
                    is_by_releases
                        && (step.value == value || is_restore || cause == Some(Cause::Upgrade))
                }
            };
            value = step.value;
            fate = match fate {
                Self::Intact if is_old && is_restore => Self::Undone,
                Self::Intact if !is_new => Self::Written,
                Self::Undone if is_new && is_restore => Self::Written,
                Self::Undone if !is_old => Self::Settled,
                Self::Written if is_old && is_restore => Self::Settled,
                Self::Written if is_new && is_restore && is_by_releases => Self::Intact,
                same => same,
            };
        }
        fate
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
    /// The rows that a client has written, of those that the upgrade changed.
    saved: HashSet<u64>,
    /// The keys that are other rows' now.
    reused: HashSet<RowId>,
    /// How many rows with these values have been inserted, of those that have no key.
    inserted: HashMap<u64, Inserts>,
}

impl Later {
    /// `span` starts just after the record that reached `version`, and the `following` have run since that.
    pub fn read(
        (shared, span): (&Shared, [&Database; 2]),
        (app, version, following): (&App, Version, &[Version]),
        rows: &UpgradedTable<'_>,
    ) -> Result<Self> {
        let is_rekeyed = rows.is_rekeyed(&*app.effects(version)?)?;
        let mut later = Self { is_rekeyed, ..Self::default() };
        for &version in following {
            let effects = app.effects(version)?;
            for is_by_rowid in [false, true] {
                later.is_unsteady[usize::from(is_by_rowid)] |=
                    rows.may_rekey(&effects, is_by_rowid);
            }
        }
        let mut steps = Vec::new();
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
            let (turn, cause) = (turn(&stored), stored.cause);
            let row = Some(&row).filter(|_| stored.op != Op::Delete);
            for part in parts.into_iter().filter(|part| row.is_some() || *part == Part::Row) {
                let [is_old, is_new] =
                    [&change.old, &change.new].map(|it| part.is_alike(it.as_ref(), row));
                let value = row.map(|row| part.digest(row));
                steps.push(Step { of: (id, part), turn, cause, value, is_old, is_new });
            }
        }
        // The lake lists changes by rowid, and one key may have had several.
        steps.sort_by_key(|it| (it.of, it.turn));
        let of_parts = steps.chunk_by(|a, b| a.of == b.of);
        later.fates = of_parts.map(|steps| (steps[0].of, Fate::after(steps))).collect();
        later.saved = steps.iter().filter(|it| is_by_client(it.cause)).map(|it| it.of.0).collect();
        if !later.fates.is_empty() {
            // After a release that refills the table, rows are compared whole.
            later.reused = identities(shared, span, [rows.table; 2], &Refills::default())?.reused;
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
        let is_another = now.is_some() && self.reused.contains(&change.id.in_table(table));
        let is_unsteady = self.is_unsteady[usize::from(change.id.is_rowid())];
        let compared = if is_unsteady { Part::Row } else { part };
        match self.fates.get(&(id, part)).copied().unwrap_or_default() {
            Fate::Intact if !compared.is_alike(new, now) || is_another => Fate::Written,
            fate => fate,
        }
    }

    /// A record has the whole row, and doesn't say which of its cells the client assigned.
    pub fn may_have_chosen(&self, change: &Change) -> bool {
        change.new.is_some() && self.saved.contains(&change.id.digest())
    }

    /// A row with no key may have come back under another rowid.
    pub fn inserts_of(&self, values: u64) -> Inserts {
        self.inserted.get(&values).copied().unwrap_or_default()
    }
}

/// What has become of a table's keys between two states.
pub fn identities(
    shared: &Shared,
    span: [&Database; 2],
    [was, table]: [&Table; 2],
    refills: &Refills,
) -> Result<Since> {
    let (mut since, changes) = (Since::default(), shared.lake.changes(span[0], span[1], table.id));
    follow((shared, span), [was, table], (changes, refills), &mut since)?;
    Ok(since)
}
