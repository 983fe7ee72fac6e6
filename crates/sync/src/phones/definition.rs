//! One table as a phone makes it, so that it holds every row that the home may have, exactly.
//!
//! `shown` is the table in the phone's version, and `stored` is the same table as the database keeps it.
//! That is as the last version that had it declared it, if a later one has dropped it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Column, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, TableId, Version};
use tidewater_schema::App;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, ColumnDefinition, TableDefinition};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Tokens, commas, mentions, quote, target};

/// All that decides which rows a primary key takes for the same.
#[derive(PartialEq)]
pub struct PrimaryKey {
    /// The affinity and the collation of each of its columns. Their order makes no difference.
    columns: BTreeMap<ColumnId, (Affinity, String)>,
    pub is_rowid: bool,
}

impl PrimaryKey {
    pub fn of(table: &Table) -> Self {
        let tokens = Tokens::new(&table.sql);
        let definition = TableDefinition::new(&tokens);
        let columns = table.columns.iter().zip(&definition.columns);
        let in_key = Vec::from_iter(columns.filter(|it| table.primary_key.contains(&it.0.id)));
        let comparison = |(column, declared): &(&Column, &ColumnDefinition)| {
            let own = declared.clause(ClauseKind::Collate).map(|it| it.end - 1);
            let name = collation_in_key(&tokens, &definition, column).or(own);
            let collation = name.map_or("binary".into(), |at| tokens.name(at).to_ascii_lowercase());
            (column.id, (Affinity::of(&column.declared_type, definition.strict), collation))
        };
        let descends = |it: &ColumnDefinition| {
            it.clause(ClauseKind::PrimaryKey).into_iter().flatten().any(|at| tokens.is(at, "DESC"))
        };
        Self {
            columns: in_key.iter().map(comparison).collect(),
            is_rowid: !table.without_rowid
                && matches!(in_key[..], [(column, declared)]
                    if column.declared_type.eq_ignore_ascii_case("INTEGER") && !descends(declared)),
        }
    }

    /// For a key of one column.
    pub fn collation(&self) -> &str {
        self.columns.values().next().map_or("binary", |it| &it.1)
    }
}

/// The token that names a column's collation in the table's `PRIMARY KEY` clause, if that states one.
fn collation_in_key(tokens: &Tokens, table: &TableDefinition, column: &Column) -> Option<usize> {
    let clause = table.constraints.iter().find(|it| it.0 == ClauseKind::PrimaryKey)?;
    let listed = tokens.list(tokens.inside(clause.1.clone().find(|at| tokens.is(*at, "("))?));
    let mut words = listed.into_iter().filter(|it| tokens.names(it.start, &column.name)).flatten();
    words.rfind(|at| tokens.is(*at, "COLLATE")).map(|at| at + 1)
}

/// The condition that finds a row by its primary key, under the key's own collations.
pub fn key_test(table: &Table) -> String {
    let tokens = Tokens::new(&table.sql);
    let definition = TableDefinition::new(&tokens);
    let term = |id: &ColumnId| {
        let column = table.columns.iter().find(|it| it.id == *id)?;
        let collation = collation_in_key(&tokens, &definition, column);
        let collation = collation.map(|at| format!(" {}", tokens.text(at - 1..at + 1)));
        Some(format!("{} = ?{}", quote(&column.name), collation.unwrap_or_default()))
    };
    Vec::from_iter(table.primary_key.iter().filter_map(term)).join(" AND ")
}

/// The last version that has the table, from the phone's to the database's.
pub fn last_with(app: &App, [phones, last]: [Version; 2], id: TableId) -> Option<Arc<AppVersion>> {
    app.between(phones, last).rfind(|it| it.schema.table(id).is_some())
}

/// Whether the phone's version has a primary key that tells the stored rows apart.
pub fn has_key(shown: &Table, stored: &Table) -> bool {
    let is_kept = || {
        PrimaryKey::of(shown) == PrimaryKey::of(stored)
            && (!shown.without_rowid || has_no_null_keys(stored))
    };
    !shown.primary_key.is_empty() && (stored.sql == shown.sql || is_kept())
}

fn has_no_null_keys(table: &Table) -> bool {
    let required = required_columns(table);
    table.without_rowid || table.primary_key.iter().all(|id| required.contains(id))
}

fn required_columns(table: &Table) -> Vec<ColumnId> {
    let definition = TableDefinition::new(&Tokens::new(&table.sql));
    let columns = table.columns.iter().zip(&definition.columns);
    columns.filter(|it| it.1.clause(ClauseKind::NotNull).is_some()).map(|it| it.0.id).collect()
}

/// Why a phone may not write to the table, if so, with the remedy.
pub fn read_only(shown: &Table, stored: &Table) -> Option<String> {
    let reuses_ids = |table: &Table| {
        let tokens = Tokens::new(&table.sql);
        PrimaryKey::of(table).is_rowid && !tokens.all().any(|at| tokens.is(at, "AUTOINCREMENT"))
    };
    let why = if shown.primary_key.is_empty() {
        "it has no primary key: give it one, such as a random text id"
    } else if !has_key(shown, stored) {
        "a later version has changed its primary key: update the app"
    } else if reuses_ids(shown) || reuses_ids(stored) {
        "its INTEGER PRIMARY KEY can give a deleted row's id to a new row: add AUTOINCREMENT to \
         it, or use a random text id"
    } else {
        return None;
    };
    Some(format!("{} can't be written offline, because {why}", shown.name))
}

/// Whether a constraint says to replace or skip a row that breaks it.
pub fn resolves_conflicts(table: &Table) -> bool {
    let tokens = Tokens::new(&table.sql);
    tokens.all().any(|at| tokens.is(at, "ON") && tokens.is(at + 1, "CONFLICT"))
}

/// The definitions by which two of a table's rows can clash in more than its primary key.
pub fn other_keys(schema: &Schema, id: TableId) -> Vec<String> {
    let Some(table) = schema.table(id) else { return Vec::new() };
    let indexes = schema.objects.iter().filter(|it| it.kind == ObjectKind::Index);
    let indexes = indexes.filter(|it| target(&it.sql).eq_ignore_ascii_case(&table.name));
    let all = indexes.map(|it| &it.sql).chain([&table.sql]);
    all.filter(|sql| mentions(sql, "UNIQUE")).cloned().collect()
}

/// The sets of a table's columns that the foreign keys of these tables name, other than its primary key.
pub fn parent_keys<'a>(
    parent: &Table,
    tables: impl Iterator<Item = &'a Table>,
) -> BTreeSet<BTreeSet<ColumnId>> {
    let column =
        |name: &String| parent.columns.iter().find(|it| it.name.eq_ignore_ascii_case(name));
    let mut found = BTreeSet::new();
    for child in tables {
        let tokens = Tokens::new(&child.sql);
        let names_it =
            |at: &usize| tokens.is(*at, "REFERENCES") && tokens.names(at + 1, &parent.name);
        for at in tokens.all().filter(names_it).filter(|at| tokens.is(at + 2, "(")) {
            found.insert(
                tokens.names_in(at + 2).iter().filter_map(column).map(|it| it.id).collect(),
            );
        }
    }
    found.remove(&BTreeSet::from_iter(parent.primary_key.iter().copied()));
    found
}

/// The SQL of each of a table's triggers.
pub fn triggers_on<'a>(schema: &'a Schema, table: &'a Table) -> impl Iterator<Item = &'a String> {
    let triggers = schema.objects.iter().filter(|it| it.kind == ObjectKind::Trigger);
    triggers.map(|it| &it.sql).filter(|sql| target(sql).eq_ignore_ascii_case(&table.name))
}

/// The `CREATE TABLE`, and an index for each of its `UNIQUE` constraints.
pub fn for_phone(shown: &Table, stored: &Table, retyped: &[ColumnId]) -> (String, Vec<String>) {
    let tokens = Tokens::new(&shown.sql);
    let definition = TableDefinition::new(&tokens);
    let required = required_columns(stored);
    let is_strict = definition.strict && TableDefinition::new(&Tokens::new(&stored.sql)).strict;
    let has_key = has_key(shown, stored);
    let (mut parts, mut unique) = (Vec::new(), Vec::new());
    let mut keep = |(kind, span): &(ClauseKind, Span), column: Option<(ColumnId, &str)>| {
        let stays = match kind {
            ClauseKind::ForeignKey | ClauseKind::Nothing => false,
            ClauseKind::PrimaryKey => has_key,
            ClauseKind::NotNull => column.is_some_and(|it| required.contains(&it.0)),
            ClauseKind::Unique => {
                let open = span.clone().find(|at| tokens.is(*at, "("));
                let listed = open.map(|at| tokens.text(tokens.inside(at)).to_owned());
                unique.extend(column.map(|it| quote(it.1)).or(listed));
                false
            }
            _ => true,
        };
        stays.then(|| without_conflict_clause(&tokens, span.clone()))
    };
    for (column, declared) in shown.columns.iter().zip(&definition.columns) {
        let end = declared.clauses.first().map_or(declared.span.end, |it| it.1.start);
        let is_any = definition.strict && column.declared_type.eq_ignore_ascii_case("ANY");
        let mut words =
            vec![match is_any || (retyped.contains(&column.id) && column.generated.is_none()) {
                true => quote(&column.name) + if is_strict { " ANY" } else { "" },
                false => tokens.text(declared.span.start..end).to_owned(),
            }];
        let clauses = declared.clauses.iter();
        words.extend(clauses.filter_map(|it| keep(it, Some((column.id, &column.name)))));
        parts.push(words.join(" "));
    }
    parts.extend(definition.constraints.iter().filter_map(|it| keep(it, None)));
    let options = [shown.without_rowid.then_some(" WITHOUT ROWID"), is_strict.then_some(" STRICT")];
    let name = quote(&shown.name);
    let index = |(place, columns)| {
        format!("CREATE UNIQUE INDEX tidewater_unique_{}_{place} ON {name}({columns})", shown.id)
    };
    let sql = format!("CREATE TABLE {name}({}){}", commas(parts), commas(options.iter().flatten()));
    // `VACUUM` renumbers the rows of a table that has no index, and pulls find these by their rowids.
    let keeping_rowids = (!has_key).then(|| {
        let column = quote(&shown.columns[0].name);
        format!("CREATE INDEX tidewater_rowids_{} ON {name}({column}) WHERE 0", shown.id)
    });
    (sql, unique.into_iter().enumerate().map(index).chain(keeping_rowids).collect())
}

fn without_conflict_clause(tokens: &Tokens, clause: Span) -> String {
    let is_start = |at: &usize| tokens.is(*at, "ON") && tokens.is(at + 1, "CONFLICT");
    match clause.clone().find(is_start) {
        Some(at) if at + 3 < clause.end => {
            format!("{} {}", tokens.text(clause.start..at), tokens.text(at + 3..clause.end))
        }
        found => tokens.text(clause.start..found.unwrap_or(clause.end)).to_owned(),
    }
}
