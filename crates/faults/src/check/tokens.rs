//! Once a revocation has returned, its tokens open nothing at any node. No other token is refused,
//! and a revocation that was refused voids none.

use super::{Promise, Report};
use crate::record::{Call, Event, Micros, Revoked, SECOND, TokenStep};
use std::collections::BTreeMap;

/// A call with an unknown outcome may wait this long in a paused node, and then void the tokens that
/// were made meanwhile.
const LATEST_EFFECT: Micros = 30 * SECOND;

#[derive(Default)]
pub struct Tokens {
    tokens: BTreeMap<i64, Token>,
    /// A database's tokens may be void if they were made before this.
    doubtful_until: BTreeMap<String, Micros>,
}

struct Token {
    db: Option<String>,
    maker: Option<i64>,
    may_be_void: bool,
    /// The line of the call that voided it.
    voided: Option<usize>,
}

impl Tokens {
    pub fn check(&mut self, line: usize, event: &Event, report: &mut Report) {
        let Call::Token(step) = &event.call else { return };
        let outcome = event.outcome.as_ref().map_err(|failure| failure.code.as_str());
        match (step, outcome) {
            (TokenStep::Make { token, db, maker }, Ok(_)) => {
                let until = db.as_ref().and_then(|db| self.doubtful_until.get(db));
                let may_be_void = until.is_some_and(|until| event.sent < *until);
                let made = Token { db: db.clone(), maker: *maker, may_be_void, voided: None };
                self.tokens.insert(*token, made);
            }
            (TokenStep::Revoke(revoked), Ok(_) | Err("OUTCOME_UNKNOWN")) => {
                self.revoke(revoked, outcome.is_ok().then_some(line));
                if let (Revoked::Database(db), Err(_)) = (revoked, outcome) {
                    self.doubtful_until.insert(db.clone(), event.received + LATEST_EFFECT);
                }
            }
            (TokenStep::Use { token, .. }, Ok(_) | Err("UNAUTHORIZED")) => {
                let Some(token) = self.tokens.get(token) else { return };
                let text = match (outcome, token.voided) {
                    (Ok(_), Some(voided)) => format!("works, though line {voided} revoked it"),
                    (Err(_), Some(_)) => return report.tally("refusals of revoked tokens"),
                    (Err(_), None) if !token.may_be_void => "is refused, and not revoked".into(),
                    _ => return,
                };
                report.add(Promise::Revocation, line, format!("{step:?} at {} {text}", event.node));
            }
            _ => {}
        }
    }

    /// With no `line`, the outcome is unknown.
    fn revoke(&mut self, revoked: &Revoked, line: Option<usize>) {
        for (number, token) in &mut self.tokens {
            let is_covered = match revoked {
                Revoked::Database(db) => token.db.as_ref() == Some(db),
                Revoked::Token(one) => number == one || token.maker == Some(*one),
            };
            if is_covered {
                (token.may_be_void, token.voided) = (true, token.voided.or(line));
            }
        }
    }
}
