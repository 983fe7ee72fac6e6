//! Looks for each moved column's values in the tables that they may have gone to.
//!
//! A column has arrived if another has all its values in the same rows, as they are or
//! [provably converted](super::proof). If no column is left that could have taken them, it was simply dropped.

use super::proof::{Blanks, Side, keeps_values};
use crate::releases::{Stop, is_blank, owner_name};
use crate::routes::json::is_keyed_by_rowid;
use std::collections::{BTreeSet, HashMap};
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Result, Value};
use tidewater_schema::Move;
use tidewater_schema::sql::quote;
use tidewater_transfer::{digest, each_row, select_values};

/// Some values of a dropped column are not in a table that has a place for them.
pub struct Shortfall<'a> {
    /// As `table.column`.
    pub column: String,
    pub heir: &'a Table,
    /// Whole rows may be missing, and not just their values.
    pub lacks_rows: bool,
}

/// One table that the values may have gone to.
struct Heir<'a> {
    table: &'a Table,
    /// The old columns that it has copies of, each with its copy.
    copies: Vec<[&'a Column; 2]>,
    /// The old columns and the copies by which rows are paired.
    key: [Vec<&'a Column>; 2],
    /// The other columns that the values may have been written to, each with whether some were found there.
    places: Vec<(&'a Column, bool)>,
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

/// How often a column has each value that isn't blank, taken together with its row's `key`.
fn counts(
    (stop, table): (&Stop, &Table),
    column: &Column,
    key: &[&Column],
) -> Result<HashMap<u64, u64>> {
    let names = Vec::from_iter([column].iter().chain(key).map(|it| quote(&it.name)));
    let mut counts = HashMap::new();
    each_row(&stop.file.connection, &select_values(&quote(&table.name), &names), |row| {
        if !is_blank(row[0].as_ref()) {
            *counts.entry(digest(row.iter().map(Value::as_ref))).or_default() += 1;
        }
        Ok(())
    })?;
    Ok(counts)
}

impl<'a> Search<'a> {
    fn run(&self) -> Result<Vec<Shortfall<'a>>> {
        let mut heirs =
            self.moved.heirs.iter().map(|it| self.heir(it)).collect::<Result<Vec<_>>>()?;
        let copied = BTreeSet::from_iter(heirs.iter().flat_map(|it| &it.copies).map(|it| it[0].id));
        let (lasting, sought): (Vec<_>, Vec<_>) =
            stored(self.old).partition(|it| !self.goes(it) || copied.contains(&it.id));
        let (mut missing, mut shortfalls) = (Vec::new(), Vec::new());
        // Rows that are copied without their ids get new ones.
        for column in sought.into_iter().filter(|it| !is_id(self.old, it)) {
            let is_empty = counts((self.before, self.old), column, &[])?.is_empty();
            if !is_empty && !self.is_converted(column, &lasting, &mut heirs)? {
                missing.push(column);
            }
        }
        for column in missing {
            let name = match self.old.shadow {
                true => owner_name(self.old).into(),
                false => format!("{}.{}", self.old.name, column.name),
            };
            for Heir { table: heir, places, .. } in &heirs {
                // A table may lose a column that nobody read, and gain another.
                let is_meant = self.moved.flow.read.contains(&column.id) || heir.id != self.old.id;
                if is_meant && places.iter().any(|(_, is_taken)| !is_taken) {
                    let lacks_rows = self.lacks_rows(heir)?;
                    shortfalls.push(Shortfall { column: name.clone(), heir, lacks_rows });
                }
            }
        }
        Ok(shortfalls)
    }

    fn goes(&self, column: &Column) -> bool {
        self.moved.flow.columns.as_ref().is_none_or(|it| it.contains(&column.id))
    }

    fn is_key(&self, column: &Column) -> bool {
        self.old.primary_key.contains(&column.id)
    }

    /// Pairs old columns with those that have all their values. Rows are told apart by the key, or
    /// else by the first column that is found.
    fn heir(&self, heir: &'a Table) -> Result<Heir<'a>> {
        let mut columns =
            Vec::from_iter(stored(self.old).filter(|it| self.goes(it) || self.is_key(it)));
        columns.sort_by_key(|it| !self.is_key(it));
        let (mut copies, mut old_key, mut new_key) = (Vec::new(), Vec::new(), Vec::new());
        let mut free = Vec::from_iter(stored(heir));
        for column in columns {
            let had = counts((self.before, self.old), column, &old_key)?;
            let is_namesake = |it: &Column| it.name.eq_ignore_ascii_case(&column.name);
            let mut candidates = free.clone();
            // Any small numbers are among a table's ids.
            candidates.retain(|it| is_namesake(it) || self.is_key(column) || !is_id(heir, it));
            candidates.retain(|it| is_namesake(it) || !had.is_empty());
            candidates.sort_by_key(|it| (is_id(heir, it) && !is_namesake(it), !is_namesake(it)));
            for new in candidates {
                let has = counts((self.after, heir), new, &new_key)?;
                if had.iter().all(|(value, count)| has.get(value) >= Some(count)) {
                    if self.is_key(column) || (old_key.is_empty() && !had.is_empty()) {
                        old_key.push(column);
                        new_key.push(new);
                    }
                    free.retain(|it| it.id != new.id);
                    copies.push([column, new]);
                    break;
                }
            }
        }
        let places =
            free.into_iter().filter(|it| self.may_take(heir, it)).map(|it| (it, false)).collect();
        Ok(Heir { table: heir, copies, key: [old_key, new_key], places })
    }

    fn may_take(&self, heir: &Table, column: &Column) -> bool {
        let has_name = |it: &Column| it.name.eq_ignore_ascii_case(&column.name);
        // A rebuild inserts the columns that stay too.
        let stays =
            stored(self.old).filter(|it| !self.goes(it)).any(|it| match heir.id == self.old.id {
                true => it.id == column.id,
                false => heir.name.eq_ignore_ascii_case(&self.old.name) && has_name(it),
            });
        let is_new_id =
            is_id(heir, column) && !stored(self.old).any(|it| has_name(it) && !is_id(self.old, it));
        self.moved.flow.updates.contains(&(heir.id, column.id))
            || (self.moved.flow.inserts.contains(&heir.id) && !stays && !is_new_id)
    }

    /// Whether one of the places provably has a column's values. It marks that one.
    fn is_converted(
        &self,
        column: &Column,
        lasting: &[&Column],
        heirs: &mut [Heir<'_>],
    ) -> Result<bool> {
        for Heir { table, key, places, .. } in heirs {
            // Rows that got new ids are in their old order, after those that were there before.
            let is_filled = table.id != self.old.id && self.moved.flow.inserts.contains(&table.id);
            let earlier = if is_filled { self.before.count(table.id)? } else { 0 };
            let pairings = [([&key[0][..], &key[1][..]], 0), ([&[][..]; 2], earlier)];
            let [before, after] = [self.before, self.after].map(|it| &it.file.connection);
            for (place, is_taken) in places {
                for (key, skipped) in &pairings[usize::from(key[0].is_empty())..] {
                    let old = Side { file: before, table: self.old, column, key: key[0] };
                    let new = Side { file: after, table, column: place, key: key[1] };
                    if keeps_values([old, new], lasting, *skipped, Blanks::AreNothing)? {
                        *is_taken = true;
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }

    fn lacks_rows(&self, heir: &Table) -> Result<bool> {
        if self.moved.flow.columns.is_some() || !self.moved.flow.inserts.contains(&heir.id) {
            return Ok(false);
        }
        Ok(self.after.count(heir.id)?
            < self.before.count(heir.id)? + self.before.count(self.old.id)?)
    }
}
