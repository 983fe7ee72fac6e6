//! `array_agg` and `string_agg`, where DataFusion's own don't do.
//!
//! Beside a list of another order, they are refused or reversed wrongly. As window functions they
//! give each row a list of its own, and no operator counts that memory. Nor does any stop them once their
//! query is cancelled, which also goes for a moving `median` or `DISTINCT` sum, and for `IGNORE NULLS`.

use super::lean::lean;
use super::moving::Moving;
use super::windows::is_whole;
use crate::mixed::is_mixed;
use crate::optimizer::{cancellable, check_wanted};
use crate::rewrite;
use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use datafusion::functions_aggregate::{array_agg::array_agg_udaf, string_agg::string_agg_udaf};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::*;
use datafusion::physical_expr::expressions::Literal;
use parking_lot::Mutex;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

/// A window holds about this many results at once, or those of one partition if they are more.
const ROWS_HELD: usize = 65_536;
const STEP_BYTES: usize = 1 << 20;

pub fn is_list(function: &str) -> bool {
    matches!(function, "array_agg" | "string_agg")
}

/// Such a function has this node's memory, and so can't be sent to another.
pub fn counts_its_results(function: &str) -> bool {
    function.starts_with("counted_")
}

pub fn functions() -> impl Iterator<Item = AggregateUDF> {
    [array_agg_udaf(), string_agg_udaf()].into_iter().map(|it| List::of(it, None))
}

/// Runs after the optimizer and [`super::settle_windows`].
pub fn settle_lists(plan: LogicalPlan, pool: &Arc<dyn MemoryPool>) -> Result<LogicalPlan> {
    let settle = |node: LogicalPlan| {
        let has_several_orders = match &node {
            LogicalPlan::Aggregate(it) => {
                let orders = Vec::from_iter(it.aggr_expr.iter().filter_map(order_of));
                orders.iter().any(|it| *it != orders[0])
            }
            LogicalPlan::Window(_) => false,
            _ => return Ok(Transformed::no(node)),
        };
        rewrite::node_expressions(node, &mut |mut expr, schema| {
            match &mut expr {
                Expr::AggregateFunction(call)
                    if has_several_orders && is_list(call.func.name()) =>
                {
                    call.func = lean(List::of(call.func.clone(), None).into());
                }
                Expr::AggregateFunction(call) if keeps_values(call, schema) => {
                    call.func = lean(call.func.clone());
                }
                Expr::WindowFunction(call) if keeps_its_frame(call) => {
                    let results = Results::new(&call.params.window_frame, pool);
                    if let WindowFunctionDefinition::AggregateUDF(function) = &mut call.fun {
                        *function = List::of(function.clone(), Some(results.into())).into();
                    }
                }
                Expr::WindowFunction(call)
                    if call.params.distinct && call.fun.name() == "count" =>
                {
                    if let WindowFunctionDefinition::AggregateUDF(function) = &mut call.fun {
                        *function = lean(function.clone());
                    }
                }
                Expr::WindowFunction(call) if call.params.null_treatment.is_some() => {
                    if let WindowFunctionDefinition::WindowUDF(function) = &mut call.fun {
                        *function = cancellable(function.clone()).into();
                    }
                }
                _ => return Ok(Transformed::no(expr)),
            }
            Ok(Transformed::yes(expr))
        })
    };
    plan.transform_up_with_subqueries(settle).data()
}

fn keeps_values(call: &expr::AggregateFunction, schema: &DFSchema) -> bool {
    match call.func.name() {
        "count" => call.params.distinct,
        "min" | "max" => call.params.args[0].get_type(schema).is_ok_and(|it| is_mixed(&it)),
        name => is_list(name) || name == "nth_value",
    }
}

fn keeps_its_frame(call: &expr::WindowFunction) -> bool {
    let name = call.fun.name();
    let reads_all = name == "median" || (call.params.distinct && matches!(name, "sum" | "avg"));
    is_list(name) || (reads_all && !is_whole(&call.params.window_frame))
}

fn order_of(expr: &Expr) -> Option<&[SortExpr]> {
    match expr {
        Expr::Alias(alias) => order_of(&alias.expr),
        Expr::AggregateFunction(call) if is_list(call.func.name()) => Some(&call.params.order_by),
        _ => None,
    }
}

/// The memory of what one window function has given of late.
#[derive(Debug)]
struct Results {
    /// One list is then copied to each row of its partition.
    is_whole: bool,
    held: Mutex<Held>,
}

#[derive(Debug)]
struct Held {
    memory: MemoryReservation,
    bytes: usize,
    rows: usize,
}

impl Results {
    fn new(frame: &WindowFrame, pool: &Arc<dyn MemoryPool>) -> Self {
        let memory = MemoryConsumer::new("the lists of a window").register(pool);
        let held = Held { memory, bytes: 0, rows: 0 }.into();
        Self { is_whole: is_whole(frame), held }
    }

    fn count(&self, list: &ScalarValue, rows_read: usize) -> Result<()> {
        let held = &mut *self.held.lock();
        if held.rows >= ROWS_HELD {
            held.release();
        }
        let rows = if self.is_whole { rows_read } else { 1 };
        // The results are copied once more, to be put together.
        held.bytes = held.bytes.saturating_add(list.size().saturating_mul(2 * rows));
        held.rows += rows;
        if held.bytes <= held.memory.size() {
            return Ok(());
        }
        held.memory
            .try_resize(held.bytes.saturating_add(STEP_BYTES))
            .inspect_err(|_| held.release())
    }
}

impl Held {
    fn release(&mut self) {
        self.memory.free();
        (self.bytes, self.rows) = (0, 0);
    }
}

/// It sorts its own values, and asks for no order of its input.
#[derive(Debug)]
struct List {
    name: String,
    inner: Arc<AggregateUDF>,
    results: Option<Arc<Results>>,
}

impl List {
    fn of(inner: Arc<AggregateUDF>, results: Option<Arc<Results>>) -> AggregateUDF {
        let kind = if results.is_some() { "counted" } else { "sorting" };
        Self { name: format!("{kind}_{}", inner.name()), inner, results }.into()
    }

    fn counted(&self, inner: Box<dyn Accumulator>) -> Box<dyn Accumulator> {
        match self.results.clone() {
            Some(results) => Box::new(Counted { inner, results, rows: 0 }),
            None => inner,
        }
    }
}

impl PartialEq for List {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for List {}

impl Hash for List {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.name.hash(hasher);
    }
}

impl AggregateUDFImpl for List {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        self.inner.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.inner.return_type(arguments)
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.inner.state_fields(args)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.counted(self.inner.accumulator(args)?))
    }

    fn create_sliding_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let separator =
            args.exprs.get(1).and_then(|it| it.downcast_ref::<Literal>()?.value().try_as_str()?);
        Ok(self.counted(match separator {
            Some(separator) if !args.is_distinct => Box::new(Moving::new(separator)),
            _ => self.inner.create_sliding_accumulator(args)?,
        }))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Beneficial
    }

    fn with_beneficial_ordering(
        self: Arc<Self>,
        _: bool,
    ) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        Ok(Some(self))
    }
}

#[derive(Debug)]
struct Counted {
    inner: Box<dyn Accumulator>,
    results: Arc<Results>,
    /// How many it has been given.
    rows: usize,
}

impl Accumulator for Counted {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.rows += values[0].len();
        self.inner.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.inner.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.inner.supports_retract_batch()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        check_wanted()?;
        // It may be a slice of a whole batch, whose size it would report.
        let list = self.inner.evaluate()?.compacted();
        self.results.count(&list, self.rows).map(|()| list)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(states)
    }

    fn size(&self) -> usize {
        self.inner.size()
    }
}
