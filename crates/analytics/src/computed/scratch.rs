//! Copies of an app's tables in a private SQLite database, with just the columns that are needed.

use crate::errors::from_lake;
use crate::tables::{Written, stored};
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::{Int32Type, Int64Type};
use datafusion::common::DataFusionError;
use rusqlite::limits::Limit;
use rusqlite::{Connection, params_from_iter};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use tidewater_lake::layout::{Envelope, Shred};
use tidewater_lake::{AddedDefault, App, Scan};
use tidewater_model::schema::{AppVersion, Generated, Table};
use tidewater_model::{Code, ColumnId, TableId, ValueRef, Version, limits};
use tidewater_schema::following::replaced_by_generated;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::{Tokens, cause, commas, mentions, quote, rowid_name};
use tidewater_schema::{
    generating_clauses, giving_stored, hidden_columns, retyped_columns, to_sqlite,
};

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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Copied {
    pub id: TableId,
    pub name: String,
    pub create: String,
    /// The name by which rows are given their rowids, if they keep them.
    rowid: Option<String>,
    inputs: Vec<Input>,
    defaults: Vec<AddedDefault>,
    /// The stored generated columns, in order of the version that added each. A row from then on has the
    /// value that its home computed, by whichever formula that had.
    #[serde(default)]
    stored: Vec<(Version, Input)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Input {
    name: String,
    shreds: Vec<Shred>,
}

/// The table's `CREATE`, less the constraints, which rows of older versions needn't meet. The
/// primary key decides in which order SQLite reads rows, but can stay only if all rows are of one
/// database.
///
/// `retyped` has the types under which SQLite leaves such columns' values as they were written, and
/// `generating` the clauses of the columns that are generated from them. `hidden` defines more columns.
/// Collations are those of `home`, which is the table in the newest version that a database has taken.
pub fn definition(
    [table, home]: [&Table; 2],
    keys: bool,
    retyped: &[(ColumnId, String)],
    generating: &[(ColumnId, String)],
    hidden: Vec<String>,
) -> String {
    let tokens = Tokens::new(&table.sql);
    let parsed = TableDefinition::new(&tokens);
    let home_tokens = Tokens::new(&home.sql);
    let at_home = TableDefinition::new(&home_tokens).columns;
    let kept = |(kind, span): &(ClauseKind, Range<usize>)| match kind {
        ClauseKind::Generated => Some(tokens.text(span.clone())),
        ClauseKind::PrimaryKey if keys => Some(tokens.text(span.clone())),
        _ => None,
    };
    let columns = table.columns.iter().zip(&parsed.columns).map(|(column, definition)| {
        let type_end = definition.clauses.first().map_or(definition.span.end, |it| it.1.start);
        let clause = |it: &(ClauseKind, _)| match generating.iter().find(|it| it.0 == column.id) {
            Some((_, converting)) if it.0 == ClauseKind::Generated => Some(&**converting),
            _ => kept(it),
        };
        let collation = match home.columns.iter().zip(&at_home).find(|it| it.0.id == column.id) {
            Some((_, newer)) => newer.clause(ClauseKind::Collate).map(|it| home_tokens.text(it)),
            None => definition.clause(ClauseKind::Collate).map(|it| tokens.text(it)),
        };
        let clauses = Vec::from_iter(definition.clauses.iter().filter_map(clause).chain(collation));
        let typed = match retyped.iter().find(|it| it.0 == column.id) {
            Some((_, marked)) => format!("{} {marked}", quote(&column.name)),
            None => tokens.text(definition.span.start..type_end).into(),
        };
        format!("{typed} {}", clauses.join(" "))
    });
    let items = commas(
        columns.chain(hidden).chain(parsed.constraints.iter().filter_map(kept).map(Into::into)),
    );
    let strict = is_strict(table) && is_strict(home);
    let options = [(keys && table.without_rowid, "WITHOUT ROWID"), (strict, "STRICT")];
    let options = commas(options.iter().filter(|it| it.0).map(|it| it.1));
    format!("CREATE TABLE {} ({items}) {options}", quote(&table.name))
}

fn is_strict(table: &Table) -> bool {
    TableDefinition::new(&Tokens::new(&table.sql)).strict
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
    /// Those whose values it takes from the lake.
    pub fn columns_read(&self) -> impl Iterator<Item = ColumnId> {
        let inputs = self.all_inputs();
        inputs.flat_map(|it| &it.shreds).map(|shred| shred.column)
    }

    /// As a home at `version` has it, with the columns that are `wanted`, and those from which they are
    /// generated.
    pub fn new(
        (app, version): (&App, &AppVersion),
        table: &Table,
        keys: bool,
        wanted: impl Fn(&str) -> bool,
    ) -> tidewater_model::Result<Self> {
        let mut generating = generating_clauses([version, &app.version], table)?;
        let home = version.schema.table(table.id).unwrap_or(table);
        let (was_strict, is_strict) = (is_strict(table), is_strict(home));
        let mut hidden = hidden_columns([version, &app.version], table, was_strict && is_strict)?;
        let is_behind = version.version < app.version.version;
        for column in table.columns.iter().filter(|_| is_behind) {
            let old = replaced_by_generated([home, table], column);
            let old = old.and_then(|old| hidden.iter().find(|it| it.0.id == old.id));
            let kind = if column.generated == Some(Generated::Stored) { "STORED" } else { "" };
            generating.extend(old.map(|it| (column.id, format!("AS ({}) {kind}", quote(&it.1)))));
        }
        hidden.retain(|_| !generating.is_empty());
        let tokens = Tokens::new(&table.sql);
        let definitions = TableDefinition::new(&tokens).columns;
        let shown = table.columns.iter().zip(&definitions).map(|(column, definition)| {
            let own = definition.clause(ClauseKind::Generated).map_or("", |it| tokens.text(it));
            let formula = generating.iter().find(|it| it.0 == column.id).map_or(own, |it| &it.1);
            (column, &column.name, formula)
        });
        let all = shown.chain(hidden.iter().map(|(column, name, sql)| (*column, name, &**sql)));
        let (mut needed, mut rest): (Vec<_>, Vec<_>) = all.partition(|it| wanted(it.1));
        let mut next = 0;
        while let Some(&(.., formula)) = needed.get(next) {
            needed.extend(rest.extract_if(.., |it| mentions(formula, it.1)));
            next += 1;
        }
        let (mut inputs, mut defaults, mut stored) = (Vec::new(), Vec::new(), Vec::new());
        for (column, name, _) in needed {
            let held = app.shreds.get(&table.id).into_iter().flatten().copied();
            let mut shreds = BTreeSet::from_iter(held.filter(|shred| shred.column == column.id));
            let default = AddedDefault::of(column).filter(|_| column.generated.is_none());
            shreds.extend(default.as_ref().map(|it| it.shred));
            defaults.extend(default);
            let input = Input { name: name.clone(), shreds: Vec::from_iter(shreds) };
            match column.generated {
                None if !input.shreds.is_empty() => inputs.push(input),
                Some(Generated::Stored) => stored.push((column.added_in, input)),
                _ => {}
            }
        }
        stored.sort_by_key(|it| it.0);
        // A database that is behind knows nothing of later retypes.
        let mut types = retyped_columns(version, if is_behind { home } else { table })?;
        for column in &table.columns {
            let own = home.columns.iter().find(|it| it.id == column.id);
            let own = own.filter(|it| is_behind || it.generated.is_some());
            let own =
                own.or_else(|| replaced_by_generated([home, table], column).filter(|_| is_behind));
            let (source, strict) = own.map_or((column, was_strict), |it| (it, is_strict));
            // Outside a STRICT table, ANY would convert text to numbers.
            let is_untyped = strict && source.declared_type.eq_ignore_ascii_case("ANY");
            if is_untyped && was_strict != is_strict {
                types.push((column.id, String::new()));
            } else if source.declared_type != column.declared_type {
                types.push((column.id, source.declared_type.clone()));
            }
        }
        let hidden = hidden.into_iter().map(|it| it.2).collect();
        let rowid = rowid_name(table.columns.iter().map(|column| &*column.name));
        Ok(Self {
            id: table.id,
            name: table.name.clone(),
            create: definition([table, home], keys, &types, &generating, hidden),
            rowid: rowid.filter(|_| keys && !table.without_rowid).map(Into::into),
            inputs,
            defaults,
            stored,
        })
    }

    fn all_inputs(&self) -> impl Iterator<Item = &Input> {
        self.inputs.iter().chain(self.stored.iter().map(|it| &it.1))
    }

    /// Adds what [`Self::insert`] needs to a scan of the table.
    pub fn widen(&self, scan: &mut Scan) {
        let rowid = self.rowid.as_ref().map(|_| Envelope::Rowid);
        let version = self.stored.first().map(|_| Envelope::Version);
        let envelope = rowid.into_iter().chain(version).chain([Envelope::Residual]);
        add_missing(&mut scan.envelope, envelope);
        add_missing(&mut scan.shreds, self.all_inputs().flat_map(|it| it.shreds.clone()));
        add_missing(&mut scan.defaults, self.defaults.iter().cloned());
    }

    /// Inserts some rows of a scan's batch, in order.
    pub fn insert(&self, connection: &Connection, batch: &RecordBatch) -> Result<(), Failure> {
        let written = self.all_inputs().map(|input| {
            (!input.shreds.is_empty()).then(|| Written::of(batch, &input.shreds)).transpose()
        });
        let written = written.collect::<Result<Vec<_>, _>>()?;
        let (mut names, mut columns) = (Vec::new(), Vec::<Vec<_>>::new());
        if let Some(rowid) = &self.rowid {
            let rowids = stored(batch, Envelope::Rowid.name())?.as_primitive::<Int64Type>();
            columns.push(rowids.values().iter().copied().map(ValueRef::Integer).collect());
            names.push(rowid.clone());
        }
        let nulls = || vec![ValueRef::Null; batch.num_rows()];
        columns.extend(written.iter().map(|it| it.as_ref().map_or_else(nulls, Written::values)));
        names.extend(self.all_inputs().map(|input| quote(&input.name)));
        let mut widths = vec![names.len(); batch.num_rows()];
        for (added_in, _) in &self.stored {
            let versions = stored(batch, Envelope::Version.name())?.as_primitive::<Int32Type>();
            for (width, version) in widths.iter_mut().zip(versions.values()) {
                *width -= usize::from((*version as u32) < added_in.0);
            }
        }
        let mut rows = 0..batch.num_rows();
        for alike in widths.chunk_by(|a, b| a == b) {
            let (names, columns) = (&names[..alike[0]], &columns[..alike[0]]);
            let values = match names.is_empty() {
                true => "DEFAULT VALUES".into(),
                false => {
                    format!("({}) VALUES ({})", commas(names), commas(names.iter().map(|_| "?")))
                }
            };
            let insert = format!("INSERT OR FAIL INTO {} {values}", quote(&self.name));
            giving_stored(connection, || {
                let mut insert = connection.prepare_cached(&insert)?;
                rows.by_ref().take(alike.len()).try_for_each(|row| {
                    let values = columns.iter().map(|values| to_sqlite(values[row]));
                    insert.execute(params_from_iter(values)).map(drop)
                })
            })?;
        }
        Ok(())
    }

    pub fn empty(&self, connection: &Connection) -> Result<(), Failure> {
        connection.prepare_cached(&format!("DELETE FROM {}", quote(&self.name)))?.execute([])?;
        Ok(())
    }
}

pub fn add_missing<T: PartialEq>(list: &mut Vec<T>, more: impl Iterator<Item = T>) {
    for item in more {
        if !list.contains(&item) {
            list.push(item);
        }
    }
}
