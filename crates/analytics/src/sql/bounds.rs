//! Finds the tables of history whose changes a query may take from some place on, although no scan
//! is told where.
//!
//! A change's *position* is its `_snapshot`, `_time` or `_lsn`. Each is followed up the optimized
//! plan, through all that is computed from it. A condition that it reaches is taken for a lower
//! bound, unless it is one that the scan has as a constant, an upper bound, or a comparison with
//! another position. But to exceed the `min` or `max` of a whole subquery is a lower bound too,
//! and so is to leave out a table's own changes up to a snapshot.

use crate::dialect::{implicit_cast, written_cast};
use crate::tables::{Kind, LakeTable, Unseen, has_lower_bound};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchemaRef, Result};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, Filter, Join, JoinType, LogicalPlan, Operator, TableScan,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use tidewater_lake::layout::Envelope;
use tidewater_model::TableId;

/// Aggregates and windows whose value is that of one of their rows.
const PICKING: [&str; 6] = ["min", "max", "first_value", "last_value", "lag", "lead"];

type Operation<'a> = (&'a Expr, Operator, &'a Expr);

/// Tells each scan of history what bounds on it there may be, besides its own.
pub fn note_unseen_bounds(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut finder = Finder::default();
    finder.columns_of(&plan)?;
    if finder.unseen.is_empty() {
        return Ok(plan);
    }
    let note = |mut node: LogicalPlan| {
        if let LogicalPlan::TableScan(scan) = &mut node
            && let Some(table) = LakeTable::of(scan).filter(|it| it.kind == Kind::History)
            && let Some(unseen) = finder.unseen.get(&table.id())
        {
            scan.source = provider_as_source(Arc::new(table.with_unseen(*unseen)));
        }
        Ok(Transformed::yes(node))
    };
    plan.transform_up_with_subqueries(note).data()
}

/// The positions that a value is made from. A live row's have no table.
#[derive(Clone, Default)]
struct Origin {
    positions: BTreeSet<(Option<TableId>, Envelope)>,
    /// Whether it may fall as they rise.
    is_scrambled: bool,
    /// Whether they differ from row to row, as they don't after an aggregate with no groups.
    varies: bool,
    /// Whether something was added, so that to reach it is to exceed them.
    is_raised: bool,
}

impl Origin {
    fn is_position(&self) -> bool {
        !self.positions.is_empty()
    }

    /// The tables of history whose `_snapshot` is among them.
    fn snapshots(&self) -> impl Iterator<Item = TableId> {
        self.positions.iter().filter(|it| it.1 == Envelope::Snapshot).filter_map(|it| it.0)
    }

    fn join(mut self, other: Self) -> Self {
        self.positions.extend(other.positions);
        self.is_scrambled |= other.is_scrambled;
        self.varies |= other.varies;
        self.is_raised |= other.is_raised;
        self
    }

    fn scrambled(self) -> Self {
        Self { is_scrambled: self.is_position(), ..self }
    }
}

/// The columns that a node's expressions can name.
#[derive(Default)]
struct Scope(Vec<(DFSchemaRef, Vec<Origin>)>);

impl Scope {
    fn find(&self, column: &Column) -> Option<Origin> {
        self.0
            .iter()
            .find_map(|(schema, all)| all.get(schema.maybe_index_of_column(column)?))
            .cloned()
    }

    fn everything(&self) -> Origin {
        self.0.iter().flat_map(|it| it.1.clone()).fold(Origin::default(), Origin::join).scrambled()
    }

    /// Each column, joined with those in the same place of the other inputs.
    fn stacked(self) -> Vec<Origin> {
        let join = |a: Vec<Origin>, b| a.into_iter().zip(b).map(|(a, b)| a.join(b)).collect();
        self.0.into_iter().map(|it| it.1).reduce(join).unwrap_or_default()
    }
}

#[derive(Default)]
struct Finder {
    unseen: BTreeMap<TableId, Unseen>,
    /// The first term of each recursive query, by its name.
    recursions: HashMap<String, Vec<Origin>>,
    /// The table of each upper bound on `_snapshot` so far.
    capped: Vec<TableId>,
}

impl Finder {
    /// Judges all of a plan's conditions on the way.
    fn columns_of(&mut self, plan: &LogicalPlan) -> Result<Vec<Origin>> {
        let (mut scope, mut capped) = (Scope::default(), Vec::new());
        for input in plan.inputs() {
            let known = self.capped.len();
            scope.0.push((input.schema().clone(), self.columns_of(input)?));
            capped.push(self.capped[known..].to_vec());
            if let LogicalPlan::RecursiveQuery(query) = plan {
                self.recursions.insert(query.name.clone(), scope.0[0].1.clone());
            }
        }
        let computed: Vec<&Expr> = match plan {
            LogicalPlan::TableScan(scan) => return Ok(self.scanned(scan)),
            LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Subquery(_)
            | LogicalPlan::Union(_)
            | LogicalPlan::RecursiveQuery(_) => return Ok(scope.stacked()),
            LogicalPlan::Projection(it) => it.expr.iter().collect(),
            LogicalPlan::Window(it) => it.window_expr.iter().collect(),
            LogicalPlan::Aggregate(it) => {
                let keys = grouping_set_to_exprlist(&it.group_expr)?;
                let mut columns = self.origins(keys, &scope)?;
                // Grouping sets add a column of their own.
                let width = plan.schema().fields().len();
                columns.resize(width - it.aggr_expr.len(), Origin::default());
                columns.extend(self.origins(it.aggr_expr.iter().collect(), &scope)?);
                if it.group_expr.is_empty() {
                    columns.iter_mut().for_each(|column| column.varies = false);
                }
                return Ok(columns);
            }
            LogicalPlan::Unnest(it) => {
                let inputs = scope.stacked();
                return Ok(it.dependency_indices.iter().map(|at| inputs[*at].clone()).collect());
            }
            LogicalPlan::Filter(filter) => {
                self.judge_filter(filter, &scope).map(|()| Vec::new())?
            }
            LogicalPlan::Join(join) => {
                self.judge_exclusion(join, &capped)?;
                self.judge_join(join, &scope).map(|()| Vec::new())?
            }
            _ => {
                self.origins(plan.expressions().iter().collect(), &scope)?;
                Vec::new()
            }
        };
        let names = plan.schema().columns();
        let passed = names[..names.len() - computed.len()].iter().map(|name| match plan {
            // What else a join has is the mark of a subquery.
            LogicalPlan::Join(_) => scope.find(name).unwrap_or_default(),
            _ => scope.find(name).unwrap_or_else(|| scope.everything()),
        });
        Ok(passed.chain(self.origins(computed, &scope)?).collect())
    }

    fn scanned(&self, scan: &TableScan) -> Vec<Origin> {
        let table = LakeTable::of(scan);
        let of_name = |name: &str| {
            let Some(table) = &table else {
                let first = self.recursions.get(scan.table_name.table())?;
                return first.get(scan.source.schema().index_of(name).ok()?).cloned();
            };
            let position = table.envelope_named(name)?;
            let of = (table.kind == Kind::History).then(|| table.id());
            let positions = [(of, position)].into();
            matches!(position, Envelope::Snapshot | Envelope::Time | Envelope::Lsn)
                .then_some(Origin { positions, varies: true, ..Origin::default() })
        };
        let fields = scan.projected_schema.fields().iter();
        fields.map(|field| of_name(field.name()).unwrap_or_default()).collect()
    }

    fn origins(&mut self, exprs: Vec<&Expr>, scope: &Scope) -> Result<Vec<Origin>> {
        exprs.into_iter().map(|expr| self.origin(expr, scope)).collect()
    }

    fn origin(&mut self, expr: &Expr, scope: &Scope) -> Result<Origin> {
        if let Some((operand, to)) = implicit_cast(expr).or_else(|| written_cast(expr))
            && (to.is_numeric() || to.is_temporal())
        {
            return self.origin(operand, scope);
        }
        let (function, arguments, filter) = match expr {
            Expr::Column(column) => return Ok(scope.find(column).unwrap_or_default()),
            Expr::Alias(alias) => return self.origin(&alias.expr, scope),
            Expr::Cast(cast) => return self.origin(&cast.expr, scope),
            Expr::ScalarSubquery(it) => return Ok(self.columns_of(&it.subquery)?.swap_remove(0)),
            Expr::BinaryExpr(it) => return self.combined((&it.left, it.op, &it.right), scope),
            Expr::ScalarFunction(call)
                if let (Some(operator), [left, right]) =
                    (arithmetic(call.name()), &call.args[..]) =>
            {
                return self.combined((left, operator, right), scope);
            }
            // What their rows are sorted by is no part of their values.
            Expr::AggregateFunction(call) => {
                (call.func.name(), &call.params.args, &call.params.filter)
            }
            Expr::WindowFunction(call) => (call.fun.name(), &call.params.args, &call.params.filter),
            _ => {
                let mut all = Origin::default();
                expr.apply_children(|part| {
                    all = std::mem::take(&mut all).join(self.origin(part, scope)?);
                    Ok(TreeNodeRecursion::Continue)
                })?;
                return Ok(all.scrambled());
            }
        };
        filter.iter().try_for_each(|filter| self.judge_aggregated(filter, scope))?;
        let arguments = self.origins(arguments.iter().collect(), scope)?;
        let all = arguments.into_iter().fold(Origin::default(), Origin::join);
        Ok(match function {
            "count" => Origin::default(),
            _ if PICKING.contains(&function) => all,
            _ => all.scrambled(),
        })
    }

    /// How one position compares with another says nothing of where either is.
    fn combined(&mut self, (left, operator, right): Operation, scope: &Scope) -> Result<Origin> {
        let (left, right) = (self.origin(left, scope)?, self.origin(right, scope)?);
        let compares = operator == Operator::Minus || is_comparison(operator);
        Ok(match (operator, right.is_position()) {
            (_, true) if compares && left.is_position() => Origin::default(),
            (Operator::Plus, _) => Origin { is_raised: true, ..left.join(right) },
            (Operator::Minus, false) => Origin { is_raised: false, ..left.join(right) },
            _ => left.join(right).scrambled(),
        })
    }

    fn judge_filter(&mut self, filter: &Filter, scope: &Scope) -> Result<()> {
        let mut below = &*filter.input;
        while let LogicalPlan::Projection(_) | LogicalPlan::Filter(_) = below {
            below = below.inputs()[0];
        }
        let is_seen = |condition: &Expr| {
            let LogicalPlan::TableScan(scan) = below else { return false };
            let bare = || unnormalize_col(condition.clone());
            has_lower_bound(condition)
                && scan.filters.iter().any(|it| unnormalize_col(it.clone()) == bare())
        };
        let mut unseen = split_conjunction(&filter.predicate).into_iter().filter(|it| !is_seen(it));
        unseen.try_for_each(|condition| self.judge(condition, scope, true))
    }

    /// An aggregate's `FILTER` counts only by `_snapshot`, as one by `_time` is how reports compare
    /// periods.
    fn judge_aggregated(&mut self, filter: &Expr, scope: &Scope) -> Result<()> {
        for condition in split_conjunction(filter) {
            let mut read = condition.column_refs().into_iter().filter_map(|it| scope.find(it));
            if read.any(|it| it.snapshots().next().is_some()) {
                self.judge(condition, scope, true)?;
            }
        }
        Ok(())
    }

    /// All of a table's changes but those up to a snapshot are those after it. With an upper bound
    /// on both sides, the join may as well ask for each row's last change by then.
    fn judge_exclusion(&mut self, join: &Join, capped: &[Vec<TableId>]) -> Result<()> {
        let (kept, of_kept, of_excluded) = match join.join_type {
            JoinType::LeftAnti => (&join.left, &capped[0], &capped[1]),
            JoinType::RightAnti => (&join.right, &capped[1], &capped[0]),
            _ => return Ok(()),
        };
        for table in of_excluded.iter().filter(|it| !of_kept.contains(it)) {
            let is_its_history = |node: &LogicalPlan| {
                let LogicalPlan::TableScan(scan) = node else { return Ok(false) };
                Ok(LakeTable::of(scan)
                    .is_some_and(|it| it.kind == Kind::History && it.id() == *table))
            };
            if kept.exists(is_its_history)? {
                self.unseen.insert(*table, Unseen::Snapshot);
            }
        }
        Ok(())
    }

    fn judge_join(&mut self, join: &Join, scope: &Scope) -> Result<()> {
        use JoinType::{Inner, LeftSemi, RightSemi};
        let keeps_matches = matches!(join.join_type, Inner | LeftSemi | RightSemi);
        for (left, right) in &join.on {
            self.compare((left, Operator::Eq, right), scope, keeps_matches)?;
        }
        join.filter.iter().try_for_each(|condition| self.judge(condition, scope, keeps_matches))
    }

    /// Where the rows that fail a condition are kept too, an upper bound may serve as a lower one.
    fn judge(&mut self, condition: &Expr, scope: &Scope, keeps_matches: bool) -> Result<()> {
        let origin = match condition {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
                self.judge(left, scope, keeps_matches)?;
                return self.judge(right, scope, keeps_matches);
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_comparison(*op) => {
                return self.compare((left, *op, right), scope, keeps_matches);
            }
            Expr::IsNull(value) | Expr::IsNotNull(value) => {
                Some(self.origin(value, scope)?).filter(|it| it.is_scrambled).unwrap_or_default()
            }
            other => self.origin(other, scope)?,
        };
        self.note(&origin);
        Ok(())
    }

    fn compare(
        &mut self,
        (left, operator, right): Operation,
        scope: &Scope,
        keeps_matches: bool,
    ) -> Result<()> {
        let (left, right) = (self.origin(left, scope)?, self.origin(right, scope)?);
        let (value, operator) = match (left.is_position(), right.is_position()) {
            (true, true) => match (left.varies, operator, right.varies) {
                (true, Operator::Gt, false) => (left, Some(Operator::Gt)),
                (false, Operator::Lt, true) => (right, Some(Operator::Gt)),
                (true, Operator::GtEq, false) if right.is_raised => (left, Some(Operator::Gt)),
                (false, Operator::LtEq, true) if left.is_raised => (right, Some(Operator::Gt)),
                _ => return Ok(()),
            },
            (true, false) => (left, Some(operator)),
            (false, _) => (right, operator.swap()),
        };
        let is_upper = matches!(operator, Some(Operator::Lt | Operator::LtEq));
        if !(is_upper && keeps_matches) || value.is_scrambled {
            self.note(&value);
        } else {
            self.capped.extend(value.snapshots());
        }
        Ok(())
    }

    fn note(&mut self, bounded: &Origin) {
        for (table, position) in &bounded.positions {
            let Some(table) = table else { continue };
            let is_snapshot = *position == Envelope::Snapshot;
            let found = if is_snapshot { Unseen::Snapshot } else { Unseen::TimeOrLsn };
            let known = self.unseen.entry(*table).or_default();
            *known = found.max(*known);
        }
    }
}

/// The dialect adds and subtracts times by functions, which are named by their signatures. A sum of
/// integers has become a function that checks for overflow.
fn arithmetic(function: &str) -> Option<Operator> {
    match function.split('(').next()? {
        "+" | "checked_add" => Some(Operator::Plus),
        "-" => Some(Operator::Minus),
        _ => None,
    }
}

fn is_comparison(operator: Operator) -> bool {
    use Operator::*;
    matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}
