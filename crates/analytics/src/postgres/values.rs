//! The values of a portal's parameters.
//!
//! Each keeps the type that it was sent in: fitting it to its column would cut 1.5 to 1. The library
//! reads only those that it reads rightly. It unescapes text, and rounds decimals.

use super::error;
use super::statements::Prepared;
use crate::dialect::number_literal;
use crate::dialect::time::{self, interval::Span};
use arrow_pg::datatypes::df::deserialize_parameters_with_server_types;
use bytes::Buf;
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{ParamValues, ScalarValue};
use pgwire::api::Type;
use pgwire::api::portal::Portal;
use pgwire::error::PgWireResult;

const TIMES: [Type; 5] =
    [Type::DATE, Type::TIME, Type::TIMESTAMP, Type::TIMESTAMPTZ, Type::INTERVAL];
const PLAIN: [Type; 8] = [
    Type::BOOL,
    Type::BYTEA,
    Type::INT2,
    Type::INT4,
    Type::INT8,
    Type::OID,
    Type::FLOAT4,
    Type::FLOAT8,
];

pub fn of(
    portal: &Portal<()>,
    types: &[Type],
    prepared: &Prepared,
) -> PgWireResult<Vec<ScalarValue>> {
    let is_text = |place| portal.parameter_format.is_text(place);
    let is_ours = |place: usize| match &types[place] {
        &Type::NUMERIC | &Type::NUMERIC_ARRAY | &Type::OID_ARRAY => true,
        &Type::DATE_ARRAY | &Type::TIMESTAMP_ARRAY | &Type::TIMESTAMPTZ_ARRAY => true,
        // `to_timestamp` asks for seconds, but takes a time as text too.
        &Type::FLOAT8 if is_text(place) && portal.statement.parameter_types[place].is_none() => {
            let text = portal.parameters[place].as_deref().map(String::from_utf8_lossy);
            prepared.placeholders.written_type(place) == Some(Type::FLOAT8)
                && text.is_some_and(|it| it.trim().parse::<f64>().is_err())
        }
        of if !is_text(place) || PLAIN.contains(of) => false,
        &Type::INTERVAL if portal.statement.parameter_types[place].is_some() => true,
        // A time that the client gave no type is read as a quoted literal in its place would be.
        of if TIMES.contains(of) => {
            portal.parameters[place].is_some() && portal.statement.parameter_types[place].is_none()
        }
        _ => true,
    };
    let mut others = Portal::<()>::default();
    others.parameters = portal.parameters.clone();
    others.parameter_format = portal.parameter_format.clone();
    let mut told: Vec<_> = types.iter().map(Some).collect();
    for place in (0..types.len()).filter(|place| is_ours(*place)) {
        (others.parameters[place], told[place]) = (None, Some(&Type::TEXT));
    }
    let ParamValues::List(decoded) = deserialize_parameters_with_server_types(&others, &[], &told)?
    else {
        unreachable!("the protocol has no named parameters")
    };
    let value = |(place, decoded): (usize, ScalarValue)| {
        let (of, written) = (&types[place], prepared.placeholders.written_type(place));
        let misfit = |of: &Type| {
            let what = match of.name().strip_prefix('_') {
                Some(item) => format!("a flat array of {item}"),
                None => format!("valid {of}"),
            };
            error("22P02", format!("${} is not {what}", place + 1))
        };
        let mut value = match portal.parameters[place].as_deref() {
            _ if !is_ours(place) => widened(decoded, of),
            None => example_of(of),
            Some(bytes)
                if *of == Type::INTERVAL && portal.statement.parameter_types[place].is_some() =>
            {
                interval(bytes).ok_or_else(|| misfit(of))?
            }
            Some(bytes) => read(bytes, of, is_text(place)).ok_or_else(|| misfit(of))?,
        };
        if [Type::UUID, Type::UUID_ARRAY].contains(of) && is_text(place) && !value.is_null() {
            let spelled = with_dashes(&value).ok_or_else(|| misfit(of))?;
            // Apps store them both with dashes and without, so only a cast says which is meant.
            if spelled != value && !prepared.placeholders.cast.contains(&place) {
                let advice = format!(
                    "${} has the type uuid, which no column has: cast it to text, or bind text",
                    place + 1
                );
                return Err(error("42883", advice));
            }
            value = spelled;
        }
        // A client that was told of a numeric sends its integers so too, and they divide as such.
        // It may send 100.0 just as it sends 100, so the column's declared type decides.
        if let ScalarValue::Decimal128(Some(digits), _, 0) = value
            && let Ok(whole) = i64::try_from(digits)
            && portal.statement.parameter_types[place].is_none()
            && prepared.beside_fractions.lock().get(place) != Some(&true)
        {
            value = whole.into();
        }
        for array in [Some(of), written.as_ref()].into_iter().flatten() {
            if let Some(item) = item_type(array) {
                value = array_of(&item, value).ok_or_else(|| misfit(array))?;
            }
        }
        match *of == Type::NUMERIC_ARRAY {
            true => decimals(value).ok_or_else(|| misfit(of)),
            false => Ok(value),
        }
    };
    decoded.into_iter().map(|it| it.into_inner().0).enumerate().map(value).collect()
}

/// The items of an array stay text.
fn read(bytes: &[u8], of: &Type, is_text: bool) -> Option<ScalarValue> {
    match *of {
        _ if is_text => {
            let text = str::from_utf8(bytes).ok()?;
            match *of {
                Type::NUMERIC => decimal(text),
                _ if of.name().starts_with('_') => text_array(text),
                _ => Some(text.into()),
            }
        }
        Type::NUMERIC => decimal(&numeric_text(bytes)?),
        Type::NUMERIC_ARRAY => binary_array(bytes, numeric_text),
        Type::DATE_ARRAY => binary_array(bytes, |days| {
            time_text(i64::from(i32::from_be_bytes(days.try_into().ok()?)).checked_mul(time::DAY)?)
        }),
        Type::TIMESTAMP_ARRAY | Type::TIMESTAMPTZ_ARRAY => {
            binary_array(bytes, |micros| time_text(i64::from_be_bytes(micros.try_into().ok()?)))
        }
        _ => binary_array(bytes, |oid| Some(u32::from_be_bytes(oid.try_into().ok()?).to_string())),
    }
}

/// A binary time counts from the start of 2000.
fn time_text(micros: i64) -> Option<String> {
    time::text(micros.checked_add(time::ITS_EPOCH * time::SECOND)?).ok()
}

fn interval(text: &[u8]) -> Option<ScalarValue> {
    let span: Span = str::from_utf8(text).ok()?.parse().ok()?;
    Some(ScalarValue::IntervalMonthDayNano(Some(span.stored().ok()?)))
}

/// A UUID, or a list of them, as PostgreSQL writes it. psycopg sends only the digits.
fn with_dashes(value: &ScalarValue) -> Option<ScalarValue> {
    if let ScalarValue::List(list) = value {
        let items = ScalarValue::convert_array_to_scalar_vec(&**list).ok()?.remove(0)?;
        let items: Vec<_> = items.iter().map(with_dashes).collect::<Option<_>>()?;
        return Some(list_of(&items, &DataType::Utf8));
    }
    let Some(text) = value.try_as_str()? else { return Some(value.clone()) };
    let bytes = hex::decode(text.replace(['-', '{', '}'], "")).ok().filter(|it| it.len() == 16)?;
    Some([0..4, 4..6, 6..8, 8..10, 10..16].map(|it| hex::encode(&bytes[it])).join("-").into())
}

pub fn item_type(array: &Type) -> Option<DataType> {
    Some(match *array {
        Type::INT2_ARRAY | Type::INT4_ARRAY | Type::INT8_ARRAY | Type::OID_ARRAY => DataType::Int64,
        Type::FLOAT4_ARRAY | Type::FLOAT8_ARRAY => DataType::Float64,
        Type::TEXT_ARRAY | Type::VARCHAR_ARRAY => DataType::Utf8,
        Type::BOOL_ARRAY => DataType::Boolean,
        Type::DATE_ARRAY => DataType::Date32,
        Type::TIMESTAMP_ARRAY => DataType::Timestamp(TimeUnit::Microsecond, None),
        Type::TIMESTAMPTZ_ARRAY => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        _ => return None,
    })
}

fn list_of(items: &[ScalarValue], of: &DataType) -> ScalarValue {
    ScalarValue::List(ScalarValue::new_list_nullable(items, of))
}

/// A decimal is what the same digits are as a literal, but a whole one stays a numeric.
pub fn decimal(text: &str) -> Option<ScalarValue> {
    let text = text.trim_ascii();
    text.parse::<f64>().ok()?;
    number_literal(text).as_literal().cloned()
}

/// Turns a list of text into one of numerics, or of doubles if no numeric holds them all.
fn decimals(value: ScalarValue) -> Option<ScalarValue> {
    let ScalarValue::List(list) = &value else { return Some(value) };
    if list.value_type() != DataType::Utf8 {
        return Some(value);
    }
    let mut scale = Some(0);
    for item in ScalarValue::convert_array_to_scalar_vec(&**list).ok()?.remove(0)? {
        match item.try_as_str()?.map(decimal) {
            Some(Some(ScalarValue::Decimal128(_, _, its))) => scale = scale.map(|it| its.max(it)),
            Some(Some(ScalarValue::Float64(_))) => scale = None,
            Some(None) => return None,
            _ => {}
        }
    }
    let exact = scale.and_then(|it| array_of(&DataType::Decimal128(38, it), value.clone()));
    exact.or_else(|| array_of(&DataType::Float64, value))
}

/// A binary numeric has its digits in base 10,000, after their count, weight, sign and scale.
fn numeric_text(mut bytes: &[u8]) -> Option<String> {
    let mut word = || bytes.try_get_u16().ok();
    let (count, weight, sign, scale) = (word()?, word()? as i16, word()?, word()?);
    let sign = match sign {
        0 => "",
        0x4000 => "-",
        0xC000 => return Some("NaN".into()),
        0xD000 => return Some("Infinity".into()),
        0xF000 => return Some("-Infinity".into()),
        _ => return None,
    };
    let digits: Vec<_> =
        (0..count).map(|_| word().filter(|it| *it < 10_000)).collect::<Option<_>>()?;
    let group = |place: i32| {
        format!("{:04}", usize::try_from(place).ok().and_then(|it| digits.get(it)).unwrap_or(&0))
    };
    // No double has digits further from the point than this.
    let (weight, scale) = (Some(i32::from(weight)).filter(|it| *it < 100)?, scale.min(1100));
    let whole: String = (0..=weight).map(group).collect();
    let fraction: String =
        (1..=i32::from(scale.div_ceil(4))).map(|it| group(weight + it)).collect();
    let point = if scale > 0 { "." } else { "" };
    Some(format!("{sign}0{whole}{point}{}", &fraction[..scale.into()]))
}

/// After five words about its shape, each item has a word for its length, and then its bytes.
fn binary_array(bytes: &[u8], text: fn(&[u8]) -> Option<String>) -> Option<ScalarValue> {
    bytes.first_chunk().filter(|dimensions| u32::from_be_bytes(**dimensions) <= 1)?;
    let (mut rest, mut items) = (bytes.get(20..).unwrap_or_default(), Vec::new());
    while !rest.is_empty() {
        items.push(ScalarValue::Utf8(match usize::try_from(rest.try_get_i32().ok()?) {
            Ok(length) => Some(text(rest.split_off(..length)?)?),
            Err(_) => None,
        }));
    }
    Some(list_of(&items, &DataType::Utf8))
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

fn text_array(text: &str) -> Option<ScalarValue> {
    let items = Vec::from_iter(text_items(text)?.into_iter().map(ScalarValue::Utf8));
    Some(list_of(&items, &DataType::Utf8))
}

/// Reads `{a,"b, \"c\"",NULL}`.
pub fn text_items(text: &str) -> Option<Vec<Option<String>>> {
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
        items.push((!is_null).then(|| item.into()));
    }
    Some(items)
}

/// Drivers send a number in the smallest type that fits it. Sums of such would overflow.
fn widened(value: ScalarValue, of: &Type) -> ScalarValue {
    match value {
        ScalarValue::Int16(n) => ScalarValue::Int64(n.map(i64::from)),
        ScalarValue::Int32(n) => ScalarValue::Int64(n.map(i64::from)),
        ScalarValue::Float32(x) => ScalarValue::Float64(x.map(f64::from)),
        ScalarValue::TimestampMicrosecond(at, _) if *of == Type::TIMESTAMPTZ => {
            ScalarValue::TimestampMicrosecond(at, Some("UTC".into()))
        }
        ScalarValue::Time64Nanosecond(at) => ScalarValue::Time64Microsecond(at.map(|it| it / 1000)),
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
        Type::DATE => ScalarValue::Date32(None),
        Type::TIME => ScalarValue::Time64Microsecond(None),
        Type::TIMESTAMP => ScalarValue::TimestampMicrosecond(None, None),
        Type::TIMESTAMPTZ => ScalarValue::TimestampMicrosecond(None, Some("UTC".into())),
        Type::INTERVAL => ScalarValue::IntervalMonthDayNano(None),
        _ => item_type(data_type)
            .map_or(ScalarValue::Null, |item| ScalarValue::new_null_list(item, true, 1)),
    }
}
