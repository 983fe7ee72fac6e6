//! Keeps `customer.id` in a subquery from being read as a field of its own column `customer`.
//!
//! DataFusion tries that before it looks at the outer query's tables. A name of three parts is safe.

use datafusion::sql::sqlparser::ast::*;
use std::convert::Infallible;
use std::ops::ControlFlow;

/// Any schema will do for a table that was written without one.
pub const ANY_SCHEMA: &str = "OUTER QUERY";

/// For each query and select that is being visited, its tables' names and their schemas.
#[derive(Default)]
pub struct OuterTables(Vec<Vec<(String, Ident)>>);

pub fn tables_of(select: &Select) -> Vec<(String, Ident)> {
    let mut names = Vec::new();
    select.from.iter().for_each(|from| add_tables(from, &mut names));
    names
}

fn add_tables(from: &TableWithJoins, names: &mut Vec<(String, Ident)>) {
    add_table(&from.relation, names);
    from.joins.iter().for_each(|it| add_table(&it.relation, names));
}

pub fn add_table(table: &TableFactor, names: &mut Vec<(String, Ident)>) {
    let any = || Ident::with_quote('"', ANY_SCHEMA);
    match table {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::UNNEST { alias: Some(alias), .. }
        | TableFactor::NestedJoin { alias: Some(alias), .. } => {
            names.push((alias.name.value.clone(), any()));
        }
        TableFactor::Table { name, .. } => {
            let mut parts = name.0.iter().rev().filter_map(ObjectNamePart::as_ident).cloned();
            let (table, schema) = (parts.next(), parts.next().unwrap_or_else(any));
            names.extend(table.map(|it| (it.value, schema)));
        }
        TableFactor::NestedJoin { table_with_joins, .. } => add_tables(table_with_joins, names),
        _ => {}
    }
}

impl VisitorMut for OuterTables {
    type Break = Infallible;

    /// Its `ORDER BY` lies outside its select.
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.0.push(query.body.as_select().map(tables_of).unwrap_or_default());
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        self.0.push(tables_of(select));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Infallible> {
        self.0.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.0.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::CompoundIdentifier(parts) = expr
            && let ([table, _], [outer @ .., own]) = (&parts[..], &self.0[..])
            && own.iter().all(|it| it.0 != table.value)
            && let Some((_, schema)) = outer.iter().rev().flatten().find(|it| it.0 == table.value)
        {
            parts.insert(0, schema.clone());
        }
        ControlFlow::Continue(())
    }
}
