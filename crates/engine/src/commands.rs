//! Runs a request's commands in order: statements, batches with their conditions, and scripts.

use crate::meter::{BYTES_TO_A_STEP, Meter, Stop};
use crate::runner::{Failure, Runner};
use crate::syntax;
use tidewater_model::sql::{
    Command, Condition, Output, Rows, SqlError, SqlRequest, Statement, Step,
};
use tidewater_model::{Code, Value};

const WORD_BYTES: usize = 64 << 20;

type StepResult = Option<Result<Rows, SqlError>>;

/// Starts the meter, and pays for the request's own size before anything is done with it.
pub fn admit(meter: &Meter, request: &SqlRequest) -> Result<(), Stop> {
    meter.start_request();
    let text = |sql: &str| meter.take_value(sql.len());
    let statement = |statement: &Statement| {
        text(&statement.sql)?;
        statement.named_args.iter().try_for_each(|(name, _)| text(name))?;
        let named = statement.named_args.iter().map(|(_, value)| value);
        statement.args.iter().chain(named).try_for_each(|value| match value {
            Value::Text(text) => meter.take_value(size_of::<Value>() + text.len()),
            Value::Blob(blob) => meter.take_value(size_of::<Value>() + blob.len()),
            _ => meter.spend(1),
        })
    };
    let paid = request.commands.iter().try_for_each(|command| match command {
        Command::Execute(only) => statement(only),
        Command::Batch(steps) => steps.iter().try_for_each(|step| {
            meter.spend(step.condition.as_ref().map_or(1, size))?;
            statement(&step.statement)
        }),
        Command::Sequence(sql) | Command::Describe(sql) => text(sql),
        Command::GetAutocommit => meter.spend(1),
    });
    paid.or_else(|_| meter.carry_on(0))
}

fn size(condition: &Condition) -> u64 {
    1 + match condition {
        Condition::Not(inner) => size(inner),
        Condition::And(inner) | Condition::Or(inner) => inner.iter().map(size).sum(),
        _ => 0,
    }
}

pub fn run(runner: &mut Runner, command: &Command) -> Result<Result<Output, SqlError>, Stop> {
    let result = separate(match command {
        Command::Execute(statement) => runner.execute(statement).map(Output::Execute),
        Command::Batch(steps) => Ok(Output::Batch(batch(runner, steps)?)),
        Command::Sequence(script) => sequence(runner, script).map(|()| Output::Sequence),
        Command::Describe(sql) => runner.describe(sql).map(Output::Describe),
        Command::GetAutocommit => Ok(Output::Autocommit(runner.is_autocommit())),
    })?;
    let words = match &result {
        Ok(Output::Execute(rows)) => rows.columns.json().len(),
        Ok(Output::Describe(it)) => {
            let params = it.params.iter().map(|name| name.as_ref().map_or(1, String::len));
            it.columns.json().len() + params.sum::<usize>()
        }
        Ok(_) => 0,
        Err(error) => error.message.len(),
    };
    count_words(runner, words).map(|()| result)
}

/// Names and messages are in the reply too, and a short request can repeat long ones very often.
fn count_words(runner: &Runner, bytes: usize) -> Result<(), Stop> {
    let meter = &runner.host.meter;
    meter.footprint.word_bytes.update(|held| held + bytes);
    if meter.footprint.word_bytes.get() > WORD_BYTES {
        return Err(Code::TooLarge
            .error(format!(
                "the reply would have over {} MiB of column names and errors: send \
                 fewer statements at once",
                WORD_BYTES >> 20
            ))
            .into());
    }
    meter.carry_on((bytes / BYTES_TO_A_STEP) as u64)
}

/// A statement's failure is a result for the client, but a stop ends the request.
fn separate<T>(result: Result<T, Failure>) -> Result<Result<T, SqlError>, Stop> {
    match result {
        Ok(output) => Ok(Ok(output)),
        Err(Failure::Statement(error)) => Ok(Err(error)),
        Err(Failure::Request(stop)) => Err(stop),
    }
}

fn batch(runner: &mut Runner, steps: &[Step]) -> Result<Vec<StepResult>, Stop> {
    let mut results = Vec::with_capacity(steps.len());
    for step in steps {
        let holds = |when: &Condition| when.holds(&results, runner.is_autocommit());
        let wanted = step.condition.as_ref().is_none_or(holds);
        let result = wanted.then(|| separate(runner.execute(&step.statement))).transpose()?;
        match &result {
            Some(Ok(rows)) => count_words(runner, rows.columns.json().len())?,
            Some(Err(error)) => count_words(runner, error.message.len())?,
            None => {}
        }
        results.push(result);
    }
    Ok(results)
}

fn sequence(runner: &mut Runner, script: &str) -> Result<(), Failure> {
    runner.parsing(script, || syntax::split(script))?.into_iter().try_for_each(|sql| {
        runner.execute(&Statement { want_rows: false, ..Statement::new(sql, Vec::new()) }).map(drop)
    })
}
