//! Finds what a query's filters say about which databases and which part of history it needs.
//!
//! Bounds only ever let through too much: DataFusion still applies the filters themselves.

use crate::dialect::implicit_cast;
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use std::collections::BTreeSet;
use tidewater_model::{SnapshotId, Timestamp};

#[derive(Debug, Default, PartialEq)]
pub struct Bounds {
    pub names: Option<BTreeSet<String>>,
    pub after_snapshot: Option<SnapshotId>,
    pub after_time: Option<Timestamp>,
}

impl Bounds {
    /// Every one of `filters` must hold.
    pub fn of<'a>(filters: impl IntoIterator<Item = &'a Expr>) -> Self {
        let mut bounds = Self::default();
        for filter in filters {
            bounds.names = match (bounds.names, names(filter)) {
                (Some(these), Some(those)) => Some(&these & &those),
                (these, those) => these.or(those),
            };
            let snapshot = exceeds(filter, "_snapshot").map(|id| SnapshotId(id.max(0) as u64));
            bounds.after_snapshot = bounds.after_snapshot.max(snapshot);
            bounds.after_time = bounds.after_time.max(exceeds(filter, "_time").map(Timestamp));
        }
        bounds
    }
}

/// Whether a scan that has this filter knows from which snapshot or time on its changes are wanted.
pub fn has_lower_bound(filter: &Expr) -> bool {
    let bounds = Bounds::of([filter]);
    bounds.after_snapshot.is_some() || bounds.after_time.is_some()
}

fn names(filter: &Expr) -> Option<BTreeSet<String>> {
    let text = |value: &ScalarValue| Some(value.try_as_str()??.to_owned());
    match filter {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            Some(&names(left)? | &names(right)?)
        }
        Expr::InList(test) if !test.negated && is_column(&test.expr, "_db") => {
            test.list.iter().map(|item| text(item.as_literal()?)).collect()
        }
        _ => match comparison(filter, "_db")? {
            (Operator::Eq, value) => Some([text(value)?].into()),
            _ => None,
        },
    }
}

/// A number that the column is greater than in every row that passes.
fn exceeds(filter: &Expr, column: &str) -> Option<i64> {
    match filter {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            Some(exceeds(left, column)?.min(exceeds(right, column)?))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            exceeds(left, column).max(exceeds(right, column))
        }
        Expr::InList(test) if !test.negated && is_column(&test.expr, column) => {
            test.list.iter().map(|item| below(Operator::Eq, item.as_literal()?)).min()?
        }
        _ => comparison(filter, column).and_then(|(operator, value)| below(operator, value)),
    }
}

fn below(operator: Operator, value: &ScalarValue) -> Option<i64> {
    let (whole, exact) = match *value {
        ScalarValue::Int64(n) | ScalarValue::TimestampMicrosecond(n, _) => (n?, true),
        ScalarValue::TimestampNanosecond(n, _) => (n?.div_euclid(1000), n? % 1000 == 0),
        ScalarValue::Float64(x) => x.map(|x| (x.floor() as i64, x.fract() == 0.0))?,
        ScalarValue::Decimal128(n, _, scale @ 0..) => {
            let (n, one) = (n?, 10i128.pow(scale as u32));
            (n.div_euclid(one).try_into().ok()?, n % one == 0)
        }
        _ => return None,
    };
    match operator {
        Operator::Gt => Some(whole),
        Operator::GtEq | Operator::Eq => Some(whole.saturating_sub(exact.into())),
        _ => None,
    }
}

/// Reads `filter` as `column OPERATOR value`.
fn comparison<'a>(filter: &'a Expr, column: &str) -> Option<(Operator, &'a ScalarValue)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = filter else { return None };
    if is_column(left, column) {
        Some((*op, right.as_literal()?))
    } else if is_column(right, column) {
        Some((op.swap()?, left.as_literal()?))
    } else {
        None
    }
}

fn is_column(expr: &Expr, name: &str) -> bool {
    match expr {
        Expr::Column(column) => column.name == name,
        // Comparing `_time` with a finer time casts it, which changes no instant.
        Expr::Cast(cast) if name == "_time" => {
            matches!(cast.field.data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _))
                && is_column(&cast.expr, name)
        }
        // Numerics and doubles hold every snapshot's number exactly.
        _ if name == "_snapshot" => {
            let cast = match expr {
                Expr::Cast(cast) => Some((&*cast.expr, cast.field.data_type())),
                _ => implicit_cast(expr),
            };
            cast.is_some_and(|(operand, to)| to.is_numeric() && is_column(operand, name))
        }
        _ => false,
    }
}
