//! Gives each join by name its `ON`, and lists the columns of a `FROM` as PostgreSQL does.

use super::names;
use crate::dialect::syntax::{ANY_SCHEMA, call};
use crate::dialect::types::Type;
use datafusion::common::{DFSchemaRef, Result, TableReference, internal_datafusion_err, plan_err};
use datafusion::sql::sqlparser::ast::*;

pub const CROSS: JoinOperator = JoinOperator::CrossJoin(JoinConstraint::None);

/// A column that `*` gives.
#[derive(Clone)]
pub struct Shown {
    pub name: String,
    pub is_shared: bool,
    /// The table that it is read from, and those that can only widen its type.
    tables: Vec<Option<TableReference>>,
    of: Type,
}

impl Shown {
    /// From a subquery, only a name of three parts is safe.
    pub fn expr(&self, is_outer: bool) -> Expr {
        let column = |table: &Option<TableReference>| {
            let mut parts = table.as_ref().map_or(Vec::new(), TableReference::to_vec);
            if is_outer && parts.len() == 1 {
                parts.insert(0, ANY_SCHEMA.into());
            }
            parts.push(self.name.clone());
            let mut parts = Vec::from_iter(parts.into_iter().map(|it| Ident::with_quote('"', it)));
            match parts.len() {
                1 => Expr::Identifier(parts.remove(0)),
                _ => Expr::CompoundIdentifier(parts),
            }
        };
        match &self.tables[..] {
            [table] => column(table),
            tables => call("coalesce", tables.iter().map(column)),
        }
    }

    pub fn item(&self) -> SelectItem {
        let (expr, alias) = (self.expr(false), Ident::with_quote('"', &self.name));
        match self.tables.len() {
            1 => SelectItem::UnnamedExpr(expr),
            _ => SelectItem::ExprWithAlias { expr, alias },
        }
    }
}

pub fn constraint(join: &mut Join) -> Option<&mut JoinConstraint> {
    use JoinOperator::*;
    match &mut join.join_operator {
        Join(by) | Inner(by) | Left(by) | LeftOuter(by) | Right(by) | RightOuter(by)
        | FullOuter(by) => Some(by),
        _ => None,
    }
}

/// `tables` has the columns of each table, from the left.
pub fn write_out(
    from: &mut [TableWithJoins],
    tables: Vec<DFSchemaRef>,
    widens: bool,
) -> Result<Vec<Shown>> {
    let mut listing = Listing { tables: tables.into_iter(), widens };
    let mut columns = Vec::new();
    for joined in from {
        columns.extend(listing.joined(joined, &columns)?);
    }
    Ok(columns)
}

struct Listing {
    tables: std::vec::IntoIter<DFSchemaRef>,
    widens: bool,
}

impl Listing {
    /// `before` has the columns of the tables to its left.
    fn table(&mut self, table: &mut TableFactor, before: &[Shown]) -> Result<Vec<Shown>> {
        match table {
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                return self.joined(table_with_joins, before);
            }
            TableFactor::Derived { lateral: true, subquery, .. } => {
                names::qualify(subquery, before)
            }
            _ => {}
        }
        let schema = self.tables.next().ok_or(internal_datafusion_err!("a table is gone"))?;
        let shown = schema.iter().map(|(table, field)| Shown {
            name: field.name().clone(),
            is_shared: false,
            tables: vec![table.cloned()],
            of: Type::of(field.data_type()),
        });
        Ok(shown.collect())
    }

    fn joined(&mut self, from: &mut TableWithJoins, before: &[Shown]) -> Result<Vec<Shown>> {
        let mut left = self.table(&mut from.relation, before)?;
        for join in &mut from.joins {
            let mut right = self.table(&mut join.relation, &[before, &left].concat())?;
            let names: Vec<String> = match constraint(join) {
                Some(JoinConstraint::Using(names)) => {
                    names.iter().map(plain_name).collect::<Result<_>>()?
                }
                Some(JoinConstraint::Natural) => (left.iter().map(|it| it.name.clone()))
                    .filter(|name| right.iter().any(|it| it.name == *name))
                    .collect(),
                other => {
                    left.extend(right);
                    if let Some(JoinConstraint::On(on)) = other {
                        names::qualify(on, &left);
                    }
                    continue;
                }
            };
            let (mut shared, mut equalities) = (Vec::<Shown>::new(), Vec::new());
            for name in names {
                if shared.iter().all(|it| it.name != name) {
                    let (a, b) = (take(&mut left, &name)?, take(&mut right, &name)?);
                    equalities.push(binary(a.expr(false), BinaryOperator::Eq, b.expr(false)));
                    shared.push(self.merged(a, b));
                }
            }
            let on = equalities.into_iter().reduce(|a, b| binary(a, BinaryOperator::And, b));
            match on.zip(constraint(join)) {
                Some((on, by)) => *by = JoinConstraint::On(on),
                None => join.join_operator = CROSS,
            }
            left = [shared, left, right].concat();
        }
        Ok(left)
    }

    /// The left side's value, since the joins that may lack that side are refused.
    fn merged(&self, mut left: Shown, right: Shown) -> Shown {
        use Type::{Bigint, Double, Numeric};
        if self.widens
            && matches!((left.of, right.of), (Bigint, Numeric | Double) | (Numeric, Double))
        {
            left.tables.extend(right.tables);
            left.of = right.of;
        }
        Shown { is_shared: true, ..left }
    }
}

pub fn plain_name(name: &ObjectName) -> Result<String> {
    match &name.0[..] {
        [ObjectNamePart::Identifier(name)] => Ok(name.value.clone()),
        _ => plan_err!("write {name} without its table's name"),
    }
}

fn take(side: &mut Vec<Shown>, name: &str) -> Result<Shown> {
    let places = Vec::from_iter((0..side.len()).filter(|it| side[*it].name == name));
    match places[..] {
        [place] => Ok(side.remove(place)),
        [] => plan_err!("the join is by {name}, but one of its sides has no such column"),
        _ => plan_err!("the join is by {name}, which is ambiguous on one of its sides: write ON"),
    }
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: left.into(), op, right: right.into() }
}
