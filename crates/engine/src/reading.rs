//! Tells from its text that a request only reads, so that it needs neither a lock nor a kept reply.
//!
//! The answer errs towards "no". The guard refuses whatever would write from such a statement.

use crate::shape::STORED_PRAGMAS;
use crate::syntax;
use tidewater_model::sql::{Access, Command, SqlRequest};
use tidewater_sqlite::text;

/// So that it is quick enough for any thread.
const MOST_BYTES: usize = 256 << 10;
/// The first words after which the rest of a statement makes no difference.
const PLAIN: [&str; 4] = ["SELECT", "INSERT", "UPDATE", "DELETE"];

/// Whether the request writes nothing, and leaves no new transaction open that could.
pub fn only_reads(request: &SqlRequest) -> bool {
    // A request with a key is refused if it leaves a transaction open.
    reads_so_far(request, request.close || request.idempotency_key.is_some(), false)
}

/// Whether a client's request has a statement that would write.
pub fn means_to_write(request: &SqlRequest) -> bool {
    request.access == Access::ReadWrite && !reads_so_far(request, true, true)
}

/// `rest_reads` is the answer for what is too long to look at.
fn reads_so_far(request: &SqlRequest, may_begin: bool, rest_reads: bool) -> bool {
    let mut bytes = 0;
    let mut reads = |sql: &str| {
        bytes += sql.len() + size_of::<Command>();
        if bytes <= MOST_BYTES { script_reads(sql, may_begin) } else { rest_reads }
    };
    match request.access {
        Access::ReadOnly => true,
        Access::ReadWrite => request.commands.iter().all(|command| match command {
            Command::Execute(statement) => reads(&statement.sql),
            Command::Batch(steps) => steps.iter().all(|step| reads(&step.statement.sql)),
            Command::Sequence(script) => reads(script),
            Command::Describe(_) | Command::GetAutocommit => true,
        }),
        _ => false,
    }
}

fn script_reads(script: &str, may_begin: bool) -> bool {
    let mut words = text::tokens(script).map(|(_, bytes)| &script[bytes]).peekable();
    let says_all = |first: &&str| PLAIN.iter().any(|it| first.eq_ignore_ascii_case(it));
    let needed =
        if words.peek().is_some_and(says_all) && !script.contains(';') { 1 } else { usize::MAX };
    let words = Vec::from_iter(words.take(needed));
    words.split(|word| *word == ";").all(|words| {
        let has = |name: &str| words.iter().any(|word| word.eq_ignore_ascii_case(name));
        match words.first().map_or(String::new(), |it| it.to_ascii_uppercase()).as_str() {
            "" | "SELECT" | "VALUES" | "EXPLAIN" | "COMMIT" | "END" | "ROLLBACK" | "RELEASE" => {
                true
            }
            "WITH" => !has("UPDATE") && !has("DELETE") && !syntax::inserts(words.iter().copied()),
            "BEGIN" => may_begin || has("READONLY"),
            "SAVEPOINT" => may_begin,
            "PRAGMA" => {
                let pragma = words.concat().to_ascii_lowercase();
                let is_stored = STORED_PRAGMAS.iter().any(|name| pragma.contains(name));
                !(is_stored && (has("=") || has("(")) || pragma.contains("incremental_vacuum"))
            }
            _ => false,
        }
    })
}
