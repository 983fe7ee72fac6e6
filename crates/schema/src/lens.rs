//! One version's view of a database that is stored at the same or a later version.
//!
//! Every lens lists all stored columns, indexes and triggers, so a write through any of them keeps
//! the b-trees whole and obeys the newest constraints. Only the names differ.

use crate::names::{HIDDEN, Names};
use crate::sql::Tokens;
use crate::sql::affinity::{Affinity, allowed_classes};
use crate::sql::writes::{Difference, Differences};
use crate::storage::{Key, Storage, StoredTable};
use crate::text::{self, Entry};
use rusqlite::Connection;
use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicU64, Ordering};
use tidewater_model::planted::planted;
use tidewater_model::schema::{Generated, Object, ObjectKind, Schema, Table};
use tidewater_model::{Code, ColumnId, Result, StorageClass, TableId, ValueRef, Version};

/// A table as one connection sees it, for capturing its changes.
#[derive(Clone, Debug, PartialEq)]
pub struct Captured {
    pub id: TableId,
    pub name: String,
    /// In SQLite's order, hidden ones included.
    pub columns: Vec<CapturedColumn>,
    /// Places in `columns`, in key order.
    pub primary_key: Vec<usize>,
    pub without_rowid: bool,
    pub shadow: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CapturedColumn {
    pub id: ColumnId,
    pub name: String,
    /// As the lens's version declares it. SQLite reports none for a retyped column.
    pub declared_type: String,
    pub generated: Option<Generated>,
    /// Whether it has REAL affinity, so that a stored integer stands for a real.
    pub real: bool,
    allowed: &'static [StorageClass],
}

impl From<&Table> for Captured {
    fn from(table: &Table) -> Self {
        let columns = table.columns.iter().map(|column| CapturedColumn {
            id: column.id,
            name: column.name.clone(),
            declared_type: column.declared_type.clone(),
            generated: column.generated,
            real: Affinity::of(&column.declared_type, false) == Affinity::Real,
            allowed: &StorageClass::ALL,
        });
        let place = |id: &ColumnId| table.columns.iter().position(|column| column.id == *id);
        Self {
            id: table.id,
            name: table.name.clone(),
            columns: columns.collect(),
            primary_key: table.primary_key.iter().filter_map(place).collect(),
            without_rowid: table.without_rowid,
            shadow: table.shadow,
        }
    }
}

impl Captured {
    fn stored(table: &StoredTable, names: &Names, known: Option<&Table>) -> Self {
        let columns = table.columns.iter().map(|column| CapturedColumn {
            id: column.id,
            name: names.column(table.id, column.id),
            declared_type: column.type_in(known).to_owned(),
            generated: column.generated,
            real: !column.retyped && table.affinity(column, None) == Affinity::Real,
            allowed: allowed_classes(column.type_in(known)),
        });
        let place = |id: &ColumnId| table.columns.iter().position(|column| column.id == *id);
        Self {
            id: table.id,
            name: names.table(table.id),
            columns: columns.collect(),
            primary_key: table.primary_key.iter().filter_map(place).collect(),
            without_rowid: table.without_rowid(),
            shadow: false,
        }
    }
}

#[derive(Debug, Default)]
pub struct Lens {
    id: u64,
    key: u64,
    writer: Version,
    tables: HashMap<String, Captured>,
    differences: Differences,
    /// In lower case.
    pub(crate) app_names: HashSet<String>,
    pub(crate) entries: Vec<Entry>,
    /// What `sqlite_schema` holds, if that is not `entries`.
    stored: Option<Vec<Entry>>,
}

impl Lens {
    /// The lens of `client`, which is version `writer`, on the storage of `newest`.
    pub(crate) fn new(
        storage: &Storage,
        newest: &Schema,
        client: &Schema,
        writer: Version,
    ) -> Self {
        static LAST_ID: AtomicU64 = AtomicU64::new(0);
        let names = Names::of(client);
        let stored = storage.tables.iter().map(|t| Captured::stored(t, &names, client.table(t.id)));
        let shadows = newest.tables.iter().filter(|table| table.shadow).map(Captured::from);
        let mut lens = Self {
            id: LAST_ID.fetch_add(1, Ordering::Relaxed) + 1,
            writer,
            tables: stored.chain(shadows).map(|table| (table.name.clone(), table)).collect(),
            differences: differences(storage, &names, client, client),
            entries: entries(storage, newest, client),
            ..Self::default()
        };
        lens.claim_names(newest);
        lens.claim_names(client);
        if !std::ptr::eq(newest, client) {
            lens.stored = Some(entries(storage, newest, newest)).filter(|e| *e != lens.entries);
        }
        if lens.stored.is_some() {
            let mut hasher = DefaultHasher::new();
            lens.entries.hash(&mut hasher);
            lens.key = hasher.finish() | 1;
        }
        lens
    }

    pub(crate) fn claim_names(&mut self, schema: &Schema) {
        let tables = schema.tables.iter().map(|table| &table.name);
        let objects = schema.objects.iter().map(|object| &object.name);
        self.app_names.extend(tables.chain(objects).map(|name| name.to_ascii_lowercase()));
    }

    /// No other lens in this process has it.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Lenses with one key may share a connection. Zero for those that use the stored text.
    pub fn key(&self) -> u64 {
        self.key
    }

    pub fn writer(&self) -> Version {
        self.writer
    }

    /// Takes the name exactly as SQLite's hooks give it.
    pub fn table(&self, name: &str) -> Option<&Captured> {
        self.tables.get(name)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Captured> {
        self.tables.values()
    }

    /// Whether the name is the app's in some live version, and so can't be a database's own.
    pub fn owns(&self, name: &str) -> bool {
        let name = name.to_ascii_lowercase();
        name.starts_with(HIDDEN) || self.app_names.contains(&name)
    }

    /// Makes the schema that `connection` has in memory this version's, until SQLite next reloads
    /// it. It writes inside a savepoint, and leaves `sqlite_schema` saying what it said.
    pub fn fit(&self, connection: &Connection) -> rusqlite::Result<()> {
        let Some(stored) = &self.stored else { return Ok(()) };
        let rows = text::read(connection)?;
        // After DDL in the same transaction, a rollback would make SQLite reload the schema.
        let can_roll_back = connection.is_autocommit();
        connection.execute_batch("SAVEPOINT __tw_fit")?;
        let fitted = text::write(connection, &text::exchange(rows.clone(), stored, &self.entries))
            .and_then(|()| text::reload(connection));
        match fitted {
            Ok(()) if can_roll_back => connection.execute_batch("ROLLBACK"),
            Ok(()) => {
                text::write(connection, &rows).and(connection.execute_batch("RELEASE __tw_fit"))
            }
            Err(_) if can_roll_back => connection.execute_batch("ROLLBACK").and(fitted),
            Err(_) => {
                connection.execute_batch("ROLLBACK TO __tw_fit; RELEASE __tw_fit").and(fitted)
            }
        }
    }

    /// The statement that does to the stored tables what `sql` means in this version.
    pub fn rewrite<'a>(&self, sql: &'a str) -> Result<Cow<'a, str>> {
        let is_hidden = |text: &[u8]| text.eq_ignore_ascii_case(HIDDEN.as_bytes());
        if self.writer != Version(0) && sql.as_bytes().windows(HIDDEN.len()).any(is_hidden) {
            let tokens = Tokens::new(sql);
            let named =
                tokens.all().filter(|at| tokens.is_identifier(*at)).map(|at| tokens.name(at));
            if let Some(name) = { named }.find(|name| name.to_ascii_lowercase().starts_with(HIDDEN))
            {
                return Err(Code::BadRequest.error(format!(
                    "{name} is not in schema version {}: names that start with {HIDDEN} are reserved",
                    self.writer
                )));
            }
        }
        // A database's own views and triggers outlive this lens.
        let is_ddl = || sql.trim_start().get(..6).is_some_and(|w| w.eq_ignore_ascii_case("CREATE"));
        Ok(if is_ddl() { sql.into() } else { self.differences.rewrite(sql) })
    }

    /// Whether a lock lets this version put `value` in a column. `trigger_depth` is zero for the
    /// statement's own rows, where a hidden column only keeps its value or takes its default.
    pub fn check(
        &self,
        table: &Captured,
        column: usize,
        value: ValueRef<'_>,
        trigger_depth: i32,
    ) -> Result<()> {
        let column = &table.columns[column];
        let class = match value.class() {
            Some(StorageClass::Integer) if column.real => return Ok(()),
            Some(class) if !column.allowed.contains(&class) => class,
            _ => return Ok(()),
        };
        if (trigger_depth == 0 && column.name.starts_with(HIDDEN))
            || (trigger_depth > 0 && planted("lock-skips-triggers"))
        {
            return Ok(());
        }
        Err(Code::SchemaLocked.error(format!(
            "{}.{} is {} in schema version {}, which is locked, so it can't take a value of type \
             {}: convert the value, or publish a version that retypes the column",
            table.name,
            column.name,
            column.declared_type,
            self.writer,
            class.name()
        )))
    }
}

/// How the tables of `client` differ from the stored ones. A `REPLACE` keeps the columns that its
/// `author` doesn't know: the client, or for a trigger the newest version.
fn differences(storage: &Storage, names: &Names, client: &Schema, author: &Schema) -> Differences {
    let mut differences = Differences::default();
    for table in &storage.tables {
        let Some(written) = author.table(table.id) else { continue };
        let known = client.table(table.id);
        let name = |column: ColumnId| names.column(table.id, column);
        let is_written = |column: ColumnId| written.columns.iter().any(|c| c.id == column);
        let in_stored_order = table.columns.iter().map(|c| c.id).filter(|id| is_written(*id));
        let ordinary = || table.columns.iter().filter(|column| column.generated.is_none());
        let mut difference = Difference {
            reordered: !in_stored_order.eq(written.columns.iter().map(|column| column.id)),
            converted: (ordinary().filter(|column| column.retyped))
                .map(|column| (name(column.id), table.affinity(column, known)))
                .collect(),
            kept: (ordinary().filter(|column| !is_written(column.id)))
                .filter(|_| !planted("replace-forgets-hidden"))
                .map(|c| (name(c.id), table.default(c, known).unwrap_or_else(|| "NULL".into())))
                .collect(),
            ..Difference::default()
        };
        if !difference.kept.is_empty() {
            let named = |key: Vec<_>| key.into_iter().map(|(id, by)| (name(id), by)).collect();
            difference.keys = storage.keys(table).into_iter().map(named).collect();
            if !matches!(table.key, Key::WithoutRowid(_)) {
                let rowid = |name: &str| vec![(name.to_owned(), String::new())];
                difference.keys.splice(0..0, [rowid(&table.rowid_name(names))]);
            }
            difference.replaces = table.says(&["ON", "CONFLICT", "REPLACE"]);
        }
        if difference.matters() {
            difference.columns = written.columns.iter().map(|column| name(column.id)).collect();
            let insertable = written.columns.iter().filter(|column| column.generated.is_none());
            difference.insertable = insertable.map(|column| name(column.id)).collect();
            differences.add(&names.table(table.id), difference);
        }
    }
    differences
}

/// The schema text through which `client` sees the storage of `newest`.
fn entries(storage: &Storage, newest: &Schema, client: &Schema) -> Vec<Entry> {
    let (names, newest_names) = (Names::of(client), Names::of(newest));
    let is_newest = std::ptr::eq(newest, client);
    let entry = |kind, name: &str, table_name: &str, sql: String, table| Entry {
        kind,
        name: name.to_owned(),
        table_name: table_name.to_owned(),
        sql,
        table,
    };
    let mut entries = Vec::new();
    for table in &storage.tables {
        let declared = newest.table(table.id).filter(|_| table.as_declared);
        let template = || table.template(client.table(table.id));
        let sql = match declared {
            Some(declared) if is_newest => declared.sql.clone(),
            Some(declared) if names.render(&template()) == newest_names.render(&template()) => {
                declared.sql.clone()
            }
            _ => names.render(&template()),
        };
        let name = names.table(table.id);
        entries.push(entry("table", &name, &name, sql, Some(table.id)));
        let trigger = format!("{HIDDEN}t{}_counters", table.id);
        if let Some(sql) = table.counting_trigger(&trigger, &names) {
            entries.push(entry("trigger", &trigger, &name, sql, None));
        }
    }
    let declared = newest.objects.iter().filter(|object| object.kind == ObjectKind::Index);
    for (index, declared) in storage.indexes.iter().zip(declared) {
        let sql = index.sql(&names);
        let same = is_newest || sql == index.sql(&newest_names);
        let sql = if same { declared.sql.clone() } else { sql };
        entries.push(entry("index", &index.name, &names.table(index.table), sql, None));
    }
    let views = views(storage, newest, client);
    if !views.is_empty() {
        let differences = differences(storage, &names, client, client);
        for (object, view) in views {
            let kind = if object.kind == ObjectKind::View { "view" } else { "trigger" };
            let sql = differences.rewrite(&object.sql).into_owned();
            entries.push(entry(kind, &object.name, &view, sql, None));
        }
    }
    if !storage.triggers.is_empty() {
        let differences = differences(storage, &names, client, newest);
        for trigger in &storage.triggers {
            let sql = differences.rewrite(&names.render(&trigger.template)).into_owned();
            entries.push(entry("trigger", &trigger.name, &names.table(trigger.table), sql, None));
        }
    }
    entries
}

/// The client's views and their triggers, then the newer views that the newest triggers read.
/// Each comes with its view's name.
fn views<'a>(
    storage: &Storage,
    newest: &'a Schema,
    client: &'a Schema,
) -> Vec<(&'a Object, String)> {
    let mut found = Vec::new();
    for object in &client.objects {
        match object.kind {
            ObjectKind::View => found.push((object, object.name.clone())),
            ObjectKind::Trigger => {
                let target = crate::sql::trigger_target(&object.sql);
                found.extend(client.table_named(&target).is_none().then_some((object, target)));
            }
            _ => {}
        }
    }
    for view in newest.objects.iter().filter(|object| object.kind == ObjectKind::View) {
        let is_taken = client.table_named(&view.name).is_some()
            || found.iter().any(|(_, name)| name.eq_ignore_ascii_case(&view.name));
        if !is_taken
            && storage.triggers.iter().any(|t| crate::sql::mentions(&t.template, &view.name))
        {
            found.push((view, view.name.clone()));
        }
    }
    found
}
