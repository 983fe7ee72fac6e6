//! SQLite's values, and their compact encoding in records, replies and the lake's residuals.
//!
//! A value keeps its storage class and its exact bytes. Text is bytes, as SQLite's may be invalid
//! UTF-8.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum StorageClass {
    Integer,
    Real,
    Text,
    Blob,
}

impl StorageClass {
    pub const ALL: [Self; 4] = [Self::Integer, Self::Real, Self::Text, Self::Blob];

    /// As SQLite's `typeof` spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Integer => "integer",
            Self::Real => "real",
            Self::Text => "text",
            Self::Blob => "blob",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Value {
    #[default]
    Null,
    Integer(i64),
    Real(f64),
    Text(#[serde(with = "serde_bytes")] Vec<u8>),
    Blob(#[serde(with = "serde_bytes")] Vec<u8>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ValueRef<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(#[serde(with = "serde_bytes")] &'a [u8]),
    Blob(#[serde(with = "serde_bytes")] &'a [u8]),
}

impl Value {
    pub fn as_ref(&self) -> ValueRef<'_> {
        match self {
            Self::Null => ValueRef::Null,
            Self::Integer(n) => ValueRef::Integer(*n),
            Self::Real(x) => ValueRef::Real(*x),
            Self::Text(bytes) => ValueRef::Text(bytes),
            Self::Blob(bytes) => ValueRef::Blob(bytes),
        }
    }
}

impl From<i64> for Value {
    fn from(n: i64) -> Self {
        Self::Integer(n)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl<'a> ValueRef<'a> {
    pub fn to_value(self) -> Value {
        match self {
            Self::Null => Value::Null,
            Self::Integer(n) => Value::Integer(n),
            Self::Real(x) => Value::Real(x),
            Self::Text(bytes) => Value::Text(bytes.to_vec()),
            Self::Blob(bytes) => Value::Blob(bytes.to_vec()),
        }
    }

    /// `None` for NULL.
    pub fn class(self) -> Option<StorageClass> {
        match self {
            Self::Null => None,
            Self::Integer(_) => Some(StorageClass::Integer),
            Self::Real(_) => Some(StorageClass::Real),
            Self::Text(_) => Some(StorageClass::Text),
            Self::Blob(_) => Some(StorageClass::Blob),
        }
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        append(out, &self);
    }

    /// Reads back a run of values that [`ValueRef::encode`] wrote.
    pub fn decode_all(bytes: &'a [u8]) -> impl Iterator<Item = Self> + Clone + 'a {
        sequence(bytes)
    }
}

/// Adds one item to a run of encoded items.
pub(crate) fn append(out: &mut Vec<u8>, item: &impl Serialize) {
    postcard::to_io(item, out).expect("writing to memory can't fail");
}

/// Reads a run of encoded items. Checksums guard every stored run, so a bad one is a bug.
pub(crate) fn sequence<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
) -> impl Iterator<Item = T> + Clone + use<'a, T> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        let (item, rest) = postcard::take_from_bytes(bytes).expect("a well-formed run");
        bytes = rest;
        Some(item)
    })
}
