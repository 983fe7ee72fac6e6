//! Makes a push by one of Turso's clients apply wholly.
//!
//! The client sends `BEGIN`, its changes, its cursor and `COMMIT` as one batch, whose steps run whether or
//! not earlier ones failed. So a change that broke a constraint would be lost while the others, and the
//! cursor, committed. Here each step comes to depend on the one before.

use crate::pushed::{self, Ddl, Form, Verb};
use crate::retired::Names;
use crate::{Pusher, hazards, notes};
use tidewater_model::schema::{CREATE_SYNC_CURSORS, SYNC_CURSORS};
use tidewater_model::sql::{
    Command, Condition, Output, Rows, SqlError, SqlRequest, Statement, Step,
};
use tidewater_model::{Code, Result, Value};
use tidewater_schema::sql::quote;

type StepResult = Option<Result<Rows, SqlError>>;

/// Leads from the reply to the batch that ran back to the client's.
#[derive(Default)]
pub struct Push {
    /// For each of the client's steps, the one that says whether it worked.
    verdicts: Vec<u32>,
    pub names: Names,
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
    pub fn rewrite(request: &mut SqlRequest, file: &Pusher) -> Result<Option<Self>> {
        let steps = match &mut request.commands[..] {
            [Command::Batch(steps)] if is_push(steps) => steps,
            _ => return Ok(None),
        };
        let (mut push, mut chain) = (Self::default(), Chain::default());
        let changes = 2..steps.len() - 1;
        hazards::check_columns(&steps[changes.clone()])?;
        push.names = Names::of(&steps[changes.clone()]);
        let mut added = notes::mend(&mut steps[changes.clone()], file).into_iter().peekable();
        let mut guards = hazards::guards(&steps[changes.clone()], file);
        for (place, Step { statement, .. }) in steps.drain(..).enumerate() {
            let guards = place.checked_sub(changes.start).and_then(|it| guards.remove(&it));
            guards.into_iter().flatten().for_each(|guard| _ = chain.need(guard));
            if place == 1 && changes.is_empty() {
                // So that a client with a read-only token may push nothing.
                push.verdicts.push(0);
            } else if place == 1 {
                push.verdicts.push(chain.need_cursors(statement));
                // One statement of the client's comes as one for each of its rows.
                chain.need(bare("PRAGMA defer_foreign_keys = ON".into()));
            } else if statement.sql.is_empty() || file.is_of_local_index(&statement.sql) {
                push.verdicts.push(0);
            } else if let Some(look) = look_for_added_column(&statement) {
                chain.attempt(statement);
                push.verdicts.push(chain.need(look));
            } else {
                push.verdicts.push(chain.need(statement));
            }
            while let Some((_, statement)) = added.next_if(|it| changes.start + it.0 == place) {
                chain.need(statement);
            }
        }
        *steps = chain.finish();
        Ok(Some(push))
    }

    /// A file whose version lets a column be NULL sends that for a row which left it out. If the push
    /// failed as a later version requires the column, this has those rows take its default instead.
    /// It says whether the rewritten request has changed.
    pub fn take_default(request: &mut SqlRequest, results: &[Result<Output, SqlError>]) -> bool {
        let ([Command::Batch(steps)], [Ok(Output::Batch(ran))]) =
            (&mut request.commands[..], results)
        else {
            return false;
        };
        let required = steps.iter().zip(ran).find_map(|(Step { statement, .. }, result)| {
            let error = result.as_ref()?.as_ref().err()?;
            let name = error.message.split_once("NOT NULL constraint failed: ")?.1;
            let Form { table, columns, .. } = Form::of(&statement.sql)?;
            let column = columns.into_iter().find(|it| name == format!("{table}.{it}"))?;
            Some((table, column))
        });
        let Some((table, column)) = required else { return false };
        let mut has_changed = false;
        for (form, Step { statement, .. }) in pushed::forms(steps).into_iter().zip(steps) {
            if let Some(form) = form.filter(|it| it.verb == Verb::Insert && it.table == table)
                && let Some(at) = form.columns.iter().position(|it| *it == column)
                && statement.args[at] == Value::Null
                && form.columns.len() > 1
            {
                let mut form = Form::clone(&form);
                form.columns.remove(at);
                statement.args.remove(at);
                (statement.sql, has_changed) = (form.to_insert(), true);
            }
        }
        has_changed
    }

    pub fn lacks_a_name(results: &[Result<Output, SqlError>]) -> bool {
        let [Ok(Output::Batch(ran))] = results else { return false };
        let mut errors = ran.iter().flatten().filter_map(|it| it.as_ref().err());
        let words = ["no such table", "no such column", "has no column named"];
        errors.any(|SqlError { message, .. }| {
            words.iter().any(|it| message.contains(it)) && !message.contains(SYNC_CURSORS)
        })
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
fn look_for_added_column(Statement { sql, args, .. }: &Statement) -> Option<Statement> {
    args.is_empty().then_some(())?;
    let (table, Ddl::AddColumn((column, _))) = Ddl::of(sql)? else { return None };
    Some(bare(format!("SELECT {0}.{1} FROM {0} LIMIT 0", quote(&table), quote(&column))))
}

pub(crate) fn is_push(steps: &[Step]) -> bool {
    let [begin, create, .., commit] = steps else { return false };
    let frame = [begin, create, commit].map(|step| step.statement.sql.as_str());
    frame == ["BEGIN IMMEDIATE", CREATE_SYNC_CURSORS, "COMMIT"]
}

/// For a request that has no [`Cursor`](crate::Cursor). A push in another form would run with none of its checks.
pub fn refuse_other_frames(commands: &[Command]) -> Result<()> {
    let moves_one = |command: &Command| match command {
        Command::Execute(Statement { sql, .. }) | Command::Sequence(sql) => moves_cursor(sql),
        Command::Batch(steps) => steps.iter().any(|it| moves_cursor(&it.statement.sql)),
        _ => false,
    };
    if !commands.iter().any(moves_one) {
        return Ok(());
    }
    Err(Code::BadRequest.error(format!(
        "only a push in the form that @tursodatabase/sync 0.7 and pyturso 0.8 send may move a cursor \
         in {SYNC_CURSORS}, so nothing was run: use one of those clients"
    )))
}

/// A plain insert, as in a dump, can only add one.
fn moves_cursor(sql: &str) -> bool {
    let Some(tokens) = sql.contains(SYNC_CURSORS).then(|| pushed::tokens(sql)).flatten() else {
        return false;
    };
    tokens.statements().into_iter().any(|statement| {
        let is_target = |at: usize| {
            tokens.is_any(at, &["INTO", "UPDATE"]) && tokens.eat_name(&mut (at + 1)) == SYNC_CURSORS
        };
        statement.clone().any(is_target)
            && statement.clone().any(|at| tokens.is_any(at, &["UPDATE", "REPLACE"]))
    })
}

fn bare(sql: String) -> Statement {
    Statement::new(sql, Vec::new())
}
