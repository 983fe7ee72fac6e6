//! What an `INSERT INTO new SELECT … FROM old` can be proved to do. Whatever isn't understood here
//! counts as a way to lose rows.

use super::affinity::Affinity;
use super::insert::Insert;
use super::tokens::Span;
use super::{Edits, Tokens, commas, quote, rowid_name};
use crate::names::Names;
use crate::passing;
use crate::storage::{TreeKey, key_of};
use tidewater_model::ColumnId;
use tidewater_model::schema::Table;

/// Where a new column's values come from, in the old table's columns.
#[derive(Clone, PartialEq)]
pub enum Source {
    Plain(ColumnId),
    /// Only its NULLs are filled in, perhaps from these other columns.
    Filled(ColumnId, Vec<ColumnId>),
    /// Nothing but a `CAST` of it to this type. No column converts to a blob, so that isn't one.
    Cast(ColumnId, String),
    /// An expression that names these.
    Computed(Vec<ColumnId>),
    Unknown,
}

#[derive(Default)]
pub struct CopyStatement {
    /// The new table's columns that it fills.
    pub sources: Vec<(ColumnId, Source)>,
    /// The part of it that may leave an old row out, conflicts and aggregates aside.
    pub filter: Option<String>,
    /// The word after `OR`, or `DO` for an upsert.
    pub on_conflict: Option<String>,
    /// Whether it is only `INSERT INTO new(columns) SELECT columns FROM old`.
    pub is_bare: bool,
    /// The old table's columns that it may name after its `FROM`.
    pub in_clauses: Vec<ColumnId>,
    /// The same statement, also filling the new table's [`passing::origins`].
    pub with_origins: Option<String>,
}

/// The table that `sql` inserts into, if it may read `source`.
pub fn target(sql: &str, source: &str) -> Option<String> {
    let tokens = Tokens::new(sql);
    let is_read = |at| tokens.follows(at, &["FROM", "JOIN", ",", ".", "("]);
    let reads = tokens.all().any(|at| is_read(at) && tokens.names(at, source));
    Insert::of(&tokens).filter(|_| reads).map(|insert| insert.table)
}

fn named(table: &Table, name: &str) -> Option<ColumnId> {
    table.columns.iter().find(|column| column.name.eq_ignore_ascii_case(name)).map(|c| c.id)
}

impl CopyStatement {
    pub fn read(sql: &str, old: &Table, new: &Table) -> Self {
        let tokens = Tokens::new(sql);
        let insert = Insert::of(&tokens).expect("a copy inserts");
        let ordinary = new.columns.iter().filter(|column| column.generated.is_none());
        let names =
            insert.columns(&tokens).unwrap_or_else(|| ordinary.map(|c| c.name.clone()).collect());
        let select = Select::read(&tokens, insert.source.clone(), old);
        let sources = select.as_ref().and_then(Select::sources);
        let is_known = sources.is_some();
        let sources = sources.unwrap_or_else(|| vec![Source::Unknown; names.len()]);
        let listed =
            names.iter().zip(sources).filter_map(|(name, it)| Some((named(new, name)?, it)));
        let is_upsert = tokens.is(insert.source.end, "ON");
        let mut copy = Self {
            sources: listed.collect(),
            filter: Some("subquery or compound SELECT".into()),
            on_conflict: if is_upsert { Some("DO".into()) } else { insert.on_conflict.clone() },
            ..Self::default()
        };
        let Some(select) = select else { return copy };
        let in_clauses = select.rest.start..tokens.all().end;
        copy.in_clauses = in_clauses.filter_map(|at| named(old, &tokens.name(at))).collect();
        // Rows that have their key are distinct already.
        let is_copied = |id| copy.sources.iter().any(|(_, it)| *it == Source::Plain(id));
        let has_key =
            key_of(old) != TreeKey::Rowid && old.primary_key.iter().all(|id| is_copied(*id));
        if select.is_distinct && !has_key {
            copy.filter = Some("DISTINCT".into());
            return copy;
        }
        copy.filter = select.filter().or((!is_known).then(|| "* over a join".into()));
        copy.is_bare = copy.sources.len() == names.len()
            && copy.sources.iter().all(|(_, source)| matches!(source, Source::Plain(_)))
            && copy.filter.is_none()
            && copy.on_conflict.is_none()
            && !select.is_distinct
            && select.rest.start == tokens.all().end;
        let Some(key) = select.key() else {
            copy.filter = Some("source, whose columns hide its rowid,".into());
            return copy;
        };
        let origins = passing::origins(old).into_iter();
        let origins = origins.map(|origin| Names::default().column(new.id, origin));
        let list = commas(names.into_iter().chain(origins).map(|name| quote(&name)));
        let mut edits = Edits::new(&tokens);
        edits.replace(insert.column_list, format!("({list}) "));
        edits.surround(select.results.clone(), "", format!(", {key} "));
        copy.with_origins = Some(edits.apply(tokens.all()));
        copy
    }
}

/// A simple `SELECT` that has the old table in its own `FROM`.
struct Select<'a> {
    tokens: &'a Tokens<'a>,
    old: &'a Table,
    is_distinct: bool,
    results: Span,
    /// What the old table is called in it, and whether it comes first.
    alias: String,
    is_first: bool,
    /// All that follows the old table.
    rest: Span,
}

impl<'a> Select<'a> {
    fn read(tokens: &'a Tokens<'a>, source: Span, old: &'a Table) -> Option<Self> {
        let level: Vec<_> = tokens.level(source.clone()).collect();
        let select = *level.iter().find(|at| tokens.is(**at, "SELECT"))?;
        let is_shadowed = tokens.level(0..select).any(|at| {
            tokens.follows(at, &["WITH", "RECURSIVE", ","]) && tokens.names(at, &old.name)
        });
        let compounds = ["UNION", "INTERSECT", "EXCEPT"];
        if is_shadowed || level.iter().any(|at| tokens.is_any(*at, &compounds)) {
            return None;
        }
        let start = select + 1 + usize::from(tokens.is_any(select + 1, &["DISTINCT", "ALL"]));
        let is_from = |at| tokens.is(at, "FROM") && !tokens.follows(at, &["DISTINCT"]);
        let results = tokens.until(start, is_from);
        let from = tokens.level(results.end..source.end);
        let from = from.take_while(|at| !tokens.is_any(*at, &CLAUSES));
        let mut tables = from.filter(|at| tokens.follows(*at, &["FROM", "JOIN", ","]));
        let first =
            tables.find(|at| tokens.eat_name(&mut { *at }).eq_ignore_ascii_case(&old.name))?;
        let mut rest = first;
        let mut alias = tokens.eat_name(&mut rest);
        if tokens.eat(&mut rest, &["AS"]) || tokens.is_alias(rest) {
            alias = tokens.name(rest);
            rest += 1;
        }
        Some(Self {
            tokens,
            old,
            is_distinct: tokens.is(select + 1, "DISTINCT"),
            is_first: first == results.end + 1,
            results,
            alias,
            rest: rest..source.end,
        })
    }

    /// The tokens after the old table that bring in another.
    fn joins(&self) -> impl Iterator<Item = usize> {
        let tokens = self.tokens;
        let from = tokens.level(self.rest.clone()).take_while(|at| !tokens.is_any(*at, &CLAUSES));
        from.filter(|at| tokens.is_any(*at, &[",", "JOIN"]))
    }

    fn filter(&self) -> Option<String> {
        let tokens = self.tokens;
        let is_left = |at: usize| {
            let kind = at - 1 - usize::from(tokens.follows(at, &["OUTER"]));
            tokens.is(at, "JOIN") && tokens.is_any(kind, &["LEFT", "FULL"])
        };
        if !self.is_first || !self.joins().all(is_left) {
            return Some("inner join".into());
        }
        // An upsert needs a WHERE, if only for show.
        let is_show = |at: usize| {
            tokens.is(at, "WHERE")
                && tokens.is_any(at + 1, &["1", "TRUE"])
                && (at + 2 == self.rest.end || tokens.is(at + 2, "ORDER"))
        };
        let filters = ["WHERE", "GROUP", "HAVING", "LIMIT"];
        let mut level = tokens.level(self.rest.clone());
        let found = level.find(|at| tokens.is_any(*at, &filters) && !is_show(*at))?;
        Some(tokens.word(found).to_ascii_uppercase().replace("GROUP", "GROUP BY"))
    }

    fn sources(&self) -> Option<Vec<Source>> {
        let (tokens, mut sources) = (self.tokens, Vec::new());
        for item in tokens.list(self.results.clone()) {
            if !tokens.is(item.end - 1, "*") {
                sources.push(self.source(item));
                continue;
            }
            let is_only_old = match item.len() {
                1 => self.is_first && self.joins().next().is_none(),
                _ => tokens.names(item.start, &self.alias),
            };
            is_only_old.then_some(())?;
            sources.extend(self.old.columns.iter().map(|column| Source::Plain(column.id)));
        }
        Some(sources)
    }

    fn source(&self, item: Span) -> Source {
        let tokens = self.tokens;
        // The name that a result is given says nothing of where it comes from.
        let end = item.end - if tokens.follows(item.end - 1, &["AS"]) { 2 } else { 0 };
        let fills = tokens.is_any(item.start, &["coalesce", "ifnull"])
            && tokens.is(item.start + 1, "(")
            && tokens.after(item.start + 1) == end;
        let casts = tokens.is(item.start, "CAST") && tokens.after(item.start + 1) == end;
        let is_blob = |name| Affinity::of(tokens.text(name), false) == Affinity::None;
        let named = |span: Span| {
            let starts = span.filter(|at| !tokens.follows(*at, &["."]));
            starts.filter_map(|at| Some(self.column(at)?.0)).collect()
        };
        match self.column(item.start + if fills || casts { 2 } else { 0 }) {
            Some((id, next)) if casts && tokens.is(next, "AS") && !is_blob(next + 1..end - 1) => {
                Source::Cast(id, tokens.text(next + 1..end - 1).to_owned())
            }
            Some((id, next)) if fills && tokens.is(next, ",") => {
                Source::Filled(id, named(next..end))
            }
            Some((id, next)) if !fills && next + usize::from(tokens.is_identifier(next)) == end => {
                Source::Plain(id)
            }
            _ => Source::Computed(named(item.start..end)),
        }
    }

    /// The old table's column that is named at `at`, and the token after it.
    fn column(&self, mut at: usize) -> Option<(ColumnId, usize)> {
        let tokens = self.tokens;
        while tokens.is(at + 1, ".") {
            at += 2;
        }
        let is_old = !tokens.follows(at, &["."]) || tokens.names(at - 2, &self.alias);
        (is_old && !tokens.is_literal(at) && !tokens.is(at + 1, "(")).then_some(())?;
        Some((named(self.old, &tokens.name(at))?, at + 1))
    }

    /// SQL for what tells the old table's rows apart.
    fn key(&self) -> Option<String> {
        let columns = self.old.columns.iter();
        let name = |id| columns.clone().find(|column| column.id == id).map(|it| it.name.as_str());
        let names = match self.old.without_rowid {
            true => self.old.primary_key.iter().filter_map(|id| name(*id)).collect(),
            false => vec![rowid_name(columns.clone().map(|column| column.name.as_str()))?],
        };
        Some(commas(names.iter().map(|name| format!("{}.{}", quote(&self.alias), quote(name)))))
    }
}

/// What may end a `FROM`.
const CLAUSES: [&str; 6] = ["WHERE", "GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT"];
