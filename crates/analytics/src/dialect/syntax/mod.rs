//! Reads a query, refuses each clause that isn't listed, and leaves the rest in the few forms that
//! DataFusion plans rightly.

mod clauses;
mod expressions;
mod grammar;
mod meter;
mod names;
mod namesakes;
mod outer;
mod windows;
mod with_queries;

pub use clauses::{all_of, clauses, derived, table_alias, unbracket_sorted};
pub use expressions::{call, first_argument};
pub(crate) use grammar::supports;
pub use grammar::{Grammar, is_isnull, with_bracketed_keys};
pub use meter::Meter;
pub use names::{
    NAMED, column_or_item, each_own_expr, first_items, label_at, label_shown, name_of, plan_named,
    selects, unbracket,
};
pub use outer::{ANY_SCHEMA, tables_of};

use super::{Uses, advice};
use crate::walk;
use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;
use tidewater_model::{Code, Error, Result};

/// With `keeps_value`, a series' column is called `value`, and not as its table is.
pub fn lower(statement: &mut Statement, uses: &Uses, keeps_value: bool) -> Result<()> {
    let mut lowering = Lowering { uses, keeps_value, frames: Vec::new(), depth: 0, tables: 0 };
    walk::visit_mut(statement, &mut lowering).break_value().map_or(Ok(()), Err)?;
    let mut hiding = with_queries::HidingQueries::default();
    walk::visit_mut(statement, &mut hiding).break_value().map_or(Ok(()), Err)?;
    namesakes::tell_apart(statement);
    let ControlFlow::Continue(()) = walk::visit_mut(statement, &mut outer::OuterTables::default());
    Ok(())
}

struct Lowering<'a> {
    uses: &'a Uses,
    keeps_value: bool,
    /// The frames of the calls that are being visited. DataFusion reads those as they are written.
    frames: Vec<Option<WindowFrame>>,
    /// How many queries are being visited.
    depth: usize,
    /// How many tables have been given a name.
    tables: usize,
}

impl Lowering<'_> {
    /// Notes a clause, or refuses it if it isn't listed.
    fn accept(&self, name: &str) -> Result<()> {
        let listed = clauses().find(|it| *it == name);
        listed.map(|it| self.uses.note(it)).ok_or_else(|| refusal(name))
    }

    fn accept_present<const N: usize>(&self, all: [(&str, bool); N]) -> Result<()> {
        all.into_iter().filter(|it| it.1).try_for_each(|it| self.accept(it.0))
    }
}

fn refusal(name: &str) -> Error {
    Code::BadRequest.error(advice::not_in_dialect(&format!("{name:.100}")))
}

fn flow(outcome: Result<()>) -> ControlFlow<Error> {
    outcome.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

/// What is made on the way up isn't visited, and so isn't taken for something that the user wrote.
impl VisitorMut for Lowering<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.depth += 1;
        clauses::unbracket_sorted(query);
        flow(
            self.check_query(query)
                .and_then(|()| windows::spell_out(query))
                .map(|()| names::label(query)),
        )
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.depth -= 1;
        names::hide_aliases(query, self.depth == 0);
        clauses::lower_query(query);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(self.check_select(select))
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        clauses::lower_select(select);
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        flow(self.lower_table(table))
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(self.prepare(expr))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(
            self.lower_expr(std::mem::replace(expr, Expr::value(Value::Null))).map(|it| *expr = it),
        )
    }
}
