//! Some drivers bind numbers, booleans or times as text with no type, and never ask what they should
//! be. As in PostgreSQL, each takes the type of what it stands beside. A comparison decides that
//! for itself, from the parameter's [`Spelling`].

use super::connection::{Connection, Purpose};
use super::reading::ClientStatement;
use super::statements::Prepared;
use super::{failure, jdbc};
use crate::declared::Rules;
use crate::mixed::{Spelling, is_mixed};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::metadata::ScalarAndMetadata;
use datafusion::common::{ParamValues, ScalarValue};
use datafusion::sql::sqlparser::ast::Statement;
use pgwire::error::PgWireResult;
use tidewater_model::Code;

impl Connection {
    pub async fn with_types(
        &self,
        prepared: &Prepared,
        statement: &ClientStatement,
        values: &[ScalarValue],
    ) -> PgWireResult<ParamValues> {
        let is_jdbc = self.login.get().is_some_and(|it| it.is_jdbc);
        let (mut typed, mut others) = (Vec::new(), Vec::new());
        for (place, value) in values.iter().enumerate() {
            let is_open = prepared.is_open(place);
            let spelling = is_open.then(|| Spelling::of(value)).flatten();
            if is_open && value.data_type().is_string() {
                let time = || jdbc::time_in(value).filter(|_| is_jdbc);
                let other = spelling.as_ref().and_then(Spelling::number).or_else(time);
                others.extend(other.map(|it| (place, it)));
            }
            typed.push(ScalarAndMetadata::new(value.clone(), spelling.map(|it| it.mark())));
        }
        if others.is_empty() {
            return Ok(ParamValues::List(typed));
        }
        let query = match statement.ast() {
            Some(Statement::Declare { .. } | Statement::Copy { .. }) => statement.inner_query(),
            _ => statement.clone(),
        };
        let example = prepared.placeholders.with_constants(query);
        let (shown, app) = self.shown_in(&example, Purpose::Query).await?;
        for (place, other) in others {
            let Some(Some(of)) = shown.get(place) else { continue };
            if let (DataType::Timestamp(_, None), Some(local)) =
                (of, jdbc::local_time_in(&values[place]))
            {
                let is_shifted = !values[place].to_string().ends_with("+00");
                let had_offset =
                    app.as_ref().is_some_and(|it| it.declarations.rules == Rules::First);
                if is_shifted && had_offset && !prepared.placeholders.cast.contains(&place) {
                    return Err(failure(Code::BadRequest.error(format!(
                        "${} would be shifted by the client's time zone, since the snapshot is from before \
                         the update to 0.5.1 was finalized: cast it to timestamp, or to timestamptz",
                        place + 1
                    ))));
                }
                if app.as_ref().is_some_and(|it| it.declarations.rules == Rules::Revised) {
                    typed[place].value = local.into();
                }
                continue;
            }
            let is_meant = match other.data_type().is_numeric() {
                // Another use may need its text, and a query of the catalogs has no spellings.
                true if prepared.placeholders.is_repeated(place) || app.is_none() => {
                    of.is_numeric() && is_spelled_plainly(&values[place])
                }
                true => of.is_numeric(),
                false => of.is_string() || is_mixed(of),
            };
            if is_meant {
                typed[place].value = other;
            }
        }
        Ok(ParamValues::List(typed))
    }
}

/// Whether its number would be turned back into the same text.
fn is_spelled_plainly(value: &ScalarValue) -> bool {
    value.try_as_str().flatten().is_some_and(|text| {
        text.parse::<i64>().is_ok_and(|n| n.to_string() == text)
            || text.parse::<f64>().is_ok_and(|x| x.fract() != 0.0 && x.to_string() == text)
    })
}
