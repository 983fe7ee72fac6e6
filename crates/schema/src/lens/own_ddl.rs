//! The DDL that a client may send for its database's own objects.

use super::Lens;
use crate::sql::Tokens;
use crate::text::{self, Rename};
use crate::virtual_table::shadow_names;
use rusqlite::{Connection, OptionalExtension};
use tidewater_model::{Code, Result};

impl Lens {
    /// Whether this is DDL whose text will be stored. Refuses what would harm any version.
    pub(super) fn is_own_ddl(&self, sql: &str) -> Result<bool> {
        let tokens = Tokens::new(sql);
        let Some(ddl) = Ddl::read(&tokens) else { return Ok(false) };
        self.refuse_apps_name(&tokens, &ddl)?;
        // For these, SQLite makes a string of each double-quoted name in `sqlite_schema` that it
        // can't resolve. That has the newest names, and this connection has others.
        if ddl.edits_column && self.is_older() && !self.owns(&ddl.subject) {
            return Err(Code::BadRequest.error(format!(
                "the app has changed since schema version {}: rename or drop a column of {} as a \
                 client of the newest version",
                self.writer, ddl.subject
            )));
        }
        if ddl.is_filled {
            return Ok(false);
        }
        self.refuse_changed_names(&tokens).map(|()| true)
    }

    fn is_older(&self) -> bool {
        !self.is_newest && self.stored.as_ref().is_some_and(|stored| *stored != self.entries)
    }

    /// Gives the true cause, if SQLite has checked a newer version's object against this one's tables.
    pub fn explain_failed_rename(&self, sql: &str, message: &str) -> Result<()> {
        let object =
            message.strip_prefix("error in ").and_then(|it| it.split_once(' ')?.1.split_once(':'));
        let is_apps =
            object.is_some_and(|(name, _)| self.owns(name.trim_end_matches(" after rename")));
        match (is_apps && self.is_older()).then(|| Ddl::read(&Tokens::new(sql))).flatten() {
            Some(ddl) => Err(Code::BadRequest.error(format!(
                "the app has changed since schema version {}: rename {} as a client of the newest version",
                self.writer, ddl.subject
            ))),
            None => Ok(()),
        }
    }

    /// Refuses to add a column to an own table whose foreign keys have other names in this version.
    /// SQLite would put it in the stored text at a place that it has found in this version's.
    pub fn check_own_table(&self, connection: &Connection, sql: &str) -> Result<()> {
        let Some(stored) = &self.stored else { return Ok(()) };
        let Some(ddl) =
            Ddl::read(&Tokens::new(sql)).filter(|it| it.adds && !self.owns(&it.subject))
        else {
            return Ok(());
        };
        let select =
            "SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";
        let text = connection.query_row(select, [&ddl.subject], |row| row.get::<_, String>(0));
        let text = text.optional().map_err(|error| Code::Unavailable.error(error.to_string()))?;
        let tokens = Tokens::new(text.as_deref().unwrap_or_default());
        let refers = |it: &Rename, at: usize| {
            tokens.follows(at, &["REFERENCES"])
                && tokens.names(at, &it.table)
                && (!it.is_column || tokens.inside(at + 1).any(|at| tokens.names(at, &it.from)))
        };
        match text::renames(stored, &self.entries).iter().any(|it| tokens.all().any(|at| refers(it, at))) {
            true => Err(Code::BadRequest.error(format!(
                "{} refers to names that have changed since schema version {}: alter it as a client \
                 of the newest version",
                ddl.subject, self.writer
            ))),
            false => Ok(()),
        }
    }

    /// A name is the app's if any live version has it. If this one has, SQLite sees that it exists.
    fn refuse_apps_name(&self, tokens: &Tokens, ddl: &Ddl) -> Result<()> {
        let Some(name) = ddl.new_name.as_ref().filter(|it| !self.has_among(ddl.is_trigger, it))
        else {
            return Ok(());
        };
        let module =
            tokens.all().find(|at| tokens.is(1, "VIRTUAL") && tokens.follows(*at, &["USING"]));
        let shadows = module.map(|at| shadow_names(name, &tokens.name(at))).unwrap_or_default();
        [name].into_iter().chain(&shadows).find(|it| self.owns(it)).map_or(Ok(()), |name| {
            Err(Code::BadRequest.error(format!(
                "{name} is a name that a live version of the app has: choose another"
            )))
        })
    }

    /// Refuses DDL that would store a name which has since changed.
    fn refuse_changed_names(&self, tokens: &Tokens) -> Result<()> {
        let is_used = |name: &str| tokens.all().any(|at| tokens.names(at, name));
        let mut renamed =
            self.stored.iter().flat_map(|stored| text::renames(&self.entries, stored));
        // The object's own name is left for SQLite to judge, which may find that it exists.
        let is_target = |name: &str| {
            (2..6).any(|at| tokens.follows(at, &["TABLE", "EXISTS"]) && tokens.names(at, name))
        };
        match renamed.find(|it| is_used(&it.table) && is_used(&it.from) && !is_target(&it.table)) {
            Some(renamed) => Err(Code::BadRequest.error(format!(
                "{} has changed since schema version {}: send DDL that names it as a client of \
                 the newest version",
                renamed.from, self.writer
            ))),
            None => Ok(()),
        }
    }
}

/// A `CREATE` or an `ALTER`.
#[derive(Default)]
struct Ddl {
    subject: String,
    /// The name that it gives an object.
    new_name: Option<String>,
    is_trigger: bool,
    /// Whether it is `CREATE TABLE … AS`, whose query runs once and isn't stored.
    is_filled: bool,
    /// Whether it renames or drops a column.
    edits_column: bool,
    adds: bool,
}

impl Ddl {
    fn read(tokens: &Tokens) -> Option<Self> {
        tokens.is_any(0, &["CREATE", "ALTER"]).then_some(())?;
        let kind = (1..4).find(|at| tokens.is_any(*at, &["TABLE", "INDEX", "VIEW", "TRIGGER"]))?;
        let mut at = kind + 1;
        tokens.eat(&mut at, &["IF", "NOT", "EXISTS"]);
        let mut ddl = Self { subject: tokens.eat_name(&mut at), ..Self::default() };
        if tokens.is(0, "CREATE") {
            ddl.new_name = Some(ddl.subject.clone());
            ddl.is_trigger = tokens.is(kind, "TRIGGER");
            ddl.is_filled = tokens.is(kind, "TABLE") && tokens.is(at, "AS");
        } else if tokens.eat(&mut at, &["RENAME", "TO"]) {
            ddl.new_name = Some(tokens.name(at));
        } else {
            ddl.adds = tokens.is(at, "ADD");
            ddl.edits_column =
                tokens.is_any(at, &["RENAME", "DROP"]) && !tokens.is(at + 1, "CONSTRAINT");
        }
        Some(ddl)
    }
}
