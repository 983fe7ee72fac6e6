//! Brings back deleted rows, and changes no row that is there now.
//!
//! A row is left out, and counted, if a newer one has taken its key or one of its unique values, if it
//! breaks a newer `CHECK`, or if the row that it refers to will not be there. So is one that may be
//! there already, under another key or with none.

use crate::batches::Inserts;
use crate::contents;
use crate::references::Reference;
use crate::rows::{ComparedTable, Identity};
use crate::search::Indexing;
use crate::{Keys, Restore, Sink, Summary, TableSql, same_row, unreadable};
use rusqlite::params_from_iter;
use std::collections::HashMap;
use tidewater_model::{Code, Result, Value};
use tidewater_schema::to_sqlite;

/// The stored keys, in the wanted file, of the rows that have been deleted.
#[derive(Default)]
pub struct Deleted {
    missing: Keys,
    /// Those of them that can't come back.
    left_out: Keys,
    /// A table that is restored, and one that isn't, whose deleted rows keep some of its own out.
    pub waits_for: Option<[String; 2]>,
}

impl Restore<'_> {
    /// Looks at every table, as one that isn't restored may hold the parents of one that is.
    pub(crate) fn find_deleted(
        &self,
        tables: &[ComparedTable],
        references: &[Reference],
        summary: &mut Summary,
    ) -> Result<Deleted> {
        let mut deleted = Deleted::default();
        for rows in tables {
            self.find_missing(rows, &mut deleted, &mut summary.keys)?;
        }
        if !deleted.missing.is_whole() {
            return Err(Code::TooLarge.error("too many rows were deleted"));
        }
        // Each pass leaves out the children of the rows that the last one did.
        let mut has_grown = true;
        while std::mem::take(&mut has_grown) {
            for reference in references {
                let (rows, parents) =
                    (&reference.child, reference.then.as_ref().map(|it| &it.rows));
                let is_as_it_was = |parents: &ComparedTable| {
                    tables.iter().any(|it| it.name == parents.name)
                        && !summary.keys.has_any(&parents.name)
                };
                if !reference.is_new && parents.is_none_or(is_as_it_was) {
                    continue;
                }
                rows.each(self.wanted, Some(&deleted.missing), |row| {
                    let found = reference.parents(self, self.wanted, &row)?;
                    let mut is_elsewhere = false;
                    let has_parent = match parents.zip(found.then.as_ref()) {
                        Some((parents, parent)) if parents.is_among(&deleted.missing, parent) => {
                            let may_return = !parents.is_among(&deleted.left_out, parent);
                            is_elsewhere = may_return && !self.scope.has(&parents.name);
                            may_return && !is_elsewhere
                        }
                        _ => !found.is_gone(),
                    };
                    if !has_parent && !rows.is_among(&deleted.left_out, &row) {
                        rows.note_key(&mut deleted.left_out, &row);
                        has_grown = true;
                        if is_elsewhere {
                            deleted.waits_for = Some([rows.name.clone(), reference.parent.clone()]);
                        }
                    }
                    Ok(())
                })?;
            }
        }
        Ok(deleted)
    }

    fn find_missing(
        &self,
        rows: &ComparedTable,
        deleted: &mut Deleted,
        differing: &mut Keys,
    ) -> Result<()> {
        // Without a key, a row that an earlier restore gave a new rowid is known by its values.
        let mut newcomers = HashMap::<u64, u64>::new();
        if matches!(rows.identity, Identity::Rowid | Identity::KeyBesideRowid) {
            rows.each(self.current, self.only, |row| {
                if rows.primary_key_of(&row).is_none()
                    && !rows.in_place_of(self.wanted, &row)?.is_some_and(|it| same_row(&it, &row))
                {
                    rows.note_key(differing, &row);
                    *newcomers.entry(digest(&row[1..])).or_default() += 1;
                }
                Ok(())
            })?;
        }
        rows.each(self.wanted, self.only, |row| {
            let in_place = rows.in_place_of(self.current, &row)?;
            if in_place.as_ref().is_some_and(|it| same_row(it, &row)) {
                return Ok(());
            }
            rows.note_key(differing, &row);
            let is_reused = self.since.is_reused(rows, &row);
            let (is_missing, is_taken) = match rows.primary_key_of(&row) {
                Some(key) => {
                    let now = rows.with_key(self.current, &key)?;
                    let is_there = now.as_ref().is_some_and(|it| {
                        !is_reused || same_row(&it[rows.rowids()..], &row[rows.rowids()..])
                    });
                    (!is_there, now.is_some() || self.since.moved.contains_key(&rows.id_of(&row)))
                }
                None => {
                    let twins = newcomers.get_mut(&digest(&row[1..])).filter(|count| **count > 0);
                    let has_twin = twins.filter(|_| is_reused).map(|count| *count -= 1).is_some();
                    // Where all rowids have changed, the twin is the row itself.
                    let has_moved = has_twin && self.since.renumbered.contains_key(&rows.name);
                    let may_be_there =
                        in_place.is_some() && self.since.in_doubt.contains(&rows.id_of(&row));
                    ((in_place.is_none() || is_reused) && !has_moved, has_twin || may_be_there)
                }
            };
            if is_missing {
                rows.note_key(&mut deleted.missing, &row);
                if is_taken {
                    rows.note_key(&mut deleted.left_out, &row);
                }
            }
            Ok(())
        })?;
        if !self.scope.has(&rows.name) {
            return Ok(());
        }
        if rows.has_new_check {
            let pragma = "ignore_check_constraints";
            let was = contents::pragma(self.current, pragma)?;
            self.current.pragma_update(None, pragma, false).map_err(unreadable)?;
            let tried = self.leave_out_clashes(rows, deleted);
            return self.current.pragma_update(None, pragma, was).map_err(unreadable).and(tried);
        }
        if rows.may_refuse_rows { self.leave_out_clashes(rows, deleted) } else { Ok(()) }
    }

    /// Tries the rows in the current file, since a unique index may be partial or on an expression.
    /// One that is newer than they are may find them to clash with each other.
    fn leave_out_clashes(&self, rows: &ComparedTable, deleted: &mut Deleted) -> Result<()> {
        let run = |sql: &str, values: &[Value]| -> Result<rusqlite::Result<usize>> {
            let values = params_from_iter(values.iter().map(|it| to_sqlite(it.as_ref())));
            Ok(self.current.prepare_cached(sql).map_err(unreadable)?.execute(values))
        };
        let (insert, delete, mut tried) =
            (rows.sql.insert(1, "IGNORE"), rows.sql.delete(), Vec::new());
        rows.each(self.wanted, Some(&deleted.missing), |row| {
            if rows.is_among(&deleted.left_out, &row) {
                return Ok(());
            }
            let mut trial = row.clone();
            if rows.rowids() > 0 && rows.identity != Identity::Id {
                trial[0] = Value::Null;
            }
            let tried_row = run(&insert, &trial)?;
            match tried_row
                .or_else(|it| if blames_the_row(&it) { Ok(0) } else { Err(unreadable(it)) })?
            {
                0 => rows.note_key(&mut deleted.left_out, &row),
                _ if rows.rowids() > 0 => {
                    tried.push(vec![Value::Integer(self.current.last_insert_rowid())])
                }
                _ => tried.push(rows.sql.key_of(&row)),
            }
            Ok(())
        })?;
        tried.iter().try_for_each(|key| run(&delete, key)?.map(drop).map_err(unreadable))
    }

    /// Inserts a table's deleted rows `into` it, or into its virtual table. Without that, none can be.
    pub(crate) fn bring_back(
        &self,
        (rows, into): (&ComparedTable, Option<&TableSql>),
        (deleted, indexing): (&Deleted, &Indexing<'_>),
        summary: &mut Summary,
        sink: Sink<'_>,
    ) -> Result<()> {
        let mut inserts = Inserts::new(into.unwrap_or(&rows.sql), "ABORT");
        // Rows that need a new rowid go last, so that they take none that another is to have.
        let may_move = matches!(rows.identity, Identity::Rowid | Identity::KeyBesideRowid);
        for &takes_new_rowid in &[false, true][..1 + usize::from(may_move)] {
            rows.each(self.wanted, Some(&deleted.missing), |mut row| {
                let Some(into) = into.filter(|_| !rows.is_among(&deleted.left_out, &row)) else {
                    let table = summary.tables.last_mut().expect("the table comes before its rows");
                    table.left_out += u64::from(!takes_new_rowid);
                    return Ok(());
                };
                let is_taken = may_move && rows.in_place_of(self.current, &row)?.is_some();
                if is_taken != takes_new_rowid {
                    return Ok(());
                }
                let key = rows.sql.key_of(&row);
                summary.returned.insert(rows.id_of(&row));
                if is_taken {
                    summary.renumbered.insert(rows.name.clone());
                    row[0] = Value::Null;
                }
                summary.weigh(&row, true);
                summary.note(None, Some(&row), self.listed);
                // The rowid and the first column of a full-text table's documents are one value.
                row.drain(..rows.sql.width() - into.width());
                inserts.push(row, sink)?;
                if is_taken && !indexing.is_empty() {
                    inserts.flush(sink)?;
                    indexing.add(&key, true, sink)?;
                }
                Ok(())
            })?;
        }
        inserts.flush(sink)
    }

    /// Indexes the rows that came back under their own keys. An index may read other tables too, so
    /// this follows them all.
    pub(crate) fn index_again(
        &self,
        rows: &ComparedTable,
        (deleted, indexing): (&Deleted, &Indexing<'_>),
        sink: Sink<'_>,
    ) -> Result<()> {
        if indexing.is_empty() {
            return Ok(());
        }
        rows.each(self.wanted, Some(&deleted.missing), |row| {
            if rows.is_among(&deleted.left_out, &row)
                || rows.in_place_of(self.current, &row)?.is_some()
            {
                return Ok(());
            }
            indexing.add(&rows.sql.key_of(&row), false, sink)
        })
    }
}

/// `OR IGNORE` covers neither a wrong type nor an expression that fails, as on malformed JSON.
fn blames_the_row(error: &rusqlite::Error) -> bool {
    use rusqlite::ErrorCode::{ConstraintViolation, TooBig, TypeMismatch, Unknown};
    matches!(error.sqlite_error_code(), Some(ConstraintViolation | TooBig | TypeMismatch | Unknown))
}

fn digest(values: &[Value]) -> u64 {
    crate::digest(values.iter().map(Value::as_ref))
}
