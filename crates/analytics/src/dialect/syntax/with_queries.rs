//! Which `WITH` query a name means. DataFusion refuses one that hides another, so that is renamed.

use super::clauses::table_alias;
use super::names::label_at;
use datafusion::sql::sqlparser::ast::*;
use std::convert::Infallible;
use std::ops::ControlFlow;

/// For each query that is being visited, its `WITH` queries and how many can be seen so far.
#[derive(Default)]
pub struct WithQueries(Vec<(Vec<String>, usize)>);

impl WithQueries {
    pub fn enter(&mut self, query: &Query) {
        let named = query.with.iter().flat_map(|it| &it.cte_tables);
        let sees_itself = query.with.as_ref().is_some_and(|it| it.recursive);
        self.0.push((named.map(|it| it.alias.name.value.clone()).collect(), sees_itself.into()));
    }

    /// The `WITH` queries are the first to be visited.
    pub fn leave(&mut self) {
        self.0.pop();
        if let Some((_, seen)) = self.0.last_mut() {
            *seen += 1;
        }
    }

    /// How many of this name can be seen.
    pub fn named(&self, name: &str) -> usize {
        self.0.iter().filter(|(all, seen)| all.iter().take(*seen).any(|it| it == name)).count()
    }
}

/// Each gets the number of those that it hides.
#[derive(Default)]
pub struct HidingQueries(WithQueries);

impl VisitorMut for HidingQueries {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let named = query.with.iter().flat_map(|it| &it.cte_tables);
        let hidden = Vec::from_iter(named.map(|it| self.0.named(&it.alias.name.value)));
        self.0.enter(query);
        let named = query.with.iter_mut().flat_map(|it| &mut it.cte_tables);
        for (table, hidden) in named.zip(hidden).filter(|it| it.1 > 0) {
            table.alias.name = Ident::with_quote('"', label_at(&table.alias.name.value, hidden));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.0.leave();
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, alias, args: None, .. } = table
            && let [ObjectNamePart::Identifier(name)] = &mut name.0[..]
            && let seen @ 2.. = self.0.named(&name.value)
        {
            alias.get_or_insert_with(|| table_alias(&name.value));
            *name = Ident::with_quote('"', label_at(&name.value, seen - 1));
        }
        ControlFlow::Continue(())
    }
}
