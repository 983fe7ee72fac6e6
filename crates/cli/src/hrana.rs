//! As much of a Hrana client as the shell needs: one stream, one statement at a time.

use crate::remote::Remote;
use anyhow::Result;
use serde_json::{Value, json};
use tidewater_client::Failure;

pub struct Stream<'a> {
    remote: &'a Remote,
    /// Such as `/db/acme/at/12/`.
    path: String,
    baton: Value,
    pub in_transaction: bool,
}

impl<'a> Stream<'a> {
    pub fn new(remote: &'a Remote, path: String) -> Self {
        Self { remote, path, baton: Value::Null, in_transaction: false }
    }

    /// Returns `{"columns", "rows", "affected"}`, with plain JSON values.
    pub fn execute(&mut self, sql: &str, args: &[&str]) -> Result<Value> {
        let args: Vec<_> = args.iter().map(|arg| json!({"type": "text", "value": arg})).collect();
        let execute = json!({"type": "execute", "stmt": {"sql": sql, "args": args}});
        let results = self.pipeline(json!([execute, {"type": "get_autocommit"}]))?;
        self.in_transaction = results[1]["response"]["is_autocommit"] == false;
        if results[0]["type"] != "ok" {
            return Err(Failure::new(200, &results[0]["error"]).into());
        }
        let result = &results[0]["response"]["result"];
        let map = |list: &Value, each: &dyn Fn(&Value) -> Value| -> Value {
            crate::table::list(list).iter().map(each).collect()
        };
        Ok(json!({
            "columns": map(&result["cols"], &|column| column["name"].clone()),
            "rows": map(&result["rows"], &|row| map(row, &plain)),
            "affected": result["affected_row_count"],
        }))
    }

    /// Runs statements separated by semicolons and ends the stream, rolling back what is left open.
    pub fn script(&mut self, sql: &str) -> Result<()> {
        let results =
            self.pipeline(json!([{"type": "sequence", "sql": sql}, {"type": "close"}]))?;
        match results[0]["type"] == "ok" {
            true => Ok(()),
            false => Err(Failure::new(200, &results[0]["error"]).into()),
        }
    }

    /// A request that fails as a whole ends the stream, and the next starts a new one.
    fn pipeline(&mut self, requests: Value) -> Result<Value> {
        self.in_transaction = false;
        let body = json!({"baton": self.baton.take(), "requests": requests});
        let mut reply = self.remote.post(&format!("{}v3/pipeline", self.path), body)?;
        self.baton = reply["baton"].take();
        Ok(reply["results"].take())
    }
}

/// Rolls back at once, rather than keep other writers waiting until the transaction times out.
impl Drop for Stream<'_> {
    fn drop(&mut self) {
        if self.in_transaction {
            let _ = self.pipeline(json!([{"type": "close"}]));
        }
    }
}

fn plain(cell: &Value) -> Value {
    let value = &cell["value"];
    match cell["type"].as_str() {
        Some("integer") => json!(value.as_str().and_then(|digits| digits.parse::<i64>().ok())),
        Some("float") if value.is_number() => json!(value.as_f64()),
        Some("blob") => {
            let unpadded = cell["base64"].as_str().unwrap_or_default();
            let width = unpadded.len().next_multiple_of(4);
            json!({"base64": format!("{unpadded:=<width$}")})
        }
        _ => value.clone(),
    }
}
