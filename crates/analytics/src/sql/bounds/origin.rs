//! What a value of a plan says about the positions of changes.

use super::stacking::Stacked;
use crate::tables::Since;
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, ScalarValue};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, Operator, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use std::collections::BTreeSet;
use tidewater_lake::layout::Envelope;
use tidewater_model::{Lsn, SnapshotId, TableId, Timestamp};

/// A place at which a condition parts a table's earlier changes from its later ones.
pub type Bound = (TableId, Since);

#[derive(Clone, Default)]
pub struct Origin {
    /// The positions that the value is made from. A live row's have no table.
    pub positions: BTreeSet<(Option<TableId>, Envelope)>,
    /// Whether it may fall as they rise.
    pub is_scrambled: bool,
    /// Whether it may differ from them at all.
    pub is_shifted: bool,
    /// Whether it is just the date of `_time`.
    pub is_date: bool,
    /// Whether they differ from row to row, as they don't after an aggregate with no groups.
    pub varies: bool,
    /// Whether something was added, so that to reach it is to exceed them.
    pub is_raised: bool,
    /// Whether it is their `max`.
    pub is_highest: bool,
    /// Whether it is `_db` or `_db_id`, by which a feed may be sorted first.
    pub is_database: bool,
    /// The tables whose changes it numbers, in the order of a feed.
    pub numbers: BTreeSet<Bound>,
    /// The lower and the upper bounds that it has, if it is a condition.
    pub floors: Vec<Bound>,
    pub ceilings: Vec<Bound>,
    /// The upper bounds of the earlier changes that were looked up for it.
    pub looked_up: BTreeSet<Bound>,
    /// What it is if none of those was found.
    pub if_none: Option<ScalarValue>,
    /// What it is if a `UNION ALL` has put one of those beside the row.
    pub if_repeated: Option<ScalarValue>,
    /// Set if it is a column of such a union.
    pub stacked: Option<Stacked>,
}

impl Origin {
    pub fn is_position(&self) -> bool {
        !self.positions.is_empty()
    }

    pub fn has_snapshot(&self) -> bool {
        self.positions.iter().any(|it| it.0.is_some() && it.1 == Envelope::Snapshot)
    }

    pub fn join(mut self, other: Self) -> Self {
        self.positions.extend(other.positions);
        self.looked_up.extend(other.looked_up);
        self.is_scrambled |= other.is_scrambled;
        self.is_shifted |= other.is_shifted;
        self.varies |= other.varies;
        self.is_raised |= other.is_raised;
        self.is_highest |= other.is_highest;
        self.floors.extend(other.floors);
        self.ceilings.extend(other.ceilings);
        (self.if_repeated, self.stacked) = (None, None);
        Self { is_date: false, is_database: false, numbers: BTreeSet::new(), if_none: None, ..self }
    }

    pub fn scrambled(self) -> Self {
        Self { is_scrambled: self.is_position(), ..self.shifted() }
    }

    pub fn shifted(self) -> Self {
        Self { is_shifted: self.is_position(), is_date: false, ..self }
    }

    pub fn cast(self, to: &DataType) -> Self {
        Self { is_date: !self.is_shifted && *to == DataType::Date32, ..self.shifted() }
    }

    /// As the left side of an operator, which may make a bound of it.
    pub fn compared(mut self, operator: Option<Operator>, limit: Option<&ScalarValue>) -> Self {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let bounds = self.bounds_at(limit, matches!(operator, Some(Gt | LtEq)));
        match operator.filter(|_| !self.is_scrambled) {
            Some(Gt | GtEq) => self.floors = bounds,
            Some(Lt | LtEq) => self.ceilings = bounds,
            _ => {}
        }
        self
    }

    /// The bounds of a condition on it that may lie anywhere.
    pub fn anywhere(&self) -> Vec<Bound> {
        self.bounds_at(None, true)
    }

    /// Those of a comparison that no scan is told of. Only of an `_lsn` is more known than that it has one.
    pub fn lower_bounds(
        &self,
        operator: Option<Operator>,
        limit: Option<&ScalarValue>,
    ) -> Vec<Bound> {
        let after = |lsn: i64| Since::Lsn(Lsn(lsn.max(0) as u64));
        let is_lsn = !self.is_shifted && self.positions.iter().all(|it| it.1 == Envelope::Lsn);
        let since = match (operator.filter(|_| is_lsn), limit) {
            (Some(Operator::Eq), Some(_)) => Since::ChosenLsns,
            (Some(Operator::Gt), Some(ScalarValue::Int64(Some(lsn)))) => after(*lsn),
            (Some(Operator::GtEq), Some(ScalarValue::Int64(Some(lsn)))) => {
                after(lsn.saturating_sub(1))
            }
            _ => return self.anywhere(),
        };
        self.positions.iter().filter_map(|it| Some((it.0?, since))).collect()
    }

    /// The bounds of a comparison with `limit`, which itself `is_earlier` or else is later.
    pub fn bounds_at(&self, limit: Option<&ScalarValue>, is_earlier: bool) -> Vec<Bound> {
        if let Some(&ScalarValue::Date32(Some(day))) = limit.filter(|_| self.is_date) {
            // That day ends between two of these, in any time zone.
            let end = i64::from(day) + i64::from(is_earlier);
            let times = [end - 1, end, end + 1].map(|it| it.saturating_mul(MICROSECONDS_IN_DAY));
            let tables = self.positions.iter().filter_map(|it| it.0);
            return tables
                .flat_map(|it| times.map(|at| (it, Since::Time(Timestamp(at)))))
                .collect();
        }
        let last = |at: &i64| at.saturating_sub(i64::from(!is_earlier));
        let since = |position| match (position, limit.filter(|_| !self.is_shifted)) {
            (Envelope::Snapshot, Some(ScalarValue::Int64(Some(at)))) => {
                Since::Snapshot(SnapshotId(last(at).max(0) as u64))
            }
            (Envelope::Time, Some(ScalarValue::TimestampMicrosecond(Some(at), _))) => {
                Since::Time(Timestamp(last(at)))
            }
            (Envelope::Snapshot, _) => Since::AnySnapshot,
            _ => Since::AnyTimeOrLsn,
        };
        self.positions.iter().filter_map(|(table, it)| Some(((*table)?, since(*it)))).collect()
    }
}

/// The columns that a node's expressions can name.
#[derive(Default)]
pub struct Scope(pub Vec<(DFSchemaRef, Vec<Origin>)>);

impl Scope {
    pub fn find(&self, column: &Column) -> Option<Origin> {
        self.0
            .iter()
            .find_map(|(schema, all)| all.get(schema.maybe_index_of_column(column)?))
            .cloned()
    }

    pub fn everything(&self) -> Origin {
        self.0.iter().flat_map(|it| it.1.clone()).fold(Origin::default(), Origin::join).scrambled()
    }

    /// Each column, joined with those in the same place of the other inputs.
    pub fn stacked(self) -> Vec<Origin> {
        let join = |a: Vec<Origin>, b| a.into_iter().zip(b).map(|(a, b)| a.join(b)).collect();
        self.0.into_iter().map(|it| it.1).reduce(join).unwrap_or_default()
    }

    /// All the columns that an expression reads, as one.
    pub fn read_by(&self, expr: &Expr) -> Origin {
        let read = expr.column_refs().into_iter().filter_map(|it| self.find(it));
        read.fold(Origin::default(), Origin::join)
    }

    /// What an expression is for a row that found no earlier change, if that alone decides it.
    pub fn if_none(&self, expr: &Expr) -> Option<ScalarValue> {
        self.supposing(expr, |it| it.if_none)
    }

    /// Likewise for a row that a `UNION ALL` has repeated.
    pub fn if_repeated(&self, expr: &Expr) -> Option<ScalarValue> {
        self.supposing(expr, |it| it.if_repeated)
    }

    fn supposing(
        &self,
        expr: &Expr,
        value: fn(Origin) -> Option<ScalarValue>,
    ) -> Option<ScalarValue> {
        let replace = |part: Expr| {
            Ok(match part.try_as_col().and_then(|it| value(self.find(it)?)) {
                Some(value) => Transformed::yes(lit(value)),
                None => Transformed::no(part),
            })
        };
        self.read_by(expr).looked_up.first()?;
        let replaced = expr.clone().unalias_nested().data.transform_up(replace).data().ok()?;
        let mut schema = DFSchema::empty();
        self.0.iter().for_each(|input| schema.merge(&input.0));
        let context = SimplifyContext::builder().with_schema(schema.into()).build();
        ExprSimplifier::new(context).simplify(replaced).ok()?.as_literal().cloned()
    }
}
