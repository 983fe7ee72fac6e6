//! Upgrades a throwaway copy, and notes the rowids that SQLite gives out on the way.
//!
//! An upgrade logs only net changes. So only this tells a row that was updated, or inserted again
//! under its own id, from a new one that took its rowid.

use crate::lens::{Captured, Lens};
use crate::plan::Plan;
use crate::sql::{cause, quote, rowid_name};
use crate::storage::TreeKey;
use crate::{App, Inputs, Large, Recorder, upgrade_large};
use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::mpsc::channel;
use tidewater_model::changes::Changes;
use tidewater_model::{TableId, Version};

pub type GivenRowids = BTreeSet<(TableId, i64)>;

/// What a trigger sees before an insert that leaves the rowid to SQLite.
const UNCHOSEN: i64 = -1;

/// `connection` must have a transaction open. It fails with the reason why the rows don't fit.
pub fn rehearse(
    connection: &Connection,
    (app, [from, to]): (&App, [Version; 2]),
    inputs: &Inputs,
    watched: &[TableId],
) -> Result<GivenRowids, String> {
    let (sender, given) = channel();
    let is_unchosen = RefCell::new(HashMap::new());
    let note = move |call: &mut Context<'_>| {
        let (table, is_after, rowid) = (TableId(call.get(0)?), call.get(1)?, call.get(2)?);
        let mut is_unchosen = is_unchosen.borrow_mut();
        match is_after {
            false => _ = is_unchosen.insert(table, rowid == UNCHOSEN),
            true if is_unchosen.remove(&table) == Some(true) => _ = sender.send((table, rowid)),
            true => {}
        }
        Ok(true)
    };
    let failed = |error: rusqlite::Error| cause(&error);
    connection
        .create_scalar_function("__tw_inserts", 3, FunctionFlags::SQLITE_UTF8, note)
        .map_err(failed)?;
    let tables = with_replacements(app, [from, to], watched)?;
    let mut watcher = Watcher { connection, tables, triggers: Vec::new(), error: None };
    let keys = Connection::open_in_memory().map_err(failed)?;
    let large = Large { keys: &keys, emit: &mut |_| {} };
    upgrade_large(connection, app, from, to, inputs, &mut watcher, large)
        .map_err(|failure| failure.to_string())?;
    watcher.error.map(failed).map_or_else(|| Ok(given.try_iter().collect()), Err)
}

/// Each table to watch, with the one that it stands for. Only ids outlast a rebuild.
fn with_replacements(
    app: &App,
    [from, to]: [Version; 2],
    watched: &[TableId],
) -> Result<HashMap<TableId, TableId>, String> {
    let mut tables = HashMap::from_iter(watched.iter().map(|id| (*id, *id)));
    for version in app.changing_rows(from).filter(|it| *it <= to) {
        let plan = Plan::of(&app.version(version).expect("it was listed"));
        for stage in plan.map_err(|error| error.message)?.stages {
            let Some(merge) = stage.merge.filter(|it| watched.contains(&it.table)) else {
                continue;
            };
            let key = stage.storage.table(merge.table).map(|it| &it.key);
            if matches!(key, Some(TreeKey::RowidAlias(_))) {
                tables.insert(merge.replacement, merge.table);
            }
        }
    }
    Ok(tables)
}

/// Its triggers last for one statement, as tables are renamed and rebuilt in between.
struct Watcher<'a> {
    connection: &'a Connection,
    tables: HashMap<TableId, TableId>,
    triggers: Vec<String>,
    error: Option<rusqlite::Error>,
}

impl Watcher<'_> {
    fn run(&mut self, sql: &str) {
        self.error = self.error.take().or(self.connection.execute_batch(sql).err());
    }
}

impl Recorder for Watcher<'_> {
    fn watch(&mut self, lens: Arc<Lens>) {
        for table in lens.tables().filter(|it| !it.shadow && !it.without_rowid) {
            let rowid = rowid_name(table.columns.iter().map(|it| it.name.as_str()));
            let Some((id, rowid)) = self.tables.get(&table.id).copied().zip(rowid) else {
                continue;
            };
            for (time, is_after) in [("BEFORE", 0), ("AFTER", 1)] {
                let (name, on) = (format!("__tw_{time}_{}", table.id), quote(&table.name));
                self.run(&format!(
                    "CREATE TEMP TRIGGER {name} {time} INSERT ON main.{on} \
                     BEGIN SELECT __tw_inserts({id}, {is_after}, NEW.{rowid}); END"
                ));
                self.triggers.push(name);
            }
        }
    }

    fn take(&mut self) -> Option<Changes> {
        while let Some(name) = self.triggers.pop() {
            self.run(&format!("DROP TRIGGER IF EXISTS temp.{name}"));
        }
        None
    }

    fn own_tables(&self) -> Vec<Captured> {
        Vec::new()
    }
}
