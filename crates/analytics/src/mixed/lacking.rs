//! Refuses an operation that would go wrong because a column [lacks](super::Declared::lacks) its type.
//!
//! At a snapshot from before cluster version 5, retyped columns and some columns of views reach operations
//! as they were written. Converting them there would change answers that have been given.

use super::declared::branches;
use super::is_mixed;
use super::operands::Operands;
use crate::declared::{DeclaredColumn, DeclaredType, FITS};
use crate::dialect::written_cast;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::Expr;
use tidewater_schema::TimeUnit;

/// The refusal for a column that lacks this type.
pub fn refuse<T>(lacked: DeclaredType) -> Result<T> {
    let (kind, remedy) = match lacked {
        _ if lacked.is_time() => (
            "times",
            "Cast it, as in c::timestamptz, or write to_timestamp(as_integer(c)) for seconds",
        ),
        DeclaredType::Boolean => ("booleans", "Cast it, as in c::boolean, or compare it with true"),
        _ => ("numbers", "Cast it, as in c::numeric(12,2), or pick a type with as_integer(c)"),
    };
    plan_err!(
        "this would take a column of {kind} as it was written, and so could answer wrongly. It lacks \
         its type here, because it is retyped or a view's and the snapshot is from before the update \
         to 0.5.1 was finalized, or because a view unites it with a formula or a word. {remedy}"
    )
}

impl Operands<'_> {
    /// Notes a lacking type if `is_wrong` says so of it and of the type that its values have.
    fn note(self, value: &Expr, is_wrong: impl Fn(DeclaredColumn, &DataType) -> bool) {
        for branch in branches(value) {
            if let Some(lacked) = self.scope.of(branch).lacks
                && is_wrong(lacked, &self.type_of(branch))
            {
                self.scope.needs_type.set(Some(lacked.declaration.of));
            }
        }
    }

    /// One moment has many spellings, which sort apart. Times among words are labels, and sort as such.
    pub fn note_sorted(self, value: &Expr) {
        self.note(value, |lacked, has| {
            lacked.is_retyped && lacked.declaration.of.is_time() && is_spelled(has)
        });
    }

    pub fn note_compared(self, values: &[&Expr]) {
        let is_word = |it: &&Expr| self.scope.of(it).is_word;
        let is_nothing = |it: &&Expr| is_word(it) || it.as_literal().is_some_and(|it| it.is_null());
        let are_numbers = values.iter().all(|it| self.type_of(it).is_numeric());
        let has_two = values.iter().filter(|it| !is_nothing(it)).count() > 1;
        for value in values {
            // The rule for times that are text has judged these.
            let is_judged = self.scope.of(value).time.is_some() && self.type_of(value).is_string();
            let converts =
                branches(value).into_iter().any(|it| self.scope.of(it).unconverted.is_some());
            self.note(value, |lacked, has| match lacked.declaration.of {
                of if of.is_time() => has_two && !are_numbers && !is_judged,
                DeclaredType::Boolean if values.iter().any(is_word) => is_spelled(has),
                of => {
                    of.is_number() && !(lacked.is_retyped && converts) && has_two && is_spelled(has)
                }
            });
        }
    }

    /// For any expression but a comparison.
    pub fn note_computed(self, expr: &Expr) {
        if let Some((value, DataType::Timestamp(..))) = written_cast(expr) {
            // A cast takes a number for seconds.
            return self.note(value, |DeclaredColumn { declaration, .. }, has| {
                has.is_numeric() && declaration.unit.is_some_and(|it| it != TimeUnit::Seconds)
            });
        }
        let (name, values) = match expr {
            Expr::BinaryExpr(it) => (it.op.to_string(), vec![&*it.left, &*it.right]),
            Expr::ScalarFunction(it) => (it.name().into(), it.args.iter().collect()),
            Expr::AggregateFunction(it) => (it.func.name().into(), it.params.args.iter().collect()),
            Expr::WindowFunction(it) => (it.fun.name().into(), it.params.args.iter().collect()),
            _ => return,
        };
        let name = name.split('(').next().unwrap_or_default();
        for value in &values {
            match name {
                "min" | "max" | "least" | "greatest" => self.note_sorted(value),
                FITS if values.len() == 1 => self.note(value, |lacked, has| {
                    lacked.declaration.of != DeclaredType::Text && is_spelled(has)
                }),
                "+" | "-" | "*" | "/" | "%" | "sum" | "avg" => {
                    let divides = name == "/" && self.type_of(expr).is_integer();
                    self.note(value, |lacked, has| match lacked.declaration.of {
                        _ if !lacked.is_retyped => false,
                        DeclaredType::Bigint => name == "/" && has.is_floating(),
                        DeclaredType::Numeric { .. } | DeclaredType::FreeNumeric => {
                            has.is_floating() || divides
                        }
                        _ => false,
                    })
                }
                _ => {}
            }
        }
    }
}

fn is_spelled(of: &DataType) -> bool {
    of.is_string() || is_mixed(of)
}
