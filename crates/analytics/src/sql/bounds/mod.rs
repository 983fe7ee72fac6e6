//! Finds the tables of history whose changes a query may take from some place on, although no scan
//! is told where.
//!
//! A change's *position* is its `_snapshot`, `_time` or `_lsn`. Each is followed up the optimized
//! plan, through all that is computed from it. A condition that it reaches is taken for a lower
//! bound, unless it is one that the scan has as a constant, an upper bound, or a comparison with
//! another position. But to exceed the `min` or `max` of a whole subquery is a lower bound too,
//! and so is [`skipping`] a table's earlier changes.

mod origin;
mod skipping;
mod stacking;

use crate::dialect::{implicit_cast, written_cast};
use crate::tables::{Kind, LakeTable, Unseen, has_lower_bound};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, Filter, Join, JoinType, LogicalPlan, Operator, TableScan,
};
use origin::{Bound, Origin, Scope};
use skipping::{aggregate_if_none, is_limited};
use stacking::{stack, tally};
use std::collections::{BTreeMap, HashMap};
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
    finder.note(finder.skipped.clone());
    if finder.unseen.is_empty() {
        return Ok(plan);
    }
    let note = |mut node: LogicalPlan| {
        if let LogicalPlan::TableScan(scan) = &mut node
            && let Some(table) = LakeTable::of(scan).filter(|it| it.kind == Kind::History)
            && let Some(unseen) = finder.unseen.get(&table.id())
        {
            scan.source = provider_as_source(Arc::new(table.with_unseen(unseen.clone())));
        }
        Ok(Transformed::yes(node))
    };
    plan.transform_up_with_subqueries(note).data()
}

#[derive(Default)]
struct Finder {
    unseen: BTreeMap<TableId, Unseen>,
    /// The first term of each recursive query, by its name.
    recursions: HashMap<String, Vec<Origin>>,
    /// Each upper bound so far.
    capped: Vec<Bound>,
    /// The tables whose changes the last node gives in the order of a feed.
    sorted: Vec<Bound>,
    /// The tables whose first changes are counted off, with no `LIMIT` so far.
    skipped: Vec<Bound>,
}

impl Finder {
    /// Judges all of a plan's conditions on the way.
    fn columns_of(&mut self, plan: &LogicalPlan) -> Result<Vec<Origin>> {
        let (mut scope, mut capped) = (Scope::default(), Vec::new());
        let skipped_elsewhere = self.skipped.len();
        for input in plan.inputs() {
            let known = self.capped.len();
            scope.0.push((input.schema().clone(), self.columns_of(input)?));
            capped.push(self.capped[known..].to_vec());
            if let LogicalPlan::RecursiveQuery(query) = plan {
                self.recursions.insert(query.name.clone(), scope.0[0].1.clone());
            }
        }
        if !matches!(
            plan,
            LogicalPlan::Projection(_)
                | LogicalPlan::SubqueryAlias(_)
                | LogicalPlan::Filter(_)
                | LogicalPlan::Limit(_)
        ) {
            self.sorted.clear();
        }
        if is_limited(plan)? {
            self.skipped.truncate(skipped_elsewhere);
            self.sorted.clear();
        }
        let mut mark = Origin::default();
        let computed: Vec<&Expr> = match plan {
            LogicalPlan::TableScan(scan) => return Ok(self.scanned(scan)),
            LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Subquery(_)
            | LogicalPlan::RecursiveQuery(_) => return Ok(scope.stacked()),
            LogicalPlan::Union(union) => return stack(union, &capped, scope),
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
                if join.join_type == JoinType::Inner {
                    join.filter.iter().for_each(|it| self.judge_exclusion(it, &scope));
                }
                mark = self.look_up(join, &capped, &mut scope)?;
                self.judge_join(join, &scope).map(|()| Vec::new())?
            }
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
                self.sorted = self.feed_order(&sort.expr, &scope)?;
                Vec::new()
            }
            LogicalPlan::Limit(limit) => self.judge_offset(limit).map(|()| Vec::new())?,
            _ => {
                self.origins(plan.expressions().iter().collect(), &scope)?;
                Vec::new()
            }
        };
        let names = plan.schema().columns();
        let passed = names[..names.len() - computed.len()].iter().map(|name| match plan {
            // What else a join has is the mark of a subquery.
            LogicalPlan::Join(_) => scope.find(name).unwrap_or_else(|| mark.clone()),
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
            match position {
                Envelope::Snapshot | Envelope::Time | Envelope::Lsn => {
                    Some(Origin { positions, varies: true, ..Origin::default() })
                }
                Envelope::DbId | Envelope::DbName => {
                    Some(Origin { is_database: true, ..Origin::default() })
                }
                _ => None,
            }
        };
        let fields = scan.projected_schema.fields().iter();
        fields.map(|field| of_name(field.name()).unwrap_or_default()).collect()
    }

    fn origins(&mut self, exprs: Vec<&Expr>, scope: &Scope) -> Result<Vec<Origin>> {
        exprs.into_iter().map(|expr| self.origin(expr, scope)).collect()
    }

    fn origin(&mut self, expr: &Expr, scope: &Scope) -> Result<Origin> {
        let origin = self.trace(expr, scope)?;
        let bare = if let Expr::Alias(alias) = expr { &alias.expr } else { expr };
        Ok(match bare {
            _ if origin.looked_up.is_empty() => origin,
            Expr::Column(_) | Expr::AggregateFunction(_) | Expr::WindowFunction(_) => origin,
            _ => Origin {
                if_none: scope.if_none(bare),
                if_repeated: scope.if_repeated(bare),
                ..origin
            },
        })
    }

    /// All of an origin but `if_none`, which is worked out once for a whole expression.
    fn trace(&mut self, expr: &Expr, scope: &Scope) -> Result<Origin> {
        if let Some((operand, to)) = implicit_cast(expr).or_else(|| written_cast(expr))
            && (to.is_numeric() || to.is_temporal())
        {
            return self.trace(operand, scope).map(|it| it.cast(to));
        }
        let (function, arguments, filter) = match expr {
            Expr::Column(column) => return Ok(scope.find(column).unwrap_or_default()),
            Expr::Alias(alias) => return self.trace(&alias.expr, scope),
            Expr::Cast(cast) => {
                return self.trace(&cast.expr, scope).map(|it| it.cast(cast.field.data_type()));
            }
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
                    all = std::mem::take(&mut all).join(self.trace(part, scope)?);
                    Ok(TreeNodeRecursion::Continue)
                })?;
                return Ok(all.scrambled());
            }
        };
        let mut origin = self.aggregated((expr, function), arguments, filter.as_deref(), scope)?;
        if let Expr::WindowFunction(call) = expr {
            origin.numbers.extend(self.numbered(call, scope)?);
        }
        Ok(origin)
    }

    fn aggregated(
        &mut self,
        (call, function): (&Expr, &str),
        arguments: &[Expr],
        filter: Option<&Expr>,
        scope: &Scope,
    ) -> Result<Origin> {
        let origins = self.origins(arguments.iter().collect(), scope)?;
        let mut of_each = origins.first().and_then(|it| it.if_none.clone());
        let mut all = origins.into_iter().fold(Origin::default(), Origin::join);
        if let Some(filter) = filter {
            self.judge_listed((function, &all), filter, scope)?;
            let caps = self.judge_aggregated(filter, scope)?;
            of_each = caps.first().map(|_| ScalarValue::Null).or(of_each);
            all.looked_up.extend(caps);
        }
        if let [Expr::Case(case), ..] = arguments
            && case.else_expr.iter().all(|it| it.as_literal().is_some_and(ScalarValue::is_null))
        {
            for (when, then) in &case.when_then_expr {
                let value = self.origin(then, scope)?;
                self.judge_listed((function, &value), when, scope)?;
            }
        }
        all.if_none = of_each.and_then(|it| aggregate_if_none((call, function), it, scope));
        if filter.is_none() {
            tally(&mut all, (call, function), arguments, scope);
        }
        all.is_highest |= function == "max";
        Ok(match function {
            "count" => {
                let Origin { looked_up, if_none, if_repeated, .. } = all;
                Origin { looked_up, if_none, if_repeated, ..Origin::default() }
            }
            _ if PICKING.contains(&function) => all,
            _ => all.scrambled(),
        })
    }

    /// How one position compares with another says nothing of where either is.
    fn combined(&mut self, (left, operator, right): Operation, scope: &Scope) -> Result<Origin> {
        let limit = right.as_literal().or(left.as_literal());
        let (left, right) = (self.trace(left, scope)?, self.trace(right, scope)?);
        let compares = operator == Operator::Minus || is_comparison(operator);
        Ok(match (operator, right.is_position()) {
            (_, true) if compares && left.is_position() => Origin::default(),
            (Operator::Plus, _) => Origin { is_raised: true, ..left.join(right).shifted() },
            (Operator::Minus, false) => Origin { is_raised: false, ..left.join(right).shifted() },
            (_, false) => left.compared(Some(operator), limit).join(right).scrambled(),
            (_, true) => right.compared(operator.swap(), limit).join(left).scrambled(),
        })
    }

    fn judge_filter(&mut self, filter: &Filter, scope: &Scope) -> Result<()> {
        self.judge_exclusion(&filter.predicate, scope);
        self.judge_numbers(&filter.predicate, scope)?;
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

    fn judge_join(&mut self, join: &Join, scope: &Scope) -> Result<()> {
        use JoinType::{Inner, LeftSemi, RightSemi};
        let keeps_matches = matches!(join.join_type, Inner | LeftSemi | RightSemi);
        for (left, right) in &join.on {
            self.compare((left, Operator::Eq, right), scope, keeps_matches)?;
        }
        join.filter.iter().try_for_each(|conditions| self.judge_numbers(conditions, scope))?;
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
        self.note(origin.anywhere());
        Ok(())
    }

    fn compare(
        &mut self,
        (left, operator, right): Operation,
        scope: &Scope,
        keeps_matches: bool,
    ) -> Result<()> {
        let limit = right.as_literal().or(left.as_literal());
        let (left, right) = (self.origin(left, scope)?, self.origin(right, scope)?);
        let (value, operator) = match (left.is_position(), right.is_position()) {
            (true, true) => {
                match operator {
                    Operator::Gt => self.exceed(&left, right),
                    Operator::Lt => self.exceed(&right, left),
                    Operator::GtEq if right.is_raised => self.exceed(&left, right),
                    Operator::LtEq if left.is_raised => self.exceed(&right, left),
                    _ => {}
                }
                return Ok(());
            }
            (true, false) => (left, Some(operator)),
            (false, _) => (right, operator.swap()),
        };
        let is_upper = matches!(operator, Some(Operator::Lt | Operator::LtEq));
        if !(is_upper && keeps_matches) || value.is_scrambled {
            self.note(value.lower_bounds(operator.filter(|_| keeps_matches), limit));
        } else {
            self.capped.extend(value.bounds_at(limit, operator == Some(Operator::LtEq)));
        }
        Ok(())
    }

    /// Judges a condition that one position is past another.
    fn exceed(&mut self, later: &Origin, earlier: Origin) {
        if later.varies && !earlier.varies {
            self.note(later.anywhere());
        } else if earlier.is_highest {
            self.note(earlier.looked_up);
        }
    }

    fn note(&mut self, bounds: impl IntoIterator<Item = Bound>) {
        for (table, since) in bounds {
            self.unseen.entry(table).or_default().insert(since);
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
