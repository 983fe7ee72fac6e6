//! Some drivers bind numbers, booleans or times as text with no type, and never ask what they should
//! be. As in PostgreSQL, each takes the type of what it stands beside.

use super::connection::{Connection, Purpose};
use super::duckdb::binary;
use super::parameters::place_of;
use super::reading::ClientStatement;
use super::statements::Prepared;
use super::tools::call;
use super::{jdbc, values};
use crate::mixed::is_mixed;
use crate::sql::AppAt;
use datafusion::arrow::datatypes::FieldRef;
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator as Op, Expr, Value};
use pgwire::error::PgWireResult;
use std::collections::HashMap;
use std::ops::ControlFlow;
use tidewater_model::schema::Column;
use tidewater_schema::sql::affinity::Affinity;

impl Connection {
    /// Gives the values their types. If that takes another statement, gives that too.
    pub async fn find_types(
        &self,
        prepared: &Prepared,
        statement: &ClientStatement,
        values: &mut Vec<ScalarValue>,
    ) -> PgWireResult<Option<ClientStatement>> {
        let is_jdbc = self.login.get().is_some_and(|it| it.is_jdbc);
        let other = |(place, value)| {
            let time = || jdbc::time_in(value).filter(|_| is_jdbc);
            let other = as_number(value).or_else(time)?;
            prepared.is_open(place).then_some((place, other))
        };
        let others: Vec<_> = values.iter().enumerate().filter_map(other).collect();
        if others.is_empty() {
            return Ok(None);
        }
        let example = prepared.placeholders.with_constants(statement.clone());
        let (shown, app) = self.shown_in(&example, Purpose::Query).await?;
        let keeps_spelling = app.is_none_or(|app| compares_numbers_as_text(&app, statement));
        let mut twins = HashMap::new();
        for (place, other) in others {
            let Some(Some(of)) = shown.get(place) else { continue };
            if !other.data_type().is_numeric() {
                if of.is_string() || is_mixed(of) {
                    values[place] = other;
                }
            } else if keeps_spelling && !is_spelled_plainly(&values[place]) {
                continue;
            } else if of.is_numeric() {
                // Another of its uses may be beside a mixed value, whose text it must still find.
                if !prepared.placeholders.is_repeated(place) || is_spelled_plainly(&values[place]) {
                    values[place] = other;
                }
            } else if is_mixed(of) {
                twins.insert(place, values.len());
                values.push(other);
            }
        }
        Ok((!twins.is_empty()).then(|| compared_by_class(statement.clone(), &twins)))
    }
}

/// A boolean counts as 0 or 1.
fn as_number(value: &ScalarValue) -> Option<ScalarValue> {
    let text = value.try_as_str()??;
    if let Ok(whole) = text.parse::<i64>().or_else(|_| text.parse::<bool>().map(i64::from)) {
        return Some(whole.into());
    }
    text.parse::<f64>().ok().filter(|x| x.is_finite()).and_then(|_| values::decimal(text))
}

/// Whether its number would be turned back into the same text.
fn is_spelled_plainly(value: &ScalarValue) -> bool {
    value.try_as_str().flatten().is_some_and(|text| {
        text.parse::<i64>().is_ok_and(|n| n.to_string() == text)
            || text.parse::<f64>().is_ok_and(|x| x.fract() != 0.0 && x.to_string() == text)
    })
}

/// Whether it names a column that was retyped to text. Beside that one's old 7, `007` is no number.
fn compares_numbers_as_text(app: &AppAt, statement: &ClientStatement) -> bool {
    let Ok(exact) = &statement.exact else { return false };
    let is_named = |name: &str| exact.words.contains(&name.to_ascii_lowercase());
    let is_retyped = |(column, field): (&Column, &FieldRef)| {
        Affinity::of(&column.declared_type, false) == Affinity::Text
            && !field.data_type().is_string()
            && is_named(&column.name)
    };
    app.relations().filter(|it| is_named(&it.2.name)).any(|(_, kind, table)| {
        table.columns.iter().zip(app.columns(table, kind).fields()).any(is_retyped)
    })
}

/// Compares a mixed value's numbers with each parameter's twin, which is a number, and its other
/// values with the text.
fn compared_by_class(
    mut statement: ClientStatement,
    twins: &HashMap<usize, usize>,
) -> ClientStatement {
    let Ok(exact) = &mut statement.exact else { return statement };
    let twin_of = |expr: &Expr| twins.get(&place_of(expr)?);
    let _: ControlFlow<()> = ast::visit_expressions_mut(&mut exact.ast, |comparison| {
        if !operands(comparison).into_iter().any(|it| twin_of(it).is_some()) {
            return ControlFlow::Continue(());
        }
        // One value's class can't choose for another's.
        let is_constant = |it: &&mut Expr| {
            let inner = if let Expr::UnaryOp { expr, .. } = &**it { &**expr } else { &**it };
            matches!(inner, Expr::Value(_)) || place_of(inner).is_some()
        };
        if operands(comparison).iter().filter(|it| !is_constant(it)).count() > 1 {
            return ControlFlow::Continue(());
        }
        let (mut of_numbers, mut mixed) = (comparison.clone(), None);
        for operand in operands(&mut of_numbers) {
            match twin_of(operand) {
                Some(twin) => *operand = Expr::value(Value::Placeholder(format!("${}", twin + 1))),
                None => mixed = mixed.or_else(|| Some(operand.clone())),
            }
        }
        // Each level would multiply the one inside it.
        let is_inner =
            |it: &Expr| twin_of(it).map_or(ControlFlow::Continue(()), |_| ControlFlow::Break(()));
        if let Some(mixed) = mixed.filter(|it| ast::visit_expressions(it, is_inner).is_continue()) {
            let class = |name: &str| Expr::value(Value::SingleQuotedString(name.into()));
            let branch = |negated, comparison: Expr| {
                let (expr, list) = (call("typeof", [mixed.clone()]).into(), ["integer", "real"]);
                let is_chosen = Expr::InList { expr, list: list.map(class).into(), negated };
                binary(is_chosen, Op::And, Expr::Nested(comparison.into()))
            };
            let either =
                binary(branch(false, of_numbers), Op::Or, branch(true, comparison.clone()));
            *comparison = Expr::Nested(either.into());
        }
        ControlFlow::Continue(())
    });
    statement
}

/// None, unless it is a comparison.
fn operands(comparison: &mut Expr) -> Vec<&mut Expr> {
    match comparison {
        Expr::BinaryOp {
            left,
            op: Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq,
            right,
        }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => vec![left, right],
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        Expr::InList { expr, list, .. } => [&mut **expr].into_iter().chain(list).collect(),
        _ => Vec::new(),
    }
}
