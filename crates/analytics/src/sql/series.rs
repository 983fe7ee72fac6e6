//! Says what is wrong with an argument of `generate_series` or `range`.
//!
//! DataFusion computes each beforehand. If that fails it drops the error, and prints the expression.

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::Schema;
use datafusion::catalog::{TableFunction, TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::{DFSchema, Result, plan_err};
use std::sync::Arc;

#[derive(Debug)]
pub struct Checked(Arc<TableFunction>);

impl Checked {
    pub fn around(series: &mut Arc<TableFunction>) {
        *series = TableFunction::new(series.name().into(), Arc::new(Self(series.clone()))).into();
    }
}

impl TableFunctionImpl for Checked {
    fn call_with_args(&self, arguments: TableFunctionArgs) -> Result<Arc<dyn TableProvider>> {
        let Some(unknown) = arguments.exprs().iter().find(|it| it.as_literal().is_none()) else {
            return self.0.create_table_provider_with_args(arguments);
        };
        let computing =
            arguments.session().create_physical_expr(unknown.clone(), &DFSchema::empty());
        if let Ok(computing) = computing {
            let one_row = RecordBatchOptions::new().with_row_count(Some(1));
            let row = RecordBatch::try_new_with_options(Schema::empty().into(), vec![], &one_row)?;
            computing.evaluate(&row)?;
        }
        plan_err!("{} takes only constants: join a longer series, and filter it", self.0.name())
    }
}
