//! Arrays in a query of the catalogs, where DataFusion and the library differ from PostgreSQL.

use super::tools::{call, type_name};
use super::values::text_items;
use datafusion::arrow::array::{Array as _, AsArray, BooleanArray};
use datafusion::arrow::datatypes::DataType as Arrow;
use datafusion::common::Result;
use datafusion::functions_nested::array_has::array_has_udf;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use datafusion::sql::sqlparser::ast::*;
use std::sync::Arc;

/// DataFusion counts a negative subscript from the end. No item has the place 0.
pub fn clamp_subscripts(expr: &mut Expr) {
    let Expr::CompoundFieldAccess { access_chain, .. } = expr else { return };
    for access in access_chain {
        let places = match access {
            AccessExpr::Subscript(Subscript::Index { index }) => vec![index],
            AccessExpr::Subscript(Subscript::Slice { lower_bound, upper_bound, .. }) => {
                lower_bound.iter_mut().chain(upper_bound).collect()
            }
            AccessExpr::Dot(_) => continue,
        };
        for place in places.into_iter().filter(|it| it.to_string().parse::<u64>().is_err()) {
            *place = call("at_least_zero", [place.clone()]);
        }
    }
}

/// The library splits `'{a,"b, c",NULL}'` at each comma, and takes all that it finds for text.
pub fn spell_out_literal(expr: &mut Expr) {
    let literal = match expr {
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } => right,
        Expr::Cast { expr, data_type, .. } if type_name(data_type).ends_with("[]") => expr,
        _ => return,
    };
    if let Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. }) = &**literal
        && let Some(items) = text_items(text)
        && (text.contains(['"', '\\']) || items.contains(&None))
    {
        let item =
            |it: Option<String>| Expr::value(it.map_or(Value::Null, Value::SingleQuotedString));
        **literal = Expr::Array(Array { elem: items.into_iter().map(item).collect(), named: true });
    }
}

/// The library would take the rows of `= ANY (SELECT …)` for an array.
pub fn among_rows(expr: &mut Expr) {
    if let Expr::AnyOp { left, compare_op: op @ BinaryOperator::Eq, right, .. }
    | Expr::AllOp { left, compare_op: op @ BinaryOperator::NotEq, right } = &*expr
        && let Expr::Subquery(rows) = &**right
    {
        let negated = *op == BinaryOperator::NotEq;
        *expr = Expr::InSubquery { expr: left.clone(), subquery: rows.clone(), negated };
    }
}

/// The function that the library writes for `= ANY`, and negates for `<> ALL`.
pub fn equals_any() -> ScalarUDF {
    EqualsAny(array_has_udf()).into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct EqualsAny(Arc<ScalarUDF>);

impl ScalarUDFImpl for EqualsAny {
    fn name(&self) -> &str {
        "array_contains"
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, _: &[Arrow]) -> Result<Arrow> {
        Ok(Arrow::Boolean)
    }

    /// A NULL item might be the one, and an empty array doesn't have even a NULL.
    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = call.number_rows;
        let lists = call.args[0].to_array(rows)?;
        let found = self.0.invoke_with_args(call)?.into_array(rows)?;
        let Some(lists) = lists.as_list_opt::<i32>() else { return Ok(found.into()) };
        let answers = lists.iter().zip(found.as_boolean()).map(|(items, found)| match items? {
            items if items.is_empty() => Some(false),
            items => found.filter(|found| *found || items.logical_null_count() == 0),
        });
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::from_iter(answers))))
    }
}
