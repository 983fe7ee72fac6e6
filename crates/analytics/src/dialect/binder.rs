//! Gives each operation its meaning, once its operands have types.
//!
//! DataFusion shows a planner the typed operands of a binary operator, and of nothing else. So
//! [`super::syntax`] writes every other operation as `ARGUMENTS(…) <name> NULL`.

use super::overloads::{self, Body};
use super::types::{Role, Type};
use super::{LocalTimes, Uses, advice, casts, sets, syntax, tags, totals};
use crate::declared::Rules;
use crate::mixed::Spelling;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ParamValues, Result, ScalarValue, internal_err, plan_err};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::planner::*;
use datafusion::logical_expr::*;
use datafusion::sql::sqlparser::ast;
use std::sync::Arc;

const MAX_REPEATED_PARTS: usize = 300;

pub const ARGUMENTS: &str = "ARGUMENTS";
/// The operation that takes an aggregate or a window function, as DataFusion has planned it.
pub const TOTAL: &str = "TOTAL";
/// The operation that takes a name and an alias, and gives the alias if no column has the name.
pub const COLUMN_OR_ALIAS: &str = "COLUMN OR ALIAS";
/// The same, but an outer query's column doesn't count.
pub const OWN_COLUMN_OR_ALIAS: &str = "OWN COLUMN OR ALIAS";
/// The operation that takes columns and then an item's label, and gives the first that exists.
pub const COLUMN_OR_ITEM: &str = "COLUMN OR ITEM";
/// The operation that gives a subquery as it is, so that it can get one of the [`tags`].
pub const SUBQUERY: &str = "SUBQUERY";

pub fn arguments_function() -> ScalarUDF {
    #[derive(Debug, PartialEq, Eq, Hash)]
    struct Arguments(Signature);

    impl ScalarUDFImpl for Arguments {
        fn name(&self) -> &str {
            ARGUMENTS
        }

        fn signature(&self) -> &Signature {
            &self.0
        }

        fn return_type(&self, _: &[DataType]) -> Result<DataType> {
            internal_err!("a call was not bound")
        }

        fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
            internal_err!("a call was not bound")
        }
    }
    Arguments(Signature::variadic_any(Volatility::Immutable)).into()
}

#[derive(Debug)]
pub struct Binder {
    pub uses: Uses,
    /// Without them, each parameter is given the type that its place asks for.
    pub parameters: Option<ParamValues>,
    /// The roles that a recursive query's columns take from its first term. See [`super::roles_hold`].
    pub carried_roles: &'static [Role],
    /// Whether calls get [`tags`].
    pub tags_parts: bool,
    /// Those of the query's snapshot.
    pub rules: Rules,
    pub local_times: LocalTimes,
}

impl Binder {
    /// A session that plans with this binder, ahead of its other planners.
    pub fn added_to(self, session: SessionState) -> SessionState {
        let (binder, mut builder) = (Arc::new(self), SessionStateBuilder::from(session));
        builder.expr_planners().get_or_insert_default().insert(0, binder.clone());
        builder.with_relation_planners(vec![binder]).build()
    }
}

impl ExprPlanner for Binder {
    fn plan_binary_op(
        &self,
        RawBinaryExpr { op, left, right }: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let call = Call { binder: self, schema, name: "" };
        let bound = match (&op, left) {
            (ast::BinaryOperator::Custom(name), Expr::ScalarFunction(mut all)) => match &**name {
                TOTAL => totals::bind(&call, all.args.swap_remove(0))?,
                COLUMN_OR_ALIAS | OWN_COLUMN_OR_ALIAS => {
                    let is_column = match &all.args[0] {
                        Expr::Column(it) => schema.has_column_with_unqualified_name(&it.name),
                        Expr::OuterReferenceColumn(..) => name == COLUMN_OR_ALIAS,
                        _ => true,
                    };
                    all.args.swap_remove(usize::from(!is_column))
                }
                SUBQUERY => all.args.swap_remove(0),
                COLUMN_OR_ITEM => {
                    let exists = |column: &Expr| {
                        column.try_as_col().is_some_and(|it| match it.relation {
                            Some(_) => schema.has_column(it),
                            None => schema.has_column_with_unqualified_name(&it.name),
                        })
                    };
                    let place = all.args.iter().position(exists);
                    all.args.swap_remove(place.unwrap_or(all.args.len() - 1))
                }
                name => within_size(name, all.args, &call)?,
            },
            (ast::BinaryOperator::And | ast::BinaryOperator::Or, left) => {
                call.to(&op.to_string(), [left, right])?
            }
            (_, left) => within_size(&op.to_string(), vec![left, right], &call)?,
        };
        Ok(PlannerResult::Planned(if self.tags_parts { tags::with_tags(bound)? } else { bound }))
    }
}

/// Some calls repeat an argument, so each such call around another doubles the expression.
fn within_size(name: &str, arguments: Vec<Expr>, call: &Call) -> Result<Expr> {
    let size = |expr: &Expr| {
        let mut parts = 0;
        let _ = expr.apply(|part| {
            parts += usize::from(part.as_literal().is_none());
            Ok(TreeNodeRecursion::Continue)
        });
        parts
    };
    let before: usize = arguments.iter().map(size).sum();
    let bound = call.to(name, arguments)?;
    if before > MAX_REPEATED_PARTS && size(&bound) >= 2 * before && name != "IN" {
        return plan_err!("an argument of {name} is too long: compute it in a subquery");
    }
    Ok(bound)
}

impl RelationPlanner for Binder {
    fn plan_relation(
        &self,
        relation: ast::TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        match relation {
            ast::TableFactor::Derived { subquery, alias: Some(alias), .. }
                if alias.name.value == syntax::NAMED =>
            {
                syntax::plan_named(*subquery, alias, context)
            }
            other => sets::plan(self, other, context),
        }
    }
}

/// An expression with its type.
#[derive(Clone, Debug)]
pub struct Value {
    pub expr: Expr,
    pub of: Type,
    pub data_type: DataType,
    /// If it is a parameter with no type, that spells a number.
    pub spelling: Option<Spelling>,
    /// That of the column which it is, or whose value it passes on.
    pub role: Option<Role>,
}

impl Value {
    /// Its text, if it is a quoted literal.
    pub fn text(&self) -> Option<&str> {
        self.expr.as_literal()?.try_as_str()?
    }

    /// Whether it is a column that has held no value, and so may as well be one of numbers.
    pub fn is_vacant(&self) -> bool {
        self.role == Some(Role::Vacant)
    }

    /// Whether one that is picked from these is vacant too.
    pub fn are_vacant(values: &[Self]) -> bool {
        let is_null =
            |it: &Self| it.data_type.is_null() && !matches!(it.expr, Expr::Placeholder(_));
        values.iter().any(Self::is_vacant) && values.iter().all(|it| it.is_vacant() || is_null(it))
    }

    /// Its expression, which still shows its spelling.
    pub fn marked(self) -> Expr {
        match (self.expr, self.spelling) {
            (Expr::Literal(value, _), Some(spelling)) => {
                Expr::Literal(value, Some(spelling.mark()))
            }
            (expr, _) => expr,
        }
    }
}

/// Where a call stands, and the name that it was made by.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub binder: &'a Binder,
    pub schema: &'a DFSchema,
    pub name: &'static str,
}

impl Call<'_> {
    /// Binds a call of a function or an operator.
    pub fn to(&self, name: &str, arguments: impl IntoIterator<Item = Expr>) -> Result<Expr> {
        let arguments = self.values(arguments)?;
        let fitting =
            overloads::named(name).iter().filter_map(|it| Some((it.cost(&arguments)?, it)));
        // Between equal costs, PostgreSQL takes the one that converts the fewest typed arguments.
        let conversions = |overload: &overloads::Overload| {
            let pairs = arguments.iter().zip(overload.parameters());
            pairs.filter(|(it, to)| it.of != Type::Unknown && it.of.cost_as(*to) != Some(0)).count()
        };
        let Some((_, overload)) = fitting.min_by_key(|it| (it.0, conversions(it.1))) else {
            if let Some(converted) = self.converted_for(name, &arguments)? {
                return self.to(name, exprs(converted));
            }
            let refusal = advice::no_overload(name, &arguments);
            if arguments.iter().any(|it| self.is_blend(it)) {
                let texts = arguments.into_iter().map(|it| self.as_text_if_blend(it));
                return self.to(name, exprs(texts.collect::<Result<_>>()?)).map_err(|_| refusal);
            }
            if !arguments.iter().any(Value::is_vacant) {
                return Err(refusal);
            }
            let numbers = arguments.into_iter().map(|it| self.as_number_if_vacant(it));
            return self.to(name, exprs(numbers.collect::<Result<_>>()?)).map_err(|_| refusal);
        };
        self.binder.uses.note(&overload.signature);
        let takes_times = |place| overload.parameters().nth(place) == Some(Type::Timestamp);
        let arguments = self.with_offsets(arguments, takes_times)?;
        let arguments = arguments.into_iter().zip(overload.parameters());
        let arguments = arguments.map(|(value, wanted)| self.passed_as(value, wanted));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        match overload.body {
            Body::Built(build) => build(&Self { name: overload.name, ..*self }, arguments),
            Body::Computed { .. } => {
                Ok(overload.function().expect("it is computed").call(exprs(arguments)))
            }
        }
    }

    pub fn as_number_if_vacant(&self, value: Value) -> Result<Value> {
        if value.is_vacant() { self.passed_as(value, Type::Bigint) } else { Ok(value) }
    }

    /// Marks the result of a call that picks one of some values, if [`Value::are_vacant`].
    pub fn vacant_if(&self, are_vacant: bool, picked: Expr) -> Result<Expr> {
        let is_vacant = are_vacant && self.value(picked.clone())?.of == Type::Text;
        Ok(if is_vacant { casts::marked_vacant(picked) } else { picked })
    }

    pub fn values(&self, exprs: impl IntoIterator<Item = Expr>) -> Result<Vec<Value>> {
        exprs.into_iter().map(|expr| self.value(expr)).collect()
    }

    pub fn value(&self, mut expr: Expr) -> Result<Value> {
        if let (Expr::Placeholder(it), Some(values)) = (&expr, &self.binder.parameters) {
            let (value, mark) = values.get_placeholders_with_values(&it.id)?.into_inner();
            expr = Expr::Literal(value, mark);
        }
        let spelling = match &mut expr {
            Expr::Literal(_, mark) => Spelling::in_mark(mark.take().as_ref()),
            _ => None,
        };
        // Asking DataFusion would go through the whole chain again, for each link.
        if matches!(&expr, Expr::BinaryExpr(it) if it.op.is_logic_operator()) {
            return Ok(Value {
                expr,
                of: Type::Boolean,
                data_type: DataType::Boolean,
                spelling,
                role: None,
            });
        }
        let (_, field) = expr.to_field(self.schema)?;
        let of = match (&expr, Role::of(&field)) {
            (Expr::Literal(ScalarValue::Utf8(_), _), _) => Type::Unknown,
            (
                Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_),
                Some(Role::Boolean),
            ) => Type::Boolean,
            (_, Some(Role::Real)) => Type::Double,
            _ => Type::of(field.data_type()),
        };
        use Expr::{Column, OuterReferenceColumn, ScalarFunction, ScalarSubquery};
        let role = Role::of(&field).filter(|_| match &expr {
            Column(_) | OuterReferenceColumn(..) | ScalarSubquery(_) => true,
            ScalarFunction(call) => casts::is_vacancy_mark(&call.func),
            _ => false,
        });
        Ok(Value { expr, of, data_type: field.data_type().clone(), spelling, role })
    }
}

pub fn exprs(values: Vec<Value>) -> Vec<Expr> {
    values.into_iter().map(|value| value.expr).collect()
}

/// The arguments of an overload that takes `N`.
pub fn parts<const N: usize>(values: Vec<Value>) -> [Expr; N] {
    exprs(values).try_into().expect("an overload gets as many arguments as it takes")
}
