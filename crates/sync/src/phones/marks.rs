//! What a database remembers of each writer's transactions, in a table of its own.
//!
//! A writer's row whose `first` is 0 has its mark in `last`. Each other row says that the numbers from
//! `first` to `last` were not applied, and why. Every other number up to the mark was applied.

use super::Caller;
use super::values::SAFE_INTEGER;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use tidewater_model::schema::{MARKING, SYNC_WRITERS};
use tidewater_model::sql::{Rows, Statement};
use tidewater_model::{Code, Result, Value};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Writer(String);

impl TryFrom<String> for Writer {
    type Error = &'static str;

    fn try_from(id: String) -> Result<Self, Self::Error> {
        let is_allowed = |it: u8| it.is_ascii_alphanumeric() || b"-_".contains(&it);
        let is_valid = (1..=128).contains(&id.len()) && id.bytes().all(is_allowed);
        is_valid.then_some(Self(id)).ok_or("a writer is 1 to 128 of A-Z, a-z, 0-9, - and _")
    }
}

/// A transaction's number among its writer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "u64")]
pub struct Seq(i64);

impl TryFrom<u64> for Seq {
    type Error = &'static str;

    fn try_from(seq: u64) -> Result<Self, Self::Error> {
        let is_valid = (1..=SAFE_INTEGER).contains(&seq);
        is_valid.then_some(Self(seq.cast_signed())).ok_or("a seq is from 1 to 2^53 - 1")
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub enum Reason {
    Constraint,
    RowMissing,
    SchemaChanged,
    NotWritable,
    Skipped,
    Invalid,
    NotOwned,
}

impl Reason {
    pub fn because(self, message: impl AsRef<str>) -> Rejection {
        Rejection { code: self, message: message.as_ref().chars().take(2000).collect(), op: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rejection {
    pub code: Reason,
    pub message: String,
    pub op: Option<usize>,
}

#[derive(Clone, Default)]
pub struct Marks {
    pub by_writer: BTreeMap<Writer, i64>,
    rejections: Vec<(Writer, RangeInclusive<i64>, Rejection)>,
}

impl Marks {
    /// Those of these writers, with their rejections from the number `since` on.
    pub async fn read(caller: &Caller, writers: &[Writer], since: Option<Seq>) -> Result<Self> {
        Self::of(writers, &caller.read_if_made(None, Self::query(writers, since)).await?.0)
    }

    pub fn query(writers: &[Writer], since: Option<Seq>) -> Statement {
        let select = format!(
            "SELECT writer, first, last, rejection FROM {SYNC_WRITERS}
             WHERE writer IN (SELECT value FROM json_each(?)) AND (first = 0 OR last >= ?)"
        );
        let since = since.map_or(Value::Null, |it| it.0.into());
        let args = vec![serde_json::json!(writers).to_string().as_str().into(), since];
        Statement::new(select, args)
    }

    /// `rows` answers [`Marks::query`].
    pub fn of(writers: &[Writer], rows: &Rows) -> Result<Self> {
        let by_writer = writers.iter().map(|it| (it.clone(), 0)).collect();
        let mut marks = Self { by_writer, ..Self::default() };
        for row in rows.to_vecs() {
            marks.take(&row).ok_or_else(|| {
                Code::Conflict.error(format!(
                    "somebody has written to {SYNC_WRITERS}, which only sync may change: undo that"
                ))
            })?;
        }
        Ok(marks)
    }

    fn take(&mut self, row: &[Value]) -> Option<()> {
        let [Value::Text(writer), Value::Integer(first), Value::Integer(last), why] = row else {
            return None;
        };
        let writer = Writer(String::from_utf8(writer.clone()).ok()?);
        match why {
            Value::Text(json) => {
                self.rejections.push((writer, *first..=*last, serde_json::from_slice(json).ok()?));
            }
            _ => _ = self.by_writer.insert(writer, (*first == 0).then_some(*last)?),
        }
        Some(())
    }

    /// `None` if the home has yet to decide.
    pub fn outcome(&self, writer: &Writer, seq: Seq) -> Option<Result<(), Rejection>> {
        let mut rejections = self.rejections.iter();
        let found = rejections.find(|it| it.0 == *writer && it.1.contains(&seq.0));
        (seq.0 <= self.by_writer[writer]).then(|| found.map_or(Ok(()), |it| Err(it.2.clone())))
    }

    /// The statements that record an outcome, each of which must change one row. The first changes none
    /// if another request has moved the mark since it was read.
    pub fn record(&mut self, writer: &Writer, seq: Seq, why: Option<&Rejection>) -> Vec<Statement> {
        let mark = self.by_writer.insert(writer.clone(), seq.0).unwrap_or_default();
        let (id, [add_row, move_mark]) = (Value::from(&*writer.0), MARKING);
        let insert = |numbers: RangeInclusive<i64>, why: Option<&Rejection>| {
            let why =
                why.map_or(Value::Null, |it| serde_json::json!(it).to_string().as_str().into());
            let args = vec![id.clone(), (*numbers.start()).into(), (*numbers.end()).into(), why];
            Statement::new(add_row, args)
        };
        let mut statements = vec![match mark {
            0 => insert(0..=seq.0, None),
            _ => Statement::new(move_mark, vec![seq.0.into(), id.clone(), mark.into()]),
        }];
        let skipped = (mark + 1 < seq.0).then(|| {
            let why = "a later transaction of the same writer reached the home first";
            (mark + 1..=seq.0 - 1, Reason::Skipped.because(why))
        });
        for (numbers, why) in skipped.into_iter().chain(why.map(|it| (seq.0..=seq.0, it.clone()))) {
            statements.push(insert(numbers.clone(), Some(&why)));
            self.rejections.push((writer.clone(), numbers, why));
        }
        statements
    }
}
