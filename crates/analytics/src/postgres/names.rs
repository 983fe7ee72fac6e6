//! The names that PostgreSQL gives to columns with no alias, by which clients look them up. Where
//! it has only `?column?`, an expression's text stays its name.

use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::sql::sqlparser::ast::*;
use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

pub fn as_in_postgres(statement: &Statement, schema: &Schema) -> SchemaRef {
    let mut names = ByText::default();
    let ControlFlow::Continue(()) = statement.visit(&mut names);
    let renamed = |field: &Arc<Field>| {
        Field::clone(field).with_name(names.0.get(field.name()).unwrap_or(field.name()))
    };
    Arc::new(Schema::new(schema.fields().iter().map(renamed).collect::<Vec<_>>()))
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

fn name_of(expr: &Expr) -> Option<String> {
    Some(match expr {
        Expr::Identifier(name) => name.value.clone(),
        Expr::CompoundIdentifier(parts) => parts.last()?.value.clone(),
        Expr::Function(call) => call.name.0.last()?.as_ident()?.value.clone(),
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => return name_of(inner),
        Expr::Case { else_result, .. } => {
            else_result.as_deref().and_then(name_of).unwrap_or_else(|| "case".into())
        }
        Expr::Exists { negated: false, .. } => "exists".into(),
        Expr::Extract { .. } => "extract".into(),
        Expr::Floor { .. } => "floor".into(),
        Expr::Ceil { .. } => "ceil".into(),
        Expr::Position { .. } => "position".into(),
        Expr::Substring { shorthand, .. } => if *shorthand { "substr" } else { "substring" }.into(),
        Expr::AtTimeZone { .. } => "timezone".into(),
        Expr::Array(_) => "array".into(),
        _ => return None,
    })
}
