//! Reads the app over the Postgres protocol, in one repeatable transaction of prepared statements.

use super::analysts::{Row, Rows, join};
use crate::record::{Moment, Table, blob, failure};
use serde_json::{Value, json};
use std::time::{Duration, SystemTime};
use tidewater_dev::Failure;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Config, Error, NoTls};

pub fn look(address: &Config, app: &str, at: Moment, seconds: u64) -> Result<Table, Failure> {
    let look = async {
        let (client, connection) = address.clone().dbname(app).connect(NoTls).await?;
        tokio::spawn(connection);
        read(&client, at).await
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let in_time = async { tokio::time::timeout(Duration::from_secs(seconds), look).await };
    let outcome = runtime.expect("a runtime starts").block_on(in_time);
    outcome.map_err(|late| failure("OUTCOME_UNKNOWN", late))?.map_err(|error| refusal(&error))
}

async fn read(client: &Client, at: Moment) -> Result<Table, Error> {
    if let Some(at) = at.to_json() {
        let at = at.to_string();
        client.batch_execute(&format!("SET tidewater.at = '{}'", at.trim_matches('"'))).await?;
    }
    client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    let tips = select(client, "SELECT _db, n, tag FROM tip").await?;
    // A mixed column is sent as text, which would hide its values' classes.
    let spell = |column: &tokio_postgres::Column| match column.name() {
        name if name.starts_with("value_") => ["integer", "text", "blob"]
            .map(|class| format!("as_{class}({name}) AS {name}_{class}"))
            .join(", "),
        name => name.into(),
    };
    let all = client.prepare("SELECT * FROM entries").await?;
    let list: Vec<_> = all.columns().iter().map(spell).collect();
    let entries = select(client, &format!("SELECT {} FROM entries", list.join(", "))).await?;
    let snapshot: String = client.query_one("SHOW tidewater.snapshot", &[]).await?.try_get(0)?;
    Ok(join(snapshot.parse().unwrap_or_default(), entries, tips))
}

async fn select(client: &Client, sql: &str) -> Result<Rows, Error> {
    let statement = client.prepare(sql).await?;
    let columns: Vec<String> = statement.columns().iter().map(|it| it.name().into()).collect();
    let cells = |row: &tokio_postgres::Row| -> Result<Row, Error> {
        columns.iter().zip(0..).map(|(name, at)| Ok((name.clone(), cell(row, at)?))).collect()
    };
    let rows = client.query(&statement, &[]).await?.iter().map(cells).collect::<Result<_, _>>()?;
    Ok(Rows { columns, rows })
}

fn cell(row: &tokio_postgres::Row, at: usize) -> Result<Value, Error> {
    let show = |time: SystemTime| jiff::Timestamp::try_from(time).ok();
    Ok(match *row.columns()[at].type_() {
        Type::INT4 => json!(row.try_get::<_, Option<i32>>(at)?),
        Type::INT8 => json!(row.try_get::<_, Option<i64>>(at)?),
        Type::BYTEA => json!(row.try_get::<_, Option<&[u8]>>(at)?.map(blob)),
        Type::TIMESTAMPTZ => json!(row.try_get::<_, Option<SystemTime>>(at)?.and_then(show)),
        _ => json!(row.try_get::<_, Option<&str>>(at)?),
    })
}

/// Under the code that the query API would give, where the message starts with one.
fn refusal(error: &Error) -> Failure {
    let Some(refusal) = error.as_db_error() else {
        let is_io = std::error::Error::source(error).is_some_and(|it| it.is::<std::io::Error>());
        let code = if is_io || error.is_closed() { "OUTCOME_UNKNOWN" } else { "UNREADABLE" };
        return failure(code, format!("{error:?}"));
    };
    match (refusal.code().code(), refusal.message().split_once(": ")) {
        ("40001" | "72000", Some((code, message))) => failure(code, message),
        (sqlstate, _) => failure(sqlstate, refusal.message()),
    }
}
