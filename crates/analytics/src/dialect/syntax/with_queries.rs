//! Which `WITH` query a name means. DataFusion refuses one that hides another, so that is renamed.

use super::clauses::table_alias;
use super::names::label_at;
use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;
use tidewater_model::{Code, Error};

/// For each query that is being visited, its `WITH` queries, how many can be seen so far, and
/// whether they are recursive.
#[derive(Default)]
pub struct WithQueries(Vec<(Vec<String>, usize, bool)>);

impl WithQueries {
    pub fn enter(&mut self, query: &Query) {
        let named = query.with.iter().flat_map(|it| &it.cte_tables);
        let sees_itself = query.with.as_ref().is_some_and(|it| it.recursive);
        self.0.push((
            named.map(|it| it.alias.name.value.clone()).collect(),
            sees_itself.into(),
            sees_itself,
        ));
    }

    /// The `WITH` queries are the first to be visited.
    pub fn leave(&mut self) {
        self.0.pop();
        if let Some((_, seen, _)) = self.0.last_mut() {
            *seen += 1;
        }
    }

    /// How many of this name can be seen.
    pub fn named(&self, name: &str) -> usize {
        self.0.iter().filter(|(all, seen, _)| all.iter().take(*seen).any(|it| it == name)).count()
    }

    /// Whether the name means a later query of a recursive list, which DataFusion wouldn't see.
    fn is_later(&self, name: &str) -> bool {
        let nearest = self.0.iter().rev().find_map(|(all, seen, is_recursive)| {
            let is_later = all.iter().position(|it| it == name)? >= *seen;
            (!is_later || *is_recursive).then_some(is_later)
        });
        nearest == Some(true)
    }
}

/// Each gets the number of those that it hides.
#[derive(Default)]
pub struct HidingQueries(WithQueries);

impl VisitorMut for HidingQueries {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let named = query.with.iter().flat_map(|it| &it.cte_tables);
        let hidden = Vec::from_iter(named.map(|it| self.0.named(&it.alias.name.value)));
        self.0.enter(query);
        let named = query.with.iter_mut().flat_map(|it| &mut it.cte_tables);
        for (table, hidden) in named.zip(hidden).filter(|it| it.1 > 0) {
            table.alias.name = Ident::with_quote('"', label_at(&table.alias.name.value, hidden));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.0.leave();
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        if let TableFactor::Table { name, alias, args: None, .. } = table
            && let [ObjectNamePart::Identifier(name)] = &mut name.0[..]
        {
            if self.0.is_later(&name.value) {
                return ControlFlow::Break(Code::BadRequest.error(format!(
                    "in WITH RECURSIVE, put {:.100} before the queries that read it",
                    name.value
                )));
            }
            if let seen @ 2.. = self.0.named(&name.value) {
                alias.get_or_insert_with(|| table_alias(&name.value));
                *name = Ident::with_quote('"', label_at(&name.value, seen - 1));
            }
        }
        ControlFlow::Continue(())
    }
}
