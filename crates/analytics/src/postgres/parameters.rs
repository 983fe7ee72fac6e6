//! The values of a portal's parameters, and the types that a statement expects of them.

use super::error;
use arrow_pg::datatypes::df::deserialize_parameters_with_server_types;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{ParamValues, ScalarValue};
use datafusion::sql::sqlparser::ast::{self, Expr, visit_expressions};
use pgwire::api::Type;
use pgwire::api::portal::Portal;
use pgwire::error::PgWireResult;
use std::ops::ControlFlow;

/// How a statement uses its parameters.
#[derive(Debug, Default)]
pub struct Placeholders {
    pub count: usize,
    /// The places of those in `ANY(…)` or `ALL(…)`.
    arrays: Vec<usize>,
}

impl Placeholders {
    pub fn of(statement: &ast::Statement) -> Self {
        let place = |expr: &Expr| match expr {
            Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
                usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)
            }
            _ => None,
        };
        let mut found = Self::default();
        let _: ControlFlow<()> = visit_expressions(statement, |expr| {
            found.count = found.count.max(place(expr).map_or(0, |place| place + 1));
            if let Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } = expr {
                found.arrays.extend(place(right));
            }
            ControlFlow::Continue(())
        });
        found
    }

    /// A parameter that nobody gave a type is read as a quoted literal in its place would be.
    pub fn default_type(&self, place: usize) -> Type {
        if self.arrays.contains(&place) { Type::TEXT_ARRAY } else { Type::TEXT }
    }
}

/// Each value keeps the type that it was sent in: fitting it to its column would cut 1.5 to 1.
pub fn values<S: Clone>(portal: &Portal<S>, types: &[Type]) -> PgWireResult<ParamValues> {
    let told: Vec<_> = types.iter().map(Some).collect();
    let ParamValues::List(decoded) = deserialize_parameters_with_server_types(portal, &[], &told)?
    else {
        unreachable!("the protocol has no named parameters")
    };
    let value = |(place, decoded): (usize, ScalarValue)| {
        let text =
            portal.parameters[place].as_deref().filter(|_| portal.parameter_format.is_text(place));
        match (&types[place], text.map(String::from_utf8_lossy)) {
            // The library takes any text in braces for an array, and the text "NULL" for NULL.
            (&Type::UNKNOWN | &Type::NAME | &Type::BPCHAR, Some(text)) => Ok((&*text).into()),
            (&Type::TEXT_ARRAY | &Type::VARCHAR_ARRAY, Some(text)) => text_array(&text)
                .ok_or_else(|| error("22P02", format!("${} is not a flat array", place + 1))),
            _ => Ok(widened(decoded)),
        }
    };
    let decoded = decoded.into_iter().map(|it| it.into_inner().0).enumerate();
    Ok(decoded.map(value).collect::<PgWireResult<Vec<_>>>()?.into())
}

/// Reads `{a,"b, \"c\"",NULL}`.
fn text_array(text: &str) -> Option<ScalarValue> {
    let inner = text.trim().strip_prefix('{')?.strip_suffix('}')?.trim();
    let (mut items, mut letters) = (Vec::new(), inner.chars().peekable());
    while letters.peek().is_some() {
        while letters.next_if(char::is_ascii_whitespace).is_some() {}
        let quoted = letters.next_if_eq(&'"').is_some();
        let mut item = String::new();
        while let Some(letter) = letters.next_if(|it| *it != if quoted { '"' } else { ',' }) {
            match letter {
                '\\' => item.push(letters.next()?),
                '{' | '}' | '"' if !quoted => return None,
                other => item.push(other),
            }
        }
        if quoted {
            letters.next()?;
            while letters.next_if(char::is_ascii_whitespace).is_some() {}
        }
        if letters.next().is_some_and(|letter| letter != ',') {
            return None;
        }
        let item = if quoted { &item } else { item.trim_ascii_end() };
        let is_null = !quoted && item.eq_ignore_ascii_case("null");
        items.push(ScalarValue::Utf8((!is_null).then(|| item.into())));
    }
    Some(ScalarValue::List(ScalarValue::new_list_nullable(&items, &DataType::Utf8)))
}

/// Drivers send a number in the smallest type that fits it. Sums of such would overflow. A decimal
/// is a real, as a literal is, unless it is an integer that a double would round.
fn widened(value: ScalarValue) -> ScalarValue {
    match value {
        ScalarValue::Int16(n) => ScalarValue::Int64(n.map(i64::from)),
        ScalarValue::Int32(n) => ScalarValue::Int64(n.map(i64::from)),
        ScalarValue::Float32(x) => ScalarValue::Float64(x.map(f64::from)),
        ScalarValue::Decimal128(None, ..) => ScalarValue::Float64(None),
        ScalarValue::Decimal128(Some(digits), _, scale) => {
            let unit = 10i128.pow(scale.unsigned_abs().into());
            let whole = i64::try_from(digits / unit).ok().filter(|_| digits % unit == 0);
            match whole.filter(|n| *n as f64 as i128 != i128::from(*n)) {
                Some(n) => n.into(),
                None => ScalarValue::Float64(format!("{digits}e-{scale}").parse().ok()),
            }
        }
        other => other,
    }
}

/// A NULL of the type, with which to find a statement's columns before it has its parameters.
pub fn example_of(data_type: &Type) -> ScalarValue {
    match *data_type {
        Type::INT2 | Type::INT4 | Type::INT8 | Type::OID => ScalarValue::Int64(None),
        Type::FLOAT4 | Type::FLOAT8 | Type::NUMERIC => ScalarValue::Float64(None),
        Type::TEXT | Type::VARCHAR => ScalarValue::Utf8(None),
        Type::BOOL => ScalarValue::Boolean(None),
        Type::BYTEA => ScalarValue::Binary(None),
        Type::TEXT_ARRAY => ScalarValue::new_null_list(DataType::Utf8, true, 1),
        _ => ScalarValue::Null,
    }
}
