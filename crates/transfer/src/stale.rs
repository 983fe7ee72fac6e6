//! Tells whether a stored column that builds JSON has a value that its row can have given it.
//!
//! The value depends on which inputs came straight from a JSON function, and no row says that. So the
//! formula is tried each way. If none gives the value, 0.3.0 or earlier computed it again in a release
//! and didn't tell the lake.

use crate::like::{GeneratedColumns, may_be_json};
use crate::{is_same, unreadable};
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::{Connection, params_from_iter};
use tidewater_model::{Result, Value, ValueRef};
use tidewater_schema::sql::{commas, quote};
use tidewater_schema::{from_sqlite, to_sqlite};

/// With more inputs than this that may be JSON, a value is taken on trust.
const MOST_INPUTS: usize = 10;
const JSON_SUBTYPE: u32 = b'J' as u32;

pub struct Formulas {
    /// It has just the table, with no rows.
    scratch: Connection,
    table: String,
    columns: Vec<String>,
    /// The places of the columns that are judged, and of those that a formula names.
    judged: Vec<usize>,
    inputs: Vec<usize>,
}

impl Formulas {
    /// A row has `columns`: the ordinary ones, and those that [a load copies](crate::copied_columns).
    /// `None` if none of them builds JSON.
    pub fn of(file: &Connection, table: &str, columns: &[String]) -> Result<Option<Self>> {
        let generated = GeneratedColumns::of(file, table).map_err(unreadable)?;
        let (built, places) = (generated.json_built(), || 0..columns.len());
        let judged = Vec::from_iter(places().filter(|at| built.contains(&columns[*at])));
        if judged.is_empty() {
            return Ok(None);
        }
        Ok(Some(Self {
            scratch: scratch(&generated.table_sql).map_err(unreadable)?,
            table: quote(table),
            columns: columns.iter().map(|it| quote(it)).collect(),
            inputs: places().filter(|at| generated.name(&columns[*at])).collect(),
            judged,
        }))
    }

    /// The row with what the home has for each stale value, or `None` if it has none.
    pub fn mend(&self, row: &[ValueRef<'_>]) -> Option<Vec<Value>> {
        let mut mended = None::<Vec<Value>>;
        // One column may be computed from another that comes after it.
        for _ in &self.judged {
            let now = mended.as_ref().map(|it| Vec::from_iter(it.iter().map(Value::as_ref)));
            let now = now.as_deref().unwrap_or(row);
            let stale =
                self.judged.iter().filter_map(|at| Some((*at, self.in_place_of(now, *at)?)));
            let stale = Vec::from_iter(stale);
            if stale.is_empty() {
                break;
            }
            let row = mended.get_or_insert_with(|| row.iter().map(|it| it.to_value()).collect());
            stale.into_iter().for_each(|(at, value)| row[at] = value);
        }
        mended
    }

    /// If a value is stale, the one that a release computed, for which no input is JSON.
    fn in_place_of(&self, row: &[ValueRef<'_>], judged: usize) -> Option<Value> {
        let gives_it = |value: &Value| is_same(value.as_ref(), row[judged]);
        let plain = self.compute(row, judged, &[]).ok().filter(|it| !gives_it(it))?;
        let mut inputs = self.inputs.clone();
        inputs.retain(|at| *at != judged && may_be_json(&row[*at]));
        let ways = (inputs.len() <= MOST_INPUTS).then(|| 1..1 << inputs.len())?;
        let is_sound = ways.rev().any(|way: u32| {
            let nested = inputs.iter().enumerate().filter(|(bit, _)| way >> bit & 1 == 1);
            let nested = Vec::from_iter(nested.map(|(_, at)| *at));
            self.compute(row, judged, &nested).is_ok_and(|it| gives_it(&it))
        });
        (!is_sound).then_some(plain)
    }

    fn compute(
        &self,
        row: &[ValueRef<'_>],
        judged: usize,
        nested: &[usize],
    ) -> rusqlite::Result<Value> {
        let given = || (0..row.len()).filter(|at| *at != judged);
        let names = commas(given().map(|at| &self.columns[at]));
        let values =
            commas(given().map(|at| if nested.contains(&at) { "__tw_json(?)" } else { "?" }));
        let (table, column) = (&self.table, &self.columns[judged]);
        let insert = format!("INSERT INTO {table}({names}) VALUES ({values}) RETURNING {column}");
        let values = params_from_iter(given().map(|at| to_sqlite(row[at])));
        let read = |row: &rusqlite::Row<'_>| Ok(from_sqlite(row.get_ref_unwrap(0)).to_value());
        let value = self.scratch.prepare_cached(&insert)?.query_row(values, read);
        self.scratch.prepare_cached(&format!("DELETE FROM {table}"))?.execute([]).and(value)
    }
}

/// It is loading, so an insert may give the other stored columns their values.
fn scratch(table_sql: &str) -> rusqlite::Result<Connection> {
    let scratch = Connection::open_in_memory()?;
    tidewater_sqlite::start_loading(&scratch)?;
    let as_json = |call: &mut Context<'_>| Ok((call.get_arg(0), Some(JSON_SUBTYPE)));
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_RESULT_SUBTYPE;
    scratch.create_scalar_function("__tw_json", 1, flags, as_json)?;
    scratch.execute(table_sql, [])?;
    scratch.execute_batch("BEGIN").map(|()| scratch)
}
