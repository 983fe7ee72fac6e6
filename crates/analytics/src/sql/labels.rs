//! Labels a result's columns as SQLite does: an expression by its text, and two may be alike.
//!
//! DataFusion refuses `SELECT id, *` and `SELECT x, CAST(x AS TEXT)`, as it needs a name for each
//! column. So each gets an alias with its place at the end, which [`shown`] takes off again.

use datafusion::sql::sqlparser::ast::{Expr, Ident, SelectItem, SetExpr, Statement};

const MARK: &str = " AT PLACE ";

pub fn add(statement: &mut Statement) {
    if let Statement::Query(query) = statement {
        add_in(&mut query.body);
    }
}

pub fn shown(name: &str) -> &str {
    name.rsplit_once(MARK).map_or(name, |(label, _)| label)
}

fn add_in(body: &mut SetExpr) {
    match body {
        SetExpr::Select(select) => label(&mut select.projection),
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().for_each(|it| add_in(it))
        }
        _ => {}
    }
}

fn label(items: &mut [SelectItem]) {
    let is_star =
        |it: &SelectItem| matches!(it, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
    let has_star = items.iter().any(is_star);
    for place in 0..items.len() {
        let SelectItem::UnnamedExpr(expr) = &items[place] else { continue };
        // A lone column keeps its plain name, which ORDER BY may use.
        let may_clash = has_star || items[..place].contains(&items[place]);
        let label = match expr {
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) if !may_clash => continue,
            Expr::Identifier(name) => name.value.clone(),
            Expr::CompoundIdentifier(parts) => parts[parts.len() - 1].value.clone(),
            other => other.to_string(),
        };
        let alias = Ident::with_quote('"', format!("{label}{MARK}{place}"));
        items[place] = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
    }
}
