//! One table as a phone makes it, so that it holds every row that the home may have, exactly.
//!
//! `shown` is the table in the phone's version, and `stored` is the same table in the database's version,
//! unless that has dropped it.

use tidewater_model::ColumnId;
use tidewater_model::schema::Table;
use tidewater_schema::sql::affinity::Affinity;
use tidewater_schema::sql::definition::{ClauseKind, ColumnDefinition, TableDefinition};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Tokens, commas, quote};

/// All that decides which rows a primary key takes for the same.
#[derive(PartialEq)]
pub struct PrimaryKey {
    columns: Vec<ColumnId>,
    collations: Vec<String>,
    affinities: Vec<Affinity>,
    pub is_rowid: bool,
}

impl PrimaryKey {
    pub fn of(table: &Table) -> Self {
        let tokens = Tokens::new(&table.sql);
        let definition = TableDefinition::new(&tokens);
        let columns = table.columns.iter().zip(&definition.columns);
        let in_key = Vec::from_iter(columns.filter(|it| table.primary_key.contains(&it.0.id)));
        let clause = definition.constraints.iter().filter(|it| it.0 == ClauseKind::PrimaryKey);
        let spans = in_key.iter().filter_map(|it| it.1.clause(ClauseKind::Collate));
        let words = spans.chain(clause.map(|it| it.1.clone())).flatten();
        let collations = words.filter(|at| tokens.is(*at, "COLLATE")).map(|at| tokens.name(at + 1));
        let descends = |it: &ColumnDefinition| {
            it.clause(ClauseKind::PrimaryKey).into_iter().flatten().any(|at| tokens.is(at, "DESC"))
        };
        Self {
            columns: table.primary_key.clone(),
            collations: collations.map(|it| it.to_ascii_lowercase()).collect(),
            affinities: in_key
                .iter()
                .map(|it| Affinity::of(&it.0.declared_type, definition.strict))
                .collect(),
            is_rowid: !table.without_rowid
                && matches!(in_key[..], [(column, declared)]
                    if column.declared_type.eq_ignore_ascii_case("INTEGER") && !descends(declared)),
        }
    }
}

/// The condition that finds a row by its primary key, under the key's own collations.
pub fn key_test(table: &Table) -> String {
    let tokens = Tokens::new(&table.sql);
    let mut constraints = TableDefinition::new(&tokens).constraints.into_iter();
    let clause = constraints.find(|it| it.0 == ClauseKind::PrimaryKey);
    let open = clause.and_then(|mut it| it.1.find(|at| tokens.is(*at, "(")));
    let listed = open.map(|at| tokens.list(tokens.inside(at))).unwrap_or_default();
    let term = |id: &ColumnId| {
        let name = &table.columns.iter().find(|it| it.id == *id)?.name;
        let mut words = listed.iter().filter(|it| tokens.names(it.start, name)).cloned().flatten();
        let collation =
            words.rfind(|at| tokens.is(*at, "COLLATE")).map(|at| tokens.text(at..at + 2));
        Some(format!("{} = ? {}", quote(name), collation.unwrap_or_default()).trim_end().to_owned())
    };
    Vec::from_iter(table.primary_key.iter().filter_map(term)).join(" AND ")
}

/// Whether the phone's version has a primary key that tells the stored rows apart.
pub fn has_key(shown: &Table, stored: Option<&Table>) -> bool {
    let is_kept = |stored: &Table| {
        PrimaryKey::of(shown) == PrimaryKey::of(stored)
            && (!shown.without_rowid || has_no_null_keys(stored))
    };
    !shown.primary_key.is_empty() && stored.is_none_or(|it| it.sql == shown.sql || is_kept(it))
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
pub fn read_only(shown: &Table, stored: Option<&Table>) -> Option<String> {
    let reuses_ids = |table: &Table| {
        let tokens = Tokens::new(&table.sql);
        PrimaryKey::of(table).is_rowid && !tokens.all().any(|at| tokens.is(at, "AUTOINCREMENT"))
    };
    let why = if shown.primary_key.is_empty() {
        "it has no primary key: give it one, such as a random text id"
    } else if !has_key(shown, stored) {
        "a later version has changed its primary key: update the app"
    } else if reuses_ids(shown) || stored.is_some_and(reuses_ids) {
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

/// The `CREATE TABLE`, and an index for each of its `UNIQUE` constraints.
pub fn for_phone(
    shown: &Table,
    stored: Option<&Table>,
    retyped: &[ColumnId],
) -> (String, Vec<String>) {
    let tokens = Tokens::new(&shown.sql);
    let definition = TableDefinition::new(&tokens);
    let required = stored.map(required_columns).unwrap_or_default();
    let is_strict = definition.strict
        && stored.is_none_or(|it| TableDefinition::new(&Tokens::new(&it.sql)).strict);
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
        let mut words = vec![match is_any || retyped.contains(&column.id) {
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
    (sql, unique.into_iter().enumerate().map(index).collect())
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
