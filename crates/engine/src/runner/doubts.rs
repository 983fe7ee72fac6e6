//! Refuses searches of a full-text index that an [examination](crate::examination) could neither
//! clear nor condemn, until it is rebuilt or vouched for. The mark is in the header, so the index itself
//! stays as it is.

use super::{Failure, Runner};
use crate::connection::Statement;
use crate::syntax::{self, Kind};
use std::collections::BTreeSet;
use tidewater_model::TableId;
use tidewater_model::sql::SqlError;
use tidewater_schema::segments_of;
use tidewater_schema::sql::{Tokens, quote};

/// What a statement does with the FTS3 and FTS4 indexes.
#[derive(Default)]
pub struct IndexUse {
    searches: Vec<(TableId, String)>,
    command: Option<(TableId, Command)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Command {
    Rebuild,
    /// Ours alone, so SQLite never runs it.
    Trust,
}

impl Runner<'_, '_> {
    /// `searched` are the tables that a statement with `MATCH` reads.
    pub(super) fn index_use(
        &self,
        sql: &str,
        inserts: bool,
        searched: BTreeSet<String>,
    ) -> IndexUse {
        let (shape, capture) = (self.shape(), self.host.capture.borrow());
        let id = |name: &str| shape.table_id(&segments_of(name), capture.lens.as_deref());
        let command = inserts.then(|| command(sql)).flatten();
        IndexUse {
            searches: searched.into_iter().filter_map(|name| Some((id(&name)?, name))).collect(),
            command: command.and_then(|(name, command)| Some((id(&name)?, command))),
        }
    }

    pub(super) fn refuse_doubted_search(&self, statement: &Statement) -> Result<(), SqlError> {
        let doubted = &self.host.draft.borrow().header.doubted_indexes;
        let searched = statement.index_use.searches.iter().find(|(id, _)| doubted.contains(id));
        searched.map_or(Ok(()), |(_, name)| {
            let message = format!(
                "Tidewater 0.1.0 or 0.2.0 may have damaged {name}, which doesn't match any content, so \
                 its searches could miss rows: run `tidewater db reindex --from-content`, or if it is \
                 right as it is, INSERT INTO {0}({0}) VALUES ('trust')",
                quote(name)
            );
            Err(syntax::error("SQLITE_CORRUPT", message))
        })
    }

    /// Carries the statement out if it vouches for an index, and says whether it did.
    pub(super) fn trust_index(&self, statement: &Statement) -> Result<bool, Failure> {
        if !matches!(statement.index_use.command, Some((_, Command::Trust))) {
            return Ok(false);
        }
        self.admit_write(Kind::Rows)?;
        if !self.is_autocommit() {
            let message = "'trust' can't be rolled back: send it outside a transaction";
            return Err(syntax::error(crate::codes::OTHER, message).into());
        }
        self.end_doubt(statement);
        Ok(true)
    }

    /// Comes once the statement has been committed by itself.
    pub(super) fn end_doubt(&self, statement: &Statement) {
        if let Some((index, _)) = statement.index_use.command {
            self.host.draft.borrow_mut().header.doubted_indexes.retain(|id| *id != index);
        }
    }
}

/// Reads `INSERT INTO t(t) VALUES ('command')`.
fn command(sql: &str) -> Option<(String, Command)> {
    let (tokens, mut at) = (Tokens::new(Tokens::starts(sql, 14).next()?), 0);
    tokens.eat(&mut at, &["INSERT", "INTO"]).then_some(())?;
    let table = tokens.eat_name(&mut at);
    (tokens.is(at, "(") && tokens.names(at + 1, &table)).then_some(())?;
    at += 2;
    (tokens.eat(&mut at, &[")", "VALUES", "("]) && at + 2 == tokens.all().end).then_some(())?;
    let commands = [("'rebuild'", Command::Rebuild), ("'trust'", Command::Trust)];
    commands.into_iter().find(|(word, _)| tokens.is(at, word)).map(|(_, it)| (table, it))
}
