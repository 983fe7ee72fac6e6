//! What a primary key, a `UNIQUE` constraint or a unique index keeps apart.

use super::marked;
use crate::names::column_mark;
use crate::sql::definition::ClauseKind;
use crate::sql::tokens::Span;
use crate::sql::{Tokens, commas};
use crate::storage::{Storage, StoredColumn, StoredIndex, StoredTable};
use tidewater_model::ColumnId;

/// Each part is a template in one spelling. A term that is a column names its collation.
#[derive(Clone, Debug)]
pub struct UniqueKey {
    terms: Vec<String>,
    /// A partial index's, with its `WHERE`.
    filter: String,
}

impl PartialEq for UniqueKey {
    fn eq(&self, other: &Self) -> bool {
        let within = |a: &Self, b: &Self| a.terms.iter().all(|term| b.terms.contains(term));
        self.filter == other.filter && within(self, other) && within(other, self)
    }
}

impl UniqueKey {
    /// A table's keys, each with `IGNORE` or `REPLACE` if its own `ON CONFLICT` says that.
    pub fn all<'a>(
        storage: &'a Storage,
        table: &'a StoredTable,
    ) -> impl Iterator<Item = (Self, Option<&'static str>)> + 'a {
        let kinds = [ClauseKind::PrimaryKey, ClauseKind::Unique];
        let clauses = table.clauses().filter(move |(_, clause)| kinds.contains(&clause.kind));
        let constraints = clauses.filter_map(|(beside, clause)| {
            let tokens = Tokens::new(&clause.template);
            let key = Self::of_constraint(table, beside, &tokens)?;
            let says =
                |word: &&str| tokens.all().any(|mut at| tokens.eat(&mut at, &["CONFLICT", word]));
            Some((key, ["IGNORE", "REPLACE"].into_iter().find(says)))
        });
        let indexes = storage.indexes.iter().filter(|it| it.table == table.id && it.unique);
        constraints.chain(indexes.map(|index| (Self::of_index(table, index), None)))
    }

    /// The key that these columns would be, by their own collations.
    pub fn over(table: &StoredTable, columns: &[ColumnId]) -> Option<Self> {
        let term = |id: &ColumnId| table.column(*id).map(|it| collated(table, it, it.collation()));
        Some(Self {
            terms: columns.iter().map(term).collect::<Option<_>>()?,
            filter: String::new(),
        })
    }

    /// `beside` is the column that the clause stands beside.
    pub fn of_constraint(
        table: &StoredTable,
        beside: Option<ColumnId>,
        clause: &Tokens,
    ) -> Option<Self> {
        match beside {
            Some(column) => Self::over(table, &[column]),
            None => Some(Self::read(table, clause)),
        }
    }

    pub fn of_index(table: &StoredTable, index: &StoredIndex) -> Self {
        Self::read(table, &Tokens::new(&index.template))
    }

    fn read(table: &StoredTable, tokens: &Tokens) -> Self {
        let open = tokens.all().find(|at| tokens.is(*at, "(")).unwrap_or_default();
        let term = |Span { start, mut end }| {
            while tokens.follows(end, &["ASC", "DESC", "AUTOINCREMENT"]) {
                end -= 1;
            }
            match (marked(table, tokens.word(start)), end - start) {
                (Some(column), 1) => collated(table, column, column.collation()),
                (Some(column), 3) if tokens.is(start + 1, "COLLATE") => {
                    collated(table, column, tokens.name(start + 2).to_ascii_uppercase())
                }
                _ => spelled(tokens, start..end),
            }
        };
        let rest = tokens.after(open)..tokens.all().end;
        Self {
            terms: tokens.list(tokens.inside(open)).into_iter().map(term).collect(),
            filter: spelled(tokens, if tokens.is(rest.start, "WHERE") { rest } else { 0..0 }),
        }
    }

    /// As [`StoredIndex::template`].
    pub fn template(&self) -> String {
        format!("({}) {}", commas(&self.terms), self.filter).trim_end().to_owned()
    }

    pub fn terms(&self) -> &[String] {
        &self.terms
    }

    /// What a row must satisfy to have a partial key.
    pub fn condition(&self) -> Option<&str> {
        self.filter.strip_prefix("WHERE ")
    }

    pub fn starts_with(&self, mark: &str) -> bool {
        self.terms[0].starts_with(mark)
    }

    /// Whether every row has such a key. Functions on JSON, times and others fail for some values.
    pub fn is_total(&self) -> bool {
        const TOTAL: [&str; 16] = [
            "coalesce", "ifnull", "iif", "instr", "length", "lower", "ltrim", "max", "min",
            "nullif", "round", "rtrim", "substr", "trim", "typeof", "upper",
        ];
        let template = self.template();
        let tokens = Tokens::new(&template);
        !tokens.all().any(|at| {
            let is_call = tokens.is_identifier(at) && tokens.is(at + 1, "(");
            (is_call && !TOTAL.iter().any(|name| tokens.names(at, name)))
                || tokens.is_any(at, &["->", "->>"])
        })
    }
}

fn collated(table: &StoredTable, column: &StoredColumn, collation: String) -> String {
    format!("{} COLLATE {collation}", column_mark(table.id, column.id))
}

fn spelled(tokens: &Tokens, span: Span) -> String {
    let word = |at| match tokens.word(at) {
        word if word.starts_with(['"', '\'']) => word.to_owned(),
        word => word.to_ascii_uppercase(),
    };
    Vec::from_iter(span.map(word)).join(" ")
}
