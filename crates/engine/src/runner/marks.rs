//! Keeps clients' SQL from the table in which sync notes what it has applied.
//!
//! Only sync's own statements can be prepared with a write to it. A prepared statement serves later
//! requests too, so each run of those is checked for coming from a push.

use super::{Failure, Runner};
use crate::guard::KEEP_MARKS;
use crate::syntax::Kind;
use tidewater_model::Code;
use tidewater_model::schema::{MARKING, SYNC_WRITERS, creates_sync_table};
use tidewater_schema::sql::Tokens;

impl Runner<'_, '_> {
    /// For a statement that has just been prepared.
    pub(super) fn check_spares_marks(&self, kind: Kind, sql: &str) -> Result<(), Failure> {
        let changes = self.host.guard.take_marks_changed()
            || (kind == Kind::Ddl && self.parsing(sql, || alters_them(sql))?);
        let is_syncs = MARKING.contains(&sql) || creates_sync_table(sql);
        refuse_if(changes && !is_syncs && !self.connection.key.settings.loading)
    }

    pub(super) fn check_may_mark(&self, sql: &str) -> Result<(), Failure> {
        refuse_if(!self.rules.may_mark && MARKING.contains(&sql))
    }
}

/// SQLite's authorizer hears neither of a table's new name, nor of libSQL's `ALTER COLUMN`.
fn alters_them(sql: &str) -> bool {
    let tokens = Tokens::new(sql);
    let names_them = |mut at| {
        (tokens.eat(&mut at, &["RENAME", "TO"]) || tokens.eat(&mut at, &["ALTER", "TABLE"]))
            && tokens.eat_name(&mut at).eq_ignore_ascii_case(SYNC_WRITERS)
    };
    tokens.all().any(names_them)
}

fn refuse_if(is_refused: bool) -> Result<(), Failure> {
    if is_refused { Err(Code::BadRequest.error(KEEP_MARKS).into()) } else { Ok(()) }
}
