//! A row's key in a trigger's SQL, as the client's version computes it and as the stored index does.

use crate::keys::{UniqueKey, marked};
use crate::names::{column_mark, table_mark};
use crate::retyping::key_affinity;
use crate::sql::affinity::Affinity;
use crate::sql::definition::{ClauseKind, is_constant};
use crate::sql::{Tokens, as_written};
use crate::storage::{StoredColumn, StoredTable};
use std::collections::BTreeSet;
use tidewater_model::schema::Table;

pub struct Reader<'a> {
    pub table: &'a StoredTable,
    /// As the client's version stored it.
    pub old: &'a StoredTable,
    pub known: &'a Table,
}

#[derive(Clone, Copy)]
pub enum Row {
    New,
    Old,
    /// The one that [`Reader::exists`] is looking at.
    Other,
}

impl Reader<'_> {
    pub fn exists(&self, condition: &str) -> String {
        format!("EXISTS (SELECT 1 {} WHERE {condition})", self.others())
    }

    pub fn others(&self) -> String {
        format!("FROM {} AS other", table_mark(self.table.id))
    }

    /// For a term that is just a column: that column, and its collation.
    pub fn column<'t>(&self, term: &'t str) -> Option<(&StoredColumn, &'t str)> {
        let (mark, collation) = term.rsplit_once(" COLLATE ").filter(|it| !it.1.contains(' '))?;
        Some((marked(self.table, mark)?, collation))
    }

    /// The types by which the client compares a column, and by which its keys do.
    pub fn types(&self, column: &StoredColumn) -> [Affinity; 2] {
        self.exact_types(column).map(|it| if it == Affinity::Real { Affinity::Numeric } else { it })
    }

    fn exact_types(&self, column: &StoredColumn) -> [Affinity; 2] {
        [self.table.affinity(column, Some(self.known)), key_affinity(self.table, column)]
    }

    /// The marks of the columns that either version computes a key from.
    pub fn inputs(&self, key: &UniqueKey) -> BTreeSet<String> {
        let inputs = [self.table, self.old].into_iter().flat_map(|it| it.inputs(&key.template()));
        inputs.map(|it| column_mark(self.table.id, it.id)).collect()
    }

    /// Whether the two versions may disagree on which rows have one key.
    pub fn differs_on(&self, key: &UniqueKey) -> bool {
        let is_retyped = |[own, newest]: [Affinity; 2]| own != newest;
        key.condition().is_some_and(|it| self.computes_otherwise(it))
            || key.terms().iter().any(|term| {
                self.computes_otherwise(term)
                    || self.column(term).is_some_and(|(it, _)| is_retyped(self.types(it)))
            })
    }

    /// Whether they may compute other values for a term or a filter.
    pub fn computes_otherwise(&self, template: &str) -> bool {
        if let Some((column, _)) = self.column(template) {
            return self.generates_otherwise(column);
        }
        let tokens = Tokens::new(template);
        let compares = tokens.all().any(|at| tokens.is_any(at, &["min", "max", "nullif", "IN"]));
        tokens.all().any(|at| {
            let Some(column) = marked(self.table, tokens.word(at)) else { return false };
            let [own, newest] = self.exact_types(column);
            let is_collated =
                self.own_collation(column).is_some() && (compares || !is_argument(&tokens, at));
            self.generates_otherwise(column)
                || (own != newest || is_collated) && !is_tested_for_null(&tokens, at)
        })
    }

    fn generates_otherwise(&self, column: &StoredColumn) -> bool {
        let Some(own) = self.own_formula(column) else { return false };
        Some(&own) != column.formula().as_ref() || self.computes_otherwise(&own)
    }

    fn own_formula(&self, column: &StoredColumn) -> Option<String> {
        self.old.column(column.id)?.formula()
    }

    /// `None` if it is the newest version's too.
    fn own_collation(&self, column: &StoredColumn) -> Option<String> {
        Some(self.old.column(column.id)?.collation()).filter(|own| *own != column.collation())
    }

    /// Whether `row` has the new row's key, for the client.
    pub fn own_conflict(&self, key: &UniqueKey, row: Row) -> String {
        let equal = |term: &String| match self.column(term) {
            Some((column, collation)) => {
                let [old, new] = [row, Row::New].map(|it| self.own_value(column, it));
                format!("{old} COLLATE {collation} = {new}")
            }
            None => [row, Row::New].map(|it| self.own_result(term, it)).join(" = "),
        };
        let passes = |filter| [Row::New, row].map(|it| self.own_result(filter, it)).join(" AND ");
        let filter = key.condition().map(passes);
        Vec::from_iter(filter.into_iter().chain(key.terms().iter().map(equal))).join(" AND ")
    }

    fn own_result(&self, template: &str, row: Row) -> String {
        self.table.with_values(template, |column, _, _| {
            let collation = self.own_collation(column).map(|it| format!(" COLLATE {it}"));
            self.own_value(column, row) + &collation.unwrap_or_default()
        })
    }

    /// What the client's own table would hold.
    pub fn own_value(&self, column: &StoredColumn, row: Row) -> String {
        let [own, _] = self.exact_types(column);
        match (self.own_formula(column), row) {
            // An index may serve the bare column.
            (_, Row::Other) if !column.retyped && !self.generates_otherwise(column) => {
                self.given(column, row)
            }
            (Some(formula), _) => own.stored(&as_written(&self.own_result(&formula, row))),
            (None, _) => own.stored(&as_written(&self.given(column, row))),
        }
    }

    /// Whether the other row has the new row's key in the stored index, which serves this.
    pub fn stored_conflict(&self, key: &UniqueKey) -> String {
        let filter = key.condition().map(|it| format!("{} AND ({it})", self.stored_result(it)));
        let terms = key.terms().iter().map(|term| self.stored_match(term));
        Vec::from_iter(filter.into_iter().chain(terms)).join(" AND ")
    }

    pub fn stored_match(&self, term: &str) -> String {
        let Some((column, collation)) = self.column(term) else {
            return format!("({term}) = {}", self.stored_result(term));
        };
        let new = self.types(column)[1].stored(&as_written(&self.stored_value(column)));
        format!("{} = {new} COLLATE {collation}", self.given(column, Row::Other))
    }

    /// An index's expression on the new row. `NEW` gives its values no affinity, so a cast does, except
    /// for a function's argument, which an index takes as written.
    fn stored_result(&self, template: &str) -> String {
        self.table.with_values(template, |column, tokens, at| match is_argument(tokens, at) {
            true => self.stored_value(column),
            false => self.newest_value(column),
        })
    }

    fn newest_value(&self, column: &StoredColumn) -> String {
        key_affinity(self.table, column).stored(&as_written(&self.stored_value(column)))
    }

    /// Before an update, SQLite generates the columns of `NEW` from only some of their inputs.
    fn stored_value(&self, column: &StoredColumn) -> String {
        let Some(formula) = column.formula() else { return self.given(column, Row::New) };
        let result = self.table.with_values(&formula, |input, _, _| self.newest_value(input));
        self.table.affinity(column, None).stored(&result)
    }

    /// A `REPLACE` gives a `NOT NULL` column its default for a NULL.
    pub fn given(&self, column: &StoredColumn, row: Row) -> String {
        let mark = column_mark(self.table.id, column.id);
        match (row, &column.default) {
            (Row::Other, _) => mark,
            (Row::Old, _) => format!("OLD.{mark}"),
            (_, Some(default)) if column.has(ClauseKind::NotNull) && is_constant(default) => {
                let default = self.table.affinity(column, Some(self.known)).stored(default);
                format!("ifnull(NEW.{mark}, {default})")
            }
            _ => format!("NEW.{mark}"),
        }
    }
}

fn is_argument(tokens: &Tokens, at: usize) -> bool {
    tokens.follows(at, &["(", ","]) && tokens.is_any(at + 1, &[")", ","])
}

fn is_tested_for_null(tokens: &Tokens, at: usize) -> bool {
    let tests: [&[&str]; 4] = [&["IS", "NULL"], &["IS", "NOT", "NULL"], &["ISNULL"], &["NOTNULL"]];
    (at == 0 || tokens.follows(at, &["(", ",", "AND", "OR", "WHEN"]))
        && tests.iter().any(|words| tokens.eat(&mut (at + 1), words))
}
