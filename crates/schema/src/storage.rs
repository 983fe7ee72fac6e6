//! How a version is stored: the newest tables, indexes and triggers, plus the dropped tables and
//! columns that a live version still knows. It holds ids and templates, and no version's names.

use crate::names::{Names, column_mark, table_mark};
use crate::retyping;
use crate::sql::affinity::{Affinity, allowed_classes};
use crate::sql::definition::{ClauseKind, TableDefinition};
use crate::sql::{Edits, Tokens, commas, literal, quote};
use serde::{Deserialize, Serialize};
use tidewater_model::schema::{Column, Generated, Table};
use tidewater_model::{ColumnId, TableId, Value, Version};
use tidewater_sqlite::clients::FORMER_KEY;

/// Begins a foreign key that the newest version doesn't have, and that is kept for its actions.
pub const FORMER: &str = "CONSTRAINT __hidden__former ";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Storage {
    /// Without virtual tables and the tables behind them, which are as the newest version has them.
    pub tables: Vec<StoredTable>,
    /// The newest version's, and then those that are kept for older ones.
    pub indexes: Vec<StoredIndex>,
    /// Those on tables. Views and their triggers belong to each version.
    pub triggers: Vec<StoredTrigger>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredTable {
    pub id: TableId,
    pub columns: Vec<StoredColumn>,
    pub constraints: Vec<Clause>,
    pub key: TreeKey,
    pub primary_key: Vec<ColumnId>,
    pub strict: bool,
    /// Whether the newest version's own `CREATE TABLE` says all of this.
    pub as_declared: bool,
    /// SQLite keeps an `AUTOINCREMENT` counter by name, so this table has one under each of these.
    pub counters: Vec<String>,
}

/// What a table's b-tree is ordered by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TreeKey {
    Rowid,
    /// An `INTEGER PRIMARY KEY`.
    RowidAlias(ColumnId),
    WithoutRowid(Vec<ColumnId>),
}

pub fn key_of(table: &Table) -> TreeKey {
    if table.without_rowid {
        return TreeKey::WithoutRowid(table.primary_key.clone());
    }
    let at = table.columns.iter().position(|column| table.primary_key == [column.id]);
    let Some(at) = at.filter(|at| table.columns[*at].declared_type.eq_ignore_ascii_case("INTEGER"))
    else {
        return TreeKey::Rowid;
    };
    // By an old quirk, INTEGER PRIMARY KEY DESC beside the column is no alias.
    let tokens = Tokens::new(&table.sql);
    let clause = TableDefinition::new(&tokens).columns[at].clause(ClauseKind::PrimaryKey);
    match clause.is_some_and(|mut clause| clause.any(|at| tokens.is(at, "DESC"))) {
        true => TreeKey::Rowid,
        false => TreeKey::RowidAlias(table.columns[at].id),
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredColumn {
    pub id: ColumnId,
    /// By the last version that knew it.
    pub declared_type: String,
    /// Once retyped, it is stored with no affinity for good: an update would convert older values.
    pub retyped: bool,
    pub default: Option<String>,
    pub added_default: Value,
    /// Whether `default` is still the one that it was added with.
    pub first_default: bool,
    /// Whether it was added to a table that may have had rows, which then lack it.
    pub late: bool,
    pub generated: Option<Generated>,
    pub clauses: Vec<Clause>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clause {
    pub kind: ClauseKind,
    pub template: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredIndex {
    pub name: String,
    pub table: TableId,
    pub unique: bool,
    /// All that follows the table's name.
    pub template: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredTrigger {
    pub name: String,
    pub table: TableId,
    pub template: String,
}

impl Storage {
    pub fn table(&self, id: TableId) -> Option<&StoredTable> {
        self.tables.iter().find(|table| table.id == id)
    }

    pub fn unique_indexes(&self, table: TableId) -> impl Iterator<Item = &StoredIndex> {
        self.indexes.iter().filter(move |index| index.table == table && index.unique)
    }

    /// By the last version that knew the column.
    pub fn affinity(&self, table: TableId, column: ColumnId) -> Option<Affinity> {
        let table = self.table(table)?;
        Some(table.affinity(table.column(column)?, None))
    }
}

impl StoredTable {
    pub fn column(&self, id: ColumnId) -> Option<&StoredColumn> {
        self.columns.iter().find(|column| column.id == id)
    }

    pub fn without_rowid(&self) -> bool {
        matches!(self.key, TreeKey::WithoutRowid(_))
    }

    /// Every clause that rows must obey, with the column that it stands beside.
    pub fn clauses(&self) -> impl Iterator<Item = (Option<ColumnId>, &Clause)> {
        let beside = self
            .columns
            .iter()
            .flat_map(|column| column.clauses.iter().map(|clause| (Some(column.id), clause)));
        let constraints = self.constraints.iter().filter(|clause| !clause.is_former());
        beside.chain(constraints.map(|clause| (None, clause)))
    }

    /// These columns, and each that is generated from one of them.
    pub fn with_generated_from(&self, mut found: Vec<ColumnId>) -> Vec<ColumnId> {
        let mut rest = Vec::from_iter(self.columns.iter().filter(|it| !found.contains(&it.id)));
        let mut next = 0;
        while let Some(mark) = found.get(next).map(|id| column_mark(self.id, *id)) {
            let reads =
                |it: &Clause| it.kind == ClauseKind::Generated && it.template.contains(&mark);
            found.extend(rest.extract_if(.., |it| it.clauses.iter().any(reads)).map(|it| it.id));
            next += 1;
        }
        found
    }

    /// Whether a constraint has these words in a row.
    pub fn says(&self, words: &[&str]) -> bool {
        self.clauses().filter(|(_, clause)| clause.kind != ClauseKind::NotNull).any(
            |(_, clause)| {
                let tokens = Tokens::new(&clause.template);
                tokens.all().any(|mut at| tokens.eat(&mut at, words))
            },
        )
    }

    /// The affinity that `writer` declares for a column, or else the last version that knew it.
    pub fn affinity(&self, column: &StoredColumn, writer: Option<&Table>) -> Affinity {
        let declared = column.type_in(writer);
        let knows = |table: &&Table| table.columns.iter().any(|it| it.id == column.id);
        // Only this type means something else in a `STRICT` table, and the writer's may be none.
        let writer = writer.filter(|_| declared.eq_ignore_ascii_case("ANY")).filter(knows);
        let is_strict = |table: &Table| TableDefinition::new(&Tokens::new(&table.sql)).strict;
        Affinity::of(declared, writer.map_or(self.strict, is_strict))
    }

    /// The `CREATE TABLE`. A retyped column's default takes the type that `writer` declares.
    pub fn template(&self, writer: Option<&Table>) -> String {
        let columns = self.columns.iter().map(|column| {
            let mut parts = vec![column_mark(self.id, column.id)];
            match column.retyped {
                true => parts.push(retyping::stored_type(self, column, writer)),
                false => parts.push(column.declared_type.clone()),
            }
            parts.extend(self.default(column, writer).map(|default| format!("DEFAULT {default}")));
            parts.extend(column.clauses.iter().map(|clause| clause.template.clone()));
            parts.join(" ")
        });
        let body = commas(columns.chain(self.constraints.iter().map(|c| c.template.clone())));
        let options = [(self.without_rowid(), " WITHOUT ROWID"), (self.strict, " STRICT")];
        let options = commas(options.iter().filter(|(on, _)| *on).map(|(_, option)| option));
        format!("CREATE TABLE {} ({body}){options}", table_mark(self.id))
    }

    pub fn default(&self, column: &StoredColumn, writer: Option<&Table>) -> Option<String> {
        let default = column.default.as_ref()?;
        Some(match column.retyped {
            true => format!("({})", self.affinity(column, writer).convert(&format!("({default})"))),
            false => default.clone(),
        })
    }

    /// The trigger that keeps the counters of the table's other names in step, if it has any.
    pub fn counting_trigger(&self, trigger: &str, names: &Names) -> Option<String> {
        if self.counters.len() < 2 {
            return None;
        }
        let (own, rowid) = (names.table(self.id), self.rowid_name(names));
        let others = self.counters.iter().filter(|name| **name != own);
        let steps: String = others
            .map(|name| literal(name))
            .map(|name| {
                format!(
                    "INSERT INTO sqlite_sequence SELECT {name}, 0 \
                     WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = {name}); \
                     UPDATE sqlite_sequence SET seq = NEW.{rowid} \
                     WHERE name = {name} AND seq < NEW.{rowid}; "
                )
            })
            .collect();
        let head = format!("CREATE TRIGGER {trigger} AFTER INSERT ON {}", quote(&own));
        (!steps.is_empty()).then(|| format!("{head} BEGIN {steps}END"))
    }

    /// The trigger that does a `STRICT` table's checks on its retyped columns, which are `ANY` in
    /// storage. It passes a value that an update leaves alone, and any value of a column that was
    /// dropped before `newest` made the table `STRICT`.
    pub fn strict_trigger(
        &self,
        trigger: &str,
        event: &str,
        writer: &Table,
        newest: Option<&Table>,
    ) -> Option<String> {
        if !self.strict {
            return None;
        }
        let is_checked = |column: &StoredColumn| {
            newest.is_none_or(|table| table.columns.iter().any(|it| it.id == column.id))
                || TableDefinition::new(&Tokens::new(&writer.sql)).strict
        };
        let check = |column: &Column| {
            let stored = self.column(column.id)?;
            let [class] = allowed_classes(&column.declared_type) else { return None };
            let (name, class) = (quote(&column.name), class.name());
            let mut wrong = format!("typeof(NEW.{name}) NOT IN ('null', '{class}')");
            if event == "UPDATE" {
                wrong += &format!(" AND quote(NEW.{name}) <> quote(OLD.{name})");
            }
            let message = literal(&format!(
                "cannot store a value of another type in {} column {}.{}",
                column.declared_type, writer.name, column.name
            ));
            (stored.retyped && stored.generated.is_none() && is_checked(stored))
                .then(|| format!("SELECT RAISE(ABORT, {message}) WHERE {wrong}; "))
        };
        let checks: String = writer.columns.iter().filter_map(check).collect();
        let head = format!("CREATE TRIGGER {trigger} BEFORE {event} ON {}", quote(&writer.name));
        (!checks.is_empty()).then(|| format!("{head} BEGIN {checks}END"))
    }

    /// A name for the rowid that no column has taken.
    pub fn rowid_name(&self, names: &Names) -> String {
        let is_free = |name: &&str| {
            !self.columns.iter().any(|c| names.column(self.id, c.id).eq_ignore_ascii_case(name))
        };
        ["rowid", "_rowid_"].into_iter().find(is_free).unwrap_or("oid").to_owned()
    }
}

impl Clause {
    pub fn is_former(&self) -> bool {
        self.template.starts_with(FORMER)
    }
}

/// The name in a column's `COLLATE` clause, in capitals.
pub fn collation_in(clause: Option<&str>) -> String {
    clause.map_or("BINARY".into(), |clause| {
        let tokens = Tokens::new(clause);
        tokens.name(tokens.all().end - 1).to_ascii_uppercase()
    })
}

impl StoredColumn {
    pub fn collation(&self) -> String {
        let clause = self.clauses.iter().rfind(|it| it.kind == ClauseKind::Collate);
        collation_in(clause.map(|it| &*it.template))
    }

    pub fn has(&self, kind: ClauseKind) -> bool {
        self.clauses.iter().any(|clause| clause.kind == kind)
    }

    pub fn type_in<'a>(&'a self, version: Option<&'a Table>) -> &'a str {
        let known = version.and_then(|table| table.columns.iter().find(|c| c.id == self.id));
        known.map_or(&self.declared_type, |column| &column.declared_type)
    }
}

impl StoredTrigger {
    /// `name` needs no quotes.
    pub fn rename(&mut self, name: String) {
        let tokens = Tokens::new(&self.template);
        let mut edits = Edits::new(&tokens);
        edits.replace(2..3, format!(" {name} "));
        (self.template, self.name) = (edits.apply(tokens.all()), name);
    }
}

impl StoredIndex {
    /// If it stands for a unique key that is gone, the last version that had that key.
    pub fn last_known_in(&self) -> Option<Version> {
        self.name.strip_prefix(FORMER_KEY)?.split('_').next()?.parse().ok().map(Version)
    }

    pub fn sql(&self, names: &Names) -> String {
        let unique = if self.unique { "UNIQUE " } else { "" };
        let (name, table) = (quote(&self.name), quote(&names.table(self.table)));
        format!("CREATE {unique}INDEX {name} ON {table} {}", names.render(&self.template))
    }
}
