//! `sum` and `avg` over [`ExactSum`]. A sum of integers that doesn't fit 64 bits is an error.

use super::exact::ExactSum;
use datafusion::arrow::array::*;
use datafusion::arrow::datatypes::*;
use datafusion::common::{DataFusionError, Result, ScalarValue, exec_datafusion_err, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::*;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Summation {
    IntegerSum,
    RealSum,
    Average,
}

pub fn functions() -> impl Iterator<Item = AggregateUDF> {
    [Summation::IntegerSum, Summation::RealSum, Summation::Average].into_iter().map(Summation::udaf)
}

impl Summation {
    /// The exact stand-in for one of DataFusion's functions. Sums of decimals need none.
    pub fn replacing(function: &str, argument: &DataType) -> Option<Self> {
        match (function, argument) {
            ("sum", DataType::Int64) => Some(Self::IntegerSum),
            ("sum", DataType::Float64) => Some(Self::RealSum),
            ("avg", DataType::Float64) => Some(Self::Average),
            _ => None,
        }
    }

    pub fn udaf(self) -> AggregateUDF {
        let signature = Signature::exact(vec![self.data_type()], Volatility::Immutable);
        ExactTotal { total: self, signature }.into()
    }

    fn data_type(self) -> DataType {
        if self == Self::IntegerSum { DataType::Int64 } else { DataType::Float64 }
    }

    fn finish(self, sums: &[ExactSum]) -> Result<ArrayRef> {
        let sums = sums.iter().map(|sum| (sum.count > 0).then_some(sum));
        let fit = |sum: &ExactSum| {
            i64::try_from(sum.fixed).map_err(|_| {
                exec_datafusion_err!(
                    "integer overflow: a sum doesn't fit 64 bits. Sum CAST(c AS DOUBLE) instead"
                )
            })
        };
        let divisor = |sum: &ExactSum| if self == Self::Average { sum.count as f64 } else { 1.0 };
        Ok(match self {
            Self::IntegerSum => {
                Arc::new(sums.map(|sum| sum.map(fit).transpose()).collect::<Result<Int64Array>>()?)
            }
            Self::RealSum | Self::Average => Arc::new(Float64Array::from_iter(
                sums.map(|sum| sum.map(|sum| sum.to_real() / divisor(sum))),
            )),
        })
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ExactTotal {
    total: Summation,
    signature: Signature,
}

impl AggregateUDFImpl for ExactTotal {
    fn name(&self) -> &str {
        match self.total {
            Summation::IntegerSum => "checked_sum",
            Summation::RealSum => "exact_sum",
            Summation::Average => "exact_avg",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.total.data_type())
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let fields = [
            ("count", DataType::Int64),
            ("fixed", Decimal128Type::DEFAULT_TYPE),
            ("rare", DataType::Binary),
        ];
        let field = |(name, of)| Field::new(format_state_name(args.name, name), of, true).into();
        Ok(fields.map(field).into())
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if args.is_distinct {
            return plan_err!("{} takes no DISTINCT: use sum or avg", self.name());
        }
        Ok(Box::new(Sums { total: self.total, sums: vec![ExactSum::default()] }))
    }

    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        !args.is_distinct
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Sums { total: self.total, sums: Vec::new() }))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

/// One sum for each group. An aggregate with no groups, or a window, has just the first.
#[derive(Debug)]
struct Sums {
    total: Summation,
    sums: Vec<ExactSum>,
}

impl Sums {
    fn add(
        &mut self,
        values: &ArrayRef,
        filter: Option<&BooleanArray>,
        sign: i64,
        group_of: impl Fn(usize) -> usize,
    ) {
        if self.total == Summation::IntegerSum {
            let terms = values.as_primitive::<Int64Type>().values();
            each_row(values, filter, |row| self.sums[group_of(row)].add_integer(terms[row], sign));
        } else {
            let terms = values.as_primitive::<Float64Type>().values();
            each_row(values, filter, |row| self.sums[group_of(row)].add_real(terms[row], sign));
        }
    }

    fn merge(&mut self, states: &[ArrayRef], group_of: impl Fn(usize) -> usize) -> Result<()> {
        let counts = states[0].as_primitive::<Int64Type>().values();
        let fixed = states[1].as_primitive::<Decimal128Type>().values();
        for (row, rare) in states[2].as_binary::<i32>().iter().enumerate() {
            let rare = rare.map(postcard::from_bytes).transpose().map_err(external)?;
            self.sums[group_of(row)].merge(ExactSum {
                count: counts[row],
                fixed: fixed[row],
                rare,
            });
        }
        Ok(())
    }
}

fn each_row(values: &ArrayRef, filter: Option<&BooleanArray>, mut visit: impl FnMut(usize)) {
    match (values.nulls(), filter) {
        (None, None) => (0..values.len()).for_each(visit),
        (Some(nulls), None) => nulls.valid_indices().for_each(visit),
        (_, Some(filter)) => (filter.values().set_indices())
            .filter(|row| filter.is_valid(*row) && values.is_valid(*row))
            .for_each(&mut visit),
    }
}

fn states(sums: &[ExactSum]) -> Result<Vec<ArrayRef>> {
    let rare = sums.iter().map(|sum| sum.rare.as_ref().map(postcard::to_stdvec).transpose());
    Ok(vec![
        Arc::new(Int64Array::from_iter_values(sums.iter().map(|sum| sum.count))),
        Arc::new(Decimal128Array::from_iter_values(sums.iter().map(|sum| sum.fixed))),
        Arc::new(rare.collect::<Result<BinaryArray, _>>().map_err(external)?),
    ])
}

fn external(error: postcard::Error) -> DataFusionError {
    DataFusionError::External(error.into())
}

impl GroupsAccumulator for Sums {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.sums.resize_with(group_count, ExactSum::default);
        self.add(&values[0], filter, 1, |row| groups[row]);
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.sums.resize_with(count, ExactSum::default);
        self.merge(states, |row| groups[row])
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        self.total.finish(&emit.take_needed(&mut self.sums))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        states(&emit.take_needed(&mut self.sums))
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let mut each = Self { total: self.total, sums: vec![ExactSum::default(); values[0].len()] };
        each.add(&values[0], filter, 1, |row| row);
        states(&each.sums)
    }

    fn size(&self) -> usize {
        self.sums.capacity() * size_of::<ExactSum>()
    }
}

impl Accumulator for Sums {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add(&values[0], None, 1, |_| 0);
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add(&values[0], None, -1, |_| 0);
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.merge(states, |_| 0)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.total.finish(&self.sums)?, 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        states(&self.sums)?.iter().map(|state| ScalarValue::try_from_array(state, 0)).collect()
    }

    fn size(&self) -> usize {
        size_of::<Self>() + size_of::<ExactSum>()
    }
}
