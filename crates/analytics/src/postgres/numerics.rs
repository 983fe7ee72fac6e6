//! Sends numbers as Postgres's `numeric`, which has room for any. The library's has 28 digits.

use crate::cells::{Cells, digits_of, text_of};
use bytes::BufMut;
use datafusion::arrow::array::{ArrayRef, BinaryArray, StringArray};
use datafusion::arrow::datatypes::Field;
use datafusion::common::Result;
use pgwire::api::results::FieldFormat;
use std::sync::Arc;
use tidewater_model::ValueRef;

const MARK: &str = "tidewater.sent-as-numeric";

pub fn marked(field: &Field) -> Field {
    field.clone().with_metadata([(MARK.into(), String::new())].into())
}

pub fn is_marked(field: &Field) -> bool {
    field.metadata().contains_key(MARK)
}

pub fn encode(array: &ArrayRef, format: FieldFormat) -> Result<ArrayRef> {
    let cells = digits_of(array)?.map_or_else(|| Cells::of(array), Ok)?;
    let texts = cells.iter().map(|value| match value {
        ValueRef::Real(x) => Some(x.to_string().replace("inf", "Infinity")),
        _ => text_of(value).map(String::from),
    });
    Ok(match format {
        FieldFormat::Text => Arc::new(StringArray::from_iter(texts)),
        FieldFormat::Binary => Arc::new(BinaryArray::from_iter(texts.map(|it| Some(binary(&it?))))),
    })
}

/// The digits in base 10,000, after their count, weight, sign and scale.
fn binary(text: &str) -> Vec<u8> {
    let (sign, unsigned) = match text {
        "NaN" => (0xC000, ""),
        "Infinity" => (0xD000, ""),
        "-Infinity" => (0xF000, ""),
        _ => text.strip_prefix('-').map_or((0, text), |rest| (0x4000, rest)),
    };
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let [before, after] = [whole, fraction].map(|it| it.len().next_multiple_of(4));
    let padded = format!("{whole:0>before$}{fraction:0<after$}");
    let group = |digits: &[u8]| digits.iter().fold(0, |n, digit| 10 * n + u16::from(digit - b'0'));
    let groups = Vec::from_iter(padded.as_bytes().chunks(4).map(group));
    let zeros = groups.iter().take_while(|it| **it == 0).count();
    let groups = &groups[zeros..];
    let weight = if groups.is_empty() { 0 } else { (before / 4) as i16 - 1 - zeros as i16 };
    let header = [groups.len() as u16, weight as u16, sign, fraction.len() as u16];
    let mut bytes = Vec::new();
    header.iter().chain(groups).for_each(|word| bytes.put_u16(*word));
    bytes
}
