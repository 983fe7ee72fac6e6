//! The types of a prepared statement's parameters: what the client declared, or else what the
//! statement shows.

use super::connection::{Connection, Purpose, Ready};
use super::reading::ClientStatement;
use super::statements::Prepared;
use super::told::Query;
use super::tools::{expression, last_name};
use super::{failure, values};
use crate::mixed::is_mixed;
use crate::sql::AppAt;
use crate::tables::Room;
use crate::walk;
use arrow_pg::datatypes::into_pg_type;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast;
use pgwire::api::Type;
use pgwire::error::PgWireResult;
use std::ops::ControlFlow;
use tidewater_model::Code;

impl Connection {
    /// Nothing, if the statement can't be planned without its values. Running it will say why.
    async fn shown(
        &self,
        statement: &ClientStatement,
        purpose: Purpose,
    ) -> PgWireResult<Vec<Option<DataType>>> {
        let (types, _) = self.shown_in(statement, purpose).await?;
        Ok(types.into_iter().map(|of| of.filter(|it| !is_mixed(it))).collect())
    }

    /// Also gives the app, unless the statement is about the catalogs.
    pub async fn shown_in(
        &self,
        statement: &ClientStatement,
        purpose: Purpose,
    ) -> PgWireResult<(Vec<Option<DataType>>, Option<AppAt>)> {
        if !matches!(statement.ast(), Some(ast::Statement::Query(_))) {
            return Ok(Default::default());
        }
        let types = async {
            let (planner, app) = self.planner(statement, purpose).await?;
            planner.parameter_types().await.map(|types| (types, app))
        };
        match self.interruptible(types).await? {
            Err(error) if error.code == Code::BadRequest => Ok(Default::default()),
            outcome => outcome.map_err(failure),
        }
    }

    pub async fn parameter_types(
        &self,
        prepared: &Prepared,
        statement: &ClientStatement,
    ) -> PgWireResult<Vec<Type>> {
        let (mut shown, mut roomy, mut declared) = (Vec::new(), Vec::new(), Vec::new());
        if (0..prepared.placeholders.count).any(|place| prepared.is_open(place)) {
            let statement = prepared.placeholders.with_constants(statement.clone());
            shown = self.shown(&statement, Purpose::Query).await?;
            let whole = [DataType::Int64, DataType::new_list(DataType::Int64, true)];
            if shown.iter().flatten().any(|it| whole.contains(it)) {
                let purpose = Purpose::Parameters(Room::Possible);
                if let Some(widened) = with_roomy_sums(&statement) {
                    roomy = self.shown(&widened, purpose).await?;
                }
                if roomy.is_empty() {
                    roomy = self.shown(&statement, purpose).await?;
                }
            }
            if !roomy.is_empty() && roomy != shown {
                declared = self.shown(&statement, Purpose::Parameters(Room::Declared)).await?;
            }
        }
        let is_whole = |of: &DataType| of.is_integer() || matches!(of, DataType::Decimal256(_, 0));
        let is_fraction = |of: &Option<DataType>| of.as_ref().is_some_and(|it| !is_whole(it));
        let fractions = if declared.is_empty() { &shown } else { &declared };
        *prepared.beside_fractions.lock() = fractions.iter().map(is_fraction).collect();
        let type_of = |(place, declared): (usize, &Option<Type>)| {
            let at = |all: &[Option<DataType>]| all.get(place).cloned().flatten();
            let shown = match (at(&shown), at(&roomy)) {
                // Told of a bigint, a client would cut 10.50 to 10, only because no price has cents.
                (Some(DataType::Int64), Some(DataType::Float64 | DataType::Decimal256(..)))
                | (Some(DataType::Decimal256(..)), _) => Some(Type::NUMERIC),
                (_, Some(list)) if list == DataType::new_list(DataType::Float64, true) => {
                    Some(Type::NUMERIC_ARRAY)
                }
                (shown, _) => shown.and_then(|it| into_pg_type(&it).ok()),
            };
            let written = prepared.placeholders.written_type(place);
            let known = declared.clone().or(written).or(shown.filter(|it| *it != Type::UNKNOWN));
            known.unwrap_or_else(|| prepared.placeholders.default_type(place))
        };
        let types = prepared.declared.parameter_types.iter().enumerate().map(type_of).collect();
        Ok(self.with_needed_integers(prepared, statement, types).await)
    }

    /// A function's argument shows no type. If one takes only integers, so does its parameter,
    /// whatever else that is used for.
    async fn with_needed_integers(
        &self,
        prepared: &Prepared,
        statement: &ClientStatement,
        mut types: Vec<Type>,
    ) -> Vec<Type> {
        let may_be_whole = |place: &usize| {
            [Type::NUMERIC, Type::FLOAT8].contains(&types[*place])
                && prepared.is_open(*place)
                && prepared.placeholders.is_repeated(*place)
        };
        let places = Vec::from_iter((0..types.len()).filter(may_be_whole));
        let is_taken = async |types: &[Type]| {
            self.prepare(statement, prepared.examples(types).into()).await.is_ok()
        };
        let mut whole = types.clone();
        places.iter().for_each(|place| whole[*place] = Type::INT8);
        if places.is_empty() || is_taken(&types).await || !is_taken(&whole).await {
            return types;
        }
        for place in places {
            std::mem::swap(&mut whole[place], &mut types[place]);
            if !is_taken(&whole).await {
                whole[place] = Type::INT8;
            }
        }
        whole
    }

    /// A numeric parameter may be whole or not. A result that is exact if it is whole is described as a
    /// numeric, since a double would round it.
    pub async fn widen_results(
        &self,
        statement: &ClientStatement,
        query: &mut Query,
        types: &[Type],
        mut examples: Vec<ScalarValue>,
    ) -> PgWireResult<()> {
        let mut told = query.columns()?;
        if !types.contains(&Type::NUMERIC) || told.iter().all(|it| it.1 != Type::FLOAT8) {
            return Ok(());
        }
        for (example, _) in examples.iter_mut().zip(types).filter(|it| *it.1 == Type::NUMERIC) {
            *example = values::example_of(&Type::INT8);
        }
        let Ok(Ready::Query(whole)) = self.prepare(statement, examples.into()).await else {
            return Ok(());
        };
        for (told, whole) in told.iter_mut().zip(whole.columns()?) {
            if told.1 == Type::FLOAT8 && [Type::INT8, Type::NUMERIC].contains(&whole.1) {
                told.1 = Type::NUMERIC;
            }
        }
        query.keep_numbers(&told)
    }
}

/// `None` if it has no `sum`. In PostgreSQL that of bigints is a numeric, so clients bind fractions
/// beside it.
fn with_roomy_sums(statement: &ClientStatement) -> Option<ClientStatement> {
    statement.exact.as_ref().ok().filter(|it| it.words.contains("sum"))?;
    let (mut widened, one) = (statement.clone(), expression("CAST(1 AS DOUBLE PRECISION)")?);
    let _: ControlFlow<()> =
        walk::visit_expressions_mut(&mut widened.exact.as_mut().ok()?.ast, |it| {
            if matches!(it, ast::Expr::Function(call) if last_name(&call.name) == "sum") {
                let (left, right) = (it.clone().into(), one.clone().into());
                let product =
                    ast::Expr::BinaryOp { left, op: ast::BinaryOperator::Multiply, right };
                *it = ast::Expr::Nested(product.into());
            }
            ControlFlow::Continue(())
        });
    Some(widened)
}

impl Prepared {
    /// Values of these types, with which the statement can be planned.
    pub fn examples(&self, types: &[Type]) -> Vec<ScalarValue> {
        let example = |(place, of)| {
            self.placeholders.constant_at(place).unwrap_or_else(|| values::example_of(of))
        };
        types.iter().enumerate().map(example).collect()
    }

    /// Whether neither the client nor a cast has given the parameter a type.
    pub fn is_open(&self, place: usize) -> bool {
        self.declared.parameter_types[place].is_none()
            && self.placeholders.written_type(place).is_none()
    }
}
