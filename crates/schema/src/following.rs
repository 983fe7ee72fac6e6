//! Whether a consumer of changes can follow a table from one version to another. SQL's feed, an app's
//! stream and a database's stream all go by this, and otherwise have it load the table again.
//!
//! A release can give a table's or a column's name to another, bring back one that was dropped, or
//! compute a virtual column otherwise. No change says so. It can also give a table another primary key,
//! and a change names its row only by the key under which it was made.

use crate::sql::affinity::Affinity;
use crate::sql::definition::{ClauseKind, TableDefinition};
use crate::sql::{Tokens, mentions};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::ColumnId;
use tidewater_model::changes::Op;
use tidewater_model::schema::{AppVersion, Column, Generated, ObjectKind, Table};

/// How a table has come to differ from the one that a consumer knew.
#[derive(Clone, Copy)]
pub enum Difference<'a> {
    /// The name meant another table, or another column.
    Replaced(Option<&'a Column>),
    /// A withdrawal has brought back the table or a column, with what was written to it meanwhile.
    Back(Option<&'a Column>),
    /// The table had no such column. Whether changes tell of its values depends on its release.
    Added(&'a Column),
    /// There was no such table, so each of its rows has had a change.
    New,
}

impl Difference<'_> {
    /// What "a release has" done, if no change says so.
    pub fn describe(self, table: &Table) -> String {
        let (verb, column) = match self {
            Self::Replaced(column) => ("replaced", column),
            Self::Back(column) => ("brought back", column),
            Self::Added(column) => ("given older rows a value in", Some(column)),
            Self::New => ("revealed", None),
        };
        match column {
            Some(column) => format!("{verb} the column {} of {}", column.name, table.name),
            None => format!("{verb} the table {}", table.name),
        }
    }
}

/// Those in some columns of a table, since an earlier version of its app.
pub fn differences<'a>(
    then: &AppVersion,
    table: &Table,
    columns: &[&'a Column],
) -> Vec<Difference<'a>> {
    // Only a withdrawal gives a version what an earlier one had dropped.
    let is_back = |it: &&Column| it.added_in < then.version;
    let old = match then.schema.table_named(&table.name).or(then.schema.table(table.id)) {
        None if columns.iter().any(is_back) => return vec![Difference::Back(None)],
        None => return vec![Difference::New],
        Some(old) if old.id != table.id => return vec![Difference::Replaced(None)],
        Some(old) => old,
    };
    let of_column = |new: &&'a Column| match former(old, new) {
        Some(was) => {
            is_replaced((old, was), (table, new)).then_some(Difference::Replaced(Some(new)))
        }
        None if is_back(new) => Some(Difference::Back(Some(new))),
        None => Some(Difference::Added(new)),
    };
    columns.iter().filter_map(of_column).collect()
}

/// The names of a table and its columns that a consumer's version lacks. No change tells of a drop, so
/// the consumer may still have what an even earlier version called so.
pub struct NewNames<'a> {
    pub table: &'a Table,
    columns: Vec<&'a Column>,
    is_of_table: bool,
}

impl<'a> NewNames<'a> {
    pub fn since(then: &AppVersion, table: &'a Table, columns: &[&'a Column]) -> Option<Self> {
        let namesake = then.schema.table_named(&table.name);
        let is_of_table = namesake.is_none() && !columns.is_empty();
        // A table that is renamed keeps its columns' names.
        let known = namesake.or(then.schema.table(table.id)).map_or(&[][..], |it| &it.columns);
        let mut columns = columns.to_vec();
        columns.retain(|new| known.iter().all(|it| !it.name.eq_ignore_ascii_case(&new.name)));
        (is_of_table || !columns.is_empty()).then_some(Self { table, columns, is_of_table })
    }

    pub fn reused_from(&self, earlier: &AppVersion) -> Option<Difference<'a>> {
        let is_reuse = |it: &Difference<'_>| matches!(it, Difference::Replaced(column) if column.is_some() || self.is_of_table);
        differences(earlier, self.table, &self.columns).into_iter().find(is_reuse)
    }

    /// A name that the table or a column had in an earlier version, and has got back. Events went by
    /// another name meanwhile, so what a consumer has under this one is stale.
    pub fn regained_from(&self, earlier: &AppVersion) -> Option<Difference<'a>> {
        let old =
            earlier.schema.table_named(&self.table.name).filter(|it| it.id == self.table.id)?;
        if self.is_of_table {
            return Some(Difference::Back(None));
        }
        let had = |new: &&Column| {
            old.columns.iter().any(|it| it.id == new.id && it.name.eq_ignore_ascii_case(&new.name))
        };
        self.columns.iter().copied().find(had).map(|it| Difference::Back(Some(it)))
    }
}

/// One of these virtual columns that a database computes otherwise if it is at another version.
pub fn recomputed<'a>(
    home: &AppVersion,
    table: &Table,
    columns: &[&'a Column],
) -> Option<&'a Column> {
    let other = home.schema.table(table.id)?;
    columns.iter().copied().find(|ours| {
        let theirs = other.columns.iter().find(|it| it.id == ours.id);
        theirs.is_some_and(|it| it.generated.is_some() && is_replaced((other, it), (table, ours)))
    })
}

/// Whether a virtual column of `reader` is [`recomputed`] or has taken another's place, or one of its views may be.
pub fn has_other_formulas(home: &AppVersion, reader: &AppVersion) -> bool {
    reader.schema.tables.iter().any(|table| {
        let Some(other) = home.schema.table(table.id).filter(|it| *it != table) else {
            return false;
        };
        let is_replacing = |ours: &Column| replaced_by_generated([other, table], ours).is_some();
        let differs = |ours: &Column| match other.columns.iter().find(|it| it.id == ours.id) {
            Some(theirs) => recipe(other, theirs) != recipe(table, ours),
            None => is_replacing(ours),
        };
        let is_remade =
            |ours: &Column| ours.generated == Some(Generated::Virtual) && is_replacing(ours);
        let mut views = reader.schema.objects.iter().filter(|it| it.kind == ObjectKind::View);
        recomputed(home, table, &Vec::from_iter(&table.columns)).is_some()
            || table.columns.iter().any(is_remade)
            || views.any(|it| mentions(&it.sql, &table.name)) && table.columns.iter().any(differs)
    })
}

/// The column of `old` that a `later` version has dropped, and whose name it has given to a new generated column.
pub fn replaced_by_generated<'a>([old, later]: [&'a Table; 2], new: &Column) -> Option<&'a Column> {
    let lacks = |table: &Table, column: &Column| table.columns.iter().all(|it| it.id != column.id);
    former(old, new).filter(|was| new.generated.is_some() && lacks(old, new) && lacks(later, was))
}

pub fn is_same_key(one: &[ColumnId], other: &[ColumnId]) -> bool {
    one == other || BTreeSet::from_iter(one) == BTreeSet::from_iter(other)
}

/// Whether a change that was made to a table as `stored` tells its row by the key of `followed`.
///
/// Under another key, a delete lacks that one, an update may change it unannounced, and two rows may
/// share it. Where there is none, rowids serve.
pub fn tells_row(followed: &Table, stored: &Table, op: Op) -> bool {
    match (&followed.primary_key[..], &stored.primary_key[..]) {
        ([], _) => !stored.without_rowid,
        (_, []) => false,
        (ours, theirs) if op == Op::Insert => theirs.iter().all(|it| ours.contains(it)),
        (ours, theirs) => is_same_key(ours, theirs),
    }
}

/// The column that a consumer knew by this one's name, or else under another name.
fn former<'a>(old: &'a Table, new: &Column) -> Option<&'a Column> {
    let namesake = old.columns.iter().find(|old| old.name.eq_ignore_ascii_case(&new.name));
    namesake.or_else(|| old.columns.iter().find(|old| old.id == new.id))
}

fn is_replaced((old, was): (&Table, &Column), (table, new): (&Table, &Column)) -> bool {
    let is_virtual = new.generated == Some(Generated::Virtual);
    was.id != new.id || (is_virtual && recipe(old, was) != recipe(table, new))
}

/// All that a generated column's values follow from: for itself and each column that it reads, the
/// affinity, the collation and the formula. Ids stand for names, so a rename changes nothing.
fn recipe(table: &Table, column: &Column) -> BTreeMap<ColumnId, (Affinity, Vec<String>)> {
    let tokens = Tokens::new(&table.sql);
    let definition = TableDefinition::new(&tokens);
    let (mut recipe, mut left) = (BTreeMap::new(), vec![column]);
    while let Some(column) = left.pop() {
        if recipe.contains_key(&column.id) {
            continue;
        }
        let own = definition.columns.iter().find(|it| tokens.names(it.span.start, &column.name));
        let clause = |kind| own.and_then(|it| it.clause(kind));
        let collation = clause(ClauseKind::Collate).map(|it| tokens.name(it.end - 1));
        let mut words = vec![collation.unwrap_or_default().to_ascii_lowercase()];
        let open =
            clause(ClauseKind::Generated).and_then(|mut it| it.find(|at| tokens.is(*at, "(")));
        for at in open.map(|open| tokens.inside(open)).unwrap_or_default() {
            let input = table.columns.iter().find(|it| tokens.names(at, &it.name));
            words.push(match input.filter(|_| may_be_column(&tokens, at)) {
                _ if tokens.is_literal(at) => tokens.word(at).into(),
                Some(input) => {
                    left.push(input);
                    format!("#{}", input.id)
                }
                // In double quotes, what names no column is text.
                None if tokens.word(at).starts_with('"') => tokens.word(at).into(),
                None => tokens.word(at).to_ascii_lowercase(),
            });
        }
        recipe.insert(column.id, (Affinity::of(&column.declared_type, definition.strict), words));
    }
    recipe
}

/// A formula's word is no column if it names a function, a type or a collation, or follows an operand.
fn may_be_column(tokens: &Tokens, at: usize) -> bool {
    let follows_operand = tokens.is_identifier(at - 1) || tokens.is_literal(at - 1);
    !(tokens.is(at + 1, "(") || tokens.follows(at, &["AS", "COLLATE", ")"]) || follows_operand)
}
