//! One SQL value, in Hrana's JSON and in plain JSON.

use serde::de::Error as _;
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use std::borrow::Cow;

#[derive(Clone, Debug, PartialEq)]
pub enum Cell<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(Cow<'a, str>),
    /// In base64.
    Blob(Cow<'a, str>),
    /// Text that isn't UTF-8, in base64.
    RawText(Cow<'a, str>),
}

impl<'a> Cell<'a> {
    /// Reads what [`Cell::to_json`] writes. `true` and `false` are 1 and 0.
    pub fn from_json(value: &'a Value) -> Option<Self> {
        Some(match value {
            Value::Null => Self::Null,
            Value::Bool(flag) => Self::Integer(i64::from(*flag)),
            Value::Number(n) if n.is_f64() => Self::Real(n.as_f64()?),
            Value::Number(n) => Self::Integer(n.as_i64()?),
            Value::String(text) => Self::Text(text.into()),
            other => match other["real"].as_str() {
                Some(real) => Self::Real(real.parse().ok()?),
                None => Self::Blob(other["base64"].as_str()?.into()),
            },
        })
    }

    /// As in the replies about history: a blob is `{"base64"}`, and infinity is `{"real": "inf"}`.
    pub fn to_json(&self) -> Value {
        match self {
            Self::Null => Value::Null,
            Self::Integer(n) => json!(n),
            Self::Real(x) => crate::json::real(*x),
            Self::Text(text) => json!(text),
            Self::Blob(base64) => json!({"base64": padded(base64)}),
            Self::RawText(base64) => json!({"type": "text", "base64": padded(base64)}),
        }
    }
}

fn padded(base64: &str) -> String {
    format!("{base64}{}", "=".repeat(base64.len().next_multiple_of(4) - base64.len()))
}

impl Serialize for Cell<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        let kind = match self {
            Self::Null => "null",
            Self::Integer(_) => "integer",
            Self::Real(_) => "float",
            Self::Text(_) | Self::RawText(_) => "text",
            Self::Blob(_) => "blob",
        };
        map.serialize_entry("type", kind)?;
        match self {
            Self::Null => {}
            Self::Integer(n) => map.serialize_entry("value", &format_args!("{n}"))?,
            Self::Real(x) => map.serialize_entry("value", x)?,
            Self::Text(text) => map.serialize_entry("value", text)?,
            Self::Blob(base64) | Self::RawText(base64) => map.serialize_entry("base64", base64)?,
        }
        map.end()
    }
}

/// The value stays unread until its type is known, as `serde_json` refuses a number such as `1e999`.
#[derive(Deserialize)]
struct Tagged<'a> {
    r#type: &'a str,
    #[serde(borrow)]
    value: Option<&'a RawValue>,
    #[serde(borrow)]
    base64: Option<&'a RawValue>,
}

impl<'a> Tagged<'a> {
    fn cell(&self) -> Option<Cell<'a>> {
        let Some(json) = self.base64.or(self.value).map(RawValue::get) else {
            return (self.r#type == "null").then_some(Cell::Null);
        };
        let string = || match json.contains('\\') {
            true => serde_json::from_str::<String>(json).ok().map(Cow::Owned),
            false => json.strip_prefix('"')?.strip_suffix('"').map(Cow::Borrowed),
        };
        match self.r#type {
            "integer" => string()?.parse().ok().map(Cell::Integer),
            "float" => json.parse().ok().map(Cell::Real),
            "text" if self.base64.is_some() => string().map(Cell::RawText),
            "text" => string().map(Cell::Text),
            "blob" => string().map(Cell::Blob),
            _ => None,
        }
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Cell<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let cell = Tagged::deserialize(deserializer)?.cell();
        cell.ok_or_else(|| D::Error::custom("a value doesn't fit its type"))
    }
}
