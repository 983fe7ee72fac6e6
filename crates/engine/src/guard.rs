//! Decides what a client's SQL may do. It may use its own database, and leave nothing behind on
//! the connection for the next tenant.
//!
//! Pragmas are refused unless [`crate::pragmas`] lists them.

use crate::pragmas::{self, Handling};
use crate::remnants::Remnants;
use crate::stale_entries::SuspectUses;
use crate::syntax::Kind;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use tidewater_model::schema::SYNC_WRITERS;
use tidewater_model::{Code, Error};
use tidewater_schema::{Lens, Touch};

/// Virtual tables that tell of the connection, and so of its other tenants.
const SHARED_TABLES: [&str; 4] =
    ["sqlite_savepoints", "sqlite_stmt", "sqlite_dbpage", "pragma_data_version"];

const SIZES: [&str; 2] = ["page_count", "freelist_count"];

#[derive(Default)]
pub struct Guard {
    /// What the engine takes the client's statement for. `None` while it runs SQL of its own.
    watched: Cell<Option<Kind>>,
    refusal: RefCell<Option<Error>>,
    pragma: Cell<Option<Handling>>,
    saw_remnants: Cell<bool>,
    saw_match: Cell<bool>,
    saw_marks_changed: Cell<bool>,
    /// The FTS3 and FTS4 tables that were read.
    indexes_read: RefCell<BTreeSet<String>>,
    suspect_uses: RefCell<SuspectUses>,
    /// What SQLite has asked about, while that is wanted.
    touches: RefCell<Option<Vec<Touch>>>,
    pages_are_rebuilt: bool,
}

impl Guard {
    pub fn new(pages_are_rebuilt: bool) -> Self {
        Self { pages_are_rebuilt, ..Self::default() }
    }

    pub fn watching<T>(&self, kind: Kind, client_sql: impl FnOnce() -> T) -> T {
        self.watched.set(Some(kind));
        let result = tidewater_sqlite::declared::for_client(client_sql);
        self.watched.set(None);
        result
    }

    /// Gives the reason for the failure that SQLite is about to report.
    pub fn refuse(&self, error: Error) {
        self.refusal.borrow_mut().get_or_insert(error);
    }

    pub fn take_refusal(&self) -> Option<Error> {
        self.refusal.take()
    }

    /// What to do for the pragma that was prepared last.
    pub fn take_pragma(&self) -> Option<Handling> {
        self.pragma.take()
    }

    /// Whether any were read since the last call.
    pub fn take_remnants_read(&self) -> bool {
        self.saw_remnants.take()
    }

    /// Whether a statement since the last call would change phones' marks, or their table.
    pub fn take_marks_changed(&self) -> bool {
        self.saw_marks_changed.take()
    }

    pub fn start_noting(&self) {
        self.touches.replace(Some(Vec::new()));
    }

    pub fn take_touches(&self) -> Vec<Touch> {
        self.touches.take().unwrap_or_default()
    }

    /// The FTS3 and FTS4 tables that may have been searched since the last call.
    pub fn take_searched(&self) -> BTreeSet<String> {
        let read = self.indexes_read.take();
        if self.saw_match.take() { read } else { BTreeSet::new() }
    }

    /// Those since the last call.
    pub fn take_suspect_uses(&self) -> SuspectUses {
        self.suspect_uses.take()
    }

    pub fn authorize(
        &self,
        context: AuthContext<'_>,
        lens: Option<&Lens>,
        remnants: &Remnants,
    ) -> Authorization {
        if let Some(touches) = self.touches.borrow_mut().as_mut() {
            touches.extend(Touch::of(&context));
        }
        let Some(kind) = self.watched.get() else { return Authorization::Allow };
        lens.inspect(|lens| self.suspect_uses.borrow_mut().note(&context, lens));
        if let AuthAction::Read { table_name, column_name } = context.action {
            self.saw_remnants.update(|saw| saw || remnants.are_in(table_name, column_name));
            if remnants.has_segments(table_name) {
                self.indexes_read.borrow_mut().insert(table_name.to_owned());
            }
        }
        if let AuthAction::Update { table_name, .. }
        | AuthAction::Insert { table_name }
        | AuthAction::Delete { table_name }
        | AuthAction::CreateTable { table_name }
        | AuthAction::CreateVtable { table_name, .. }
        | AuthAction::CreateView { view_name: table_name }
        | AuthAction::DropTable { table_name }
        | AuthAction::AlterTable { table_name, .. }
        | AuthAction::CreateIndex { table_name, .. }
        | AuthAction::CreateTrigger { table_name, .. } = context.action
        {
            self.saw_marks_changed
                .update(|saw| saw || table_name.eq_ignore_ascii_case(SYNC_WRITERS));
        }
        if let AuthAction::Function { function_name: "match" } = context.action {
            self.saw_match.set(true);
        }
        self.judge(context, kind, lens).unwrap_or_else(|message| {
            self.refuse(Code::BadRequest.error(message));
            Authorization::Deny
        })
    }

    fn judge(
        &self,
        context: AuthContext<'_>,
        kind: Kind,
        lens: Option<&Lens>,
    ) -> Result<Authorization, String> {
        use AuthAction as A;
        let in_temp = context.database_name == Some("temp");
        match context.action {
            A::Pragma { pragma_name: name, .. }
                if self.pages_are_rebuilt
                    && SIZES.iter().any(|it| it.eq_ignore_ascii_case(name)) =>
            {
                Err(format!("the past keeps rows, not pages: ask the home for PRAGMA {name}"))
            }
            A::Pragma { pragma_name, pragma_value } => {
                let handling = pragmas::handling(pragma_name, pragma_value)?;
                self.pragma.set(Some(handling));
                // Most pragmas take effect as they are prepared, even if they never run.
                Ok(if handling.is_left_to_sqlite() {
                    Authorization::Allow
                } else {
                    Authorization::Ignore
                })
            }
            A::Attach { .. } | A::Detach { .. } => Err(NO_ATTACH.into()),
            A::Unknown { code, .. } if code != rusqlite::ffi::SQLITE_READ => Err(NO_ATTACH.into()),
            A::Function { function_name: name @ ("load_extension" | "fts3_tokenizer") } => {
                Err(format!("{name}() is not available: only built-in extensions can be used"))
            }
            // It writes from a `SELECT`, which may be sent twice, or under a read-only token.
            A::Function { function_name: "optimize" } => {
                Err("optimize() is not available: use INSERT INTO t(t) VALUES ('optimize')".into())
            }
            // FTS3 makes a table for these from within an `INSERT`, where no change of schema is due.
            A::CreateTable { .. } if !matches!(kind, Kind::Ddl | Kind::Explain) => {
                Err("an FTS3 table can't take 'merge=' or 'automerge=': use 'optimize', or FTS4"
                    .into())
            }
            A::Read { table_name, .. } | A::Insert { table_name }
                if SHARED_TABLES.iter().any(|name| name.eq_ignore_ascii_case(table_name)) =>
            {
                Err(format!("no such table: {table_name}"))
            }
            // Making any object starts with an insert into its schema's table.
            A::Insert { .. } | A::CreateVtable { .. } if in_temp => Err(NO_TEMP.into()),
            A::Analyze { .. } => Ok(Authorization::Ignore),
            A::AlterTable { table_name: name, .. }
            | A::CreateIndex { table_name: name, .. }
            | A::CreateTrigger { table_name: name, .. }
            | A::DropTable { table_name: name }
            | A::DropVtable { table_name: name, .. }
            | A::DropIndex { index_name: name, .. }
            | A::DropTrigger { trigger_name: name, .. }
            | A::DropView { view_name: name }
                if lens.is_some_and(|lens| lens.owns(name)) =>
            {
                Err(format!("{name} belongs to the app: change it by publishing a new version"))
            }
            _ => Ok(Authorization::Allow),
        }
    }
}

pub const KEEP_MARKS: &str = "tidewater_sync_writers keeps phones' writes from being applied twice, \
    so only sync may make, change or drop it: have your tool leave that table out";
pub const NO_ATTACH: &str =
    "SQL can reach only its own database: use `tidewater db export` for a copy in a file";
const NO_TEMP: &str = "temporary objects are not available, as connections are shared: \
                       use a WITH clause, or an ordinary table that you drop afterwards";
