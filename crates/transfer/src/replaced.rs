//! Counts the rows that a restore takes away with a table that it drops, or makes anew, and those
//! of an R*Tree.

use crate::contents;
use crate::rows::ComparedTable;
use crate::{Keys, Restore, Summary, same_row};
use tidewater_model::{Result, Value};
use tidewater_schema::sql::quote;

impl Restore<'_> {
    pub(crate) fn count_dropped(&self, now: &ComparedTable, summary: &mut Summary) -> Result<()> {
        now.each(self.current, None, |row| {
            summary.note(Some(&row), None, self.listed);
            Ok(())
        })
    }

    /// Both files have all of an R*Tree, unless it is the same in both.
    pub(crate) fn count_tree(
        &self,
        name: &str,
        is_there: bool,
        summary: &mut Summary,
    ) -> Result<()> {
        let is_loaded = format!("SELECT 1 FROM {}", quote(&format!("{name}_node")));
        if contents::first_row(self.wanted, &is_loaded, &[])?.is_none() {
            return Ok(());
        }
        let (then, mut paired) = (ComparedTable::new(self.wanted, name)?, Keys::default());
        summary.tables.push(then.summary());
        if is_there {
            paired =
                self.count_replaced([&ComparedTable::new(self.current, name)?, &then], summary)?;
        }
        then.each(self.wanted, None, |row| {
            if !then.is_among(&paired, &row) {
                summary.note(None, Some(&row), self.listed);
            }
            Ok(())
        })
    }

    /// Counts the rows of `now` as deleted or updated, and returns those of `then` that it has too.
    /// Losing the value of a column that `then` lacks is an update.
    pub(crate) fn count_replaced(
        &self,
        [now, then]: [&ComparedTable; 2],
        summary: &mut Summary,
    ) -> Result<Keys> {
        let is_in = |rows: &ComparedTable, name: &str| {
            rows.columns.iter().any(|it| it.eq_ignore_ascii_case(name))
        };
        let null = || "NULL".to_owned();
        let rowid = now.sql.names()[..now.rowids()].first().cloned().unwrap_or_else(null);
        let columns = then.columns.iter().map(|it| if is_in(now, it) { quote(it) } else { null() });
        let added = now.columns.iter().filter(|it| !is_in(then, it)).map(|it| quote(it));
        let values = std::iter::repeat_n(rowid, then.rowids()).chain(columns).chain(added);
        let select = now.sql.select_values(&Vec::from_iter(values));
        let mut paired = Keys::default();
        contents::each_row(self.current, &select, |row| {
            let (row, added) = row.split_at(then.sql.width());
            let counterpart = match then.primary_key_of(row) {
                Some(key) => then.with_key(self.wanted, &key)?,
                None => then.in_place_of(self.wanted, row)?,
            };
            let Some(was) = counterpart.filter(|it| !then.is_among(&paired, it)) else {
                summary.note(Some(row), None, self.listed);
                return Ok(());
            };
            then.note_key(&mut paired, &was);
            if !same_row(&row[then.rowids()..], &was[then.rowids()..])
                || added.iter().any(|value| *value != Value::Null)
            {
                summary.note(Some(row), Some(&was), self.listed);
            }
            Ok(())
        })?;
        Ok(paired)
    }
}
