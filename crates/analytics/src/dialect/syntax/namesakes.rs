//! Tells `history.jobs` from `jobs` in a statement that reads both.
//!
//! To DataFusion, a table that was written without a schema is in every schema. So the other one
//! gets an alias, and each name that means it is given that. A table with no schema gets its own
//! first, if a name such as `public.jobs.id` could mean it. No such name means an alias or a `WITH`
//! query.

use super::clauses::table_alias;
use super::names::each_own_expr;
use super::outer::{ANY_SCHEMA, add_table, tables_of};
use super::with_queries::WithQueries;
use crate::sql::LIVE_SCHEMA;
use crate::walk;
use datafusion::sql::sqlparser::ast::*;
use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

pub fn tell_apart(statement: &mut Statement) {
    let mut plain = PlainNames::default();
    let ControlFlow::Continue(()) = walk::visit(statement, &mut plain);
    let mut live = LiveTables { names: plain.with_live_schema, queries: WithQueries::default() };
    let ControlFlow::Continue(()) = walk::visit_mut(statement, &mut live);
    let mut namesakes =
        Namesakes { plain: plain.tables, scopes: Vec::new(), set_aside: Vec::new() };
    let ControlFlow::Continue(()) = walk::visit_mut(statement, &mut namesakes);
}

#[derive(Default)]
struct PlainNames {
    /// The names of the tables that have no schema.
    tables: HashSet<String>,
    /// Those that follow `public.` in the name of a column, or before a star.
    with_live_schema: HashSet<String>,
}

impl PlainNames {
    fn note(&mut self, table: &[Ident]) {
        if let [.., schema, table] = table
            && schema.value == LIVE_SCHEMA
        {
            self.with_live_schema.insert(table.value.clone());
        }
    }
}

impl Visitor for PlainNames {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Infallible> {
        let plain = tables_of(select).into_iter().filter(|it| it.1.value == ANY_SCHEMA);
        self.tables.extend(plain.map(|it| it.0));
        for item in &select.projection {
            if let SelectItem::QualifiedWildcard(
                SelectItemQualifiedWildcardKind::ObjectName(name),
                _,
            ) = item
            {
                self.note(&parts(name));
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Infallible> {
        if let Expr::CompoundIdentifier(parts) = expr
            && let Some((_, table)) = parts.split_last()
        {
            self.note(table);
        }
        ControlFlow::Continue(())
    }
}

/// Writes the schema before each of the app's tables that has one of these names, and no alias.
struct LiveTables {
    names: HashSet<String>,
    queries: WithQueries,
}

impl VisitorMut for LiveTables {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.queries.enter(query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.queries.leave();
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, alias: None, args: None, .. } = table
            && let [plain] = &parts(name)[..]
            && self.names.contains(&plain.value)
            && self.queries.named(&plain.value) == 0
        {
            *name = vec![Ident::new(LIVE_SCHEMA), plain.clone()].into();
        }
        ControlFlow::Continue(())
    }
}

struct Namesakes {
    plain: HashSet<String>,
    /// For each query and select that is being visited, its tables' names and their schemas.
    scopes: Vec<Vec<(String, Ident)>>,
    /// For each subquery in `FROM` that is being visited, the scopes as they are outside it.
    set_aside: Vec<Vec<Vec<(String, Ident)>>>,
}

impl Namesakes {
    fn alias(&self, schema: &Ident, table: &str) -> Option<TableAlias> {
        let is_needed = schema.value != ANY_SCHEMA && self.plain.contains(table);
        is_needed.then(|| table_alias(&format!("{} {table}", schema.value.to_uppercase())))
    }

    fn rename(&self, expr: &mut Expr) {
        if let Expr::CompoundIdentifier(parts) = expr
            && let Some((column, table)) = parts.split_last()
            && let Some(alias) = self.meant_by(table)
        {
            *parts = vec![alias, column.clone()];
        }
    }

    /// An `ON` sees only the tables up to its own.
    fn rename_in_joins(&mut self, from: &mut TableWithJoins) {
        let mut seen = Vec::new();
        add_table(&from.relation, &mut seen);
        for join in &mut from.joins {
            add_table(&join.relation, &mut seen);
            self.scopes.push(seen.clone());
            each_own_expr(&mut join.join_operator, |expr| self.rename(expr));
            self.scopes.pop();
        }
    }

    /// The alias of the nearest table that `name` means. A plain name prefers a plain table.
    fn meant_by(&self, name: &[Ident]) -> Option<Ident> {
        let (table, schemas) = name.split_last()?;
        let schema = self.scopes.iter().rev().find_map(|scope| {
            let mut all = scope.iter().filter(|it| it.0 == table.value).map(|it| &it.1);
            match schemas.last() {
                Some(written) => all.find(|it| it.value == written.value),
                None => all.min_by_key(|it| (it.value != ANY_SCHEMA, it.value != LIVE_SCHEMA)),
            }
        })?;
        Some(self.alias(schema, &table.value)?.name)
    }
}

fn parts(name: &ObjectName) -> Vec<Ident> {
    name.0.iter().filter_map(ObjectNamePart::as_ident).cloned().collect()
}

impl VisitorMut for Namesakes {
    type Break = Infallible;

    /// Its `ORDER BY` lies outside its select.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.scopes.push(query.body.as_select().map(tables_of).unwrap_or_default());
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        select.from.iter_mut().for_each(|from| self.rename_in_joins(from));
        self.scopes.push(tables_of(select));
        for item in &mut select.projection {
            if let SelectItem::QualifiedWildcard(
                SelectItemQualifiedWildcardKind::ObjectName(name),
                _,
            ) = item
                && let Some(alias) = self.meant_by(&parts(name))
            {
                *name = vec![alias].into();
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Infallible> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    /// A subquery doesn't see its own alias, which its select and its query both list.
    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Derived { alias: Some(alias), .. } = table {
            self.set_aside.push(self.scopes.clone());
            for scope in self.scopes.iter_mut().rev().take(2) {
                scope.retain(|it| it.0 != alias.name.value || it.1.value != ANY_SCHEMA);
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Derived { alias: Some(_), .. } = table {
            self.scopes = self.set_aside.pop().unwrap_or_default();
        }
        if let TableFactor::Table { name, alias: alias @ None, .. } = table
            && let [.., schema, table] = &parts(name)[..]
        {
            *alias = self.alias(schema, &table.value);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        self.rename(expr);
        ControlFlow::Continue(())
    }
}
