//! The types of a prepared statement's parameters: what the client declared, or else what the
//! statement shows.

use super::connection::{Connection, Purpose};
use super::reading::ClientStatement;
use super::statements::Prepared;
use super::{failure, values};
use arrow_pg::datatypes::into_pg_type;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast;
use pgwire::api::Type;
use pgwire::error::PgWireResult;
use tidewater_model::Code;

impl Connection {
    /// Nothing, if the statement can't be planned without its values. Running it will say why.
    async fn shown(
        &self,
        statement: &ClientStatement,
        purpose: Purpose,
    ) -> PgWireResult<Vec<Option<DataType>>> {
        if !matches!(statement.ast(), Some(ast::Statement::Query(_))) {
            return Ok(Vec::new());
        }
        let types = async { self.planner(statement, purpose).await?.0.parameter_types().await };
        match self.interruptible(types).await? {
            Err(error) if error.code == Code::BadRequest => Ok(Vec::new()),
            outcome => outcome.map_err(failure),
        }
    }

    pub async fn parameter_types(
        &self,
        prepared: &Prepared,
        statement: &ClientStatement,
    ) -> PgWireResult<Vec<Type>> {
        let (mut shown, mut roomy) = (Vec::new(), Vec::new());
        if (0..prepared.placeholders.count).any(|place| prepared.is_open(place)) {
            let statement = prepared.placeholders.with_constants(statement.clone());
            shown = self.shown(&statement, Purpose::Query).await?;
            let whole = [DataType::Int64, DataType::new_list(DataType::Int64, true)];
            if shown.iter().flatten().any(|it| whole.contains(it)) {
                roomy = self.shown(&statement, Purpose::Parameters).await?;
            }
        }
        let type_of = |(place, declared): (usize, &Option<Type>)| {
            let at = |all: &[Option<DataType>]| all.get(place).cloned().flatten();
            let shown = match (at(&shown), at(&roomy)) {
                // Told of a bigint, a client would cut 10.50 to 10, only because no price has cents.
                (Some(DataType::Int64), Some(DataType::Float64))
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
        Ok(prepared.declared.parameter_types.iter().enumerate().map(type_of).collect())
    }

    /// Some drivers bind every number as text with no type, and never ask what it should be. Beside
    /// a column that has no declared type, nothing else would make it a number.
    pub async fn find_numbers(
        &self,
        prepared: &Prepared,
        statement: &ClientStatement,
        values: &mut [ScalarValue],
    ) -> PgWireResult<()> {
        let number = |(place, value)| {
            Some((place, values::as_number(value)?)).filter(|_| prepared.is_open(place))
        };
        let numbers: Vec<_> = values.iter().enumerate().filter_map(number).collect();
        if numbers.is_empty() {
            return Ok(());
        }
        let statement = prepared.placeholders.with_constants(statement.clone());
        let shown = self.shown(&statement, Purpose::Query).await?;
        for (place, number) in numbers {
            if matches!(shown.get(place), Some(Some(of)) if of.is_numeric()) {
                values[place] = number;
            }
        }
        Ok(())
    }
}

impl Prepared {
    /// Whether neither the client nor a cast has given the parameter a type.
    fn is_open(&self, place: usize) -> bool {
        self.declared.parameter_types[place].is_none()
            && self.placeholders.written_type(place).is_none()
    }
}
