//! Reads any Arrow array as SQLite's values.

use crate::mixed;
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, ListArray, StringViewArray, StringViewBuilder,
};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, Float64Type, Int64Type};
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::{Result, exec_err};
use std::borrow::Cow;
use std::sync::Arc;
use tidewater_model::ValueRef;

/// Booleans are integers, numerics are integers or reals, and times and lists are text.
pub struct Cells(ArrayRef);

impl Cells {
    pub fn of(array: &ArrayRef) -> Result<Self> {
        use DataType::*;
        Ok(Self(match array.data_type() {
            Dictionary(_, values) => return Self::of(&cast(array, values)?),
            UInt64 if array.logical_null_count() < cast(array, &Int64)?.null_count() => {
                cast(array, &Float64)?
            }
            Null | Boolean => cast(array, &Int64)?,
            integer if integer.is_integer() => cast(array, &Int64)?,
            Decimal128(_, 0) if array.null_count() == cast(array, &Int64)?.null_count() => {
                cast(array, &Int64)?
            }
            // Arrow's own cast may miss the nearest double.
            Decimal128(..) | Decimal256(..) => cast(&cast(array, &Utf8View)?, &Float64)?,
            real if real.is_numeric() => cast(array, &Float64)?,
            Utf8 | LargeUtf8 | Utf8View => cast(array, &Utf8View)?,
            // A `jsonb`.
            LargeBinary => cast(&cast(array, &LargeUtf8)?, &Utf8View)?,
            Binary | BinaryView | FixedSizeBinary(_) => cast(array, &BinaryView)?,
            other if mixed::is_mixed(other) => array.clone(),
            List(_) => listed(array.as_list())?,
            _ => crate::dialect::interval_text(array).map_or_else(|| displayed(array), Ok)?,
        }))
    }

    /// How many are not NULL.
    pub fn count(&self) -> usize {
        self.0.len() - self.0.logical_null_count()
    }

    pub fn iter(&self) -> Box<dyn Iterator<Item = ValueRef<'_>> + '_> {
        fn boxed<'a, T: 'a>(
            values: impl IntoIterator<Item = Option<T>> + 'a,
            wrap: impl Fn(T) -> ValueRef<'a> + 'a,
        ) -> Box<dyn Iterator<Item = ValueRef<'a>> + 'a> {
            Box::new(values.into_iter().map(move |value| value.map_or(ValueRef::Null, &wrap)))
        }
        let array = &self.0;
        match array.data_type() {
            DataType::Int64 => boxed(array.as_primitive::<Int64Type>(), ValueRef::Integer),
            DataType::Float64 => boxed(array.as_primitive::<Float64Type>(), ValueRef::Real),
            DataType::Utf8View => boxed(array.as_string_view(), |s| ValueRef::Text(s.as_bytes())),
            DataType::BinaryView => boxed(array.as_binary_view(), ValueRef::Blob),
            _ => Box::new(mixed::values(array)),
        }
    }
}

/// The exact digits of numerics. One with no fixed scale has at least one after the point.
pub fn digits_of(array: &ArrayRef) -> Result<Option<Cells>> {
    let is_free = match array.data_type() {
        DataType::Decimal128(..) => false,
        DataType::Decimal256(_, scale) => *scale > 0,
        _ => return Ok(None),
    };
    let digits = cast(array, &DataType::Utf8View)?;
    if !is_free {
        return Ok(Some(Cells(digits)));
    }
    let short = digits.as_string_view().iter().map(|digits| {
        let (digits, short) = (digits?, digits?.trim_end_matches('0'));
        Some(&digits[..short.len() + usize::from(short.ends_with('.'))])
    });
    Ok(Some(Cells(Arc::new(StringViewArray::from_iter(short)))))
}

/// For a format that has no room for all the digits of a numeric with no fixed scale. It may lose
/// some after the point, but none before.
pub fn free_numerics_as_doubles(array: &ArrayRef) -> Result<ArrayRef> {
    if let Some(lists) = array.as_list_opt::<i32>() {
        let items = free_numerics_as_doubles(lists.values())?;
        let item = Field::new_list_field(items.data_type().clone(), true).into();
        let (offsets, nulls) = (lists.offsets().clone(), lists.nulls().cloned());
        return Ok(Arc::new(ListArray::try_new(item, offsets, items, nulls)?));
    }
    let Cells(doubles) = Cells::of(array)?;
    let is_long = |x: f64| x.abs() >= (1u64 << f64::MANTISSA_DIGITS) as f64;
    if doubles.as_primitive::<Float64Type>().iter().flatten().any(is_long) {
        return exec_err!(
            "this reply would round a numeric to a double: cast it to numeric(38, 2), or to double"
        );
    }
    Ok(doubles)
}

pub fn has_free_numerics(of: &DataType) -> bool {
    match of {
        DataType::List(item) => has_free_numerics(item.data_type()),
        _ => matches!(of, DataType::Decimal256(..)),
    }
}

/// As PostgreSQL writes arrays: `{1,NULL}`, or `{"Lee, Ann","","NULL"}`.
fn listed(lists: &ListArray) -> Result<ArrayRef> {
    let items = lists.values();
    if mixed::is_mixed(items.data_type()) {
        return exec_err!("an array in a reply can't have a column that {}", mixed::ADVICE);
    }
    let cells = digits_of(items)?.map_or_else(|| Cells::of(items), Ok)?;
    let is_nested = matches!(items.data_type(), DataType::List(_));
    let is_special = |it: char| it.is_ascii_whitespace() || ",{}\"\\".contains(it);
    let item = |value| match text_of(value) {
        None => "NULL".into(),
        Some(text) if is_nested => text,
        Some(text)
            if text.is_empty()
                || text.eq_ignore_ascii_case("null")
                || text.contains(is_special) =>
        {
            format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")).into()
        }
        Some(text) => text,
    };
    let items: Vec<Cow<str>> = cells.iter().map(item).collect();
    let list = |(row, ends): (usize, &[i32])| {
        let items = &items[ends[0] as usize..ends[1] as usize];
        lists.is_valid(row).then(|| format!("{{{}}}", items.join(",")))
    };
    Ok(Arc::new(StringViewArray::from_iter(lists.offsets().windows(2).enumerate().map(list))))
}

fn displayed(array: &ArrayRef) -> Result<ArrayRef> {
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::default())?;
    let mut texts = StringViewBuilder::with_capacity(array.len());
    for row in 0..array.len() {
        let text = array.is_valid(row).then(|| formatter.value(row).try_to_string());
        texts.append_option(text.transpose()?);
    }
    Ok(Arc::new(texts.finish()))
}

/// A value where only text fits. A real keeps its point, and a blob is `\x` and hexadecimal.
pub fn text_of(value: ValueRef<'_>) -> Option<Cow<'_, str>> {
    Some(match value {
        ValueRef::Null => return None,
        ValueRef::Integer(n) => n.to_string().into(),
        ValueRef::Real(x) => format!("{x:?}").into(),
        ValueRef::Text(text) => String::from_utf8_lossy(text),
        ValueRef::Blob(blob) => format!("\\x{}", hex::encode(blob)).into(),
    })
}
