//! Finds the tables that follow others, by compiling each table's writes with its triggers, and then
//! with the actions of foreign keys. That sees through views.

use crate::copy::Copy;
use crate::file::OpenFile;
use crate::pages::Store;
use crate::releases::owner_name;
use crate::{Shared, failed, tables};
use rusqlite::config::DbConfig::{SQLITE_DBCONFIG_ENABLE_FKEY, SQLITE_DBCONFIG_ENABLE_TRIGGER};
use rusqlite::hooks::{AuthContext, Authorization};
use std::sync::Arc;
use std::sync::mpsc::channel;
use tidewater_lake::Database;
use tidewater_model::changes::Op;
use tidewater_model::schema::{ObjectKind, Table};
use tidewater_model::{ColumnId, Error, Result, TableId};
use tidewater_schema::sql::{commas, quote};
use tidewater_schema::{Access, Captured, Tables, Touch};
use tidewater_transfer::content_of;

/// A kind of write to the feeder that may write to the follower.
#[derive(Clone, PartialEq)]
pub struct Link {
    pub feeder: String,
    pub follower: String,
    /// What a record has of the feeder after such a write. A change of key is a delete and an insert.
    pub causes: &'static [Op],
    /// What it may then have of the follower.
    pub effects: Vec<Op>,
    pub is_virtual: bool,
    /// Otherwise it is a foreign key's action.
    pub is_trigger: bool,
    /// The tables whose other rows the triggers look at, apart from the follower.
    pub reads: Vec<String>,
}

impl Link {
    pub fn updates_another(&self) -> bool {
        self.is_trigger && self.feeder != self.follower && self.effects.contains(&Op::Update)
    }
}

/// A column that a trigger computes from another of its own table, whenever that one is set.
#[derive(Clone, Copy, PartialEq)]
pub struct Conversion {
    pub table: TableId,
    pub from: ColumnId,
    pub to: ColumnId,
}

/// What one schema's triggers and foreign keys do.
#[derive(Default)]
struct Compiled {
    links: Vec<Link>,
    conversions: Vec<Conversion>,
}

#[derive(Default)]
pub struct Links {
    /// Those that no trigger made at the earlier state.
    pub new_conversions: Vec<Conversion>,
    pub then: Vec<Link>,
    pub now: Vec<Link>,
    /// The tables of both states. An app's table has today's name in both.
    pub tables: [Vec<Table>; 2],
}

impl Links {
    pub fn between(shared: &Shared, [past, current]: [&Database; 2]) -> Result<Self> {
        let app = &shared.release(current.app, current.version)?.app;
        let today = tables::stored(app.as_ref(), current)?;
        let of = |state: &Database, store: &Store| {
            let stored =
                tables::stored(shared.release(state.app, state.version)?.app.as_ref(), state)?;
            let renamed = |table: &Table| {
                let now = today.iter().find(|it| it.id == table.id && it.id.belongs_to_app());
                now.unwrap_or(table).clone()
            };
            let named = Vec::from_iter(stored.iter().map(renamed));
            Ok::<_, Error>((compile(OpenFile::new(shared, store)?, [&stored, &named])?, named))
        };
        let [then, now] =
            [past, current].map(|it| of(it, &Copy::new(shared, Arc::new(it.clone()))?.store));
        let ((mut then, named), (mut now, _)) = (then?, now?);
        // Older clients go on firing the triggers that a release dropped along with a table or column.
        for [last, next] in app.iter().flat_map(|app| app.steps(app.oldest_live(), current.version))
        {
            let [old, new] = [&last.schema, &next.schema];
            let is_kept = |table: &Table| {
                let kept = new.table(table.id).map_or(&[][..], |it| &it.columns);
                table.columns.iter().all(|column| kept.iter().any(|it| it.id == column.id))
            };
            let mut triggers = old.objects.iter().filter(|it| it.kind == ObjectKind::Trigger);
            if triggers.any(|it| !new.objects.contains(it)) && !old.tables.iter().all(is_kept) {
                let state = Database { version: last.version, own_schema: None, ..current.clone() };
                let store = shared.live_release(state.app, state.version)?.new_database(shared)?;
                let (former, _) = of(&state, &store)?;
                for side in [&mut now]
                    .into_iter()
                    .chain((last.version <= past.version).then_some(&mut then))
                {
                    side.links.extend_from_slice(&former.links);
                    side.conversions.extend_from_slice(&former.conversions);
                }
            }
        }
        let mut new_conversions = now.conversions;
        new_conversions.retain(|it| !then.conversions.contains(it));
        Ok(Self { new_conversions, then: then.links, now: now.links, tables: [named, today] })
    }

    /// Whether it is a trigger's, and no trigger linked its two tables at the earlier state.
    pub fn is_new(&self, link: &Link) -> bool {
        let is_alike = |it: &Link| {
            it.is_trigger && [&it.feeder, &it.follower] == [&link.feeder, &link.follower]
        };
        link.is_trigger && link.feeder != link.follower && !self.then.iter().any(is_alike)
    }

    /// Whether its trigger may look for a row of the follower that has been deleted, to update it. It
    /// can't if the feeder's rows are deleted along with that row.
    pub fn may_miss_a_row(&self, link: &Link) -> bool {
        let cascades = |it: &Link| {
            !it.is_trigger
                && [&it.feeder, &it.follower] == [&link.follower, &link.feeder]
                && it.effects == [Op::Delete]
        };
        link.updates_another() && !self.now.iter().any(cascades)
    }

    pub fn all(&self) -> impl Iterator<Item = &Link> + Clone {
        self.now.iter().chain(self.then.iter().filter(|it| !self.now.contains(it)))
    }
}

/// `stored` are the file's tables, and `named` the same with the names that the links are to have.
fn compile(mut file: OpenFile, [stored, named]: [&[Table]; 2]) -> Result<Compiled> {
    // An R*Tree can't be opened without its root.
    for nodes in stored.iter().filter(|it| it.shadow && it.name.ends_with("_node")) {
        let root =
            format!("INSERT OR IGNORE INTO {} VALUES (1, zeroblob(1024))", quote(&nodes.name));
        file.connection.execute(&root, []).map_err(failed)?;
    }
    file.stop_loading()?;
    let (file, captured) =
        (&mut file.connection, Vec::from_iter(stored.iter().map(Captured::from)));
    let all = Vec::from_iter(&captured);
    let known = Tables::read(file, [all.clone(), all.clone()]).map_err(failed)?;
    let (sender, touches) = channel();
    let note = move |context: AuthContext<'_>| {
        Touch::of(&context).into_iter().for_each(|touch| _ = sender.send(touch));
        Authorization::Allow
    };
    file.authorizer(Some(note)).map_err(failed)?;
    let Compiled { mut links, mut conversions } = Compiled::default();
    for is_trigger in [true, false] {
        file.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, is_trigger).map_err(failed)?;
        file.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, !is_trigger).map_err(failed)?;
        let tables = || stored.iter().zip(named).filter(|it| it.0.id != TableId::SEQUENCE);
        for (table, feeder) in tables().filter(|it| !it.0.shadow) {
            for (causes, sql) in writes(table, is_trigger) {
                touches.try_iter().for_each(drop);
                let access = match Access::of(file, &sql, &known, || touches.try_iter().collect()) {
                    Ok(access) => access,
                    // One of the triggers is broken, and another write may still fire the rest.
                    Err(_) if is_trigger => Access::to_all(&all),
                    // SQLite refuses every write that such a key concerns.
                    Err(_) => continue,
                };
                if is_trigger
                    && causes == [Op::Update]
                    && access.reads.iter().any(|it| it.0 == table.id)
                {
                    let setting = |sql: &str| {
                        touches.try_iter().for_each(drop);
                        Access::of(file, sql, &known, || touches.try_iter().collect()).ok()
                    };
                    conversions.extend(conversions_in(table, setting));
                }
                for (own, follower) in tables().filter(|it| access.writes(it.0.id)) {
                    let name = owner_name(follower);
                    let is_read = |it: &&Table| {
                        let read =
                            if it.id == table.id { &access.revisits } else { &access.sources };
                        read.contains(&it.id) && owner_name(it) != name
                    };
                    let link = Link {
                        feeder: feeder.name.clone(),
                        follower: name.into(),
                        causes,
                        effects: effects(&access, [table, own], causes),
                        is_virtual: own.shadow,
                        is_trigger,
                        reads: named
                            .iter()
                            .filter(is_read)
                            .map(|it| owner_name(it).into())
                            .collect(),
                    };
                    // An index with a `content` table goes back with that table.
                    let has_content = own.shadow
                        && content_of(file, owner_name(own))?.is_some_and(|it| !it.is_empty());
                    if !link.effects.is_empty() && !has_content && links.last() != Some(&link) {
                        links.push(link);
                    }
                }
            }
        }
    }
    Ok(Compiled { links, conversions })
}

/// `compile` says what a statement and its triggers do. A trigger that only stamps a row reads no value of it.
fn conversions_in(
    table: &Table,
    mut compile: impl FnMut(&str) -> Option<Access>,
) -> Vec<Conversion> {
    let mut found = Vec::new();
    for from in table.columns.iter().filter(|it| it.generated.is_none()) {
        let [name, column] = [&table.name, &from.name].map(|it| quote(it));
        let access = compile(&format!("UPDATE {name} NOT INDEXED SET {column} = ?1"));
        let access = access.filter(|it| it.reads.contains(&(table.id, from.id)));
        let set = access.into_iter().flat_map(|it| it.updates);
        let set = set.filter(|it| it.0 == table.id && it.1 != from.id);
        found.extend(set.map(|(table, to)| Conversion { table, from: from.id, to }));
    }
    found
}

/// A statement for each kind of write. A trigger fires even if a key is set to the value that it has.
fn writes(table: &Table, is_trigger: bool) -> Vec<(&'static [Op], String)> {
    let name = quote(&table.name);
    let update = |with_key: bool| {
        let columns = table.columns.iter().filter(|it| it.generated.is_none());
        let columns = columns.filter(|it| with_key || !table.primary_key.contains(&it.id));
        let sets = commas(columns.map(|it| format!("{} = ?1", quote(&it.name))));
        format!("UPDATE {name} NOT INDEXED SET {sets}")
    };
    vec![
        (&[Op::Insert], format!("INSERT INTO {name} DEFAULT VALUES")),
        (&[Op::Update], update(is_trigger)),
        (&[Op::Delete, Op::Insert], update(true)),
        (&[Op::Delete], format!("DELETE FROM {name} NOT INDEXED")),
    ]
}

/// The statement's own write is none of them.
fn effects(access: &Access, [feeder, follower]: [&Table; 2], causes: &[Op]) -> Vec<Op> {
    let (id, is_own) = (follower.id, feeder.id == follower.id);
    let sets = |column| access.updates.contains(&(id, column));
    let sets_key = !is_own && follower.primary_key.iter().copied().any(sets);
    let may = |op: &Op| match op {
        _ if follower.shadow => true,
        _ if is_own && (causes.contains(op) || causes.len() > 1) => false,
        Op::Insert => access.inserts.contains(&id) || sets_key,
        Op::Update => follower.columns.iter().any(|it| sets(it.id)),
        Op::Delete if is_own => access.deletes.contains(&id),
        Op::Delete => access.removes.contains(&id) || sets_key,
    };
    [Op::Insert, Op::Update, Op::Delete].into_iter().filter(may).collect()
}
