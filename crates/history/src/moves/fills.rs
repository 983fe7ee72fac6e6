//! Says when a release may fill a column that was empty at the moment, without the restore asking.
//!
//! A backfill and a soft delete of every row can be the same SQL, so a restore that writes over live rows always
//! asks. One that only brings back deleted rows leaves the others as the release made them. There a backfill
//! makes the returning rows like the rest, as they would be had nobody deleted them.

use crate::failed;
use rusqlite::Connection;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{ColumnId, Result};
use tidewater_schema::sql::{Tokens, quote};

/// What is known of one release and one table.
pub struct Fills<'a> {
    /// The columns that the moment had. In those, even a NULL is a value that may be lost.
    pub had: Vec<ColumnId>,
    pub sql: &'a str,
    /// Whether the restore leaves the live rows as they are.
    pub only_adds: bool,
}

impl Fills<'_> {
    /// Whether a column that had no values has been computed for every row. A mark is the same in all
    /// rows, or is missing from some, or is meant only for the rows that meet some condition.
    pub fn is_backfill(&self, [old, new]: [(&Connection, &Table, &Column); 2]) -> Result<bool> {
        let holds = |(file, table, column): (&Connection, &Table, &Column), test: &str| {
            let [column, table] = [&column.name, &table.name].map(|it| quote(it));
            let sql =
                format!("SELECT {test} FROM (SELECT {column} AS cell FROM {table} NOT INDEXED)");
            file.query_row(&sql, [], |row| row.get::<_, bool>(0)).map_err(failed)
        };
        Ok(self.only_adds
            && holds(old, "count(cell) = 0")?
            && holds(new, "count(cell) = count(*) AND min(cell) IS NOT max(cell)")?
            && ![old.2, new.2].iter().any(|it| picks_rows(self.sql, &it.name)))
    }
}

/// Whether an `UPDATE` sets the column in rows that it picks by anything but that column's being NULL.
fn picks_rows(sql: &str, column: &str) -> bool {
    let tokens = Tokens::new(sql);
    tokens.all().filter(|at| tokens.is(*at, "SET")).any(|set| {
        let sets = tokens.until(set + 1, |at| tokens.is(at, "WHERE"));
        let is_set = |item: &std::ops::Range<usize>| {
            let target = tokens.until(item.start, |at| tokens.is(at, "="));
            target.into_iter().any(|at| tokens.names(at, column))
        };
        let only_asks_for_null = |at: usize| {
            tokens.names(at, column)
                || tokens.is_any(at, &["IS", "NULL", "ISNULL", "(", ")", "."])
                || tokens.is(at + 1, ".")
        };
        tokens.is(sets.end, "WHERE")
            && tokens.list(sets.clone()).iter().any(is_set)
            && !tokens.until(sets.end + 1, |_| false).all(only_asks_for_null)
    })
}

#[test]
fn only_a_condition_on_something_else_picks_rows() {
    for (sql, picks) in [
        ("UPDATE t SET gone = at WHERE at < 7", true),
        ("UPDATE t SET n = 1, (m, \"gone\") = (2, at) WHERE gone IS NULL AND n", true),
        ("UPDATE t SET gone = at; UPDATE t SET n = gone WHERE at", false),
        ("UPDATE t SET gone = (SELECT at FROM u WHERE u.id = t.id) WHERE t.gone IS NULL", false),
    ] {
        assert_eq!(picks_rows(sql, "gone"), picks, "{sql}");
    }
}
