//! Copies of an app's tables in a private SQLite database, with just the columns that are needed.

use crate::errors::from_lake;
use crate::tables::{Written, stored};
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::DataFusionError;
use rusqlite::limits::Limit;
use rusqlite::{Connection, params_from_iter};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::path::Path;
use tidewater_lake::layout::{Envelope, Shred};
use tidewater_lake::{AddedDefault, App, Scan};
use tidewater_model::schema::Table;
use tidewater_model::{Code, ColumnId, TableId, ValueRef, limits};
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::{Tokens, cause, commas, mentions, quote, rowid_name};
use tidewater_schema::{generating_clauses, retyped_columns, to_sqlite};

/// Why SQLite couldn't give an answer.
pub enum Failure {
    Sqlite(String),
    Other(DataFusionError),
}

impl From<rusqlite::Error> for Failure {
    fn from(error: rusqlite::Error) -> Self {
        Self::Sqlite(cause(&error))
    }
}

impl From<DataFusionError> for Failure {
    fn from(error: DataFusionError) -> Self {
        Self::Other(error)
    }
}

impl Failure {
    /// `subject` names the view or the columns.
    pub fn of(self, subject: &str) -> DataFusionError {
        match self {
            Self::Sqlite(why) => from_lake(refusal(subject, &why)),
            Self::Other(error) => error,
        }
    }
}

pub fn refusal(subject: &str, why: &str) -> tidewater_model::Error {
    Code::BadRequest.error(format!(
        "{subject} can't be read across databases: {why}. Read it one database at a time"
    ))
}

/// Nothing is ever committed. Pages that outgrow the cache go to `file`.
pub fn open(file: Option<&Path>) -> rusqlite::Result<Connection> {
    let connection = file.map_or_else(Connection::open_in_memory, Connection::open)?;
    connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, limits::ROW_BYTES as i32)?;
    connection.execute_batch(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -16384; BEGIN",
    )?;
    Ok(connection)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Copied {
    pub id: TableId,
    pub name: String,
    pub create: String,
    /// The name by which rows are given their rowids, if they keep them.
    rowid: Option<String>,
    inputs: Vec<Input>,
    defaults: Vec<AddedDefault>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Input {
    name: String,
    shreds: Vec<Shred>,
}

/// The table's `CREATE`, less the constraints, which rows of older versions needn't meet. The
/// primary key decides in which order SQLite reads rows, but can stay only if all rows are of one
/// database.
///
/// `retyped` has the types under which SQLite leaves such columns' values as they were written, and
/// `generating` the clauses of the columns that are generated from them.
pub fn definition(
    table: &Table,
    keys: bool,
    retyped: &[(ColumnId, String)],
    generating: &[(ColumnId, String)],
) -> String {
    let tokens = Tokens::new(&table.sql);
    let parsed = TableDefinition::new(&tokens);
    let kept = |(kind, span): &(ClauseKind, Range<usize>)| match kind {
        ClauseKind::Collate | ClauseKind::Generated => Some(tokens.text(span.clone())),
        ClauseKind::PrimaryKey if keys => Some(tokens.text(span.clone())),
        _ => None,
    };
    let columns = table.columns.iter().zip(&parsed.columns).map(|(column, definition)| {
        let type_end = definition.clauses.first().map_or(definition.span.end, |it| it.1.start);
        let clause = |it: &(ClauseKind, _)| match generating.iter().find(|it| it.0 == column.id) {
            Some((_, converting)) if it.0 == ClauseKind::Generated => Some(&**converting),
            _ => kept(it),
        };
        let clauses: Vec<_> = definition.clauses.iter().filter_map(clause).collect();
        let typed = match retyped.iter().find(|it| it.0 == column.id) {
            Some((_, marked)) => format!("{} {marked}", quote(&column.name)),
            None => tokens.text(definition.span.start..type_end).into(),
        };
        format!("{typed} {}", clauses.join(" "))
    });
    let items = commas(columns.chain(parsed.constraints.iter().filter_map(kept).map(Into::into)));
    let options = [(keys && table.without_rowid, "WITHOUT ROWID"), (parsed.strict, "STRICT")];
    let options = commas(options.iter().filter(|it| it.0).map(|it| it.1));
    format!("CREATE TABLE {} ({items}) {options}", quote(&table.name))
}

/// A plain index for each `UNIQUE` in a table's definition, so that SQLite reads rows as at a home.
/// A database that couldn't take the newest version may have rows that the constraint would refuse.
pub fn indexes_for_unique(table: &Table) -> Vec<String> {
    let tokens = Tokens::new(&table.sql);
    let parsed = TableDefinition::new(&tokens);
    let own = parsed.columns.iter().filter(|it| it.clause(ClauseKind::Unique).is_some());
    let listed = parsed.constraints.iter().filter(|it| it.0 == ClauseKind::Unique);
    let listed = listed.filter_map(|it| it.1.clone().find(|at| tokens.is(*at, "(")));
    let keys = own.map(|it| quote(&tokens.name(it.span.start)));
    let keys = keys.chain(listed.map(|open| tokens.text(tokens.inside(open)).into()));
    let index = |(place, key)| {
        let name = quote(&format!("UNIQUE {place} OF {}", table.name));
        format!("CREATE INDEX {name} ON {}({key})", quote(&table.name))
    };
    keys.enumerate().map(index).collect()
}

/// An index's `CREATE`, less its `UNIQUE`.
pub fn plain_index(sql: &str) -> String {
    let tokens = Tokens::new(sql);
    match tokens.is(1, "UNIQUE") {
        true => format!("CREATE {}", tokens.text(2..tokens.all().end)),
        false => sql.into(),
    }
}

impl Copied {
    /// With the columns that are `wanted`, and those from which they are generated.
    pub fn new(
        app: &App,
        table: &Table,
        keys: bool,
        wanted: impl Fn(&str) -> bool,
    ) -> tidewater_model::Result<Self> {
        let tokens = Tokens::new(&table.sql);
        let definitions = TableDefinition::new(&tokens).columns;
        let mut needed: Vec<_> = table.columns.iter().map(|column| wanted(&column.name)).collect();
        let mut unseen: Vec<_> = (0..needed.len()).filter(|place| needed[*place]).collect();
        while let Some(place) = unseen.pop() {
            let clause = definitions.get(place).and_then(|it| it.clause(ClauseKind::Generated));
            let expression = clause.map_or("", |clause| tokens.text(clause));
            for (place, column) in table.columns.iter().enumerate() {
                if !needed[place] && mentions(expression, &column.name) {
                    needed[place] = true;
                    unseen.push(place);
                }
            }
        }
        let columns = table.columns.iter().zip(needed).filter(|it| it.1).map(|it| it.0);
        let columns: Vec<_> = columns.filter(|column| column.generated.is_none()).collect();
        let held = || app.shreds.get(&table.id).into_iter().flatten().copied();
        let inputs = columns.iter().map(|column| Input {
            name: column.name.clone(),
            shreds: held().filter(|shred| shred.column == column.id).collect(),
        });
        let rowid = rowid_name(table.columns.iter().map(|column| &*column.name));
        Ok(Self {
            id: table.id,
            name: table.name.clone(),
            create: definition(
                table,
                keys,
                &retyped_columns(&app.version, table)?,
                &generating_clauses(&app.version, table)?,
            ),
            rowid: rowid.filter(|_| keys && !table.without_rowid).map(Into::into),
            inputs: inputs.filter(|input| !input.shreds.is_empty()).collect(),
            defaults: columns.iter().copied().filter_map(AddedDefault::of).collect(),
        })
    }

    /// Adds what [`Self::insert`] needs to a scan of the table.
    pub fn widen(&self, scan: &mut Scan) {
        let rowid = self.rowid.as_ref().map(|_| Envelope::Rowid);
        add_missing(&mut scan.envelope, rowid.into_iter().chain([Envelope::Residual]));
        add_missing(&mut scan.shreds, self.inputs.iter().flat_map(|it| it.shreds.clone()));
        add_missing(&mut scan.defaults, self.defaults.iter().cloned());
    }

    /// Inserts some rows of a scan's batch, in order.
    pub fn insert(&self, connection: &Connection, batch: &RecordBatch) -> Result<(), Failure> {
        let written = self.inputs.iter().map(|input| Written::of(batch, &input.shreds));
        let written = written.collect::<Result<Vec<_>, _>>()?;
        let mut columns: Vec<_> = written.iter().map(Written::values).collect();
        let mut names: Vec<_> = self.inputs.iter().map(|input| quote(&input.name)).collect();
        if let Some(rowid) = &self.rowid {
            let rowids = stored(batch, Envelope::Rowid.name())?.as_primitive::<Int64Type>();
            columns.push(rowids.values().iter().copied().map(ValueRef::Integer).collect());
            names.push(rowid.clone());
        }
        let values = match names.is_empty() {
            true => "DEFAULT VALUES".into(),
            false => format!("({}) VALUES ({})", commas(&names), commas(names.iter().map(|_| "?"))),
        };
        let insert = format!("INSERT OR FAIL INTO {} {values}", quote(&self.name));
        let mut insert = connection.prepare_cached(&insert)?;
        for row in 0..batch.num_rows() {
            insert
                .execute(params_from_iter(columns.iter().map(|values| to_sqlite(values[row]))))?;
        }
        Ok(())
    }

    pub fn empty(&self, connection: &Connection) -> Result<(), Failure> {
        connection.prepare_cached(&format!("DELETE FROM {}", quote(&self.name)))?.execute([])?;
        Ok(())
    }
}

fn add_missing<T: PartialEq>(list: &mut Vec<T>, more: impl Iterator<Item = T>) {
    for item in more {
        if !list.contains(&item) {
            list.push(item);
        }
    }
}
