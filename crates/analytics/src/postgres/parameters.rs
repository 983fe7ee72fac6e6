//! The values of a portal's parameters, and the types that a statement expects of them.

use super::error;
use arrow_pg::datatypes::df::deserialize_parameters_with_server_types;
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{ParamValues, ScalarValue};
use datafusion::sql::sqlparser::ast::{self, Expr, Visit, Visitor, visit_expressions_mut};
use pgwire::api::Type;
use pgwire::api::portal::Portal;
use pgwire::error::PgWireResult;
use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

/// How a statement uses its parameters.
#[derive(Debug, Default)]
pub struct Placeholders {
    pub count: usize,
    /// The places of those in `ANY(…)` or `ALL(…)`.
    arrays: Vec<usize>,
    /// The types that a cast or a `LIMIT` gives to them. The first one counts.
    written: HashMap<usize, Type>,
}

fn place_of(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
            usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)
        }
        Expr::Nested(inner) => place_of(inner),
        _ => None,
    }
}

/// The place and the type of a parameter that is cast to an integer or an array.
fn cast_of(expr: &Expr) -> Option<(usize, Type)> {
    use ast::DataType::*;
    let Expr::Cast {
        expr, data_type, kind: ast::CastKind::Cast | ast::CastKind::DoubleColon, ..
    } = expr
    else {
        return None;
    };
    let is_integer = |of: &_| {
        matches!(of, SmallInt(_) | Int2(_) | Int(_) | Integer(_) | Int4(_) | BigInt(_) | Int8(_))
    };
    let of = match data_type {
        Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => match &**item {
            Real | Float4 | Float8 | DoublePrecision => Type::FLOAT8_ARRAY,
            Text | Varchar(None) | CharacterVarying(None) => Type::TEXT_ARRAY,
            Bool | Boolean => Type::BOOL_ARRAY,
            Custom(name, _) if name.to_string().ends_with("oid") => Type::OID_ARRAY,
            other => is_integer(other).then_some(Type::INT8_ARRAY)?,
        },
        other => is_integer(other).then_some(Type::INT8)?,
    };
    Some((place_of(expr)?, of))
}

fn item_type(array: &Type) -> Option<DataType> {
    Some(match *array {
        Type::INT2_ARRAY | Type::INT4_ARRAY | Type::INT8_ARRAY | Type::OID_ARRAY => DataType::Int64,
        Type::FLOAT4_ARRAY | Type::FLOAT8_ARRAY => DataType::Float64,
        Type::TEXT_ARRAY | Type::VARCHAR_ARRAY => DataType::Utf8,
        Type::BOOL_ARRAY => DataType::Boolean,
        _ => return None,
    })
}

impl Visitor for Placeholders {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Infallible> {
        let mut counts = vec![query.fetch.as_ref().and_then(|it| it.quantity.as_ref())];
        if let Some(ast::LimitClause::LimitOffset { limit, offset, .. }) = &query.limit_clause {
            counts.extend([limit.as_ref(), offset.as_ref().map(|it| &it.value)]);
        }
        for place in counts.into_iter().flatten().filter_map(place_of) {
            self.written.entry(place).or_insert(Type::INT8);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Infallible> {
        self.count = self.count.max(place_of(expr).map_or(0, |place| place + 1));
        if let Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } = expr {
            self.arrays.extend(place_of(right));
        }
        if let Some((place, of)) = cast_of(expr) {
            self.written.entry(place).or_insert(of);
        }
        ControlFlow::Continue(())
    }
}

impl Placeholders {
    pub fn of(statement: &ast::Statement) -> Self {
        let mut found = Self::default();
        let ControlFlow::Continue(()) = statement.visit(&mut found);
        found
    }

    /// The dialect has no casts to arrays. That of a parameter is done to its value, as it is bound.
    pub fn take_array_casts(&self, statement: &mut ast::Statement) {
        let _: ControlFlow<()> = visit_expressions_mut(statement, |expr| {
            if let Some((place, of)) = cast_of(expr)
                && item_type(&of).is_some()
                && self.written_type(place) == Some(of)
            {
                // A plus changes nothing, but has the value bound before `unnest` asks for its type.
                let value = Expr::value(ast::Value::Placeholder(format!("${}", place + 1)));
                *expr = Expr::UnaryOp { op: ast::UnaryOperator::Plus, expr: value.into() };
            }
            ControlFlow::Continue(())
        });
    }

    pub fn written_type(&self, place: usize) -> Option<Type> {
        self.written.get(&place).cloned()
    }

    /// A parameter that nothing gave a type is read as a quoted literal in its place would be.
    pub fn default_type(&self, place: usize) -> Type {
        let quoted = if self.arrays.contains(&place) { Type::TEXT_ARRAY } else { Type::TEXT };
        self.written_type(place).unwrap_or(quoted)
    }

    /// Each value keeps the type that it was sent in: fitting it to its column would cut 1.5 to 1.
    pub fn values<S: Clone>(
        &self,
        portal: &Portal<S>,
        types: &[Type],
    ) -> PgWireResult<ParamValues> {
        let text_at = |place: usize| {
            portal.parameters[place].as_deref().filter(|_| portal.parameter_format.is_text(place))
        };
        // An array in text is read here, and so is one of OIDs, which the library lacks.
        let told = types.iter().enumerate().map(|(place, of)| {
            Some(match of {
                _ if text_at(place).and(item_type(of)).is_some() => &Type::TEXT,
                &Type::OID_ARRAY => &Type::BYTEA,
                _ => of,
            })
        });
        let ParamValues::List(decoded) =
            deserialize_parameters_with_server_types(portal, &[], &Vec::from_iter(told))?
        else {
            unreachable!("the protocol has no named parameters")
        };
        let value = |(place, decoded): (usize, ScalarValue)| {
            let value = match (&types[place], text_at(place).map(String::from_utf8_lossy)) {
                // The library takes any text in braces for an array, and the text "NULL" for NULL.
                (&Type::UNKNOWN | &Type::NAME | &Type::BPCHAR, Some(text)) => (&*text).into(),
                (of, Some(text)) if item_type(of).is_some() => (&*text).into(),
                (&Type::OID_ARRAY, None) => {
                    portal.parameters[place].as_deref().and_then(oid_array).unwrap_or(decoded)
                }
                _ => widened(decoded),
            };
            let mut arrays = [Some(&types[place]), self.written.get(&place)].into_iter().flatten();
            arrays.try_fold(value, |value, of| match item_type(of) {
                Some(item) => array_of(&item, value).ok_or_else(|| {
                    let name = of.name().trim_start_matches('_');
                    error("22P02", format!("${} is not a flat array of {name}", place + 1))
                }),
                None => Ok(value),
            })
        };
        let decoded = decoded.into_iter().map(|it| it.into_inner().0).enumerate();
        Ok(decoded.map(value).collect::<PgWireResult<Vec<_>>>()?.into())
    }
}

/// Converts only what Arrow converts as PostgreSQL does. It would cut a real short, for one.
fn array_of(item: &DataType, value: ScalarValue) -> Option<ScalarValue> {
    let list = match value {
        _ if value.is_null() => return Some(ScalarValue::new_null_list(item.clone(), true, 1)),
        ScalarValue::List(list) => list,
        other => return array_of(item, text_array(other.try_as_str()??)?),
    };
    let has = list.value_type();
    let fits = has == *item
        || has.is_string()
        || has.is_integer()
        || (has.is_numeric() && item.is_floating());
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    let cast = cast_with_options(&*list, &DataType::new_list(item.clone(), true), &strict);
    ScalarValue::try_from_array(&cast.ok().filter(|_| fits)?, 0).ok()
}

/// After five words about its shape, each item has a word for its length and one for its value.
fn oid_array(bytes: &[u8]) -> Option<ScalarValue> {
    let oid = |item: &[u8]| match *item {
        [0, 0, 0, 4, a, b, c, d] => Some(i64::from(u32::from_be_bytes([a, b, c, d])).into()),
        _ => None,
    };
    let items = bytes.get(20..).unwrap_or_default().chunks(8).map(oid);
    let items: Vec<_> = items.collect::<Option<_>>()?;
    Some(ScalarValue::List(ScalarValue::new_list_nullable(&items, &DataType::Int64)))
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
        _ => item_type(data_type)
            .map_or(ScalarValue::Null, |item| ScalarValue::new_null_list(item, true, 1)),
    }
}
