//! The JSON that clients send.
//!
//! Hrana tags its unions with a `type` field. Serde's tagged enums would buffer each one as a tree
//! first, so each is a flat struct here, with every variant's fields as options. Unknown fields
//! are ignored, as the protocol demands.

use base64::engine::{DecodePaddingMode, Engine, GeneralPurpose, GeneralPurposeConfig};
use serde::Deserialize;
use serde::de::{self, Deserializer, Visitor};
use std::borrow::Cow;
use std::fmt;
use tidewater_model::{Code, Error, Result, Value};

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

pub(crate) fn parse<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T> {
    // One pass over the whole text is quicker than the parser's check of each string.
    let json = str::from_utf8(json).map_err(malformed)?;
    serde_json::from_str(json).map_err(malformed)
}

pub(crate) fn malformed(cause: impl fmt::Display) -> Error {
    // The parser quotes what it didn't expect, however long that is.
    let cause: String = cause.to_string().chars().take(300).collect();
    Code::BadRequest.error(format!("this is not a valid Hrana request: {cause}"))
}

pub(crate) fn in_use(field: &str, id: i32) -> Error {
    malformed(format_args!("{field} {id} is in use: close it first"))
}

pub(crate) fn required<T>(field: Option<T>, name: &str) -> Result<T> {
    field.ok_or_else(|| malformed(format_args!("missing field `{name}`")))
}

#[derive(Deserialize)]
pub(crate) struct Request {
    #[serde(rename = "type")]
    pub kind: RequestKind,
    pub stmt: Option<Stmt>,
    pub batch: Option<Batch>,
    pub sql: Option<String>,
    pub sql_id: Option<i32>,
    pub stream_id: Option<i32>,
    pub cursor_id: Option<i32>,
    pub max_count: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RequestKind {
    Execute,
    Batch,
    Sequence,
    Describe,
    GetAutocommit,
    StoreSql,
    CloseSql,
    Close,
    OpenStream,
    CloseStream,
    OpenCursor,
    FetchCursor,
    CloseCursor,
}

#[derive(Deserialize)]
pub(crate) struct Stmt {
    pub sql: Option<String>,
    pub sql_id: Option<i32>,
    pub args: Option<Vec<Arg>>,
    pub named_args: Option<Vec<NamedArg>>,
    pub want_rows: Option<bool>,
}

#[derive(Deserialize)]
pub(crate) struct NamedArg {
    pub name: String,
    pub value: Arg,
}

#[derive(Deserialize)]
pub(crate) struct Batch {
    pub steps: Vec<Step>,
    #[serde(default, rename = "replication_index", deserialize_with = "is_given")]
    pub has_replication_index: bool,
}

/// Even as null.
fn is_given<'de, D: Deserializer<'de>>(field: D) -> Result<bool, D::Error> {
    de::IgnoredAny::deserialize(field).map(|_| true)
}

#[derive(Deserialize)]
pub(crate) struct Step {
    pub condition: Option<Box<Cond>>,
    pub stmt: Stmt,
}

#[derive(Deserialize)]
pub(crate) struct Cond {
    #[serde(rename = "type")]
    pub kind: CondKind,
    pub step: Option<u32>,
    pub cond: Option<Box<Cond>>,
    pub conds: Option<Vec<Cond>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CondKind {
    Ok,
    Error,
    Not,
    And,
    Or,
    IsAutocommit,
}

pub(crate) struct Arg(pub Value);

#[derive(Deserialize)]
struct TaggedValue<'a> {
    #[serde(rename = "type")]
    kind: ValueKind,
    #[serde(borrow)]
    value: Option<Scalar<'a>>,
    #[serde(borrow)]
    base64: Option<Scalar<'a>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ValueKind {
    Null,
    Integer,
    Float,
    Text,
    Blob,
}

impl<'de> Deserialize<'de> for Arg {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        TaggedValue::deserialize(deserializer)?.into_value().map(Self).map_err(de::Error::custom)
    }
}

impl TaggedValue<'_> {
    fn into_value(self) -> Result<Value, &'static str> {
        const INTEGER: &str = "an integer's `value` must be a string of digits that fits 64 bits";
        const BLOB: &str = "a blob's `base64` must be a string in standard base64";
        Ok(match (self.kind, self.value) {
            (ValueKind::Null, _) => Value::Null,
            (ValueKind::Integer, Some(Scalar::Text(digits))) => {
                Value::Integer(digits.parse().map_err(|_| INTEGER)?)
            }
            (ValueKind::Integer, Some(Scalar::Integer(n))) => Value::Integer(n),
            (ValueKind::Integer, _) => return Err(INTEGER),
            (ValueKind::Float, Some(Scalar::Float(x))) => Value::Real(x),
            (ValueKind::Float, Some(Scalar::Integer(n))) => Value::Real(n as f64),
            // JSON has no number for these.
            (ValueKind::Float, Some(Scalar::Text(text))) if text == "Infinity" => {
                Value::Real(f64::INFINITY)
            }
            (ValueKind::Float, Some(Scalar::Text(text))) if text == "-Infinity" => {
                Value::Real(f64::NEG_INFINITY)
            }
            (ValueKind::Float, _) => return Err("a float's `value` must be a number"),
            (ValueKind::Text, Some(Scalar::Text(text))) => Value::Text(text.into_owned().into()),
            (ValueKind::Text, _) => return Err("a text's `value` must be a string"),
            (ValueKind::Blob, _) => match self.base64 {
                Some(Scalar::Text(text)) => Value::Blob(BASE64.decode(&*text).map_err(|_| BLOB)?),
                _ => return Err(BLOB),
            },
        })
    }
}

/// A field whose meaning depends on a tag that may come after it.
enum Scalar<'a> {
    Text(Cow<'a, str>),
    Integer(i64),
    Float(f64),
}

impl<'de: 'a, 'a> Deserialize<'de> for Scalar<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ScalarVisitor)
    }
}

struct ScalarVisitor;

impl<'de> Visitor<'de> for ScalarVisitor {
    type Value = Scalar<'de>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string or a number")
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
        Ok(Scalar::Text(Cow::Borrowed(text)))
    }

    fn visit_str<E>(self, text: &str) -> Result<Self::Value, E> {
        Ok(Scalar::Text(Cow::Owned(text.into())))
    }

    fn visit_i64<E>(self, n: i64) -> Result<Self::Value, E> {
        Ok(Scalar::Integer(n))
    }

    fn visit_u64<E>(self, n: u64) -> Result<Self::Value, E> {
        Ok(i64::try_from(n).map_or(Scalar::Float(n as f64), Scalar::Integer))
    }

    fn visit_f64<E>(self, x: f64) -> Result<Self::Value, E> {
        Ok(Scalar::Float(x))
    }
}
