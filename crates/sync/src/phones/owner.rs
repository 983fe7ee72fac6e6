//! Finds one user's rows of a table in SQL, by a column that names the user or through parent rows.

use super::Phones;
use super::definition::{PrimaryKey, key_test};
use serde::Serialize;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Schema, Table};
use tidewater_model::{ColumnId, TableId, Value, Version};
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::quote;
use tidewater_schema::{App, OwnerStep, SyncRule, SyncRules, sync_rules};

/// The rules of a database's version. Those of a phone's version would let a user choose the most generous.
pub struct Ruling {
    rules: SyncRules,
    /// From the phone's version to the database's.
    versions: Vec<Arc<AppVersion>>,
}

impl Ruling {
    pub fn of(
        app: &App,
        phones: Version,
        ruling: Arc<AppVersion>,
    ) -> tidewater_model::Result<Self> {
        let rules = sync_rules(&ruling)?;
        let earlier = app.between(phones, ruling.version).filter(|it| it.version < ruling.version);
        let earlier = Vec::from_iter(earlier);
        Ok(Self { rules, versions: [earlier, vec![ruling]].concat() })
    }

    pub fn version(&self) -> Version {
        self.versions[self.versions.len() - 1].version
    }

    pub fn has_owners(&self, table: TableId) -> bool {
        matches!(self.rules.0.get(&table), Some(SyncRule::ByOwner(_) | SyncRule::ByParent(..)))
    }

    /// The tables whose rows go with this one's, each with its column that has the parent's key.
    pub fn children_of(&self, table: TableId) -> impl Iterator<Item = (TableId, ColumnId)> {
        self.rules.0.iter().filter_map(move |(child, rule)| match *rule {
            SyncRule::ByParent(column, parent) if parent == table => Some((*child, column)),
            _ => None,
        })
    }

    /// Whether a step of the phone's version compares values as its table is stored. The last version
    /// that has the table decides that, even if a later one has dropped it.
    fn agrees_with(&self, step: &OwnerStep<'_>, is_parent: bool) -> bool {
        let stored = self.versions.iter().rev().find_map(|it| it.schema.table(step.table.id));
        let Some(table) = stored else { return true };
        OwnerStep::new(table, step.column.id).is_some_and(|it| it.affinity == step.affinity)
            && (!is_parent || PrimaryKey::of(table) == PrimaryKey::of(step.table))
    }
}

impl Phones {
    /// Fails if this version's rules could give a user's token the rows of others.
    pub(super) fn check_rules(&self, app: &App, version: Version) -> tidewater_model::Result<()> {
        let Some(last) = app.last() else { return Ok(()) };
        let check = || match app.version(version) {
            Some(ruling) => sync_rules(&ruling)?.check_none_has_moved(app, version),
            None => Ok(()),
        };
        self.0.sound_rules.get_or_insert_with(&(last.app, last.digest, version), check)
    }
}

/// What a user's token may do with a table.
pub enum Share {
    None,
    Whole,
    ReadOnly,
    Own(Ownership),
}

/// How a table's rows lead to their owner.
#[derive(Clone, Serialize)]
pub struct Ownership {
    /// The table's own column on that way.
    pub column: ColumnId,
    /// Whether that column stores a text such as '07' as a number.
    converts_text: bool,
    /// From the nearest on. It is empty if the column names the owner itself.
    pub parents: Vec<TableId>,
    /// What follows the table, as `t0`, in a `FROM` clause.
    joins: String,
}

impl Share {
    /// `schema` is the phone's, and the rules may be a later version's. The error says why they don't fit.
    pub fn of(ruling: &Ruling, schema: &Schema, table: &Table) -> Result<Self, String> {
        let rules = &ruling.rules;
        let way = rules.way_to_owner(schema, table);
        let way = way.map_err(|why| format!("{why} in this version: update the app"))?;
        if !way.iter().enumerate().all(|(place, step)| ruling.agrees_with(step, place > 0)) {
            let why = "a later version has changed a key or a type that says whose its rows are";
            return Err(format!(
                "{} is synced by its owner, but {why}: update the app",
                table.name
            ));
        }
        let (Some(first), Some(last)) = (way.first(), way.last()) else {
            return Ok(match rules.0.get(&table.id) {
                Some(SyncRule::Whole) => Self::Whole,
                Some(SyncRule::ReadOnly) => Self::ReadOnly,
                _ => Self::None,
            });
        };
        let mut joins = String::new();
        // The parent's key comes first, so its collation decides, and no row has two parents.
        for (place, (child, parent)) in way.iter().zip(&way[1..]).enumerate() {
            let (test, alias) = (key_test(parent.table), place + 1);
            let (key, collation) = test.rsplit_once(" = ?").expect("a parent has a key");
            let (parent, column) = (quote(&parent.table.name), quote(&child.column.name));
            joins += &format!(
                " JOIN {parent} t{alias} ON t{alias}.{key} = t{place}.{column}{collation}"
            );
        }
        // The first test lets SQLite use an index, and the others make the match exact.
        let owner = format!("t{}.{}", way.len() - 1, quote(&last.column.name));
        joins += &format!(
            " WHERE {owner} IN (?, ?) AND typeof({owner}) IN ('text', 'integer') \
             AND CAST({owner} AS TEXT) = ? COLLATE BINARY"
        );
        Ok(Self::Own(Ownership {
            column: first.column.id,
            converts_text: first.affinity == Affinity::Numeric,
            parents: way[1..].iter().map(|it| it.table.id).collect(),
            joins,
        }))
    }
}

impl Ownership {
    /// A `FROM` clause for the user's rows among `source`, which are `t0` in it, and its arguments.
    pub fn rows_of(&self, source: &str, user: &str) -> (String, [Value; 3]) {
        let number = as_integer(user).map_or_else(|| user.into(), Value::Integer);
        (format!("FROM {source} t0{}", self.joins), [user.into(), number, user.into()])
    }

    /// Whether a row is the user's once its owner column has stored this value.
    pub fn stores_as(&self, value: &Value, user: &str) -> bool {
        let is_altered = self.converts_text
            && as_integer(user).is_none()
            && user.trim().parse::<f64>().is_ok()
            && user.contains(|it: char| it.is_ascii_digit());
        match value {
            Value::Text(text) => text == user.as_bytes() && !is_altered,
            Value::Integer(number) => as_integer(user) == Some(*number),
            _ => false,
        }
    }
}

/// The integer that SQLite spells in just this way.
fn as_integer(user: &str) -> Option<i64> {
    user.parse().ok().filter(|number: &i64| number.to_string() == user)
}
