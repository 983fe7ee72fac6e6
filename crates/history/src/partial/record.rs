//! Values in SQLite's record format, and as bytes that sort as SQLite sorts them.
//!
//! See <https://sqlite.org/fileformat2.html#record_format>.

use tidewater_model::ValueRef;

pub fn varint_bytes(n: u64) -> usize {
    ((u64::BITS - (n | 1).leading_zeros()).div_ceil(7) as usize).min(9)
}

pub fn push_varint(out: &mut Vec<u8>, n: u64) {
    let length = varint_bytes(n);
    // A ninth byte holds eight bits.
    let (high, last) = if length == 9 { (n >> 8, n as u8) } else { (n >> 7, n as u8 & 0x7f) };
    out.extend((0..length - 1).rev().map(|place| (high >> (7 * place)) as u8 | 0x80));
    out.push(last);
}

/// The serial type, and how many bytes follow.
fn serial_type(value: ValueRef<'_>) -> (u64, usize) {
    match value {
        ValueRef::Null => (0, 0),
        ValueRef::Integer(n) => {
            let fits = |(_, bytes): &(u64, usize)| matches!(n >> (8 * bytes - 1), 0 | -1);
            (1..).zip([1, 2, 3, 4, 6]).find(fits).unwrap_or((6, 8))
        }
        ValueRef::Real(_) => (7, 8),
        ValueRef::Blob(bytes) => (12 + 2 * bytes.len() as u64, bytes.len()),
        ValueRef::Text(bytes) => (13 + 2 * bytes.len() as u64, bytes.len()),
    }
}

pub fn push_record<'a>(out: &mut Vec<u8>, values: impl Iterator<Item = ValueRef<'a>> + Clone) {
    let types: usize = values.clone().map(|value| varint_bytes(serial_type(value).0)).sum();
    // The header's length counts itself.
    let own = varint_bytes((types + varint_bytes(types as u64 + 1)) as u64);
    push_varint(out, (types + own) as u64);
    values.clone().for_each(|value| push_varint(out, serial_type(value).0));
    for value in values {
        match value {
            ValueRef::Null => {}
            ValueRef::Integer(n) => out.extend(&n.to_be_bytes()[8 - serial_type(value).1..]),
            ValueRef::Real(x) => out.extend(x.to_be_bytes()),
            ValueRef::Text(bytes) | ValueRef::Blob(bytes) => out.extend_from_slice(bytes),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Collation {
    Binary,
    NoCase,
    RTrim,
}

#[derive(Clone, Copy)]
pub struct Order {
    pub collation: Collation,
    pub descending: bool,
}

impl Order {
    /// Adds bytes that sort as the value does, of which no other value's are the start. `None` for
    /// text with a zero byte under `NOCASE`, where SQLite stops comparing.
    pub fn push_key(self, out: &mut Vec<u8>, value: ValueRef<'_>) -> Option<()> {
        let start = out.len();
        match value {
            ValueRef::Null => out.push(0),
            // A wide integer is placed by how far it is from the nearest double.
            ValueRef::Integer(n) => push_number(out, n as f64, i128::from(n) - n as f64 as i128),
            ValueRef::Real(x) => push_number(out, x, 0),
            ValueRef::Blob(bytes) => push_bytes(out, 3, bytes),
            ValueRef::Text(text) => match self.collation {
                Collation::Binary => push_bytes(out, 2, text),
                Collation::NoCase if text.contains(&0) => return None,
                Collation::NoCase => {
                    push_bytes(out, 2, text);
                    out[start..].make_ascii_lowercase();
                }
                Collation::RTrim => {
                    let spaces = text.iter().rev().take_while(|byte| **byte == b' ').count();
                    push_bytes(out, 2, &text[..text.len() - spaces]);
                }
            },
        }
        if self.descending {
            out[start..].iter_mut().for_each(|byte| *byte = !*byte);
        }
        Some(())
    }
}

fn push_number(out: &mut Vec<u8>, nearest: f64, beyond: i128) {
    // Adding zero turns -0.0 into 0.0.
    let bits = (nearest + 0.0).to_bits();
    out.push(1);
    out.extend(if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }.to_be_bytes());
    out.extend(((beyond + (1 << 15)) as u16).to_be_bytes());
}

fn push_bytes(out: &mut Vec<u8>, class: u8, bytes: &[u8]) {
    out.push(class);
    for piece in bytes.split_inclusive(|byte| *byte == 0) {
        out.extend_from_slice(piece);
        out.extend(piece.ends_with(&[0]).then_some(0xff));
    }
    out.extend([0, 0]);
}
