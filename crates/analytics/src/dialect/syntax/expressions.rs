//! Turns each kind of expression into a call, for the binder. Any other kind is refused.

use super::{Lowering, refusal};
use crate::dialect::binder::{ARGUMENTS, COLUMN_OR_ITEM, TOTAL};
use crate::dialect::types::Type;
use crate::dialect::{overloads, totals};
use datafusion::sql::sqlparser::ast::*;
use tidewater_model::{Code, Result};

/// The function that a row value in `count` is written as.
const ROW: &str = "ROW";
/// The function that each side of a comparison with `COLLATE "C"` is written as.
const BY_BYTES: &str = "COLLATE C";

pub fn call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let (left, op) =
        (function_call(ARGUMENTS, arguments).into(), BinaryOperator::Custom(name.into()));
    Expr::BinaryOp { left, op, right: Expr::value(Value::Null).into() }
}

/// That of a [`call`] of this name.
pub fn first_argument<'a>(expr: &'a Expr, name: &str) -> Option<&'a Expr> {
    if let Expr::BinaryOp { left, op: BinaryOperator::Custom(called), .. } = expr
        && called == name
        && let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = &**left
        && let FunctionArg::Unnamed(FunctionArgExpr::Expr(first)) = list.args.first()?
    {
        return Some(first);
    }
    None
}

pub fn function_call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let args =
        arguments.into_iter().map(|it| FunctionArg::Unnamed(FunctionArgExpr::Expr(it))).collect();
    Expr::Function(Function {
        name: vec![Ident::with_quote('"', name)].into(),
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args,
            clauses: Vec::new(),
        }),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

pub fn condition(expr: &mut Expr) {
    *expr = call("CONDITION", [std::mem::replace(expr, Expr::value(Value::Null))]);
}

fn text(text: impl Into<String>) -> Expr {
    Expr::value(Value::SingleQuotedString(text.into()))
}

pub fn number(n: impl ToString) -> Expr {
    Expr::value(Value::Number(n.to_string(), false))
}

fn not_if(negated: bool, expr: Expr) -> Expr {
    if negated { call("NOT", [expr]) } else { expr }
}

fn like(operator: &str, value: Expr, pattern: Expr, escape: Option<ValueWithSpan>) -> Expr {
    call(
        operator,
        [value, escape.into_iter().fold(pattern, |it, by| call("ESCAPE", [it, Expr::Value(by)]))],
    )
}

fn in_c_collation(expr: &Expr) -> Option<&Expr> {
    let Expr::Collate { expr, collation } = expr else { return None };
    (collation.to_string() == "\"c\"").then_some(expr)
}

impl Lowering<'_> {
    /// What must be done before an expression's parts are lowered.
    pub(super) fn prepare(&mut self, expr: &mut Expr) -> Result<()> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        match expr {
            Expr::Rollup(keys) if keys.iter().any(|it| it.len() > 1) => {
                self.accept("ROLLUP")?;
                *expr = Expr::GroupingSets(
                    (0..=keys.len()).map(|count| keys[..count].concat()).collect(),
                );
            }
            Expr::Function(function) => {
                if let FunctionArguments::List(list) = &mut function.args
                    && function.name.to_string() == "count"
                    && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(row))] = &mut list.args[..]
                    && let Expr::Tuple(values) = row
                {
                    *row = function_call(ROW, std::mem::take(values));
                }
                // An exact count is within any bound on the error.
                if let FunctionArguments::List(list) = &mut function.args
                    && function.name.to_string() == "approx_distinct"
                {
                    self.accept("approx_distinct")?;
                    list.duplicate_treatment = Some(DuplicateTreatment::Distinct);
                    function.name = vec![Ident::new("count")].into();
                }
                self.frames.push(match &mut function.over {
                    Some(WindowType::WindowSpec(window)) => window.window_frame.take(),
                    _ => None,
                });
            }
            Expr::UnaryOp { op: UnaryOperator::Minus, expr: operand } => {
                if let Expr::Value(ValueWithSpan { value: Value::Number(digits, _), .. }) =
                    &**operand
                {
                    *expr = number(format!("-{digits}"));
                }
            }
            Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
                if in_c_collation(left).or(in_c_collation(right)).is_some() =>
            {
                for side in [left, right] {
                    let value = in_c_collation(side).unwrap_or(side).clone();
                    **side = function_call(BY_BYTES, [value]);
                }
            }
            Expr::AnyOp { left, compare_op: op @ BinaryOperator::Eq, right, .. }
            | Expr::AllOp { left, compare_op: op @ BinaryOperator::NotEq, right } => {
                if let Expr::Array(array) = &**right
                    && !array.elem.is_empty()
                {
                    let negated = *op == BinaryOperator::NotEq;
                    *expr = Expr::InList { expr: left.clone(), list: array.elem.clone(), negated };
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn lower_expr(&mut self, expr: Expr) -> Result<Expr> {
        Ok(match expr {
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Nested(_) => expr,
            Expr::Value(value) => self.literal(value)?,
            Expr::BinaryOp { left, op, right } => binary(*left, op, *right)?,
            Expr::UnaryOp { op, expr } => {
                use UnaryOperator::{BitwiseNot, Minus, Not, Plus};
                if !matches!(op, Plus | Minus | Not | BitwiseNot) {
                    return Err(refusal(&format!("the operator {op}")));
                }
                call(&op.to_string(), [*expr])
            }
            Expr::IsNull(it) | Expr::IsUnknown(it) => call("IS NULL", [*it]),
            Expr::IsNotNull(it) | Expr::IsNotUnknown(it) => not_if(true, call("IS NULL", [*it])),
            Expr::IsTrue(it) => call("IS TRUE", [*it]),
            Expr::IsNotTrue(it) => not_if(true, call("IS TRUE", [*it])),
            Expr::IsFalse(it) => call("IS FALSE", [*it]),
            Expr::IsNotFalse(it) => not_if(true, call("IS FALSE", [*it])),
            Expr::IsDistinctFrom(a, b) => call("IS DISTINCT FROM", [*a, *b]),
            Expr::IsNotDistinctFrom(a, b) => call("IS NOT DISTINCT FROM", [*a, *b]),
            Expr::InList { expr, list, negated } => {
                not_if(negated, call("IN", [*expr].into_iter().chain(list)))
            }
            Expr::Between { expr, negated, low, high } => {
                not_if(negated, call("BETWEEN", [*expr, *low, *high]))
            }
            Expr::Like { negated, any: false, expr, pattern, escape_char } => {
                not_if(negated, like("~~", *expr, *pattern, escape_char))
            }
            Expr::ILike { negated, any: false, expr, pattern, escape_char } => {
                not_if(negated, like("~~*", *expr, *pattern, escape_char))
            }
            Expr::SimilarTo { negated, expr, pattern, escape_char } => {
                let pattern =
                    call("SIMILAR", [*pattern, escape_char.map_or(text("\\"), Expr::Value)]);
                not_if(negated, call("~", [*expr, pattern]))
            }
            Expr::Case { .. } => case(expr),
            Expr::Function(function) => self.function(function)?,
            Expr::Cast { kind, expr, data_type, array: false, format: None } => self.cast(
                *expr,
                &data_type,
                matches!(kind, CastKind::TryCast | CastKind::SafeCast),
            )?,
            Expr::TypedString(TypedString { data_type, value, uses_odbc_syntax: _ }) => {
                self.cast(Expr::Value(value), &data_type, false)?
            }
            Expr::Interval(interval) => self.cast(
                interval_text(interval)?,
                &DataType::Interval { fields: None, precision: None },
                false,
            )?,
            Expr::AtTimeZone { timestamp, time_zone } => call("timezone", [*time_zone, *timestamp]),
            Expr::Extract { field, syntax: _, expr } => {
                call("EXTRACT", [text(field.to_string().replace('\'', "")), *expr])
            }
            Expr::Ceil { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                call("ceil", [*expr])
            }
            Expr::Floor {
                expr,
                field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime),
            } => call("floor", [*expr]),
            Expr::Position { expr, r#in } => call("strpos", [*r#in, *expr]),
            Expr::Substring { expr, substring_from, substring_for, special: _, shorthand } => {
                let from = substring_from.map_or(number(1), |it| *it);
                let name =
                    if shorthand || substring_for.is_some() { "substr" } else { "substring" };
                call(name, [*expr, from].into_iter().chain(substring_for.map(|it| *it)))
            }
            Expr::Trim { trim_where, trim_what, expr, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim",
                    Some(TrimWhereField::Trailing) => "rtrim",
                    Some(TrimWhereField::Both) | None => "btrim",
                };
                call(
                    name,
                    [*expr]
                        .into_iter()
                        .chain(trim_what.map(|it| *it))
                        .chain(trim_characters.into_iter().flatten()),
                )
            }
            Expr::Overlay { expr, overlay_what, overlay_from, overlay_for } => call(
                "OVERLAY",
                [expr, overlay_what, overlay_from].into_iter().chain(overlay_for).map(|it| *it),
            ),
            Expr::Array(array) => call("ARRAY", array.elem),
            Expr::CompoundFieldAccess { root, access_chain } => subscript(*root, access_chain)?,
            other => self.with_rows(other)?,
        })
    }

    /// The expressions that take a subquery, and the grouping sets.
    fn with_rows(&self, expr: Expr) -> Result<Expr> {
        let name = match &expr {
            Expr::Subquery(_) | Expr::InSubquery { .. } => "a subquery",
            Expr::Exists { .. } => "EXISTS",
            Expr::AnyOp { .. } => "ANY",
            Expr::AllOp { .. } => "ALL",
            Expr::Rollup(_) => "ROLLUP",
            Expr::Cube(_) => "CUBE",
            Expr::GroupingSets(_) => "GROUPING SETS",
            Expr::Tuple(none) if none.is_empty() => {
                return Ok(Expr::GroupingSets(vec![Vec::new()]));
            }
            Expr::Tuple(_) => "a row value outside a comparison",
            Expr::Collate { .. } => "COLLATE",
            Expr::RLike { .. } => "REGEXP",
            Expr::Convert { .. } => "CONVERT",
            other => &other.to_string(),
        };
        self.accept(name)?;
        Ok(match expr {
            Expr::InSubquery { .. } => call("IN SUBQUERY", [expr]),
            Expr::AnyOp { ref right, .. } | Expr::AllOp { ref right, .. }
                if matches!(**right, Expr::Subquery(_)) =>
            {
                call("IN SUBQUERY", [expr])
            }
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
                call("= ANY", [*left, *right])
            }
            Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => {
                not_if(true, call("= ANY", [*left, *right]))
            }
            Expr::AnyOp { .. } | Expr::AllOp { .. } => {
                return Err(refusal("an array with other than = ANY or <> ALL"));
            }
            other => other,
        })
    }

    fn literal(&self, literal: ValueWithSpan) -> Result<Expr> {
        match &literal.value {
            Value::Number(digits, false) if digits.parse::<i64>().is_err() => {
                return Ok(call("NUMBER", [text(digits)]));
            }
            Value::Number(_, false)
            | Value::SingleQuotedString(_)
            | Value::Boolean(_)
            | Value::Null
            | Value::Placeholder(_) => {}
            Value::EscapedStringLiteral(_) => self.accept("escape string")?,
            Value::DollarQuotedString(_) => self.accept("dollar quotes")?,
            Value::HexStringLiteral(_) => self.accept("hexadecimal bytes")?,
            other => return Err(refusal(&format!("the literal {other}"))),
        }
        Ok(Expr::Value(literal))
    }

    fn cast(&self, value: Expr, to: &DataType, is_tried: bool) -> Result<Expr> {
        use DataType::*;
        let verb = if is_tried { "TRY_CAST" } else { "CAST" };
        self.accept(verb)?;
        let to_type = |value, of: Type, more: &[i64]| {
            call(verb, [value, text(of.to_string())].into_iter().chain(more.iter().map(number)))
        };
        let of = match to {
            Bool | Boolean => Type::Boolean,
            SmallInt(None) | Int2(None) | Int(None) | Integer(None) | Int4(None) | BigInt(None)
            | Int8(None) => Type::Bigint,
            Real
            | Float4
            | Float8
            | Float(ExactNumberInfo::None)
            | Double(ExactNumberInfo::None)
            | DoublePrecision => Type::Double,
            Numeric(digits) | Decimal(digits) => {
                let (precision, scale) = match *digits {
                    ExactNumberInfo::None => return Ok(to_type(value, Type::Numeric, &[0, 0])),
                    ExactNumberInfo::Precision(precision) => (precision, 0),
                    ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
                };
                if !(1..=1000).contains(&precision) || !(-1000..=1000).contains(&scale) {
                    return Err(refusal(&format!("the type {to}")));
                }
                return Ok(to_type(value, Type::Numeric, &[precision as i64, scale]));
            }
            Text | String(None) | Varchar(None) | CharacterVarying(None) => Type::Text,
            Varchar(Some(CharacterLength::IntegerLength { length, unit: None }))
            | CharacterVarying(Some(CharacterLength::IntegerLength { length, unit: None })) => {
                return Ok(call("left", [to_type(value, Type::Text, &[]), number(length)]));
            }
            Bytea | Blob(None) => Type::Blob,
            Date => Type::Date,
            Time(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::Time,
            Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
                Type::Timestamp
            }
            Timestamp(None | Some(6), _) => Type::Timestamptz,
            Interval { fields: None, precision: None } => Type::Interval,
            Timestamp(Some(digits @ 0..6), zone) => {
                let value = self.cast(value, &Timestamp(None, *zone), is_tried)?;
                return Ok(call("PRECISION", [value, number(digits)]));
            }
            JSON => Type::Json,
            JSONB => Type::Jsonb,
            Char(_) | Character(_) => return Err(refusal("the type char")),
            other => {
                return Err(refusal(&format!("the type {}", other.to_string().to_lowercase())));
            }
        };
        Ok(to_type(value, of, &[]))
    }

    fn function(&mut self, mut function: Function) -> Result<Expr> {
        let frame = self.frames.pop().flatten();
        let Function {
            name,
            uses_odbc_syntax,
            parameters,
            args,
            filter,
            null_treatment,
            over,
            within_group,
        } = &mut function;
        let parts: Vec<_> = name.0.iter().filter_map(|it| Some(&*it.as_ident()?.value)).collect();
        let written = parts.strip_prefix(&["pg_catalog"]).unwrap_or(&parts).join(".");
        let total = totals::names().find(|it| *it == written);
        let is_callable = written.starts_with(|it: char| it.is_ascii_lowercase())
            || [ROW, BY_BYTES].contains(&&*written);
        let is_scalar =
            written == COLUMN_OR_ITEM || (is_callable && !overloads::named(&written).is_empty());
        if total.is_none() && !is_scalar && written != "unnest" {
            return Err(refusal(&format!("{written}()")));
        }
        let mut none = FunctionArgumentList {
            duplicate_treatment: None,
            args: Vec::new(),
            clauses: Vec::new(),
        };
        let FunctionArgumentList { duplicate_treatment, args, clauses } = match args {
            FunctionArguments::List(list) => list,
            FunctionArguments::None => &mut none,
            FunctionArguments::Subquery(_) => {
                return Err(refusal("a subquery without its own brackets"));
            }
        };
        use FunctionArgumentClause::{IgnoreOrRespectNulls, OrderBy};
        let ignores_nulls = null_treatment.is_some()
            || clauses.iter().any(|it| matches!(it, IgnoreOrRespectNulls(_)));
        let picks = ["lag", "lead", "first_value", "last_value", "nth_value"].contains(&&*written);
        let present = [
            ("FILTER", filter.is_some()),
            ("OVER", over.is_some()),
            ("WITHIN GROUP", !within_group.is_empty()),
            ("IGNORE NULLS", ignores_nulls),
            ("DISTINCT in a call", *duplicate_treatment == Some(DuplicateTreatment::Distinct)),
            ("ORDER BY in a call", clauses.iter().any(|it| matches!(it, OrderBy(_)))),
            (
                "this clause in a call",
                *uses_odbc_syntax
                    || *parameters != FunctionArguments::None
                    || !clauses.iter().all(|it| matches!(it, OrderBy(_) | IgnoreOrRespectNulls(_))),
            ),
        ];
        self.accept_present(present)?;
        let is_window_only = picks
            || ["row_number", "rank", "dense_rank", "ntile", "percent_rank", "cume_dist"]
                .contains(&&*written);
        let misfits = |name: &str| match name {
            "IGNORE NULLS" => !picks,
            // It gives the least value, whatever the order.
            "ORDER BY in a call" if written == "any_value" => true,
            "FILTER" | "DISTINCT in a call" => {
                total.is_none() || (is_window_only && over.is_some())
            }
            _ => total.is_none(),
        };
        if let Some((clause, _)) = present.iter().find(|it| it.1 && misfits(it.0)) {
            return Err(Code::BadRequest
                .error(format!("{written}() takes no {}", clause.trim_end_matches(" in a call"))));
        }
        let takes_star =
            written == "count" && *duplicate_treatment != Some(DuplicateTreatment::Distinct);
        let arguments = args.iter().map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(expr.clone()),
            FunctionArg::Unnamed(FunctionArgExpr::Wildcard) if takes_star => Ok(number(1)),
            other => Err(refusal(&format!("the argument {other}"))),
        });
        let mut arguments = arguments.collect::<Result<Vec<_>>>()?;
        // PostgreSQL's takes only seconds, so a quoted number is no date.
        if let ("to_timestamp", [only @ Expr::Value(_)]) = (&*written, &mut arguments[..])
            && only
                .to_string()
                .strip_prefix('\'')
                .is_some_and(|it| it.trim_end_matches('\'').trim().parse::<f64>().is_ok())
        {
            *only = self.cast(only.clone(), &DataType::DoublePrecision, false)?;
        }
        if is_scalar {
            return Ok(call(&written, arguments));
        }
        let Some(total) = total else {
            return self.accept("unnest").map(|()| Expr::Function(function));
        };
        self.uses.note(total);
        *name = vec![Ident::new(totals::planned_as(total))].into();
        filter.iter_mut().for_each(|it| condition(it));
        if let Some(WindowType::WindowSpec(window)) = over {
            self.accept_present([("PARTITION BY", !window.partition_by.is_empty())])?;
            frame.iter().try_for_each(|it| self.accept(&it.units.to_string()))?;
            window.window_frame = frame;
        }
        Ok(call(TOTAL, [Expr::Function(function)]))
    }
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Result<Expr> {
    let sign = op.to_string();
    let (negated, name) = sign.strip_prefix('!').map_or((false, &*sign), |rest| (true, rest));
    if matches!(op, BinaryOperator::Custom(_)) || overloads::named(name).is_empty() || name == "DIV"
    {
        return Err(refusal(&format!("the operator {op}")));
    }
    // DataFusion plans a long chain of these without recursion.
    Ok(if negated {
        not_if(true, call(name, [left, right]))
    } else {
        Expr::BinaryOp { left: left.into(), op, right: right.into() }
    })
}

fn case(mut expr: Expr) -> Expr {
    if let Expr::Case { operand: None, conditions, .. } = &mut expr {
        conditions.iter_mut().for_each(|it| condition(&mut it.condition));
    }
    call("CASE", [expr])
}

fn interval_text(interval: Interval) -> Result<Expr> {
    let Interval {
        value,
        leading_field,
        leading_precision: None,
        last_field: None,
        fractional_seconds_precision: None,
    } = interval
    else {
        return Err(refusal("an interval with a precision or TO"));
    };
    let Expr::Value(ValueWithSpan {
        value: Value::SingleQuotedString(written) | Value::Number(written, _),
        ..
    }) = *value
    else {
        return Err(refusal("INTERVAL before an expression"));
    };
    match leading_field {
        None => Ok(text(written)),
        Some(unit) if written.parse::<i64>().is_ok() => Ok(text(format!("{written} {unit}"))),
        Some(_) => Err(refusal("a unit after an interval that isn't a whole number")),
    }
}

fn subscript(root: Expr, mut chain: Vec<AccessExpr>) -> Result<Expr> {
    let name = |access: &AccessExpr| match access {
        AccessExpr::Dot(Expr::Identifier(name)) => Some(name.clone()),
        _ => None,
    };
    let last = chain.pop();
    match (root, last, chain.iter().map(name).collect::<Option<Vec<_>>>()) {
        (root, Some(AccessExpr::Subscript(Subscript::Index { index })), _) if chain.is_empty() => {
            Ok(call("SUBSCRIPT", [root, index]))
        }
        (
            Expr::Identifier(first),
            Some(AccessExpr::Subscript(Subscript::Index { index })),
            Some(rest),
        ) => Ok(call("SUBSCRIPT", [Expr::CompoundIdentifier([vec![first], rest].concat()), index])),
        _ => Err(refusal("a slice or a field")),
    }
}
