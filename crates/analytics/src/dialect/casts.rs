//! Casts, both those that a query writes and those that a call needs.
//!
//! None is left to Arrow, which cuts reals short, and reads and writes text in its own way.

use super::advice;
use super::binder::{Call, Value};
use super::functions::{json, numerics, reals};
use super::kernel::{Batch, Kernel, computed, held_as};
use super::overloads::{self, Body, Overload};
use super::time::{self, DAY, interval::Span};
use super::types::{MAX_SCALE, Role, Type, numeric, scale_of};
use crate::cells::{Cells, text_of};
use crate::declared;
use bigdecimal::{RoundingMode, ToPrimitive};
use datafusion::arrow::array::{ArrayRef, AsArray, StringViewArray, new_null_array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use datafusion::common::{
    Column, Result, ScalarValue, exec_datafusion_err, exec_err, internal_err, plan_err,
};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::*;
use std::sync::Arc;

const TARGETS: [Type; 13] = {
    use Type::*;
    [
        Boolean,
        Bigint,
        Numeric,
        Double,
        Text,
        Blob,
        Date,
        Time,
        Timestamp,
        Timestamptz,
        Interval,
        Json,
        Jsonb,
    ]
};

pub fn all() -> Vec<Overload> {
    let mut all = computed! {
        "::boolean"(n: Bigint) -> Boolean = n != 0;
        "::boolean"(text: Text) -> Boolean = boolean(text)?;
        "::bigint"(truth: Boolean) -> Bigint = i64::from(truth);
        "::bigint"(x: Double) -> Bigint = reals::whole(x.round_ties_even())?;
        "::bigint"(x: Numeric) -> Bigint =
            x.with_scale_round(0, RoundingMode::HalfUp).to_i64().ok_or_else(reals::overflow)?;
        "::bigint"(text: Text) -> Bigint = parsed::<i64>(text, "an integer")?;
        "::numeric"(n: Bigint) -> Numeric = bigdecimal::BigDecimal::from(n);
        "::numeric"(x: Double) -> Numeric = numerics::of_real(x)?;
        "::numeric"(text: Text) -> Numeric = numerics::parse(text)?;
        "::double"(n: Bigint) -> Double = n as f64;
        "::double"(x: Numeric) -> Double = numerics::to_real(&x);
        "::double"(text: Text) -> Double = reals::parse(text)?;
        "::text"(truth: Boolean) -> Text = truth.to_string();
        "::text"(n: Bigint) -> Text = n.to_string();
        "::text"(x: Numeric) -> Text = x.normalized().to_plain_string();
        "::text"(x: Double) -> Text = reals::text(x);
        "::text"(bytes: Blob) -> Text = format!("\\x{}", hex::encode(bytes));
        "::text"(day: Date) -> Text = time::civil(time::midnight(day)?)?.date().to_string();
        "::text"(at: Time) -> Text = time::clock_text(at.unsigned_abs());
        "::text"(at: Timestamp) -> Text = time::text(at)?;
        "::text"(at: Timestamptz) -> Text = time::text(at)? + "+00";
        "::text"(span: Interval) -> Text = span.to_string();
        "::text"(json: Json) -> Text = json.to_owned();
        "::bytea"(text: Text) -> Blob = blob(text)?;
        "::date"(text: Text) -> Date = time::day_of(time::parse::day(text)?);
        "::date"(at: Timestamp) -> Date = time::day_of(at);
        "::date"(at: Timestamptz) -> Date = time::day_of(at);
        "::time"(text: Text) -> Time = time::parse::time(text)?;
        "::time"(at: Timestamp) -> Time = at.rem_euclid(DAY);
        "::time"(at: Timestamptz) -> Time = at.rem_euclid(DAY);
        "::timestamp"(text: Text) -> Timestamp = time::parse::timestamp(text)?.0;
        "::timestamp"(day: Date) -> Timestamp = time::midnight(day)?;
        "::timestamp"(at: Timestamptz) -> Timestamp = at;
        "::timestamp"(seconds: Bigint) -> Timestamp = time::of_seconds(seconds as f64)?;
        "::timestamptz"(text: Text) -> Timestamptz = time::parse::instant(text)?;
        "::timestamptz"(day: Date) -> Timestamptz = time::midnight(day)?;
        "::timestamptz"(at: Timestamp) -> Timestamptz = at;
        "::interval"(text: Text) -> Interval = text.parse::<Span>()?;
        "::interval"(at: Time) -> Interval = Span::of_micros(at);
        "::json"(text: Text) -> Json = json::checked(text)?;
        "::json"(json: Jsonb) -> Json = json.to_owned();
        "::jsonb"(text: Text) -> Jsonb = json::as_jsonb(text)?;
    };
    all.push(Overload::computed("::text", &[Type::Mixed], Type::Text, |batch| {
        Ok(Arc::new(StringViewArray::from_iter(Cells::of(&batch.columns[0])?.iter().map(text_of))))
    }));
    let written = ["CAST", "TRY_CAST"].map(|verb| Overload::built(verb, &[Type::Any; 2], written));
    all.extend(written.map(Overload::repeating));
    all
}

/// It takes the value, the type's name, and for a numeric its precision and scale.
fn written(call: &Call, mut values: Vec<Value>) -> Result<Expr> {
    let mode = if call.name == "CAST" { Mode::Written } else { Mode::Tried };
    let value = values.remove(0);
    let to = TARGETS.into_iter().find(|it| Some(&*it.to_string()) == values[0].text());
    let number = |place: usize| match values.get(place)?.expr.as_literal()? {
        ScalarValue::Int64(n) => *n,
        _ => None,
    };
    let cast = |value| match (to, number(1).zip(number(2))) {
        (_, Some((precision, scale))) => call.cast_numeric(value, precision, scale, mode),
        (Some(to), None) => Ok(call.cast(value, &to.data_type(), mode)?.expr),
        (None, None) => internal_err!("a cast has no type"),
    };
    let spelled = |written: Expr| call.value(call.to("::text", [written])?);
    let is_own_column =
        call.binder.rules != declared::Rules::Values && value.expr.try_as_col().is_some();
    match value.of {
        Type::Mixed if value.retyped().is_some() => {
            match mode == Mode::Tried || to == Some(Type::Text) {
                true => cast(spelled(value.expr)?),
                false => cast(call.as_declared(value)?),
            }
        }
        // A misfit is tried as it was written, so that it gives NULL and no error.
        Type::Boolean
        | Type::Bigint
        | Type::Numeric
        | Type::Double
        | Type::Date
        | Type::Timestamp
        | Type::Timestamptz
            if mode == Mode::Tried && is_own_column =>
        {
            let misfit = cast(spelled(call.to("as_written", [value.expr.clone()])?)?)?;
            let fits = declared::fits(value.expr.clone(), None);
            call.to("CASE", [when(fits, cast(value)?).otherwise(misfit)?])
        }
        _ => cast(value),
    }
}

pub fn parsed<T: std::str::FromStr>(text: &str, what: &str) -> Result<T> {
    text.trim_ascii().parse().map_err(|_| advice::unreadable(text, what))
}

fn boolean(text: &str) -> Result<bool> {
    let word = text.trim_ascii().to_ascii_lowercase();
    let begins = |words: [&str; 4]| words.iter().any(|it| it.starts_with(&word));
    match (begins(["true", "yes", "on", "1"]), begins(["false", "no", "off", "0"])) {
        (truth, falsehood) if truth != falsehood => Ok(truth),
        _ => Err(advice::unreadable(text, "a boolean")),
    }
}

fn blob(text: &str) -> Result<Vec<u8>> {
    match text.strip_prefix("\\x") {
        Some(digits) => hex::decode(digits).map_err(|_| advice::unreadable(text, "hexadecimal")),
        None if text.contains('\\') => Err(advice::unreadable(text, "bytes: write '\\x00ff'")),
        None => Ok(text.into()),
    }
}

fn listed(from: Type, to: Type) -> Option<(&'static Overload, Kernel)> {
    let overload = overloads::named(&format!("::{to}")).iter().find(|it| it.takes == [from])?;
    let Body::Computed { kernel, .. } = overload.body else { return None };
    Some((overload, kernel))
}

/// The values of a `BOOLEAN` column. Any other integer is an error, as it would be lost.
pub fn to_boolean(array: &ArrayRef) -> Result<ArrayRef> {
    if let Some(n) =
        array.as_primitive::<Int64Type>().iter().flatten().find(|n| !matches!(n, 0 | 1))
    {
        return exec_err!("a BOOLEAN column holds {n}: write c + 0 for the number, or c <> 0");
    }
    Ok(cast(array, &DataType::Boolean)?)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mode {
    Written,
    /// It gives NULL for a value that it can't convert.
    Tried,
    Implicit,
}

impl Call<'_> {
    /// Gives an argument its parameter's type. A numeric keeps its scale, and an integer gets none.
    pub fn passed_as(&self, value: Value, wanted: Type) -> Result<Value> {
        match (value.of, wanted) {
            (_, Type::Any) | (Type::Array | Type::Numeric | Type::Unknown, _)
                if value.of.cost_as(wanted) == Some(0) =>
            {
                Ok(value)
            }
            (_, Type::Numeric) => {
                let to = numeric(scale_of(&value.data_type));
                self.cast(value, &to, Mode::Implicit)
            }
            // An offset in the text counts, as the column isn't known to have none.
            (Type::Text, Type::Timestamp) => {
                self.passed_as(self.passed_as(value, Type::Timestamptz)?, wanted)
            }
            (_, Type::Boolean) if value.data_type.is_integer() => {
                self.cast(value, &DataType::Boolean, Mode::Written)
            }
            _ => self.cast(value, &wanted.data_type(), Mode::Implicit),
        }
    }

    pub fn cast(&self, value: Value, to: &DataType, mode: Mode) -> Result<Value> {
        let (from, wanted) = (Type::of(&value.data_type), Type::of(to));
        let through =
            |step: Type| self.cast(self.cast(value.clone(), &step.data_type(), mode)?, to, mode);
        let expr = match (value.expr.clone(), from, wanted) {
            (Expr::Placeholder(_), Type::Unknown, Type::Jsonb) => return through(Type::Json),
            (Expr::Placeholder(it), Type::Unknown, _) => {
                let field = Field::new("", to.clone(), true).into();
                Expr::Placeholder(Placeholder::new_with_field(it.id, Some(field)))
            }
            (Expr::Literal(it, _), ..) if it.is_null() => lit(ScalarValue::try_new_null(to)?),
            // A cast ends a role, which a `UNION` would pass on to its other side's text.
            (expr, ..)
                if value.data_type == *to && mode == Mode::Implicit && !value.is_vacant() =>
            {
                expr
            }
            (Expr::Literal(ScalarValue::Utf8(text), _), _, Type::Text) => {
                lit(ScalarValue::Utf8View(text))
            }
            (_, Type::Bigint, Type::Text) if value.of == Type::Boolean => {
                return through(Type::Boolean);
            }
            (_, Type::Boolean, Type::Numeric | Type::Double) => return through(Type::Bigint),
            (expr, Type::Mixed, _)
                if from != wanted && !json::is_extraction(&expr) && !self.is_blend(&value) =>
            {
                return plan_err!("{from} can't be cast{}", advice::on(from));
            }
            (_, Type::Mixed | Type::Json, _) if wanted != Type::Text && from != wanted => {
                return through(Type::Text);
            }
            (_, Type::Jsonb, _) if !wanted.is_json() => return through(Type::Json),
            (_, Type::Array | Type::Text, Type::Array) => return self.cast_array(value),
            (expr, Type::Unknown, Type::Array) => datafusion::logical_expr::cast(expr, to.clone()),
            (expr, ..) => {
                match listed(from, wanted) {
                    Some((overload, _)) => self.binder.uses.note(&overload.signature),
                    None if from == wanted || from == Type::Unknown => {}
                    None => {
                        return plan_err!("{from} can't be cast to {wanted}{}", advice::on(from));
                    }
                }
                Cast::function(to.clone(), mode).call(vec![expr])
            }
        };
        Ok(Value { expr, of: wanted, data_type: to.clone(), spelling: None, role: None })
    }
}

pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    let fixed = (0..=MAX_SCALE).map(|scale| numeric(Some(scale)));
    let targets = TARGETS.into_iter().map(Type::data_type).chain(fixed);
    let casts = targets.flat_map(|to| {
        [Mode::Written, Mode::Tried, Mode::Implicit].map(|it| Cast::function(to.clone(), it))
    });
    casts.chain([vacancy_mark()])
}

/// A cast of text to text, whose result has [`Role::Vacant`].
fn vacancy_mark() -> ScalarUDF {
    let cast = Cast::new(Type::Text.data_type(), Mode::Implicit);
    Cast { name: "pass_as_vacant".into(), role: Some(Role::Vacant), ..cast }.into()
}

pub fn marked_vacant(text: Expr) -> Expr {
    vacancy_mark().call(vec![text])
}

pub fn is_vacancy_mark(function: &ScalarUDF) -> bool {
    function.inner().downcast_ref::<Cast>().is_some_and(|it| it.role.is_some())
}

/// A `jsonb` leaves as the text that it is, in an array too.
pub fn with_plain_results(plan: LogicalPlan) -> Result<LogicalPlan> {
    fn as_text(of: &DataType) -> Option<DataType> {
        match of {
            DataType::List(item) => Some(DataType::new_list(as_text(item.data_type())?, true)),
            _ => (Type::of(of) == Type::Jsonb).then(|| Type::Json.data_type()),
        }
    }
    if plan.schema().fields().iter().all(|field| as_text(field.data_type()).is_none()) {
        return Ok(plan);
    }
    let plain = |(column, field): (Column, &Arc<Field>)| match as_text(field.data_type()) {
        Some(text) => datafusion::logical_expr::cast(column.clone().into(), text)
            .alias_qualified(column.relation, column.name),
        None => column.into(),
    };
    let columns =
        plan.schema().columns().into_iter().zip(plan.schema().fields()).map(plain).collect();
    Projection::try_new(columns, plan.into()).map(LogicalPlan::Projection)
}

fn cast_in(expr: &Expr) -> Option<(&Expr, &Cast)> {
    let Expr::ScalarFunction(call) = expr else { return None };
    Some((call.args.first()?, call.func.inner().downcast_ref::<Cast>()?))
}

/// The operand and the type of a cast that the query has written.
pub fn written_cast(expr: &Expr) -> Option<(&Expr, &DataType)> {
    cast_in(expr).filter(|it| it.1.mode == Mode::Written).map(|(operand, cast)| (operand, &cast.to))
}

/// The operand and the type of a cast that the query hasn't asked for.
pub fn implicit_cast(expr: &Expr) -> Option<(&Expr, &DataType)> {
    cast_in(expr)
        .filter(|it| it.1.mode == Mode::Implicit)
        .map(|(operand, cast)| (operand, &cast.to))
}

/// Whether a function is the cast of a number to a wider kind, which can't fail.
pub fn only_widens(function: &ScalarUDF) -> bool {
    let cast = function.inner().downcast_ref::<Cast>();
    cast.is_some_and(|it| it.mode == Mode::Implicit && Type::of(&it.to).is_number())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Cast {
    name: String,
    to: DataType,
    mode: Mode,
    role: Option<Role>,
    signature: Signature,
}

impl Cast {
    fn function(to: DataType, mode: Mode) -> ScalarUDF {
        Self::new(to, mode).into()
    }

    fn new(to: DataType, mode: Mode) -> Self {
        let verb = match mode {
            Mode::Written => "cast",
            Mode::Tried => "try_cast",
            Mode::Implicit => "pass",
        };
        let name = match to {
            DataType::Decimal128(_, scale) => format!("{verb}_as_numeric_{scale}"),
            _ => format!("{verb}_as_{}", Type::of(&to)),
        };
        Self { name, to, mode, role: None, signature: Signature::any(1, Volatility::Immutable) }
    }

    fn convert(&self, array: ArrayRef) -> Result<ArrayRef> {
        let (from, to) = (Type::of(array.data_type()), Type::of(&self.to));
        let converted = match (from, to) {
            (Type::Unknown, _) => new_null_array(&self.to, array.len()),
            (Type::Bigint, Type::Boolean) if self.mode == Mode::Implicit => to_boolean(&array)?,
            // Arrow does these exactly and quickly, and writes every digit of a fixed scale.
            (Type::Bigint, Type::Numeric) => array,
            (Type::Numeric, Type::Text) if scale_of(array.data_type()).is_some() => array,
            _ if from == to => array,
            _ => {
                let Some((_, kernel)) = listed(from, to) else {
                    return internal_err!("{from} was to be cast to {to}");
                };
                let batch = Batch::new(&[array.clone().into()], &[from], array.len())?;
                kernel(&Batch { is_lenient: self.mode == Mode::Tried, ..batch })?
            }
        };
        match (self.mode, to) {
            (Mode::Tried, Type::Numeric) => Ok(cast(&converted, &self.to)?),
            (_, Type::Numeric) => held_as(&converted, &self.to)
                .map_err(|_| exec_datafusion_err!("numeric overflow: cast it to double")),
            _ => held_as(&converted, &self.to),
        }
    }
}

impl ScalarUDFImpl for Cast {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.to.clone())
    }

    fn return_field_from_args(&self, _: ReturnFieldArgs) -> Result<FieldRef> {
        let field = Field::new(&self.name, self.to.clone(), true);
        Ok(self.role.into_iter().fold(field, |it, role| role.given_to(it)).into())
    }

    fn simplify(
        &self,
        mut operand: Vec<Expr>,
        context: &SimplifyContext,
    ) -> Result<ExprSimplifyResult> {
        Ok(match context.get_data_type(&operand[0])? == self.to {
            true => ExprSimplifyResult::Simplified(operand.swap_remove(0)),
            false => ExprSimplifyResult::Original(operand),
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(self.convert(call.args[0].to_array(call.number_rows)?)?.into())
    }
}
