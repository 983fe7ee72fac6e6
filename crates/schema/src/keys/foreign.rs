//! The foreign keys between an app's tables.

use super::{UniqueKey, marked};
use crate::names::{column_mark, table_mark};
use crate::sql::definition::ClauseKind;
use crate::sql::{Tokens, commas};
use crate::storage::{Clause, FORMER, Storage, StoredTable};
use tidewater_model::schema::Schema;
use tidewater_model::{ColumnId, TableId};

#[derive(Clone, Debug)]
pub struct ForeignKey {
    pub child: TableId,
    pub columns: Vec<ColumnId>,
    pub parent: TableId,
    pub parent_columns: Vec<ColumnId>,
    /// Its actions, and whether it is deferred.
    options: String,
}

#[derive(Clone, Copy, PartialEq)]
pub enum OnDelete {
    Refuse,
    Cascade,
    /// `SET NULL` or `SET DEFAULT`.
    Detach,
}

impl ForeignKey {
    /// Those of the newest version.
    pub fn all(storage: &Storage) -> impl Iterator<Item = Self> {
        storage.tables.iter().flat_map(move |table| {
            let keys = table.clauses().filter(|(_, it)| it.kind == ClauseKind::ForeignKey);
            keys.filter_map(move |(beside, clause)| Self::read(storage, table, beside, clause))
        })
    }

    /// Those that are [kept for their actions](Self::former_clause).
    pub fn former(storage: &Storage) -> impl Iterator<Item = Self> {
        storage.tables.iter().flat_map(move |table| {
            let keys = table.constraints.iter().filter(|clause| clause.is_former());
            keys.filter_map(move |clause| Self::read(storage, table, None, clause))
        })
    }

    fn read(
        storage: &Storage,
        child: &StoredTable,
        beside: Option<ColumnId>,
        clause: &Clause,
    ) -> Option<Self> {
        let tokens = Tokens::new(&clause.template);
        let listed = |table: &StoredTable, open: usize| -> Option<Vec<ColumnId>> {
            let items = tokens.list(tokens.inside(open)).into_iter();
            items.map(|item| Some(marked(table, tokens.word(item.start))?.id)).collect()
        };
        let name = tokens.all().find(|at| tokens.follows(*at, &["REFERENCES"]))?;
        let parent = storage.tables.iter().find(|it| table_mark(it.id) == tokens.word(name))?;
        let columns = match beside {
            Some(column) => vec![column],
            None => listed(child, tokens.all().find(|at| tokens.is(*at, "("))?)?,
        };
        let (parent_columns, end) = match tokens.is(name + 1, "(") {
            true => (listed(parent, name + 1)?, tokens.after(name + 1)),
            false => (parent.primary_key.clone(), name + 1),
        };
        let options = tokens.text(end..tokens.all().end).to_owned();
        let key = Self { child: child.id, columns, parent: parent.id, parent_columns, options };
        (key.columns.len() == key.parent_columns.len()).then_some(key)
    }

    /// Whether both join the same columns, whatever their options.
    pub fn joins_as(&self, other: &Self) -> bool {
        (self.child, &self.columns) == (other.child, &other.columns)
            && (self.parent, &self.parent_columns) == (other.parent, &other.parent_columns)
    }

    /// Whether a schema has none of the child's columns, so that no client of it writes them.
    pub fn is_dropped_in(&self, schema: &Schema) -> bool {
        let columns = schema.table(self.child).map_or(&[][..], |table| &table.columns);
        columns.iter().all(|column| !self.columns.contains(&column.id))
    }

    /// Whether SQLite could enforce it there. If not, it fails every write to either table.
    pub fn fits(&self, storage: &Storage) -> bool {
        let (Some(child), Some(parent)) = (storage.table(self.child), storage.table(self.parent))
        else {
            return false;
        };
        self.columns.iter().all(|id| child.column(*id).is_some())
            && UniqueKey::over(parent, &self.parent_columns)
                .is_some_and(|key| UniqueKey::all(storage, parent).any(|(it, _)| it == key))
    }

    /// Whether NULL always fits the child's columns.
    pub fn takes_null(&self, child: &StoredTable) -> bool {
        self.columns.iter().filter_map(|id| child.column(*id)).all(|column| {
            let mark = column_mark(child.id, column.id);
            let mut checks = child.clauses().filter(|(_, it)| it.kind == ClauseKind::Check);
            column.generated.is_none()
                && !column.has(ClauseKind::NotNull)
                && !child.primary_key.contains(&column.id)
                && !checks.any(|(_, check)| check.template.contains(&mark))
        })
    }

    pub fn on_delete(&self) -> OnDelete {
        let tokens = Tokens::new(&self.options);
        match tokens.all().rfind(|at| tokens.follows(*at, &["DELETE"])) {
            Some(at) if tokens.is(at, "CASCADE") => OnDelete::Cascade,
            Some(at) if tokens.is(at, "SET") => OnDelete::Detach,
            _ => OnDelete::Refuse,
        }
    }

    /// Whether it does more about a deleted parent than to count its children, as `RESTRICT` does too.
    pub fn acts_on_delete(&self) -> bool {
        let tokens = Tokens::new(&self.options);
        tokens.all().any(|at| tokens.follows(at, &["DELETE"]) && !tokens.is(at, "NO"))
    }

    /// The key as it was declared.
    pub fn clause(&self) -> Clause {
        self.with("", &self.options)
    }

    /// The key for clients that don't know it. It has an action for each change to a parent, so it
    /// refuses none of their writes.
    pub fn former_clause(&self, cascades: bool) -> Clause {
        let action = if cascades { "CASCADE" } else { "SET NULL" };
        self.with(FORMER, &format!("ON DELETE {action} ON UPDATE CASCADE"))
    }

    fn with(&self, name: &str, options: &str) -> Clause {
        let list = |table, ids: &[ColumnId]| commas(ids.iter().map(|id| column_mark(table, *id)));
        let template = format!(
            "{name}FOREIGN KEY ({}) REFERENCES {} ({}) {options}",
            list(self.child, &self.columns),
            table_mark(self.parent),
            list(self.parent, &self.parent_columns)
        );
        Clause { kind: ClauseKind::ForeignKey, template }
    }
}
