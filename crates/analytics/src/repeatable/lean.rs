//! Lists, `count(DISTINCT …)` and the extremes of mixed values, in little more memory than their values need.
//!
//! DataFusion's own take tens of KB for each group and report none of it, or go on reporting what they have given away. These keep its names, answers and
//! states, so a node that has them can share a query with one that doesn't.

use super::distinct::DistinctBytes;
use super::groups::EachGroup;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::functions_aggregate::{array_agg::array_agg_udaf, string_agg::string_agg_udaf};
use datafusion::functions_aggregate::{count::count_udaf, nth_value::nth_value_udaf};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::*;
use std::sync::Arc;

/// For workers, which look functions up by name. A planner must not see them before it has optimized.
pub fn lean_functions() -> impl Iterator<Item = Arc<AggregateUDF>> {
    let plain = [count_udaf(), array_agg_udaf(), string_agg_udaf(), nth_value_udaf()];
    let extremes = [min_udaf(), max_udaf()];
    plain.into_iter().chain(extremes).chain(super::lists::functions().map(Arc::new)).map(lean)
}

pub fn lean(function: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    Arc::new(Lean(function).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Lean(Arc<AggregateUDF>);

impl AggregateUDFImpl for Lean {
    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match args.expr_fields {
            [only] if args.is_distinct && self.name() == "count" => {
                match DistinctBytes::of(only.data_type()) {
                    Some(ours) => Ok(Box::new(ours)),
                    None => self.0.accumulator(args),
                }
            }
            _ => self.0.accumulator(args),
        }
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        args: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        let gives_structs = matches!(args.return_type(), DataType::Struct(_));
        match !gives_structs && self.0.groups_accumulator_supported(args.clone()) {
            true => self.0.create_groups_accumulator(args),
            false => Ok(Box::new(EachGroup::new(lean(self.0.clone()), args))),
        }
    }

    fn with_beneficial_ordering(
        self: Arc<Self>,
        is_ordered: bool,
    ) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        let changed = AggregateUDF::clone(&self.0).with_beneficial_ordering(is_ordered)?;
        Ok(changed.map(|it| Arc::new(Self(it.into())) as _))
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        match self.0.reverse_udf() {
            ReversedUDAF::Reversed(other) => ReversedUDAF::Reversed(lean(other)),
            other => other,
        }
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn return_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.0.return_field(arguments)
    }

    fn is_descending(&self) -> Option<bool> {
        self.0.is_descending()
    }

    fn is_nullable(&self) -> bool {
        self.0.is_nullable()
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.0.default_value(data_type)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(args)
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.create_sliding_accumulator(args)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.order_sensitivity()
    }

    fn supports_null_handling_clause(&self) -> bool {
        self.0.supports_null_handling_clause()
    }

    fn set_monotonicity(&self, data_type: &DataType) -> SetMonotonicity {
        self.0.inner().set_monotonicity(data_type)
    }
}
