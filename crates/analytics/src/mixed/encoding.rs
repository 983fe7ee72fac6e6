//! The Arrow form of a mixed value: a struct around bytes that sort as SQLite's values do.
//!
//! The first byte ranks numbers before text before blobs. A number goes on with its nearest double,
//! what an integer differs from that double by, and a last byte for how it was written. Without
//! that last byte, `1` and `1.0` are equal, which is what comparisons use.

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, StructArray};
use datafusion::arrow::datatypes::{DataType, Field, Fields};
use std::sync::{Arc, LazyLock};
use tidewater_model::ValueRef;

const NUMBER: u8 = 1;
const TEXT: u8 = 2;
const BLOB: u8 = 3;

const INTEGER: u8 = 0;
const REAL: u8 = 1;
const NEGATIVE_ZERO: u8 = 2;

const SIGN: u64 = 1 << 63;
/// Doubles below 2^63 are at most 1,024 apart.
const REMAINDER_BIAS: i128 = 1 << 15;

/// It shows in the errors of DataFusion's that are about a mixed value.
pub const FIELD_NAME: &str = "mixed_value";

static FIELDS: LazyLock<Fields> =
    LazyLock::new(|| vec![Field::new(FIELD_NAME, DataType::Binary, true)].into());

pub fn data_type() -> DataType {
    DataType::Struct(FIELDS.clone())
}

pub fn is_mixed(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Struct(fields) if *fields == *FIELDS)
}

/// The values of an array for which [`is_mixed`] holds.
pub fn values(array: &dyn Array) -> impl Iterator<Item = ValueRef<'_>> {
    let rows = array.as_struct().column(0).as_binary::<i32>().iter().enumerate();
    rows.map(|(row, bytes)| bytes.filter(|_| array.is_valid(row)).map_or(ValueRef::Null, decode))
}

#[derive(Default)]
pub struct MixedBuilder {
    bytes: BinaryBuilder,
    scratch: Vec<u8>,
}

impl MixedBuilder {
    pub fn push(&mut self, value: ValueRef<'_>) {
        self.scratch.clear();
        comparison_key(value, &mut self.scratch);
        match value {
            ValueRef::Null => return self.bytes.append_null(),
            ValueRef::Integer(_) => self.scratch.push(INTEGER),
            ValueRef::Real(x) if x.to_bits() == SIGN => self.scratch.push(NEGATIVE_ZERO),
            ValueRef::Real(_) => self.scratch.push(REAL),
            ValueRef::Text(_) | ValueRef::Blob(_) => {}
        }
        self.bytes.append_value(&self.scratch);
    }

    pub fn finish(mut self) -> ArrayRef {
        let bytes = self.bytes.finish();
        let nulls = bytes.nulls().cloned();
        Arc::new(StructArray::new(FIELDS.clone(), vec![Arc::new(bytes)], nulls))
    }
}

/// Appends bytes that compare as SQLite compares values that have no affinity.
pub fn comparison_key(value: ValueRef<'_>, out: &mut Vec<u8>) {
    let (nearest, remainder) = match value {
        ValueRef::Null => return,
        ValueRef::Text(bytes) => return out.extend([TEXT].iter().chain(bytes)),
        ValueRef::Blob(bytes) => return out.extend([BLOB].iter().chain(bytes)),
        ValueRef::Integer(n) => (n as f64, i128::from(n) - n as f64 as i128),
        // Adding zero turns -0.0 into 0.0.
        ValueRef::Real(x) => (x + 0.0, 0),
    };
    let bits = nearest.to_bits();
    out.push(NUMBER);
    out.extend((if bits & SIGN == 0 { bits | SIGN } else { !bits }).to_be_bytes());
    out.extend(((remainder + REMAINDER_BIAS) as u16).to_be_bytes());
}

pub fn is_numbers_key(key: &[u8]) -> bool {
    key.first() == Some(&NUMBER)
}

/// SQL can build a struct of this shape from any bytes, so those that make no sense are a blob.
fn decode(bytes: &[u8]) -> ValueRef<'_> {
    match *bytes {
        [TEXT, ref text @ ..] => ValueRef::Text(text),
        [BLOB, ref blob @ ..] => ValueRef::Blob(blob),
        [NUMBER, a, b, c, d, e, f, g, h, high, low, written] => {
            let key = u64::from_be_bytes([a, b, c, d, e, f, g, h]);
            let nearest = f64::from_bits(if key & SIGN == 0 { !key } else { key ^ SIGN });
            let remainder = i128::from(u16::from_be_bytes([high, low])) - REMAINDER_BIAS;
            match written {
                INTEGER => ValueRef::Integer((nearest as i128).wrapping_add(remainder) as i64),
                NEGATIVE_ZERO => ValueRef::Real(-0.0),
                _ => ValueRef::Real(nearest),
            }
        }
        _ => ValueRef::Blob(bytes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ValueRef::*;

    #[test]
    fn values_come_back_as_written_and_sort_as_in_sqlite() {
        let ascending = [
            Real(f64::NEG_INFINITY),
            Integer(i64::MIN),
            Integer(i64::MIN + 1),
            Real(-1.5),
            Integer(0),
            Real(0.0),
            Real(-0.0),
            Integer(1),
            Real(1.0),
            Real(9007199254740992.0),
            Integer(9007199254740993),
            Integer(i64::MAX),
            Real(9223372036854775808.0),
            Text(b""),
            Text(b"007"),
            Text(b"\xff"),
            Blob(b""),
            Blob(b"\0"),
        ];
        let mut builder = MixedBuilder::default();
        ascending.iter().for_each(|value| builder.push(*value));
        let array = builder.finish();

        let back: Vec<_> = values(&array).collect();
        assert_eq!(format!("{back:?}"), format!("{ascending:?}"));
        assert!(array.as_struct().column(0).as_binary::<i32>().iter().is_sorted());
    }
}
