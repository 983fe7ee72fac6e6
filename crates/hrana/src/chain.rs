//! Sends a request in two halves if it ends one transaction and leaves another open.
//!
//! A home runs a request in one piece. So a client that sent each `COMMIT` with its next `BEGIN` would
//! never let go of the lock, and neither another writer nor another leader would get a turn. The second
//! half ends no transaction, so all that the request commits is still applied wholly or not at all.

use crate::in_vain::{LONGEST_BYTES, starts_with_any, texts};
use crate::standing::{NEVER_OPEN, Standing};
use tidewater_model::sql::{Command, Condition, Output, Rows, SqlError, SqlReply, SqlRequest};
use tidewater_model::{Code, Error, Result};
use tidewater_schema::sql::Tokens;

/// Such a request from its last `BEGIN` on.
pub struct SecondHalf {
    commands: Vec<Command>,
    /// Whether its first command is the rest of a batch or a script.
    is_continued: bool,
}

impl SecondHalf {
    /// Leaves the first half in the request.
    pub fn split_off(request: &mut SqlRequest) -> Option<Self> {
        request.session.transaction?;
        if request.close || request.idempotency_key.is_some() {
            return None;
        }
        let (command, at) = next_begin(&request.commands)?;
        let is_continued = at > 0;
        let mut commands = request.commands.split_off(command + usize::from(is_continued));
        match request.commands.last_mut().filter(|_| is_continued) {
            Some(Command::Batch(steps)) => commands.insert(0, Command::Batch(steps.split_off(at))),
            Some(Command::Sequence(sql)) => {
                commands.insert(0, Command::Sequence(sql.split_off(at)))
            }
            _ => {}
        }
        Some(Self { commands, is_continued })
    }

    /// Makes the first half's reply that of the whole request. If this half fails as a whole, the
    /// client is left in a transaction that is lost, and so can't slip into autocommit.
    pub async fn follow<Sent: Future<Output = Result<SqlReply>>>(
        mut self,
        first: &mut SqlReply,
        send: impl FnOnce(SqlRequest) -> Sent,
    ) {
        if self.is_continued {
            match (first.results.last(), &mut self.commands[0]) {
                (Some(Ok(Output::Batch(earlier))), Command::Batch(steps)) => {
                    let conditions = steps.iter_mut().filter_map(|step| step.condition.as_mut());
                    conditions.for_each(|condition| settle(condition, earlier));
                }
                (Some(Ok(_)), _) => {}
                // A script stops at its first failure.
                _ => {
                    self.commands.remove(0);
                    self.is_continued = false;
                }
            }
        }
        if self.commands.is_empty() {
            return;
        }
        let mut lost = Standing::default();
        lost.session.transaction = Some(NEVER_OPEN);
        let (request, sent) = lost.request(self.commands, false);
        let results = match send(SqlRequest { session: first.session.clone(), ..request }).await {
            Ok(second) => {
                (first.session, first.position) = (second.session, second.position);
                second.results
            }
            Err(error) => {
                first.session.transaction = Some(NEVER_OPEN);
                lost.fail(sent, not_begun(&error, self.is_continued))
            }
        };
        let mut results = results.into_iter();
        if self.is_continued
            && let Some((start, rest)) = first.results.last_mut().zip(results.next())
        {
            match (start, rest) {
                (Ok(Output::Batch(earlier)), Ok(Output::Batch(later))) => earlier.extend(later),
                (start, rest) => *start = rest,
            }
        }
        first.results.extend(results);
    }
}

/// Finds a `BEGIN` that follows the last statement which may end a transaction. Gives its command, and
/// its step in a batch or its byte in a script.
fn next_begin(commands: &[Command]) -> Option<(usize, usize)> {
    let mut next = None;
    for (index, command) in commands.iter().enumerate().rev() {
        let statements: Vec<_> = match command {
            Command::Sequence(script) if script.len() > LONGEST_BYTES => return None,
            Command::Sequence(script) => {
                let tokens = Tokens::new(script);
                let all = tokens.statements().into_iter().map(|span| tokens.bytes(span));
                all.map(|bytes| (bytes.start, &script[bytes])).collect()
            }
            other => texts(other).enumerate().collect(),
        };
        for (place, (at, sql)) in statements.into_iter().enumerate().rev() {
            if has_verb(sql, &["COMMIT", "END", "ROLLBACK"]) {
                return next;
            }
            next = has_verb(sql, &["BEGIN"]).then_some((index, if place > 0 { at } else { 0 }));
        }
    }
    None
}

/// Only a statement that starts with a comment is read beyond its first word.
fn has_verb(sql: &str, verbs: &[&str]) -> bool {
    match sql.trim_ascii_start().split(|it: char| !it.is_ascii_alphabetic()).next() {
        Some("") | None => starts_with_any(sql, verbs),
        Some(word) => verbs.iter().any(|verb| word.eq_ignore_ascii_case(verb)),
    }
}

/// Rewrites a condition for a batch that lacks its `earlier` steps.
fn settle(condition: &mut Condition, earlier: &[Option<Result<Rows, SqlError>>]) {
    let gone = earlier.len() as u32;
    match condition {
        Condition::Ok(step) | Condition::Error(step) if *step >= gone => *step -= gone,
        Condition::Ok(_) | Condition::Error(_) => {
            *condition = match condition.holds(earlier, false) {
                true => Condition::And(Vec::new()),
                false => Condition::Or(Vec::new()),
            }
        }
        Condition::Not(inner) => settle(inner, earlier),
        Condition::And(all) | Condition::Or(all) => {
            all.iter_mut().for_each(|inner| settle(inner, earlier));
        }
        Condition::IsAutocommit => {}
    }
}

/// Clients give one error for a whole batch or script, where any other code would say that none of it
/// was applied.
fn not_begun(cause: &Error, is_continued: bool) -> Error {
    let code = if is_continued { Code::OutcomeUnknown } else { cause.code };
    code.error(format!(
        "the statements before BEGIN have run, but the transaction after them is lost: send \
         ROLLBACK, and start it again from BEGIN. The cause: {}",
        cause.message
    ))
}
