//! What a client gets back. A reply that can't be read leaves the outcome unknown.

use super::Cell;
use crate::{Failure, Result};
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

/// The reply to a pipeline.
#[derive(Deserialize)]
pub struct Pipeline<'a> {
    pub baton: Option<String>,
    #[serde(borrow)]
    pub results: Vec<Outcome<'a>>,
}

/// How one request ended, in a pipeline or as a WebSocket's message.
#[derive(Deserialize)]
pub struct Outcome<'a> {
    #[serde(borrow)]
    response: Option<Response<'a>>,
    error: Option<Value>,
}

#[derive(Default, Deserialize)]
struct Response<'a> {
    #[serde(borrow)]
    result: Option<StatementResult<'a>>,
    is_autocommit: Option<bool>,
}

/// A batch's result is read as one of these too, and has only steps.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct StatementResult<'a> {
    #[serde(borrow)]
    cols: Option<&'a RawValue>,
    #[serde(borrow)]
    pub rows: Vec<Vec<Cell<'a>>>,
    pub affected_row_count: u64,
    #[serde(borrow)]
    step_results: Option<Vec<Option<StatementResult<'a>>>>,
    step_errors: Vec<Option<Value>>,
}

/// What a request that succeeded gave, in plain JSON.
#[derive(Debug)]
pub struct Answer {
    /// One for each statement that ran.
    pub tables: Vec<Table>,
    pub is_autocommit: Option<bool>,
}

#[derive(Debug, Default, serde::Serialize)]
pub struct Table {
    pub columns: Vec<Option<String>>,
    pub rows: Vec<Vec<Value>>,
    pub affected: u64,
}

fn parse<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T> {
    serde_json::from_slice(json).map_err(|error| {
        let start = String::from_utf8_lossy(&json[..json.len().min(200)]);
        Failure::unreadable(format_args!("{error}, in {start:?}"))
    })
}

impl<'a> Pipeline<'a> {
    pub fn parse(body: &'a [u8]) -> Result<Self> {
        parse(body)
    }
}

impl<'a> Outcome<'a> {
    pub fn parse(message: &'a [u8]) -> Result<Self> {
        parse(message)
    }

    /// The result of each statement that ran, or the first failure.
    pub fn results(self) -> Result<Vec<StatementResult<'a>>> {
        let result = self.response.and_then(|response| response.result);
        let step_errors = result.iter().flat_map(|result| result.step_errors.iter().flatten());
        if let Some(error) = self.error.iter().chain(step_errors).next() {
            return Err(Failure::new(200, error));
        }
        Ok(match result {
            Some(StatementResult { step_results: Some(steps), .. }) => {
                steps.into_iter().flatten().collect()
            }
            only => only.into_iter().collect(),
        })
    }

    pub fn answer(self) -> Result<Answer> {
        let is_autocommit = self.response.as_ref().and_then(|response| response.is_autocommit);
        let tables = self.results()?.iter().map(StatementResult::table).collect::<Result<_>>()?;
        Ok(Answer { tables, is_autocommit })
    }
}

impl StatementResult<'_> {
    fn table(&self) -> Result<Table> {
        #[derive(Deserialize)]
        struct Column {
            name: Option<String>,
        }
        let columns: Vec<Column> = parse(self.cols.map_or("[]", RawValue::get).as_bytes())?;
        Ok(Table {
            columns: columns.into_iter().map(|column| column.name).collect(),
            rows: self.rows.iter().map(|row| row.iter().map(Cell::to_json).collect()).collect(),
            affected: self.affected_row_count,
        })
    }
}

impl Answer {
    /// For a request of one statement.
    pub fn table(mut self) -> Table {
        self.tables.pop().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;
    use tidewater_model::Code;

    fn rows(cells: &str) -> Result<Value> {
        let message = format!(r#"{{"response": {{"result": {{"rows": [[{cells}]]}}}}}}"#);
        Ok(json!(Outcome::parse(message.as_bytes())?.answer()?.table().rows))
    }

    #[test]
    fn every_kind_of_value_is_read_and_a_wrong_one_is_no_null() {
        let cells = r#"{"type": "float", "value": -1e999}, {"type": "float", "value": 7},
            {"type": "integer", "value": "-9223372036854775808"}, {"type": "null"},
            {"value": "a\"\n", "type": "text"}, {"type": "blob", "base64": "AP8"}"#;
        let expected =
            json!([[{"real": "-inf"}, 7.0, i64::MIN, null, "a\"\n", {"base64": "AP8="}]]);
        assert_eq!(rows(cells).unwrap(), expected);
        for wrong in [r#"{"type": "integer", "value": "x"}"#, r#"{"type": "float"}"#, "7", "<html>"]
        {
            assert!(rows(wrong).unwrap_err().is(Code::OutcomeUnknown), "{wrong}");
        }
    }
}
