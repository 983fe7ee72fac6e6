//! Follows a row that has no key through the releases that rebuild its table, and so number it anew.
//!
//! It is known there by its values. Of several rows that are alike, each keeps its place among them.

use super::comparison::{Pair, op_of, pair_up};
use super::former_names::FormerNames;
use super::holdings::Holdings;
use crate::{Shared, items, wait};
use std::collections::BTreeSet;
use tidewater_engine::App;
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::Op;
use tidewater_model::{Lsn, Moment, Result, TableId, ValueRef, Version};

/// A row's changes, whichever rowids it had.
pub struct Trail {
    /// Oldest first.
    pub rows: Vec<StoredRow>,
    /// Whether it can't be told which row it became.
    pub is_lost: bool,
}

pub struct Rebuilds<'a> {
    shared: &'a Shared,
    to: &'a Database,
    table: TableId,
    app: App,
    /// Those that number it anew, in a database that takes them.
    versions: BTreeSet<Version>,
}

/// A rebuild that wrote at some rowid.
struct Crossing {
    /// Just before it, and just after.
    states: [Database; 2],
}

impl<'a> Rebuilds<'a> {
    /// `None` if no release up to `to` numbers the table anew.
    pub fn of(shared: &'a Shared, to: &'a Database, table: TableId) -> Result<Option<Self>> {
        let release = shared.release(to.app, to.version)?;
        let Some(app) = release.app.as_ref().filter(|_| table.belongs_to_app()) else {
            return Ok(None);
        };
        let changing = (2..=to.version.0).map(Version).filter(|it| app.changes_rows(*it));
        let all = app.renumbered_by(changing)?.into_iter();
        let versions = BTreeSet::from_iter(all.filter(|it| it.1 == table).map(|it| it.0));
        Ok((!versions.is_empty()).then_some(Self { shared, to, table, app: app.clone(), versions }))
    }

    /// The last changes, `most` at least, of the row that had a rowid just after a record.
    pub fn follow(&self, rowid: i64, at: Lsn, most: usize) -> Result<Trail> {
        let (mut rows, [mut earlier, mut later]) = self.stretch(rowid, at, most)?;
        let (mut number, mut is_lost) = (rowid, false);
        while let Some(crossing) = later.take() {
            // The rowid of a row that had been deleted just went to another.
            if rows.last().is_some_and(|last| last.op == Op::Delete) {
                break;
            }
            let Some(found) = self.across(&crossing, number, 0)? else {
                is_lost = true;
                break;
            };
            let (more, [_, next]) = self.stretch(found.rowid, crossing.lsn(), most)?;
            rows.extend(found.change.into_iter().chain(more));
            (number, later) = (found.rowid, next);
        }
        number = rowid;
        while let Some(crossing) = earlier.take().filter(|_| rows.len() < most) {
            let Some(found) = self.across(&crossing, number, 1)? else {
                let made = self.row_at(&crossing.states[1], number)?;
                rows.splice(..0, made.map(|row| with_op(row, Op::Insert)));
                break;
            };
            let (more, [next, _]) = self.stretch(found.rowid, Lsn(crossing.lsn().0 - 1), most)?;
            rows.splice(..0, more.into_iter().chain(found.change));
            (number, earlier) = (found.rowid, next);
        }
        Ok(Trail { rows, is_lost })
    }

    /// The last changes at a rowid between the rebuilds that wrote there on either side of a record,
    /// with those rebuilds.
    fn stretch(
        &self,
        rowid: i64,
        at: Lsn,
        most: usize,
    ) -> Result<(Vec<StoredRow>, [Option<Crossing>; 2])> {
        let (mut rows, mut earlier, mut version) = (Vec::new(), None::<Crossing>, Version(0));
        for row in items(self.shared.lake.changes_at(self.to, self.table, rowid)) {
            let row = row?;
            // An upgrade's changes are the first that have its version.
            let crossing =
                match self.is_between(std::mem::replace(&mut version, row.version), version) {
                    true => self.crossing(row.lsn)?,
                    false => None,
                };
            match crossing {
                Some(later) if row.lsn > at => return Ok((rows, [earlier, Some(later)])),
                Some(crossing) => (rows, earlier) = (Vec::new(), Some(crossing)),
                None if earlier.as_ref().is_some_and(|it| it.lsn() == row.lsn) => {}
                None => rows.push(row),
            }
            if rows.len() > 2 * most {
                rows.drain(..most);
            }
        }
        Ok((rows, [earlier, None]))
    }

    fn is_between(&self, before: Version, after: Version) -> bool {
        self.versions.iter().any(|version| before < *version && *version <= after)
    }

    fn crossing(&self, lsn: Lsn) -> Result<Option<Crossing>> {
        let state = |lsn| {
            wait(self.shared.lake.database(self.to.db, Some(Moment::Record { lsn, db: None })))
        };
        if self.to.first_lsn.is_none_or(|first| lsn <= first) {
            return Ok(None);
        }
        let states = state(Lsn(lsn.0 - 1))?.zip(state(lsn)?);
        let states = states.filter(|(before, after)| {
            self.app.path(before.version, after.version).any(|it| self.versions.contains(&it))
        });
        Ok(states.map(|states| Crossing { states: states.into() }))
    }

    fn row_at(&self, state: &Database, rowid: i64) -> Result<Option<StoredRow>> {
        items(self.shared.lake.rows_at(state, self.table, [rowid].into())).next().transpose()
    }

    /// Finds the counterpart of the row that has a rowid on one side of a rebuild.
    fn across(&self, crossing: &Crossing, rowid: i64, side: usize) -> Result<Option<Found>> {
        let [from, to] = crossing.states.clone().map(|state| Holdings::at(self.shared, state));
        let (from, to) = (from?, to?);
        let is_it = |pair: &Pair<'_>| pair.same && pair.held().table.id == self.table;
        let former = FormerNames::default();
        let Some(pair) = pair_up(&from, &to, &former).into_iter().find(is_it) else {
            return Ok(None);
        };
        let (lineup, mut found) = (pair.line_up(), None);
        pair.each_row(self.shared, &lineup, |sides| {
            let rowids = sides.each_ref().map(|side| side.as_ref().map(|side| side.rowid));
            if let Some(ValueRef::Integer(other)) = rowids[1 - side]
                && rowids[side] == Some(ValueRef::Integer(rowid))
            {
                found = Some((other, op_of(&sides, lineup.compared).is_some()));
            }
        })?;
        let Some((other, differs)) = found else { return Ok(None) };
        let after = self.row_at(&crossing.states[1], if side == 0 { other } else { rowid })?;
        let change = after.filter(|_| differs).map(|row| with_op(row, Op::Update));
        Ok(Some(Found { rowid: other, change }))
    }
}

struct Found {
    rowid: i64,
    /// If the rebuild gave it other values too.
    change: Option<StoredRow>,
}

impl Crossing {
    fn lsn(&self) -> Lsn {
        self.states[1].position().lsn
    }
}

fn with_op(mut row: StoredRow, op: Op) -> StoredRow {
    row.op = op;
    row
}
