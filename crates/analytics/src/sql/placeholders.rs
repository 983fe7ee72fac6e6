//! The types that a plan's expressions ask of its parameters.

use crate::mixed;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use std::collections::{HashMap, HashSet};

/// One that is used several times gets a type that serves each use, or else none. One that
/// only stands beside mixed values is mixed.
pub fn types_in(plan: &LogicalPlan) -> Result<HashMap<String, Option<DataType>>> {
    let mut uses = HashMap::<_, Vec<DataType>>::new();
    let mut beside_mixed = HashSet::new();
    let mut note = |expr: &Expr| {
        if let Expr::Placeholder(it) = expr {
            let asked = it.field.iter().map(|field| field.data_type().clone());
            uses.entry(it.id.clone()).or_default().extend(asked);
        }
        if let Expr::ScalarFunction(call) = expr
            && let [argument @ Expr::Placeholder(it)] = &call.args[..]
            && *expr == mixed::to_mixed(argument.clone())
        {
            beside_mixed.insert(it.id.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|plan| plan.apply_expressions(|expr| expr.apply(&mut note)))?;
    let typed = |(name, types): (String, Vec<_>)| {
        let is_mixed = types.is_empty() && beside_mixed.contains(&name);
        (name, common(&types).or_else(|| is_mixed.then(mixed::data_type)))
    };
    Ok(uses.into_iter().map(typed).collect())
}

fn common(types: &[DataType]) -> Option<DataType> {
    let first = types.first()?;
    if types.iter().all(|it| it == first) {
        return Some(first.clone());
    }
    // A numeric is cut for no use, and rounded for none. As in PostgreSQL, the first use says
    // whether it is meant to be whole.
    let scale = if first.is_integer() { 0 } else { 1 };
    types.iter().all(DataType::is_numeric).then_some(DataType::Decimal256(76, scale))
}
