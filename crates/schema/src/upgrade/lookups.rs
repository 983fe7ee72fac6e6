//! SQL that looks children's parents up as any storage would, whichever one the rows are in. Values
//! stay as they were written, so each can be taken by any type.

use crate::keys::ForeignKey;
use crate::names::{Names, column_mark};
use crate::retyping::unstamped;
use crate::sql::affinity::Affinity;
use crate::sql::definition::ClauseKind;
use crate::sql::{Edits, Tokens, as_written, commas, quote};
use crate::storage::Storage;
use rusqlite::Connection;
use tidewater_model::{ColumnId, TableId};

const KEY_PARTS: &str = "
    SELECT s.name, k.\"table\", k.seq, k.\"from\", k.\"to\"
    FROM main.sqlite_schema s, temp.pragma_foreign_key_list(s.name, 'main') k
    WHERE s.type = 'table' AND s.rootpage > 0 ORDER BY s.name, k.id, k.seq";

/// A database, as it is stored now.
#[derive(Clone, Copy)]
pub struct Rows<'a> {
    pub connection: &'a Connection,
    pub storage: &'a Storage,
    pub names: &'a Names,
}

/// A foreign key to one of the app's tables.
#[derive(PartialEq)]
pub struct Link {
    child: Child,
    parent: TableId,
    parent_columns: Vec<ColumnId>,
}

#[derive(PartialEq)]
enum Child {
    App(TableId, Vec<ColumnId>),
    Own(String, Vec<String>),
}

/// How one storage follows a link. The child goes by `c` and the parent by `p`.
#[derive(PartialEq)]
pub struct Lookup {
    pub child: String,
    pub parent: String,
    parts: Vec<Part>,
}

#[derive(PartialEq)]
struct Part {
    child: Value,
    parent: Value,
    /// What both sides are compared by.
    affinity: Affinity,
    collation: String,
}

/// SQL for a column's value.
#[derive(PartialEq)]
struct Value {
    written: String,
    converted: String,
}

impl Link {
    /// Those of a storage, and those of the database's own tables.
    pub fn all(rows: Rows<'_>, storage: &Storage) -> rusqlite::Result<Vec<Self>> {
        let of_app = ForeignKey::all(storage).map(|key| {
            let ForeignKey { child, columns, parent, parent_columns, .. } = key;
            Self { child: Child::App(child, columns), parent, parent_columns }
        });
        Ok(of_app.chain(Self::own(rows)?).collect())
    }

    fn own(Rows { connection, storage, names }: Rows<'_>) -> rusqlite::Result<Vec<Self>> {
        type KeyPart = (String, String, u32, String, Option<String>);
        let table = |name: &str| {
            storage.tables.iter().find(|it| names.table(it.id).eq_ignore_ascii_case(name))
        };
        let link = |parts: &[KeyPart]| {
            let (child, parent, ..) = &parts[0];
            let parent = table(parent).filter(|_| table(child).is_none())?;
            let referred = parts.iter().map(|(_, _, place, _, to)| match to {
                Some(name) => (parent.columns.iter().map(|it| it.id))
                    .find(|id| names.column(parent.id, *id).eq_ignore_ascii_case(name)),
                None => parent.primary_key.get(*place as usize).copied(),
            });
            let child = Child::Own(child.clone(), parts.iter().map(|it| it.3.clone()).collect());
            Some(Self {
                child,
                parent: parent.id,
                parent_columns: referred.collect::<Option<_>>()?,
            })
        };
        let parts: Vec<KeyPart> = (connection.prepare(KEY_PARTS)?)
            .query_map([], |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        Ok(parts.chunk_by(|_, next| next.2 > 0).filter_map(link).collect())
    }

    pub fn width(&self) -> usize {
        self.parent_columns.len()
    }

    /// `None` if the storage or the rows lack one of its columns.
    pub fn lookup(&self, rows: Rows<'_>, storage: &Storage) -> Option<Lookup> {
        let part = |(place, &key): (usize, &ColumnId)| {
            let child = match &self.child {
                Child::App(table, columns) => value(rows, storage, "c", (*table, columns[place]))?,
                Child::Own(_, columns) => {
                    let written = format!("c.{}", quote(&columns[place]));
                    Value { converted: written.clone(), written }
                }
            };
            let affinity = match storage.affinity(self.parent, key)? {
                // An index rounds no integer.
                Affinity::Real => Affinity::Numeric,
                other => other,
            };
            let collation = storage.table(self.parent)?.column(key)?.collation();
            let parent = value(rows, storage, "p", (self.parent, key))?;
            Some(Part { child, parent, affinity, collation })
        };
        let child = match &self.child {
            Child::App(table, _) => rows.names.table(*table),
            Child::Own(name, _) => name.clone(),
        };
        let parts = self.parent_columns.iter().enumerate().map(part).collect::<Option<_>>()?;
        Some(Lookup { child, parent: rows.names.table(self.parent), parts })
    }
}

/// A generated column is worked out from its sources, as the storage takes those.
fn value(
    rows: Rows<'_>,
    storage: &Storage,
    alias: &str,
    (table, id): (TableId, ColumnId),
) -> Option<Value> {
    let stored = storage.table(table)?;
    let (column, affinity) = (stored.column(id)?, storage.affinity(table, id)?);
    let Some(formula) = column.clauses.iter().find(|it| it.kind == ClauseKind::Generated) else {
        rows.storage.table(table)?.column(id)?;
        let written = as_written(&format!("{alias}.{}", quote(&rows.names.column(table, id))));
        return Some(Value { converted: affinity.stored(&written), written });
    };
    let tokens = Tokens::new(unstamped(&formula.template));
    let open = tokens.all().find(|at| tokens.is(*at, "("))?;
    let mut edits = Edits::new(&tokens);
    for at in tokens.inside(open) {
        if let Some(source) =
            stored.columns.iter().find(|it| column_mark(table, it.id) == tokens.word(at))
        {
            edits.replace(at..at + 1, value(rows, storage, alias, (table, source.id))?.converted);
        }
    }
    let converted = affinity.stored(&edits.apply(open..tokens.after(open)));
    Some(Value { written: converted.clone(), converted })
}

impl Lookup {
    /// The child's key.
    pub fn written(&self) -> String {
        commas(self.parts.iter().map(|part| &part.child.written))
    }

    pub fn converted(&self) -> String {
        commas(self.parts.iter().map(|part| &part.child.converted))
    }

    /// A `FROM` and a `WHERE`, for the children that need a parent.
    pub fn children(&self) -> String {
        let given = self.parts.iter().map(|part| format!("{} NOTNULL", part.child.written));
        format!(
            "FROM main.{} AS c WHERE {}",
            quote(&self.child),
            Vec::from_iter(given).join(" AND ")
        )
    }

    pub fn finds_parent(&self) -> String {
        let side = |pick: fn(&Part) -> &String| {
            commas(self.parts.iter().map(|part| {
                let value = part.affinity.stored(&as_written(pick(part)));
                format!("{value} COLLATE {}", quote(&part.collation))
            }))
        };
        let (child, key) = (side(|it| &it.child.converted), side(|it| &it.parent.written));
        let parent = quote(&self.parent);
        format!("CASE WHEN ({child}) IN (SELECT {key} FROM main.{parent} AS p) THEN 1 ELSE 0 END")
    }
}
