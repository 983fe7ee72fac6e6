//! Compiles a plan's statements, each on an empty database that has the schema of its stage.

use super::Effect;
use super::access::{Access, TEMPORARY, Tables, Touch};
use crate::lens::Captured;
use crate::names::Names;
use crate::plan::{Action, Merge, Stage};
use crate::publish::scratch;
use crate::sql::{Tokens, quote};
use rusqlite::Connection;
use rusqlite::config::DbConfig::{SQLITE_DBCONFIG_ENABLE_FKEY, SQLITE_DBCONFIG_ENABLE_TRIGGER};
use rusqlite::hooks::{AuthContext, Authorization};
use std::sync::mpsc::{Receiver, channel};
use tidewater_model::schema::ObjectKind;

pub fn statements(stages: &[Stage]) -> Vec<Effect> {
    let (mut effects, mut temporary) = (Vec::new(), Vec::new());
    for stage in stages {
        stage.merge.iter().for_each(|merge| follow_merge(&mut effects, merge));
        let tables = Vec::from_iter(stage.schema.tables.iter().map(Captured::from));
        let mut bench = None;
        for step in &stage.steps {
            let (sql, foreign_keys) = match &step.action {
                Action::Run { sql, settings } => (sql, settings.foreign_keys),
                Action::Protect { select, .. } | Action::Refuse { select, .. } => (select, false),
                _ => continue,
            };
            let ready =
                bench.get_or_insert_with(|| Bench::new(stage, &tables, &temporary)).as_mut().ok();
            let effect = match ready {
                Some(ready) if Tokens::new(sql).is_any(0, &["CREATE", "ALTER", "DROP"]) => {
                    let effect = ready.effect(sql, false).ok();
                    temporary = ready.temporary_after(sql).unwrap_or(temporary);
                    bench = None;
                    // Only `CREATE TABLE … AS` uses rows.
                    let Some(effect) = effect.filter(|it| !it.all.sources.is_empty()) else {
                        continue;
                    };
                    Some(filling_temporary(effect))
                }
                ready => ready.and_then(|it| it.effect(sql, foreign_keys).ok()),
            };
            effects.push(effect.unwrap_or_else(|| {
                let all = Access::to_all(&Vec::from_iter(&tables));
                Effect { own: all.clone(), all, is_copy: false }
            }));
        }
    }
    effects.dedup();
    effects
}

fn filling_temporary(Effect { all, .. }: Effect) -> Effect {
    let Access { sources, reads, draws, may_read_clock, .. } = all;
    let (tables, inserts) = (sources.clone(), [TEMPORARY].into());
    let all =
        Access { tables, sources, reads, inserts, draws, may_read_clock, ..Access::default() };
    Effect { own: all.clone(), all, is_copy: false }
}

/// A rebuild loses nothing by emptying its new table before the copy, or its old one after it.
fn follow_merge(effects: &mut [Effect], Merge { table, replacement, columns, .. }: &Merge) {
    let copies =
        |it: &Effect| it.own.inserts.contains(replacement) && it.own.sources.contains(table);
    let copy = effects.iter().position(copies);
    for (at, effect) in effects.iter_mut().enumerate() {
        effect.is_copy |= copy == Some(at);
        let idle = copy.map(|copy| if at <= copy { replacement } else { table });
        for access in [&mut effect.own, &mut effect.all] {
            if let Some(idle) = idle {
                access.deletes.remove(idle);
                access.removes.remove(idle);
            }
            access.rename([*replacement, *table], columns);
        }
    }
}

struct Bench<'a> {
    connection: Connection,
    tables: Tables<'a>,
    views: Vec<String>,
    touches: Receiver<Touch>,
}

impl<'a> Bench<'a> {
    fn new(stage: &Stage, tables: &'a [Captured], temporary: &[String]) -> rusqlite::Result<Self> {
        let (mut connection, names) = (scratch(&stage.schema)?, Names::of(&stage.schema));
        // A rebuild's copy also fills the hidden columns that say where its rows came from.
        for table in &stage.schema.tables {
            let stored = stage.storage.table(table.id).into_iter().flat_map(|it| &it.columns);
            for column in stored.filter(|it| table.columns.iter().all(|known| known.id != it.id)) {
                let (name, column) = (quote(&table.name), names.column(table.id, column.id));
                connection.execute(&format!("ALTER TABLE {name} ADD {column} ANY"), [])?;
            }
        }
        for sql in temporary {
            connection.execute(&sql.replacen("CREATE TABLE", "CREATE TEMP TABLE", 1), [])?;
        }
        let tables = Tables::read(&connection, [tables; 2].map(Vec::from_iter))?;
        let (sender, touches) = channel();
        connection.authorizer(Some(move |context: AuthContext<'_>| {
            Touch::of(&context).into_iter().for_each(|touch| _ = sender.send(touch));
            Authorization::Allow
        }))?;
        let views = stage.schema.objects.iter().filter(|it| it.kind == ObjectKind::View);
        Ok(Self { connection, tables, views: views.map(|it| it.name.clone()).collect(), touches })
    }

    fn effect(&self, sql: &str, foreign_keys: bool) -> rusqlite::Result<Effect> {
        let alone = self.tables.without_triggers(|| {
            let tokens = Tokens::new(sql);
            tokens
                .all()
                .any(|at| self.views.iter().any(|it| tokens.name(at).eq_ignore_ascii_case(it)))
        });
        let access = |reacts: bool| {
            let tables = alone.as_ref().filter(|_| !reacts).unwrap_or(&self.tables);
            self.connection.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, reacts)?;
            self.connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, reacts && foreign_keys)?;
            self.touches.try_iter().for_each(drop);
            Access::of(&self.connection, sql, tables, || self.touches.try_iter().collect())
        };
        let all = access(true)?;
        // A view takes no write without its triggers.
        Ok(Effect { own: access(false).unwrap_or_else(|_| all.clone()), all, is_copy: false })
    }

    /// Runs DDL, and gives the definitions of the temporary tables and their indexes.
    fn temporary_after(&self, ddl: &str) -> rusqlite::Result<Vec<String>> {
        self.connection.execute(ddl, [])?;
        let select =
            "SELECT sql FROM temp.sqlite_schema WHERE sql NOTNULL AND name NOT GLOB 'sqlite_*'";
        self.connection.prepare(select)?.query_map([], |row| row.get(0))?.collect()
    }
}
