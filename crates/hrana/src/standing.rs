//! Keeps a stream in its transaction for as long as its client thinks that it is in one.
//!
//! A request that fails as a whole loses the transaction that it names. Every later statement then
//! fails, and `is_autocommit` stays false, until the client itself ends the transaction. So a client
//! that carries on can neither commit what is left, nor slip into autocommit.

use crate::Ending;
use crate::in_vain::{starts_with_any, texts};
use serde::{Deserialize, Serialize};
use tidewater_model::sql::{
    Columns, Command, Condition, Description, Output, Session, SqlError, SqlRequest, TransactionId,
};
use tidewater_model::{Code, Error, Result};

pub(crate) type Results = Vec<Result<Output, SqlError>>;

/// An id begins with its epoch, and no database reaches this one.
pub(crate) const NEVER_OPEN: TransactionId = TransactionId(u128::MAX);

/// A stream's session, and what has become of the transaction that it names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub session: Session,
    lost: Option<Lost>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Lost {
    /// A request of it had an unknown outcome, which the home has not settled since.
    may_have_committed: bool,
    /// The client has tried to end it, and was refused. Some drivers then put the connection back
    /// in their pool, so any other statement starts afresh. Others send `ROLLBACK` first.
    is_left: bool,
}

/// Enough of a command to answer it if the request fails.
pub(crate) enum Outline {
    Statement(Option<Ending>),
    Batch(Vec<(Option<Condition>, Option<Ending>)>),
    GetAutocommit,
    /// Python's client describes a `ROLLBACK` before it sends it.
    DescribeEnding,
}

/// What [`Standing::fail`] needs to know of a request.
#[derive(Default)]
pub(crate) struct Sent {
    pub outlines: Vec<Outline>,
    /// The home was only asked to roll the transaction back.
    pub is_withheld: bool,
    /// The client's own commands, if so.
    pub withheld: Vec<Command>,
    /// It starts with `COMMIT` or `ROLLBACK`.
    pub is_ending: bool,
}

impl Standing {
    /// For a client that has dropped its baton. Its last request may have been a `COMMIT`.
    pub fn forgotten(transaction: TransactionId) -> Self {
        let session = Session { transaction: Some(transaction), ..Session::default() };
        Self { session, lost: Some(Lost { may_have_committed: true, is_left: false }) }
    }

    /// For a client that may not know that its request failed to open a transaction. It has lost that
    /// transaction as it would any other, but may also just send `BEGIN` again.
    pub fn miss_opening(&mut self) {
        if self.is_autocommit() {
            (self.session.transaction, self.lost) = (Some(NEVER_OPEN), Some(Lost::default()));
        }
    }

    /// Has its transaction, if it has one, take no more statements.
    pub fn lose(&mut self) {
        if self.names_transaction() {
            self.lost.get_or_insert_default();
        }
    }

    /// Lets the next statement start afresh, if the transaction is lost.
    pub fn leave(&mut self) {
        self.lost.iter_mut().for_each(|lost| lost.is_left = true);
    }

    /// The transaction that the client is in, be it lost or not.
    pub fn open_transaction(&self) -> Option<TransactionId> {
        self.session.transaction.filter(|_| !self.is_left())
    }

    pub fn names_transaction(&self) -> bool {
        self.session.transaction.is_some()
    }

    /// The request for the home. Of a lost transaction, only `ROLLBACK` is passed on.
    pub fn request(&mut self, mut commands: Vec<Command>, close: bool) -> (SqlRequest, Sent) {
        let first = commands.iter().find(|it| !matches!(it, Command::GetAutocommit));
        let begins = |it| texts(it).next().is_some_and(|sql| starts_with_any(sql, &["BEGIN"]));
        if self.is_left() && first.is_some_and(|first| Ending::of(first).is_none())
            || self.session.transaction == Some(NEVER_OPEN) && first.is_some_and(begins)
        {
            (self.lost, self.session.transaction) = (None, None);
        }
        let ending = commands.first().and_then(Ending::of);
        let mut sent = Sent {
            outlines: commands.iter().map(|command| self.outline(command)).collect(),
            is_withheld: self.lost.is_some() && ending != Some(Ending::Rollback),
            withheld: Vec::new(),
            is_ending: ending.is_some(),
        };
        if sent.is_withheld {
            sent.withheld = std::mem::take(&mut commands);
        }
        let close = close || sent.is_withheld;
        (SqlRequest { commands, session: self.session.clone(), close, ..Default::default() }, sent)
    }

    /// The request that ends the transaction, unless the client has ended it.
    pub fn rollback(&self) -> Option<SqlRequest> {
        let session = (!self.is_autocommit()).then(|| self.session.clone())?;
        Some(SqlRequest { session, close: true, ..Default::default() })
    }

    /// Takes in the home's reply, and gives a result for each of the client's commands.
    pub fn succeed(&mut self, sent: Sent, results: Results, session: Session) -> Results {
        match &mut self.lost {
            Some(lost) if sent.is_withheld => {
                lost.may_have_committed = false;
                self.refuse(sent.outlines, &rolled_back().into())
            }
            _ => {
                *self = Self { session, lost: None };
                results
            }
        }
    }

    /// Gives a result for each of the client's commands, when the request failed as a whole.
    pub fn fail(&mut self, sent: Sent, error: Error) -> Results {
        let is_unknown = error.code == Code::OutcomeUnknown;
        let error = match self.lost {
            Some(lost) if lost.may_have_committed && !is_unknown => unsettled(&error),
            _ => error,
        };
        if self.names_transaction() {
            self.lost.get_or_insert_default().may_have_committed |= is_unknown;
        }
        self.refuse(sent.outlines, &error.into())
    }

    pub fn refuse(&mut self, outlines: Vec<Outline>, error: &SqlError) -> Results {
        let results = outlines.into_iter().map(|outline| match outline {
            Outline::Statement(ending) => Err(self.refuse_statement(ending, error)),
            Outline::GetAutocommit => Ok(Output::Autocommit(self.is_autocommit())),
            Outline::DescribeEnding => Ok(Output::Describe(Description {
                params: Vec::new(),
                columns: Columns::default(),
                is_explain: false,
                is_readonly: true,
            })),
            Outline::Batch(steps) => {
                let mut results = Vec::with_capacity(steps.len());
                for (condition, ending) in steps {
                    let runs = condition.is_none_or(|it| it.holds(&results, self.is_autocommit()));
                    results.push(runs.then(|| Err(self.refuse_statement(ending, error))));
                }
                Ok(Output::Batch(results))
            }
        });
        results.collect()
    }

    fn refuse_statement(&mut self, ending: Option<Ending>, error: &SqlError) -> SqlError {
        if let Some(lost) = &mut self.lost {
            lost.is_left |= ending.is_some();
        }
        error.clone()
    }

    /// In a transaction a batch fails step by step, since Python's client raises at a command's
    /// error before it has read whether it is still in one.
    fn outline(&self, command: &Command) -> Outline {
        match command {
            Command::GetAutocommit => Outline::GetAutocommit,
            _ if !self.names_transaction() => Outline::Statement(None),
            Command::Describe(sql) if Ending::of_sql(sql).is_some() => Outline::DescribeEnding,
            Command::Batch(steps) => Outline::Batch(
                steps
                    .iter()
                    .map(|step| (step.condition.clone(), Ending::of_sql(&step.statement.sql)))
                    .collect(),
            ),
            _ => Outline::Statement(Ending::of(command)),
        }
    }

    fn is_left(&self) -> bool {
        self.lost.is_some_and(|lost| lost.is_left)
    }

    fn is_autocommit(&self) -> bool {
        !self.names_transaction() || self.is_left()
    }
}

fn rolled_back() -> Error {
    Code::Conflict.error(
        "the transaction was rolled back after an earlier error: send ROLLBACK, and start it again \
         from BEGIN",
    )
}

fn unsettled(cause: &Error) -> Error {
    Code::OutcomeUnknown.error(format!(
        "an earlier request may have committed this transaction, and the home can't be asked: {cause}"
    ))
}
