//! Both transports against the Hrana specifications, and against input that breaks them.

mod fuzz;
mod http;
mod socket;

use tidewater_hrana::Encode;
use tidewater_model::sql::{
    Command, Description, Output, ResultColumn, Rows, SqlError, SqlReply, SqlRequest, Statement,
    TransactionId,
};

/// Stands in for a database. A statement returns its arguments twice, as two rows; `FAIL` fails,
/// and `BEGIN` opens a transaction.
fn echo(request: &SqlRequest) -> SqlReply {
    let mut session = request.session.clone();
    let mut run = |statement: &Statement| {
        match &*statement.sql {
            "FAIL" => return Err(SqlError { code: "SQLITE_ERROR".into(), message: "no".into() }),
            "BEGIN" => session.transaction = Some(TransactionId(1)),
            _ => {}
        }
        let mut values = Vec::new();
        let twice = statement.args.iter().chain(&statement.args);
        twice.for_each(|value| value.as_ref().encode(&mut values));
        let column = |_| ResultColumn { name: statement.sql.clone(), declared_type: None };
        let columns = statement.args.iter().map(column).collect();
        Ok(Rows { columns, values: values.into(), affected: 2, last_insert_rowid: Some(-9) })
    };
    let results = request.commands.iter().map(|command| match command {
        Command::Execute(statement) => run(statement).map(Output::Execute),
        Command::Batch(steps) => Ok(Output::Batch(
            steps.iter().map(|s| s.condition.is_none().then(|| run(&s.statement))).collect(),
        )),
        Command::Sequence(_) => Ok(Output::Sequence),
        Command::GetAutocommit => Ok(Output::Autocommit(true)),
        Command::Describe(_) => Ok(Output::Describe(Description {
            params: vec![None, Some(":a".into())],
            columns: [ResultColumn { name: "n".into(), declared_type: Some("INT".into()) }]
                .into_iter()
                .collect(),
            is_explain: false,
            is_readonly: true,
        })),
    });
    SqlReply { results: results.collect(), session, position: Default::default(), used: None }
}

fn text(message: impl Encode) -> String {
    let mut out = Vec::new();
    message.encode(&mut out).unwrap();
    String::from_utf8(out).unwrap()
}
