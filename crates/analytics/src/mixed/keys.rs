//! Finds each place where a plan compares, sorts or groups, and makes it do so as a home would.

use super::declared::{Declared, Scope};
use super::operands::{By, Operands};
use super::{Spelling, UNDETERMINED, is_mixed};
use crate::rewrite;
use crate::subqueries::is_lateral;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, NullEquality, Result, plan_err};
use datafusion::functions::expr_fn::encode;
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::*;
use std::sync::Arc;

/// Gives what is declared of each of a scan's columns, or nothing.
type OfScan<'a> = &'a dyn Fn(&TableScan) -> Result<Vec<Declared>>;

pub fn compare_by_keys(plan: LogicalPlan, of_scan: OfScan) -> Result<LogicalPlan> {
    Ok(rewrite_plan(plan, &Scope::default(), of_scan)?.0)
}

fn rewrite_plan(
    plan: LogicalPlan,
    outer: &Scope,
    of_scan: OfScan,
) -> Result<(LogicalPlan, Vec<Declared>)> {
    crate::optimizer::check_wanted()?;
    let recursive = match &plan {
        LogicalPlan::RecursiveQuery(query) => Some(query.name.clone()),
        _ => None,
    };
    let (mut scope, mut inputs) = (Scope { outer: Some(outer), ..Scope::default() }, Vec::new());
    let plan = plan.map_children(|child| {
        // A lateral subquery, and the later term of a recursive query, see what came before them.
        let sees = recursive.is_some() || is_lateral(&child);
        let (child, declared) = rewrite_plan(child, if sees { &scope } else { outer }, of_scan)?;
        match &recursive {
            Some(name) => scope.recursive = Some((name.clone(), declared.clone())),
            None => {
                scope.columns.extend(child.schema().columns().into_iter().zip(declared.clone()))
            }
        }
        inputs.push(declared);
        Ok(Transformed::yes(child))
    })?;
    let plan = plan.data.map_subqueries(|query| {
        let LogicalPlan::Subquery(query) = query else { return Ok(Transformed::no(query)) };
        let (rows, declared) = rewrite_plan(query.subquery.as_ref().clone(), &scope, of_scan)?;
        let rows = Arc::new(rows);
        scope.subqueries.push((rows.clone(), declared.first().copied().unwrap_or_default()));
        Ok(Transformed::yes(LogicalPlan::Subquery(query.with_plan(rows))))
    })?;
    scope.schema = Some(merge_schema(&plan.data.inputs()));
    let mut outputs = match &plan.data {
        LogicalPlan::TableScan(scan) if scan.table_name.schema().is_some() => of_scan(scan)?,
        LogicalPlan::TableScan(scan) => match scope.of_recursive(scan.table_name.table()) {
            Some(declared) => declared,
            None => of_scan(scan)?,
        },
        other => scope.through(other, &inputs),
    };
    outputs.resize(plan.data.schema().fields().len(), Declared::default());
    if let LogicalPlan::RecursiveQuery(query @ RecursiveQuery { is_distinct: true, .. }) =
        &plan.data
        && outputs
            .iter()
            .any(|it| it.collation.is_some() || it.unconverted.is_some() || it.is_blurred)
    {
        return plan_err!(
            "the UNION of the recursive query {} can't follow a COLLATE or a retype: select \
             lower(c) or a cast of the column, or write UNION ALL",
            query.name
        );
    }
    let schema = scope.schema.as_ref().expect("it was just set");
    let node = Node(Operands { scope: &scope, schema });
    node.refuse_json_keys(&plan.data)?;
    let plan = rewrite::node_expressions(plan.data, &mut |expr, _| node.expr(expr))?;
    let plan = node.operator(plan.data)?;
    if scope.compares_blurred.get() {
        return plan_err!(
            "a retyped column can't be compared, sorted or grouped once a UNION or a CASE has put \
             it beside values of another type: CAST it there"
        );
    }
    if scope.compares_time_as_text.get() {
        return plan_err!(
            "this would compare a DATE, DATETIME or TIMESTAMP column as text, and so could miss \
             rows. It has no declared type here, because the snapshot is from before the update to \
             0.5.0 was finalized, or to 0.5.1 if it was retyped. Cast it, as in c::timestamptz, or write \
             c::text to compare the text"
        );
    }
    if let Some(lacked) = scope.needs_type.get() {
        return super::lacking::refuse(lacked);
    }
    if scope.compares_undetermined.get() {
        return plan_err!(
            "{UNDETERMINED} that stands in for a mixed value, and is then compared, sorted or \
             grouped: cast it, as in $1::bigint or $1::text"
        );
    }
    Ok((plan, outputs))
}

struct Node<'a>(Operands<'a>);

impl Node<'_> {
    fn expr(&self, mut expr: Expr) -> Result<Transformed<Expr>> {
        use Operator::*;
        let operands = self.0;
        operands.note_computed(&expr);
        match &mut expr {
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
                right,
            }) => operands.compare_pair(left, right)?,
            Expr::InList(it) if Spelling::in_operand(&it.expr).is_some() => {
                let any = self.any_equals(&it.expr, &it.list)?;
                expr = if it.negated { not(any) } else { any };
            }
            Expr::InList(it) => {
                it.list = operands.items_beside(&it.expr, std::mem::take(&mut it.list))?;
                let all = [&mut *it.expr].into_iter().chain(&mut it.list);
                operands.compare(all.collect(), By::First);
            }
            Expr::Between(it) => expr = self.between(it)?,
            Expr::Case(it) => self.case(it)?,
            Expr::InSubquery(it) => self.compare_with_rows(&mut it.expr, &mut it.subquery)?,
            Expr::SetComparison(it) => self.compare_with_rows(&mut it.expr, &mut it.subquery)?,
            Expr::AggregateFunction(call) => self.aggregate(call)?,
            Expr::WindowFunction(call) => {
                let it = &mut call.params;
                for sort in &mut it.order_by {
                    // A `RANGE` frame takes no bytes. Their hexadecimal sorts in the same way.
                    match operands.sort_key(&sort.expr) {
                        Some(key) => sort.expr = encode(key, lit("hex")),
                        None => operands.without_negative_zero(&mut sort.expr),
                    }
                }
                self.fold(&mut it.partition_by);
                self.refuse_if_compared(call.fun.name(), it.distinct, &it.args)?;
            }
            Expr::ScalarFunction(call)
                if call.name() == "nullif"
                    && let [value, other] = &call.args[..]
                    && (operands.key_to_compare(&[value, other]).is_some()
                        || operands.type_of(value).is_floating()) =>
            {
                let (mut left, mut right) = (value.clone(), other.clone());
                operands.compare(vec![&mut left, &mut right], By::Neither);
                expr = when(left.eq(right).is_not_true(), value.clone()).end()?;
            }
            Expr::ScalarFunction(call)
                if call.name() == "array_has" && self.has_own_order(&call.args[1]) =>
            {
                return plan_err!(
                    "ANY and ALL of a computed array can't follow the COLLATE or the retype of {}: \
                     write IN (SELECT unnest(…))",
                    call.args[1]
                );
            }
            Expr::ScalarFunction(call) => {
                self.refuse_if_compared(call.name(), false, &call.args)?
            }
            _ => return Ok(Transformed::no(expr)),
        }
        Ok(Transformed::yes(expr))
    }

    /// Its text would put 10 before 9, and tell 1 from 1.0.
    fn refuse_json_keys(&self, plan: &LogicalPlan) -> Result<()> {
        let keys = match plan {
            LogicalPlan::Sort(_) => plan.expressions(),
            LogicalPlan::Aggregate(it) => it.group_expr.clone(),
            LogicalPlan::Distinct(Distinct::On(it)) => it.on_expr.clone(),
            LogicalPlan::Distinct(Distinct::All(input)) => rewrite::columns_of(input),
            _ => Vec::new(),
        };
        match keys.iter().any(|key| crate::dialect::is_json(&self.0.type_of(key))) {
            true => plan_err!("JSON can't be sorted or grouped: take text out of it with ->>"),
            false => Ok(()),
        }
    }

    fn comparison(&self, left: &Expr, operator: Operator, right: &Expr) -> Result<Expr> {
        Ok(self.expr(binary_expr(left.clone(), operator, right.clone()))?.data)
    }

    /// As a balanced tree, so that a long list isn't a deep one.
    fn any_equals(&self, value: &Expr, items: &[Expr]) -> Result<Expr> {
        match items.split_at(items.len() / 2) {
            ([], [only]) => self.comparison(value, Operator::Eq, only),
            (these, those) => Ok(self.any_equals(value, these)?.or(self.any_equals(value, those)?)),
        }
    }

    /// Whether the operands mean the same in each of their pairs.
    fn are_plain(&self, operands: &[&Expr]) -> bool {
        operands.iter().all(|it| Spelling::in_operand(it).is_none())
            && self.0.key_to_compare(operands).is_none()
    }

    /// Each bound may have an affinity of its own.
    fn between(&self, it: &mut Between) -> Result<Expr> {
        if self.are_plain(&[&it.expr, &it.low, &it.high]) {
            self.0.note_times(&[&it.expr, &it.low, &it.high]);
            self.0.compare(vec![&mut it.expr, &mut it.low, &mut it.high], By::Neither);
            return Ok(Expr::Between(it.clone()));
        }
        let within = self.comparison(&it.expr, Operator::GtEq, &it.low)?;
        let within = within.and(self.comparison(&it.expr, Operator::LtEq, &it.high)?);
        Ok(if it.negated { not(within) } else { within })
    }

    fn case(&self, case: &mut Case) -> Result<()> {
        let Some(base) = &mut case.expr else { return Ok(()) };
        let whens = case.when_then_expr.iter_mut().map(|(when, _)| &mut **when);
        let mut all: Vec<_> = [&mut **base].into_iter().chain(whens).collect();
        if self.are_plain(&all.iter().map(|it| &**it).collect::<Vec<_>>()) {
            self.0.compare(all, By::Neither);
            return Ok(());
        }
        let base = all.remove(0);
        for when in all {
            *when = self.comparison(base, Operator::Eq, when)?;
        }
        case.expr = None;
        Ok(())
    }

    fn aggregate(&self, call: &mut expr::AggregateFunction) -> Result<()> {
        let (name, it) = (call.func.name(), &mut call.params);
        self.fold(it.order_by.iter_mut().map(|sort| &mut sort.expr));
        match (name, &it.args[..]) {
            ("count", _) if it.distinct => self.fold(&mut it.args),
            // The value comes back as it was written, which its key can't give.
            ("min" | "max", [value]) if self.has_own_order(value) => {
                let key = self.0.sort_key(value).expect("it has an order of its own");
                (it.order_by, it.distinct) = (vec![key.sort(name == "min", false)], false);
                call.func = first_value_udaf();
            }
            _ => self.refuse_if_compared(name, it.distinct, &it.args)?,
        }
        Ok(())
    }

    fn operator(&self, mut plan: LogicalPlan) -> Result<LogicalPlan> {
        let columns = rewrite::columns_of(&plan);
        let sort_keys =
            |exprs: &[Expr]| exprs.iter().map(|it| self.0.sort_key(it)).collect::<Vec<_>>();
        match &mut plan {
            LogicalPlan::Sort(it) => self.fold(it.expr.iter_mut().map(|sort| &mut sort.expr)),
            LogicalPlan::Join(it) => {
                // Only `INTERSECT` and `EXCEPT` join NULL with NULL.
                let is_compound = it.null_equality == NullEquality::NullEqualsNull;
                let by = if is_compound { By::Neither } else { By::Both };
                it.on.iter_mut().for_each(|(a, b)| self.0.compare(vec![a, b], by));
                if is_compound && columns.iter().any(|column| self.0.is_unconverted(column)) {
                    let keys = sort_keys(&columns);
                    return group(Aggregate::try_new(plan.into(), columns, Vec::new())?, keys);
                }
            }
            LogicalPlan::Distinct(Distinct::On(it)) => {
                let sorts = it.sort_expr.iter_mut().flatten().map(|sort| &mut sort.expr);
                self.fold(it.on_expr.iter_mut().chain(sorts));
            }
            LogicalPlan::Distinct(Distinct::All(input)) => {
                let keys = sort_keys(&columns);
                if keys.iter().any(Option::is_some) {
                    return group(Aggregate::try_new(input.clone(), columns, Vec::new())?, keys);
                }
            }
            LogicalPlan::Aggregate(it) if let [Expr::GroupingSet(sets)] = &it.group_expr[..] => {
                let keys: Vec<_> = sets.distinct_expr().into_iter().cloned().collect();
                self.refuse_if_compared("a grouping set", true, &keys)?;
                if let Some(key) = keys.iter().find(|key| self.0.sort_key(key).is_some()) {
                    return match is_mixed(&self.0.type_of(key)) {
                        true => {
                            plan_err!("a grouping set can't take {key}, which {}", super::ADVICE)
                        }
                        false => {
                            plan_err!("a grouping set can't take an interval: cast it to text")
                        }
                    };
                }
            }
            LogicalPlan::Aggregate(it) => {
                let keys = sort_keys(&it.group_expr);
                if keys.iter().any(Option::is_some) {
                    return group(it.clone(), keys);
                }
            }
            _ => {}
        }
        Ok(plan)
    }

    fn compare_with_rows(&self, value: &mut Expr, rows: &mut Subquery) -> Result<()> {
        let (Operands { scope, schema }, rows) = (self.0, &mut rows.subquery);
        let [field] = &rows.schema().fields()[..] else { return Ok(()) };
        let column = rows.schema().columns().swap_remove(0);
        // It stands in for that column, whose name may also be one of the outer query's.
        let member = Column::from_name("MEMBER");
        let field = field.as_ref().clone().with_name(&member.name);
        let both = schema.join(&DFSchema::try_from(Schema::new(vec![field]))?)?;
        let mut wider = scope.clone();
        wider.columns.insert(member.clone(), scope.of_rows(rows));
        let mut row = Expr::Column(member);
        Operands { scope: &wider, schema: &both }.compare_pair(value, &mut row)?;
        if matches!(row, Expr::Column(_)) {
            return Ok(());
        }
        let row = row.transform_up(|part| match part {
            Expr::Column(_) => Ok(Transformed::yes(Expr::Column(column.clone()))),
            other => Ok(Transformed::no(other)),
        })?;
        let keys = Projection::try_new(vec![row.data.alias("KEY")], rows.clone())?;
        *rows = LogicalPlan::Projection(keys).into();
        Ok(())
    }

    fn fold<'a>(&self, exprs: impl IntoIterator<Item = &'a mut Expr>) {
        for expr in exprs {
            match self.0.sort_key(expr) {
                Some(key) => *expr = key,
                None => self.0.without_negative_zero(expr),
            }
        }
    }

    fn has_own_order(&self, value: &Expr) -> bool {
        self.0.scope.of(value).collation.is_some() || self.0.is_unconverted(value)
    }

    /// These give back one of the values that they compare, which a key can't.
    fn refuse_if_compared(&self, name: &str, distinct: bool, arguments: &[Expr]) -> Result<()> {
        let compares = distinct || ["min", "max", "least", "greatest"].contains(&name);
        for column in arguments {
            if compares && self.0.scope.of(column).collation.is_some() {
                return plan_err!(
                    "{name} can't follow the COLLATE of {column}: give it lower({column}), or \
                     {column} || '' to compare bytes"
                );
            }
            if compares && self.0.is_unconverted(column) {
                return plan_err!(
                    "{name} can't compare the retyped column {column} as its declared type here: \
                     use CASE, GROUP BY or first_value(… ORDER BY {column}), or CAST it"
                );
            }
        }
        Ok(())
    }
}

/// Groups by `keys` where there are any. Each group is shown by the least of its spellings, so that
/// it repeats.
fn group(aggregate: Aggregate, keys: Vec<Option<Expr>>) -> Result<LogicalPlan> {
    let Aggregate { input, mut group_expr, mut aggr_expr, schema: output, .. } = aggregate;
    let mut shown: Vec<_> = output.columns().into_iter().map(Expr::Column).collect();
    for (place, key) in keys.into_iter().enumerate() {
        let Some(key) = key else { continue };
        let (table, field) = output.qualified_field(place);
        let written = std::mem::replace(&mut group_expr[place], key.alias(format!("KEY {place}")));
        let least = format!("SPELLING {place}");
        aggr_expr.push(min(written).alias(&least));
        shown[place] = ident(least).alias_qualified(table.cloned(), field.name());
    }
    let grouped = LogicalPlan::Aggregate(Aggregate::try_new(input, group_expr, aggr_expr)?);
    Projection::try_new(shown, grouped.into()).map(LogicalPlan::Projection)
}
