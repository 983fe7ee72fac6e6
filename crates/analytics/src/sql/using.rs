//! Refuses the outer joins by name whose shared column isn't always the left side's.

use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;
use tidewater_model::{Code, Error};

pub struct SharedColumns;

impl Visitor for SharedColumns {
    type Break = Error;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        select.from.iter().try_for_each(check)
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Error> {
        match table {
            TableFactor::NestedJoin { table_with_joins, .. } => check(table_with_joins),
            _ => ControlFlow::Continue(()),
        }
    }
}

fn check(from: &TableWithJoins) -> ControlFlow<Error> {
    use JoinConstraint::{Natural, Using};
    use JoinOperator::{FullOuter, Left, LeftOuter, Right, RightOuter};
    from.joins.iter().try_for_each(|join| match &join.join_operator {
        Right(Using(_) | Natural)
        | RightOuter(Using(_) | Natural)
        | FullOuter(Using(_) | Natural) => {
            refuse("a RIGHT or FULL JOIN", "and coalesce(a.c, b.c) for a shared column")
        }
        // With no column in common, it would become an inner join.
        Left(Natural) | LeftOuter(Natural) => refuse("a NATURAL LEFT JOIN", "or USING"),
        _ => ControlFlow::Continue(()),
    })
}

fn refuse(subject: &str, advice: &str) -> ControlFlow<Error> {
    ControlFlow::Break(Code::BadRequest.error(format!(
        "{subject} could lose the values of columns that are joined by name: write ON, {advice}"
    )))
}
