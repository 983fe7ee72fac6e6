//! A request and its reply, whichever protocol carries them.

use crate::fleet::{Answer, Failure};
use crate::hrana;
use crate::rows::Cell;
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use std::rc::Rc;
use tidewater_direct::{Columns, StatementRows};
use tidewater_model::{Code, ValueRef};

pub struct Message<'a> {
    /// The database's own, with its closing slash.
    pub path: String,
    pub key: Option<uuid::Uuid>,
    /// Several run as one transaction.
    pub statements: Vec<(&'a str, Vec<Cell<'a>>)>,
}

impl Message<'_> {
    pub fn database(&self) -> &str {
        self.path.split('/').nth(2).expect("it starts with /db/NAME/")
    }

    pub fn pipeline_path(&self) -> String {
        [&self.path, "v2/pipeline"].concat()
    }

    pub fn pipeline(&self) -> Vec<u8> {
        hrana::encode_as_one(self.statements.clone())
    }
}

pub struct Reply {
    pub status: u16,
    pub body: Bytes,
    pub leader: Option<u64>,
    pub form: Form,
}

/// What the body is, if the status is 200.
pub enum Form {
    Pipeline,
    /// With the number of columns in each of the connection's slots.
    Rows(Rc<Vec<usize>>),
    FailedStatement,
}

impl Reply {
    /// Whether its database's home has too much to do, so that no other edge would do better.
    pub fn is_overloaded(&self) -> bool {
        self.status == 503 && self.body.starts_with(br#"{"overloaded":true"#)
    }

    /// Each statement's answer, or the first failure.
    pub fn answers(&self) -> Result<Vec<Answer<'_>>, Failure> {
        let widths = match &self.form {
            Form::Rows(widths) => widths,
            Form::FailedStatement if self.status == 200 => {
                let error = String::from_utf8_lossy(&self.body).into_owned();
                let is_unknown = error.contains(Code::OutcomeUnknown.name());
                return Err(if is_unknown { Failure::Unknown } else { Failure::Refused }(error));
            }
            _ => return hrana::decode((self.status, &self.body)),
        };
        let (mut body, mut answers) = (&*self.body, Vec::new());
        while !body.is_empty() {
            let answer = take_answer(&mut body, widths);
            answers.push(answer.map_err(|error| Failure::Unknown(format!("{error:#}")))?);
        }
        Ok(answers)
    }
}

pub fn count_columns(json: &[u8]) -> Result<usize> {
    Ok(serde_json::from_slice::<Vec<serde::de::IgnoredAny>>(json)?.len())
}

fn take_answer<'a>(body: &mut &'a [u8], widths: &[usize]) -> Result<Answer<'a>> {
    let result = StatementRows::take(body)?;
    let width = match result.columns {
        Columns::Slot(slot) => *widths.get(usize::from(slot)).context("an empty slot")?,
        Columns::Json(json) => count_columns(json)?,
    };
    let (mut rows, mut row) = (Vec::new(), Vec::with_capacity(width));
    for value in result.values() {
        row.push(match value? {
            ValueRef::Null => Cell::Null,
            ValueRef::Integer(n) => Cell::Integer(n),
            ValueRef::Real(x) => Cell::Real(x),
            ValueRef::Text(text) => Cell::Text(str::from_utf8(text)?.into()),
            ValueRef::Blob(_) => bail!("the benchmark writes no blob"),
        });
        if row.len() == width {
            rows.push(std::mem::replace(&mut row, Vec::with_capacity(width)));
        }
    }
    anyhow::ensure!(row.is_empty(), "a row lacks some of its columns");
    Ok(Answer { rows, affected: result.affected })
}
