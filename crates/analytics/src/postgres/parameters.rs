//! How a statement uses its parameters, and the types that its own words give them.

use super::reading::ClientStatement;
use super::values::item_type;
use crate::walk;
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, SelectItem, Visitor, VisitorMut,
};
use pgwire::api::Type;
use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

#[derive(Debug, Default)]
pub struct Placeholders {
    pub count: usize,
    /// How often each place is used.
    uses: HashMap<usize, usize>,
    /// The places of those in `ANY(…)` or `ALL(…)`.
    arrays: Vec<usize>,
    /// The places of those that a function takes only as constants, and not as NULL.
    constants: Vec<usize>,
    /// The places of those that are cast, to any type.
    pub cast: Vec<usize>,
    /// The types that a cast, a function or a `LIMIT` gives to them. The first one counts.
    written: HashMap<usize, Type>,
}

pub fn place_of(expr: &Expr) -> Option<usize> {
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
    use ast::{DataType::*, ExactNumberInfo, TimezoneInfo};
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
            Date => Type::DATE_ARRAY,
            Timestamp(None, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
                Type::TIMESTAMP_ARRAY
            }
            Timestamp(None, _) => Type::TIMESTAMPTZ_ARRAY,
            Numeric(ExactNumberInfo::None) | Decimal(ExactNumberInfo::None) => Type::NUMERIC_ARRAY,
            Custom(name, _) if name.to_string().ends_with("oid") => Type::OID_ARRAY,
            other => is_integer(other).then_some(Type::INT8_ARRAY)?,
        },
        other => is_integer(other).then_some(Type::INT8)?,
    };
    Some((place_of(expr)?, of))
}

/// The same for a date, a timestamp or an interval.
fn time_cast_of(expr: &Expr) -> Option<(usize, Type)> {
    use ast::{DataType::*, TimezoneInfo};
    let Expr::Cast { expr, data_type, .. } = expr else { return None };
    let of = match data_type {
        Date => Type::DATE,
        Timestamp(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Type::TIMESTAMP,
        Timestamp(..) => Type::TIMESTAMPTZ,
        Interval { .. } => Type::INTERVAL,
        _ => return None,
    };
    Some((place_of(expr)?, of))
}

fn exprs_in(arguments: &[FunctionArg]) -> impl Iterator<Item = &Expr> {
    arguments.iter().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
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

    fn pre_visit_table_factor(&mut self, table: &ast::TableFactor) -> ControlFlow<Infallible> {
        if let ast::TableFactor::Table { name, args: Some(arguments), .. } = table {
            self.note_call(name, &arguments.args);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Infallible> {
        self.count = self.count.max(place_of(expr).map_or(0, |place| place + 1));
        if let (Expr::Value(_), Some(place)) = (expr, place_of(expr)) {
            *self.uses.entry(place).or_default() += 1;
        }
        if let Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } = expr {
            self.arrays.extend(place_of(right));
        }
        if let Expr::Function(call) = expr
            && let ast::FunctionArguments::List(list) = &call.args
        {
            self.note_call(&call.name, &list.args);
        }
        // Unlike `substring`, `substr` takes no pattern.
        if let Expr::Substring { substring_from: Some(start), shorthand: true, .. } = expr
            && let Some(place) = place_of(start)
        {
            self.written.entry(place).or_insert(Type::INT8);
        }
        if let Expr::Cast { expr, .. } = expr {
            self.cast.extend(place_of(expr));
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
        let ControlFlow::Continue(()) = walk::visit(statement, &mut found);
        found
    }

    fn note_call(&mut self, name: &ast::ObjectName, arguments: &[FunctionArg]) {
        let is_number = |expr: &Expr| expr.to_string().parse::<i64>().is_ok();
        let name = name.to_string();
        // No plan shows these: a series needs its values, and `to_timestamp` takes text too.
        let typed = exprs_in(arguments).filter_map(|argument| match &*name {
            "generate_series" | "range" => time_cast_of(argument),
            "to_timestamp" if arguments.len() == 1 => Some((place_of(argument)?, Type::FLOAT8)),
            _ => None,
        });
        for (place, of) in typed {
            self.written.entry(place).or_insert(of);
        }
        let (constants, of) = match &*name {
            "ntile" => (0..1, Type::INT8),
            "lag" | "lead" | "nth_value" => (1..2, Type::INT8),
            "string_agg" => (1..2, Type::TEXT),
            // A series of times needs a step.
            "generate_series" | "range"
                if arguments.len() < 3 || exprs_in(arguments).any(is_number) =>
            {
                (0..3, Type::INT8)
            }
            _ => return,
        };
        for expr in exprs_in(arguments).take(constants.end).skip(constants.start) {
            if let Some(place) = place_of(expr).or(cast_of(expr).map(|it| it.0)) {
                self.constants.push(place);
                self.written.entry(place).or_insert(of.clone());
            }
        }
    }

    /// The statement with an example for each parameter that must be a constant.
    pub fn with_constants(&self, mut statement: ClientStatement) -> ClientStatement {
        if let Ok(exact) = &mut statement.exact {
            let _: ControlFlow<()> = walk::visit_expressions_mut(&mut exact.ast, |expr| {
                if let Some(example) = place_of(expr).and_then(|place| self.constant_at(place)) {
                    *expr = Expr::value(match example {
                        ScalarValue::Int64(_) => ast::Value::Number(example.to_string(), false),
                        _ => ast::Value::SingleQuotedString(example.to_string()),
                    });
                }
                ControlFlow::Continue(())
            });
        }
        statement
    }

    pub fn constant_at(&self, place: usize) -> Option<ScalarValue> {
        let is_number = self.written_type(place) == Some(Type::INT8);
        self.constants.contains(&place).then(|| if is_number { 1i64.into() } else { "".into() })
    }

    /// Has each parameter bound before anything asks for its type.
    ///
    /// The dialect has no casts to arrays. That of a parameter is done to its value, as it is bound.
    pub fn bind_early(&self, statement: &mut ast::Statement) {
        let ControlFlow::Continue(()) = walk::visit_mut(statement, &mut SelectedAlone);
        let _: ControlFlow<()> = walk::visit_expressions_mut(statement, |expr| {
            if let Some((place, of)) = cast_of(expr)
                && (item_type(&of).is_some() || of == Type::NUMERIC_ARRAY)
                && self.written_type(place) == Some(of)
            {
                *expr = as_operand(place);
            }
            ControlFlow::Continue(())
        });
    }

    pub fn is_repeated(&self, place: usize) -> bool {
        self.uses.get(&place).is_some_and(|uses| *uses > 1)
    }

    pub fn written_type(&self, place: usize) -> Option<Type> {
        self.written.get(&place).cloned()
    }

    /// A parameter that nothing gave a type is read as a quoted literal in its place would be.
    pub fn default_type(&self, place: usize) -> Type {
        let quoted = if self.arrays.contains(&place) { Type::TEXT_ARRAY } else { Type::TEXT };
        self.written_type(place).unwrap_or(quoted)
    }
}

/// A plus changes nothing, but operands are bound at once, and anything else only in the end.
fn as_operand(place: usize) -> Expr {
    let value = Expr::value(ast::Value::Placeholder(format!("${}", place + 1)));
    Expr::UnaryOp { op: ast::UnaryOperator::Plus, expr: value.into() }
}

/// With no type, the column of `SELECT $1` would be cast to that of whatever it meets.
struct SelectedAlone;

impl VisitorMut for SelectedAlone {
    type Break = Infallible;

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Infallible> {
        for item in &mut select.projection {
            let (expr, alias) = match &*item {
                SelectItem::UnnamedExpr(expr) => (expr, None),
                SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias.clone())),
                _ => continue,
            };
            if let Some(place) = place_of(expr) {
                let alias = alias.unwrap_or_else(|| ast::Ident::with_quote('"', expr.to_string()));
                *item = SelectItem::ExprWithAlias { expr: as_operand(place), alias };
            }
        }
        ControlFlow::Continue(())
    }
}
