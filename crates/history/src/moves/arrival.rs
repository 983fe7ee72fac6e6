//! Looks for each moved column's values in the tables that they may have gone to.
//!
//! A column has arrived if another has all its values, in the same rows. Failing that it may have been
//! converted, if a column that may be computed from it, and is no other's, has gained as many values, and
//! as many different ones. If no column is left that could have taken them, it was simply dropped.

use super::values::{Keyed, Spread, Values, can_be_solved, quotes_all};
use crate::releases::{Stop, owner_name};
use crate::routes::json::is_keyed_by_rowid;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::schema::{Column, Table};
use tidewater_model::{ColumnId, Result, TableId};
use tidewater_schema::Move;

/// Some values of a dropped column are not in a table that has a place for them.
pub struct Shortfall<'a> {
    /// As `table.column`.
    pub column: String,
    pub heir: &'a Table,
    /// Whole rows may be missing, and not just their values.
    pub lacks_rows: bool,
}

/// The columns of one name, which share the values if the rows were split between tables.
struct Place<'a> {
    columns: Vec<(&'a Table, &'a Column)>,
    gained: Spread,
    is_taken: bool,
}

struct Search<'a> {
    moved: &'a Move,
    old: &'a Table,
    before: &'a Stop,
    after: &'a Stop,
}

/// Takes the rows from before the copy, and those from after the drop.
pub fn shortfalls<'a>(
    moved: &'a Move,
    [before, after]: [&'a Stop; 2],
) -> Result<Vec<Shortfall<'a>>> {
    let old = before.tables.iter().find(|it| it.id == moved.flow.table);
    old.map_or(Ok(Vec::new()), |old| Search { moved, old, before, after }.run())
}

fn stored(table: &Table) -> impl Iterator<Item = &Column> {
    table.columns.iter().filter(|it| it.generated.is_none())
}

fn is_id(table: &Table, column: &Column) -> bool {
    is_keyed_by_rowid(table) && table.primary_key == [column.id]
}

impl<'a> Search<'a> {
    fn run(&self) -> Result<Vec<Shortfall<'a>>> {
        let (mut found, mut taken) = (BTreeSet::new(), BTreeSet::new());
        for heir in &self.moved.heirs {
            for [old, new] in self.copies_in(heir)? {
                found.insert(old.id);
                taken.insert((heir.id, new.id));
            }
        }
        let mut sought = Vec::new();
        for column in stored(self.old).filter(|it| self.goes(it) && !found.contains(&it.id)) {
            let spread = self.had(column, &[])?.spread();
            // Rows that are copied without their ids get new ones.
            if spread.rows > 0 && (self.is_read(column) || !is_id(self.old, column)) {
                sought.push((column, spread));
            }
        }
        if sought.is_empty() {
            return Ok(Vec::new());
        }
        let (mut places, mut shortfalls) = (self.places(&taken)?, Vec::new());
        // Those with the least choice go first.
        sought.sort_by_key(|(it, spread)| {
            Reverse((places.iter().any(|place| place.is_named_as(it)), self.is_read(it), *spread))
        });
        for (column, _) in sought {
            let name = match self.old.shadow {
                true => owner_name(self.old).into(),
                false => format!("{}.{}", self.old.name, column.name),
            };
            for heir in self.lacking(column, &mut places)? {
                let lacks_rows = self.lacks_rows(heir)?;
                shortfalls.push(Shortfall { column: name.clone(), heir, lacks_rows });
            }
        }
        Ok(shortfalls)
    }

    fn goes(&self, column: &Column) -> bool {
        self.moved.flow.columns.as_ref().is_none_or(|it| it.contains(&column.id))
    }

    fn is_read(&self, column: &Column) -> bool {
        self.moved.flow.read.contains(&column.id)
    }

    fn is_key(&self, column: &Column) -> bool {
        self.old.primary_key.contains(&column.id)
    }

    fn had(&self, column: &Column, beside: &[&Column]) -> Result<Values> {
        Values::read((&self.before.file.connection, self.old), column, beside)
    }

    /// Pairs old columns with those that have all their values. Rows are told apart by the key, or
    /// else by the first column that is found.
    fn copies_in(&self, heir: &'a Table) -> Result<Vec<[&'a Column; 2]>> {
        let mut columns =
            Vec::from_iter(stored(self.old).filter(|it| self.goes(it) || self.is_key(it)));
        columns.sort_by_key(|it| !self.is_key(it));
        let (mut pairs, mut old_key, mut new_key) = (Vec::new(), Vec::new(), Vec::new());
        let mut free = Vec::from_iter(stored(heir));
        for column in columns {
            let had = self.had(column, &old_key)?;
            let is_namesake = |it: &Column| it.name.eq_ignore_ascii_case(&column.name);
            let mut candidates = free.clone();
            // Any small numbers are among a table's ids.
            candidates.retain(|it| is_namesake(it) || self.is_key(column) || !is_id(heir, it));
            candidates.retain(|it| is_namesake(it) || !had.is_empty());
            candidates.sort_by_key(|it| (is_id(heir, it) && !is_namesake(it), !is_namesake(it)));
            for new in candidates {
                let has = Values::read((&self.after.file.connection, heir), new, &new_key)?;
                if had.without(&has).is_empty() {
                    if self.is_key(column) || (old_key.is_empty() && !had.is_empty()) {
                        old_key.push(column);
                        new_key.push(new);
                    }
                    free.retain(|it| it.id != new.id);
                    pairs.push([column, new]);
                    break;
                }
            }
        }
        Ok(pairs)
    }

    /// The columns that the values may have been written to, and that are no other's copy.
    fn places(&self, taken: &BTreeSet<(TableId, ColumnId)>) -> Result<Vec<Place<'a>>> {
        let Move { heirs, flow, .. } = self.moved;
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        for (heir, column) in heirs.iter().flat_map(|heir| stored(heir).map(move |it| (heir, it))) {
            // A rebuild inserts the columns that stay too.
            let stays = (heir.id == self.old.id || heir.name.eq_ignore_ascii_case(&self.old.name))
                && stored(self.old).filter(|it| !self.goes(it)).any(|it| {
                    match heir.id == self.old.id {
                        true => it.id == column.id,
                        false => it.name.eq_ignore_ascii_case(&column.name),
                    }
                });
            let id = (heir.id, column.id);
            let is_written =
                flow.updates.contains(&id) || flow.inserts.contains(&heir.id) && !stays;
            if is_written && !taken.contains(&id) {
                by_name.entry(column.name.to_ascii_lowercase()).or_default().push((heir, column));
            }
        }
        let place = |columns: Vec<_>| {
            Ok(Place { gained: self.gained(&columns)?.spread(), columns, is_taken: false })
        };
        by_name.into_values().map(place).collect()
    }

    fn gained(&self, columns: &[(&Table, &Column)]) -> Result<Values> {
        let mut gained = Values::default();
        for (heir, column) in columns {
            let mut has = Values::read((&self.after.file.connection, heir), column, &[])?;
            if let Some(table) = self.before.tables.iter().find(|it| it.id == heir.id)
                && let Some(was) = stored(table).find(|it| it.id == column.id)
            {
                has = has.without(&Values::read((&self.before.file.connection, table), was, &[])?);
            }
            gained.add(has);
        }
        Ok(gained)
    }

    /// Takes a place that can hold a column's values converted. If none can, it gives the tables that
    /// should have had them.
    fn lacking(&self, column: &Column, places: &mut [Place<'a>]) -> Result<Vec<&'a Table>> {
        let had = self.had(column, &[])?;
        let spread = had.spread();
        let holds = |place: &Place<'_>| self.may_feed(column, place) && place.gained.covers(spread);
        let (mut likely, mut others) = (Vec::new(), Vec::new());
        for (at, place) in places.iter().enumerate().filter(|(_, it)| !it.is_taken) {
            if !self.may_be_meant_for(place, column) {
                continue;
            }
            let gained = self.gained(&place.columns)?;
            // Each value is kept once, in a row that the others refer to.
            if gained.lists(&had)
                && !holds(place)
                && places.iter().any(|it| !it.is_id() && holds(it) && !it.is_beside(place))
            {
                return Ok(Vec::new());
            }
            match place.is_named_as(column) || (!gained.is_empty() && had.lists(&gained)) {
                true => likely.push(at),
                false => others.push(at),
            }
        }
        // No other column makes up for one that has its name, or just a part of its values.
        let choices = if likely.is_empty() { others } else { likely };
        let mut fitting = Vec::new();
        for at in choices.iter().copied().filter(|at| holds(&places[*at])) {
            fitting.extend((!self.blurs(column, &places[at])?).then_some(at));
        }
        if let Some(at) =
            fitting.into_iter().min_by_key(|at| (!places[*at].is_id(), places[*at].gained))
        {
            places[at].is_taken = true;
            return Ok(Vec::new());
        }
        Ok(choices.iter().flat_map(|at| &places[*at].columns).map(|(heir, _)| *heir).collect())
    }

    /// New ids stand for the old, whatever they are made from.
    fn may_feed(&self, column: &Column, place: &Place<'_>) -> bool {
        let mut inputs = place.columns.iter().map(|it| self.moved.lineage.inputs(it.0.id, it.1.id));
        self.is_read(column)
            && (place.is_id()
                || self.is_key(column)
                || inputs.any(|it| it.is_none_or(|it| it.contains(&column.id))))
    }

    /// Whether a conversion may have given two of the column's values one result, though the counts agree.
    fn blurs(&self, column: &Column, place: &Place<'_>) -> Result<bool> {
        let [(heir, new)] = place.columns[..] else { return Ok(false) };
        let Some([old_key, new_key]) = self.kept_key(heir) else { return Ok(false) };
        let Some(inputs) = self.moved.lineage.inputs(heir.id, new.id) else { return Ok(false) };
        let is_alone = self.is_from((heir, new), column);
        // Other columns make results differ, whatever is left of this one in them.
        let is_other = |it: &ColumnId| *it != column.id && (self.old.id, *it) != (heir.id, new.id);
        let is_mixed = inputs.iter().any(is_other) && !place.is_id() && !self.is_key(column);
        let sides = [(&self.before.file.connection, self.old), (&self.after.file.connection, heir)];
        if is_mixed {
            let both = [(sides[0], column, &old_key[..]), (sides[1], new, &new_key[..])];
            let others = stored(self.old).filter(|it| inputs.contains(&it.id) && is_other(&it.id));
            let others = Vec::from_iter(others);
            return Ok(
                !(quotes_all(both)? || (self.all_last(&others)? && can_be_solved(both, &others)?))
            );
        }
        // Counts miss it where the conversion also fills blanks.
        Ok(is_alone
            && Keyed::read(sides[1], new, &new_key)?
                .blurs(&Keyed::read(sides[0], column, &old_key)?))
    }

    /// Whether each of these columns stays, or has been copied as it is.
    fn all_last(&self, columns: &[&Column]) -> Result<bool> {
        let mut going = Vec::from_iter(columns.iter().filter(|it| self.goes(it)));
        for heir in &self.moved.heirs {
            let copies = self.copies_in(heir)?;
            going.retain(|it| copies.iter().all(|[old, _]| old.id != it.id));
        }
        Ok(going.is_empty())
    }

    fn is_from(&self, (heir, new): (&Table, &Column), old: &Column) -> bool {
        self.moved.lineage.inputs(heir.id, new.id) == Some(&[old.id].into())
    }

    /// The primary key's columns before and after, if the rows have kept it.
    fn kept_key<'b>(&'b self, heir: &'b Table) -> Option<[Vec<&'b Column>; 2]> {
        let old_key = Vec::from_iter(stored(self.old).filter(|it| self.is_key(it)));
        let new_key = old_key.iter().map(|old| {
            let stays = |it: &Column| {
                heir.id == self.old.id
                    && it.id == old.id
                    && self.moved.lineage.inputs(heir.id, it.id).is_none()
            };
            stored(heir).find(|it| stays(it) || self.is_from((heir, it), old))
        });
        let new_key = new_key.collect::<Option<Vec<_>>>()?;
        (!old_key.is_empty()).then_some([old_key, new_key])
    }

    /// A table may lose a column that nobody read, and gain another.
    fn may_be_meant_for(&self, place: &Place<'_>, column: &Column) -> bool {
        let is_elsewhere = place.columns.iter().any(|(table, _)| table.id != self.old.id);
        (self.is_read(column) || is_elsewhere)
            && (!place.is_id() || self.is_key(column) || place.is_named_as(column))
    }

    fn lacks_rows(&self, heir: &Table) -> Result<bool> {
        if self.moved.flow.columns.is_some() || !self.moved.flow.inserts.contains(&heir.id) {
            return Ok(false);
        }
        Ok(self.after.count(heir.id)?
            < self.before.count(heir.id)? + self.before.count(self.old.id)?)
    }
}

impl Place<'_> {
    fn is_named_as(&self, column: &Column) -> bool {
        self.columns[0].1.name.eq_ignore_ascii_case(&column.name)
    }

    fn is_id(&self) -> bool {
        self.columns.iter().all(|(table, column)| is_id(table, column))
    }

    fn is_beside(&self, other: &Self) -> bool {
        self.columns.iter().any(|(table, _)| other.columns.iter().any(|(it, _)| it.id == table.id))
    }
}
