//! Runs a migration's DDL on an empty stock SQLite database, and notes the schema after each
//! statement. Statements that change rows are only compiled.

use super::Mistake;
use crate::describe::{Ids, follow};
use crate::names::{HIDDEN, INTERNAL};
use crate::sql::definition::{ClauseKind, ColumnDefinition, TableDefinition};
use crate::sql::tokens::Span;
use crate::sql::{Edits, Tokens, cause, quote};
use rusqlite::Connection;
use rusqlite::config::DbConfig;
use std::rc::Rc;
use std::time::{Duration, Instant};
use tidewater_model::Version;
use tidewater_model::schema::{ObjectKind, Schema};

/// For all that is run on one empty database.
const TIME_LIMIT: Duration = Duration::from_secs(10);
pub const BOUNDS: &str = "PRAGMA foreign_keys = OFF; PRAGMA max_page_count = 65536";

pub struct Event {
    pub line: u32,
    pub sql: String,
    pub kind: EventKind,
    pub after: Rc<Schema>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum EventKind {
    Shape,
    /// A virtual table's DDL, which only its module can carry out.
    VirtualTable,
    Rows {
        foreign_keys: bool,
    },
}

/// An empty database with this schema.
pub fn scratch(schema: &Schema) -> rusqlite::Result<Connection> {
    let connection = bounded()?;
    let tables = schema.tables.iter().filter(|table| !table.shadow).map(|table| &table.sql);
    for sql in tables.chain(schema.objects.iter().map(|object| &object.sql)) {
        connection.execute(sql, [])?;
    }
    Ok(connection)
}

/// A database in memory whose work ends, whatever it is asked.
pub fn bounded() -> rusqlite::Result<Connection> {
    let mut connection = Connection::open_in_memory()?;
    let mut deadline = None;
    let is_late = move || *deadline.get_or_insert(Instant::now() + TIME_LIMIT) < Instant::now();
    connection.progress_handler(1_000_000, Some(is_late))?;
    connection.execute_batch(BOUNDS)?;
    Ok(connection)
}

pub struct Script<'a> {
    connection: Connection,
    schema: Rc<Schema>,
    ids: &'a mut Ids,
    version: Version,
    events: Vec<Event>,
    line: u32,
    foreign_keys: bool,
    temporary: Vec<String>,
}

impl<'a> Script<'a> {
    pub fn run(
        sql: &str,
        before: &Schema,
        ids: &'a mut Ids,
        version: Version,
    ) -> Result<Vec<Event>, Mistake> {
        let mut script = Self {
            connection: bounded()?,
            schema: Rc::default(),
            ids,
            version,
            events: Vec::new(),
            line: 1,
            foreign_keys: true,
            temporary: Vec::new(),
        };
        script.load(before)?;
        let tokens = Tokens::new(sql);
        let mut counted = 0;
        for statement in tokens.statements() {
            let start = tokens.bytes(statement.clone()).start;
            script.line += newlines(&sql.as_bytes()[counted..start]);
            counted = start;
            script.statement(tokens.text(statement)).map_err(|mistake| Mistake {
                line: Some(script.line + mistake.line.map_or(0, |line| line - 1)),
                ..mistake
            })?;
        }
        for table in std::mem::take(&mut script.temporary) {
            script.ddl(&format!("DROP TABLE IF EXISTS {}", quote(&table)))?;
        }
        Ok(script.events)
    }

    fn load(&mut self, schema: &Schema) -> Result<(), Mistake> {
        self.connection = scratch(schema)?;
        self.schema =
            follow(&self.connection, schema, "", self.ids, self.version, &|_| true)?.into();
        Ok(())
    }

    fn note(&mut self, sql: &str, kind: EventKind) {
        self.events.push(Event {
            line: self.line,
            sql: sql.into(),
            kind,
            after: self.schema.clone(),
        });
    }

    fn statement(&mut self, sql: &str) -> Result<(), Mistake> {
        let tokens = Tokens::new(sql);
        let lower = sql.to_ascii_lowercase();
        if let Some(reserved) = [HIDDEN, INTERNAL].iter().find(|word| lower.contains(**word)) {
            return Err(Mistake::new(format!("{reserved} is reserved: choose another name")));
        }
        match tokens.word(0).to_ascii_uppercase().as_str() {
            "CREATE" => self.create(&tokens),
            "ALTER" if self.alter_column(&tokens)? => Ok(()),
            "ALTER" | "DROP" => self.ddl(sql),
            "PRAGMA" => self.pragma(&tokens),
            word @ ("ROLLBACK" | "ATTACH" | "DETACH" | "EXPLAIN") => Err(Mistake::new(format!(
                "a migration can't use {word}: it runs whole, on each database alone"
            ))),
            // An upgrade is one transaction already, and these change no row.
            "BEGIN" | "COMMIT" | "END" | "SAVEPOINT" | "RELEASE" | "VACUUM" | "ANALYZE"
            | "REINDEX" => Ok(self.connection.prepare(sql).map(drop)?),
            _ => self.rows(sql),
        }
    }

    fn rows(&mut self, sql: &str) -> Result<(), Mistake> {
        let statement = self.connection.prepare(sql)?;
        let (parameters, only_reads) = (statement.parameter_count(), statement.readonly());
        drop(statement);
        if parameters > 0 {
            return Err(Mistake::new("a migration has no parameters: write the value in"));
        }
        if let Some(name) = self.name_taken_for_text(sql)? {
            return Err(Mistake::new(format!(
                "no such column: {name}. SQLite would take it for text: leave a new column out of \
                 a copy, and put text in single quotes"
            )));
        }
        if !only_reads {
            self.note(sql, EventKind::Rows { foreign_keys: self.foreign_keys });
        }
        Ok(())
    }

    /// SQLite reads a double-quoted name that matches no column as a string. drizzle-kit selects a
    /// new column from the old table when it rebuilds one, which would store that name in every row.
    fn name_taken_for_text(&self, sql: &str) -> rusqlite::Result<Option<String>> {
        self.connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
        let complaint = self.connection.prepare(sql).err().map(|error| cause(&error));
        self.connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, true)?;
        let name = complaint.and_then(|it| Some(quote(it.split_once('"')?.1.rsplit_once('"')?.0)));
        // A trigger that the statement fires may have such strings, and can't be changed here.
        Ok(name.filter(|name| sql.contains(name)))
    }

    fn pragma(&mut self, tokens: &Tokens) -> Result<(), Mistake> {
        let mut at = 1;
        let name = tokens.eat_name(&mut at).to_ascii_lowercase();
        let value = tokens.name(at + 1).to_ascii_lowercase();
        let is_on = matches!(value.as_str(), "1" | "on" | "true" | "yes");
        match name.as_str() {
            "foreign_keys" if !value.is_empty() => self.foreign_keys = is_on,
            "legacy_alter_table" => {
                self.connection.pragma_update(None, "legacy_alter_table", is_on)?
            }
            "case_sensitive_like" | "recursive_triggers" | "ignore_check_constraints" if is_on => {
                return Err(Mistake::new(format!(
                    "a migration can't turn {name} on: write its statements so as not to need that"
                )));
            }
            "writable_schema" => {
                return Err(Mistake::new("a migration can't edit sqlite_schema: use ALTER TABLE"));
            }
            // The rest tune a connection or a file, which are the cluster's business.
            _ => {}
        }
        Ok(())
    }

    /// A temporary table is an ordinary one that is dropped at the end.
    fn create(&mut self, tokens: &Tokens) -> Result<(), Mistake> {
        let is_temporary = tokens.is_any(1, &["TEMP", "TEMPORARY"]);
        let mut at = 1 + usize::from(is_temporary);
        if !tokens.eat(&mut at, &["TABLE"]) {
            return self.ddl(tokens.sql);
        }
        tokens.eat(&mut at, &["IF", "NOT", "EXISTS"]);
        let name = tokens.eat_name(&mut at);
        let is_new = self.schema.table_named(&name).is_none();
        if is_temporary {
            self.ddl(&format!("CREATE {}", tokens.text(2..tokens.all().end)))?;
            self.temporary.extend(is_new.then(|| name.clone()));
        } else {
            self.ddl(tokens.sql)?;
        }
        if is_new && tokens.is(at, "AS") {
            let select = tokens.text(at + 1..tokens.all().end);
            self.connection.execute(&format!("DELETE FROM {}", quote(&name)), [])?;
            self.rows(&format!("INSERT INTO {} {select}", quote(&name)))?;
        }
        Ok(())
    }

    fn ddl(&mut self, sql: &str) -> Result<(), Mistake> {
        self.connection.prepare(sql)?.raw_query().next()?;
        if self.connection.prepare("SELECT 1 FROM temp.sqlite_schema")?.exists([])? {
            return Err(Mistake::new("only a table can be temporary here, as CREATE TEMP TABLE"));
        }
        let after = follow(&self.connection, &self.schema, sql, self.ids, self.version, &|_| true)?;
        let virtual_tables = |schema: &Schema| -> Vec<String> {
            let all =
                schema.objects.iter().filter(|object| object.kind == ObjectKind::VirtualTable);
            all.map(|object| object.sql.clone()).collect()
        };
        let is_virtual = virtual_tables(&after) != virtual_tables(&self.schema);
        self.schema = after.into();
        self.note(sql, if is_virtual { EventKind::VirtualTable } else { EventKind::Shape });
        Ok(())
    }

    /// Carries out libSQL's `ALTER TABLE t ALTER COLUMN c TO definition`, if that is what this is.
    fn alter_column(&mut self, tokens: &Tokens) -> Result<bool, Mistake> {
        let mut at = 2;
        let table = tokens.eat_name(&mut at);
        if !tokens.eat(&mut at, &["ALTER"]) {
            return Ok(false);
        }
        tokens.eat(&mut at, &["COLUMN"]);
        if !tokens.is(at + 1, "TO") {
            return Ok(false);
        }
        let (old_name, name, definition) =
            (tokens.name(at), tokens.name(at + 2), at + 2..tokens.all().end);
        if definition.is_empty() || tokens.list(definition.clone()).len() > 1 {
            return Err(Mistake::new(
                "TO takes one column's whole definition, such as: value INTEGER",
            ));
        }
        // This also has SQLite check that the table and the column are there.
        let (quoted, from, to) = (quote(&table), quote(&old_name), tokens.word(at + 2));
        let rename = format!("ALTER TABLE {quoted} RENAME COLUMN {from} TO {to}");
        self.ddl(&rename).map_err(Mistake::without_line)?;
        let mut schema = Schema::clone(&self.schema);
        let table =
            schema.tables.iter_mut().find(|t| t.name.eq_ignore_ascii_case(&table) && !t.shadow);
        let table = table.ok_or_else(|| Mistake::new("only an ordinary table can be altered"))?;
        let before = table.clone();
        let place =
            table.columns.iter().position(|column| column.name == name).expect("just renamed");
        table.sql = redefine(&before.sql, place, tokens, definition);
        self.connection = scratch(&schema).map_err(|error| Mistake::new(cause(&error)))?;
        let after = follow(&self.connection, &self.schema, "", self.ids, self.version, &|_| true)?;
        let generated = |table: &tidewater_model::schema::Table| table.columns[place].generated;
        if after.table(before.id).map(generated) != Some(generated(&before)) {
            return Err(Mistake::new(
                "a column can't become or stop being generated: add a new one",
            ));
        }
        self.schema = after.into();
        self.note(tokens.sql, EventKind::Shape);
        Ok(true)
    }
}

/// A `CREATE TABLE` with another definition for one column. As in libSQL, its keys stay.
fn redefine(sql: &str, place: usize, new_tokens: &Tokens, new: Span) -> String {
    let tokens = Tokens::new(sql);
    let old = &TableDefinition::new(&tokens).columns[place];
    let new = ColumnDefinition::new(new_tokens, new);
    let mut text = new_tokens.text(new.span.clone()).to_owned();
    for kind in [ClauseKind::PrimaryKey, ClauseKind::Unique] {
        if let (Some(clause), None) = (old.clause(kind), new.clause(kind)) {
            text = format!("{text} {}", tokens.text(clause));
        }
    }
    let mut edits = Edits::new(&tokens);
    edits.replace(old.span.clone(), text);
    edits.apply(tokens.all())
}

pub fn newlines(text: &[u8]) -> u32 {
    text.iter().filter(|byte| **byte == b'\n').count() as u32
}
