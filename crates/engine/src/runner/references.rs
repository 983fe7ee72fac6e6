//! The foreign keys that DDL may not make, and those that it must not set off.

use super::{Failure, Runner};
use crate::meter::Stop;
use crate::shape::Shape;
use tidewater_model::Code;
use tidewater_model::schema::{Schema, Table};
use tidewater_schema::sql::{Tokens, inserted_table, quote};

/// Alembic's batch mode copies a table to a name that begins so, drops it, and renames the copy.
const ALEMBICS_PREFIX: &str = "_alembic_tmp_";

/// What one transaction has done of Alembic's rebuilds.
#[derive(Default)]
pub struct Rebuilds {
    /// The copies that it has inserted rows into.
    filled: Vec<String>,
    /// The parents that it has dropped with foreign keys off.
    dropped: Vec<String>,
}

impl Runner<'_, '_> {
    /// An index writes its shadow tables with no regard for children, so a key to one wouldn't hold.
    pub(super) fn refuse_shadow_parents(&self, before: &Shape, after: &Shape) -> Result<(), Stop> {
        let keys = self.keys_to_shadows(after);
        if keys == 0 || self.connection.key.settings.loading || keys <= self.keys_to_shadows(before)
        {
            return Ok(());
        }
        let message = "a foreign key can't refer to a table behind a full-text index or an R*Tree: \
                       refer to an ordinary table";
        Err(Code::BadRequest.error(message).into())
    }

    fn keys_to_shadows(&self, shape: &Shape) -> usize {
        let (own, lens) =
            (&shape.own.followed.schema.tables, self.host.capture.borrow().lens.clone());
        let of_app = lens.iter().flat_map(|lens| lens.tables()).filter(|it| it.shadow);
        let mut shadows = Vec::from_iter(of_app.map(|it| it.name.as_str()));
        shadows.extend(own.iter().filter(|it| it.shadow).map(|it| it.name.as_str()));
        own.iter().filter(|_| !shadows.is_empty()).map(|table| keys_to(table, &shadows)).sum()
    }

    /// Takes an `INSERT` that has added rows.
    pub(super) fn note_alembics_copy(&mut self, insert: &str) -> Result<(), Stop> {
        if !self.is_autocommit() && insert.contains(ALEMBICS_PREFIX) {
            let table = self.parsing(insert, || inserted_table(insert))?;
            let filled = &mut self.progress.rebuilds.filled;
            filled
                .extend(table.filter(|it| it.starts_with(ALEMBICS_PREFIX) && !filled.contains(it)));
        }
        Ok(())
    }

    /// Whether it drops a parent that Alembic is rebuilding, which counts on foreign keys being off.
    /// A failed run leaves its copy behind, so only one that this transaction has filled counts.
    pub(super) fn drops_to_rebuild(&mut self, ddl: &str) -> Result<bool, Failure> {
        let Some(name) = dropped_table(ddl) else { return Ok(false) };
        let (shape, copy) = (self.shape(), alembics_copy(&name));
        let schema = &shape.own.followed.schema;
        let both = schema.table_named(&name).zip(schema.table_named(&copy));
        let Some((old, new)) = both.filter(|_| has_children(schema, &name)) else {
            return Ok(false);
        };
        let (mut has_rows, mut is_whole) = (false, false);
        self.keeping_deferral(|runner| {
            let handle = &runner.connection.handle;
            (has_rows, is_whole) =
                handle.query_row(&comparison(old, new), [], |it| it.try_into())?;
            Ok(())
        })?;
        let rebuilds = &mut self.progress.rebuilds;
        let cause = if !has_rows {
            return Ok(false);
        } else if !is_whole {
            format!("{copy} has other rows than {name}")
        } else if !rebuilds.filled.iter().any(|it| it.eq_ignore_ascii_case(&copy)) {
            format!("{copy} was not filled in this transaction")
        } else {
            rebuilds.dropped.push(name);
            return Ok(true);
        };
        let message = format!(
            "{cause}, so it can't take over the children of {name}: drop {copy} first. To rebuild a \
             table, copy, drop and rename it in one transaction, or turn foreign keys off"
        );
        Err(Code::BadRequest.error(message).into())
    }

    /// Ends the request if a transaction has committed the drop of such a parent, and its copy has not
    /// taken its name. Its children would be orphans.
    pub(super) fn refuse_unfinished_rebuilds(&self) -> Result<(), Stop> {
        for name in &self.progress.rebuilds.dropped {
            let (shape, copy) = (self.shape(), alembics_copy(name));
            let schema = &shape.own.followed.schema;
            if schema.table_named(name).is_none() && has_children(schema, name) {
                let message = format!(
                    "the transaction dropped {name}, which other tables refer to, so none of it was \
                     applied: rename {copy} to {name} before the commit"
                );
                return Err(Code::BadRequest.error(message).into());
            }
        }
        Ok(())
    }
}

/// Alembic cuts the name at 50 characters.
fn alembics_copy(table: &str) -> String {
    ALEMBICS_PREFIX.chars().chain(table.chars()).take(50).collect()
}

fn has_children(schema: &Schema, parent: &str) -> bool {
    schema.tables.iter().any(|it| keys_to(it, &[parent]) > 0)
}

fn keys_to(table: &Table, names: &[&str]) -> usize {
    let tokens = Tokens::new(&table.sql);
    let parents = tokens.all().filter(|at| tokens.follows(*at, &["REFERENCES"]));
    parents.filter(|at| names.iter().any(|name| tokens.names(*at, name))).count()
}

fn dropped_table(ddl: &str) -> Option<String> {
    let (tokens, mut at) = (Tokens::new(Tokens::starts(ddl, 8).next()?), 0);
    tokens.eat(&mut at, &["DROP", "TABLE"]).then(|| tokens.eat_name(&mut at))
}

/// Asks whether a copy has any rows, and whether it has just the table's. They go by their number, and
/// by the key's columns that have kept their names, as text since a rebuild may change their types.
fn comparison(table: &Table, copy: &Table) -> String {
    let key = table.columns.iter().filter(|it| table.primary_key.contains(&it.id));
    let kept = key.filter(|column| copy.columns.iter().any(|it| it.name == column.name));
    let key = String::from_iter(kept.map(|it| format!(", CAST({} AS TEXT)", quote(&it.name))));
    let [table, copy] = [table, copy].map(|it| format!("main.{}", quote(&it.name)));
    format!(
        "SELECT count(*) > 0, count(*) = (SELECT count(*) FROM {table}) \
         AND NOT EXISTS (SELECT 1{key} FROM {table} EXCEPT SELECT 1{key} FROM {copy}) FROM {copy}"
    )
}
