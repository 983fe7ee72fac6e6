//! Refuses searches of a full-text index that is [in doubt](index_doubts), until it is rebuilt or
//! vouched for. Likewise for one that has [stale entries](stale_entries).

use super::{Failure, Runner};
use crate::connection::Statement;
use crate::{stale_entries, syntax};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_DEFENSIVE;
use std::collections::BTreeSet;
use tidewater_model::sql::{self, Rows};
use tidewater_schema::index_doubts;
use tidewater_schema::sql::{Tokens, quote};

/// What a statement does with indexes that may be in doubt.
#[derive(Default)]
pub struct IndexUse {
    searches: Vec<String>,
    /// The command `'trust'` is ours alone, so SQLite never runs it.
    pub(super) trusts: Option<String>,
    /// One that it searches, and that may have stale entries.
    pub(super) suspect: Option<String>,
}

impl Runner<'_, '_> {
    /// `searched` are the tables that a statement with `MATCH` reads.
    pub(super) fn index_use(
        &self,
        sql: &str,
        inserts: bool,
        searched: BTreeSet<String>,
    ) -> IndexUse {
        let handle = &self.connection.handle;
        let has = |table: String| handle.table_exists(Some("main"), table.as_str()) == Ok(true);
        let is_index = |name: &String| {
            has(tidewater_schema::segments_of(name)) && has(index_doubts::table_of(name))
        };
        IndexUse {
            searches: searched.into_iter().filter(is_index).collect(),
            trusts: inserts.then(|| trusted(sql)).flatten().filter(is_index),
            suspect: None,
        }
    }

    pub(super) fn refuse_doubted_search(&self, statement: &Statement) -> Result<(), Failure> {
        if let Some(index) = &statement.index_use.suspect
            && self.host.draft.borrow().header.has_stale_entries
        {
            return Err(syntax::error("SQLITE_CORRUPT", stale_entries::refusal(index)).into());
        }
        for name in &statement.index_use.searches {
            if self.connection.handle.prepare_cached(&index_doubts::finding(name))?.exists([])? {
                let message = format!(
                    "Tidewater 0.1.0 or 0.2.0 may have damaged {name}, which doesn't match any content, \
                     so its searches could miss rows: run `tidewater db reindex --from-content`, or if \
                     it is right as it is, INSERT INTO {0}({0}) VALUES ('trust')",
                    quote(name)
                );
                return Err(syntax::error("SQLITE_CORRUPT", message).into());
            }
        }
        Ok(())
    }

    pub(super) fn trust_suspect_indexes(&mut self) -> Result<(), Failure> {
        if !self.is_autocommit() {
            let message = format!("send PRAGMA {} outside a transaction", stale_entries::TRUST);
            return Err(syntax::error(crate::codes::OTHER, message).into());
        }
        self.admit_write(syntax::Kind::Pragma)?;
        stale_entries::trust(&mut self.host.draft.borrow_mut().header);
        Ok(())
    }

    pub(super) fn trust_index(&mut self, name: &str) -> Result<Rows, Failure> {
        if !self.is_autocommit() {
            let message = "send 'trust' outside a transaction";
            return Err(syntax::error(crate::codes::OTHER, message).into());
        }
        // Clients may not write to the tables behind an index.
        let was_defensive = self.connection.handle.db_config(SQLITE_DBCONFIG_DEFENSIVE)?;
        self.connection.tainted = true;
        self.connection.handle.set_db_config(SQLITE_DBCONFIG_DEFENSIVE, false)?;
        let ending = sql::Statement::new(index_doubts::ending(name), Vec::new());
        let ended = self.plan_and_run(&ending);
        self.connection.handle.set_db_config(SQLITE_DBCONFIG_DEFENSIVE, was_defensive)?;
        ended
    }
}

/// Reads `INSERT INTO t(t) VALUES ('trust')`.
fn trusted(sql: &str) -> Option<String> {
    let (tokens, mut at) = (Tokens::new(Tokens::starts(sql, 14).next()?), 0);
    tokens.eat(&mut at, &["INSERT", "INTO"]).then_some(())?;
    let table = tokens.eat_name(&mut at);
    (tokens.is(at, "(") && tokens.names(at + 1, &table)).then_some(())?;
    at += 2;
    (tokens.eat(&mut at, &[")", "VALUES", "("]) && at + 2 == tokens.all().end).then_some(())?;
    tokens.is(at, "'trust'").then_some(table)
}
