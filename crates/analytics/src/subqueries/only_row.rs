//! A subquery that stands for a value may find one row at most, as in PostgreSQL.

use crate::rewrite::{columns_of, is_single_row};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::cast::as_int64_array;
use datafusion::common::{Result, exec_err};
use datafusion::functions_aggregate::expr_fn::{count, first_value};
use datafusion::logical_expr::*;

pub const SEVERAL_ROWS: &str = "more than one row returned by a subquery used as an expression";

pub fn may_have_several(query: &LogicalPlan) -> bool {
    match query {
        LogicalPlan::Limit(it)
            if matches!(it.get_fetch_type(), Ok(FetchType::Literal(Some(..=1)))) =>
        {
            false
        }
        LogicalPlan::Projection(Projection { input, .. })
        | LogicalPlan::SubqueryAlias(SubqueryAlias { input, .. }) => may_have_several(input),
        other => !is_single_row(other),
    }
}

/// One row, with a value of the query's and with the number of its rows, up to two.
pub fn counted(query: LogicalPlan, names: [String; 2]) -> Result<LogicalPlan> {
    let totals = [first_value(columns_of(&query).swap_remove(0), Vec::new()), count(lit(1i64))];
    let totals = totals.into_iter().zip(names).map(|(total, name)| total.alias(name));
    let rows = LogicalPlanBuilder::from(query).limit(0, Some(2))?.build()?;
    Aggregate::try_new(rows.into(), Vec::new(), totals.collect()).map(LogicalPlan::Aggregate)
}

/// It takes the columns of [`counted`], and gives the value unless there were several. So only a row
/// that comes to use the value fails.
pub fn function() -> ScalarUDF {
    OnlyRow(Signature::any(2, Volatility::Immutable)).into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OnlyRow(Signature);

impl ScalarUDFImpl for OnlyRow {
    fn name(&self) -> &str {
        "only_row"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let counts = call.args[1].to_array(call.number_rows)?;
        if as_int64_array(&counts)?.iter().any(|it| it > Some(1)) {
            return exec_err!(
                "{SEVERAL_ROWS}: keys are unique only within a database, so compare _db too, or add \
                 ORDER BY and LIMIT 1"
            );
        }
        Ok(call.args.swap_remove(0))
    }
}
