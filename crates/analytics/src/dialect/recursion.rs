//! The types and the roles of a recursive query's columns.

use super::binder::{Binder, Call, Value};
use super::sets;
use super::types::{Role, Type};
use crate::rewrite::columns_of;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::*;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The first term of a recursive query gives each column its type, which must hold the later ones.
pub fn first_term(binder: &Binder, plan: LogicalPlan) -> Result<LogicalPlan> {
    let call = Call { binder, schema: plan.schema(), name: "UNION" };
    let roomy = |(value, field): (Value, &FieldRef)| {
        let expr = match (value.role, value.of) {
            (Some(role), _) if binder.carried_roles.contains(&role) => {
                return Ok(value.expr);
            }
            (Some(Role::Boolean), _) => call.to("+", [value.expr, lit(0i64)])?,
            (Some(Role::Real), of) | (_, of @ (Type::Numeric | Type::Text)) => {
                call.fitted(value, &of.data_type())?.expr
            }
            _ => return Ok(value.expr),
        };
        Ok(expr.alias(field.name()))
    };
    let columns =
        call.values(columns_of(&plan))?.into_iter().zip(plan.schema().fields()).map(roomy);
    Projection::try_new(columns.collect::<Result<_>>()?, plan.into()).map(LogicalPlan::Projection)
}

/// Whether each role that a column has taken from one term is that of the other terms too.
pub fn roles_hold(plan: &LogicalPlan) -> bool {
    let check = |node: &LogicalPlan| {
        let is_lost = |term: &&LogicalPlan| {
            let mut pairs = node.schema().fields().iter().zip(term.schema().fields());
            pairs.any(|(all, own)| Role::of(all).is_some_and(|it| Role::of(own) != Some(it)))
        };
        let has_terms = matches!(node, LogicalPlan::RecursiveQuery(_) | LogicalPlan::Union(_));
        Ok(match has_terms && node.inputs().iter().any(is_lost) {
            true => TreeNodeRecursion::Stop,
            false => TreeNodeRecursion::Continue,
        })
    };
    matches!(plan.apply_with_subqueries(check), Ok(TreeNodeRecursion::Continue))
}

/// For a plan that carries no roles. A single boolean has lost its role rightly, as it goes on as
/// another type. Of several, some may have stayed booleans, and would be compared as integers.
pub fn check_forgotten_booleans(plan: &LogicalPlan) -> Result<()> {
    let mut booleans = BTreeMap::new();
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::RecursiveQuery(query) = node {
            let fields = as_written(&query.static_term).map(|it| it.schema().fields().iter());
            let is_boolean = |field: &&FieldRef| Role::of(field) == Some(Role::Boolean);
            booleans.insert(
                query.name.clone(),
                fields.into_iter().flatten().filter(is_boolean).count(),
            );
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    match booleans.values().sum::<usize>() {
        0 | 1 => Ok(()),
        _ => plan_err!(
            "a column of a recursive query begins as a boolean, and goes on as another type: \
             begin it with a number, as in done + 0"
        ),
    }
}

/// The plan that [`first_term`] was given.
fn as_written(term: &LogicalPlan) -> Option<&LogicalPlan> {
    match term {
        LogicalPlan::SubqueryAlias(it) if it.alias.table() == sets::ALIAS => {
            it.input.inputs().pop()
        }
        other => as_written(other.inputs().pop()?),
    }
}

/// DataFusion has cast the later term of a recursive query to those types, whatever that loses.
pub fn check_recursion(plan: &LogicalPlan) -> Result<()> {
    let check = |node: &LogicalPlan| {
        if let LogicalPlan::RecursiveQuery(query) = node
            && let LogicalPlan::Projection(later) = &*query.recursive_term
        {
            for expr in &later.expr {
                let expr = expr.clone().unalias();
                // A subquery's cast is put inside it, with no alias.
                let (expr, input) = match &expr {
                    Expr::ScalarSubquery(it)
                        if let LogicalPlan::Projection(own) = &*it.subquery =>
                    {
                        (&own.expr[0], &own.input)
                    }
                    other => (other, &later.input),
                };
                let Expr::Cast(cast) = expr else { continue };
                let [from, to] =
                    [&cast.expr.get_type(input.schema())?, cast.field.data_type()].map(Type::of);
                if from.cost_as(to).is_none_or(|cost| cost > 4) {
                    return plan_err!(
                        "a column of {} begins as {to}, and goes on as {from}: cast its first value",
                        query.name
                    );
                }
            }
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// DataFusion refuses terms whose columns have other roles as they run than they had in the plan.
pub fn without_roles_in_recursion(plan: LogicalPlan) -> Result<LogicalPlan> {
    let has_role = |node: &LogicalPlan| {
        Ok(node.schema().fields().iter().any(|field| Role::of(field).is_some()))
    };
    let plain = |term: &Arc<LogicalPlan>| {
        let columns = term.schema().columns().into_iter().map(|column| {
            function()
                .call(vec![column.clone().into()])
                .alias_qualified(column.relation, column.name)
        });
        Projection::try_new(columns.collect(), term.clone())
            .map(|it| Arc::new(LogicalPlan::Projection(it)))
    };
    let rewrite = |node: LogicalPlan| match &node {
        LogicalPlan::RecursiveQuery(it) if node.exists(has_role)? => {
            let (first, later) = (plain(&it.static_term)?, plain(&it.recursive_term)?);
            let query = RecursiveQuery::try_new(it.name.clone(), first, later, it.is_distinct)?;
            Ok(Transformed::yes(LogicalPlan::RecursiveQuery(query)))
        }
        _ => Ok(Transformed::no(node)),
    };
    plan.transform_up(rewrite).data()
}

/// Gives its argument, with no role.
pub fn function() -> ScalarUDF {
    #[derive(Debug, PartialEq, Eq, Hash)]
    struct WithoutRole(Signature);

    impl ScalarUDFImpl for WithoutRole {
        fn name(&self) -> &str {
            "without_role"
        }

        fn signature(&self) -> &Signature {
            &self.0
        }

        fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
            Ok(arguments[0].clone())
        }

        fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
            Ok(call.args.swap_remove(0))
        }
    }
    WithoutRole(Signature::any(1, Volatility::Immutable)).into()
}
