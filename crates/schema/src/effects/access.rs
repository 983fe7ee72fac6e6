//! The tables and columns that a statement reads and writes, as SQLite tells when it compiles it.
//!
//! The authorizer names columns, also those of triggers, views and foreign keys. The program shows
//! what that leaves out: the rows that a `REPLACE` deletes, the functions that defaults call, and in
//! how many places a table is opened.

use crate::lens::Captured;
use crate::sql::mentions;
use crate::upgrade::may_read_clock;
use crate::virtual_table::listed_by;
use rusqlite::Connection;
use rusqlite::hooks::{AuthAction, AuthContext};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashMap};
use tidewater_model::{ColumnId, TableId};

/// Stands for all of a migration's temporary tables.
pub const TEMPORARY: TableId = TableId(u32::MAX);
/// Marks a `Delete` that is half of an update.
const OPFLAG_ISUPDATE: i64 = 4;
/// These may read any table, by statements of their own.
const CHECKS: [&str; 3] =
    ["pragma_foreign_key_check", "pragma_integrity_check", "pragma_quick_check"];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Access {
    /// All that it uses in any way.
    pub tables: BTreeSet<TableId>,
    /// Those whose rows it looks at.
    pub sources: BTreeSet<TableId>,
    /// Those that it opens in several places, so that one row can bear on another.
    pub revisits: BTreeSet<TableId>,
    pub reads: BTreeSet<(TableId, ColumnId)>,
    pub updates: BTreeSet<(TableId, ColumnId)>,
    pub inserts: BTreeSet<TableId>,
    pub deletes: BTreeSet<TableId>,
    /// As `deletes`, with those in which a row may make way for another.
    pub removes: BTreeSet<TableId>,
    /// Whether it draws random numbers.
    pub draws: bool,
    /// Whether it calls a function that can read the clock.
    #[serde(default)]
    pub may_read_clock: bool,
}

/// One thing that the authorizer was asked.
pub struct Touch {
    verb: Verb,
    /// `None` for a temporary one.
    table: Option<String>,
    column: String,
}

#[derive(Clone, Copy)]
enum Verb {
    Read,
    Update,
    Insert,
    Delete,
}

impl Touch {
    pub fn of(context: &AuthContext<'_>) -> Option<Self> {
        let (verb, table, column) = match context.action {
            AuthAction::Read { table_name, column_name } => (Verb::Read, table_name, column_name),
            AuthAction::Update { table_name, column_name } => {
                (Verb::Update, table_name, column_name)
            }
            AuthAction::Insert { table_name } => (Verb::Insert, table_name, ""),
            AuthAction::Delete { table_name } => (Verb::Delete, table_name, ""),
            AuthAction::Pragma { pragma_name, .. } => {
                let table = Some(format!("pragma_{pragma_name}"));
                return Some(Self { verb: Verb::Read, table, column: String::new() });
            }
            _ => return None,
        };
        let table = (context.database_name != Some("temp")).then(|| table.to_owned());
        Some(Self { verb, table, column: column.into() })
    }
}

/// A connection's tables. Any that is not among them is passed over.
#[derive(Clone)]
pub struct Tables<'a> {
    all: Vec<&'a Captured>,
    /// For each root page: its table, and whether it holds the rows themselves.
    roots: HashMap<i64, (TableId, bool)>,
    /// Whether any view or trigger [`joins_by_name`].
    has_join_by_name: bool,
    /// The full-text table whose words each `fts5vocab` or `fts4aux` table lists, by lower-case name.
    vocabularies: HashMap<String, String>,
}

impl<'a> Tables<'a> {
    /// `spoken` are as the connection's statements name them, and `stored` as its `sqlite_schema` does.
    pub fn read(
        connection: &Connection,
        [spoken, stored]: [Vec<&'a Captured>; 2],
    ) -> rusqlite::Result<Self> {
        let ids = HashMap::<_, _>::from_iter(
            stored.iter().map(|it| (it.name.to_ascii_lowercase(), it.id)),
        );
        let mut tables = Self {
            all: spoken,
            roots: HashMap::new(),
            vocabularies: HashMap::new(),
            has_join_by_name: false,
        };
        let select = "SELECT type, lower(tbl_name), rootpage, iif(rootpage, '', sql) FROM main.sqlite_schema";
        for row in connection.prepare(select)?.query_map([], |row| row.try_into())? {
            let (kind, table, root, sql): (String, String, i64, String) = row?;
            tables.roots.extend(ids.get(&table).map(|id| (root, (*id, kind == "table"))));
            tables.has_join_by_name |= kind != "table" && joins_by_name(&sql);
            if kind == "table" {
                tables.vocabularies.extend(listed_by(&sql).map(|listed| (table, listed)));
            }
        }
        Ok(tables)
    }

    /// For a statement that fires no trigger and `may_use_view` or not, if that makes a difference.
    pub(super) fn without_triggers(&self, may_use_view: impl FnOnce() -> bool) -> Option<Self> {
        (self.has_join_by_name && !may_use_view())
            .then(|| Self { has_join_by_name: false, ..self.clone() })
    }

    /// A virtual table stands for the tables behind it.
    fn named(&self, name: &str) -> Vec<&Captured> {
        let all = self.all.iter().copied();
        let name = self.vocabularies.get(&name.to_ascii_lowercase()).map_or(name, |it| it);
        let is_behind = |it: &&Captured| {
            let owner = it.name.rsplit_once('_').filter(|_| it.shadow);
            owner.is_some_and(|(owner, _)| owner.eq_ignore_ascii_case(name))
        };
        all.filter(|it| it.name.eq_ignore_ascii_case(name) || is_behind(it)).collect()
    }
}

struct Instruction {
    address: i64,
    opcode: String,
    operands: [i64; 3],
    text: Option<String>,
}

fn program(connection: &Connection, sql: &str) -> rusqlite::Result<Vec<Instruction>> {
    let mut explain = connection.prepare(&format!("EXPLAIN {sql}"))?;
    let instructions = explain.raw_query().mapped(|row| {
        Ok(Instruction {
            address: row.get(0)?,
            opcode: row.get(1)?,
            operands: [row.get(2)?, row.get(3)?, row.get(4)?],
            text: row.get(5).unwrap_or_default(),
        })
    });
    instructions.collect()
}

/// Only with our patch does the authorizer hear of the columns that `USING` and `NATURAL` compare.
fn joins_by_name(sql: &str) -> bool {
    mentions(sql, "USING") || mentions(sql, "NATURAL")
}

impl Access {
    /// Compiles a statement. `touches` then gives what the connection's authorizer was asked.
    pub fn of(
        connection: &Connection,
        sql: &str,
        tables: &Tables<'_>,
        touches: impl FnOnce() -> Vec<Touch>,
    ) -> rusqlite::Result<Self> {
        let (program, touches) = (program(connection, sql), touches());
        let (program, mut access) = (program?, Self::of_touches(&touches, tables));
        let opened = access.note_cursors(&program, &tables.roots);
        let copies_records = program.iter().any(|it| it.opcode == "RowData");
        if copies_records || tables.has_join_by_name || joins_by_name(sql) {
            let read = tables.all.iter().filter(|it| opened.contains(&it.id));
            read.for_each(|table| access.read_whole(table));
        }
        let calls = program.iter().filter(|it| it.opcode == "Function");
        let mut functions = calls.filter_map(|it| Some(it.text.as_deref()?.split_once('(')?.0));
        access.draws = functions.clone().any(|name| matches!(name, "random" | "randomblob"));
        access.may_read_clock = functions.any(may_read_clock);
        Ok(access)
    }

    /// Just what the authorizer was asked.
    pub(super) fn of_touches(touches: &[Touch], tables: &Tables<'_>) -> Self {
        let mut access = Self::default();
        touches.iter().for_each(|touch| access.note_touch(touch, tables));
        access
    }

    /// For a statement of which nothing is known.
    pub fn to_all(tables: &[&Captured]) -> Self {
        let ids = BTreeSet::from_iter(tables.iter().map(|it| it.id));
        let mut access = Self { draws: true, ..Self::default() };
        tables.iter().for_each(|table| access.read_whole(table));
        access.updates = access.reads.clone();
        for set in [&mut access.revisits, &mut access.inserts, &mut access.removes] {
            set.clone_from(&ids);
        }
        access
    }

    fn read_whole(&mut self, table: &Captured) {
        self.tables.insert(table.id);
        self.sources.insert(table.id);
        self.reads.extend(table.columns.iter().map(|it| (table.id, it.id)));
    }

    fn note_touch(&mut self, touch: &Touch, tables: &Tables<'_>) {
        let Some(name) = &touch.table else { return self.note(touch.verb, TEMPORARY, &[]) };
        if CHECKS.iter().any(|it| it.eq_ignore_ascii_case(name)) {
            tables.all.iter().for_each(|table| self.read_whole(table));
        }
        for table in tables.named(name) {
            let named = table.columns.iter().find(|it| it.name.eq_ignore_ascii_case(&touch.column));
            let all = || Vec::from_iter(table.columns.iter().map(|it| it.id));
            let columns = match (named, touch.verb) {
                _ if table.shadow => all(),
                (Some(column), Verb::Read) if column.generated.is_some() => all(),
                (Some(column), _) => vec![column.id],
                // It gives the row another rowid.
                (None, Verb::Update) => all(),
                (None, _) => Vec::new(),
            };
            self.note(touch.verb, table.id, &columns);
        }
    }

    fn note(&mut self, verb: Verb, table: TableId, columns: &[ColumnId]) {
        let columns = columns.iter().map(|column| (table, *column));
        self.tables.insert(table);
        match verb {
            Verb::Read => {
                self.sources.insert(table);
                self.reads.extend(columns);
            }
            Verb::Update if table == TEMPORARY => _ = self.inserts.insert(table),
            Verb::Update => self.updates.extend(columns),
            Verb::Insert => _ = self.inserts.insert(table),
            Verb::Delete => {
                self.deletes.insert(table);
                self.removes.insert(table);
            }
        }
    }

    /// Returns the tables that it opens and looks at. A trigger is a program of its own.
    fn note_cursors(
        &mut self,
        all: &[Instruction],
        roots: &HashMap<i64, (TableId, bool)>,
    ) -> Vec<TableId> {
        let mut places = BTreeSet::new();
        for (place, program) in all.chunk_by(|_, next| next.address > 0).enumerate() {
            let mut holding_rows = HashMap::new();
            for Instruction { opcode, operands: [cursor, root, file], .. } in program {
                let reads = matches!(opcode.as_str(), "OpenRead" | "ReopenIdx");
                if reads || opcode == "OpenWrite" {
                    let tree = if *file == 1 { Some(&(TEMPORARY, true)) } else { roots.get(root) };
                    let Some(&(table, holds_rows)) = tree else { continue };
                    self.tables.insert(table);
                    self.sources.extend(reads.then_some(table));
                    holding_rows.extend(holds_rows.then_some((cursor, table)));
                    places.extend((reads || holds_rows).then_some((table, place, cursor)));
                } else if opcode == "Delete" && root & OPFLAG_ISUPDATE == 0 {
                    self.removes.extend(holding_rows.get(cursor));
                }
            }
        }
        let places = Vec::from_iter(places.into_iter().map(|(table, ..)| table));
        let repeated = places.windows(2).filter(|pair| pair[0] == pair[1]);
        self.revisits.extend(repeated.map(|pair| pair[0]));
        places.into_iter().filter(|table| self.sources.contains(table)).collect()
    }

    pub fn written(&self) -> impl Iterator<Item = TableId> {
        let updated = self.updates.iter().map(|(table, _)| table);
        updated.chain(&self.inserts).chain(&self.removes).copied()
    }

    pub fn writes(&self, table: TableId) -> bool {
        self.written().any(|it| it == table)
    }

    /// Whether the two give the same rows in either order.
    pub fn commutes_with(&self, other: &Self) -> bool {
        let disturbs = |one: &Self, other: &Self| {
            !(one.updates.is_disjoint(&other.reads)
                && one.updates.is_disjoint(&other.updates)
                && one.inserts.is_disjoint(&other.tables)
                && one.removes.is_disjoint(&other.tables))
        };
        !disturbs(self, other) && !disturbs(other, self)
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.tables.extend(&other.tables);
        self.sources.extend(&other.sources);
        self.revisits.extend(&other.revisits);
        self.reads.extend(&other.reads);
        self.updates.extend(&other.updates);
        self.inserts.extend(&other.inserts);
        self.deletes.extend(&other.deletes);
        self.removes.extend(&other.removes);
        self.draws |= other.draws;
        self.may_read_clock |= other.may_read_clock;
    }

    /// Has one table stand for another, with these pairs of an old and a new column.
    pub(super) fn rename(&mut self, [old, new]: [TableId; 2], columns: &[(ColumnId, ColumnId)]) {
        if self.tables.contains(&old) && self.tables.contains(&new) {
            self.revisits.insert(new);
        }
        let Self { tables, sources, revisits, inserts, deletes, removes, reads, updates, .. } =
            self;
        for set in [tables, sources, revisits, inserts, deletes, removes] {
            if set.remove(&old) {
                set.insert(new);
            }
        }
        for set in [reads, updates] {
            let moved = columns.iter().filter(|(was, _)| set.contains(&(old, *was)));
            let moved = Vec::from_iter(moved.map(|(_, column)| (new, *column)));
            set.retain(|(table, _)| *table != old);
            set.extend(moved);
        }
    }
}
