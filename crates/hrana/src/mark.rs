//! Keeps a transaction and pragmas in the URL of a client that would otherwise forget them.
//!
//! `@tursodatabase/serverless` drops its baton when a connection breaks or a proxy answers with an
//! error, and sends the rest of its transaction as a new stream. But it keeps its `base_url`. So
//! that names the transaction for as long as it is open, and a request that comes there with no
//! baton is part of a lost one. It names the session's pragmas too, and such a request gets them back.
//!
//! No other client gets such a URL: Python's and Go's would keep it for their next streams.

use crate::Ending;
use crate::in_vain::{has, texts};
use crate::read;
use std::{fmt, str::FromStr};
use tidewater_model::sql::{Command, Condition, Step, TransactionId};
use tidewater_model::{Code, Error};
use tidewater_schema::sql::Tokens;

const ASTRAY: &str = "none";
const LOST: &str = "lost";
/// It leads a new transaction's id, which earlier releases still read as a number.
const NEW: &str = "0";
/// It follows a forgotten transaction's id. Earlier releases end the mark a minute after this time.
const NEVER: i64 = i64::MAX;
const OPENINGS: [&str; 2] = ["BEGIN", "SAVEPOINT"];
/// Those that change what a statement does.
const PRAGMAS: [&str; 5] = [
    "foreign_keys",
    "case_sensitive_like",
    "legacy_alter_table",
    "query_only",
    "recursive_triggers",
];
const ON: [&str; 4] = ["ON", "1", "TRUE", "YES"];
/// As many as `PRAGMA main.foreign_keys = ON` has.
const PRAGMA_TOKENS: usize = 6;

/// What follows [`Mark::SEGMENT`] in a database's URL.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Mark {
    pub(crate) transaction: Option<TransactionId>,
    /// The last request was a cursor, and began that transaction.
    pub(crate) is_new: bool,
    pub(crate) pragmas: Vec<(String, i64)>,
    /// The client has come without its baton. No time ends that, as its program may pause for any
    /// time and then go on with the transaction.
    pub(crate) is_forgotten: bool,
    /// In place of all that: Python's client is [astray](crate::stray).
    pub(crate) is_astray: bool,
    /// It is astray, and what its earlier requests wrote in the transaction has been rolled back too.
    pub(crate) has_lost_writes: bool,
}

impl Mark {
    pub const SEGMENT: &str = "in";

    /// Whether a client that forgot the transaction begins another.
    pub(crate) fn is_left(&self, commands: &[Command]) -> bool {
        let begins = |sql: &str| {
            let mut words = sql.trim_end().trim_end_matches(';').split_ascii_whitespace();
            words.next().is_some_and(|it| it.eq_ignore_ascii_case("BEGIN"))
                && words.all(|it| it.bytes().all(|byte| byte.is_ascii_alphabetic()))
        };
        self.is_forgotten && drivers_sql(commands).is_some_and(begins)
    }
}

/// The SQL of a request that has one of the two shapes that only that driver sends.
pub(crate) fn drivers_sql(commands: &[Command]) -> Option<&str> {
    match commands {
        [Command::Sequence(sql), Command::GetAutocommit] => Some(sql),
        [Command::Batch(steps)] => match &steps[..] {
            [first, Step { condition: Some(Condition::IsAutocommit), statement }] => {
                (statement.sql == "SELECT 1").then_some(&first.statement.sql)
            }
            _ => None,
        },
        _ => None,
    }
}

/// That driver gives each statement all of these fields. So do the clients that are built on the Rust
/// crate, such as Python's, but they also give each batch a `replication_index`.
pub(crate) fn has_drivers_fields(batch: &read::Batch) -> bool {
    let is_full = |it: &read::Stmt| {
        it.sql.is_some() && it.args.is_some() && it.named_args.is_some() && it.want_rows.is_some()
    };
    !batch.has_replication_index && batch.steps.iter().all(|step| is_full(&step.stmt))
}

/// Each of that driver's steps waits for the one before, but for an atomic batch's `ROLLBACK`.
pub(crate) fn is_drivers_batch(commands: &[Command]) -> bool {
    let [Command::Batch(steps), Command::GetAutocommit] = commands else { return false };
    steps.iter().skip(1).enumerate().all(|(before, step)| match step.condition {
        Some(Condition::Ok(awaited)) => awaited as usize == before,
        Some(Condition::And(_)) => before + 2 == steps.len(),
        _ => false,
    })
}

/// Whether one of that driver's requests may leave a transaction open, or set a pragma that matters.
pub(crate) fn may_need_mark(commands: &[Command]) -> bool {
    // An atomic batch ends so, and is over whichever of its steps fails.
    if let Some(Command::Batch(steps)) = commands.first()
        && let [.., commit, rollback] = &steps[..]
        && Ending::of_sql(&commit.statement.sql) == Some(Ending::Commit)
        && Ending::of_sql(&rollback.statement.sql) == Some(Ending::Rollback)
        && matches!(rollback.condition, Some(Condition::And(_)))
    {
        return false;
    }
    let needs = |start: &str| {
        let tokens = Tokens::new(start);
        let name = tokens.all().find(|at| PRAGMAS.iter().any(|name| tokens.names(*at, name)));
        let sets = |at: usize| {
            let keeps_keys = tokens.names(at, PRAGMAS[0]) && tokens.is_any(at + 2, &ON);
            at + 2 < tokens.all().end && !keeps_keys
        };
        tokens.is_any(0, &OPENINGS) || (tokens.is(0, "PRAGMA") && name.is_some_and(sets))
    };
    let has_word = |sql: &&str| OPENINGS.iter().chain(&["PRAGMA"]).any(|word| has(sql, word));
    let texts = commands.iter().flat_map(texts).filter(has_word);
    texts.flat_map(|sql| Tokens::starts(sql, PRAGMA_TOKENS)).filter(has_word).any(needs)
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_astray {
            return f.write_str(if self.has_lost_writes { LOST } else { ASTRAY });
        }
        let new = if self.is_new { NEW } else { "" };
        self.transaction.iter().try_for_each(|id| write!(f, "{new}{:x}", id.0))?;
        self.is_forgotten.then(|| write!(f, "-{NEVER}")).transpose()?;
        self.pragmas.iter().try_for_each(|(name, value)| write!(f, "~{name}={value}"))
    }
}

impl FromStr for Mark {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let pragma = |text: &str| {
            let (name, value) = text.split_once('=')?;
            let is_name = name.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'_');
            is_name.then_some((name.into(), value.parse().ok()?))
        };
        let read = || {
            let mut parts = text.split('~');
            let (first, pragmas) = (parts.next()?, parts.map(pragma).collect::<Option<_>>()?);
            let (is_astray, has_lost_writes) = ([ASTRAY, LOST].contains(&text), text == LOST);
            if first.is_empty() || is_astray {
                return Some(Self { pragmas, is_astray, has_lost_writes, ..Self::default() });
            }
            let (id, time) = first.split_once('-').map_or((first, None), |it| (it.0, Some(it.1)));
            let transaction = Some(TransactionId(u128::from_str_radix(id, 16).ok()?));
            let is_forgotten = time.map(str::parse::<u64>).transpose().ok()?.is_some();
            Some(Self {
                transaction,
                is_new: id.starts_with(NEW) && id != NEW,
                pragmas,
                is_forgotten,
                ..Self::default()
            })
        };
        read().ok_or_else(|| {
            Code::NotFound.error("this URL names no transaction: use the database's own, /db/NAME/")
        })
    }
}
