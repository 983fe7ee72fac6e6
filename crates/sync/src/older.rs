//! What a home shows a client of an older version, where that is not as the version declared it.
//!
//! All versions share the newest defaults, formulas, checks and virtual tables.

use tidewater_model::schema::{Generated, Object, ObjectKind, Schema, Table};
use tidewater_model::{Code, ColumnId, Result};
use tidewater_schema::sql::definition::{ClauseKind, ColumnDefinition, TableDefinition};
use tidewater_schema::sql::json_reads::guarded;
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, quote};

/// What may stand before a parenthesis in an index without calling a function that can fail.
const NO_CALLS: [&str; 15] = [
    "(", ",", "AND", "OR", "NOT", "IN", "WHERE", "CAST", "coalesce", "ifnull", "length", "lower",
    "substr", "trim", "upper",
];

/// `older`, for a database whose version has the schema `newest`.
pub fn as_shown(older: &Schema, newest: &Schema) -> Result<Schema> {
    let mut shown = older.clone();
    for table in shown.tables.iter_mut().filter(|it| !it.shadow) {
        if let Some(newest) = newest.table(table.id).filter(|it| it.sql != table.sql) {
            *table = with_newest_rules(table, newest)?;
        }
    }
    for object in shown.objects.iter_mut().filter(|it| it.kind == ObjectKind::VirtualTable) {
        let is_its = |table: &&Table| {
            let owner = table.name.rsplit_once('_').map(|it| it.0);
            table.shadow && owner.is_some_and(|it| it.eq_ignore_ascii_case(&object.name))
        };
        let mut namesakes = newest.objects.iter().filter(|it| it.kind == object.kind);
        if let Some(remade) = namesakes.find(|it| it.name.eq_ignore_ascii_case(&object.name))
            && newest.tables.iter().filter(is_its).any(|it| older.table(it.id).is_none())
        {
            shown.tables.retain(|it| !is_its(&it));
            shown.tables.extend(newest.tables.iter().filter(is_its).cloned());
            object.sql.clone_from(&remade.sql);
        }
    }
    drop_failing_indexes(&mut shown, newest);
    Ok(shown)
}

fn with_newest_rules(older: &Table, newest: &Table) -> Result<Table> {
    let (tokens, new_tokens) = (Tokens::new(&older.sql), Tokens::new(&newest.sql));
    let (old, new) = (TableDefinition::new(&tokens), TableDefinition::new(&new_tokens));
    let translated = |span| in_names_of(older, newest, &new_tokens, span);
    let clauses = new.columns.iter().flat_map(|it| &it.clauses).chain(&new.constraints);
    let checks = clauses.filter(|it| it.0 == ClauseKind::Check);
    let checks = Vec::from_iter(checks.filter_map(|it| Some(words(&translated(it.1.clone())?))));
    let text = |(_, span): &(ClauseKind, Span)| tokens.text(span.clone()).to_owned();
    let stays =
        |it: &&(ClauseKind, Span)| it.0 != ClauseKind::Check || checks.contains(&words(&text(it)));

    let (mut shown, mut parts) = (older.clone(), Vec::new());
    for (column, declared) in shown.columns.iter_mut().zip(&old.columns) {
        let now = newest.columns.iter().zip(&new.columns).find(|it| it.0.id == column.id);
        let mut part = vec![tokens.word(declared.span.start).to_owned()];
        let Some((now, definition)) = now else {
            let as_dropped = |it: &(ClauseKind, Span)| match it.0 {
                ClauseKind::Generated => lenient(older, &text(it)),
                _ => text(it),
            };
            part.push(declared_type(&tokens, declared));
            part.extend(declared.clauses.iter().filter(stays).map(as_dropped));
            parts.push(part.join(" "));
            continue;
        };
        let formula = definition.clause(ClauseKind::Generated).map(translated);
        // The newest type converts what a formula gives.
        let takes_type = formula.is_some() && old.strict == new.strict;
        if takes_type {
            column.declared_type.clone_from(&now.declared_type);
        }
        let typed = if takes_type { (&new_tokens, definition) } else { (&tokens, declared) };
        part.push(declared_type(typed.0, typed.1));
        column.generated = now.generated;
        let is_own = |it: &&(ClauseKind, Span)| match it.0 {
            ClauseKind::Default | ClauseKind::Generated => false,
            // A row that the client inserts has no such value until the home has computed it.
            ClauseKind::NotNull => formula != Some(None),
            _ => true,
        };
        part.extend(declared.clauses.iter().filter(is_own).filter(stays).map(text));
        part.extend(
            definition.clause(ClauseKind::Default).map(|it| new_tokens.text(it).to_owned()),
        );
        match formula {
            // The formula needs a later column, but each row has its value.
            Some(None) if now.generated == Some(Generated::Stored) => column.generated = None,
            Some(None) => {
                return Err(Code::Conflict.error(format!(
                    "a later version computes {}.{} from a column that this version lacks: \
                     sync at a later version",
                    older.name, column.name
                )));
            }
            formula => part.extend(formula.flatten()),
        }
        parts.push(part.join(" "));
    }
    parts.extend(old.constraints.iter().filter(stays).map(text));
    let (open, mut edits) = (tokens.all().find(|at| tokens.is(*at, "(")), Edits::new(&tokens));
    edits.replace(tokens.inside(open.unwrap_or_default()), parts.join(", "));
    let sql = edits.apply(tokens.all());
    Ok(if words(&sql) == words(&older.sql) { shown } else { Table { sql, ..shown } })
}

fn declared_type(tokens: &Tokens, column: &ColumnDefinition) -> String {
    let end = column.clauses.first().map_or(column.span.end, |it| it.1.start);
    tokens.text(column.span.start + 1..end).to_owned()
}

/// A formula that gives NULL for a row whose JSON it can't parse, as the home's does once it is dropped.
pub fn lenient(table: &Table, clause: &str) -> String {
    let is_column = |name: &str| table.columns.iter().any(|it| it.name.eq_ignore_ascii_case(name));
    // `json_valid` takes the flags for JSON5 only from SQLite 3.45 on.
    guarded(clause, is_column, |column| format!("json_error_position({column}) = 0"))
}

/// A column's, in lower case.
pub fn collation(table: &Table, id: ColumnId) -> String {
    let tokens = Tokens::new(&table.sql);
    let mut columns = table.columns.iter().zip(TableDefinition::new(&tokens).columns);
    let clause = columns.find(|it| it.0.id == id).and_then(|it| it.1.clause(ClauseKind::Collate));
    clause.map_or("binary".into(), |it| tokens.name(it.end - 1).to_ascii_lowercase())
}

/// Takes out the indexes that the newest version lacks, and that call something which a row may now fail.
fn drop_failing_indexes(shown: &mut Schema, newest: &Schema) {
    let may_fail = |sql: &str| {
        let tokens = Tokens::new(sql);
        let terms = tokens.all().find(|at| tokens.is(*at, "(")).unwrap_or_default();
        let is_call = |at| tokens.is(at, "(") && !tokens.follows(at, &NO_CALLS);
        (terms + 1..tokens.all().end).any(|at| is_call(at) || tokens.is_any(at, &["->", "->>"]))
    };
    let is_kept = |index: &Object| {
        newest.objects.iter().any(|it| it.name == index.name && words(&it.sql) == words(&index.sql))
    };
    shown.objects.retain(|it| it.kind != ObjectKind::Index || !may_fail(&it.sql) || is_kept(it));
}

/// A clause of `newest`, unless it reads a column that `older` lacks.
fn in_names_of(older: &Table, newest: &Table, tokens: &Tokens, clause: Span) -> Option<String> {
    let mut edits = Edits::new(tokens);
    for at in tokens.inside(clause.clone().find(|at| tokens.is(*at, "("))?) {
        if tokens.is_literal(at)
            || tokens.is(at + 1, "(")
            || tokens.is_any(at - 1, &["AS", "COLLATE"])
        {
            continue;
        }
        let (name, collated) = match newest.columns.iter().find(|it| tokens.names(at, &it.name)) {
            _ if tokens.is(at + 1, ".") && tokens.names(at, &newest.name) => (&older.name, None),
            Some(column) => {
                let name = &older.columns.iter().find(|it| it.id == column.id)?.name;
                let [was, is] = [older, newest].map(|it| collation(it, column.id));
                (name, (was != is).then_some(is))
            }
            None => continue,
        };
        match collated {
            Some(it) => {
                edits.replace(at..at + 1, format!("{} COLLATE {}", quote(name), quote(&it)))
            }
            None if !tokens.names(at, name) => edits.replace(at..at + 1, quote(name)),
            None => {}
        }
    }
    Some(edits.apply(clause))
}

/// The same for two texts that differ only in spaces and in how they quote names.
fn words(sql: &str) -> Vec<String> {
    let tokens = Tokens::new(sql);
    let word = |at| if tokens.is_literal(at) { tokens.word(at).into() } else { tokens.name(at) };
    tokens.all().map(word).collect()
}
