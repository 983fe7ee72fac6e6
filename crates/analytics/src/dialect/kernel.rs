//! Runs a function of plain values over Arrow's arrays. A NULL argument gives NULL.

use super::time::interval::Span;
use super::types::{FREE_NUMERIC, FREE_SCALE, Type};
use crate::memory::{Growing, text_refused};
use crate::runs::current_batch_rows;
use crate::tables::{MOST_BATCH_BYTES, check_width};
use bigdecimal::{BigDecimal, RoundingMode};
use datafusion::arrow::array::*;
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{DataType, i256};
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::ColumnarValue;
use num_bigint::{BigInt, Sign};
use std::sync::Arc;

/// The longest text that a function makes out of shorter ones.
pub const MAX_TEXT_BYTES: usize = 16 << 20;
/// The most text that one function gives for one batch of rows.
const MAX_BATCH_BYTES: usize = 1 << 30;
/// A numeric's digits before the point. The rest of its 256 bits are room for sums.
const MAX_WHOLE_DIGITS: u64 = 30;

pub type Kernel = fn(&Batch) -> Result<ArrayRef>;

/// The arguments of one call. A constant has one row.
pub struct Batch {
    pub columns: Vec<ArrayRef>,
    pub rows: usize,
    /// Whether a row that fails gives NULL, as in `TRY_CAST`.
    pub is_lenient: bool,
}

impl Batch {
    pub fn new(arguments: &[ColumnarValue], types: &[Type], rows: usize) -> Result<Self> {
        let column = |(value, of): (&ColumnarValue, &Type)| match of {
            Type::Any | Type::Mixed => value.to_array(rows),
            _ => held_as(&value.to_array(1)?, &of.data_type()),
        };
        let columns = arguments.iter().zip(types).map(column).collect::<Result<_>>()?;
        Ok(Self { columns, rows, is_lenient: false })
    }

    pub fn collect<T: Held>(
        &self,
        each: impl Fn(usize) -> Result<Option<T::Out>>,
    ) -> Result<ArrayRef> {
        Growing::batch(|memory| self.collect_in::<T>(memory, &each))
    }

    fn collect_in<T: Held>(
        &self,
        memory: &mut Growing,
        each: impl Fn(usize) -> Result<Option<T::Out>>,
    ) -> Result<ArrayRef> {
        let (mut failure, mut bytes) = (None, 0);
        let values = (0..self.rows).map(|row| match failure.is_none().then(|| each(row))? {
            Ok(value) if value.as_ref().map_or(0, T::bytes) == 0 => value,
            Ok(value) => {
                let was_small = bytes <= MOST_BATCH_BYTES;
                bytes += value.as_ref().map_or(0, T::bytes);
                if was_small
                    && bytes > MOST_BATCH_BYTES
                    && let Err(error) = check_width(row + 1, bytes, current_batch_rows())
                {
                    failure = Some(Err(error));
                } else if bytes > MAX_BATCH_BYTES {
                    failure = Some(Err(text_refused()));
                } else if let Err(error) = memory.cover(bytes) {
                    failure = Some(Err(error));
                }
                value
            }
            Err(_) if self.is_lenient => None,
            Err(error) => {
                failure = Some(Err(error));
                None
            }
        });
        let array = T::array(values);
        failure.unwrap_or(array)
    }
}

/// The same values in another of Arrow's types. A value that doesn't fit is an error.
pub fn held_as(array: &ArrayRef, wanted: &DataType) -> Result<ArrayRef> {
    match (array.data_type(), wanted) {
        (has, _) if has == wanted => Ok(array.clone()),
        // Every time is in UTC, so only the label changes.
        (DataType::Timestamp(has, _), DataType::Timestamp(unit, _)) if has == unit => {
            Ok(make_array(array.to_data().into_builder().data_type(wanted.clone()).build()?))
        }
        _ => {
            let strict = CastOptions { safe: false, ..CastOptions::default() };
            Ok(cast_with_options(array, wanted, &strict)?)
        }
    }
}

/// How the values of one [`Type`] are read from an array, and put into one.
pub trait Held {
    type Array: Array + 'static;
    type In<'a>;
    type Out;

    fn get(array: &Self::Array, row: usize) -> Self::In<'_>;
    fn array(values: impl Iterator<Item = Option<Self::Out>>) -> Result<ArrayRef>;
    fn bytes(_: &Self::Out) -> usize {
        0
    }
}

pub struct Operand<'a, T: Held>(&'a T::Array);

impl<'a, T: Held> Operand<'a, T> {
    pub fn new(column: Option<&'a ArrayRef>) -> Self {
        Self(column.and_then(|it| it.as_any().downcast_ref()).expect("a batch has these types"))
    }

    #[inline]
    pub fn get(&self, row: usize) -> Option<T::In<'a>> {
        let row = if self.0.len() == 1 { 0 } else { row };
        self.0.is_valid(row).then(|| T::get(self.0, row))
    }
}

/// A marker for each [`Type`], under the same name.
pub mod held {
    use super::*;
    use datafusion::arrow::array::Array as _;

    macro_rules! plain {
        ($($name:ident: $array:ty, $in:ty => $out:ty, $bytes:expr;)*) => {$(
            pub struct $name;

            impl Held for $name {
                type Array = $array;
                type In<'a> = $in;
                type Out = $out;

                #[inline]
                fn get(array: &$array, row: usize) -> Self::In<'_> {
                    array.value(row)
                }

                fn array(values: impl Iterator<Item = Option<$out>>) -> Result<ArrayRef> {
                    Ok(Arc::new(<$array>::from_iter(values)))
                }

                fn bytes(value: &$out) -> usize {
                    $bytes(value)
                }
            }
        )*};
    }

    plain! {
        Boolean: BooleanArray, bool => bool, |_| 0;
        Bigint: Int64Array, i64 => i64, |_| 0;
        Double: Float64Array, f64 => f64, |_| 0;
        Text: StringViewArray, &'a str => String, String::len;
        Json: LargeStringArray, &'a str => String, String::len;
        Blob: BinaryViewArray, &'a [u8] => Vec<u8>, Vec::len;
        Date: Date32Array, i32 => i32, |_| 0;
        Time: Time64MicrosecondArray, i64 => i64, |_| 0;
        Timestamp: TimestampMicrosecondArray, i64 => i64, |_| 0;
    }
    pub type Timestamptz = Timestamp;

    pub struct Jsonb;

    impl Held for Jsonb {
        type Array = LargeBinaryArray;
        type In<'a> = &'a str;
        type Out = String;

        fn get(array: &Self::Array, row: usize) -> &str {
            str::from_utf8(array.value(row)).expect("it was made from text")
        }

        fn array(values: impl Iterator<Item = Option<String>>) -> Result<ArrayRef> {
            Ok(Arc::new(Self::Array::from_iter(values)))
        }

        fn bytes(value: &String) -> usize {
            value.len()
        }
    }

    pub struct Interval;

    impl Held for Interval {
        type Array = IntervalMonthDayNanoArray;
        type In<'a> = Span;
        type Out = Span;

        fn get(array: &Self::Array, row: usize) -> Span {
            array.value(row).into()
        }

        fn array(values: impl Iterator<Item = Option<Span>>) -> Result<ArrayRef> {
            let values = values.map(|span| span.map(Span::stored).transpose());
            Ok(Arc::new(values.collect::<Result<Self::Array>>()?))
        }
    }

    pub struct Numeric;

    impl Held for Numeric {
        type Array = Decimal256Array;
        type In<'a> = BigDecimal;
        type Out = BigDecimal;

        fn get(array: &Self::Array, row: usize) -> BigDecimal {
            let digits = BigInt::from_signed_bytes_le(&array.value(row).to_le_bytes());
            BigDecimal::new(digits, FREE_SCALE.into())
        }

        fn array(values: impl Iterator<Item = Option<BigDecimal>>) -> Result<ArrayRef> {
            let values = values.map(|number| number.map(stored_numeric).transpose());
            Ok(Arc::new(values.collect::<Result<Self::Array>>()?.with_data_type(FREE_NUMERIC)))
        }
    }

    pub struct Array;

    impl Held for Array {
        type Array = ListArray;
        type In<'a> = Vec<Option<&'a str>>;
        type Out = Vec<Option<String>>;

        fn get(array: &ListArray, row: usize) -> Self::In<'_> {
            let (items, ends) = (array.values().as_string_view(), array.value_offsets());
            let item = |at| items.is_valid(at).then(|| items.value(at));
            (ends[row] as usize..ends[row + 1] as usize).map(item).collect()
        }

        fn array(values: impl Iterator<Item = Option<Self::Out>>) -> Result<ArrayRef> {
            let mut lists = ListBuilder::new(StringViewBuilder::new());
            lists.extend(values);
            Ok(Arc::new(lists.finish()))
        }

        /// Each item has a view, and the vector of views grows by doubling.
        fn bytes(items: &Self::Out) -> usize {
            let texts: usize = items.iter().flatten().map(String::len).sum();
            texts + 2 * size_of::<u128>() * items.len()
        }
    }
}

pub fn fitting(number: BigDecimal) -> Result<BigDecimal> {
    let whole_digits = number.digits() as i128 - i128::from(number.fractional_digit_count());
    if whole_digits > MAX_WHOLE_DIGITS.into() {
        return exec_err!("numeric overflow: over {MAX_WHOLE_DIGITS} digits. Cast it to double");
    }
    // Rounding takes time for each digit that it drops.
    Ok(if whole_digits < (-FREE_SCALE).into() { 0.into() } else { number })
}

pub fn stored_numeric(number: BigDecimal) -> Result<i256> {
    let number = fitting(number)?.with_scale_round(FREE_SCALE.into(), RoundingMode::HalfUp);
    let digits = number.into_bigint_and_exponent().0;
    let mut bytes = [if digits.sign() == Sign::Minus { 0xff } else { 0 }; 32];
    let own = digits.to_signed_bytes_le();
    bytes[..own.len()].copy_from_slice(&own);
    Ok(i256::from_le_bytes(bytes))
}

/// A list of overloads, each as `"name"(argument: Type, …) -> Type = value;`. The value may be an
/// `Option`, and may fail with `?`.
macro_rules! computed {
    ($($name:literal($($argument:ident: $of:ident),*) -> $gives:ident = $value:expr;)*) => {
        vec![$($crate::dialect::overloads::Overload::computed(
            $name,
            &[$($crate::dialect::types::Type::$of),*],
            $crate::dialect::types::Type::$gives,
            |batch| {
                use $crate::dialect::kernel::{Operand, held};
                let mut columns = batch.columns.iter();
                $(let $argument = Operand::<held::$of>::new(columns.next());)*
                batch.collect::<held::$gives>(|row| {
                    $(let Some($argument) = $argument.get(row) else { return Ok(None) };)*
                    Ok(Option::from($value))
                })
            },
        )),*]
    };
}
pub(crate) use computed;
