//! The parts of a `CREATE TABLE` that SQLite has already accepted.

use super::Tokens;
use super::tokens::Span;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClauseKind {
    PrimaryKey,
    Unique,
    NotNull,
    Check,
    ForeignKey,
    Collate,
    Generated,
    Default,
    /// `NULL`, or a constraint's name with nothing after it.
    Nothing,
}

pub struct ColumnDefinition {
    pub span: Span,
    pub clauses: Vec<(ClauseKind, Span)>,
}

pub struct TableDefinition {
    pub columns: Vec<ColumnDefinition>,
    pub constraints: Vec<(ClauseKind, Span)>,
    pub strict: bool,
}

impl TableDefinition {
    pub fn new(tokens: &Tokens) -> Self {
        let open = tokens.all().find(|at| tokens.is(*at, "(")).unwrap_or_default();
        let strict = (tokens.after(open)..tokens.all().end).any(|at| tokens.is(at, "STRICT"));
        let mut table = Self { columns: Vec::new(), constraints: Vec::new(), strict };
        for item in tokens.list(tokens.inside(open)) {
            if tokens.is_any(item.start, &["CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"]) {
                table.constraints.extend(clauses(tokens, item));
            } else {
                table.columns.push(ColumnDefinition::new(tokens, item));
            }
        }
        table
    }
}

impl ColumnDefinition {
    pub fn new(tokens: &Tokens, span: Span) -> Self {
        Self { clauses: clauses(tokens, span.start + 1..span.end), span }
    }

    pub fn clause(&self, kind: ClauseKind) -> Option<Span> {
        self.clauses.iter().rfind(|(found, _)| *found == kind).map(|(_, span)| span.clone())
    }

    /// The expression after `DEFAULT`.
    pub fn default(&self, tokens: &Tokens) -> Option<String> {
        let clause = self.clause(ClauseKind::Default)?;
        let start = clause.clone().find(|at| tokens.is(*at, "DEFAULT"))? + 1;
        // Here SQLite reads a bare name as a string.
        let values = ["TRUE", "FALSE", "CURRENT_TIME", "CURRENT_DATE", "CURRENT_TIMESTAMP"];
        if start + 1 == clause.end && !tokens.is_literal(start) && !tokens.is_any(start, &values) {
            return Some(super::literal(&tokens.name(start)));
        }
        Some(tokens.text(start..clause.end).to_owned())
    }
}

/// Whether a default is a plain value, which SQLite can supply for rows that lack the column.
pub fn is_constant(default: &str) -> bool {
    let tokens = Tokens::new(default);
    let mut rest = tokens.all().filter(|at| !tokens.is_any(*at, &["(", ")", "+", "-"]));
    rest.next().is_some_and(|at| tokens.is_literal(at) || tokens.is_any(at, &["TRUE", "FALSE"]))
        && rest.next().is_none()
}

fn clauses(tokens: &Tokens, span: Span) -> Vec<(ClauseKind, Span)> {
    let mut clauses: Vec<(ClauseKind, Span)> = Vec::new();
    for at in tokens.level(span.clone()) {
        let Some(kind) = clause_starting(tokens, at) else { continue };
        let continues = tokens.is(at, "REFERENCES") && is_table_level(tokens, &clauses);
        match clauses.last_mut() {
            Some((last, named))
                if tokens.is(named.start, "CONSTRAINT") && named.start + 2 == at =>
            {
                *last = kind;
            }
            _ if continues => {}
            last => {
                if let Some((_, last)) = last {
                    last.end = at;
                }
                clauses.push((kind, at..span.end));
            }
        }
    }
    clauses
}

/// Whether the open clause began with `FOREIGN KEY`, which a `REFERENCES` continues.
fn is_table_level(tokens: &Tokens, clauses: &[(ClauseKind, Span)]) -> bool {
    clauses.last().is_some_and(|(_, span)| {
        tokens.is(span.start, "FOREIGN") || tokens.is(span.start + 2, "FOREIGN")
    })
}

fn clause_starting(tokens: &Tokens, at: usize) -> Option<ClauseKind> {
    // `SET DEFAULT` ends a foreign key's action, and `always` may be a name.
    let is_value = tokens.follows(at, &["DEFAULT"]) && !tokens.follows(at - 1, &["SET"]);
    let is_generated = tokens.follows(at, &["ALWAYS"]) && tokens.follows(at - 1, &["GENERATED"]);
    let leaders = ["SET", "NOT", "CONSTRAINT", "REFERENCES", "COLLATE", "+", "-"];
    if is_value || is_generated || tokens.follows(at, &leaders) {
        return None;
    }
    Some(match tokens.word(at).to_ascii_uppercase().as_str() {
        "CONSTRAINT" | "NULL" => ClauseKind::Nothing,
        "PRIMARY" => ClauseKind::PrimaryKey,
        "UNIQUE" => ClauseKind::Unique,
        "NOT" if tokens.is(at + 1, "NULL") => ClauseKind::NotNull,
        "CHECK" => ClauseKind::Check,
        "FOREIGN" | "REFERENCES" => ClauseKind::ForeignKey,
        "COLLATE" => ClauseKind::Collate,
        "GENERATED" if tokens.is(at + 1, "ALWAYS") => ClauseKind::Generated,
        "AS" => ClauseKind::Generated,
        "DEFAULT" => ClauseKind::Default,
        _ => return None,
    })
}

/// SQLite tries `SELECT *` on a new table that has generated columns, which fails if all are hidden.
/// The column that this adds to such a `CREATE TABLE` takes no room in a row.
pub(crate) fn with_a_shown_column(sql: &str) -> String {
    let tokens = Tokens::new(sql);
    let body = tokens.inside(3).start;
    let mut edits = super::Edits::new(&tokens);
    edits.replace(body..body, "shown ANY AS (NULL), ");
    edits.apply(tokens.all())
}
