//! The names that PostgreSQL gives to columns with no alias, by which clients look them up. Where
//! it has only `?column?`, an expression's text stays its name.

use crate::dialect::first_items;
use crate::sql::{self, name_of};
use crate::walk;
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::sql::sqlparser::ast::*;
use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

pub fn as_in_postgres(statement: &Statement, schema: &Schema) -> SchemaRef {
    let mut names = ByText::default();
    let ControlFlow::Continue(()) = walk::visit(statement, &mut names);
    let renamed = |field: &Arc<Field>| {
        Field::clone(field).with_name(names.0.get(field.name()).unwrap_or(field.name()))
    };
    Arc::new(Schema::new(schema.fields().iter().map(renamed).collect::<Vec<_>>()))
}

/// Gives each result column the capitals of its own alias, or of the quoted name that it casts.
pub fn as_written(statement: &sql::Statement, schema: &Schema) -> SchemaRef {
    let mut fields = schema.fields().to_vec();
    let items = match &statement.ast {
        Statement::Query(query) => first_items(&query.body),
        _ => &[],
    };
    let is_named = |item: &&SelectItem| {
        matches!(item, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. })
    };
    // Between two stars, an item's place isn't known.
    let first = (0..fields.len()).zip(items.iter().take_while(is_named));
    let last = (0..fields.len()).rev().zip(items.iter().rev().take_while(is_named));
    for (place, item) in first.chain(last) {
        let written = match item {
            SelectItem::ExprWithAlias { alias, .. } => Some(alias),
            SelectItem::UnnamedExpr(cast @ Expr::Cast { .. }) => quoted_name_in(cast),
            _ => None,
        };
        if let Some(name) = written.filter(|it| it.value.eq_ignore_ascii_case(fields[place].name()))
        {
            fields[place] =
                Field::clone(&fields[place]).with_name(statement.words.spelling(name)).into();
        }
    }
    Arc::new(Schema::new(fields))
}

fn quoted_name_in(expr: &Expr) -> Option<&Ident> {
    let name = match expr {
        Expr::Identifier(name) => name,
        Expr::CompoundIdentifier(parts) => parts.last()?,
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => quoted_name_in(inner)?,
        _ => return None,
    };
    name.quote_style.map(|_| name)
}

#[derive(Default)]
struct ByText(HashMap<String, String>);

impl Visitor for ByText {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Infallible> {
        for item in &select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && let Some(name) = name_of(expr)
            {
                self.0.insert(expr.to_string(), name);
            }
        }
        ControlFlow::Continue(())
    }
}
