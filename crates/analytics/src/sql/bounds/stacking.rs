//! Leaving out a table's earlier changes by a `UNION ALL` of those and all its changes. An earlier one
//! then comes twice and a later one once, which a count tells apart, as does a constant that each arm adds.

use super::origin::{Bound, Origin, Scope};
use super::skipping::{may_pass, reads_history};
use crate::dialect::implicit_cast;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Union};

#[derive(Clone)]
pub struct Stacked {
    /// Those of the earlier changes.
    bounds: Vec<Bound>,
    /// The column's constants, in the arm with all changes and in that with the earlier ones.
    tags: Option<[ScalarValue; 2]>,
}

/// A union's columns. `capped` has each arm's upper bounds.
pub fn stack(union: &Union, capped: &[Vec<Bound>], scope: Scope) -> Result<Vec<Origin>> {
    let (mut bounds, mut arms) = (Vec::new(), None);
    for (earlier, bound) in (0..).zip(capped).flat_map(|(at, it)| it.iter().map(move |it| (at, it)))
    {
        for (all, caps) in capped.iter().enumerate() {
            if may_pass(caps, bound) && reads_history(&union.inputs[all], bound.0)? {
                bounds.push(*bound);
                arms = Some([all, earlier]);
                break;
            }
        }
    }
    let mut columns = scope.stacked();
    for ((at, column), arms) in columns.iter_mut().enumerate().zip(arms.iter().cycle()) {
        let [all, earlier] = arms.map(|arm| constant(&union.inputs[arm], at));
        column.stacked =
            Some(Stacked { bounds: bounds.clone(), tags: all.zip(earlier).map(Into::into) });
    }
    Ok(columns)
}

/// The value that a plan gives one of its columns in every row.
fn constant(plan: &LogicalPlan, at: usize) -> Option<ScalarValue> {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => constant(&alias.input, at),
        LogicalPlan::Projection(it) => match bare(&it.expr[at]) {
            Expr::Column(name) => {
                constant(&it.input, it.input.schema().maybe_index_of_column(name)?)
            }
            other => other.as_literal().cloned(),
        },
        _ => None,
    }
}

fn bare(expr: &Expr) -> &Expr {
    match expr {
        Expr::Alias(alias) => bare(&alias.expr),
        Expr::Cast(cast) => bare(&cast.expr),
        _ => implicit_cast(expr).map_or(expr, |(operand, _)| bare(operand)),
    }
}

/// Notes what an aggregate over such a union is for a change that comes once, and for one that comes twice.
pub fn tally(
    origin: &mut Origin,
    (call, function): (&Expr, &str),
    arguments: &[Expr],
    scope: &Scope,
) -> Option<()> {
    let (schema, columns) = scope.0.first()?;
    let bounds = &columns.iter().find_map(|it| it.stacked.as_ref())?.bounds;
    let tags = match arguments.first().map(bare) {
        Some(Expr::Literal(value, _)) => Some([value.clone(), value.clone()]),
        Some(Expr::Column(name)) => scope.find(name).and_then(|it| it.stacked?.tags),
        _ => None,
    };
    let is_counted = function == "count" && origin.if_none.is_none();
    let tags = tags.or(is_counted.then(|| [1, 1].map(ScalarValue::from)))?;
    let is_distinct = matches!(call, Expr::AggregateFunction(it) if it.params.distinct);
    let repeated = if is_distinct && tags[0] == tags[1] { &tags[..1] } else { &tags };
    let result = call.get_type(schema).ok()?;
    [origin.if_none, origin.if_repeated] =
        [&tags[..1], repeated].map(|values| aggregate(function, values)?.cast_to(&result).ok());
    origin.looked_up.extend(bounds);
    Some(())
}

fn aggregate(function: &str, values: &[ScalarValue]) -> Option<ScalarValue> {
    let mut values = values.iter().filter(|it| !it.is_null()).cloned();
    if function == "count" {
        return Some((values.count() as i64).into());
    }
    let first = values.next().unwrap_or(ScalarValue::Null);
    let second = values.next();
    match function {
        "min" | "bool_and" => Some(second.filter(|it| *it < first).unwrap_or(first)),
        "max" | "bool_or" => Some(second.filter(|it| *it > first).unwrap_or(first)),
        "sum" | "checked_sum" | "exact_sum" => {
            second.map_or(Some(first.clone()), |it| first.add_checked(it).ok())
        }
        _ => None,
    }
}
