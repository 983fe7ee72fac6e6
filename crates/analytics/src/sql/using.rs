//! The one column that `USING` or `NATURAL` makes of an outer join's two.
//!
//! DataFusion never merges them. By its name it gives the left one, and for `*` that of the table
//! whose name sorts first. Either may be the NULL of a side that had no row, so the query is put
//! right or refused.

use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;
use tidewater_model::{Code, Error};

pub struct SharedColumns;

impl VisitorMut for SharedColumns {
    type Break = Error;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        // In `WHERE`, DataFusion finds a shared name ambiguous.
        if let [from] = &select.from[..] {
            crate::dialect::each_own_expr(&mut select.selection, |expr| {
                if let Expr::Identifier(name) = expr
                    && let Some(qualified) = of_first_table(from, name)
                {
                    *expr = qualified;
                }
            });
        }
        let mut stars = Vec::new();
        for item in &mut select.projection {
            if let SelectItem::Wildcard(options) = item {
                stars.push(options);
            }
        }
        select.from.iter().try_for_each(|from| check(from, &mut stars))
    }
}

fn check(
    from: &TableWithJoins,
    stars: &mut [&mut WildcardAdditionalOptions],
) -> ControlFlow<Error> {
    use JoinConstraint::{Natural, Using};
    use JoinOperator::{FullOuter, Left, LeftOuter, Right, RightOuter};
    let tables = || [&from.relation].into_iter().chain(from.joins.iter().map(|it| &it.relation));
    for table in tables() {
        if let TableFactor::NestedJoin { table_with_joins, .. } = table {
            check(table_with_joins, stars)?;
        }
    }
    for (place, join) in from.joins.iter().enumerate() {
        let sorts_first = |left| name_of(left).zip(name_of(&join.relation)).is_some_and(is_before);
        let star_takes_left = stars.is_empty() || tables().take(place + 1).all(sorts_first);
        match &join.join_operator {
            Right(Using(_) | Natural)
            | RightOuter(Using(_) | Natural)
            | FullOuter(Using(_) | Natural) => {
                return refuse(
                    "a RIGHT or FULL JOIN",
                    "and coalesce(a.c, b.c) for a shared column",
                );
            }
            // With no column in common, DataFusion would make it an inner join.
            Left(Natural) | LeftOuter(Natural) => return refuse("a NATURAL LEFT JOIN", "or USING"),
            Left(Using(columns)) | LeftOuter(Using(columns)) if !star_takes_left => {
                for column in columns.iter().filter_map(|it| it.0.last()?.as_ident()) {
                    stars.iter_mut().for_each(|star| take_left(star, from, column));
                }
            }
            _ => {}
        }
    }
    ControlFlow::Continue(())
}

fn refuse(subject: &str, advice: &str) -> ControlFlow<Error> {
    ControlFlow::Break(Code::BadRequest.error(format!(
        "{subject} could lose the values of columns that are joined by name: write ON, {advice}"
    )))
}

fn is_before((left, right): (&Ident, &Ident)) -> bool {
    left.value < right.value
}

fn name_of(table: &TableFactor) -> Option<&Ident> {
    match table {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. } => Some(&alias.name),
        TableFactor::Table { name, args: None, .. } if name.0.len() == 1 => name.0[0].as_ident(),
        _ => None,
    }
}

/// Makes a `*` give the left side's column, unless the query has replaced that itself.
fn take_left(star: &mut WildcardAdditionalOptions, from: &TableWithJoins, column: &Ident) {
    let items = &mut star.opt_replace.get_or_insert(ReplaceSelectItem { items: Vec::new() }).items;
    if items.iter().any(|item| item.column_name.value == column.value) {
        return;
    }
    // DataFusion finds the bare name ambiguous once three tables have it.
    let expr = of_first_table(from, column).unwrap_or_else(|| Expr::Identifier(column.clone()));
    items.push(ReplaceSelectElement { expr, column_name: column.clone(), as_keyword: true }.into());
}

/// The first table's column of this name, if the first join shares it.
fn of_first_table(from: &TableWithJoins, column: &Ident) -> Option<Expr> {
    use JoinOperator::{Inner, Join, Left, LeftOuter};
    let (Join(by) | Inner(by) | Left(by) | LeftOuter(by)) = &from.joins.first()?.join_operator
    else {
        return None;
    };
    let is_shared =
        matches!(by, JoinConstraint::Using(all) if all.contains(&vec![column.clone()].into()));
    let first = name_of(&from.relation).filter(|_| is_shared)?;
    Some(Expr::CompoundIdentifier(vec![first.clone(), column.clone()]))
}
