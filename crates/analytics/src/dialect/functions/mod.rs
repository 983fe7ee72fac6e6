//! Every scalar function and operator, by subject. Among overloads that cost the same, the first wins.

mod arrays;
pub mod json;
pub mod logic;
pub mod numerics;
pub mod patterns;
mod pictures;
pub mod reals;
mod text;
mod times;

use super::binder::{Call, Value, exprs, parts};
use super::overloads::Overload;
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Operator, binary_expr};

pub fn all() -> Vec<Overload> {
    let subjects = [logic::all, reals::all, numerics::all, text::all, patterns::all, times::all];
    let subjects = subjects.into_iter().chain([pictures::all, json::all, arrays::all]);
    subjects.flat_map(|all| all()).collect()
}

/// DataFusion's operator with the call's sign.
fn native(call: &Call, operands: Vec<Value>) -> Result<Expr> {
    use Operator::*;
    let all = [Plus, Minus, Multiply, Divide, Modulo, BitwiseAnd, BitwiseOr, And, Or];
    let mut all =
        all.into_iter().chain([Eq, Lt, LtEq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom]);
    let [left, right] = parts(operands);
    Ok(binary_expr(left, all.find(|it| it.to_string() == call.name).unwrap_or(NotEq), right))
}

fn unchanged(_: &Call, values: Vec<Value>) -> Result<Expr> {
    Ok(exprs(values).swap_remove(0))
}

/// A list of overloads, each as `"name" | "other"(Type, …) = builder;`.
macro_rules! built {
    ($($($name:literal)|+ ($($of:ident),*) = $builder:expr;)*) => {{
        let mut all = Vec::new();
        $(
            let takes = [$($crate::dialect::types::Type::$of),*];
            all.extend([$($name),+].map(|name| $crate::dialect::overloads::Overload::built(name, &takes, $builder)));
        )*
        all
    }};
}
use built;
