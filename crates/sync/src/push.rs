//! Makes a push by one of Turso's clients apply wholly.
//!
//! The client sends `BEGIN`, its changes, its cursor and `COMMIT` as one batch, whose steps run whether or
//! not earlier ones failed. So a change that broke a constraint would be lost while the others, and the
//! cursor, committed. Here each step comes to depend on the one before.

use crate::notes;
use tidewater_model::schema::{CREATE_SYNC_CURSORS, SYNC_CURSORS};
use tidewater_model::sql::{
    Command, Condition, Output, Rows, SqlError, SqlRequest, Statement, Step,
};
use tidewater_schema::sql::{Tokens, quote};

type StepResult = Option<Result<Rows, SqlError>>;

/// Leads from the reply to the batch that ran back to the client's.
#[derive(Default)]
pub struct Push {
    /// For each of the client's steps, the one that says whether it worked.
    verdicts: Vec<u32>,
}

/// A batch in which nothing runs after a failure.
#[derive(Default)]
struct Chain {
    steps: Vec<Step>,
    last_needed: Option<u32>,
}

impl Chain {
    fn add(&mut self, condition: Option<Condition>, statement: Statement) -> u32 {
        self.steps.push(Step { condition, statement });
        self.steps.len() as u32 - 1
    }

    /// Adds a step that may fail.
    fn attempt(&mut self, statement: Statement) -> u32 {
        self.add(self.last_needed.map(Condition::Ok), statement)
    }

    fn need(&mut self, statement: Statement) -> u32 {
        let step = self.attempt(statement);
        *self.last_needed.insert(step)
    }

    /// DDL costs a reload of the schema even where it changes nothing, so this looks first.
    fn need_cursors(&mut self, create: Statement) -> u32 {
        let look = bare(format!("SELECT 1 FROM {SYNC_CURSORS} LIMIT 0"));
        let looked = self.attempt(look.clone());
        let created = self.add(Some(Condition::Error(looked)), create);
        self.need(look);
        created
    }

    fn finish(mut self) -> Vec<Step> {
        let is_open = vec![Condition::Ok(0), Condition::Not(Condition::IsAutocommit.into())];
        self.add(Some(Condition::And(is_open)), bare("ROLLBACK".into()));
        self.steps
    }
}

impl Push {
    /// Leaves any other request as it is.
    pub fn rewrite(request: &mut SqlRequest) -> Option<Self> {
        let [Command::Batch(steps)] = &mut request.commands[..] else { return None };
        let [begin, create, changes @ .., commit] = &steps[..] else { return None };
        let frame = [begin, create, commit].map(|step| step.statement.sql.as_str());
        if frame != ["BEGIN IMMEDIATE", CREATE_SYNC_CURSORS, "COMMIT"] {
            return None;
        }
        let is_empty = changes.is_empty();
        let (mut push, mut chain) = (Self::default(), Chain::default());
        notes::mend(steps);
        for (place, Step { statement, .. }) in steps.drain(..).enumerate() {
            if place == 1 && is_empty {
                // So that a client with a read-only token may push nothing.
                push.verdicts.push(0);
            } else if place == 1 {
                push.verdicts.push(chain.need_cursors(statement));
            } else if statement.sql.is_empty() {
                push.verdicts.push(0);
            } else if let Some(look) = look_for_added_column(&statement.sql) {
                chain.attempt(statement);
                push.verdicts.push(chain.need(look));
            } else {
                push.verdicts.push(chain.need(statement));
            }
        }
        *steps = chain.finish();
        Some(push)
    }

    pub fn restore(&self, results: &mut [Result<Output, SqlError>]) {
        let [Ok(Output::Batch(ran))] = results else { return };
        let failure = |step: &StepResult| step.as_ref()?.as_ref().err().cloned();
        let result = |step: u32| ran.get(step as usize).cloned().flatten();
        let mut steps = Vec::from_iter(self.verdicts.iter().copied().map(result));
        if let Some(None) = steps.last() {
            // The client takes a skipped `COMMIT` for success, and ignores some steps' errors.
            let cause = steps.iter().find_map(failure);
            let cause = cause.or_else(|| ran.iter().rev().find_map(failure));
            *steps.last_mut().expect("it was just seen") = cause.map(Err);
        }
        *ran = steps.into_iter().map(|step| Some(step?.map_err(notes::explain))).collect();
    }
}

/// Two clients may add the same column, so it is enough that the column is there afterwards.
fn look_for_added_column(sql: &str) -> Option<Statement> {
    Tokens::starts(sql, 1).find(|word| word.eq_ignore_ascii_case("ALTER"))?;
    let (tokens, mut at) = (Tokens::new(sql), 2);
    let table = quote(&tokens.eat_name(&mut at));
    tokens.eat(&mut at, &["ADD"]).then(|| {
        tokens.eat(&mut at, &["COLUMN"]);
        bare(format!("SELECT {table}.{} FROM {table} LIMIT 0", quote(&tokens.name(at))))
    })
}

fn bare(sql: String) -> Statement {
    Statement::new(sql, Vec::new())
}
