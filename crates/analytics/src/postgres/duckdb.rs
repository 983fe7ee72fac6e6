//! The conditions that DuckDB's Postgres extension adds to its scans, and doesn't check again.
//!
//! It quotes every number, and counts on the server to read it as the column's type. Here a column
//! that was declared with no type would compare it as text. Real text it marks with `COLLATE "C"`.

use datafusion::sql::sqlparser::ast::*;

/// It alone writes `(FORMAT "binary")`, with those quotes.
pub fn is_its_scan(options: &[CopyOption]) -> bool {
    matches!(options, [CopyOption::Format(name)] if name.quote_style == Some('"'))
}

pub fn unquote_numbers(scan: &mut Statement) {
    if let Statement::Query(query) = scan
        && let SetExpr::Select(select) = &mut *query.body
    {
        select.selection.iter_mut().for_each(unquote);
    }
}

fn unquote(condition: &mut Expr) {
    match condition {
        Expr::Nested(inner) => unquote(inner),
        Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
            unquote(left);
            unquote(right);
        }
        Expr::BinaryOp { right, .. } => {
            if let Some(number) = number_in(right) {
                **right = number;
            }
        }
        // Text isn't marked in a list, so this looks for both. Lists it does check again.
        Expr::InList { list, .. } => list.extend(Vec::from_iter(list.iter().filter_map(number_in))),
        _ => {}
    }
}

fn number_in(quoted: &Expr) -> Option<Expr> {
    let Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. }) = quoted else {
        return None;
    };
    if text.parse::<i64>().is_ok() {
        return Some(Expr::value(Value::Number(text.clone(), false)));
    }
    text.parse::<f64>().is_ok().then(|| Expr::Cast {
        kind: CastKind::Cast,
        expr: quoted.clone().into(),
        data_type: DataType::DoublePrecision,
        array: false,
        format: None,
    })
}
