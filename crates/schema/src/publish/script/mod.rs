//! Runs a migration's DDL on an empty SQLite database, and notes the schema after each statement.
//! Statements that use rows are only compiled.

mod alter_column;

use super::session::TransactionState;
use super::{Mistake, rows, shadows, temporary};
use crate::describe::{Ids, follow};
use crate::names::{HIDDEN, INTERNAL};
use crate::plan::{StatementSettings, TransactionEnd};
use crate::sql::{Tokens, mentions, quote, rowid_name, target};
use crate::virtual_table::VirtualTable;
use rusqlite::Connection;
use rusqlite::config::DbConfig::{SQLITE_DBCONFIG_ENABLE_FKEY, SQLITE_DBCONFIG_LEGACY_ALTER_TABLE};
use std::collections::HashSet;
use std::rc::Rc;
use std::time::{Duration, Instant};
use tidewater_model::schema::{ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, TableId, Version};

/// For all that is run on one empty database.
const TIME_LIMIT: Duration = Duration::from_secs(10);
const MOST_BYTES: u32 = 256 << 20;

pub struct ScriptEvent {
    pub line: u32,
    pub sql: String,
    pub kind: ScriptEventKind,
    /// A run of statements shares the schema after the last, if what that creates can make no
    /// difference to the ones before.
    pub after: Rc<Schema>,
    pub foreign_keys: bool,
    /// What ends the transaction, or the deferral, that it ran in, if nothing else comes first.
    pub ending: TransactionEnd,
    /// The column that an `ALTER COLUMN` names.
    pub altered: Option<(TableId, ColumnId)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum ScriptEventKind {
    Shape {
        /// Whether rows are tested against a foreign key that it adds.
        checks_keys: bool,
    },
    /// A virtual table's DDL, which only its module can carry out.
    VirtualTable,
    Rows {
        settings: StatementSettings,
        /// Whether it inserts a row even if every table is empty.
        from_nothing: bool,
    },
}

impl ScriptEvent {
    pub fn uses_rows(&self) -> bool {
        matches!(self.kind, ScriptEventKind::Rows { .. })
    }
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
    bound(&connection).map(|()| connection)
}

/// Makes the settings that go with a connection's file.
pub fn bound(connection: &Connection) -> rusqlite::Result<()> {
    let pages =
        MOST_BYTES / connection.query_row("PRAGMA page_size", [], |it| it.get::<_, u32>(0))?;
    connection.execute_batch(&format!("PRAGMA foreign_keys = OFF; PRAGMA max_page_count = {pages}"))
}

pub struct Script<'a> {
    connection: Connection,
    session: TransactionState,
    schema: Rc<Schema>,
    ids: &'a mut Ids,
    version: Version,
    events: Vec<ScriptEvent>,
    /// So many events at the end have run, and `schema` has yet to follow them.
    unfollowed: usize,
    /// If one of those uses rows: the tables made since the last that does, in lower case.
    untouched: Option<HashSet<String>>,
    line: u32,
    foreign_keys: bool,
    temporary: Vec<(String, String)>,
    /// The temporary tables that are made as ordinary ones, and dropped at the end.
    carriers: Vec<TableId>,
}

impl<'a> Script<'a> {
    pub fn run(
        sql: &str,
        before: &Schema,
        ids: &'a mut Ids,
        version: Version,
    ) -> Result<Vec<ScriptEvent>, Mistake> {
        let connection = scratch(before)?;
        let mut script = Self {
            schema: follow(&connection, before, "", ids, version, &|_| true)?.into(),
            connection,
            session: TransactionState::new()?,
            ids,
            version,
            events: Vec::new(),
            unfollowed: 0,
            untouched: None,
            line: 1,
            foreign_keys: true,
            temporary: Vec::new(),
            carriers: Vec::new(),
        };
        let tokens = Tokens::new(sql);
        let (statements, mut counted) = (tokens.statements(), 0);
        for (place, statement) in statements.iter().enumerate() {
            let start = tokens.bytes(statement.clone()).start;
            script.line += newlines(&sql.as_bytes()[counted..start]);
            counted = start;
            let carries =
                |name: &str| temporary::carries_rows(name, &tokens, &statements[place + 1..]);
            script.statement(tokens.text(statement.clone()), &carries).map_err(|mistake| {
                Mistake {
                    line: Some(script.line + mistake.line.map_or(0, |line| line - 1)),
                    ..mistake
                }
            })?;
        }
        script.catch_up()?;
        for table in script.carrier_names() {
            script.ddl(&format!("DROP TABLE main.{}", quote(&table)))?;
        }
        script.end_steps(TransactionEnd::Commit);
        script.check_rowids(before)?;
        Ok(script.events)
    }

    fn carrier_names(&self) -> Vec<String> {
        self.carriers.iter().filter_map(|id| Some(self.schema.table(*id)?.name.clone())).collect()
    }

    fn note(&mut self, sql: &str, kind: ScriptEventKind) {
        self.events.push(ScriptEvent {
            line: self.line,
            sql: sql.into(),
            kind,
            after: self.schema.clone(),
            foreign_keys: self.foreign_keys,
            ending: TransactionEnd::Open,
            altered: None,
        });
    }

    fn follow(&mut self, ddl: &str) -> Result<Schema, Mistake> {
        let after = follow(&self.connection, &self.schema, ddl, self.ids, self.version, &|_| true)?;
        temporary::check(&self.temporary, &after)?;
        Ok(after)
    }

    /// Following takes time for every table, so it isn't done for each of a run of `CREATE`s.
    fn catch_up(&mut self) -> Result<(), Mistake> {
        self.untouched = None;
        if self.unfollowed > 0 {
            self.schema = self.follow("")?.into();
            let events = self.events.iter_mut().rev().take(std::mem::take(&mut self.unfollowed));
            events.for_each(|event| event.after = self.schema.clone());
        }
        Ok(())
    }

    /// History knows a row by its rowid, so each version must have a name for that.
    fn check_rowids(&self, before: &Schema) -> Result<(), Mistake> {
        let hides_rowid = |table: &&Table| {
            !table.without_rowid && rowid_name(table.columns.iter().map(|c| &*c.name)).is_none()
        };
        let was_so = |table: &Table| before.table(table.id).filter(hides_rowid).is_some();
        for sharing in self.events.chunk_by(|a, b| Rc::ptr_eq(&a.after, &b.after)) {
            let tables = &sharing[0].after.tables;
            if let Some(table) = tables.iter().filter(hides_rowid).find(|table| !was_so(table)) {
                let cause = format!(
                    "the columns of {} hide its rowid, by which its past is read: rename one of \
                     rowid, _rowid_ and oid",
                    table.name
                );
                let blamed = sharing.iter().find(|event| mentions(&event.sql, &table.name));
                return Err(Mistake { line: blamed.map(|event| event.line), cause });
            }
        }
        Ok(())
    }

    /// `carries` says whether a temporary table of some name would hold a rebuilt table's rows.
    fn statement(&mut self, sql: &str, carries: &dyn Fn(&str) -> bool) -> Result<(), Mistake> {
        let lower = sql.to_ascii_lowercase();
        if let Some(reserved) = [HIDDEN, INTERNAL].iter().find(|word| lower.contains(**word)) {
            return Err(Mistake::new(format!("{reserved} is reserved: choose another name")));
        }
        let sql = &temporary::in_main(&Tokens::new(sql), &self.carrier_names());
        let tokens = Tokens::new(sql);
        let verb = tokens.word(0).to_ascii_uppercase();
        if verb == "DROP" && self.drops_nothing(&tokens)? {
            self.connection.execute(sql, [])?;
            return Ok(self.session.pass_statement()?);
        }
        // Only rows that are spelled out are sure to owe nothing to the rest of the schema.
        let selects = tokens.all().any(|at| tokens.is_any(at, &["FROM", "IN"]));
        if verb != "CREATE" && (verb != "INSERT" || selects) {
            self.catch_up()?;
        }
        match verb.as_str() {
            "CREATE" => self.create(&tokens, carries)?,
            "ALTER" if self.alter_column(&tokens)? => {}
            "ALTER" | "DROP" => self.ddl(sql)?,
            "PRAGMA" => {
                self.session.pragma(&tokens).map(|it| self.end_steps(it))?;
                self.foreign_keys = self.session.is_on("foreign_keys")?;
                return Ok(());
            }
            "BEGIN" | "COMMIT" | "END" | "SAVEPOINT" | "RELEASE" => {
                return Ok(self.session.control(sql).map(|it| self.end_steps(it))?);
            }
            "ROLLBACK" | "ATTACH" | "DETACH" | "EXPLAIN" => {
                return Err(Mistake::new(format!(
                    "a migration can't use {verb}: it runs whole, on each database alone"
                )));
            }
            // These change no row.
            "VACUUM" | "ANALYZE" | "REINDEX" => drop(self.connection.prepare(sql)?),
            _ => self.rows(sql, true)?,
        }
        self.end_steps(self.session.ending());
        Ok(self.session.pass_statement()?)
    }

    fn drops_nothing(&self, tokens: &Tokens) -> rusqlite::Result<bool> {
        let find = "SELECT 1 FROM main.sqlite_schema WHERE name = ?1 COLLATE NOCASE \
                    UNION ALL SELECT 1 FROM temp.sqlite_schema WHERE name = ?1 COLLATE NOCASE";
        let name = tokens.name(tokens.all().end - 1);
        Ok(!self.connection.prepare_cached(find)?.exists([name])?)
    }

    fn end_steps(&mut self, ending: TransactionEnd) {
        if let Some(last) = self.events.last_mut().filter(|it| it.ending == TransactionEnd::Open) {
            last.ending = ending;
        }
    }

    fn rows(&mut self, sql: &str, counts: bool) -> Result<(), Mistake> {
        let (tokens, writes) = (Tokens::new(sql), rows::check(&self.connection, sql)?);
        // A query is there to fail, if the rows are wrong. One that reads none can do so at once.
        if !writes && !tokens.all().any(|at| tokens.is_any(at, &["FROM", "IN"])) {
            return Ok(self.connection.prepare(sql)?.exists([]).map(drop)?);
        }
        let settings =
            StatementSettings { is_counted: counts && writes, ..self.session.settings()? };
        let from_nothing = rows::inserts_from_nothing(&self.connection, &tokens);
        let transfer = self.as_set(|it| rows::transfer(&it.connection, &it.schema, &tokens))?;
        let sql = transfer.as_deref().filter(|_| counts).unwrap_or(sql);
        self.note(sql, ScriptEventKind::Rows { settings, from_nothing });
        if self.unfollowed > 0 {
            (self.unfollowed, self.untouched) = (self.unfollowed + 1, Some(HashSet::new()));
        }
        Ok(())
    }

    /// Foreign keys are otherwise off here, as one whose parent is gone constrains nothing.
    fn as_set<T>(&self, work: impl FnOnce(&Self) -> T) -> rusqlite::Result<T> {
        let set = |option, on| self.connection.set_db_config(option, on);
        set(SQLITE_DBCONFIG_LEGACY_ALTER_TABLE, self.session.is_on("legacy_alter_table")?)?;
        set(SQLITE_DBCONFIG_ENABLE_FKEY, self.foreign_keys)?;
        let result = work(self);
        set(SQLITE_DBCONFIG_ENABLE_FKEY, false).map(|_| result)
    }

    fn create(&mut self, tokens: &Tokens, carries: &dyn Fn(&str) -> bool) -> Result<(), Mistake> {
        let says_temporary = tokens.is_any(1, &["TEMP", "TEMPORARY"]);
        let mut at = 1 + usize::from(says_temporary);
        let is_table = tokens.eat(&mut at, &["TABLE"]);
        tokens.eat(&mut at, &["IF", "NOT", "EXISTS"]);
        let is_temporary = says_temporary || (tokens.names(at, "temp") && tokens.is(at + 1, "."));
        let name = tokens.eat_name(&mut at);
        let is_filled = is_table && tokens.is(at, "AS");
        if let Some(owner) = VirtualTable::claiming(&self.schema, &name).filter(|_| is_table)
            && !self.connection.table_exists(None, &*name)?
            && !is_temporary
        {
            return Err(Mistake::new(shadows::cause(&name, owner.name)));
        }
        if !is_temporary && !is_filled && !tokens.is(1, "VIRTUAL") {
            if let Some(untouched) = &mut self.untouched {
                if is_table && !self.connection.table_exists(None, &*name)? {
                    untouched.insert(name.to_ascii_lowercase());
                } else if !tokens.is(1, "VIEW")
                    && !untouched.contains(&target(tokens.sql).to_ascii_lowercase())
                {
                    self.catch_up()?;
                }
            }
            if !self.execute(tokens.sql)? {
                self.note(tokens.sql, ScriptEventKind::Shape { checks_keys: false });
                self.unfollowed += 1;
            }
            return Ok(());
        }
        self.catch_up()?;
        let is_taken = self.connection.table_exists(None, &*name)?;
        if is_table && is_temporary && !is_taken && carries(&name) {
            self.ddl(&format!("CREATE TABLE {}", tokens.text(at - 1..tokens.all().end)))?;
            self.carriers.extend(self.schema.table_named(&name).map(|table| table.id));
        } else if !(is_temporary && is_taken && self.carrier_names().contains(&name)) {
            self.ddl(tokens.sql)?;
        }
        if is_filled && !is_taken {
            // Its columns are to have the types that they got here.
            if let Some((_, sql)) = self.temporary.iter().find(|(made, _)| *made == name) {
                self.events.last_mut().expect("just noted").sql = temporary::making(sql);
            }
            let select = tokens.text(at + 1..tokens.all().end);
            self.connection.execute(&format!("DELETE FROM {}", quote(&name)), [])?;
            self.rows(&format!("INSERT INTO {} {select}", quote(&name)), false)?;
        }
        Ok(())
    }

    /// Runs DDL. If that was on a temporary table it becomes a step, and the result is true.
    fn execute(&mut self, sql: &str) -> Result<bool, Mistake> {
        let run = |it: &Self| it.connection.prepare(sql)?.raw_query().next().map(drop);
        match Tokens::new(sql).is(0, "ALTER") {
            true => self.as_set(run)??,
            false => run(self)?,
        }
        let temporary = temporary::definitions(&self.connection)?;
        if temporary == self.temporary {
            return Ok(false);
        }
        self.catch_up()?;
        temporary::check(&temporary, &self.schema)?;
        self.temporary = temporary;
        self.note(
            sql,
            ScriptEventKind::Rows { settings: self.session.settings()?, from_nothing: false },
        );
        Ok(true)
    }

    fn ddl(&mut self, sql: &str) -> Result<(), Mistake> {
        if self.execute(sql)? {
            return Ok(());
        }
        let after = self.follow(sql)?;
        let virtual_tables = |schema: &Schema| -> Vec<String> {
            let all =
                schema.objects.iter().filter(|object| object.kind == ObjectKind::VirtualTable);
            all.map(|object| object.sql.clone()).collect()
        };
        let is_virtual = virtual_tables(&after) != virtual_tables(&self.schema);
        self.schema = after.into();
        // With foreign keys on, SQLite refuses an added one that has a default. Here it is tested.
        let tokens = Tokens::new(sql);
        let says = |word| tokens.all().any(|at| tokens.is(at, word));
        let checks_keys =
            tokens.is(0, "ALTER") && says("REFERENCES") && (self.foreign_keys || !says("DEFAULT"));
        let shape = ScriptEventKind::Shape { checks_keys };
        self.note(sql, if is_virtual { ScriptEventKind::VirtualTable } else { shape });
        Ok(())
    }
}

pub fn newlines(text: &[u8]) -> u32 {
    text.iter().filter(|byte| **byte == b'\n').count() as u32
}
