//! Finds what a query's filters say about which databases and which part of history it needs.
//!
//! Bounds only ever let through too much: DataFusion still applies the filters themselves.

use crate::dialect::implicit_cast;
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use std::collections::BTreeSet;
use tidewater_lake::Cut;
use tidewater_model::{DbId, SnapshotId, Timestamp};

#[derive(Debug, Default, PartialEq)]
pub struct Bounds {
    pub names: Option<BTreeSet<String>>,
    pub ids: Option<BTreeSet<DbId>>,
    pub causes: Option<BTreeSet<String>>,
    pub after_snapshot: Option<SnapshotId>,
    pub after_time: Option<Timestamp>,
    last_snapshot: Option<i64>,
    last_time: Option<i64>,
}

impl Bounds {
    /// Every one of `filters` must hold.
    pub fn of<'a>(filters: impl IntoIterator<Item = &'a Expr>) -> Self {
        let mut bounds = Self::default();
        for filter in filters {
            let name = |value: &ScalarValue| Some(value.try_as_str()??.to_owned());
            bounds.names = in_both(bounds.names, one_of(filter, "_db", name));
            bounds.causes = in_both(bounds.causes, one_of(filter, "_cause", name));
            bounds.ids = in_both(bounds.ids, one_of(filter, "_db_id", database_id));
            bounds.last_snapshot = least(bounds.last_snapshot, at_most(filter, "_snapshot"));
            bounds.last_time = least(bounds.last_time, at_most(filter, "_time"));
            let snapshot = exceeds(filter, "_snapshot").map(|id| SnapshotId(id.max(0) as u64));
            bounds.after_snapshot = bounds.after_snapshot.max(snapshot);
            bounds.after_time = bounds.after_time.max(exceeds(filter, "_time").map(Timestamp));
        }
        bounds
    }

    /// The part of a cut that has all the changes that pass, if there is an upper bound.
    pub fn until(&self, cut: Cut) -> Option<Cut> {
        self.last_snapshot.or(self.last_time)?;
        let snapshot = self.last_snapshot.map_or(cut.snapshot, |id| SnapshotId(id.max(0) as u64));
        Some(Cut { time: self.last_time.map(Timestamp), ..Cut::at(snapshot) })
    }
}

/// `None` stands for everything.
pub fn in_both<T: Ord + Clone>(
    a: Option<BTreeSet<T>>,
    b: Option<BTreeSet<T>>,
) -> Option<BTreeSet<T>> {
    a.into_iter().chain(b).reduce(|a, b| &a & &b)
}

fn least(a: Option<i64>, b: Option<i64>) -> Option<i64> {
    a.into_iter().chain(b).min()
}

/// Whether a scan that has this filter knows from which snapshot or time on its changes are wanted.
pub fn has_lower_bound(filter: &Expr) -> bool {
    let bounds = Bounds::of([filter]);
    bounds.after_snapshot.is_some() || bounds.after_time.is_some()
}

/// Values of which the column has one in every row that passes.
fn one_of<T: Ord + Clone>(
    filter: &Expr,
    column: &str,
    read: fn(&ScalarValue) -> Option<T>,
) -> Option<BTreeSet<T>> {
    match filter {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let mut either = one_of(left, column, read)?;
            either.extend(one_of(right, column, read)?);
            Some(either)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            in_both(one_of(left, column, read), one_of(right, column, read))
        }
        Expr::InList(test) if !test.negated && is_column(&test.expr, column) => {
            test.list.iter().map(|item| read(item.as_literal()?)).collect()
        }
        _ => match comparison(filter, column)? {
            (Operator::Eq, value) => Some([read(value)?].into()),
            _ => None,
        },
    }
}

fn database_id(value: &ScalarValue) -> Option<DbId> {
    match *value {
        ScalarValue::Int64(id) => Some(DbId(id? as u64)),
        ScalarValue::UInt64(id) => id.map(DbId),
        _ => None,
    }
}

/// A number that the column is no greater than in any row that passes.
fn at_most(filter: &Expr, column: &str) -> Option<i64> {
    match filter {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            Some(at_most(left, column)?.max(at_most(right, column)?))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            least(at_most(left, column), at_most(right, column))
        }
        Expr::InList(test) if !test.negated && is_column(&test.expr, column) => {
            let greater = |most: i64, item: &Expr| Some(most.max(floor(item.as_literal()?)?.0));
            test.list.iter().try_fold(i64::MIN, greater)
        }
        _ => {
            let (operator, value) = comparison(filter, column)?;
            let (whole, exact) = floor(value)?;
            match operator {
                Operator::Lt => Some(whole.saturating_sub(exact.into())),
                Operator::LtEq | Operator::Eq => Some(whole),
                _ => None,
            }
        }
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

/// A number or a time rounded down, and whether that lost nothing.
fn floor(value: &ScalarValue) -> Option<(i64, bool)> {
    Some(match *value {
        ScalarValue::Int64(n) | ScalarValue::TimestampMicrosecond(n, _) => (n?, true),
        ScalarValue::TimestampNanosecond(n, _) => (n?.div_euclid(1000), n? % 1000 == 0),
        ScalarValue::Float64(x) => {
            x.filter(|x| !x.is_nan()).map(|x| (x.floor() as i64, x.fract() == 0.0))?
        }
        ScalarValue::Decimal128(n, _, scale @ 0..) => {
            let (n, one) = (n?, 10i128.pow(scale as u32));
            (n.div_euclid(one).try_into().ok()?, n % one == 0)
        }
        _ => return None,
    })
}

fn below(operator: Operator, value: &ScalarValue) -> Option<i64> {
    let (whole, exact) = floor(value)?;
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
