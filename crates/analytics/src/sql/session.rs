//! DataFusion's settings and functions, as every query and every worker has them.

use crate::joins::Joins;
use crate::{dialect, mixed, optimizer, repeatable, subqueries};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::Result;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::planner::TypePlanner;
use datafusion::prelude::SessionConfig;
use datafusion::sql::sqlparser::ast;
use std::sync::Arc;

/// A session with no tables, and no way to reach a file.
pub fn session(runtime: Arc<RuntimeEnv>, cores: usize) -> SessionState {
    let mut config = SessionConfig::new()
        .with_target_partitions(cores)
        .with_information_schema(true)
        .with_create_default_catalog_and_schema(false)
        // Scans come in partitions already, and an order must survive a projection above it.
        .with_round_robin_repartition(false);
    // PostgreSQL keeps the order of a subquery in `FROM`, and queries rely on that.
    config.options_mut().sql_parser.enable_subquery_sort_elimination = false;
    // A worker can't run a subquery whose value only the coordinator holds.
    config.options_mut().optimizer.enable_physical_uncorrelated_scalar_subquery = false;
    // Its two planners disagree on whether `x IS TRUE` can be NULL, which harms nothing.
    config.options_mut().execution.skip_physical_aggregate_schema_check = true;

    let mut builder = SessionStateBuilder::new()
        .with_default_features()
        .with_config(config)
        .with_runtime_env(runtime)
        .with_optimizer_rules(optimizer::logical_rules())
        .with_physical_optimizer_rules(optimizer::physical_rules(Arc::new(Joins::new())))
        .with_type_planner(Arc::new(SqliteTypes))
        .with_analyzer_rule(Arc::new(optimizer::Distinctness))
        .with_analyzer_rule(Arc::new(repeatable::ExactFunctions));
    (*builder.table_factories(), *builder.file_formats()) = (None, None);
    let series = builder.table_functions().iter_mut().flat_map(|all| all.values_mut());
    series.for_each(super::series::Checked::around);
    with_functions(builder).build()
}

/// Adds what running a plan needs, on the node that made it or on another.
pub fn with_functions(mut builder: SessionStateBuilder) -> SessionStateBuilder {
    let options = builder.config().get_or_insert_default().options_mut();
    options.execution.time_zone = Some("UTC".into());
    // A shuffle that spills can have two files open, and then waits for ever on the wrong one.
    // With this, each batch closes its file.
    options.set("datafusion.execution.max_spill_file_size_bytes", "1").expect("a known option");
    let (scalars, aggregates) = repeatable::functions();
    let scalars = scalars
        .into_iter()
        .chain(mixed::functions())
        .chain(crate::declared::functions())
        .chain(dialect::functions())
        .chain(subqueries::functions())
        .chain([optimizer::function()]);
    builder.scalar_functions().get_or_insert_default().extend(scalars.map(Arc::new));
    builder
        .aggregate_functions()
        .get_or_insert_default()
        .extend(aggregates.into_iter().map(Arc::new));
    builder
}

/// `INTEGER` and `REAL` have 64 bits, as in the databases, where DataFusion would give them 32.
#[derive(Debug)]
struct SqliteTypes;

impl TypePlanner for SqliteTypes {
    fn plan_type_field(&self, sql_type: &ast::DataType) -> Result<Option<FieldRef>> {
        let data_type = match sql_type {
            ast::DataType::Int(_) | ast::DataType::Integer(_) => DataType::Int64,
            ast::DataType::Real | ast::DataType::Float(_) => DataType::Float64,
            ast::DataType::Blob(_) => DataType::BinaryView,
            _ => return Ok(None),
        };
        Ok(Some(Field::new("", data_type, true).into()))
    }
}
