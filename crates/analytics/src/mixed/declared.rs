//! What a column's definition says about comparing it, followed up a plan wherever its values pass
//! unchanged.

use super::functions::Function;
use super::{Collation, Conversion, Spelling, is_mixed};
use crate::declared::{DeclaredColumn, DeclaredType};
use crate::dialect::{self, written_cast};
use crate::rewrite::columns_of;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{Aggregate, Distinct, Expr, ExprSchemable, LogicalPlan, Window};
use std::cell::Cell;
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;
use tidewater_schema::sql::affinity::Affinity;

/// The functions that give a value of their first argument's, untouched.
pub const PASSING: [&str; 9] =
    ["min", "max", "any_value", "nullif", "lag", "lead", "first_value", "last_value", "nth_value"];

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Declared {
    /// Whether its values are those of one of the app's columns.
    pub is_stored: bool,
    pub collation: Option<Collation>,
    /// An expression has none, which is not the same as a column without a type.
    pub affinity: Option<Affinity>,
    /// What a retyped column's type would have done to its values, had they been written under it.
    pub unconverted: Option<Conversion>,
    /// Whether it has such values among others that must not be converted. It can't be compared.
    pub is_blurred: bool,
    /// Whether it may give a parameter that could be a number or text. It can't be compared either.
    pub is_undetermined: bool,
    /// Whether it may give numbers, and text, if its type has hidden that.
    pub gives: Option<(bool, bool)>,
    /// Whether it gives only text that no column would take for a number, such as `'none'`.
    pub is_word: bool,
    /// The type of a column that is declared for times, but that gives them as they were written.
    pub time: Option<DeclaredType>,
    /// The type that its values should have, if they come as they were written.
    pub lacks: Option<DeclaredColumn>,
}

/// All that one node of a plan can refer to.
#[derive(Clone, Default)]
pub struct Scope<'a> {
    pub columns: HashMap<Column, Declared>,
    pub schema: Option<DFSchema>,
    /// Each with its first column.
    pub subqueries: Vec<(Arc<LogicalPlan>, Declared)>,
    /// The columns of the recursive query that is being made, under its name.
    pub recursive: Option<(String, Vec<Declared>)>,
    pub outer: Option<&'a Scope<'a>>,
    /// Set once a value that [`Declared::is_blurred`] is compared.
    pub compares_blurred: Rc<Cell<bool>>,
    /// The same for [`Declared::is_undetermined`].
    pub compares_undetermined: Rc<Cell<bool>>,
    /// Set once a [`Declared::time`] is compared as text.
    pub compares_time_as_text: Rc<Cell<bool>>,
    /// Set once an operation needs a type that a column [lacks](Declared::lacks).
    pub needs_type: Rc<Cell<Option<DeclaredType>>>,
}

impl Scope<'_> {
    pub fn of(&self, expr: &Expr) -> Declared {
        match expr {
            Expr::Column(column) => self.columns.get(column).copied().unwrap_or_default(),
            Expr::OuterReferenceColumn(_, column) => {
                let found = self.around().find_map(|scope| scope.columns.get(column));
                found.copied().unwrap_or_default()
            }
            Expr::Alias(alias) => self.of(&alias.expr),
            Expr::Literal(value, mark) => {
                let is_word = |text: &str| !text.contains(|it: char| it.is_ascii_digit());
                Declared {
                    is_word: value.try_as_str().flatten().is_some_and(is_word),
                    is_undetermined: Spelling::in_mark(mark.as_ref()).is_some(),
                    ..Declared::default()
                }
            }
            _ if let Some((operand, to)) = written_cast(expr) => match to {
                _ if to.is_string() => Declared {
                    affinity: Some(Affinity::Text),
                    unconverted: None,
                    is_blurred: false,
                    is_undetermined: false,
                    time: None,
                    lacks: None,
                    ..self.of(operand)
                },
                _ => Declared {
                    affinity: to.is_numeric().then_some(Affinity::Numeric),
                    ..Declared::default()
                },
            },
            _ if let Some(operand) = implicitly_cast(expr) => self.of(operand),
            // A column that has held no value is one of integers, beside integers.
            _ if let Some((operand, DataType::Int64)) = dialect::implicit_cast(expr) => {
                Declared { is_stored: self.of(operand).is_stored, ..Declared::default() }
            }
            Expr::ScalarSubquery(rows) => {
                Declared { collation: None, ..self.of_rows(&rows.subquery) }
            }
            Expr::AggregateFunction(call) => self.of_call(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => self.of_call(call.fun.name(), &call.params.args),
            Expr::ScalarFunction(call) if !picks_an_argument(call.name()) => {
                self.of_call(call.name(), &call.args)
            }
            Expr::ScalarFunction(_) | Expr::Case(_) => self.of_any(&branches(expr)),
            _ => Declared::default(),
        }
    }

    fn of_call(&self, function: &str, arguments: &[Expr]) -> Declared {
        match (function, arguments) {
            ("lag" | "lead", [value, _, default]) => self.of_any(&[value, default]),
            (name, [value, ..]) if PASSING.contains(&name) => self.of_any(&[value]),
            _ => Declared::default(),
        }
    }

    /// One of several values is still a retyped column's, unless converting would change another.
    fn of_any(&self, values: &[&Expr]) -> Declared {
        let all: Vec<_> = values.iter().map(|value| self.of(value)).collect();
        let is_safe = |by: &Conversion| {
            values.iter().zip(&all).all(|(value, it)| match value.as_literal() {
                Some(constant) if *by == Conversion::ToText => !constant.data_type().is_numeric(),
                Some(constant) => !constant.data_type().is_string() || it.is_word,
                None => match it.unconverted.or(it.affinity.and_then(Conversion::of)) {
                    Some(own) => own == *by,
                    None => !self.may_be_changed(value, *by),
                },
            })
        };
        let unconverted = all.iter().find_map(|it| it.unconverted);
        Declared {
            is_stored: all.iter().any(|it| it.is_stored),
            unconverted: unconverted.filter(is_safe),
            is_blurred: all.iter().any(|it| it.is_blurred)
                || unconverted.is_some_and(|by| !is_safe(&by)),
            is_undetermined: all.iter().any(|it| it.is_undetermined),
            time: all.iter().find_map(|it| it.time),
            lacks: all.iter().find_map(|it| it.lacks),
            ..Declared::default()
        }
    }

    /// Whether an expression's type has values that the conversion changes.
    fn may_be_changed(&self, value: &Expr, by: Conversion) -> bool {
        let data_type = self.schema.as_ref().and_then(|of| value.get_type(of).ok());
        let (numbers, text) = data_type.as_ref().map_or((true, true), kinds_of);
        if by == Conversion::ToText { numbers } else { text }
    }

    pub fn of_rows(&self, subquery: &Arc<LogicalPlan>) -> Declared {
        self.subqueries.iter().find(|it| it.0 == *subquery).map(|it| it.1).unwrap_or_default()
    }

    pub fn of_recursive(&self, name: &str) -> Option<Vec<Declared>> {
        let mut queries = self.around().filter_map(|scope| scope.recursive.as_ref());
        queries.find(|it| it.0 == name).map(|it| it.1.clone())
    }

    fn around(&self) -> impl Iterator<Item = &Scope<'_>> {
        std::iter::successors(self.outer, |scope| scope.outer)
    }

    /// One for each column that a node other than a scan puts out, given those of its inputs.
    pub fn through(&self, plan: &LogicalPlan, inputs: &[Vec<Declared>]) -> Vec<Declared> {
        let each = |exprs: &[Expr]| exprs.iter().map(|expr| self.of(expr)).collect::<Vec<_>>();
        let mut by_name = each(&columns_of(plan));
        match plan {
            LogicalPlan::Projection(it) => {
                let of = |expr: &Expr| {
                    let (declared, value) = (self.of(expr), expr.clone().unalias());
                    let was = implicitly_cast(&value)
                        .and_then(|was| was.get_type(it.input.schema()).ok());
                    Declared { gives: declared.gives.or(was.as_ref().map(kinds_of)), ..declared }
                };
                it.expr.iter().map(of).collect()
            }
            LogicalPlan::Distinct(Distinct::On(it)) => each(&it.select_expr),
            LogicalPlan::Aggregate(Aggregate { aggr_expr: calls, .. })
            | LogicalPlan::Window(Window { window_expr: calls, .. }) => {
                by_name.splice(by_name.len() - calls.len().., each(calls));
                by_name
            }
            LogicalPlan::SubqueryAlias(_) => inputs[0].clone(),
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
                let arms = plan.inputs().into_iter().map(LogicalPlan::schema).zip(inputs);
                let column = |place| {
                    let arms =
                        arms.clone().map(|(of, all)| (of.field(place).data_type(), all[place]));
                    united(&arms.collect::<Vec<_>>())
                };
                (0..by_name.len()).map(column).collect()
            }
            _ => by_name,
        }
    }
}

/// As in SQLite, a type is lost if one arm may give text and another numbers.
fn united(arms: &[(&DataType, Declared)]) -> Declared {
    let may_give = |kind: Conversion, (data_type, arm): &(&DataType, Declared)| match (
        arm.unconverted,
        arm.affinity,
    ) {
        (Some(own), _) => own == kind,
        (None, Some(affinity)) => Conversion::of(affinity).is_none_or(|own| own == kind),
        _ if kind == Conversion::ToText => arm.gives.unwrap_or(kinds_of(data_type)).1,
        _ => arm.gives.unwrap_or(kinds_of(data_type)).0,
    };
    let texts = || arms.iter().filter(|arm| may_give(Conversion::ToText, arm));
    let is_lost =
        arms.iter().any(|arm| may_give(Conversion::ToNumber, arm)) && texts().next().is_some();
    // A retyped column's own values are still converted, if that changes no other arm's.
    let converts = !is_lost || texts().all(|arm| arm.1.is_word);
    let affinity = arms.iter().find_map(|arm| arm.1.affinity);
    Declared {
        is_stored: arms.iter().any(|arm| arm.1.is_stored),
        collation: arms[0].1.collation,
        affinity: affinity.map(|it| if is_lost { Affinity::None } else { it }),
        unconverted: arms.iter().find_map(|arm| arm.1.unconverted).filter(|_| converts),
        is_blurred: arms
            .iter()
            .any(|arm| arm.1.is_blurred || (arm.1.unconverted.is_some() && !converts)),
        is_undetermined: arms.iter().any(|arm| arm.1.is_undetermined),
        is_word: arms.iter().all(|arm| arm.1.is_word),
        gives: None,
        time: arms.iter().find_map(|arm| arm.1.time),
        lacks: arms.iter().find_map(|arm| arm.1.lacks),
    }
}

fn kinds_of(data_type: &DataType) -> (bool, bool) {
    let is_mixed = is_mixed(data_type);
    (data_type.is_numeric() || is_mixed, data_type.is_string() || is_mixed)
}

pub fn column_in(expr: &Expr) -> Option<&Column> {
    match expr {
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => Some(column),
        Expr::Alias(alias) => column_in(&alias.expr),
        _ => column_in(written_cast(expr).filter(|it| it.1.is_string())?.0),
    }
}

/// The expressions whose value an expression may pass on.
pub fn branches(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Alias(alias) => branches(&alias.expr),
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr);
            results.flat_map(|result| branches(result)).collect()
        }
        Expr::ScalarFunction(call) if picks_an_argument(call.name()) => {
            call.args.iter().flat_map(branches).collect()
        }
        other => implicitly_cast(other).map_or_else(|| vec![other], branches),
    }
}

/// The value that was given another type only to stand beside others.
pub fn implicitly_cast(expr: &Expr) -> Option<&Expr> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == Function::ToMixed.name() => call.args.first(),
        other => {
            let (operand, to) = dialect::implicit_cast(other)?;
            ((to.is_string() || to.is_floating() || to.is_decimal()) && !is_quoted(operand))
                .then_some(operand)
        }
    }
}

/// The quoted literal that was read as a number, to stand beside numbers.
pub fn quoted_number(expr: &Expr) -> Option<&Expr> {
    dialect::implicit_cast(expr).filter(|it| it.1.is_numeric() && is_quoted(it.0)).map(|it| it.0)
}

fn is_quoted(expr: &Expr) -> bool {
    expr.as_literal().is_some_and(|it| it.data_type().is_string())
}

pub fn picks_an_argument(function: &str) -> bool {
    function == "coalesce"
}
