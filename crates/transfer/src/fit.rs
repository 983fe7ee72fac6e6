//! Checks that a file fits the app that it is imported into.

use crate::contents::{self, Object, SEQUENCES};
use crate::{TableSql, is_same, unreadable};
use rusqlite::config::DbConfig::{SQLITE_DBCONFIG_ENABLE_FKEY, SQLITE_DBCONFIG_ENABLE_TRIGGER};
use rusqlite::{Connection, OptionalExtension, params_from_iter};
use std::collections::BTreeMap;
use tidewater_model::{Code, Error, Result, Value};
use tidewater_schema::sql::definition::{ClauseKind, ColumnDefinition, TableDefinition};
use tidewater_schema::sql::{Tokens, cause, commas, mentions, quote};
use tidewater_schema::{from_sqlite, to_sqlite};

fn misfit(cause: String) -> Error {
    Code::BadRequest.error(format!(
        "the file doesn't match the app's newest version, as {cause}: \
         migrate the file first, or import it without an app"
    ))
}

pub fn check_columns(
    file: &Connection,
    objects: &[Object],
    app: &Connection,
    made: &[Object],
) -> Result<()> {
    let columns = |connection, table| -> Result<Vec<String>> {
        let mut names = contents::columns(connection, table)?.0;
        names.iter_mut().for_each(|name| name.make_ascii_lowercase());
        names.sort();
        Ok(names)
    };
    for Object { name, .. } in made.iter().filter(|made| made.has_rows() && made.name != SEQUENCES)
    {
        let is_it = |object: &Object| object.has_rows() && object.name.eq_ignore_ascii_case(name);
        let cause = match (objects.iter().any(is_it), columns(file, name)?, columns(app, name)?) {
            (false, ..) => format!("it has no table {name}"),
            (_, found, wanted) if found == wanted => continue,
            (_, found, wanted) => {
                format!(
                    "its {name} has {}, but the app's has {}",
                    found.join(", "),
                    wanted.join(", ")
                )
            }
        };
        return Err(misfit(cause));
    }
    Ok(())
}

fn words(sql: &str) -> Vec<String> {
    let tokens = Tokens::new(sql);
    let word = |at| match tokens.is_literal(at) {
        true => tokens.word(at).into(),
        false => tokens.name(at).to_ascii_lowercase(),
    };
    tokens.all().filter(|at| !tokens.is(*at, "ASC")).map(word).collect()
}

/// Whether two definitions of a table have the same generated columns.
pub fn generate_alike(one: &Object, other: &Object) -> bool {
    let formulas = |table: &Object| {
        let tokens = Tokens::new(&table.sql);
        let formula = |column: &ColumnDefinition| {
            let mut clause = column.clause(ClauseKind::Generated)?;
            tokens.eat(&mut clause.start, &["GENERATED", "ALWAYS"]);
            Some((tokens.name(column.span.start).to_ascii_lowercase(), words(tokens.text(clause))))
        };
        BTreeMap::from_iter(TableDefinition::new(&tokens).columns.iter().filter_map(formula))
    };
    formulas(one) == formulas(other)
}

/// What the file has under one of the app's names is left out, so it must be the same thing.
pub fn check_objects(
    (file, objects): (&Connection, &[Object]),
    (app, made): (&Connection, &[Object]),
    declared: &[String],
) -> Result<()> {
    let declared = Vec::from_iter(declared.iter().map(|sql| words(sql)));
    for object in objects {
        let Some(apps) = made.iter().find(|it| it.is_named_as(object)) else { continue };
        let name = &object.name;
        if object.has_rows() && apps.has_rows() {
            let (stored, generated) = contents::columns(app, name)?;
            let is_lacked = |column: &String| {
                !stored.iter().chain(&generated).any(|it| it.eq_ignore_ascii_case(column))
            };
            if let Some(column) = contents::columns(file, name)?.1.into_iter().find(is_lacked) {
                return Err(misfit(format!("its {name} has {column}, and the app's doesn't")));
            }
        } else if words(&object.sql) != words(&apps.sql) && !declared.contains(&words(&object.sql))
        {
            return Err(misfit(format!(
                "its {name} is `{}`, but the app's is `{}`",
                object.sql, apps.sql
            )));
        }
    }
    Ok(())
}

/// What becomes the database's own can't have a name that any live version has.
pub fn check_names(objects: &[Object], made: &[Object], reserved: &[String]) -> Result<()> {
    let mut own = objects.iter().filter(|object| !made.iter().any(|it| it.is_named_as(object)));
    let is_reserved = |name: &str| reserved.iter().any(|it| it.eq_ignore_ascii_case(name));
    own.find(|it| it.name != SEQUENCES && is_reserved(&it.name)).map_or(Ok(()), |it| {
        Err(misfit(format!("its {} has a name that a live version of the app uses", it.name)))
    })
}

/// The app's `INTEGER PRIMARY KEY` takes the place of the file's rowid, which a virtual table's rows may
/// stand for.
pub fn check_rowids(
    (file, objects): (&Connection, &[Object]),
    (app, made): (&Connection, &[Object]),
) -> Result<()> {
    for Object { name, .. } in made.iter().filter(|it| it.kind == "table") {
        let may_go_by_rowid = |it: &&Object| {
            let content = it.option("content");
            let is_direct =
                content.as_ref().is_none_or(|it| it.is_empty() || it.eq_ignore_ascii_case(name))
                    && it.option("content_rowid").is_none_or(|it| is_rowid(&it));
            it.kind == "virtual"
                && (is_direct
                    || content.is_some_and(|view| reads_rowid((file, objects), &view, name)))
        };
        let Some(index) = objects.iter().find(may_go_by_rowid) else { continue };
        let alias = "SELECT name FROM temp.pragma_table_info(?1) WHERE pk
                     AND NOT EXISTS (SELECT 1 FROM temp.pragma_index_list(?1) WHERE origin = 'pk')";
        let key = app.query_row(alias, [name], |row| row.get::<_, String>(0)).optional();
        let sql = contents::table_sql_with(file, name, &[])?;
        let Some(key) = key.map_err(unreadable)?.filter(|_| sql.has_rowid()) else { continue };
        let (table, rowid) = (quote(name), &sql.names()[0]);
        let moved = format!("SELECT 1 FROM {table} WHERE {rowid} IS NOT {}", quote(&key));
        if contents::first_row(file, &moved, &[])?.is_some() {
            return Err(misfit(format!(
                "the app's INTEGER PRIMARY KEY would give rows of {name} other rowids than {} may know \
                 them by",
                index.name
            )));
        }
    }
    Ok(())
}

fn is_rowid(name: &str) -> bool {
    ["rowid", "_rowid_", "oid"].iter().any(|it| it.eq_ignore_ascii_case(name))
}

/// Whether `view` is one, and may read a table's rowid, itself or through other views.
fn reads_rowid((file, objects): (&Connection, &[Object]), view: &str, table: &str) -> bool {
    let mut others = Vec::from_iter(objects.iter().filter(|it| it.kind == "view"));
    let mut found = Vec::from_iter(others.extract_if(.., |it| it.name.eq_ignore_ascii_case(view)));
    while let Some(Object { sql, .. }) = found.pop() {
        let tokens = Tokens::new(sql);
        // A view may give another column that name.
        let mut query = tokens.all().skip_while(|at| !tokens.is(*at, "AS"));
        let is_anothers = |at: usize| {
            let mut tables = objects
                .iter()
                .filter(|it| it.kind == "table" && !it.name.eq_ignore_ascii_case(table));
            tokens.follows(at, &["."]) && tables.any(|it| tokens.names(at - 2, &it.name))
        };
        // Within one `SELECT`, a bare name is a column of a joined table before it is a rowid.
        let is_column = |at: usize| {
            let joined = tokens.all().filter(|at| tokens.follows(*at, &["FROM", "JOIN"]));
            let columns = joined.flat_map(|at| contents::declared_columns(file, &tokens.name(at)));
            !tokens.follows(at, &["."])
                && tokens.all().filter(|at| tokens.is(*at, "FROM")).count() == 1
                && columns.flatten().any(|it| tokens.names(at, &it))
        };
        if mentions(sql, table)
            && query.any(|at| {
                is_rowid(&tokens.name(at))
                    && !tokens.follows(at, &["AS"])
                    && !is_anothers(at)
                    && !is_column(at)
            })
        {
            return true;
        }
        found.extend(others.extract_if(.., |it| mentions(sql, &it.name)));
    }
    false
}

/// Tries a file's rows in an empty database of the app. A home checks none of this while it loads.
pub struct Trial<'a> {
    app: &'a Connection,
    retyped: &'a [String],
}

impl<'a> Trial<'a> {
    pub fn begin(app: &'a Connection, retyped: &'a [String]) -> Result<Self> {
        for switch in [SQLITE_DBCONFIG_ENABLE_FKEY, SQLITE_DBCONFIG_ENABLE_TRIGGER] {
            app.set_db_config(switch, false).map_err(unreadable)?;
        }
        app.execute_batch("BEGIN").map(|()| Self { app, retyped }).map_err(unreadable)
    }

    /// One of the file's own tables is tried only for the sake of its stored generated columns.
    pub fn with_own(&self, table: &Object, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let run = |sql: &str| self.app.execute_batch(sql).map_err(unreadable);
        run("PRAGMA ignore_check_constraints = ON").and_then(|()| run(&table.sql))?;
        work()?;
        run(&table.drop().unwrap_or_default())
            .and_then(|()| run("PRAGMA ignore_check_constraints = OFF"))
    }

    /// Refuses a row that breaks a constraint, or that would not keep each of its values. `row` is
    /// one of `whole`, which goes on from `table` with columns that are to be computed again.
    pub fn add(&self, name: &str, [table, whole]: [&TableSql; 2], row: &[Value]) -> Result<()> {
        let refused = |error| misfit(format!("a row of {name} is refused ({})", cause(&error)));
        // The app's key may take the place of the file's rowid.
        let first = usize::from(table.has_rowid());
        let sql =
            format!("{} RETURNING {}", table.insert(1, "ABORT"), commas(&whole.names()[first..]));
        let values = params_from_iter(row[..table.width()].iter().map(|it| to_sqlite(it.as_ref())));
        let changed = |stored: &rusqlite::Row| {
            let is_kept = |at: usize| {
                is_same(row[at].as_ref(), from_sqlite(stored.get_ref_unwrap(at - first)))
            };
            Ok((first..row.len()).find(|at| !is_kept(*at)))
        };
        let insert = || self.app.prepare_cached(&sql)?.query_row(values, changed);
        let Some(at) = tidewater_sqlite::giving_stored(self.app, insert).map_err(refused)? else {
            return Ok(());
        };
        let (column, class) =
            (&whole.names()[at], row[at].as_ref().class().map_or("null", |it| it.name()));
        Err(match at < table.width() {
            true => misfit(format!(
                "the app's {column} of {name} would convert a value of type {class}"
            )),
            false => Code::BadRequest.error(format!(
                "the generated column {column} of {name} holds a value that this SQLite computes \
                 otherwise: make it an ordinary column to keep its values, or update its rows with \
                 SQLite {}",
                rusqlite::version()
            )),
        })
    }

    /// A key that `file` declares alike is judged there if a retyped column has no affinity here, or
    /// if its parent is one of the file's own tables.
    pub fn finish(self, file: &Connection) -> Result<()> {
        let broken =
            "SELECT DISTINCT c.\"table\", c.parent, c.fkid FROM temp.pragma_foreign_key_check c";
        let read = || self.app.prepare(broken)?.query_map([], |row| row.try_into())?.collect();
        let broken: Vec<(String, String, i64)> = match read() {
            // A key that names no unique columns is the app's fault, and holds for no database.
            Err(error) if cause(&error).contains("foreign key mismatch") => return Ok(()),
            read => read.map_err(unreadable)?,
        };
        // Each with its parent's columns and their collations, if the app has that parent.
        let keys = "SELECT id, lower(parent || ' ' || group_concat(own || iif(?3, ' ' || theirs || ' ' || (
                SELECT coalesce(min(upper(c.coll)), '')
                FROM temp.pragma_index_list(parent) i, temp.pragma_index_xinfo(i.name) c
                WHERE i.\"unique\" AND c.key AND c.name = theirs COLLATE NOCASE AND upper(c.coll) <> 'BINARY'
            ), ''))) AS key
            FROM (
                SELECT k.id, k.\"table\" AS parent, k.\"from\" AS own, coalesce(k.\"to\", (
                    SELECT name FROM temp.pragma_table_info(k.\"table\") WHERE pk = k.seq + 1
                ), '') AS theirs FROM temp.pragma_foreign_key_list(?1) k
            ) GROUP BY id";
        for (child, parent, id) in broken {
            // A key whose parent a release has dropped constrains nothing.
            let has_parent = |it: &Connection| it.table_exists(None, parent.as_str());
            let is_apps = has_parent(self.app).map_err(unreadable)?;
            if !(is_apps || has_parent(file).map_err(unreadable)?) {
                continue;
            }
            let its_key = format!("SELECT key FROM ({keys}) WHERE id = ?2");
            let key: String = self
                .app
                .query_row(&its_key, (&child, id, is_apps), |row| row.get(0))
                .map_err(unreadable)?;
            let holds = format!(
                "SELECT 1 FROM ({keys}) WHERE key = ?2 AND id NOT IN (SELECT fkid FROM temp.pragma_foreign_key_check(?1))"
            );
            let holds = file.prepare(&holds).and_then(|mut it| it.exists((&child, &key, is_apps)));
            let is_retyped =
                |table: &String| self.retyped.iter().any(|it| it.eq_ignore_ascii_case(table));
            let is_judged_there = !is_apps || is_retyped(&child) || is_retyped(&parent);
            if !(is_judged_there && holds.unwrap_or(false)) {
                return Err(misfit(format!("a row of {child} refers to one that {parent} lacks")));
            }
        }
        Ok(())
    }
}
