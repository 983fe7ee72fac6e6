//! Dates, times and intervals.

use super::{built, reals};
use crate::dialect::binder::{Call, Value, exprs, parts};
use crate::dialect::casts::Mode;
use crate::dialect::kernel::computed;
use crate::dialect::overloads::Overload;
use crate::dialect::time::fields::{self, Unit};
use crate::dialect::time::interval::Span;
use crate::dialect::time::zone::Zone;
use crate::dialect::time::{self, DAY, SECOND, formats};
use crate::dialect::types::{Type, numeric};
use bigdecimal::BigDecimal;
use datafusion::common::{Result, exec_err, plan_err};
use datafusion::functions::datetime::expr_fn::now;
use datafusion::logical_expr::{Expr, cast, lit};

pub fn all() -> Vec<Overload> {
    let with_or_without_zone = computed! {
        "-"(at: Timestamp, earlier: Timestamp) -> Interval = Span::between(at, earlier)?;
        "+"(at: Timestamp, span: Interval) -> Timestamp = span.added_to(at)?;
        "+"(span: Interval, at: Timestamp) -> Timestamp = span.added_to(at)?;
        "-"(at: Timestamp, span: Interval) -> Timestamp = span.negated().added_to(at)?;
        "age"(at: Timestamp, earlier: Timestamp) -> Interval = Span::age(at, earlier)?;
        "date_trunc"(unit: Text, at: Timestamp) -> Timestamp = fields::truncated(unit.parse()?, at)?;
        "date_bin"(step: Interval, at: Timestamp, origin: Timestamp) -> Timestamp = match step.length() {
            step_micros @ 1.. if step.months == 0 => time::checked(i128::from(at) - (i128::from(at) - i128::from(origin)).rem_euclid(step_micros))?,
            _ => return exec_err!("date_bin takes a step above zero, with no months: use date_trunc for those"),
        };
        "PRECISION"(at: Timestamp, digits: Bigint) -> Timestamp = time::rounded(at, digits)?;
        "FIELD"(unit: Text, at: Timestamp) -> Bigint = fields::of_timestamp(unit.parse()?, at)?;
    };
    let computed = computed! {
        "+"(day: Date, days: Bigint) -> Date = time::days_after(day, days.into())?;
        "+"(days: Bigint, day: Date) -> Date = time::days_after(day, days.into())?;
        "-"(day: Date, earlier: Date) -> Bigint = i64::from(day) - i64::from(earlier);
        "-"(day: Date, days: Bigint) -> Date = time::days_after(day, -i128::from(days))?;
        "+"(day: Date, span: Interval) -> Timestamp = span.added_to(time::midnight(day)?)?;
        "+"(span: Interval, day: Date) -> Timestamp = span.added_to(time::midnight(day)?)?;
        "-"(day: Date, span: Interval) -> Timestamp = span.negated().added_to(time::midnight(day)?)?;
        "+"(day: Date, at: Time) -> Timestamp = time::midnight(day)? + at;
        "+"(at: Time, span: Interval) -> Time = (at + span.micros).rem_euclid(DAY);
        "-"(at: Time, span: Interval) -> Time = (at - span.micros).rem_euclid(DAY);
        "-"(at: Time, earlier: Time) -> Interval = Span::of_micros(at - earlier);
        "+"(a: Interval, b: Interval) -> Interval = a.plus(b);
        "-"(a: Interval, b: Interval) -> Interval = a.plus(b.negated());
        "-"(span: Interval) -> Interval = span.negated();
        "*"(span: Interval, by: Double) -> Interval = span.scaled(|it| it * by)?;
        "*"(by: Double, span: Interval) -> Interval = span.scaled(|it| it * by)?;
        "/"(span: Interval, by: Double) -> Interval = reals::divisor(by).and_then(|by| span.scaled(|it| it / by))?;
        "justify_hours"(span: Interval) -> Interval = span.with_whole_days();
        "justify_days"(span: Interval) -> Interval = span.with_whole_months();
        "justify_interval"(span: Interval) -> Interval = span.justified()?;
        "timezone"(zone: Text, at: Timestamptz) -> Timestamp = Zone::named(zone)?.local(at)?;
        "timezone"(zone: Text, at: Timestamp) -> Timestamptz = Zone::named(zone)?.instant(at)?;
        "WITH NO ZONE"(text: Text) -> Timestamp = time::parse::local(text)?;
        "date_trunc"(unit: Text, span: Interval) -> Interval = fields::truncated_span(unit.parse()?, span)?;
        "date_trunc"(unit: Text, at: Timestamptz, zone: Text) -> Timestamptz = fields::truncated_in(unit.parse()?, at, &Zone::named(zone)?)?;
        "FIELD"(unit: Text, day: Date) -> Bigint = fields::of_timestamp(unit.parse()?, time::midnight(day)?)?;
        "FIELD"(unit: Text, at: Time) -> Bigint = fields::of_time(unit.parse()?, at)?;
        "FIELD"(unit: Text, span: Interval) -> Bigint = fields::of_span(unit.parse()?, span)?;
        "SHIFT POINT"(n: Bigint, places: Bigint) -> Numeric = BigDecimal::new(n.into(), places);
        "IN UNITS"(n: Bigint, unit: Text) -> Double = n as f64 / 10f64.powi(unit.parse::<Unit>()?.scale().into());
        "make_date"(year: Bigint, month: Bigint, day: Bigint) -> Date = time::day_of(time::of_date(year, month, day)?);
        "make_time"(hour: Bigint, minute: Bigint, second: Double) -> Time = time::of_clock(hour, minute, second)?;
        "make_timestamp"(year: Bigint, month: Bigint, day: Bigint, hour: Bigint, minute: Bigint, second: Double) -> Timestamp =
            time::of_date(year, month, day)? + time::of_clock(hour, minute, second)?;
        "to_timestamp"(seconds: Double) -> Timestamptz = time::of_seconds(seconds)?;
        "to_timestamp"(text: Text) -> Timestamptz = time::parse::instant(text)?;
        "from_unixtime"(seconds: Bigint) -> Timestamp = time::checked(i128::from(seconds) * i128::from(SECOND))?;
        "to_unixtime"(at: Timestamptz) -> Bigint = at.div_euclid(SECOND);
        "to_timestamp"(text: Text, format: Text) -> Timestamptz = formats::read(text, format)?;
        "to_date"(text: Text, format: Text) -> Date = time::day_of(formats::read(text, format)?);
        "to_char"(at: Timestamptz, format: Text) -> Text = formats::write(at, true, format)?;
        "to_char"(at: Timestamp, format: Text) -> Text = formats::write(at, false, format)?;
        "to_char"(span: Interval, format: Text) -> Text = formats::write_span(span, format)?;
        "PACK"(span: Interval) -> Blob = span.packed();
        "UNPACK"(bytes: Blob) -> Interval = Span::unpacked(bytes);
        "PART"(span: Interval, place: Bigint) -> Bigint = [span.months, span.days, span.micros].get(place as usize).copied();
        "OF PARTS"(months: Bigint, days: Bigint, micros: Bigint) -> Interval = Span { months, days, micros };
        "INTERPOLATE"(below: Interval, above: Interval, fraction: Double, count: Bigint) -> Interval = {
            let share = reals::rank(fraction, count)?.fract();
            below.plus(above.plus(below.negated()).scaled(|it| it * share)?)
        };
    };
    let built = built! {
        "now" | "current_timestamp"() = |_, _| Ok(cast(now(), Type::Timestamptz.data_type()));
        "current_date" | "today"() = |call, _| now_as(call, Type::Date);
        "localtimestamp"() = |call, _| now_as(call, Type::Timestamp);
        "current_time" | "localtime"() = |call, _| now_as(call, Type::Time);
        "age"(Timestamptz) = |call, values| call.to("age", [now_as(call, Type::Date)?, exprs(values).remove(0)]);
        "date" | "to_date"(Any) = |call, mut values| Ok(call.cast(values.remove(0), &Type::Date.data_type(), Mode::Written)?.expr);
        "date_bin"(Interval, Any) = |call, values| {
            let origin = call.passed_as(call.value(lit("1970-01-01"))?, Type::Timestamp)?;
            call.to("date_bin", exprs(values).into_iter().chain([origin.expr]))
        };
        "date_part"(Text, Any) = |call, values| {
            let [unit, value] = parts(values);
            call.to("IN UNITS", [call.to("FIELD", [unit.clone(), value])?, unit])
        };
        "EXTRACT"(Any, Any) = extract;
        "timezone"(Text, Text) = text_in_zone;
        "timezone"(Text, Unknown) = literal_in_zone;
    };
    let both = with_or_without_zone.into_iter().flat_map(Overload::and_with_zone);
    both.chain(computed).chain(built).collect()
}

fn now_as(call: &Call, of: Type) -> Result<Expr> {
    Ok(call.cast(call.value(call.to("now", [])?)?, &of.data_type(), Mode::Implicit)?.expr)
}

/// Text is a time on that zone's clocks.
fn text_in_zone(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let [zone, text] = parts(values);
    call.to("timezone", [zone, call.to("WITH NO ZONE", [text])?])
}

/// A bare literal is an instant, as in PostgreSQL.
fn literal_in_zone(call: &Call, mut values: Vec<Value>) -> Result<Expr> {
    let at = call.passed_as(values.remove(1), Type::Timestamptz)?;
    call.to("timezone", [values.remove(0).expr, at.expr])
}

fn extract(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let unit: Unit = values[0].text().unwrap_or_default().parse()?;
    let is_date = values[1].of == Type::Date;
    if is_date && unit <= Unit::Hour {
        return plan_err!("a date has no {unit:?}: cast it to timestamp");
    }
    let mut field = call.to("FIELD", exprs(values))?;
    if unit.scale() > 0 {
        field = call.to("SHIFT POINT", [field, lit(i64::from(unit.scale()))])?;
    }
    let scale = if is_date { 0 } else { unit.scale() };
    Ok(call.cast(call.value(field)?, &numeric(Some(scale)), Mode::Implicit)?.expr)
}
