//! An app's views as tables: their columns, and the tables that each reads.

use super::scratch::{self, Copied, Failure, definition, refusal};
use super::variants::Variants;
use crate::tables::OtherVersion;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use tidewater_lake::App;
use tidewater_model::schema::{AppVersion, Column, Object, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, Result, TableId, Timestamp, Value, Version};
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::{Tokens, commas, mentions, quote, target};

/// Their answers differ from call to call, or from connection to connection.
const UNREPEATABLE: [&str; 5] =
    ["random", "randomblob", "changes", "total_changes", "last_insert_rowid"];

pub(super) const STEPS_TO_DESCRIBE: i32 = 1_000_000;

pub struct AppView {
    pub name: String,
    /// An error says why it can't be read across databases.
    pub table: Result<Table>,
}

/// All that any lake node needs to run a view in each database.
#[derive(Debug, Serialize, Deserialize)]
pub struct ViewQuery {
    pub(super) name: String,
    pub(super) columns: Vec<ColumnId>,
    pub(super) tables: Vec<Copied>,
    /// The statements that make the indexes and the views.
    pub(super) objects: Vec<String>,
    /// What the clock reads.
    pub(super) now: Timestamp,
    #[serde(default)]
    pub(super) variants: Variants<Vec<Copied>>,
}

/// Views get the ids that follow the app's tables'.
pub fn describe_views(schema: &Schema) -> Vec<AppView> {
    let views = schema.objects.iter().filter(|object| object.kind == ObjectKind::View);
    let describe = |(place, view): (u32, &Object)| {
        let table = describe(schema, view, TableId(TableId::SEQUENCE.0 + place));
        let table = table.map_err(|failure| match failure {
            Failure::Sqlite(why) => refusal(&format!("the view {}", view.name), &why),
            Failure::Other(error) => crate::errors::for_user(error),
        });
        AppView { name: view.name.clone(), table }
    };
    (1..).zip(views).map(describe).collect()
}

/// The view and those that it may read, itself first.
pub(super) fn views_under<'a>(schema: &'a Schema, name: &str) -> Vec<&'a Object> {
    let views = || schema.objects.iter().filter(|object| object.kind == ObjectKind::View);
    let mut found: Vec<_> = views().filter(|view| view.name == name).collect();
    while let Some(next) = views().find(|it| !found.contains(it) && is_named(&found, &it.name)) {
        found.push(next);
    }
    found
}

fn is_named(views: &[&Object], name: &str) -> bool {
    views.iter().any(|view| mentions(&view.sql, name))
}

pub(super) fn tables_under<'a>(schema: &'a Schema, views: &[&Object]) -> Vec<&'a Table> {
    schema.tables.iter().filter(|table| !table.shadow && is_named(views, &table.name)).collect()
}

/// The tables that a view may read.
pub fn tables_of_view<'a>(schema: &'a Schema, name: &str) -> Vec<&'a Table> {
    tables_under(schema, &views_under(schema, name))
}

/// For each of a view's columns, the table's column that it repeats, if it does. The result is `None`
/// if that can't be told, as for a view that puts the rows of several selects together.
pub fn origins_in_view(schema: &Schema, name: &str) -> Option<Vec<Option<(TableId, ColumnId)>>> {
    let views = views_under(schema, name);
    if ["UNION", "VALUES"].iter().any(|word| is_named(&views, word)) {
        return None;
    }
    // SQLite tells only the type of the column that is repeated, so each gets its ids for a type.
    let mut connection = scratch::open(None).ok()?;
    connection.progress_handler(STEPS_TO_DESCRIBE, Some(|| true)).ok()?;
    let tables = tables_under(schema, &views);
    let marked = tables.iter().map(|table| {
        let column = |it: &Column| format!("{} id_{}_{}", quote(&it.name), table.id.0, it.id.0);
        format!(
            "CREATE TABLE {} ({})",
            quote(&table.name),
            commas(table.columns.iter().map(column))
        )
    });
    let indexes = indexes_on(schema, &tables).into_iter().chain(views.iter().copied());
    for sql in marked.chain(indexes.map(|object| object.sql.clone())) {
        connection.execute(&sql, []).ok()?;
    }
    let origin = |marked: String| {
        let (table, column) = marked.strip_prefix("id_")?.split_once('_')?;
        Some((TableId(table.parse().ok()?), ColumnId(column.parse().ok()?)))
    };
    let mut about = connection.prepare("SELECT type FROM pragma_table_info(?)").ok()?;
    about.query_map([name], |row| row.get(0).map(origin)).ok()?.map(Result::ok).collect()
}

pub(super) fn indexes_on<'a>(schema: &'a Schema, tables: &[&Table]) -> Vec<&'a Object> {
    let is_on = |sql| tables.iter().any(|table| target(sql).eq_ignore_ascii_case(&table.name));
    schema.objects.iter().filter(|it| it.kind == ObjectKind::Index && is_on(&it.sql)).collect()
}

fn describe(schema: &Schema, view: &Object, id: TableId) -> Result<Table, Failure> {
    let views = views_under(schema, &view.name);
    if let Some(word) = views.iter().find_map(|view| unrepeatable_word(&view.sql)) {
        let why = format!("it uses {word}, whose answer doesn't follow from the rows");
        return Err(Failure::Sqlite(why));
    }
    let mut connection = scratch::open(None)?;
    connection.progress_handler(STEPS_TO_DESCRIBE, Some(|| true))?;
    let tables = tables_under(schema, &views);
    let objects = indexes_on(schema, &tables).into_iter().chain(views.iter().copied());
    let definitions = tables.iter().map(|table| definition([table; 2], true, &[], &[], Vec::new()));
    for sql in definitions.chain(objects.map(|object| object.sql.clone())) {
        connection.execute(&sql, [])?;
    }
    if let Err(error) = connection.prepare(&format!("SELECT * FROM {}", quote(&view.name))) {
        let mut others = schema.objects.iter().filter(|it| it.kind == ObjectKind::VirtualTable);
        let why = |it: &Object| Failure::Sqlite(format!("it reads the virtual table {}", it.name));
        return Err(others.find(|it| is_named(&views, &it.name)).map_or(error.into(), why));
    }
    let mut about = connection.prepare("SELECT name, type FROM pragma_table_info(?)")?;
    let about = about.query_map([&view.name], |row| Ok((row.get(0)?, row.get(1)?)))?;
    let (mut columns, mut definitions) = (Vec::new(), Vec::new());
    for (number, about) in (1..).zip(about) {
        let (name, declared_type): (String, String) = about?;
        let collation = collation(&connection, &view.name, &name)?;
        definitions.push(format!("{} COLLATE {collation}", quote(&name)));
        columns.push(Column {
            id: ColumnId(number),
            name,
            declared_type,
            added_in: Version(1),
            added_default: Value::Null,
            generated: None,
        });
    }
    Ok(Table {
        id,
        name: view.name.clone(),
        sql: format!("CREATE TABLE {} ({})", quote(&view.name), commas(definitions)),
        columns,
        primary_key: Vec::new(),
        without_rowid: true,
        shadow: false,
    })
}

fn unrepeatable_word(sql: &str) -> Option<String> {
    let tokens = Tokens::new(sql);
    let is_unrepeatable = |at: &usize| {
        let name = tokens.name(*at).to_ascii_lowercase();
        match tokens.is_literal(*at) {
            // They depend on the machine's time zone.
            true => ["localtime", "utc"].contains(&&*name) && tokens.follows(*at, &[","]),
            false => {
                (UNREPEATABLE.contains(&&*name) && tokens.is(at + 1, "("))
                    || ["sqlite_", "pragma_", "dbstat"].iter().any(|start| name.starts_with(start))
            }
        }
    };
    tokens.all().find(is_unrepeatable).map(|at| tokens.word(at).to_owned())
}

/// SQLite doesn't tell a view's collations, but a `UNION` drops duplicates by that of its first part.
fn collation(connection: &Connection, view: &str, column: &str) -> Result<&'static str, Failure> {
    let (view, column) = (quote(view), quote(column));
    for (name, twin) in [("NOCASE", "A"), ("RTRIM", "a ")] {
        let union = format!("SELECT {column} FROM {view} WHERE 0 UNION SELECT 'a' UNION SELECT ?");
        if connection.prepare(&union)?.query_map([twin], |_| Ok(()))?.count() == 1 {
            return Ok(name);
        }
    }
    Ok("BINARY")
}

impl ViewQuery {
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.tables.iter().map(|table| table.id)
    }

    /// The stored columns that it reads.
    pub fn columns_read(&self) -> impl Iterator<Item = (TableId, ColumnId)> {
        self.tables.iter().flat_map(|table| table.columns_read().map(|column| (table.id, column)))
    }

    pub fn new(app: &App, view: &Table, now: Timestamp, others: &[OtherVersion]) -> Result<Self> {
        let schema = &app.version.schema;
        let views = views_under(schema, &view.name);
        let tables = tables_under(schema, &views);
        let reads_all = views.iter().any(|view| names_no_columns(&view.sql));
        let copy = |version: &AppVersion, table: &Table| {
            let indexes = indexes_on(schema, &[table]);
            let keys = key_columns(table);
            Copied::new((app, version), table, true, |name| {
                reads_all || is_named(&views, name) || is_named(&indexes, name) || keys(name)
            })
        };
        let copy_at = |version: &AppVersion| -> Result<Vec<_>> {
            tables.iter().map(|table| copy(version, table)).collect()
        };
        let released = copy_at(&app.version)?;
        let named = indexes_on(schema, &tables).into_iter().map(|it| scratch::plain_index(&it.sql));
        let indexes = tables.iter().flat_map(|it| scratch::indexes_for_unique(it)).chain(named);
        Ok(Self {
            name: view.name.clone(),
            columns: view.columns.iter().map(|column| column.id).collect(),
            variants: Variants::of(others, &released, copy_at)?,
            tables: released,
            objects: indexes.chain(views.iter().map(|it| it.sql.clone())).collect(),
            now,
        })
    }
}

/// Whether it may read columns that it doesn't name.
fn names_no_columns(sql: &str) -> bool {
    let tokens = Tokens::new(sql);
    tokens.all().any(|at| {
        let is_star =
            tokens.is(at, "*") && tokens.follows(at, &["SELECT", "DISTINCT", "ALL", ",", "."]);
        let is_table = tokens.follows(at, &["IN"]) && !tokens.is(at, "(");
        is_star || is_table || tokens.is(at, "NATURAL")
    })
}

fn key_columns(table: &Table) -> impl Fn(&str) -> bool {
    let tokens = Tokens::new(&table.sql);
    let parsed = TableDefinition::new(&tokens);
    let is_key = |kind: &ClauseKind| matches!(kind, ClauseKind::PrimaryKey | ClauseKind::Unique);
    let own = parsed.columns.iter().filter(|it| it.clauses.iter().any(|clause| is_key(&clause.0)));
    let listed = parsed.constraints.iter().filter(|it| is_key(&it.0)).flat_map(|it| it.1.clone());
    let names: Vec<_> =
        own.map(|it| it.span.start).chain(listed).map(|at| tokens.name(at)).collect();
    move |name| names.iter().any(|key| key.eq_ignore_ascii_case(name))
}
