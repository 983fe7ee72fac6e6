//! What a home shows a client of an older version, where that is not as the version declared it.
//!
//! All versions share the newest defaults, formulas, checks and virtual tables.

use tidewater_model::schema::{Generated, ObjectKind, Schema, Table};
use tidewater_model::{Code, Result};
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::tokens::Span;
use tidewater_schema::sql::{Edits, Tokens, quote};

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
        let end = declared.clauses.first().map_or(declared.span.end, |it| it.1.start);
        let mut part = vec![tokens.text(declared.span.start..end).to_owned()];
        let now = newest.columns.iter().zip(&new.columns).find(|it| it.0.id == column.id);
        let is_shared = |kind| matches!(kind, ClauseKind::Default | ClauseKind::Generated);
        let own = declared.clauses.iter().filter(|it| now.is_none() || !is_shared(it.0));
        part.extend(own.filter(stays).map(text));
        if let Some((now, definition)) = now {
            let default = definition.clause(ClauseKind::Default);
            part.extend(default.map(|it| new_tokens.text(it).to_owned()));
            column.generated = now.generated;
            match definition.clause(ClauseKind::Generated).map(translated) {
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
        }
        parts.push(part.join(" "));
    }
    parts.extend(old.constraints.iter().filter(stays).map(text));
    let (open, mut edits) = (tokens.all().find(|at| tokens.is(*at, "(")), Edits::new(&tokens));
    edits.replace(tokens.inside(open.unwrap_or_default()), parts.join(", "));
    let sql = edits.apply(tokens.all());
    Ok(if words(&sql) == words(&older.sql) { shown } else { Table { sql, ..shown } })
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
        let name = match newest.columns.iter().find(|it| tokens.names(at, &it.name)) {
            _ if tokens.is(at + 1, ".") && tokens.names(at, &newest.name) => &older.name,
            Some(column) => &older.columns.iter().find(|it| it.id == column.id)?.name,
            None => continue,
        };
        if !tokens.names(at, name) {
            edits.replace(at..at + 1, quote(name));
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
