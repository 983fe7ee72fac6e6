//! One table in both of a restore's files, and the statements that make the one equal to the other.

use crate::batches::Inserts;
use crate::contents;
use crate::keys::borrowed;
use crate::like::{copied_clauses, stored_clauses};
use crate::references::Reference;
use crate::{Keys, Restore, Sink, Summary, TableSql, TableSummary, same_row, unreadable};
use rusqlite::Connection;
use tidewater_model::sql::Statement;
use tidewater_model::{Result, Value};

const ROWIDS_TO_A_DELETE: usize = 500;

pub struct ComparedTable {
    pub name: String,
    pub sql: TableSql,
    /// The definitions of the generated columns that its rows end with.
    pub copied: Vec<String>,
    pub columns: Vec<String>,
    pub identity: Identity,
    /// The places of the primary key in a row.
    pub primary_key: Vec<usize>,
    /// Whether two rows can clash on anything but their key, or an index's expression can fail for one.
    pub may_refuse_rows: bool,
    /// Whether the moment's rows may break a `CHECK` that it has gained since, or that means something else now.
    pub has_new_check: bool,
    by_key: String,
    by_primary_key: String,
}

/// What a table's rows are known by.
#[derive(Clone, Copy, PartialEq)]
pub enum Identity {
    /// It has no primary key.
    Rowid,
    /// An `INTEGER PRIMARY KEY`, which SQLite may give to a new row once the old one is deleted.
    Id,
    /// A primary key, while the rows are stored by rowid.
    KeyBesideRowid,
    WithoutRowid,
}

impl ComparedTable {
    /// Its rows have their stored generated values, which today's SQLite might compute otherwise.
    pub fn new(file: &Connection, name: &str) -> Result<Self> {
        Self::with_generated(file, name, stored_clauses(file, name)?)
    }

    /// Its rows lack the generated values that can be computed again.
    pub fn computing(file: &Connection, name: &str) -> Result<Self> {
        Self::with_generated(file, name, copied_clauses(file, name)?)
    }

    fn with_generated(
        file: &Connection,
        name: &str,
        clauses: Vec<(String, String)>,
    ) -> Result<Self> {
        let (given, copied): (Vec<_>, _) = clauses.into_iter().unzip();
        let sql = contents::table_sql_with(file, name, &given)?;
        let columns = [contents::columns(file, name)?.0, given].concat();
        let texts = |sql: &str| -> rusqlite::Result<Vec<String>> {
            file.prepare(sql)?.query_map([name], |row| row.get(0))?.collect()
        };
        let key = texts("SELECT name FROM temp.pragma_table_xinfo(?) WHERE pk ORDER BY pk");
        let unique = texts("SELECT origin FROM temp.pragma_index_list(?) WHERE \"unique\"");
        let (key, unique) = (key.map_err(unreadable)?, unique.map_err(unreadable)?);
        let collations = texts(
            "SELECT c.coll FROM temp.pragma_index_list(?) i, temp.pragma_index_xinfo(i.name) c
             WHERE i.origin = 'pk' AND c.key GROUP BY c.cid ORDER BY min(c.seqno)",
        );
        let computed = texts(
            "SELECT i.name FROM temp.pragma_index_list(?) i, temp.pragma_index_xinfo(i.name) c
             WHERE i.partial OR c.cid = -2",
        );
        let rowids = sql.width() - columns.len();
        let place = |name: &String| Some(rowids + columns.iter().position(|it| it == name)?);
        let primary_key: Vec<_> = key.iter().filter_map(place).collect();
        let identity = match unique.iter().any(|origin| origin == "pk") {
            _ if rowids == 0 => Identity::WithoutRowid,
            true => Identity::KeyBesideRowid,
            false if key.is_empty() => Identity::Rowid,
            false => Identity::Id,
        };
        Ok(Self {
            name: name.into(),
            may_refuse_rows: unique.iter().any(|origin| origin != "pk")
                || !computed.map_err(unreadable)?.is_empty(),
            has_new_check: false,
            by_key: sql.select(),
            by_primary_key: sql.select_by(&primary_key, &collations.map_err(unreadable)?),
            sql,
            copied,
            columns,
            identity,
            primary_key,
        })
    }

    pub fn rowids(&self) -> usize {
        usize::from(self.identity != Identity::WithoutRowid)
    }

    pub fn summary(&self) -> TableSummary {
        TableSummary {
            table: self.name.clone(),
            columns: self.columns.clone(),
            has_rowid: self.rowids() > 0,
            primary_key: self.primary_key.iter().map(|place| place - self.rowids()).collect(),
            ..TableSummary::default()
        }
    }

    /// The row that is stored under the same key.
    pub fn in_place_of(&self, file: &Connection, row: &[Value]) -> Result<Option<Vec<Value>>> {
        contents::first_row(file, &self.by_key, &self.sql.key_of(row))
    }

    /// `None` if the table has none, or if it has a NULL, which makes it equal to no other.
    pub fn primary_key_of(&self, row: &[Value]) -> Option<Vec<Value>> {
        let key: Vec<_> = self.primary_key.iter().map(|place| row[*place].clone()).collect();
        (!key.is_empty() && !key.contains(&Value::Null)).then_some(key)
    }

    /// The row that has this primary key, as the table compares keys.
    pub fn with_key(&self, file: &Connection, key: &[Value]) -> Result<Option<Vec<Value>>> {
        contents::first_row(file, &self.by_primary_key, key)
    }

    /// The same row in another file, to a user. `in_place` is what that has under its stored key.
    fn counterpart(
        &self,
        file: &Connection,
        row: &[Value],
        in_place: Option<Vec<Value>>,
    ) -> Result<Option<Vec<Value>>> {
        if self.identity != Identity::KeyBesideRowid {
            return Ok(in_place);
        }
        let same = |other: &Vec<Value>| self.primary_key.iter().all(|at| other[*at] == row[*at]);
        match (in_place.filter(same), self.primary_key_of(row)) {
            (None, Some(key)) => Ok(self.with_key(file, &key)?.filter(same)),
            (in_place, _) => Ok(in_place),
        }
    }

    pub fn each(
        &self,
        file: &Connection,
        only: Option<&Keys>,
        mut take: impl FnMut(Vec<Value>) -> Result<()>,
    ) -> Result<()> {
        match only {
            None => contents::each_row(file, &self.sql.select_all(), take),
            Some(only) => only.of(&self.name).try_for_each(|key| {
                contents::first_row(file, &self.by_key, &key)?.map_or(Ok(()), &mut take)
            }),
        }
    }

    pub fn note_key(&self, keys: &mut Keys, row: &[Value]) {
        keys.add(&self.name, &borrowed(&self.sql.key_of(row)));
    }

    pub fn is_among(&self, keys: &Keys, row: &[Value]) -> bool {
        keys.has_any(&self.name) && keys.has(&self.name, &borrowed(&self.sql.key_of(row)))
    }

    /// Writes a row over whatever is in its place or in its way, if anything is.
    fn overwrite(&self, row: Vec<Value>, sink: Sink<'_>) -> Result<()> {
        // An update would compute the generated columns again.
        if self.sql.is_wide() || !self.copied.is_empty() {
            return sink(Statement::new(self.sql.insert(1, "REPLACE"), row));
        }
        // When rows trade unique values, putting back the first removes the second.
        sink(Statement::new(self.sql.update(), row.clone()))?;
        sink(Statement::new(self.sql.insert_unless_updated(), row))
    }
}

impl Restore<'_> {
    /// `parents` are the foreign keys to tables that are not restored.
    pub(crate) fn mend_rows(
        &self,
        rows: &ComparedTable,
        parents: &[Reference],
        summary: &mut Summary,
        sink: Sink<'_>,
    ) -> Result<()> {
        let mut rowids = Vec::new();
        let delete = |rowids: &mut Vec<Value>, sink: Sink<'_>| match rowids.len() {
            0 => Ok(()),
            count => sink(Statement::new(rows.sql.delete_rowids(count), std::mem::take(rowids))),
        };
        rows.each(self.current, self.only, |row| {
            let in_place = rows.in_place_of(self.wanted, &row)?;
            let is_gone = in_place.is_none();
            if rows.counterpart(self.wanted, &row, in_place)?.is_none() {
                summary.note(Some(&row), None, self.listed);
            }
            if !is_gone {
                return Ok(());
            }
            rows.note_key(&mut summary.keys, &row);
            summary.writes = true;
            if rows.identity == Identity::WithoutRowid {
                return sink(Statement::new(rows.sql.delete(), rows.sql.key_of(&row)));
            }
            rowids.push(row[0].clone());
            if rowids.len() < ROWIDS_TO_A_DELETE { Ok(()) } else { delete(&mut rowids, sink) }
        })?;
        delete(&mut rowids, sink)?;

        let mut inserts = Inserts::new(&rows.sql, "REPLACE");
        rows.each(self.wanted, self.only, |row| {
            let in_place = rows.in_place_of(self.current, &row)?;
            if in_place.as_ref().is_some_and(|it| same_row(it, &row)) {
                return Ok(());
            }
            let is_new = in_place.is_none();
            parents.iter().try_for_each(|parent| parent.check_parent(self, &row))?;
            rows.note_key(&mut summary.keys, &row);
            summary.weigh(&row, is_new);
            let before = rows.counterpart(self.current, &row, in_place)?;
            if before
                .as_ref()
                .is_none_or(|it| !same_row(&it[rows.rowids()..], &row[rows.rowids()..]))
            {
                summary.note(before.as_deref(), Some(&row), self.listed);
            }
            if is_new { inserts.push(row, sink) } else { rows.overwrite(row, sink) }
        })?;
        inserts.flush(sink)
    }

    /// For a table that has just been made. `paired` are the rows that the one before it had too.
    pub(crate) fn refill(
        &self,
        (rows, paired): (&ComparedTable, &Keys),
        parents: &[Reference],
        summary: &mut Summary,
        sink: Sink<'_>,
    ) -> Result<()> {
        sink(crate::bare(rows.sql.delete_all()))?;
        let mut inserts = Inserts::new(&rows.sql, "ABORT");
        rows.each(self.wanted, None, |row| {
            parents.iter().try_for_each(|parent| parent.check_parent(self, &row))?;
            summary.weigh(&row, true);
            if !rows.is_among(paired, &row) {
                summary.note(None, Some(&row), self.listed);
            }
            inserts.push(row, sink)
        })?;
        inserts.flush(sink)
    }

    /// Makes these keys as they are wanted, whatever the database has there.
    pub(crate) fn put_back(&self, rows: &ComparedTable, keys: &Keys, sink: Sink<'_>) -> Result<()> {
        keys.of(&rows.name).try_for_each(|key| {
            match contents::first_row(self.wanted, &rows.by_key, &key)? {
                Some(row) => rows.overwrite(row, sink),
                None => sink(Statement::new(rows.sql.delete(), key)),
            }
        })
    }
}
