//! Replaces the operands of a comparison with keys, where DataFusion would compare them otherwise
//! than a home: text under its column's collation, a retyped column as its declared type, text with
//! a number by affinity, an integer with a real exactly, and `1` with `1.0` in a mixed column.

use super::declared::{
    Scope, branches, column_in, implicitly_cast, picks_an_argument, quoted_number,
};
use super::functions::Function;
use super::{Conversion, is_mixed};
use crate::declared::DeclaredType;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::*;

/// Rounding an integer to a double can't change how it compares with a number below this.
const EXACT: u64 = 1 << 53;

/// Which affinities decide how the operands are converted.
#[derive(Clone, Copy)]
pub enum By {
    /// Both sides', as in `=`.
    Both,
    /// The left side's, as in `IN (…)`.
    First,
    /// As in `INTERSECT`.
    Neither,
}

#[derive(Clone, Copy)]
pub struct Operands<'a> {
    pub scope: &'a Scope<'a>,
    pub schema: &'a DFSchema,
}

impl Operands<'_> {
    pub fn compare(self, operands: Vec<&mut Expr>, by: By) {
        let values: Vec<_> = operands.iter().map(|operand| unkeyed(operand)).collect();
        self.note_compared(&values);
        if !matches!(by, By::Neither) {
            self.note_times(&values);
        }
        let Some(key) = self.key_to_compare(&values) else {
            return operands.into_iter().for_each(|operand| self.without_negative_zero(operand));
        };
        let affinity = |place: usize| self.scope.of(values[place]).affinity;
        let conversion = match by {
            By::Both | By::First if self.are_numbers_and_quoted(&values) => {
                Some(Conversion::ToNumber)
            }
            By::Both => Conversion::between(affinity(0), affinity(1)),
            By::First => Conversion::between(affinity(0), None),
            By::Neither => None,
        };
        for operand in operands {
            *operand = self.keyed(unkeyed(operand).clone(), conversion, key);
        }
    }

    /// Notes if the first value is compared with any other as text, though one of them is a time. The
    /// same moment has many spellings, which sort apart.
    pub fn note_times(self, values: &[&Expr]) {
        let is_text = |it: &Expr| self.type_of(it).is_string() || is_mixed(&self.type_of(it));
        let is_day = |it: &Expr| match it.as_literal().and_then(|it| it.try_as_str()?) {
            Some(text) => {
                text.len() == "2027-01-05".len() && text.parse::<jiff::civil::Date>().is_ok()
            }
            None => {
                self.scope.of(it).time == Some(DeclaredType::Date) && self.type_of(it).is_string()
            }
        };
        let is_no_time =
            |it: &Expr| self.scope.of(it).is_word || it.as_literal().is_some_and(|it| it.is_null());
        let is_unsound = |pair: [&Expr; 2]| {
            pair.iter().any(|it| self.scope.of(it).time.is_some())
                && pair.into_iter().any(is_text)
                && !pair.into_iter().any(is_no_time)
                && !pair.into_iter().all(is_day)
        };
        if values.iter().skip(1).any(|other| is_unsound([values[0], other])) {
            self.scope.compares_time_as_text.set(true);
        }
    }

    /// As in PostgreSQL, a quoted literal is read as a number beside what can only be one.
    fn are_numbers_and_quoted(self, values: &[&Expr]) -> bool {
        let is_number = |value: &&Expr| {
            self.scope.of(value).affinity.is_none()
                && self.type_of(value).is_numeric()
                && !self.is_unconverted(value)
        };
        let is_quoted = |value: &&Expr| {
            let text = value.as_literal().and_then(|it| it.try_as_str()?);
            text.is_some_and(|it| it.trim_ascii().parse().is_ok_and(f64::is_finite))
        };
        values.iter().any(is_number)
            && values.iter().any(is_quoted)
            && values.iter().all(|it| is_number(it) || it.as_literal().is_some())
    }

    /// DataFusion would cast the quoted number to an integer, and fail.
    fn are_integers_and_quoted_fractions(self, values: &[&Expr]) -> bool {
        let mut texts = values.iter().filter_map(|it| it.as_literal()?.try_as_str()?);
        texts.any(|it| it.trim_ascii().parse::<i64>().is_err())
            && values.iter().any(|it| self.type_of(it).is_integer())
            && self.are_numbers_and_quoted(values)
    }

    /// As in SQLite, the first operand that is a column picks the collation.
    pub fn key_to_compare(self, values: &[&Expr]) -> Option<Function> {
        let first_column = values.iter().find(|value| column_in(value).is_some());
        let has_quoted_fraction = self.are_integers_and_quoted_fractions(values);
        let values: Vec<_> = values.iter().flat_map(|value| branches(value)).collect();
        let types: Vec<_> = values.iter().map(|value| self.type_of(value)).collect();
        let is_wide = |of| values.iter().zip(&types).any(|(it, has)| *has == of && !is_small(it));
        let converts = values.iter().filter(|value| self.is_unconverted(value)).count() > 0
            || has_quoted_fraction
            || (types.iter().any(DataType::is_string)
                && types.iter().any(DataType::is_numeric)
                && values.iter().any(|value| self.scope.of(value).is_stored));
        // DataFusion reads text as a time when it is compared with one.
        let needs_keys = types.iter().any(has_key)
            || (converts && !types.iter().any(DataType::is_temporal))
            || (is_wide(DataType::Int64) && is_wide(DataType::Float64));
        match first_column.and_then(|column| self.scope.of(column).collation) {
            Some(by) if needs_keys || types.iter().all(|it| it.is_string() || it.is_null()) => {
                Some(Function::Folded(by))
            }
            _ => needs_keys.then_some(Function::ComparisonKey),
        }
    }

    /// What stands for the expression in sorting and grouping, if its own bytes won't do.
    pub fn sort_key(self, expr: &Expr) -> Option<Expr> {
        self.note_sorted(expr);
        let converts = self.is_unconverted(expr) || has_key(&self.type_of(expr));
        let key = self.scope.of(expr).collation.map(Function::Folded);
        let key = key.or(converts.then_some(Function::ComparisonKey));
        key.map(|key| self.keyed(expr.clone(), None, key))
    }

    /// Whether it may give a value of a retyped column that the column's type would have converted.
    /// It is asked of all that is compared, so it notes what can't be.
    pub fn is_unconverted(self, expr: &Expr) -> bool {
        let values: Vec<_> = branches(expr).into_iter().map(|it| self.scope.of(it)).collect();
        if values.iter().any(|it| it.is_blurred) {
            self.scope.compares_blurred.set(true);
        }
        if values.iter().any(|it| it.is_undetermined) {
            self.scope.compares_undetermined.set(true);
        }
        values.iter().any(|it| it.unconverted.is_some())
    }

    fn keyed(self, mut value: Expr, conversion: Option<Conversion>, key: Function) -> Expr {
        if let Some(operand) = implicitly_cast(&value).or(quoted_number(&value)) {
            return self.keyed(operand.clone(), conversion, key);
        }
        let parts: Vec<&mut Expr> = match &mut value {
            Expr::Alias(alias) => return self.keyed(*alias.expr.clone(), conversion, key),
            Expr::Case(case) => {
                let results = case.when_then_expr.iter_mut().map(|it| &mut it.1);
                results.chain(&mut case.else_expr).map(|result| &mut **result).collect()
            }
            Expr::ScalarFunction(call) if picks_an_argument(call.name()) => {
                call.args.iter_mut().collect()
            }
            _ => {
                let own = self.scope.of(&value).unconverted;
                let steps = own.into_iter().chain(conversion.filter(|by| Some(*by) != own));
                return key.call(steps.fold(value, |it, by| Function::Converted(by).call(it)));
            }
        };
        for part in parts {
            *part = self.keyed(std::mem::take(part), conversion, key);
        }
        value
    }

    /// Lists and joins look a real up by its bits, and sorts go by them.
    pub fn without_negative_zero(self, operand: &mut Expr) {
        if self.type_of(operand) == DataType::Float64 {
            *operand = std::mem::take(operand) + lit(0.0);
        }
    }

    pub fn type_of(self, expr: &Expr) -> DataType {
        expr.get_type(self.schema).unwrap_or(DataType::Null)
    }
}

/// Whether equal values of the type can differ in their bytes, as `1 day` and `24 hours` do.
fn has_key(data_type: &DataType) -> bool {
    is_mixed(data_type) || matches!(data_type, DataType::Interval(_))
}

/// What a comparison of a mixed column has already been given a key for.
pub fn unkeyed(operand: &Expr) -> &Expr {
    match operand {
        Expr::ScalarFunction(call) if call.name() == Function::ComparisonKey.name() => {
            &call.args[0]
        }
        other => other,
    }
}

fn is_small(operand: &Expr) -> bool {
    match operand.as_literal() {
        Some(ScalarValue::Int64(n)) => n.is_none_or(|n| n.unsigned_abs() < EXACT),
        Some(ScalarValue::Float64(x)) => x.is_none_or(|x| x.abs() < EXACT as f64),
        _ => false,
    }
}
