//! Columns whose names a rebuild has exchanged, as `SELECT *` into a table with another order does.
//!
//! Publishing takes that for renames, so no stored row changes and older clients see no difference.
//! Newer ones find each column's values under another's name.

use tidewater_engine::App;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Code, Error, TableId, Version};
use tidewater_schema::sql::{Tokens, commas};

pub struct Swap {
    pub table: TableId,
    /// The table's last name.
    pub name: String,
    /// Each column's name before, and after.
    columns: Vec<[String; 2]>,
}

impl Swap {
    /// Those that `version` makes, and that no release up to `last` has renamed again.
    pub fn all_in(app: &App, version: Version, last: Version) -> Vec<Self> {
        let versions = [Version(version.0 - 1), version, last].map(|it| app.version(it));
        let ([Some(old), Some(new), Some(last)], false) = (versions, app.withdraws(version)) else {
            return Vec::new();
        };
        let (tokens, mut all) = (Tokens::new(&new.sql), Vec::new());
        let is_meant =
            |name: &str| tokens.all().any(|at| tokens.is(at, "TO") && tokens.names(at + 1, name));
        for new in new.schema.tables.iter().filter(|it| !it.shadow) {
            let Some((old, last)) = old.schema.table(new.id).zip(last.schema.table(new.id)) else {
                continue;
            };
            let exchanged = |was: &Column| {
                let is = same_in(new, was)?;
                let is_exchanged = is_anothers(is, [old, new]) && is_anothers(was, [new, old]);
                (is_exchanged && !is_meant(&is.name) && same_in(last, was)?.name == is.name)
                    .then(|| [was.name.clone(), is.name.clone()])
            };
            let columns = Vec::from_iter(old.columns.iter().filter_map(exchanged));
            if !columns.is_empty() {
                all.push(Self { table: new.id, name: last.name.clone(), columns });
            }
        }
        all
    }

    /// Moving the values would show them exchanged to the clients of older versions instead.
    pub fn cannot_be_left_out(&self, release: Version) -> Error {
        Code::Conflict.error(format!(
            "release {release} can't be left out, as its rebuild of {} changed no row, but renamed \
             {}. Nothing was changed, and no value is lost: publish a release that gives the columns \
             their names back with ALTER TABLE RENAME COLUMN",
            self.name,
            commas(self.columns.iter().map(|[was, is]| format!("{was} to {is}")))
        ))
    }
}

fn same_in<'a>(table: &'a Table, column: &Column) -> Option<&'a Column> {
    table.columns.iter().find(|it| it.id == column.id)
}

/// Whether the first table gives the column's name to another, which both tables have.
fn is_anothers(column: &Column, [table, other]: [&Table; 2]) -> bool {
    let mut namesakes =
        table.columns.iter().filter(|it| it.name.eq_ignore_ascii_case(&column.name));
    namesakes.any(|it| it.id != column.id && same_in(other, it).is_some())
}
