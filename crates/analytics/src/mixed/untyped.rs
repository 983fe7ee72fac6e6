//! Parameters that were bound with no type, and spell a number or a boolean.
//!
//! Such a one is a number beside each value that is compared as a number, and text beside any
//! other. Only a plan shows how a value is compared, so until then its literal carries its spelling.

use super::declared::branches;
use super::functions::comparison_key_of;
use super::operands::{By, Operands, unkeyed};
use super::{encoding, is_mixed};
use crate::dialect::{implicit_cast, number_literal};
use crate::rewrite;
use datafusion::arrow::array::{AsArray, Int64Array};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::metadata::FieldMetadata;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{ParamValues, Result, ScalarValue};
use datafusion::logical_expr::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_schema::sql::affinity::Affinity;

/// How the refusal of such a parameter begins.
pub const UNDETERMINED: &str = "could not determine data type of a parameter";

const KEY: &str = "tidewater.untyped";

/// How such a parameter was written. An array's is empty, as each item has its own.
#[derive(Clone, Debug, Default)]
pub struct Spelling(String);

impl Spelling {
    pub fn of(value: &ScalarValue) -> Option<Self> {
        let text = match value.data_type() {
            DataType::List(_) => return Some(Self::default()),
            of if of.is_numeric() || of.is_string() => value.cast_to(&DataType::Utf8).ok()?,
            _ => return None,
        };
        Some(Self(text.try_as_str()??.into())).filter(|it| it.number().is_some())
    }

    pub fn in_mark(mark: Option<&FieldMetadata>) -> Option<Self> {
        mark?.inner().get(KEY).cloned().map(Self)
    }

    /// That of an operand which is such a parameter, and nothing more.
    pub fn in_operand(operand: &Expr) -> Option<Self> {
        match unkeyed(operand) {
            Expr::Literal(_, mark) => Self::in_mark(mark.as_ref()),
            other => Self::in_operand(implicit_cast(other)?.0),
        }
    }

    pub fn mark(&self) -> FieldMetadata {
        BTreeMap::from([(KEY.into(), self.0.clone())]).into()
    }

    pub fn text(&self) -> Expr {
        lit(self.0.as_str())
    }

    /// What its digits are as a literal. A boolean counts as 0 or 1.
    pub fn number(&self) -> Option<ScalarValue> {
        let text = &self.0;
        if let Ok(whole) = text.parse::<i64>().or_else(|_| text.parse::<bool>().map(i64::from)) {
            return Some(whole.into());
        }
        text.parse::<f64>().ok().filter(|x| x.is_finite())?;
        number_literal(text).as_literal().cloned()
    }

    /// Its number as a home would hold it.
    fn stored(&self) -> Expr {
        match self.number() {
            Some(whole @ ScalarValue::Int64(_)) => lit(whole),
            _ => lit(ScalarValue::Float64(self.0.parse().ok())),
        }
    }
}

/// Gives whether any had a spelling.
pub fn take_spellings(parameters: &mut ParamValues) -> bool {
    let ParamValues::List(all) = parameters else { return false };
    all.iter_mut().filter_map(|it| it.metadata.take()).count() > 0
}

pub fn without_spellings(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite::expressions(plan, |expr, _| unmarked(expr))
}

fn unmarked(expr: Expr) -> Result<Transformed<Expr>> {
    Ok(match expr {
        Expr::Literal(value, Some(_)) => Transformed::yes(lit(value)),
        other => Transformed::no(other),
    })
}

/// What an operand's values are to a comparison.
#[derive(Clone, Copy)]
enum Classes {
    Numbers,
    Text,
    Both,
}

impl Operands<'_> {
    /// Compares two operands, either of which may be such a parameter.
    pub fn compare_pair(self, left: &mut Expr, right: &mut Expr) -> Result<()> {
        let (parameter, other) = match Spelling::in_operand(left) {
            Some(_) => (&mut *left, &mut *right),
            None => (&mut *right, &mut *left),
        };
        if let Some(spelling) = Spelling::in_operand(parameter) {
            if Spelling::in_operand(other).is_some() {
                *other = std::mem::take(other).transform_up(unmarked).data()?;
            }
            let mut readings = self.readings(parameter, self.classes_of(other))?.into_iter();
            *parameter = readings.next().expect("it has a reading");
            if readings.next().is_some() {
                self.compare(vec![other, parameter], By::Both);
                let text = std::mem::replace(parameter, lit(0i64));
                let keys = [std::mem::take(other), comparison_key_of(spelling.stored()), text];
                *other = order_by_class().call(keys.into());
                return Ok(());
            }
        }
        self.compare(vec![left, right], By::Both);
        Ok(())
    }

    /// The items of a list, with each such parameter as all that the value may equal.
    pub fn items_beside(self, value: &Expr, items: Vec<Expr>) -> Result<Vec<Expr>> {
        let (mut classes, mut read) = (None, Vec::new());
        for item in items {
            match Spelling::in_operand(&item) {
                Some(_) => {
                    let classes = *classes.get_or_insert_with(|| self.classes_of(value));
                    read.extend(self.readings(&item, classes)?)
                }
                None => read.push(item),
            }
        }
        Ok(read)
    }

    /// The text comes first.
    fn readings(self, parameter: &Expr, beside: Classes) -> Result<Vec<Expr>> {
        let spelling = Spelling::in_operand(parameter).expect("it is such a parameter");
        Ok(match beside {
            // The binder has fitted it to the numbers around it.
            Classes::Numbers if self.type_of(parameter).is_numeric() => {
                vec![parameter.clone().transform_up(unmarked).data()?]
            }
            Classes::Numbers => vec![spelling.stored()],
            Classes::Text => vec![spelling.text()],
            Classes::Both => vec![spelling.text(), spelling.stored()],
        })
    }

    fn classes_of(self, operand: &Expr) -> Classes {
        let value = unkeyed(operand);
        let has_numbers = |branch: &&Expr| {
            let of = self.type_of(branch);
            of.is_numeric() || is_mixed(&of)
        };
        match self.type_of(value) {
            _ if self.scope.of(value).affinity == Some(Affinity::Text) => Classes::Text,
            _ if self.is_unconverted(value) => Classes::Both,
            of if of.is_numeric() => Classes::Numbers,
            _ if branches(value).iter().any(has_numbers)
                && self.key_to_compare(&[value]).is_some() =>
            {
                Classes::Both
            }
            _ => Classes::Text,
        }
    }
}

/// Takes the keys of a value, of a parameter's number and of its text. Gives -1, 0 or 1 as the
/// value is less than, equal to or greater than the one of its own class.
pub fn order_by_class() -> ScalarUDF {
    let compute = |arguments: &[ColumnarValue]| {
        let arrays = ColumnarValue::values_to_arrays(arguments)?;
        let [values, numbers, texts] = [0, 1, 2].map(|place| arrays[place].as_binary::<i32>());
        let order = values.iter().zip(numbers.iter().zip(texts)).map(|(value, (number, text))| {
            let like = if encoding::is_numbers_key(value?) { number } else { text };
            Some(value?.cmp(like?) as i64)
        });
        Ok(ColumnarValue::Array(Arc::new(Int64Array::from_iter(order))))
    };
    let keys = vec![DataType::Binary; 3];
    create_udf("order_by_class", keys, DataType::Int64, Volatility::Immutable, Arc::new(compute))
}
