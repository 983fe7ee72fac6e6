//! Plans one read-only statement against an app at one moment.

use super::frames::bind_offsets;
use super::{AppAt, HISTORY_SCHEMA, LIVE_SCHEMA, Statement};
use crate::dialect::{self, Binder, LocalTimes, Role, Uses};
use crate::errors::{for_user, from_lake};
use crate::memory::claim_for_sql;
use crate::tables::{Kind, LakeTable, Source, columns_of};
use crate::walk;
use crate::{declared, mixed, optimizer, repeatable, subqueries};
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::catalog::*;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{ParamValues, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, TableScan};
use datafusion::prelude::SQLOptions;
use datafusion::sql::parser;
use datafusion::sql::sqlparser::ast;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use tidewater_lake::View;
use tidewater_model::memory::Claim;
use tidewater_model::schema::Table;
use tidewater_model::{Code, Error, Result, SnapshotId};
use tidewater_schema::sql::commas;
use tokio::sync::Semaphore;

/// Each has a thread to itself.
const PLANNED_AT_ONCE: usize = 32;

pub struct Planner {
    app: AppAt,
    statement: Statement,
    /// The statement with each series' column called `value`, as in SQLite, in case it means that.
    with_values: Option<ast::Statement>,
    session: SessionState,
    /// Whether rows can come in more than one order. If not, the query is run as it is written.
    parallel: bool,
    /// A query of `pg_catalog` has none, as it is in DataFusion's own SQL.
    uses: Option<Uses>,
    memory: Option<Claim>,
}

/// An optimized plan. Running it again gives the same rows in the same order.
pub struct Planned {
    pub session: SessionState,
    pub plan: LogicalPlan,
    pub view: View,
    /// The result's columns, spelled as the query or the table spells them. Any further columns of the
    /// plan are their [twins](declared::refuse_misfits).
    pub schema: SchemaRef,
    /// The result is the physical plan, a line to a row.
    pub explain: bool,
    pub uses: Uses,
    _memory: Option<Claim>,
}

impl Planned {
    /// `None` for a read at a time. The snapshot that such a read draws on has later commits too.
    pub fn snapshot(&self) -> Option<SnapshotId> {
        self.view.cut.time.is_none().then_some(self.view.cut.snapshot)
    }
}

impl Planner {
    /// For a query of the app's tables.
    pub fn new(mut session: SessionState, app: AppAt, mut statement: Statement) -> Result<Self> {
        let (uses, memory) = (Uses::default(), claim_for_sql(statement.words.tokens)?);
        let mut with_values = None;
        if matches!(statement.ast, ast::Statement::Query(_) | ast::Statement::Explain { .. }) {
            super::sort_keys::sort_by_result_names(&mut statement.ast);
            super::column_names::name_inner_columns(&mut statement.ast);
            let has = |word| statement.words.contains(word);
            if has("value") && (has("generate_series") || has("range")) {
                dialect::lower(with_values.insert(statement.ast.clone()), &uses, true)?;
            }
            dialect::lower(&mut statement.ast, &uses, false)?;
        }
        let (catalogs, catalog) = (MemoryCatalogProviderList::new(), MemoryCatalogProvider::new());
        app.register(&catalog, &statement.words).map_err(for_user)?;
        catalogs.register_catalog(app.name().into(), Arc::new(catalog));
        session.register_catalog_list(Arc::new(catalogs));

        let tables =
            session.resolve_table_references(&wrapped(&statement.ast)).map_err(for_user)?;
        let is_table =
            |name: &TableReference| !session.table_functions().contains_key(name.table());
        let parallel = tables.iter().any(is_table);
        Ok(Self {
            uses: Some(uses),
            memory,
            with_values,
            ..Self::in_session(session, app, statement, parallel)
        })
    }

    /// For a session that has its tables already.
    pub fn in_session(
        mut session: SessionState,
        app: AppAt,
        statement: Statement,
        parallel: bool,
    ) -> Self {
        let options = session.config_mut().options_mut();
        options.catalog.default_catalog = app.name().into();
        options.catalog.default_schema = LIVE_SCHEMA.into();
        if !parallel {
            options.execution.target_partitions = 1;
        }
        session.mark_start_execution();
        let now = UNIX_EPOCH + Duration::from_micros(app.view.time.0.max(0) as u64);
        session.execution_props_mut().query_execution_start_time = Some(now.into());
        Self { app, statement, session, parallel, uses: None, memory: None, with_values: None }
    }

    /// The types of `$1`, `$2`…, where the statement shows them.
    pub async fn parameter_types(&self) -> Result<Vec<Option<DataType>>> {
        let mut types = Vec::new();
        let mut asked =
            super::placeholders::types_in(&self.unbound(None).await?).map_err(for_user)?;
        let offsets = bind_offsets(&mut self.statement.ast.clone(), None)?;
        asked.extend(offsets.into_iter().map(|name| (name, Some(DataType::Int64))));
        for (name, data_type) in asked {
            let Ok(number @ 1..) = name.trim_start_matches('$').parse::<u16>() else {
                return Err(Code::BadRequest.error("number the parameters, from $1"));
            };
            types.resize(types.len().max(number.into()), None);
            types[usize::from(number) - 1] = data_type;
        }
        Ok(types)
    }

    pub async fn plan(self, parameters: ParamValues) -> Result<Planned> {
        static PLANNING: Semaphore = Semaphore::const_new(PLANNED_AT_ONCE);
        let place = PLANNING.acquire().await;
        let planning = async move {
            let _place = place;
            self.plan_here(parameters).await
        };
        optimizer::interruptibly(planning).await
    }

    async fn plan_here(self, parameters: ParamValues) -> Result<Planned> {
        let unbound = self.unbound(Some(parameters.clone())).await?;
        let unbound = self.with_bare_columns(unbound).map_err(for_user)?;
        // A column's role is taken from here, as the optimizer drops a cast that only ends one.
        let written = unbound.schema().clone();
        let plan = self.settle(unbound, parameters).map_err(|e| self.advise(for_user(e)))?;

        let explain = matches!(self.statement.ast, ast::Statement::Explain { .. });
        let named = |(field, (table, was)): (&Arc<Field>, (_, &Arc<Field>))| {
            Field::new(self.spell(table, was.name()), field.data_type().clone(), true)
                .with_metadata(was.metadata().clone())
        };
        let fields = match explain {
            true => vec![Field::new("plan", DataType::Utf8, true)],
            false => plan.schema().fields().iter().zip(written.iter()).map(named).collect(),
        };
        let (view, schema) = (self.app.view, Schema::new(fields).into());
        Ok(Planned {
            session: self.session,
            plan,
            view,
            schema,
            explain,
            uses: self.uses.unwrap_or_default(),
            _memory: self.memory,
        })
    }

    fn with_bare_columns(&self, plan: LogicalPlan) -> datafusion::common::Result<LogicalPlan> {
        if !self.app.declarations.has_bare_columns() {
            return Ok(plan);
        }
        optimizer::check_growth(&plan, self.statement.words.tokens)?;
        declared::show_bare_columns(plan, &|scan, name| {
            Some(provider_as_source(Arc::new(LakeTable::of(scan)?.with_bare_twin(name)?)))
        })
    }

    async fn unbound(&self, parameters: Option<ParamValues>) -> Result<LogicalPlan> {
        match (self.read_as(&self.statement.ast, parameters.clone()).await, &self.with_values) {
            (Err(error), Some(other)) => self.read_as(other, parameters).await.map_err(|_| error),
            (plan, _) => plan,
        }
    }

    async fn read_as(
        &self,
        statement: &ast::Statement,
        parameters: Option<ParamValues>,
    ) -> Result<LogicalPlan> {
        match self.with_roles(statement, parameters.clone(), false).await {
            Err(error) if self.uses.is_some() && dialect::is_clash(&error.message) => {
                let plan = self.with_roles(statement, parameters, true).await?;
                let plan =
                    optimizer::check_growth(&plan, self.statement.words.tokens).map(|()| plan);
                plan.and_then(dialect::without_tags).map_err(for_user)
            }
            plan => plan,
        }
    }

    /// A recursive query's later term is planned before it is known whether it keeps the first's roles.
    async fn with_roles(
        &self,
        statement: &ast::Statement,
        parameters: Option<ParamValues>,
        tags_parts: bool,
    ) -> Result<LogicalPlan> {
        const TRIES: [&[Role]; 2] = [&[Role::Vacant, Role::Boolean], &[Role::Boolean]];
        if self.statement.words.contains("recursive") {
            for roles in TRIES {
                if let Ok(plan) = self.bind(statement, parameters.clone(), roles, tags_parts).await
                    && dialect::roles_hold(&plan)
                {
                    return Ok(plan);
                }
            }
        }
        let plan = self.bind(statement, parameters, &[], tags_parts).await?;
        if self.statement.words.contains("recursive") {
            dialect::check_forgotten_booleans(&plan).map_err(for_user)?;
        }
        Ok(plan)
    }

    async fn bind(
        &self,
        statement: &ast::Statement,
        parameters: Option<ParamValues>,
        carried_roles: &'static [Role],
        tags_parts: bool,
    ) -> Result<LogicalPlan> {
        let query = match statement {
            ast::Statement::Explain { statement, .. } => statement,
            other => other,
        };
        let read_only = || {
            Code::ReadOnly.error(
                "the lake is read-only, and takes only SELECT, EXPLAIN, DESCRIBE and SHOW TABLES: \
                 send writes to a database's home",
            )
        };
        use ast::Statement::{ExplainTable, Query, ShowColumns, ShowTables};
        if !matches!(query, Query(_) | ExplainTable { .. } | ShowTables { .. } | ShowColumns { .. })
        {
            return Err(read_only());
        }
        let mut query = query.clone();
        bind_offsets(&mut query, parameters.as_ref())?;
        let ControlFlow::Continue(()) = walk::visit_mut(&mut query, &mut optimizer::HiddenKey);
        let bound = async |query, local_times| {
            let session = match self.uses.clone() {
                Some(uses) => Binder {
                    uses,
                    parameters: parameters.clone(),
                    carried_roles,
                    tags_parts,
                    rules: self.app.declarations.rules,
                    local_times,
                }
                .added_to(self.session.clone()),
                None => self.session.clone(),
            };
            let plan = dialect::plan_statement(session, query, self.uses.is_some()).await;
            plan.map_err(|error| self.advise(for_user(error)))
        };
        let has_zones = ["zone", "timezone"].iter().any(|it| self.statement.words.contains(it));
        let again = has_zones.then(|| query.clone());
        let mut plan = bound(query, LocalTimes::default()).await?;
        if let Some(query) = again {
            optimizer::check_growth(&plan, self.statement.words.tokens).map_err(for_user)?;
            if let Some(local_times) = LocalTimes::in_plan(&plan) {
                plan = bound(query, local_times).await?;
            }
        }
        let only_reads = SQLOptions::new()
            .with_allow_ddl(false)
            .with_allow_dml(false)
            .with_allow_statements(false);
        only_reads.verify_plan(&plan).map_err(|_| read_only())?;
        Ok(plan)
    }

    fn settle(
        &self,
        plan: LogicalPlan,
        mut parameters: ParamValues,
    ) -> datafusion::common::Result<LogicalPlan> {
        let tokens = self.statement.words.tokens;
        let checked = |plan| optimizer::check_growth(&plan, tokens).map(|()| plan);
        let plan = checked(plan)?;
        dialect::check_recursion(&plan)?;
        let has_spellings = mixed::take_spellings(&mut parameters);
        let Transformed { data: plan, transformed: numbers_rows, .. } =
            subqueries::limits_as_filters(plan.with_param_values(parameters)?)?;
        let mut plan = mixed::compare_by_keys(plan, &|scan| {
            LakeTable::of(scan).map_or(Ok(Vec::new()), |table| table.declared().map_err(from_lake))
        })?;
        if has_spellings {
            plan = mixed::without_spellings(checked(plan)?)?;
        }
        let asks = |name: &&str| self.statement.words.contains(name);
        if mixed::CLASS_FUNCTIONS.iter().chain(&["try_cast"]).any(asks) {
            let with_twins = |scan: &TableScan| {
                Some(provider_as_source(Arc::new(LakeTable::of(scan)?.with_written_twins()?)))
            };
            plan = mixed::recover_classes(checked(plan)?, &with_twins, tokens)?;
        }
        let mut plan = checked(repeatable::guard_filtered(checked(plan)?)?)?;
        if self.uses.is_some() {
            plan = repeatable::inherit_order(plan, self.parallel || numbers_rows)?;
        }
        let mut plan = checked(subqueries::as_joins(plan)?)?;
        let with_twins = |scan: &TableScan| {
            Some(provider_as_source(Arc::new(LakeTable::of(scan)?.with_misfit_twins()?)))
        };
        let guarded = declared::guard_misfits(&plan, &with_twins)?;
        let may_meet_misfits = guarded.is_some();
        if let Some(guarded) = guarded {
            plan = repeatable::guard_filtered(guarded)?;
        }
        if lists_live_rows(&plan) {
            plan = in_stored_order(plan)?;
        } else if self.parallel && !matches!(plan, LogicalPlan::DescribeTable(_)) {
            plan = repeatable::settle_order(repeatable::settle_repeated_windows(plan)?)?;
        }
        let mut plan = dialect::with_plain_results(repeatable::line_up(plan)?)?;
        if self.statement.words.contains("grouping") {
            plan = optimizer::resolve_grouping(plan, self.session.config_options())?;
        }
        let mut plan = self.session.optimize(&optimizer::guard_lists(plan)?)?;
        if may_meet_misfits {
            plan = declared::share_conditions(plan, |it| optimizer::push_down(it, &self.session))?;
        }
        let mut plan = optimizer::released(plan)?;
        if self.statement.words.contains(HISTORY_SCHEMA) {
            plan = super::bounds::note_unseen_bounds(plan)?;
        }
        let mut plan = optimizer::without_repeated_keys(plan)?;
        if self.parallel {
            plan = repeatable::settle_windows(plan)?;
        }
        let plan = optimizer::with_plain_window_keys(plan)?;
        let plan = repeatable::settle_lists(plan, &self.session.runtime_env().memory_pool)?;
        let plan = repeatable::settle_conditions(repeatable::settle_reals(plan)?)?;
        dialect::without_roles_in_recursion(plan)
    }

    fn named_tables(&self) -> impl Iterator<Item = &Table> {
        let live = self.app.relations().filter(|it| it.1 != Kind::History);
        live.map(|it| it.2).filter(|table| self.is_named(&table.name))
    }

    fn is_named(&self, name: &str) -> bool {
        self.statement.words.contains(&name.to_ascii_lowercase())
    }

    fn spell(&self, relation: Option<&TableReference>, name: &str) -> String {
        let name = dialect::label_shown(name);
        let own = relation.and_then(|of| self.app.app.version.schema.table_named(of.table()));
        let columns = own.into_iter().chain(self.named_tables()).flat_map(|table| &table.columns);
        let mut declared = columns.map(|column| &*column.name);
        let declared = declared.find(|declared| declared.to_ascii_lowercase() == name);
        let alias = self.statement.words.alias_spelling(name);
        let spelling = if relation.is_some() { declared.or(alias) } else { alias.or(declared) };
        spelling.unwrap_or(name).into()
    }

    /// DataFusion's complaint about a mixed column names only its Arrow type, or nothing at all,
    /// and that about a missing table doesn't say which there are.
    fn advise(&self, error: Error) -> Error {
        if error.message.starts_with("table '") && error.message.ends_with("' not found") {
            let is_missing = |name: &str| {
                error.message.ends_with(&format!(".{}' not found", name.to_ascii_lowercase()))
            };
            let view = self.app.views.iter().find(|view| is_missing(&view.name));
            if let Some(refusal) = view.and_then(|view| view.table.as_ref().err()) {
                return refusal.clone();
            }
            let live = self.app.relations().filter(|it| it.1 != Kind::History);
            let (app, names) = (self.app.name(), commas(live.map(|it| &it.2.name)));
            return error.code.error(format!(
                "{error}: at this moment {app} has [{names}]. A view has no history, and virtual \
                 tables and a database's own tables are read one database at a time"
            ));
        }
        let columns = self
            .named_tables()
            .flat_map(|table| columns_of(&self.app, table, Kind::Live, |_| false).into_iter());
        let mixed = columns.filter(|column| matches!(column.source, Source::Mixed(_)));
        let names: Vec<_> = mixed.map(|column| column.name).filter(|n| self.is_named(n)).collect();
        if names.is_empty() || error.code != Code::BadRequest {
            return error;
        }
        let advice = format!("{} {}", names.join(" or "), mixed::ADVICE);
        match error.message.ends_with(mixed::ADVICE) {
            true => error.code.error(advice),
            false => error.code.error(format!("{error}. Note that {advice}")),
        }
    }
}

fn wrapped(statement: &ast::Statement) -> parser::Statement {
    parser::Statement::Statement(Box::new(statement.clone()))
}

/// Whether the query is `SELECT … FROM table`, perhaps with a limit. The lake's own order is as
/// repeatable as a sort, and lets such a query stream at once and stop early.
fn lists_live_rows(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::TableScan(scan) => {
            LakeTable::of(scan).is_some_and(|t| t.kind != Kind::History)
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Limit(_) => {
            plan.inputs().into_iter().all(lists_live_rows)
        }
        _ => false,
    }
}

fn in_stored_order(plan: LogicalPlan) -> datafusion::common::Result<LogicalPlan> {
    plan.transform_up(|mut node| {
        if let LogicalPlan::TableScan(scan) = &mut node
            && let Some(table) = LakeTable::of(scan)
        {
            scan.source = provider_as_source(Arc::new(table.in_stored_order()));
        }
        Ok(Transformed::yes(node))
    })
    .data()
}
