//! Tells from its text that a request only reads, so that it needs neither a lock nor a kept reply, or
//! that it will write.
//!
//! Both answers err towards "no". The guard refuses whatever would write from a statement that reads.

use crate::pragmas::{QUERY_ONLY, Settings};
use crate::shape::STORED_PRAGMAS;
use crate::syntax;
use tidewater_model::sql::{Access, Command, Condition, SqlRequest};
use tidewater_sqlite::text;

/// So that it is quick enough for any thread.
const MOST_BYTES: usize = 256 << 10;
/// The first words after which the rest of a statement makes no difference.
const PLAIN: [&str; 4] = ["SELECT", "INSERT", "UPDATE", "DELETE"];

/// Whether the request writes nothing, and leaves no new transaction open that could.
pub fn only_reads(request: &SqlRequest) -> bool {
    // A request with a key is refused if it leaves a transaction open.
    let may_begin = request.close || request.idempotency_key.is_some();
    let mut bytes = 0;
    let mut reads = |sql: &str| {
        bytes += sql.len() + size_of::<Command>();
        bytes <= MOST_BYTES && script_reads(sql, may_begin)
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

/// Whether a client's request comes to a statement that needs the lock, if none of them fails.
pub fn means_to_write(request: &SqlRequest) -> bool {
    let mut bytes = 0;
    let mut writes = |sql: &str| {
        bytes += sql.len() + size_of::<Command>();
        if bytes <= MOST_BYTES { script_writes(sql) } else { Some(false) }
    };
    let verdict = request.commands.iter().find_map(|command| match command {
        Command::Execute(statement) => writes(&statement.sql),
        Command::Batch(steps) => steps.iter().find_map(|step| {
            let runs = step.condition.as_ref().is_none_or(asks_only_for_success);
            if runs { writes(&step.statement.sql) } else { Some(false) }
        }),
        Command::Sequence(script) => writes(script),
        Command::Describe(_) | Command::GetAutocommit => None,
    });
    let is_query_only = Settings::from_session(&request.session.pragmas, false).get(QUERY_ONLY);
    request.access == Access::ReadWrite && !is_query_only && verdict == Some(true)
}

/// Drivers chain a batch's steps so, and also ask whether its transaction is still open.
fn asks_only_for_success(condition: &Condition) -> bool {
    match condition {
        Condition::Ok(_) => true,
        Condition::Not(inner) => matches!(**inner, Condition::Error(_) | Condition::IsAutocommit),
        Condition::And(all) => all.iter().all(asks_only_for_success),
        _ => false,
    }
}

/// `None` if that is left to what follows it.
fn script_writes(script: &str) -> Option<bool> {
    telling_words(script).split(|word| *word == ";").find_map(|words| {
        let is_stored = |name: &str| STORED_PRAGMAS.iter().any(|it| name.eq_ignore_ascii_case(it));
        match words.first()?.to_ascii_uppercase().as_str() {
            "INSERT" | "REPLACE" | "UPDATE" | "DELETE" | "CREATE" | "ALTER" | "DROP" => Some(true),
            "WITH" if changes_rows(words) => Some(true),
            "PRAGMA" if matches!(words, [_, name, "=", ..] if is_stored(name)) => Some(true),
            "PRAGMA" if words.concat().to_ascii_lowercase().contains("query_only") => Some(false),
            "BEGIN" if has(words, "READONLY") => Some(false),
            _ => None,
        }
    })
}

fn has(words: &[&str], name: &str) -> bool {
    words.iter().any(|word| word.eq_ignore_ascii_case(name))
}

fn changes_rows(words: &[&str]) -> bool {
    has(words, "UPDATE") || has(words, "DELETE") || syntax::inserts(words.iter().copied())
}

/// Most statements begin with one of the plain words, and need not be cut into tokens.
fn plain_start(script: &str) -> Option<&'static str> {
    let (word, [b' ' | b'\n', ..]) = script.as_bytes().split_first_chunk::<6>()? else {
        return None;
    };
    PLAIN.into_iter().find(|it| word.eq_ignore_ascii_case(it.as_bytes()))
}

fn telling_words(script: &str) -> Vec<&str> {
    let mut words = text::tokens(script).map(|(_, bytes)| &script[bytes]).peekable();
    let says_all = |first: &&str| PLAIN.iter().any(|it| first.eq_ignore_ascii_case(it));
    let needed =
        if words.peek().is_some_and(says_all) && !script.contains(';') { 1 } else { usize::MAX };
    words.take(needed).collect()
}

fn script_reads(script: &str, may_begin: bool) -> bool {
    match plain_start(script) {
        Some("SELECT") if !script.contains(';') => return true,
        Some("SELECT") | None => {}
        Some(_) => return false,
    }
    telling_words(script).split(|word| *word == ";").all(|words| {
        let has = |name| has(words, name);
        match words.first().map_or(String::new(), |it| it.to_ascii_uppercase()).as_str() {
            "" | "SELECT" | "VALUES" | "EXPLAIN" | "COMMIT" | "END" | "ROLLBACK" | "RELEASE" => {
                true
            }
            "WITH" => !changes_rows(words),
            "BEGIN" => may_begin || has("READONLY"),
            "SAVEPOINT" => may_begin,
            "PRAGMA" => {
                let pragma = words.concat().to_ascii_lowercase();
                let is_stored = STORED_PRAGMAS.iter().any(|name| pragma.contains(name));
                let writes = ["incremental_vacuum", crate::stale_entries::TRUST];
                !(is_stored && (has("=") || has("("))
                    || writes.iter().any(|it| pragma.contains(it)))
            }
            _ => false,
        }
    })
}
