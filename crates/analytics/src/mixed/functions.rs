//! `typeof` and `as_integer` and its kin, which work on a column of any type.

use super::encoding::{self, MixedBuilder, comparison_key};
use super::{Collation, Conversion};
use crate::cells::Cells;
use datafusion::arrow::array::*;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::*;
use std::sync::Arc;
use tidewater_model::{StorageClass, ValueRef};

/// The functions whose answer depends on how a value was written.
pub const CLASS_FUNCTIONS: [&str; 6] =
    ["typeof", "as_integer", "as_real", "as_text", "as_blob", "as_written"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Function {
    TypeOf,
    /// The value if it was written in this class, and else NULL.
    As(StorageClass),
    /// Bytes that compare as SQLite compares the values, or as PostgreSQL compares intervals.
    ComparisonKey,
    /// The same, with text under a collation.
    Folded(Collation),
    /// The value as a column of some type would have stored it.
    Converted(Conversion),
    ToMixed,
    /// As `ToMixed`, but of a column that has a twin it takes the twin.
    AsWritten,
    /// As `ToMixed`, for doubles that may have been written as integers. It fails for whole ones.
    Forgotten,
}

pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    let others = [
        Function::TypeOf,
        Function::ComparisonKey,
        Function::ToMixed,
        Function::AsWritten,
        Function::Forgotten,
    ];
    let folded = [Collation::NoCase, Collation::RTrim].map(Function::Folded);
    let converted = [Conversion::ToNumber, Conversion::ToText].map(Function::Converted);
    let picked = StorageClass::ALL.map(Function::As);
    let all = picked.into_iter().chain(others).chain(folded).chain(converted);
    all.map(Function::udf).chain([super::untyped::order_by_class()])
}

pub fn comparison_key_of(value: Expr) -> Expr {
    Function::ComparisonKey.call(value)
}

pub fn to_mixed(value: Expr) -> Expr {
    Function::ToMixed.call(value)
}

impl Function {
    pub fn call(self, argument: Expr) -> Expr {
        self.udf().call(vec![argument])
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::TypeOf => "typeof",
            Self::As(StorageClass::Integer) => "as_integer",
            Self::As(StorageClass::Real) => "as_real",
            Self::As(StorageClass::Text) => "as_text",
            Self::As(StorageClass::Blob) => "as_blob",
            Self::ComparisonKey => "comparison_key",
            Self::Folded(Collation::NoCase) => "nocase_key",
            Self::Folded(Collation::RTrim) => "rtrim_key",
            Self::Converted(Conversion::ToNumber) => "numeric_affinity",
            Self::Converted(Conversion::ToText) => "text_affinity",
            Self::ToMixed => "to_mixed",
            Self::AsWritten => "as_written",
            Self::Forgotten => "class_forgotten",
        }
    }

    fn udf(self) -> ScalarUDF {
        OfAnyValue { function: self, signature: Signature::any(1, Volatility::Immutable) }.into()
    }

    fn apply<'a>(self, values: impl Iterator<Item = ValueRef<'a>>) -> Result<ArrayRef> {
        macro_rules! pick {
            ($array:ty, $pattern:pat => $picked:expr) => {
                Arc::new(<$array>::from_iter(values.map(|value| match value {
                    $pattern => Some($picked),
                    _ => None,
                })))
            };
        }
        Ok(match self {
            Self::As(StorageClass::Integer) => pick!(Int64Array, ValueRef::Integer(n) => n),
            Self::As(StorageClass::Real) => pick!(Float64Array, ValueRef::Real(x) => x),
            Self::As(StorageClass::Blob) => pick!(BinaryViewArray, ValueRef::Blob(blob) => blob),
            Self::As(StorageClass::Text) => {
                pick!(StringViewArray, ValueRef::Text(text) => String::from_utf8_lossy(text))
            }
            Self::TypeOf => Arc::new(StringViewArray::from_iter_values(
                values.map(|value| value.class().map_or("null", StorageClass::name)),
            )),
            Self::ComparisonKey | Self::Folded(_) => {
                let (mut keys, mut key) = (BinaryBuilder::new(), Vec::new());
                for value in values {
                    key.clear();
                    comparison_key(value, &mut key);
                    if let (Self::Folded(collation), ValueRef::Text(text)) = (self, value) {
                        collation.fold(&mut key, text.len());
                    }
                    keys.append_option(value.class().map(|_| &key));
                }
                Arc::new(keys.finish())
            }
            Self::ToMixed | Self::AsWritten => {
                let mut mixed = MixedBuilder::default();
                values.for_each(|value| mixed.push(value));
                mixed.finish()
            }
            Self::Forgotten => {
                let values: Vec<_> = values.collect();
                if values.iter().any(|it| matches!(it, ValueRef::Real(x) if x.fract() == 0.0)) {
                    return exec_err!(
                        "integers can't be told from reals in a recursive query or an array: \
                         call typeof, as_integer or as_real on the table's column"
                    );
                }
                let mut mixed = MixedBuilder::default();
                values.into_iter().for_each(|value| mixed.push(value));
                mixed.finish()
            }
            Self::Converted(conversion) => conversion.apply(values)?,
        })
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OfAnyValue {
    function: Function,
    signature: Signature,
}

impl ScalarUDFImpl for OfAnyValue {
    fn name(&self) -> &str {
        self.function.name()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.function {
            Function::As(StorageClass::Integer) => DataType::Int64,
            Function::As(StorageClass::Real) => DataType::Float64,
            Function::As(StorageClass::Text) | Function::TypeOf => DataType::Utf8View,
            Function::As(StorageClass::Blob) => DataType::BinaryView,
            Function::ComparisonKey | Function::Folded(_) => DataType::Binary,
            Function::Converted(_)
            | Function::ToMixed
            | Function::AsWritten
            | Function::Forgotten => encoding::data_type(),
        })
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let array = args.args[0].to_array(args.number_rows)?;
        if self.function == Function::ComparisonKey
            && let Some(keys) = crate::dialect::interval_keys(&array)
        {
            return Ok(keys.into());
        }
        let cells = Cells::of(&array)?;
        Ok(ColumnarValue::Array(self.function.apply(cells.iter())?))
    }
}

/// The values of a mixed array that were written in one class, with NULL for the others.
pub fn of_class(array: &ArrayRef, class: StorageClass) -> ArrayRef {
    Function::As(class).apply(encoding::values(array)).expect("only a conversion can fail")
}

/// Replaces each mixed column `c` with `c_integer`, `c_real`, `c_text` and `c_blob`, for formats
/// whose columns have one type each.
pub fn split_by_class(batch: &RecordBatch) -> Result<RecordBatch> {
    let mut columns = Vec::new();
    for (field, array) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        if encoding::is_mixed(field.data_type()) {
            columns.extend(StorageClass::ALL.map(|class| {
                let name = format!("{}_{}", field.name(), class.name());
                (name, of_class(array, class), true)
            }));
        } else {
            columns.push((field.name().clone(), array.clone(), true));
        }
    }
    Ok(RecordBatch::try_from_iter_with_nullable(columns)?)
}
