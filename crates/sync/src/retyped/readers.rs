//! Rewrites the views and triggers that read or write a retyped column, by the rules that a home
//! applies to them as it runs them. One that can't be rewritten fails, and says why.

use super::sources::Scope;
use super::triggers::Written;
use super::values::{Field, Kind};
use super::{Retyped, definitions};
use rusqlite::Connection;
use rusqlite::limits::Limit::SQLITE_LIMIT_PARSER_DEPTH;
use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use tidewater_model::schema::{Object, ObjectKind, Schema};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, commas, literal, mentions, quote, target};

const REFUSAL: &str = "can't be exported, as stock SQLite can't convert its retyped column";
/// Before 3.46, SQLite opens no file in which a definition takes more of its parser's stack.
const OLD_PARSER_DEPTH: i32 = 98;
/// Their grammar differs a little, so they may still take one of up to this depth.
const SURELY_TOO_DEEP: i32 = 104;

pub struct Readers<'a> {
    retyped: &'a Retyped,
    schemas: &'a [&'a Schema],
    /// Has their exported tables and indexes, and their views and triggers as they were declared.
    scratch: &'a Connection,
    depth: Cell<u32>,
    views: RefCell<HashMap<String, Option<Vec<Field>>>>,
}

pub fn scratch<'a>(schemas: impl IntoIterator<Item = &'a Schema>) -> rusqlite::Result<Connection> {
    let scratch = Connection::open_in_memory()?;
    let (first, rest): (Vec<_>, Vec<_>) = schemas.into_iter().map(definitions).unzip();
    first.iter().chain(&rest).flatten().try_for_each(|sql| scratch.execute_batch(sql))?;
    Ok(scratch)
}

/// Whether a definition is too deep for older versions of SQLite only once it is rewritten. `scratch`
/// has its object, so that it is only parsed.
pub fn gets_too_deep(scratch: &Connection, declared: &str, rewritten: &str) -> bool {
    let is_shallow = |sql: &str, depth| {
        // The other definitions are read first, whatever their depth.
        let _ = scratch.prepare("SELECT 1 FROM sqlite_schema");
        let limit = |depth| scratch.set_limit(SQLITE_LIMIT_PARSER_DEPTH, depth);
        let Ok(before) = limit(depth) else { return false };
        let tokens = Tokens::new(sql);
        let name = 2 + usize::from(tokens.is(1, "UNIQUE"));
        let (kind, rest) = (tokens.text(0..name), tokens.text(name..tokens.all().end));
        let parsed = scratch.prepare(&format!("{kind} IF NOT EXISTS {rest}"));
        limit(before).is_ok() && parsed.is_ok()
    };
    declared != rewritten
        && !is_shallow(rewritten, OLD_PARSER_DEPTH)
        && is_shallow(declared, SURELY_TOO_DEEP)
}

impl<'a> Readers<'a> {
    pub fn new(retyped: &'a Retyped, schemas: &'a [&'a Schema], scratch: &'a Connection) -> Self {
        Self { retyped, schemas, scratch, depth: Cell::new(0), views: RefCell::default() }
    }

    fn views(&self) -> impl Iterator<Item = &'a Object> {
        self.schemas.iter().flat_map(|it| &it.objects).filter(|it| it.kind == ObjectKind::View)
    }

    /// The tables that have a retyped column, and the views that may read them.
    pub fn involved(&self) -> HashSet<&'a str> {
        let tables = self.schemas[0].tables.iter().filter(|it| self.retyped.has_any(it));
        let mut found = Vec::from_iter(tables.map(|it| it.name.as_str()));
        let mut involved = HashSet::from_iter(found.iter().copied());
        while let Some(name) = found.pop() {
            let readers = self.views().filter(|view| mentions(&view.sql, name));
            found.extend(readers.map(|view| view.name.as_str()).filter(|it| involved.insert(*it)));
        }
        involved
    }

    /// A view or a trigger with its conversions, and with no `*` or name that needs looking up.
    pub fn restated(&self, object: &Object) -> Option<String> {
        let (tokens, catalog) = (Tokens::new(&object.sql), |name: &str| self.fields(name));
        let mut scope = Scope::new(&tokens, &catalog, &self.depth);
        if object.kind == ObjectKind::Trigger {
            return scope.trigger(&target(&object.sql), body_of_trigger(&tokens)?, self);
        }
        let query = scope.query(body_of_view(&tokens)?..tokens.all().end)?;
        Some(format!("{} {}", self.heading(object)?, query.as_table()))
    }

    /// The text to export. One that fails at the home too stays as it is.
    pub fn checked(&self, object: &Object) -> String {
        let is_sound = |sql: &String| {
            self.works(object, sql) && !gets_too_deep(self.scratch, &object.sql, sql)
        };
        match self.restated(object).filter(is_sound) {
            Some(sql) => sql,
            None if self.works(object, &object.sql) => {
                tracing::warn!(object.name, "{REFUSAL}");
                self.refusing(object).unwrap_or_else(|| object.sql.clone())
            }
            None => object.sql.clone(),
        }
    }

    fn refusing(&self, object: &Object) -> Option<String> {
        let why = literal(&format!("{} {REFUSAL}", object.name));
        let kept = format!("/* {} */", object.sql.replace("*/", "* /"));
        if object.kind == ObjectKind::Trigger {
            let tokens = Tokens::new(&object.sql);
            let heading = tokens.text(0..body_of_trigger(&tokens)?);
            return Some(format!("{heading} {kept} BEGIN SELECT RAISE(ABORT, {why}); END"));
        }
        let nulls = commas(self.declared(&object.name)?.iter().map(|_| "NULL"));
        Some(format!(
            "{} {kept} SELECT {nulls} WHERE json_extract('0', {why})",
            self.heading(object)?
        ))
    }

    /// Its columns keep their names.
    fn heading(&self, view: &Object) -> Option<String> {
        let names = commas(self.declared(&view.name)?.iter().map(|it| quote(&it.0)));
        Some(format!("CREATE VIEW {}({names}) AS", quote(&view.name)))
    }

    /// Whether SQLite takes this text for an object, and a statement that runs it.
    fn works(&self, object: &Object, sql: &str) -> bool {
        let (name, tokens) = (quote(&object.name), Tokens::new(&object.sql));
        let (kind, statement) = if object.kind == ObjectKind::View {
            ("VIEW", format!("SELECT * FROM {name}"))
        } else {
            let on = target(&object.sql);
            let event = tokens.all().find(|at| tokens.is_any(*at, &["INSERT", "UPDATE", "DELETE"]));
            let columns = self.filled(&on).unwrap_or_default();
            let assignments = commas(columns.iter().map(|it| format!("{} = NULL", quote(it))));
            let statement =
                match tokens.word(event.unwrap_or_default()).to_ascii_uppercase().as_str() {
                    "INSERT" => format!("INSERT INTO {} DEFAULT VALUES", quote(&on)),
                    "UPDATE" => format!("UPDATE {} SET {assignments}", quote(&on)),
                    _ => format!("DELETE FROM {}", quote(&on)),
                };
            ("TRIGGER", statement)
        };
        let replaced = self.scratch.execute_batch(&format!("BEGIN; DROP {kind} {name}; {sql}"));
        let works = replaced.is_ok() && self.scratch.prepare(&statement).is_ok();
        self.scratch.execute_batch("ROLLBACK").is_ok() && works
    }

    /// Each column's name and type, and what SQLite calls `hidden`.
    fn declared(&self, name: &str) -> Option<Vec<(String, String, u8)>> {
        let select = "SELECT name, type, hidden FROM temp.pragma_table_xinfo(?)";
        let mut select = self.scratch.prepare_cached(select).ok()?;
        let columns = select.query_map([name], |row| row.try_into()).ok()?;
        columns.collect::<Result<Vec<_>, _>>().ok().filter(|it| !it.is_empty())
    }

    pub fn fields(&self, name: &str) -> Option<Vec<Field>> {
        if let Some(view) = self.views().find(|it| it.name.eq_ignore_ascii_case(name)) {
            let known = self.views.borrow().get(&view.name).cloned();
            let fields = known.unwrap_or_else(|| self.of_view(view));
            self.views.borrow_mut().insert(view.name.clone(), fields.clone());
            return fields;
        }
        let table = self.schemas.iter().find_map(|schema| schema.table_named(name));
        let is_of_app = self.schemas[0].table_named(name).is_some();
        let tokens = Tokens::new(table.map_or("", |it| &it.sql));
        let definition = table.map(|_| TableDefinition::new(&tokens));
        let field = |(place, (name, declared, hidden)): (usize, (String, String, u8))| {
            let retyped = table.filter(|_| is_of_app).and_then(|table| {
                self.retyped.affinity(table, table.columns.iter().find(|it| it.name == name)?)
            });
            let plain = Affinity::of(&declared, definition.as_ref().is_some_and(|it| it.strict));
            let mut field = Field::new(name, retyped.map_or(Kind::Plain(plain), Kind::Retyped));
            let column = definition.as_ref().and_then(|it| it.columns.get(place));
            if let Some(clause) = column.and_then(|it| it.clause(ClauseKind::Collate)) {
                field.collation = tokens.name(clause.end - 1);
            }
            Field { is_hidden: hidden == 1, ..field }
        };
        let mut fields = Vec::from_iter(self.declared(name)?.into_iter().enumerate().map(field));
        if !table.is_some_and(|it| it.without_rowid) {
            let rowid = |name| Field {
                is_hidden: true,
                ..Field::new(name, Kind::Plain(Affinity::Numeric))
            };
            fields.extend(["rowid", "_rowid_", "oid"].map(rowid));
        }
        Some(fields)
    }

    fn of_view(&self, view: &Object) -> Option<Vec<Field>> {
        let names = self.declared(&view.name)?;
        let (tokens, catalog) = (Tokens::new(&view.sql), |name: &str| self.fields(name));
        let scope = Scope::new(&tokens, &catalog, &self.depth);
        let fields = scope.query(body_of_view(&tokens)?..tokens.all().end)?.fields();
        Some(fields.into_iter().zip(names).map(|(it, (name, ..))| Field { name, ..it }).collect())
    }
}

impl Written for Readers<'_> {
    fn filled(&self, table: &str) -> Option<Vec<String>> {
        Some(self.declared(table)?.into_iter().filter(|it| it.2 == 0).map(|it| it.0).collect())
    }

    fn edit_target(&self, table: &str, tokens: &Tokens, target: Span, edits: &mut Edits) {
        if let Some(table) = self.schemas[0].table_named(table) {
            self.retyped.convert_index(table, tokens, target, edits);
        }
    }
}

fn body_of_view(tokens: &Tokens) -> Option<usize> {
    tokens.level(tokens.all()).find(|at| tokens.is(*at, "AS")).map(|at| at + 1)
}

fn body_of_trigger(tokens: &Tokens) -> Option<usize> {
    let mut at = tokens.all().find(|at| tokens.is(*at, "ON"))? + 1;
    tokens.eat_name(&mut at);
    tokens.eat(&mut at, &["FOR", "EACH", "ROW"]);
    Some(at)
}
