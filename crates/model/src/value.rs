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

    /// Writes what postcard would. A large result has millions, and serde takes several times as long.
    #[inline(always)]
    pub fn encode(self, out: &mut Vec<u8>) {
        match self {
            Self::Null => out.push(NULL),
            Self::Integer(n) => put_number(out, INTEGER, (n << 1 ^ n >> 63) as u64),
            Self::Real(x) => {
                out.push(REAL);
                out.extend_from_slice(&x.to_le_bytes());
            }
            Self::Text(bytes) | Self::Blob(bytes) => {
                let tag = if matches!(self, Self::Text(_)) { TEXT } else { BLOB };
                put_number(out, tag, bytes.len() as u64);
                out.extend_from_slice(bytes);
            }
        }
    }

    /// The first value of bytes that may be anything, and what follows it.
    pub fn take(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        // Postcard would read the tag as a varint, which may be padded.
        bytes.first().filter(|tag| **tag <= BLOB)?;
        postcard::take_from_bytes(bytes).ok()
    }

    /// Reads back values that [`ValueRef::encode`] wrote. Checksums guard them, so a bad one is a bug.
    #[inline]
    pub fn decode_all(bytes: &'a [u8]) -> impl Iterator<Item = Self> + Clone + 'a {
        Encoded(bytes)
    }
}

// The order of the enum's variants.
const NULL: u8 = 0;
const INTEGER: u8 = 1;
const REAL: u8 = 2;
const TEXT: u8 = 3;
const BLOB: u8 = 4;

/// A tag, and then seven bits to a byte, lowest first.
#[inline(always)]
fn put_number(out: &mut Vec<u8>, tag: u8, mut number: u64) {
    out.push(tag);
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[derive(Clone)]
struct Encoded<'a>(&'a [u8]);

impl<'a> Encoded<'a> {
    #[inline(always)]
    fn bytes(&mut self, count: u64) -> &'a [u8] {
        self.0.split_off(..count as usize).expect("a whole value")
    }

    #[inline(always)]
    fn number(&mut self) -> u64 {
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = self.bytes(1)[0];
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return number;
            }
            shift += 7;
        }
    }
}

impl<'a> Iterator for Encoded<'a> {
    type Item = ValueRef<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<ValueRef<'a>> {
        Some(match *self.0.split_off_first()? {
            NULL => ValueRef::Null,
            INTEGER => {
                let zigzag = self.number();
                ValueRef::Integer((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
            }
            REAL => ValueRef::Real(f64::from_le_bytes(self.bytes(8).try_into().expect("8 bytes"))),
            tag @ (TEXT | BLOB) => {
                let length = self.number();
                let bytes = self.bytes(length);
                if tag == TEXT { ValueRef::Text(bytes) } else { ValueRef::Blob(bytes) }
            }
            tag => panic!("no value has the tag {tag}"),
        })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_encoded_as_postcard_encodes_them() {
        let long = vec![0xff; 20_000];
        let powers = (0..63).flat_map(|bit| [1i64 << bit, (1 << bit) - 1, -1 << bit, !(1 << bit)]);
        let mut values = Vec::from_iter(powers.chain([i64::MIN, i64::MAX]).map(ValueRef::Integer));
        values.extend([-0.0, 1.5, f64::MIN_POSITIVE, f64::INFINITY].map(ValueRef::Real));
        for length in [0, 1, 127, 128, 16_383, 16_384] {
            let bytes = &long[..length];
            values.extend([ValueRef::Text(bytes), ValueRef::Null, ValueRef::Blob(bytes)]);
        }
        let (mut ours, mut postcards) = (Vec::new(), Vec::new());
        for value in &values {
            value.encode(&mut ours);
            append(&mut postcards, value);
        }
        assert_eq!(ours, postcards);
        assert_eq!(Vec::from_iter(ValueRef::decode_all(&ours)), values);
    }
}
