//! Spells out comparisons of row values, such as `(a, b) < (1, 2)`, one pair at a time.
//!
//! DataFusion would compare them as structs, in which NULL is a value like any other.

use datafusion::sql::sqlparser::ast::BinaryOperator::{self, *};
use datafusion::sql::sqlparser::ast::{Expr, UnaryOperator, VisitorMut};
use std::ops::ControlFlow;
use tidewater_model::{Code, Error};

/// The spelling repeats values, and gains operators that the query's limits didn't count.
const MAX_VALUES: usize = 16;

pub struct RowValues;

impl VisitorMut for RowValues {
    type Break = Error;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let is_row = |it: &Expr| matches!(it, Expr::Tuple(_));
        let (spelled, negated) = match &*expr {
            Expr::BinaryOp { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right }
                if is_row(left) || is_row(right) =>
            {
                (compare(left, op, right), false)
            }
            Expr::Between { expr, negated, low, high } if is_row(expr) => {
                let bounds = compare(expr, &GtEq, low).zip(compare(expr, &LtEq, high));
                (bounds.map(|(low, high)| binary(low, And, high)), *negated)
            }
            Expr::InList { expr, list, negated } if is_row(expr) => {
                let tests: Option<Vec<_>> = list.iter().map(|it| compare(expr, &Eq, it)).collect();
                (tests.and_then(any), *negated)
            }
            _ => return ControlFlow::Continue(()),
        };
        let Some(spelled) = spelled else {
            return ControlFlow::Break(Code::BadRequest.error(format!(
                "a row value can be compared only with another of its size, which is at most \
                 {MAX_VALUES} values with no row among them: compare the columns one by one"
            )));
        };
        *expr = match negated {
            true => Expr::UnaryOp { op: UnaryOperator::Not, expr: spelled.into() },
            false => spelled,
        };
        ControlFlow::Continue(())
    }
}

fn compare(left: &Expr, op: &BinaryOperator, right: &Expr) -> Option<Expr> {
    let (Expr::Tuple(left), Expr::Tuple(right)) = (left, right) else { return None };
    if left.len() != right.len() || left.len() > MAX_VALUES {
        return None;
    }
    let mut pairs = left.iter().zip(right).rev().map(|(left, right)| {
        move |op: &BinaryOperator| binary(left.clone(), op.clone(), right.clone())
    });
    let last = pairs.next()?(op);
    Some(pairs.fold(last, |rest, pair| match op {
        Eq => binary(pair(&Eq), And, rest),
        NotEq => binary(pair(&NotEq), Or, rest),
        Lt | LtEq => binary(pair(&Lt), Or, binary(pair(&Eq), And, rest)),
        _ => binary(pair(&Gt), Or, binary(pair(&Eq), And, rest)),
    }))
}

/// As a balanced tree, so that a long list isn't a deep one.
fn any(mut tests: Vec<Expr>) -> Option<Expr> {
    if tests.len() < 2 {
        return tests.pop();
    }
    let later = tests.split_off(tests.len() / 2);
    Some(binary(any(tests)?, Or, any(later)?))
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::Nested(Expr::BinaryOp { left: left.into(), op, right: right.into() }.into())
}
