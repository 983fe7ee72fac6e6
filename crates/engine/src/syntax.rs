//! Sorts statements by what the engine must do around them. SQLite judges everything else.

use crate::codes;
use crate::guard::NO_ATTACH;
use tidewater_model::Code;
use tidewater_model::sql::SqlError;
use tidewater_schema::sql::Tokens;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// `SELECT`, `INSERT`, `UPDATE` and `DELETE`.
    Rows,
    Ddl,
    Begin {
        read_only: bool,
    },
    Savepoint,
    /// `COMMIT`, `ROLLBACK` and `RELEASE`.
    Finish,
    Pragma,
    Explain,
    Vacuum,
    Reindex,
    Analyze,
}

/// The kind of the one statement in `sql`, and the text to run for it.
pub fn classify(sql: &str) -> Result<(Kind, &str), SqlError> {
    let tokens = Tokens::new(sql);
    let span = match tokens.statements().as_slice() {
        [only] => only.clone(),
        [] => return Err(no_statement()),
        _ => return Err(many_statements()),
    };
    // SQLite would take it for the end, and run what comes before.
    if sql.contains('\0') {
        let message = "the SQL holds a NUL character: take it out, or pass the text as an argument";
        return Err(error(codes::UNPARSED, message));
    }
    let sql = &sql[tokens.bytes(span.clone()).start..];
    let has = |word| span.clone().any(|at| tokens.is(at, word));
    let kind = match tokens.word(span.start).to_ascii_uppercase().as_str() {
        "CREATE" | "DROP" | "ALTER" => Kind::Ddl,
        "BEGIN" => {
            // An open transaction has its database to itself, so all modes come to the same.
            const MODES: &[&str] =
                &["TRANSACTION", "DEFERRED", "IMMEDIATE", "EXCLUSIVE", "CONCURRENT", "READONLY"];
            let known = span.clone().skip(1).all(|at| tokens.is_any(at, MODES));
            let kind = Kind::Begin { read_only: has("READONLY") };
            return Ok((kind, if known { "BEGIN" } else { sql }));
        }
        "SAVEPOINT" => Kind::Savepoint,
        "COMMIT" | "END" | "ROLLBACK" | "RELEASE" => Kind::Finish,
        // It counts every tenant's requests. The guard can't refuse it, as FTS5 sends it too.
        "PRAGMA" if tokens.eat_name(&mut (span.start + 1)).eq_ignore_ascii_case("data_version") => {
            let message = "PRAGMA data_version is not available here: read Tidewater-Position";
            return Err(Code::BadRequest.error(message).into());
        }
        "PRAGMA" => Kind::Pragma,
        "EXPLAIN" => Kind::Explain,
        "VACUUM" if has("INTO") => return Err(Code::BadRequest.error(NO_ATTACH).into()),
        // This gives back free pages too, and never renumbers rows.
        "VACUUM" => return Ok((Kind::Vacuum, "PRAGMA incremental_vacuum")),
        // The engine gathers statistics itself, and this does nothing.
        "ANALYZE" => return Ok((Kind::Analyze, "PRAGMA optimize")),
        "REINDEX" => Kind::Reindex,
        _ => Kind::Rows,
    };
    Ok((kind, sql))
}

#[derive(Clone, Copy)]
pub enum Ending {
    Commit,
    Rollback,
}

/// How `sql` asks to end the whole transaction, if it does.
pub fn ending(sql: &str) -> Option<Ending> {
    let tokens = Tokens::new(sql);
    let [mut span] = tokens.statements().try_into().ok()?;
    match tokens.word(span.start).to_ascii_uppercase().as_str() {
        "COMMIT" | "END" => Some(Ending::Commit),
        "ROLLBACK" if !span.any(|at| tokens.is(at, "TO")) => Some(Ending::Rollback),
        _ => None,
    }
}

/// Whether a statement of [`Kind::Rows`] is an `INSERT` or a `REPLACE`. No other has this keyword.
pub fn inserts<'a>(mut words: impl Iterator<Item = &'a str>) -> bool {
    words.any(|word| word.eq_ignore_ascii_case("INTO"))
}

pub fn split(script: &str) -> Vec<&str> {
    let tokens = Tokens::new(script);
    tokens.statements().into_iter().map(|span| tokens.text(span)).collect()
}

pub fn no_statement() -> SqlError {
    error("SQL_NO_STATEMENT", "the SQL holds no statement")
}

pub fn many_statements() -> SqlError {
    let message = "the SQL holds more than one statement: send a batch or a sequence";
    error("SQL_MANY_STATEMENTS", message)
}

/// Whether there is nothing in it but spaces, comments and semicolons.
pub fn is_blank(sql: &str) -> bool {
    sql.is_empty() || Tokens::new(sql).statements().is_empty()
}

pub fn error(code: &str, message: impl Into<String>) -> SqlError {
    SqlError { code: code.into(), message: message.into() }
}
