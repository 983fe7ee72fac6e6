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
        let counterparts =
            Vec::from_iter(then.columns.iter().map(|it| self.since.column_now(now, it)));
        let dropped =
            Vec::from_iter(now.columns.iter().filter(|it| !counterparts.contains(&Some(it))));
        describe_columns(then, &counterparts, &dropped, summary);
        let null = || "NULL".to_owned();
        let rowid = now.sql.names()[..now.rowids()].first().cloned().unwrap_or_else(null);
        let columns = counterparts.iter().map(|it| it.map_or_else(null, |it| quote(it)));
        let values = std::iter::repeat_n(rowid, then.rowids()).chain(columns);
        let select = now
            .sql
            .select_values(&Vec::from_iter(values.chain(dropped.iter().map(|it| quote(it)))));
        let mut paired = Keys::default();
        contents::each_row(self.current, &select, |whole| {
            let row = &whole[..then.sql.width()];
            let counterpart = match then.primary_key_of(row) {
                Some(key) => then.with_key(self.wanted, &key)?,
                None => then.in_place_of(self.wanted, row)?,
            };
            let Some(mut was) = counterpart.filter(|it| !then.is_among(&paired, it)) else {
                summary.note(Some(&whole), None, self.listed);
                return Ok(());
            };
            then.note_key(&mut paired, &was);
            was.resize(whole.len(), Value::Null);
            if !same_row(&whole[then.rowids()..], &was[then.rowids()..]) {
                summary.note(Some(&whole), Some(&was), self.listed);
            }
            Ok(())
        })?;
        Ok(paired)
    }
}

/// `counterparts` are the present names of `then`'s columns.
fn describe_columns(
    then: &ComparedTable,
    counterparts: &[Option<&String>],
    dropped: &[&String],
    summary: &mut Summary,
) {
    let listed = summary.tables.last_mut().expect("the table comes before its rows");
    listed.columns.extend(dropped.iter().copied().cloned());
    listed.dropped = dropped.len();
    // The columns behind a virtual table mean nothing to its users.
    if listed.table != then.name {
        return;
    }
    let table = &then.name;
    let kept = then.columns.iter().zip(counterparts).filter_map(|(then, now)| match now {
        None => Some(format!("The restore brings back the column {table}.{then}")),
        Some(now) => (*now != then).then(|| format!("The restore renames {table}.{now} to {then}")),
    });
    let gone = dropped.iter().map(|it| format!("The restore drops {table}.{it}, with its values"));
    summary.columns.extend(gone.chain(kept));
}
