//! Brings a database that holds one file's contents to another's, touching only what differs.
//!
//! The files need not be whole. It is enough that both have every row at which they differ.

use crate::contents::{self, Object, SEQUENCES, STORED_PRAGMAS};
use crate::references::Reference;
use crate::rows::ComparedTable;
use crate::{Keys, Sink, Summary, TableSql, bare};
use rusqlite::Connection;
use tidewater_model::sql::Statement;
use tidewater_model::{Code, Result, Value};
use tidewater_schema::sql::{Tokens, quote};

/// How much of a database goes back.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    pub table: Option<String>,
    /// Rows that are there now stay as they are.
    pub only_deleted: bool,
}

impl Scope {
    pub fn is_everything(&self) -> bool {
        self.table.is_none() && !self.only_deleted
    }

    pub fn has(&self, table: &str) -> bool {
        self.table.as_ref().is_none_or(|only| only.eq_ignore_ascii_case(table))
    }
}

pub struct Restore<'a> {
    pub current: &'a Connection,
    pub wanted: &'a Connection,
    pub scope: &'a Scope,
    /// All other rows of the tables that both files have are taken to be equal.
    pub only: Option<&'a Keys>,
    /// The rowids that were deleted since, and have been given to other rows. For `only_deleted`.
    pub reused: &'a Keys,
    /// How many rows of each table the summary lists.
    pub listed: usize,
}

impl Restore<'_> {
    /// The statements belong in one transaction: the states between them may break foreign keys.
    pub fn plan(&self, sink: Sink<'_>) -> Result<Summary> {
        let (now, then) = (contents::objects(self.current)?, contents::objects(self.wanted)?);
        if let Some(table) = &self.scope.table {
            let is_it = |it: &Object| it.is_users_table() && it.name.eq_ignore_ascii_case(table);
            if !then.iter().any(is_it) {
                return Err(Code::NotFound.error(format!(
                    "there was no table {table} at that moment. Give an app's table the name that \
                     it has now"
                )));
            }
        }
        let stays = |object: &Object| {
            let owners = now.iter().filter(|other| owns(other, object));
            now.contains(object) && owners.chain([object]).all(|part| then.contains(part))
        };
        let mut summary = Summary::default();
        match self.scope.only_deleted {
            true => self.plan_deleted([&now, &then], &mut summary, sink)?,
            false => {
                self.plan_schema([&now, &then], &stays, &mut summary, sink)?;
                self.plan_rows([&now, &then], &stays, &mut summary, sink)?;
            }
        }
        summary.tables.retain(|table| table.changed() + table.left_out > 0);
        if !self.scope.is_everything() {
            rebuild_indexes(&now, &summary, sink)?;
        }
        Ok(summary)
    }

    /// Follows a plan that has run, and makes up for the writes to these keys that it didn't know of.
    /// The files have the same schema as they had for the plan. It is not for `only_deleted`.
    pub fn correct(&self, keys: &Keys, sink: Sink<'_>) -> Result<()> {
        let (now, then) = (contents::objects(self.current)?, contents::objects(self.wanted)?);
        let is_restored = |it: &&Object| it.has_rows() && self.scope.has(it.owner());
        let mut corrected = Summary::default();
        for object in then.iter().filter(is_restored).filter(|it| now.contains(it)) {
            if keys.has_any(&object.name) {
                let rows = ComparedTable::new(self.wanted, &object.name)?;
                self.put_back(&rows, keys, sink)?;
                corrected.tables.push(crate::TableSummary { updated: 1, ..rows.summary() });
            }
        }
        if self.scope.is_everything() { Ok(()) } else { rebuild_indexes(&now, &corrected, sink) }
    }

    /// Whether writes to these keys have taken away a row that others had referred to.
    pub fn has_lost_a_parent(&self, keys: &Keys) -> Result<bool> {
        let (now, then) = (contents::objects(self.current)?, contents::objects(self.wanted)?);
        let tables = now.iter().filter(|it| it.kind == "table" && then.contains(it));
        let written = tables.clone().map(|it| it.name.as_str()).filter(|it| keys.has_any(it));
        let (written, mut is_lost) = (Vec::from_iter(written), false);
        for child in tables.filter(|it| self.scope.has(&it.name) && it.name != SEQUENCES) {
            let child = ComparedTable::new(self.current, &child.name)?;
            for reference in Reference::all_of(self.current, &child, &written)? {
                reference.parent.each(self.wanted, Some(keys), |parent| {
                    is_lost |= !reference.is_still_there(self.current, &parent)?;
                    Ok(())
                })?;
            }
        }
        Ok(is_lost)
    }

    fn plan_schema(
        &self,
        [now, then]: [&[Object]; 2],
        stays: &dyn Fn(&Object) -> bool,
        summary: &mut Summary,
        sink: Sink<'_>,
    ) -> Result<()> {
        let changes = |object: &&Object| self.scope.has(object.owner()) && !stays(object);
        summary.schema.extend(now.iter().rev().filter(changes).filter_map(Object::drop));
        let (shadows, new): (Vec<_>, Vec<_>) =
            then.iter().filter(changes).partition(|object| object.kind == "shadow");
        summary.schema.extend(new.into_iter().filter_map(Object::create));
        for name in STORED_PRAGMAS.into_iter().filter(|_| self.scope.is_everything()) {
            let value = contents::pragma(self.wanted, name)?;
            if value != contents::pragma(self.current, name)? {
                summary.schema.push(format!("PRAGMA {name} = {value}"));
            }
        }
        summary.writes |= !summary.schema.is_empty();
        let shadows = shadows.into_iter().filter_map(Object::create);
        summary.schema.iter().cloned().chain(shadows).map(bare).try_for_each(sink)
    }

    fn plan_rows(
        &self,
        [now, then]: [&[Object]; 2],
        stays: &dyn Fn(&Object) -> bool,
        summary: &mut Summary,
        sink: Sink<'_>,
    ) -> Result<()> {
        let others = |it: &&Object| it.kind == "table" && !self.scope.has(&it.name);
        let others: Vec<_> = now.iter().filter(others).map(|it| it.name.as_str()).collect();
        let parents: Vec<_> =
            then.iter().filter(|it| stays(it)).map(|it| it.name.as_str()).collect();
        let parents: Vec<_> = others.iter().copied().filter(|it| parents.contains(it)).collect();
        for object in then.iter().filter(|object| object.has_rows()) {
            // Counters stay where they are, so that no id is ever handed out twice.
            if object.name == SEQUENCES {
                self.keep_counters_ahead(sink)?;
                continue;
            }
            if !self.scope.has(object.owner()) {
                continue;
            }
            let rows = ComparedTable::new(self.wanted, &object.name)?;
            let references = Reference::all_of(self.wanted, &rows, &parents)?;
            let references = Vec::from_iter(&references);
            summary.tables.push(rows.summary());
            match stays(object) {
                true => self.mend_rows(&rows, &references, summary, sink)?,
                false => self.refill(&rows, &references, summary, sink)?,
            }
            summary.tables.pop_if(|_| object.kind == "shadow");
            for child in others
                .iter()
                .filter(|_| summary.writes && now.iter().any(|it| it.name == object.name))
            {
                let child = ComparedTable::new(self.current, child)?;
                let references = Reference::all_of(self.current, &child, &[&object.name])?;
                references.iter().try_for_each(|reference| reference.check_children(self))?;
            }
        }
        Ok(())
    }

    fn plan_deleted(
        &self,
        [now, then]: [&[Object]; 2],
        summary: &mut Summary,
        sink: Sink<'_>,
    ) -> Result<()> {
        let mut tables = Vec::new();
        for object in then.iter().filter(|it| it.has_rows() && it.name != SEQUENCES) {
            if object.kind == "shadow" && !lists_rows(object, then) {
                continue;
            }
            let is_there = now.iter().any(|it| it.has_rows() && it.name == object.name);
            let rows = ComparedTable::new(self.wanted, &object.name)?;
            if is_there && ComparedTable::new(self.current, &object.name)?.sql == rows.sql {
                tables.push(rows);
            } else if self.scope.has(object.owner()) {
                let table = object.owner();
                return Err(Code::Conflict.error(format!(
                    "{table} has been dropped or altered since, so its rows can't simply be added: \
                     restore it with --table {table} alone, or name another table"
                )));
            }
        }
        let names: Vec<_> = tables.iter().map(|rows| rows.name.as_str()).collect();
        let mut references = Vec::new();
        for rows in tables.iter().filter(|rows| self.scope.has(&rows.name)) {
            references.extend(Reference::all_of(self.current, rows, &names)?);
        }
        let deleted = self.find_deleted(&tables, &references, summary)?;
        for rows in &tables {
            let object = then.iter().find(|it| it.name == rows.name).expect("it came from there");
            if self.scope.has(object.owner()) {
                let into = match object.kind == "shadow" {
                    true => self.documents_of(object, rows)?,
                    false => Some(rows.sql.clone()),
                };
                summary
                    .tables
                    .push(crate::TableSummary { table: object.owner().into(), ..rows.summary() });
                self.bring_back((rows, into.as_ref()), &deleted, summary, sink)?;
            }
        }
        Ok(())
    }

    /// The full-text table that takes the rows of this shadow table, if they are its documents.
    fn documents_of(&self, shadow: &Object, rows: &ComparedTable) -> Result<Option<TableSql>> {
        if !shadow.name.ends_with("_content") {
            return Ok(None);
        }
        let sql = "SELECT name FROM pragma_table_info(?)";
        let read = || -> rusqlite::Result<Vec<String>> {
            self.current.prepare(sql)?.query_map([shadow.owner()], |row| row.get(0))?.collect()
        };
        let columns = read().map_err(crate::unreadable)?;
        let columns: Vec<_> = columns.iter().map(String::as_str).collect();
        let fits = columns.len() + 1 == rows.columns.len();
        fits.then(|| TableSql::new(shadow.owner(), &columns, &[], None)).transpose()
    }

    fn keep_counters_ahead(&self, sink: Sink<'_>) -> Result<()> {
        contents::each_row(self.wanted, &contents::table_sql(self.wanted, SEQUENCES)?, |row| {
            if !matches!(&row[1], Value::Text(table) if self.scope.has(&String::from_utf8_lossy(table)))
            {
                return Ok(());
            }
            let add = "INSERT INTO sqlite_sequence SELECT ?1, ?2
                       WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = ?1)";
            let raise = "UPDATE sqlite_sequence SET seq = ?2 WHERE name = ?1 AND seq < ?2";
            [add, raise]
                .into_iter()
                .try_for_each(|sql| sink(Statement::new(sql, row[1..].to_vec())))
        })
    }
}

/// Whether dropping `owner` takes `object` with it.
fn owns(owner: &Object, object: &Object) -> bool {
    owner.name.eq_ignore_ascii_case(object.owner())
}

/// The value of a full-text table's `content` option.
fn content_of(table: &Object) -> Option<String> {
    let tokens = Tokens::new(&table.sql);
    let option = tokens.all().find(|at| tokens.is(*at, "content") && tokens.is(at + 1, "="));
    option.filter(|_| table.kind == "virtual").map(|at| tokens.name(at + 2))
}

/// Whether a shadow table has a row for each of its virtual table's, and is the one to count them by.
fn lists_rows(shadow: &Object, all: &[Object]) -> bool {
    let content = all.iter().find(|it| it.name == shadow.owner()).and_then(content_of);
    match shadow.name.rsplit_once('_').map(|(_, part)| part) {
        Some("content" | "rowid") => true,
        Some("docsize") => content.is_some_and(|content| content.is_empty()),
        _ => false,
    }
}

/// A full-text index over another table's rows is kept by triggers, which don't fire.
fn rebuild_indexes(all: &[Object], summary: &Summary, sink: Sink<'_>) -> Result<()> {
    let changed: Vec<_> = summary.tables.iter().filter(|table| table.changed() > 0).collect();
    for index in all {
        let Some(content) = content_of(index) else { continue };
        let source = all.iter().find(|it| it.name.eq_ignore_ascii_case(&content));
        let is_stale = source.is_some_and(|source| {
            changed.iter().any(|it| source.kind == "view" || it.table == source.name)
        });
        if is_stale {
            let index = quote(&index.name);
            sink(bare(format!("INSERT INTO {index}({index}) VALUES ('rebuild')")))?;
        }
    }
    Ok(())
}
