//! Computes an aggregate with one accumulator for each group, and gathers their results a few at a time.
//!
//! A single list of text comes with blocks of 16 KiB, however short it is. DataFusion's own adapter holds
//! those of all groups at once.

use crate::optimizer::check_wanted;
use datafusion::arrow::array::{Array, ArrayRef, BooleanArray, UInt32Array};
use datafusion::arrow::compute::{concat, take_arrays};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, EmitTo, GroupsAccumulator};
use std::sync::Arc;

const GROUPS_AT_ONCE: usize = 128;
/// What an accumulator has beyond the size that it reports, such as its copy of the sort keys.
const MORE_BYTES_A_GROUP: usize = 256;

type Group = Box<dyn Accumulator>;

pub struct EachGroup {
    new_group: Arc<dyn Fn() -> Result<Group> + Send + Sync>,
    groups: Vec<Group>,
    bytes: usize,
}

impl EachGroup {
    pub fn new(function: Arc<AggregateUDF>, args: AccumulatorArgs) -> Self {
        let AccumulatorArgs { return_field, ignore_nulls, is_reversed, is_distinct, .. } = args;
        let (schema, order_bys, name) = (args.schema.clone(), args.order_bys.to_vec(), args.name);
        let (name, exprs, fields) =
            (name.to_owned(), args.exprs.to_vec(), args.expr_fields.to_vec());
        let new_group = move || {
            function.accumulator(AccumulatorArgs {
                return_field: return_field.clone(),
                schema: &schema,
                ignore_nulls,
                order_bys: &order_bys,
                is_reversed,
                name: &name,
                is_distinct,
                exprs: &exprs,
                expr_fields: &fields,
            })
        };
        Self { new_group: Arc::new(new_group), groups: Vec::new(), bytes: 0 }
    }

    /// Gives each group its rows, in their order.
    fn feed(
        &mut self,
        (columns, group_of_row): (&[ArrayRef], &[usize]),
        filter: Option<&BooleanArray>,
        group_count: usize,
        feed: impl Fn(&mut Group, &[ArrayRef]) -> Result<()>,
    ) -> Result<()> {
        while self.groups.len() < group_count {
            let group = (self.new_group)()?;
            self.bytes += group.size();
            self.groups.push(group);
        }
        let is_wanted = |row: &usize| filter.is_none_or(|it| it.is_valid(*row) && it.value(*row));
        let mut rows = Vec::from_iter((0..group_of_row.len()).filter(is_wanted));
        rows.sort_by_key(|row| group_of_row[*row]);
        let places = UInt32Array::from_iter_values(rows.iter().map(|row| *row as u32));
        let (columns, mut start) = (take_arrays(columns, &places, None)?, 0);
        for own in rows.chunk_by(|a, b| group_of_row[*a] == group_of_row[*b]) {
            let group = &mut self.groups[group_of_row[own[0]]];
            let before = group.size();
            feed(group, &Vec::from_iter(columns.iter().map(|it| it.slice(start, own.len()))))?;
            self.bytes = (self.bytes + group.size()).saturating_sub(before);
            start += own.len();
        }
        Ok(())
    }

    /// Removes some groups, and gives a row of results for each.
    fn emit(
        &mut self,
        emit_to: EmitTo,
        results: impl Fn(&mut Group) -> Result<Vec<ScalarValue>>,
    ) -> Result<Vec<ArrayRef>> {
        let mut groups = emit_to.take_needed(&mut self.groups).into_iter();
        if groups.len() == 0 {
            let unused = results(&mut (self.new_group)()?)?;
            return unused.iter().map(|it| it.to_array_of_size(0)).collect();
        }
        let mut pieces: Vec<Vec<ArrayRef>> = Vec::new();
        while groups.len() > 0 {
            check_wanted()?;
            let mut columns: Vec<Vec<ScalarValue>> = Vec::new();
            for mut group in groups.by_ref().take(GROUPS_AT_ONCE) {
                self.bytes = self.bytes.saturating_sub(group.size());
                let row = results(&mut group)?;
                columns.resize_with(row.len(), Vec::new);
                columns.iter_mut().zip(row).for_each(|(column, value)| column.push(value));
            }
            pieces.resize_with(columns.len(), Vec::new);
            for (pieces, column) in pieces.iter_mut().zip(columns) {
                pieces.push(compacted(ScalarValue::iter_to_array(column)?)?);
            }
        }
        let whole = |pieces: Vec<ArrayRef>| concat(&Vec::from_iter(pieces.iter().map(|it| &**it)));
        pieces.into_iter().map(|it| Ok(whole(it)?)).collect()
    }
}

/// A copy with no spare room. DataFusion makes one only of a single value.
fn compacted(array: ArrayRef) -> Result<ArrayRef> {
    match SingleRowListArrayBuilder::new(array).build_list_scalar().compacted() {
        ScalarValue::List(list) => Ok(list.value(0)),
        _ => internal_err!("a list has changed its type"),
    }
}

impl GroupsAccumulator for EachGroup {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_of_row: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.feed((values, group_of_row), filter, group_count, |it, own| it.update_batch(own))
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        group_of_row: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.feed((states, group_of_row), None, group_count, |it, own| it.merge_batch(own))
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        Ok(self.emit(emit_to, |it| Ok(vec![it.evaluate()?]))?.swap_remove(0))
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.emit(emit_to, |it| it.state())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let mut apart = Self { new_group: self.new_group.clone(), groups: Vec::new(), bytes: 0 };
        let rows = Vec::from_iter(0..values[0].len());
        apart.update_batch(values, &rows, filter, rows.len())?;
        apart.state(EmitTo::All)
    }

    fn size(&self) -> usize {
        self.bytes
            + self.groups.len() * MORE_BYTES_A_GROUP
            + self.groups.capacity() * size_of::<Group>()
    }
}

#[cfg(test)]
mod tests {
    use super::super::lean::lean;
    use datafusion::arrow::array::{Array, ArrayRef, StringViewArray};
    use datafusion::arrow::datatypes::{DataType, Field, Schema};
    use datafusion::functions_aggregate::{array_agg::array_agg_udaf, count::count_udaf};
    use datafusion::logical_expr::EmitTo;
    use datafusion::physical_expr::aggregate::AggregateExprBuilder;
    use datafusion::physical_expr::{PhysicalSortExpr, expressions::col};
    use std::sync::Arc;

    #[test]
    fn short_groups_take_little_memory_and_report_it() {
        const GROUPS: usize = 5000;
        let schema = Arc::new(Schema::new(vec![Field::new("s", DataType::Utf8View, true)]));
        let text = col("s", &schema).unwrap();
        let list = AggregateExprBuilder::new(lean(array_agg_udaf()), vec![text.clone()]);
        let list = list.order_by(vec![PhysicalSortExpr::new_default(text.clone())]);
        let count = AggregateExprBuilder::new(lean(count_udaf()), vec![text]).distinct();
        let values = (0..GROUPS).map(|it| format!("a title of some length, no. {it}"));
        let values: ArrayRef = Arc::new(StringViewArray::from_iter_values(values));
        for (call, columns) in [(list, 2), (count, 1)] {
            let call = call.schema(schema.clone()).alias("call").build().unwrap();
            let mut groups = call.create_groups_accumulator().unwrap();
            let values = vec![values.clone(); columns];
            groups.update_batch(&values, &Vec::from_iter(0..GROUPS), None, GROUPS).unwrap();
            let reported = groups.size();
            let states = groups.state(EmitTo::All).unwrap();
            let taken: usize = states.iter().map(|it| it.get_array_memory_size()).sum();
            assert!(taken < reported && reported < GROUPS * 2000, "{taken} and {reported}");
        }
    }
}
