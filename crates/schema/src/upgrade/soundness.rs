//! Tells which views and triggers a statement has broken, where SQLite was told not to.

use super::misfit;
use crate::sql::{commas, quote};
use rusqlite::Connection;

/// The statements that run the database's views and triggers and that compile, each with an object's name.
pub struct Sound(Vec<(String, String)>);

impl Sound {
    pub fn of(connection: &Connection) -> rusqlite::Result<Self> {
        let mut objects = connection.prepare(
            "SELECT DISTINCT type = 'view', tbl_name FROM main.sqlite_schema WHERE type IN ('view', 'trigger')",
        )?;
        let mut columns =
            connection.prepare("SELECT name FROM temp.pragma_table_info(?, 'main')")?;
        let mut statements = Vec::new();
        for object in objects.query_map([], |row| <(bool, String)>::try_from(row))? {
            let (is_view, name) = object?;
            let table = format!("main.{}", quote(&name));
            if is_view {
                statements.push((format!("view {name}"), format!("SELECT * FROM {table}")));
                continue;
            }
            // A view that is broken has no columns.
            let names = columns.query_map([&name], |row| row.get::<_, String>(0))?;
            let all = commas(names.map_while(Result::ok).map(|it| quote(&it) + " = NULL"));
            let writes = [
                format!("INSERT INTO {table} DEFAULT VALUES"),
                format!("UPDATE {table} SET {all}"),
                format!("DELETE FROM {table}"),
            ];
            statements.extend(writes.map(|sql| (format!("trigger on {name}"), sql)));
        }
        statements.retain(|(_, sql)| connection.prepare(sql).is_ok());
        Ok(Self(statements))
    }

    pub fn refuse_breakage(&self, connection: &Connection) -> rusqlite::Result<()> {
        self.0.iter().try_for_each(|(object, sql)| {
            let compiled = connection.prepare(sql).map(drop).or_else(|error| {
                // That is a shadow table, which the same file may make again.
                let is_missing = crate::sql::cause(&error).starts_with("no such table");
                if is_missing { Ok(()) } else { Err(error) }
            });
            compiled.map_err(|error| {
                misfit(format!(
                    "the database's own {object} can't follow a virtual table that is renamed ({}): \
                     name its columns with their tables, or drop it",
                    crate::sql::cause(&error)
                ))
            })
        })
    }
}
