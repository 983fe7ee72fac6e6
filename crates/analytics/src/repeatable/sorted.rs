//! Feeds an aggregate its values in sorted order, so that it rounds the same way every time.
//!
//! This serves the statistical functions, and `DISTINCT` sums. Each takes one or two 64-bit numbers
//! and skips rows with a NULL. The price is memory: 16 bytes a row, within the query's limit.

use super::bits::MovingBits;
use super::sum;
use crate::optimizer::check_wanted;
use datafusion::arrow::array::*;
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::all_default_aggregate_functions;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use datafusion::physical_expr::PhysicalExpr;
use std::collections::VecDeque;
use std::sync::Arc;

const PREFIX: &str = "sorted_";

pub fn sorts_its_values(function: &str) -> bool {
    function.starts_with(PREFIX)
}

pub fn is_statistical(function: &str) -> bool {
    ["stddev", "var", "covar", "corr", "regr_"].iter().any(|family| function.starts_with(family))
}

pub fn functions() -> impl Iterator<Item = AggregateUDF> {
    let statistical = all_default_aggregate_functions().into_iter();
    let statistical = statistical
        .filter(|function| is_statistical(function.name()) || function.name().starts_with("bit_"));
    statistical.chain(sum::functions().map(Arc::new)).map(sorted)
}

pub fn sorted(inner: Arc<AggregateUDF>) -> AggregateUDF {
    Sorted { name: format!("{PREFIX}{}", inner.name()), inner }.into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Sorted {
    name: String,
    inner: Arc<AggregateUDF>,
}

impl AggregateUDFImpl for Sorted {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        self.inner.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.inner.return_type(arguments)
    }

    fn is_nullable(&self) -> bool {
        self.inner.is_nullable()
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.inner.default_value(data_type)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let name = format_state_name(args.name, "rows");
        Ok(vec![Field::new(name, DataType::LargeBinary, true).into()])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Gathered {
            inner: self.inner.clone(),
            distinct: args.is_distinct,
            result: args.return_field,
            exprs: args.exprs.into(),
            fields: args.expr_fields.into(),
            rows: VecDeque::new(),
        }))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match MovingBits::of(self.inner.name()) {
            Some(bits) => Ok(Box::new(bits)),
            None => self.accumulator(args),
        }
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

#[derive(Debug)]
struct Gathered {
    inner: Arc<AggregateUDF>,
    distinct: bool,
    result: FieldRef,
    exprs: Vec<Arc<dyn PhysicalExpr>>,
    fields: Vec<FieldRef>,
    /// The bits of the first argument in the low half, and of the second in the high.
    rows: VecDeque<u128>,
}

fn packed(arguments: &[ArrayRef]) -> impl Iterator<Item = u128> {
    let bits = |array: &ArrayRef| {
        let data = array.to_data();
        ScalarBuffer::<u64>::new(data.buffers()[0].clone(), data.offset(), data.len())
    };
    let complete = |row: &usize| arguments.iter().all(|argument| argument.is_valid(*row));
    let is_number = |argument: &ArrayRef| argument.data_type().primitive_width() == Some(8);
    let rows = if arguments.iter().all(is_number) { arguments[0].len() } else { 0 };
    let columns: Vec<_> = arguments.iter().filter(|_| rows > 0).map(bits).collect();
    (0..rows).filter(complete).map(move |row| {
        columns.iter().rev().fold(0, |packed, column| packed << 64 | u128::from(column[row]))
    })
}

impl Accumulator for Gathered {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.rows.extend(packed(arguments));
        Ok(())
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.rows.drain(..packed(arguments).count());
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let bytes = self.rows.iter().flat_map(|row| row.to_le_bytes()).collect();
        Ok(vec![ScalarValue::LargeBinary(Some(bytes))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for bytes in states[0].as_binary::<i64>().iter().flatten() {
            self.rows.extend(bytes.as_chunks().0.iter().map(|row| u128::from_le_bytes(*row)));
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        check_wanted()?;
        let mut rows = Vec::from(self.rows.clone());
        rows.sort_unstable();
        if self.distinct {
            rows.dedup();
        }
        let argument = |(place, field): (usize, &FieldRef)| -> ArrayRef {
            let bits = rows.iter().map(|row| (row >> (64 * place)) as u64);
            match field.data_type() {
                DataType::Int64 => Arc::new(Int64Array::from_iter_values(bits.map(|n| n as i64))),
                _ => Arc::new(Float64Array::from_iter_values(bits.map(f64::from_bits))),
            }
        };
        let mut inner = self.inner.accumulator(AccumulatorArgs {
            return_field: self.result.clone(),
            schema: &Schema::new(self.fields.clone()),
            ignore_nulls: false,
            order_bys: &[],
            is_reversed: false,
            name: self.inner.name(),
            is_distinct: false,
            exprs: &self.exprs,
            expr_fields: &self.fields,
        })?;
        inner.update_batch(&self.fields.iter().enumerate().map(argument).collect::<Vec<_>>())?;
        inner.evaluate()
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.rows.capacity() * size_of::<u128>()
    }
}
