//! The order in which `unnest`, `VALUES` and a series give their items.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::datasource::source_as_provider;
use datafusion::functions_nested::expr_fn::{array_length, range};
use datafusion::functions_table::generate_series::GenerateSeriesTable;
use datafusion::logical_expr::*;

pub fn are_listed(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Unnest(_) | LogicalPlan::Values(_) => true,
        LogicalPlan::TableScan(scan) => series(scan).is_some(),
        _ => false,
    }
}

fn series(scan: &TableScan) -> Option<GenerateSeriesTable> {
    source_as_provider(&scan.source).ok()?.downcast_ref().cloned()
}

pub fn rises(scan: &TableScan) -> Result<bool> {
    let Some(series) = series(scan) else { return Ok(true) };
    let Some(first) = series.as_generator(2)?.write().generate_next_batch()? else {
        return Ok(true);
    };
    let item = |place| ScalarValue::try_from_array(first.column(0), place);
    Ok(first.num_rows() < 2 || item(0)? < item(1)?)
}

/// An array that counts another's items.
pub fn places_in(array: Column) -> Expr {
    range(lit(0i64), cast(array_length(array.into()), DataType::Int64), lit(1i64))
}

/// The rows, with a column of this name that counts them.
pub fn of_values(mut rows: Values, name: String) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    (0i64..).zip(&mut rows.values).for_each(|(place, row)| row.push(lit(place)));
    let (_, field) = lit(0i64).alias(&name).to_field(&rows.schema)?;
    let place = DFSchema::from_unqualified_fields([field].into(), Default::default())?;
    rows.schema = rows.schema.join(&place)?.into();
    Ok((LogicalPlan::Values(rows), vec![ident(name).sort(true, false)]))
}
