//! A Hrana stream, which unlike the plain client can leave a transaction open.

use crate::record::Table;
use serde_json::{Value, json};
use tidewater_dev::{Client, Failure, from_hrana};

pub struct Stream<'a> {
    client: &'a Client,
    path: String,
    baton: Value,
    /// From the last reply's `Tidewater-Position`.
    pub lsn: Option<i64>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Then {
    StayOpen,
    Close,
}

impl<'a> Stream<'a> {
    /// `db` is what follows `/db/`.
    pub fn new(client: &'a Client, db: &str, version: Option<u32>) -> Self {
        let schema = version.map(|version| format!("/schema/{version}")).unwrap_or_default();
        let path = format!("/db/{db}{schema}/v2/pipeline");
        Self { client, path, baton: Value::Null, lsn: None }
    }

    /// Runs each statement if the one before it succeeded. Returns their rows, or the first failure.
    pub fn run(&mut self, statements: &[String], then: Then) -> Result<Vec<Table>, Failure> {
        let step = |(index, sql): (usize, _)| {
            let condition = index.checked_sub(1).map(|step| json!({"type": "ok", "step": step}));
            json!({"stmt": {"sql": sql}, "condition": condition})
        };
        let steps: Vec<_> = statements.iter().enumerate().map(step).collect();
        let request = match statements {
            [sql] => json!({"type": "execute", "stmt": {"sql": sql}}),
            _ => json!({"type": "batch", "batch": {"steps": steps}}),
        };
        let mut requests = vec![request];
        requests.extend((then == Then::Close).then(|| json!({"type": "close"})));
        let body = json!({"baton": self.baton, "requests": requests});
        let mut reply = self.client.request(reqwest::Method::POST, &self.path, Some(&body))?;
        self.baton = reply.body["baton"].take();
        let position = reply.headers.get("tidewater-position").and_then(|it| it.to_str().ok());
        self.lsn = position.and_then(|position| position.split_once('.')?.1.parse().ok());

        let first = &reply.body["results"][0];
        let result = &first["response"]["result"];
        let errors = list(&result["step_errors"]).chain([&first["error"]]);
        if let Some(error) = errors.into_iter().find(|error| !error.is_null()) {
            return Err(Failure::new(200, error));
        }
        Ok(match statements {
            [_] => vec![table(result)],
            _ => list(&result["step_results"]).map(table).collect(),
        })
    }

    pub fn query(&mut self, sql: &str) -> Result<Table, Failure> {
        Ok(self.run(&[sql.into()], Then::Close)?.remove(0))
    }
}

/// Frees the database's other writers at once, if the node can be reached.
impl Drop for Stream<'_> {
    fn drop(&mut self) {
        if !self.baton.is_null() {
            let close = json!({"baton": self.baton, "requests": [{"type": "close"}]});
            let _ = self.client.post(&self.path, close);
        }
    }
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

fn table(result: &Value) -> Table {
    let name = |column: &Value| column["name"].as_str().unwrap_or_default().into();
    Table {
        snapshot: None,
        columns: list(&result["cols"]).map(name).collect(),
        rows: list(&result["rows"]).map(|row| list(row).map(from_hrana).collect()).collect(),
    }
}
