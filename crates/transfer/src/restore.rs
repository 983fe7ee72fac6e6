//! Brings a database that holds one file's contents to another's, touching only what differs.
//!
//! The files need not be whole. It is enough that both have every row at which they differ, and
//! all of each R*Tree that differs.

use crate::checks::has_new_check;
use crate::contents::{self, Object, SEQUENCES, STORED_PRAGMAS};
use crate::references::shown;
use crate::rows::ComparedTable;
use crate::search::{content_of, is_followed, is_over, rebuild_indexes};
use crate::{Keys, Since, Sink, Summary, TableSql, TableSummary, bare};
use rusqlite::Connection;
use tidewater_model::schema::is_sync_table;
use tidewater_model::sql::Statement;
use tidewater_model::{Code, Result, Value};

/// How much of a database goes back.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    /// All tables go back if this is empty.
    pub tables: Vec<String>,
    /// Rows that are there now stay as they are.
    pub only_deleted: bool,
}

impl Scope {
    pub fn is_everything(&self) -> bool {
        self.tables.is_empty() && !self.only_deleted
    }

    pub fn has(&self, table: &str) -> bool {
        self.tables.is_empty() || self.names(table)
    }

    pub fn names(&self, table: &str) -> bool {
        self.tables.iter().any(|it| it.eq_ignore_ascii_case(table))
    }
}

pub struct Restore<'a> {
    pub current: &'a Connection,
    pub wanted: &'a Connection,
    pub scope: &'a Scope,
    /// All other rows of the tables that both files have are taken to be equal.
    pub only: Option<&'a Keys>,
    pub since: &'a Since,
    /// How many rows of each table the summary lists.
    pub listed: usize,
}

impl Restore<'_> {
    /// The statements belong in one transaction: the states between them may break foreign keys.
    pub fn plan(&self, sink: Sink<'_>) -> Result<Summary> {
        let (now, then) = (restorable(self.current)?, restorable(self.wanted)?);
        for table in &self.scope.tables {
            let is_it = |it: &Object| it.is_users_table() && it.name.eq_ignore_ascii_case(table);
            if !then.iter().any(is_it) {
                return Err(Code::NotFound.error(format!(
                    "there was no table {table} at that moment. Give an app's table the name that \
                     it has now"
                )));
            }
        }
        let mut summary = Summary::default();
        match self.scope.only_deleted {
            true => self.plan_deleted([&now, &then], &mut summary, sink)?,
            false => {
                let indexes = self.plan_schema([&now, &then], &mut summary, sink)?;
                self.plan_rows([&now, &then], &mut summary, sink)?;
                indexes.into_iter().map(bare).try_for_each(&mut *sink)?;
            }
        }
        summary.tables.retain(|table| table.changed() + table.left_out > 0);
        self.keep_counters_ahead(&then, sink)?;
        self.mend_indexes([&now, &then], &summary, sink).map(|()| summary)
    }

    /// Whether a table's rows go back. A full-text index over a table goes back with it.
    fn has_rows_of(&self, object: &Object, [now, then]: [&[Object]; 2]) -> bool {
        let is_index = |table: &String| {
            let owner = then.iter().find(|it| object.kind == "shadow" && owns(it, object));
            owner.is_some_and(|index| is_over(index, table) && stays(index, [now, then]))
        };
        object.has_rows()
            && object.name != SEQUENCES
            && (self.scope.has(object.owner()) || self.scope.tables.iter().any(is_index))
    }

    fn mend_indexes(&self, both: [&[Object]; 2], summary: &Summary, sink: Sink<'_>) -> Result<()> {
        let is_kept = |index: &Object, table: &str| match self.scope.only_deleted {
            true => is_followed(index, table, both),
            false => self.scope.has(&index.name) || (is_over(index, table) && stays(index, both)),
        };
        rebuild_indexes(both[0], summary, &is_kept, sink)
    }

    /// Follows a plan that has run, and makes up for the writes to these keys that it didn't know of.
    /// The files have the same schema as they had for the plan. It is not for `only_deleted`.
    pub fn correct(&self, keys: &Keys, sink: Sink<'_>) -> Result<()> {
        let (now, then) = (restorable(self.current)?, restorable(self.wanted)?);
        let is_restored = |it: &&Object| self.has_rows_of(it, [&now, &then]);
        let mut corrected = Summary::default();
        for object in then.iter().filter(is_restored).filter(|it| now.contains(it)) {
            if keys.has_any(&object.name) {
                let rows = ComparedTable::new(self.wanted, &object.name)?;
                self.put_back(&rows, keys, sink)?;
                corrected.tables.push(TableSummary { updated: 1, ..rows.summary() });
            }
        }
        self.keep_counters_ahead(&then, sink)?;
        self.mend_indexes([&now, &then], &corrected, sink)
    }

    /// Returns the statements that must follow the rows: an index may not fit those that are there now.
    fn plan_schema(
        &self,
        [now, then]: [&[Object]; 2],
        summary: &mut Summary,
        sink: Sink<'_>,
    ) -> Result<Vec<String>> {
        let changes =
            |object: &&Object| self.scope.has(object.owner()) && !stays(object, [now, then]);
        summary.schema.extend(now.iter().rev().filter(changes).filter_map(Object::drop));
        let (shadows, new): (Vec<_>, Vec<_>) =
            then.iter().filter(changes).partition(|object| object.kind == "shadow");
        let mut others = now.iter().filter(|it| !self.scope.has(it.owner()));
        if let Some(other) = others.find(|other| new.iter().any(|it| it.is_named_as(other))) {
            let Object { kind, name, table, .. } = other;
            return Err(Code::Conflict.error(format!(
                "the {kind} {name} of {table} has a name that this restore needs, so nothing was \
                 changed: drop it first, or restore the whole database"
            )));
        }
        let is_on_kept_table = |index: &&Object| {
            index.kind == "index" && then.iter().any(|it| owns(it, index) && stays(it, [now, then]))
        };
        let (indexes, new): (Vec<_>, Vec<_>) = new.into_iter().partition(is_on_kept_table);
        summary.schema.extend(new.into_iter().filter_map(Object::create));
        for name in STORED_PRAGMAS.into_iter().filter(|_| self.scope.is_everything()) {
            let value = contents::pragma(self.wanted, name)?;
            if value != contents::pragma(self.current, name)? {
                summary.schema.push(format!("PRAGMA {name} = {value}"));
            }
        }
        let shadows = shadows.into_iter().filter_map(Object::create);
        summary.schema.iter().cloned().chain(shadows).map(bare).try_for_each(sink)?;
        let indexes = Vec::from_iter(indexes.into_iter().filter_map(Object::create));
        summary.schema.extend_from_slice(&indexes);
        summary.writes |= !summary.schema.is_empty();
        Ok(indexes)
    }

    fn plan_rows(
        &self,
        [now, then]: [&[Object]; 2],
        summary: &mut Summary,
        sink: Sink<'_>,
    ) -> Result<()> {
        let has_namesake = |object: &Object, among: &[Object]| {
            among.iter().any(|it| it.has_rows() && it.name.eq_ignore_ascii_case(&object.name))
        };
        for object in now.iter().filter(|it| it.lists_rows(now) && self.scope.has(it.owner())) {
            if !has_namesake(object, then) {
                let name = if object.is_of_tree() { object.owner() } else { &object.name };
                let rows = ComparedTable::new(self.current, name)?;
                summary
                    .tables
                    .push(TableSummary { table: object.owner().into(), ..rows.summary() });
                self.count_dropped(&rows, summary)?;
            }
        }
        for object in then.iter().filter(|object| self.has_rows_of(object, [now, then])) {
            let rows = ComparedTable::new(self.wanted, &object.name)?;
            let parents = self
                .references_of_any_version((self.wanted, &rows.name), |it| !self.scope.has(it))?;
            summary.tables.push(TableSummary { table: object.owner().into(), ..rows.summary() });
            if stays(object, [now, then]) {
                self.mend_rows(&rows, &parents, summary, sink)?;
            } else {
                let mut paired = Keys::default();
                if has_namesake(object, now) {
                    let replaced = ComparedTable::new(self.current, &object.name)?;
                    paired = self.count_replaced([&replaced, &rows], summary)?;
                }
                self.refill((&rows, &paired), &parents, summary, sink)?;
            }
            summary.tables.pop_if(|_| !object.lists_rows(then) || object.is_of_tree());
            if object.is_of_tree() {
                self.count_tree(object.owner(), has_namesake(object, now), summary)?;
            }
            let others = now.iter().filter(|it| it.kind == "table" && !self.scope.has(&it.name));
            for child in others.filter(|_| summary.writes) {
                let is_it = |parent: &str| parent.eq_ignore_ascii_case(&object.name);
                let references = self.references((self.current, &child.name), is_it)?;
                references.iter().try_for_each(|reference| reference.check_children(self))?;
            }
            if summary.writes {
                self.check_dropped_children(&object.name)?;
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
        let follows = |it: &Object| self.since.followers.contains(it.owner());
        for object in then.iter().filter(|it| it.lists_rows(then) && !follows(it)) {
            let is_there = now.iter().any(|it| it.has_rows() && it.name == object.name);
            // If the table has changed since, a formula or one of its inputs may have. The rows that come
            // back then take today's values.
            let is_same = now.iter().any(|it| it.name == object.name && it.sql == object.sql);
            let read = if is_same { ComparedTable::new } else { ComparedTable::computing };
            let was = read(self.wanted, &object.name)?;
            // The unique values that count are today's.
            let rows = is_there.then(|| read(self.current, &object.name)).transpose()?;
            let mut rows = rows.filter(|rows| rows.sql == was.sql && rows.copied == was.copied);
            if rows.is_some() && object.kind == "shadow" && !stays(object, [now, then]) {
                // A shadow table's columns have the same names whatever they stand for.
                let columns = |file| -> Result<Vec<_>> {
                    let names = contents::declared_columns(file, object.owner())?;
                    Ok(names.iter().map(|it| it.to_ascii_lowercase()).collect())
                };
                if columns(self.current)? != columns(self.wanted)? {
                    rows = None;
                }
            }
            if let Some(mut rows) = rows {
                let mut today = now.iter().filter(|it| it.kind == "table" && it.name == rows.name);
                rows.has_new_check = today.any(|it| has_new_check(&it.sql, &object.sql));
                tables.push(rows);
            } else if self.scope.has(object.owner()) {
                let table = object.owner();
                return Err(Code::Conflict.error(format!(
                    "{table} has been dropped or altered since, so its rows can't simply be added: \
                     restore it with --table {table} alone, or name another table"
                )));
            }
        }
        let mut references = Vec::new();
        for rows in tables.iter().filter(|rows| self.scope.has(&rows.name)) {
            references
                .extend(self.references_of_any_version((self.current, &rows.name), |_| true)?);
        }
        let deleted = self.find_deleted(&tables, &references, summary)?;
        let mut indexings = Vec::new();
        for rows in &tables {
            let object = then.iter().find(|it| it.name == rows.name).expect("it came from there");
            if self.scope.has(object.owner()) {
                let into = match object.kind == "shadow" {
                    true => self.documents_of(object, rows)?,
                    false => Some(rows.sql.clone()),
                };
                summary
                    .tables
                    .push(TableSummary { table: object.owner().into(), ..rows.summary() });
                let indexing = self.indexing(rows, [now, then])?;
                self.bring_back((rows, into.as_ref()), (&deleted, &indexing), summary, sink)?;
                indexings.push((rows, indexing));
            }
        }
        if let Some([child, parent]) = deleted.waits_for.as_ref().filter(|_| !summary.writes) {
            let parent = shown(parent);
            return Err(Code::Conflict.error(format!(
                "the deleted rows of {child} refer to rows of {parent} that are still deleted, so \
                 nothing was changed: bring those back first, or the deleted rows of all tables"
            )));
        }
        indexings.iter().try_for_each(|(rows, it)| self.index_again(rows, (&deleted, it), sink))
    }

    /// Follows a plan, and makes some entries of a virtual table as they were. It returns false if the
    /// table doesn't keep its entries' values.
    pub fn put_back_entries(
        &self,
        index: &str,
        rowids: &[i64],
        summary: &mut Summary,
        sink: Sink<'_>,
    ) -> Result<bool> {
        let then = restorable(self.wanted)?;
        let list = then.iter().find(|it| it.owner() == index && it.lists_rows(&then));
        let Some(list) = list.filter(|_| content_of(self.wanted, index) == Ok(None)) else {
            return Ok(false);
        };
        let rows =
            ComparedTable::new(self.wanted, if list.is_of_tree() { index } else { &list.name })?;
        let into = if list.is_of_tree() {
            Some(rows.sql.clone())
        } else {
            self.documents_of(list, &rows)?
        };
        let Some(into) = into else { return Ok(false) };
        let left_out = summary.tables.pop_if(|it| it.table == index).map_or(0, |it| it.left_out);
        summary.tables.push(TableSummary { table: index.into(), left_out, ..rows.summary() });
        for key in rowids.iter().map(|it| vec![Value::Integer(*it)]) {
            let (now, then) =
                (rows.in_place_of(self.current, &key)?, rows.in_place_of(self.wanted, &key)?);
            if now == then {
                continue;
            }
            summary.note(now.as_deref(), then.as_deref(), self.listed);
            summary.weigh(then.as_ref().unwrap_or(&key), true);
            if now.is_some() {
                sink(Statement::new(into.delete_rowids(1), key))?;
            }
            if let Some(row) = then {
                sink(Statement::new(
                    into.insert(1, "ABORT"),
                    row[rows.sql.width() - into.width()..].into(),
                ))?;
            }
        }
        summary.tables.pop_if(|it| it.changed() + it.left_out == 0);
        Ok(true)
    }

    /// The full-text table that takes the rows of this shadow table, if they are its documents.
    fn documents_of(&self, shadow: &Object, rows: &ComparedTable) -> Result<Option<TableSql>> {
        if !shadow.name.ends_with("_content") {
            return Ok(None);
        }
        let mut columns = contents::declared_columns(self.current, shadow.owner())?;
        let Some(rest) = rows.columns.get(columns.len() + 1..) else { return Ok(None) };
        // FTS4 keeps a document's language beside it, and FTS5 each indexed column's locale.
        let count = columns.len();
        let place = |name: &String| (1..=count).find(|at| *name == format!("l{}", at - 1));
        let localized = match rest {
            [name] if name == "langid" => {
                columns.push(contents::last_column(self.current, shadow.owner())?);
                Some(Vec::new())
            }
            _ => rest.iter().map(place).collect(),
        };
        let columns: Vec<_> = columns.iter().map(String::as_str).collect();
        let sql = TableSql::new(shadow.owner(), &columns, &[], None)?;
        Ok(localized.map(|places| sql.with_locales(places)))
    }

    /// No id is ever handed out twice, though a table that is made anew has lost its counter.
    fn keep_counters_ahead(&self, then: &[Object], sink: Sink<'_>) -> Result<()> {
        if self.scope.only_deleted || then.iter().all(|it| it.name != SEQUENCES) {
            return Ok(());
        }
        let mut raise = |counter: Vec<Value>| {
            if !matches!(&counter[0], Value::Text(table) if self.scope.has(&String::from_utf8_lossy(table)))
            {
                return Ok(());
            }
            let add = "INSERT INTO sqlite_sequence SELECT ?1, ?2
                       WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = ?1)";
            let raise = "UPDATE sqlite_sequence SET seq = ?2 WHERE name = ?1 AND seq < ?2";
            [add, raise].into_iter().try_for_each(|sql| sink(Statement::new(sql, counter.clone())))
        };
        contents::each_row(self.wanted, "SELECT name, seq FROM sqlite_sequence", &mut raise)?;
        for table in then.iter().filter(|it| !self.since.counters.is_empty() && it.has_counter()) {
            if let Some(highest) = self.since.counters.get(&table.name.to_ascii_lowercase()) {
                raise(vec![Value::Text(table.name.clone().into()), Value::Integer(*highest)])?;
            }
        }
        Ok(())
    }
}

/// Phones' marks never go back, or those phones would push again what a restore has undone.
fn restorable(file: &Connection) -> Result<Vec<Object>> {
    let mut objects = contents::objects(file)?;
    objects.retain(|object| !is_sync_table(&object.table));
    Ok(objects)
}

/// Whether it is defined as it was, and so is what it belongs to.
fn stays(object: &Object, [now, then]: [&[Object]; 2]) -> bool {
    let owners = now.iter().filter(|other| owns(other, object));
    now.contains(object) && owners.chain([object]).all(|part| then.contains(part))
}

/// Whether dropping `owner` takes `object` with it.
fn owns(owner: &Object, object: &Object) -> bool {
    owner.name.eq_ignore_ascii_case(object.owner())
}
