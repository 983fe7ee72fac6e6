//! SQLite's values as the sync protocol spells them in JSON. Each keeps its storage class and its bytes.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use std::io::Write;
use tidewater_model::{Value, ValueRef};

/// JavaScript reads integers up to this one exactly.
pub const SAFE_INTEGER: u64 = (1 << 53) - 1;

pub fn write_array<'a>(out: &mut Vec<u8>, values: impl IntoIterator<Item = ValueRef<'a>>) {
    out.push(b'[');
    for (place, value) in values.into_iter().enumerate() {
        out.extend((place > 0).then_some(b','));
        write_value(out, value).expect("a vector grows");
    }
    out.push(b']');
}

fn write_value(out: &mut Vec<u8>, value: ValueRef<'_>) -> std::io::Result<()> {
    match value {
        ValueRef::Null => write!(out, "null"),
        ValueRef::Integer(n) if n.unsigned_abs() <= SAFE_INTEGER => write!(out, "{n}"),
        ValueRef::Integer(n) => write!(out, r#"{{"int":"{n}"}}"#),
        ValueRef::Real(f64::INFINITY) => write!(out, r#"{{"real":"Infinity"}}"#),
        ValueRef::Real(f64::NEG_INFINITY) => write!(out, r#"{{"real":"-Infinity"}}"#),
        ValueRef::Real(x) => write!(out, r#"{{"real":"{x:?}"}}"#),
        ValueRef::Text(bytes) => match str::from_utf8(bytes) {
            Ok(text) => Ok(serde_json::to_writer(out, text)?),
            Err(_) => write!(out, r#"{{"text":"{}"}}"#, BASE64_STANDARD.encode(bytes)),
        },
        ValueRef::Blob(bytes) => write!(out, r#"{{"blob":"{}"}}"#, BASE64_STANDARD.encode(bytes)),
    }
}

/// A value that a client has sent.
#[derive(Debug)]
pub struct Sent(pub Value);

impl<'de> Deserialize<'de> for Sent {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(Reader).map(Self)
    }
}

struct Reader;

impl<'de> Visitor<'de> for Reader {
    type Value = Value;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(
            "null, an integer, a string, or an object with a string under int, real, text or blob",
        )
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_i64<E>(self, n: i64) -> Result<Value, E> {
        Ok(Value::Integer(n))
    }

    fn visit_u64<E: Error>(self, n: u64) -> Result<Value, E> {
        n.try_into().map(Value::Integer).map_err(E::custom)
    }

    fn visit_str<E>(self, text: &str) -> Result<Value, E> {
        Ok(text.into())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Value, A::Error> {
        let (class, text) = map.next_entry::<String, String>()?.unwrap_or_default();
        let value = match &*class {
            "int" => text.parse().ok().map(Value::Integer),
            "real" => text.parse().ok().filter(|it: &f64| !it.is_nan()).map(Value::Real),
            "text" => BASE64_STANDARD.decode(text).ok().map(Value::Text),
            "blob" => BASE64_STANDARD.decode(text).ok().map(Value::Blob),
            _ => None,
        };
        value.ok_or_else(|| Error::custom("a value's object has no valid int, real, text or blob"))
    }
}
