//! Runs SQL on the catalog.
//!
//! Reads are linearizable. A write is one transaction with an idempotency key, so it is applied at
//! most once however often a failover makes the router send it.

use crate::{Router, Timeouts};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value as Json;
use std::time::{Duration, Instant};
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::sql::{Access, Command, Condition, Output, SqlRequest, Statement, Step};
use tidewater_model::{Code, DbId, Error, GroupId, Result, Timestamp, Value};

/// SQL for the time at the catalog's leader. The node that asks may have a wrong clock.
pub const CATALOG_CLOCK: &str = "(CAST(round(unixepoch('subsec') * 1000) AS INTEGER) * 1000)";

/// A statement and its arguments.
#[derive(Clone, Debug)]
pub struct Sql(Statement);

impl Sql {
    pub fn new(sql: impl Into<String>) -> Self {
        Self(Statement::new(sql, Vec::new()))
    }

    /// Binds anything that serializes as an integer, a string, a boolean or nothing.
    #[must_use]
    pub fn bind(mut self, value: impl Serialize) -> Self {
        self.0.args.push(match serde_json::to_value(value).expect("an argument serializes") {
            Json::Null => Value::Null,
            Json::Bool(truth) => Value::Integer(truth.into()),
            Json::Number(number) => Value::Integer(number.as_i64().expect("an integer")),
            Json::String(text) => Value::Text(text.into()),
            Json::Array(_) | Json::Object(_) => panic!("lists are bound through `json`"),
        });
        self
    }

    #[must_use]
    pub fn bind_blob(mut self, bytes: Vec<u8>) -> Self {
        self.0.args.push(Value::Blob(bytes));
        self
    }
}

/// A list or a structure as one argument, for `json_each` or a JSON column.
pub fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("an argument serializes")
}

/// One row, read from left to right. Only this crate's tables are read, so a mismatch is a bug.
pub struct Row(std::vec::IntoIter<Value>);

impl Row {
    pub fn get<T: DeserializeOwned>(&mut self) -> T {
        let value = match self.0.next() {
            Some(Value::Null) => Json::Null,
            Some(Value::Integer(n)) => n.into(),
            Some(Value::Text(text)) => String::from_utf8_lossy(&text).into(),
            other => panic!("unexpected {other:?} in the catalog"),
        };
        serde_json::from_value(value).expect("a catalog column of the expected type")
    }

    pub fn flag(&mut self) -> bool {
        self.get::<i64>() != 0
    }

    pub fn json<T: DeserializeOwned>(&mut self) -> T {
        serde_json::from_str(&self.get::<String>()).expect("well-formed JSON in the catalog")
    }

    pub fn blob(&mut self) -> Vec<u8> {
        let Some(Value::Blob(bytes)) = self.0.next() else { panic!("a blob in the catalog") };
        bytes
    }
}

/// The catalog, as reached from one node.
#[derive(Clone, Copy)]
pub struct Catalog<'a> {
    router: &'a Router,
    timeouts: Timeouts,
}

impl Router {
    pub fn catalog(&self) -> Catalog<'_> {
        Catalog { router: self, timeouts: Timeouts::COMMIT }
    }
}

impl Catalog<'_> {
    /// The present, by the one clock that dates releases, a database's tokens and their revocations. Any
    /// node may take those calls, but only one whose clock agrees with its peers' leads the catalog.
    pub async fn now(&self) -> Result<Timestamp> {
        let asked = Instant::now();
        let sql = Sql::new(format!("SELECT {CATALOG_CLOCK}"));
        let earliest: Timestamp = self.read(sql, |row| row.get()).await?[0];
        // SQLite gives whole milliseconds, so this node's clock fills in the rest if it can.
        let latest = earliest.plus(asked.elapsed() + Duration::from_millis(1));
        Ok(self.router.net().now().clamp(earliest, latest))
    }

    #[must_use]
    pub fn within(self, timeouts: Timeouts) -> Self {
        Self { timeouts, ..self }
    }

    pub async fn read<T>(self, sql: Sql, mut each: impl FnMut(&mut Row) -> T) -> Result<Vec<T>> {
        let [mut rows] = self.read_all([sql]).await?;
        Ok(rows.iter_mut().map(&mut each).collect())
    }

    /// Runs several queries on one state.
    pub async fn read_all<const N: usize>(self, queries: [Sql; N]) -> Result<[Vec<Row>; N]> {
        let request = SqlRequest { access: Access::ReadOnly, ..SqlRequest::default() };
        Ok(to_array(self.transact(queries.into(), request).await?))
    }

    /// Applies all the statements or none, and returns each one's rows.
    pub async fn write<const N: usize>(self, statements: [Sql; N]) -> Result<[Vec<Row>; N]> {
        Ok(to_array(self.write_all(statements.into()).await?))
    }

    pub async fn write_all(self, statements: Vec<Sql>) -> Result<Vec<Vec<Row>>> {
        let idempotency_key = Some(format!("{:032x}", rand::random::<u128>()));
        self.transact(statements, SqlRequest { idempotency_key, ..SqlRequest::default() }).await
    }

    async fn transact(self, statements: Vec<Sql>, request: SqlRequest) -> Result<Vec<Vec<Row>>> {
        let count = statements.len();
        let begin = if request.access == Access::ReadOnly { "BEGIN" } else { "BEGIN IMMEDIATE" };
        let all = [Sql::new(begin)].into_iter().chain(statements).chain([Sql::new("COMMIT")]);
        let step = |(index, Sql(statement)): (u32, Sql)| Step {
            condition: index.checked_sub(1).map(Condition::Ok),
            statement,
        };
        let commands = vec![Command::Batch((0..).zip(all).map(step).collect())];
        let request = SqlRequest { commands, close: true, ..request };
        let call = GroupCall::Sql { db: DbId::CATALOG, request, witness: None };
        let reply = self.router.call_group(GroupId::CATALOG, call, self.timeouts).await;
        let (GroupReply::Sql(mut reply), _) = reply.map_err(unreachable_catalog)? else {
            unreachable!("SQL is answered with SQL")
        };
        let failed = |error| Code::Unavailable.error(format!("the catalog refused: {error}"));
        let Output::Batch(steps) = reply.results.remove(0).map_err(failed)? else {
            unreachable!("a batch is answered with a batch")
        };
        let steps = steps.into_iter().flatten().collect::<Result<Vec<_>, _>>().map_err(failed)?;
        let rows = |values: Vec<Vec<Value>>| values.into_iter().map(|row| Row(row.into_iter()));
        Ok(steps[1..=count].iter().map(|step| rows(step.to_vecs()).collect()).collect())
    }
}

fn to_array<const N: usize>(results: Vec<Vec<Row>>) -> [Vec<Row>; N] {
    results.try_into().unwrap_or_else(|_| unreachable!("one result for each statement"))
}

/// Whatever stopped the catalog, it must not read as an answer about the user's database.
fn unreachable_catalog(error: Error) -> Error {
    let code = if error.code == Code::OutcomeUnknown { error.code } else { Code::Unavailable };
    code.error(format!("the catalog is not answering: {error}"))
}
