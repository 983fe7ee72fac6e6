//! Works out how a schema is stored, given how it was stored and which versions are still live.

use super::{dropped_formulas, former_keys};
use crate::names::{Names, column_mark, table_mark};
use crate::retyping;
use crate::sql::affinity::Affinity;
use crate::sql::definition::{ClauseKind, TableDefinition};
use crate::sql::tokens::Span;
use crate::sql::{Edits, Tokens, mentioned, target};
use crate::storage::{
    Clause, Storage, StoredColumn, StoredIndex, StoredTable, StoredTrigger, TreeKey, key_of,
};
use std::collections::{BTreeSet, HashSet};
use tidewater_model::planted::planted;
use tidewater_model::schema::{Column, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, TableId, Version};

pub struct Storing<'a> {
    /// The storage of the version before.
    pub published: &'a Storage,
    /// The columns that an older live version knows.
    known: HashSet<(TableId, ColumnId)>,
    live: &'a [&'a Schema],
    oldest_live: Version,
}

impl<'a> Storing<'a> {
    pub fn new(published: &'a Storage, live: &'a [&'a Schema], oldest_live: Version) -> Self {
        let tables = live.iter().flat_map(|schema| &schema.tables);
        let known =
            tables.flat_map(|table| table.columns.iter().map(|column| (table.id, column.id)));
        Self { published, known: known.collect(), live, oldest_live }
    }

    pub fn is_known(&self, table: TableId, column: ColumnId) -> bool {
        self.known.contains(&(table, column))
    }

    /// The newest of the older live versions that know a table.
    pub fn last_to_know(&self, table: TableId) -> Option<Version> {
        let place = self.live.iter().rposition(|schema| schema.table(table).is_some())?;
        Some(Version(self.oldest_live.0 + place as u32))
    }

    /// The storage for `schema`, one statement after `before`. Triggers are as they were typed.
    pub fn storage(&self, before: &Storage, schema: &Schema) -> Storage {
        let mut storage = Storage::default();
        for table in schema.tables.iter().filter(|table| !table.shadow) {
            storage.tables.push(self.table(before.table(table.id), table, schema));
        }
        for dropped in before.tables.iter().filter(|table| schema.table(table.id).is_none()) {
            if dropped.columns.iter().any(|column| self.known.contains(&(dropped.id, column.id))) {
                storage.tables.push(self.dropped_table(dropped));
            }
        }
        for object in &schema.objects {
            let name = object.name.clone();
            if object.kind == ObjectKind::Index {
                storage.indexes.push(index(name, &object.sql, schema));
            } else if object.kind == ObjectKind::Trigger
                && let Some(table) = schema.table_named(&target(&object.sql))
            {
                storage.triggers.push(StoredTrigger {
                    name,
                    table: table.id,
                    template: object.sql.clone(),
                });
            }
        }
        former_keys::keep_indexes([self.published, before], schema, &mut storage);
        former_keys::keep_actions(self.published, schema, &mut storage);
        let in_triggers = mentioned(storage.triggers.iter().map(|trigger| &trigger.template));
        for table in &mut storage.tables {
            if table.says(&["AUTOINCREMENT"]) || self.keep_counting(table) {
                table.counters = self.names_written_under(table.id, schema, &in_triggers);
            }
        }
        retyping::stamp(&mut storage);
        storage
    }

    /// Gives a table back the `AUTOINCREMENT` that a live version declares, and says whether its counter
    /// stays. It does even while the rows pass through a backup table that has no key.
    fn keep_counting(&self, table: &mut StoredTable) -> bool {
        let mut declared = self.live.iter().filter_map(|schema| schema.table(table.id));
        let counts = |it: &Table| {
            let tokens = Tokens::new(&it.sql);
            tokens.all().any(|at| tokens.is(at, "AUTOINCREMENT"))
        };
        let stays = self.published.table(table.id).is_some_and(|it| !it.counters.is_empty())
            && !table.without_rowid()
            && declared.any(counts);
        if stays && matches!(table.key, TreeKey::RowidAlias(_)) {
            let beside = table.columns.iter_mut().flat_map(|column| &mut column.clauses);
            let clauses = beside.chain(&mut table.constraints);
            for key in clauses.filter(|it| it.kind == ClauseKind::PrimaryKey) {
                let tokens = Tokens::new(&key.template);
                let end = tokens.all().rfind(|at| tokens.is(*at, ")")).unwrap_or(tokens.all().end);
                let byte = tokens.bytes(0..end).end;
                key.template.insert_str(byte, " AUTOINCREMENT");
            }
            table.as_declared = false;
        }
        stays
    }

    /// A dropped table loses its foreign keys as rules, and the columns that this same migration added: no
    /// version knows those, so history could not build them.
    fn dropped_table(&self, dropped: &StoredTable) -> StoredTable {
        let mut table = StoredTable { as_declared: false, ..dropped.clone() };
        let published = self.published.table(table.id);
        let is_stray = |id: &ColumnId| {
            published.is_some_and(|published| published.column(*id).is_none())
                && !(dropped.without_rowid() && dropped.primary_key.contains(id))
        };
        let strays = dropped.columns.iter().map(|column| column.id).filter(is_stray);
        let marks: Vec<_> = strays.map(|id| column_mark(dropped.id, id)).collect();
        table.columns.retain(|column| !is_stray(&column.id));
        if table.primary_key.iter().any(is_stray) {
            (table.key, table.primary_key) = (TreeKey::Rowid, Vec::new());
        }
        let lists = table.columns.iter_mut().map(|column| &mut column.clauses);
        for clauses in lists.chain([&mut table.constraints]) {
            clauses.retain(|clause| {
                clause.kind != ClauseKind::ForeignKey
                    && !marks.iter().any(|mark| clause.template.contains(mark))
            });
        }
        table
    }

    /// A version that doesn't know a table writes to it only through triggers.
    fn names_written_under(
        &self,
        id: TableId,
        schema: &Schema,
        in_triggers: &HashSet<String>,
    ) -> Vec<String> {
        let by_triggers = schema
            .table(id)
            .is_some_and(|table| in_triggers.contains(&table.name.to_ascii_lowercase()));
        let names = self.live.iter().copied().chain([schema]).filter_map(|version| {
            let name = version.table(id).map(|table| table.name.clone());
            name.or_else(|| by_triggers.then(|| Names::default().table(id)))
        });
        names.collect::<BTreeSet<_>>().into_iter().collect()
    }

    fn table(&self, before: Option<&StoredTable>, table: &Table, schema: &Schema) -> StoredTable {
        let tokens = Tokens::new(&table.sql);
        let definition = TableDefinition::new(&tokens);
        let (key, mut as_declared) = (key_of(table), true);
        let mut clauses = |found: &[(ClauseKind, Span)]| -> Vec<Clause> {
            let wanted = found
                .iter()
                .filter(|(kind, _)| !matches!(kind, ClauseKind::Default | ClauseKind::Nothing));
            let clauses = wanted.filter_map(|(kind, span)| {
                let template = mark(&tokens, span.clone(), table, schema);
                as_declared &= template.is_some();
                Some(Clause { kind: *kind, template: template? })
            });
            clauses.collect()
        };
        let mut columns = Vec::new();
        for (column, declared) in table.columns.iter().zip(&definition.columns) {
            let default = declared.default(&tokens);
            let old = before.and_then(|table| table.column(column.id));
            columns.push(StoredColumn {
                id: column.id,
                declared_type: column.declared_type.clone(),
                retyped: key != TreeKey::RowidAlias(column.id)
                    && self.is_retyped(before, table.id, column, definition.strict),
                first_default: old.is_none_or(|old| old.first_default && old.default == default),
                late: old.map_or(before.is_some(), |old| old.late),
                default,
                added_default: column.added_default.clone(),
                generated: column.generated,
                clauses: clauses(&declared.clauses),
            });
        }
        let constraints = clauses(&definition.constraints);
        before.inspect(|before| self.keep_dropped_columns(before, definition.strict, &mut columns));
        as_declared &=
            columns.len() == table.columns.len() && !columns.iter().any(|column| column.retyped);
        StoredTable {
            id: table.id,
            columns,
            constraints,
            key,
            primary_key: table.primary_key.clone(),
            strict: definition.strict,
            as_declared,
            counters: Vec::new(),
        }
    }

    /// A type that a column has only in passing, as in a backup table, doesn't count.
    fn is_retyped(
        &self,
        before: Option<&StoredTable>,
        table: TableId,
        column: &Column,
        strict: bool,
    ) -> bool {
        let mut earlier = self.published.table(table).into_iter().chain(before);
        let old = earlier.find_map(|table| Some((table, table.column(column.id)?)));
        column.generated.is_none()
            && !planted("retype-keeps-affinity")
            && old.is_some_and(|(table, old)| {
                old.retyped
                    || table.affinity(old, None) != Affinity::of(&column.declared_type, strict)
            })
    }

    /// Puts each back after the column that it followed, so that no row has to be written again.
    fn keep_dropped_columns(
        &self,
        before: &StoredTable,
        strict: bool,
        columns: &mut Vec<StoredColumn>,
    ) {
        let mut next = 0;
        for old in &before.columns {
            if let Some(at) = columns.iter().position(|column| column.id == old.id) {
                next = at + 1;
            } else if self.known.contains(&(before.id, old.id)) {
                let mut column = old.clone();
                if before.strict && !strict && old.declared_type.eq_ignore_ascii_case("ANY") {
                    // Outside a STRICT table, that type makes numbers of what it can.
                    column.declared_type.clear();
                }
                if strict && !before.strict && !old.retyped {
                    // Its type may be none of a STRICT table's, and its values need not fit it.
                    match before.affinity(old, None) == Affinity::None {
                        true => column.declared_type = "ANY".into(),
                        false => keep_converting(&mut column, before.affinity(old, None)),
                    }
                }
                column
                    .clauses
                    .retain(|c| matches!(c.kind, ClauseKind::Collate | ClauseKind::Generated));
                for clause in
                    column.clauses.iter_mut().filter(|it| it.kind == ClauseKind::Generated)
                {
                    clause.template = dropped_formulas::lenient(&clause.template);
                }
                columns.insert(next, column);
                next += 1;
            }
        }
    }
}

/// Has a column that is stored as `ANY` behave as its declared type.
fn keep_converting(column: &mut StoredColumn, affinity: Affinity) {
    column.retyped = true;
    for clause in column.clauses.iter_mut().filter(|it| it.kind == ClauseKind::Generated) {
        if let Some((start, end)) = clause.template.find('(').zip(clause.template.rfind(')')) {
            let converted = affinity.convert(&clause.template[start..=end]);
            clause.template.replace_range(start..=end, &format!("({converted})"));
        }
    }
}

fn index(name: String, sql: &str, schema: &Schema) -> StoredIndex {
    let tokens = Tokens::new(sql);
    let mut at = tokens.all().find(|at| tokens.is(*at, "ON")).unwrap_or_default() + 1;
    let table = schema.table_named(&tokens.eat_name(&mut at)).expect("SQLite has the table");
    let template =
        mark(&tokens, at..tokens.all().end, table, schema).expect("an index has no parent");
    StoredIndex { name, table: table.id, unique: tokens.is(1, "UNIQUE"), template }
}

/// The template for a constraint or an index, which can name only its own table's columns and a
/// foreign key's parent. `None` if that parent is gone, since it then constrains nothing.
fn mark<'a>(
    tokens: &Tokens,
    span: Span,
    mut table: &'a Table,
    schema: &'a Schema,
) -> Option<String> {
    let mut edits = Edits::new(tokens);
    let is_expression = span.clone().any(|at| tokens.is_any(at, &["CHECK", "AS"]));
    let (mut depth, mut in_filter, mut after_operand) = (0, false, false);
    for at in span.clone() {
        depth += i32::from(tokens.is(at, "(")) - i32::from(tokens.is(at, ")"));
        in_filter |= tokens.is(at, "WHERE");
        // In a list of columns, SQLite takes a string for a name.
        let is_listed =
            !is_expression && !in_filter && depth == 1 && tokens.follows(at, &["(", ","]);
        let is_operand = (depth > 0 || in_filter)
            && !after_operand
            && (is_listed || !tokens.is_literal(at))
            && !tokens.is(at + 1, "(")
            && !tokens.follows(at, &["COLLATE", "AS"])
            && !tokens.is_any(at, &["NOT", "CASE", "WHEN", "DISTINCT", "FROM", "IN", "BETWEEN"]);
        let column =
            table.columns.iter().find(|column| is_operand && tokens.names(at, &column.name));
        if tokens.follows(at, &["REFERENCES"]) {
            table = schema.table_named(&tokens.name(at)).filter(|parent| !parent.shadow)?;
            edits.replace(at..at + 1, table_mark(table.id));
        } else if tokens.is(at + 1, ".") {
            edits.replace(at..at + 2, "");
        } else if let Some(column) = column {
            edits.replace(at..at + 1, column_mark(table.id, column.id));
        }
        after_operand = column.is_some()
            || tokens.is_identifier(at)
            || tokens.is_literal(at)
            || tokens.is_any(at, &[")", "END"])
            || (after_operand && tokens.is(at, "NOT"));
    }
    Some(edits.apply(span))
}
