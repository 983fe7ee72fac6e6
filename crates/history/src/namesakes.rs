//! Tables and columns that a release makes under the name of one that it, or an earlier one,
//! dropped, or of one that it copied and keeps under another name.
//!
//! They have new ids, so no row changes. To a user, though, the release has wiped them. A rebuild that
//! doesn't copy a column does the same.

use crate::counterparts::{Counterparts, has_id, rowid_of, shared_key};
use crate::file::OpenFile;
use rusqlite::{Connection, params_from_iter};
use tidewater_engine::App;
use tidewater_model::schema::{Column, ObjectKind, Table};
use tidewater_model::{ColumnId, TableId, Value, Version};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Tokens, commas, quote};
use tidewater_schema::{from_sqlite, to_sqlite};

/// Each pair is an old id and then the new.
pub struct Namesake {
    /// The last version that had the old ones.
    pub last_in: Version,
    pub tables: [TableId; 2],
    pub columns: Vec<[ColumnId; 2]>,
}

impl Namesake {
    /// Those that `version` makes, for names that were in use at `since` or later.
    pub fn all_in(
        app: &App,
        since: Version,
        version: Version,
    ) -> tidewater_model::Result<Vec<Self>> {
        let [Some(last), Some(new)] = [version.0 - 1, version.0].map(|it| app.version(Version(it)))
        else {
            return Ok(Vec::new());
        };
        let is_passed_over = |it: &Version| *it > since && app.is_withdrawn(*it);
        // A withdrawal makes nothing: what it brings back has kept its own values.
        if app.withdraws(version) || is_passed_over(&version) {
            return Ok(Vec::new());
        }
        let uses_rows = app.changing_rows(last.version).next() == Some(version);
        let effects = if uses_rows { app.effects(version)? } else { Default::default() };
        let mut all = Vec::new();
        for table in new.schema.tables.iter().filter(|table| !table.shadow) {
            let had = last.schema.table(table.id);
            let is_made = |it: &&Column| it.generated.is_none() && !had.is_some_and(|t| has(t, it));
            let mut made: Vec<_> = table.columns.iter().filter(is_made).collect();
            let earlier = (since.0..version.0).rev().map(Version).filter(|it| !is_passed_over(it));
            for old in earlier.filter_map(|it| app.version(it)) {
                if made.is_empty() {
                    break;
                }
                let is_copied = |table, column| {
                    old.version == last.version && effects.copies_from(table, column, &new.schema)
                };
                let was = match had {
                    Some(_) => old.schema.table(table.id),
                    None => old.schema.table_named(&table.name).filter(|was| {
                        new.schema.table(was.id).is_none() || is_copied(was.id, None)
                    }),
                };
                let Some(was) = was else { continue };
                let is_gone = |it: &&Column| {
                    let kept =
                        table.columns.iter().find(|kept| was.id == table.id && kept.id == it.id);
                    kept.is_none() || is_copied(was.id, Some(it.id))
                };
                let mut columns = Vec::new();
                made.retain(|new| {
                    let old = was.columns.iter().find(|it| it.name.eq_ignore_ascii_case(&new.name));
                    columns.extend(old.filter(is_gone).map(|old| [old.id, new.id]));
                    old.is_none()
                });
                if !columns.is_empty() {
                    all.push(Self { last_in: old.version, tables: [was.id, table.id], columns });
                }
                if had.is_none() {
                    break;
                }
            }
        }
        Ok(all)
    }

    /// Its table, if only their rowids tell which rows are to get the old values, and those may have
    /// changed. `renumbered` are the tables that releases in between have numbered anew.
    pub fn untraceable<'a>(
        &self,
        [(before, old), (after, new)]: [(&Connection, &'a [Table]); 2],
        renumbered: &[TableId],
    ) -> rusqlite::Result<Option<&'a Table>> {
        let [old, new] = [old, new].map(|tables| tables.iter().find(|it| it.id == self.tables[1]));
        let Some((old, new)) = old.zip(new).filter(|_| self.tables[0] == self.tables[1]) else {
            return Ok(None);
        };
        let finds = |ending: &str| {
            before.prepare(&format!("SELECT 1 FROM {} {ending}", quote(&old.name)))?.exists([])
        };
        let key = shared_key(old, new).iter().filter_map(|id| name_in(old, *id));
        let nulls = Vec::from_iter(key.map(|it| format!("{it} ISNULL"))).join(" OR ");
        if !finds(&if nulls.is_empty() { String::new() } else { format!("WHERE {nulls}") })? {
            return Ok(None);
        }
        let keeps_rowids = match rowid_of(old).filter(|_| !new.without_rowid) {
            None => false,
            Some(_) if !has_id(after, new)? => true,
            // A new id counts the rows from 1.
            Some(rowid) => {
                let has_gaps = format!(
                    "WHERE {rowid} NOT BETWEEN 1 AND (SELECT count(*) FROM {})",
                    quote(&old.name)
                );
                nulls.is_empty() && !finds(&has_gaps)?
            }
        };
        Ok((!keeps_rowids || renumbered.contains(&new.id)).then_some(new))
    }

    /// A table that lacks more of the rows to which a new column refers than it did for the old one.
    pub fn missing_parent(
        &self,
        old: (&Connection, &[Table]),
        new: (&Connection, &[Table]),
    ) -> rusqlite::Result<Option<String>> {
        for [was, column] in self.columns.iter().copied() {
            let (count, parent) = orphans(new, self.tables[1], column)?;
            // An old key that SQLite can't test excuses none.
            if count > 0 && count > orphans(old, self.tables[0], was).map_or(0, |it| it.0) {
                return Ok(parent);
            }
        }
        Ok(None)
    }

    /// Puts the old values into the new table or columns. It fails if they break a constraint.
    pub fn carry_over(
        &self,
        (before, old): (&OpenFile, &[Table]),
        (after, new): (&Connection, &[Table]),
    ) -> rusqlite::Result<()> {
        let [Some(old), Some(new)] = [(old, self.tables[0]), (new, self.tables[1])]
            .map(|(tables, id)| tables.iter().find(|table| table.id == id))
        else {
            return Ok(());
        };
        let names = |[from, to]: [ColumnId; 2]| Some((name_in(old, from)?, name_in(new, to)?));
        let (mut from, to): (Vec<_>, Vec<_>) =
            self.columns.iter().copied().filter_map(names).unzip();
        if to.is_empty() {
            return Ok(());
        }
        let (table, values) = (quote(&new.name), commas(vec!["?"; to.len()]));
        after.execute_batch("PRAGMA ignore_check_constraints = OFF")?;
        let each_row =
            |from: &[String], write: &mut dyn FnMut(&[Value]) -> rusqlite::Result<usize>| {
                let select = format!("SELECT {} FROM {}", commas(from), quote(&old.name));
                let mut select = before.connection.prepare(&select)?;
                let mut rows = select.raw_query();
                while let Some(row) = rows.next()? {
                    let value = |at| from_sqlite(row.get_ref_unwrap(at)).to_value();
                    write(&Vec::from_iter((0..from.len()).map(value)))?;
                }
                Ok(())
            };
        if old.id != new.id {
            let insert = format!("INSERT OR ABORT INTO {table}({}) VALUES ({values})", commas(&to));
            let mut insert = after.prepare(&insert)?;
            return each_row(&from, &mut |row| {
                insert.execute(params_from_iter(row.iter().map(|it| to_sqlite(it.as_ref()))))
            });
        }
        let update = format!("UPDATE OR ABORT {table} SET ({}) = ({values})", commas(&to));
        let mut rows = Counterparts::new(
            &before.connection,
            (after, &update),
            [old, new],
            shared_key(old, new),
        )?;
        from.extend_from_slice(&rows.old_key);
        each_row(&from, &mut |row| {
            let (update, values) = rows.for_row(row);
            update.execute(values)
        })
    }
}

/// How many rows refer to no parent by a column, and a table in which they miss one.
fn orphans(
    (file, tables): (&Connection, &[Table]),
    table: TableId,
    column: ColumnId,
) -> rusqlite::Result<(i64, Option<String>)> {
    let table = tables.iter().find(|it| it.id == table);
    let column = table.and_then(|it| it.columns.iter().find(|it| it.id == column));
    let Some((table, column)) = table.zip(column) else { return Ok((0, None)) };
    let keys = "SELECT id FROM temp.pragma_foreign_key_list(?1) WHERE \"from\" = ?2";
    let names = [&table.name, &column.name];
    if !file.prepare(keys)?.exists(names)? {
        return Ok((0, None));
    }
    let select = format!(
        "SELECT count(*), min(parent) FROM temp.pragma_foreign_key_check(?1, 'main')
         WHERE fkid IN ({keys})"
    );
    file.query_row(&select, names, |row| row.try_into())
}

/// The full-text indexes that a release makes and rebuilds, which miss the values that are carried
/// over afterwards. It fails if the release fills a new virtual table from those in some other way.
pub fn indexes_to_fill(
    app: &App,
    version: Version,
    namesakes: &[Namesake],
) -> Result<Vec<String>, String> {
    let both = [version.0 - 1, version.0].map(|it| app.version(Version(it)));
    let ([Some(last), Some(new)], false) = (both, namesakes.is_empty()) else {
        return Ok(Vec::new());
    };
    let (tokens, mut indexes) = (Tokens::new(&new.sql), Vec::new());
    let carried = Vec::from_iter(namesakes.iter().filter_map(|it| new.schema.table(it.tables[1])));
    // One that is as it was has been made again only if the release freed its name.
    let is_freed = |name: &str| {
        tokens.all().any(|mut at| {
            tokens.is_any(at, &["DROP", "ALTER"]) && tokens.is(at + 1, "TABLE") && {
                at += 2;
                tokens.eat(&mut at, &["IF", "EXISTS"]);
                tokens.eat_name(&mut at).eq_ignore_ascii_case(name)
            }
        })
    };
    let virtual_tables = new.schema.objects.iter().filter(|it| it.kind == ObjectKind::VirtualTable);
    let made = virtual_tables.filter(|it| !last.schema.objects.contains(it) || is_freed(&it.name));
    for index in made {
        let fills = |it: &Span| {
            !tokens.is(it.start, "CREATE")
                && it.clone().any(|at| tokens.is(at, "INTO") && tokens.names(at + 1, &index.name))
        };
        for statement in tokens.statements().into_iter().filter(fills) {
            let has = |name: &str| statement.clone().any(|at| tokens.names(at, name));
            if has("rebuild") {
                indexes.push(index.name.clone());
            } else if let Some(table) = carried.iter().find(|table| has(&table.name)) {
                return Err(format!(
                    "it fills {} from what it put into {}",
                    index.name, table.name
                ));
            }
        }
    }
    Ok(indexes)
}

fn has(table: &Table, column: &Column) -> bool {
    table.columns.iter().any(|it| it.id == column.id)
}

pub fn name_in(table: &Table, column: ColumnId) -> Option<String> {
    table.columns.iter().find(|it| it.id == column).map(|it| quote(&it.name))
}
