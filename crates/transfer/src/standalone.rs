//! Refuses a narrow restore that would put an index out of step with the table whose triggers keep it.
//!
//! This is for R*Trees, and full-text tables with no `content` table. Apps and other tables' triggers
//! write to those too, so nothing says which entries are a row's, and none can go back with it.

use crate::contents::{self, Object};
use crate::rows::ComparedTable;
use crate::{Keys, Restore, Summary, is_same};
use rusqlite::Connection;
use tidewater_model::{Code, Result, Value};
use tidewater_schema::sql::insert::Insert;
use tidewater_schema::sql::{Tokens, mentions};

fn is_standalone(object: &Object) -> bool {
    object.kind == "virtual" && object.option("content").is_none_or(|it| it.is_empty())
}

fn writes_to(trigger: &Object, index: &Object) -> bool {
    let tokens = Tokens::new(&trigger.sql);
    tokens.all().filter(|at| tokens.names(*at, &index.name)).any(|at| {
        let is = |back: usize, word| at >= back && tokens.is(at - back, word);
        is(1, "INTO") || is(1, "UPDATE") || is(2, "DELETE") || (is(3, "UPDATE") && is(2, "OR"))
    })
}

/// Whether it gives an updated row an entry under a new rowid.
fn moves_entries(trigger: &Object, index: &Object) -> bool {
    let tokens = Tokens::new(&trigger.sql);
    let is_rowid = |name: &String| {
        ["rowid", "docid", "oid", "_rowid_"].iter().any(|it| name.eq_ignore_ascii_case(it))
    };
    let adds = |insert: Insert| {
        insert.table.eq_ignore_ascii_case(&index.name)
            && !insert.columns(&tokens).is_some_and(|names| names.iter().any(is_rowid))
    };
    tokens.until(0, |at| tokens.is(at, "ON")).any(|at| tokens.is(at, "UPDATE"))
        && tokens.all().filter_map(|at| Insert::at(&tokens, at)).any(adds)
}

fn any_row(
    (rows, file): (&ComparedTable, &Connection),
    only: Option<&Keys>,
    test: impl Fn(&[Value]) -> Result<bool>,
) -> Result<bool> {
    let mut is_found = false;
    rows.each(file, only, |row| {
        is_found = is_found || test(&row)?;
        Ok(())
    })?;
    Ok(is_found)
}

fn differ_at(places: &[usize], one: &[Value], other: &[Value]) -> bool {
    places.iter().any(|at| !is_same(one[*at].as_ref(), other[*at].as_ref()))
}

fn all_places(rows: &ComparedTable) -> Vec<usize> {
    (rows.rowids()..rows.sql.width()).collect()
}

impl Restore<'_> {
    pub(crate) fn check_standalone(&self, both: [&[Object]; 2], summary: &Summary) -> Result<()> {
        let was_there = |index: &&Object| both[1].iter().any(|it| it.is_named_as(index));
        for index in both[0].iter().filter(|it| is_standalone(it)).filter(was_there) {
            match (&self.scope.table, self.scope.only_deleted) {
                (Some(_), false) => self.check_not_left_behind(index, both)?,
                (None, true) => self.check_not_doubled(index, both, summary)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn check_not_left_behind(&self, index: &Object, both: [&[Object]; 2]) -> Result<()> {
        // A table that goes back whole has the moment's triggers afterwards.
        let triggers =
            both[1].iter().filter(|it| it.kind == "trigger" && self.scope.has(&it.table));
        for trigger in triggers.filter(|it| writes_to(it, index)) {
            let is_needed = match self.in_both(&trigger.table, both)? {
                Some(rows) => self.differs(&rows, &self.read_by(trigger, &rows)?, self.only)?,
                None => true,
            };
            if is_needed && self.has_changed(index, both)? {
                let (table, index) = (&trigger.table, &index.name);
                return Err(Code::Conflict.error(format!(
                    "triggers on {table} keep the index {index}, which would not go back with it, so \
                     nothing was changed: restore the whole database, or first restore that moment \
                     with --table {index}, which undoes all writes to the index since"
                )));
            }
        }
        Ok(())
    }

    /// An edited row's old entry is gone from its rowid, and so passes for a deleted one.
    fn check_not_doubled(
        &self,
        index: &Object,
        both: [&[Object]; 2],
        summary: &Summary,
    ) -> Result<()> {
        let back = |name: &str| {
            let table = summary.tables.iter().find(|it| it.table.eq_ignore_ascii_case(name));
            table.map_or(0, |it| it.inserted)
        };
        let triggers = both[0].iter().filter(|it| it.kind == "trigger" && back(&index.name) > 0);
        let keeping = Vec::from_iter(triggers.filter(|it| writes_to(it, index)));
        let is_kept_by =
            |table: &str| keeping.iter().any(|it| it.table.eq_ignore_ascii_case(table));
        let tables = summary.tables.iter().filter(|it| is_kept_by(&it.table));
        let has_surplus = back(&index.name) > tables.map(|it| it.inserted).sum();
        for trigger in keeping.iter().filter(|it| moves_entries(it, index)) {
            let Some(rows) = self.in_both(&trigger.table, both)? else { continue };
            // An edit of any column may have fired it.
            let places =
                if has_surplus { all_places(&rows) } else { self.read_by(trigger, &rows)? };
            if self.is_edited(&rows, &places)? {
                let (table, index) = (&trigger.table, &index.name);
                return Err(Code::Conflict.error(format!(
                    "triggers on {table} keep the index {index}, in which edited rows would get \
                     their old entries back, so nothing was changed: add --table {table}, and then \
                     fill the index again"
                )));
            }
        }
        Ok(())
    }

    /// `None` unless it has the same columns in both files.
    fn in_both(&self, table: &str, both: [&[Object]; 2]) -> Result<Option<ComparedTable>> {
        let names = both
            .map(|all| all.iter().find(|it| it.has_rows() && it.name.eq_ignore_ascii_case(table)));
        let [Some(now), Some(then)] = names else { return Ok(None) };
        let rows = ComparedTable::new(self.current, &now.name)?;
        Ok((ComparedTable::new(self.wanted, &then.name)?.sql == rows.sql).then_some(rows))
    }

    /// The places in a row whose values may reach the index. A query may read any, as by way of a view.
    fn read_by(&self, trigger: &Object, rows: &ComparedTable) -> Result<Vec<usize>> {
        let is_named = |name: &str| mentions(&trigger.sql, name);
        let generated = contents::columns(self.current, &rows.name)?.1;
        let reads_all = is_named("SELECT") || generated.iter().any(|it| is_named(it));
        let mut places = all_places(rows);
        places.retain(|at| reads_all || is_named(&rows.columns[at - rows.rowids()]));
        Ok(places)
    }

    fn has_changed(&self, index: &Object, both: [&[Object]; 2]) -> Result<bool> {
        let shadows = both[0].iter().filter(|it| it.kind == "shadow" && it.owner() == index.name);
        // Merging an index changes its other tables, and none of its entries.
        let documents = shadows.clone().find(|it| it.name.ends_with("_content"));
        for shadow in shadows.filter(|it| documents.is_none_or(|only| only == *it)) {
            match self.in_both(&shadow.name, both)? {
                Some(rows) if !self.differs(&rows, &all_places(&rows), None)? => {}
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Whether a row is stored in only one of the files, or has other values at these places.
    fn differs(&self, rows: &ComparedTable, places: &[usize], only: Option<&Keys>) -> Result<bool> {
        let is_lacking = |[one, other]: [&Connection; 2]| {
            any_row((rows, one), only, |row| {
                Ok(rows.in_place_of(other, row)?.is_none_or(|it| differ_at(places, row, &it)))
            })
        };
        Ok(is_lacking([self.wanted, self.current])? || is_lacking([self.current, self.wanted])?)
    }

    fn is_edited(&self, rows: &ComparedTable, places: &[usize]) -> Result<bool> {
        any_row((rows, self.wanted), self.only, |row| {
            let is_same_row = |now: &Vec<Value>| {
                !differ_at(&rows.primary_key, row, now) && !self.since.is_reused(rows, row)
            };
            let now = rows.in_place_of(self.current, row)?.filter(is_same_row);
            Ok(now.is_some_and(|now| differ_at(places, row, &now)))
        })
    }
}
