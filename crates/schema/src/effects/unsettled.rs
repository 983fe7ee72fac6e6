//! What a read must not see of an upgrade that has not committed.

use super::{Access, Effect};
use crate::App;
use crate::plan::Plan;
use crate::sql::definition::is_constant;
use crate::sql::{Tokens, mentioned, mentions};
use crate::storage::Storage;
use tidewater_model::schema::{Column, ObjectKind, Schema, Table};
use tidewater_model::{Code, ColumnId, Result, TableId, Version};

impl App {
    /// The writes of an upgrade that no read may see before it commits, or `None` if it writes nothing.
    /// They are those to what an earlier version has, whose clients go on reading the old values, and
    /// those that may come out otherwise when it runs for good. It fails if no read may be answered.
    pub fn unsettled(&self, from: Version, to: Version) -> Result<Option<Access>> {
        let (mut unsettled, mut varies) = (None::<Access>, false);
        let plan_of = |version| self.version(version).map(|it| Plan::of(&it)).transpose();
        let stored = plan_of(from)?.unwrap_or_default().storage;
        for version in self.path(from, to) {
            let effects = self.effects(version)?;
            let before = self.version(Version(version.0 - 1));
            let table = |id: &TableId| before.as_ref().and_then(|it| it.schema.table(*id));
            let is_old = |(id, column): &(TableId, ColumnId)| {
                table(id).is_some_and(|it| it.columns.iter().any(|it| it.id == *column))
            };
            let plan = plan_of(version)?.unwrap_or_default();
            if adds_a_formula(&stored, &plan.storage) {
                return Err(
                    Code::Unavailable.error("an older client may yet make the upgrade fail")
                );
            }
            let computed = Vec::from_iter(computed_columns(&plan).filter(|it| !is_old(it)));
            if !computed.is_empty() {
                varies = true;
                unsettled.get_or_insert_default().updates.extend(computed);
            }
            for Effect { all, .. } in &effects.statements {
                varies |= all.draws || all.may_read_clock;
                if all.written().next().is_none() {
                    continue;
                }
                let Access { updates, inserts, .. } = unsettled.get_or_insert_default();
                updates.extend(all.updates.iter().filter(|it| varies || is_old(it)));
                let tables = all.inserts.union(&all.removes);
                inserts.extend(tables.filter(|id| varies || table(id).is_some()));
                // A change of rowids is on record as one of every column, and a read of them as of none.
                let renumbered = all.updates.iter().filter_map(|(id, _)| table(id)).filter(|it| {
                    it.columns.iter().all(|column| all.updates.contains(&(it.id, column.id)))
                });
                inserts.extend(renumbered.map(|it| it.id));
            }
        }
        if let (Some(access), Some(last)) = (&mut unsettled, self.version(to))
            && access.written().next().is_some()
        {
            access.inserts.extend(behind_borrowed_content(&last.schema));
        }
        Ok(unsettled)
    }

    /// Whether a database's own DDL might make its upgrade from a version fail, after reads have been
    /// answered from a preview of it. `is_own` tells the names of the tables that it has already.
    pub fn may_hinder(&self, from: Version, ddl: &str, is_own: impl Fn(&str) -> bool) -> bool {
        let tokens = Tokens::new(ddl);
        if !tokens.is_any(0, &["CREATE", "ALTER"]) {
            return false;
        }
        let names = mentioned([&ddl.to_owned()]);
        let is_named = |name: &str| names.contains(&name.to_ascii_lowercase()) && !is_own(name);
        let refers = is_named("REFERENCES");
        // A plain table or index keeps no tie to what its statement reads.
        let is_tied = refers || tokens.is_any(1, &["VIEW", "TRIGGER", "VIRTUAL"]);
        (refers && self.changes_data(from))
            || self.steps(from, self.newest()).any(|[before, after]| {
                let (before, after) = (&before.schema, &after.schema);
                let is_only_in = |one, other| {
                    names_in(one)
                        .any(|name| is_named(name) && !names_in(other).any(|it| it == name))
                };
                let mut used = before.tables.iter().filter(|it| is_named(&it.name));
                is_only_in(after, before)
                    || is_tied
                        && (is_only_in(before, after) || used.any(|it| !keeps_names(it, after)))
            })
    }
}

fn names_in(schema: &Schema) -> impl Iterator<Item = &String> {
    schema.tables.iter().map(|it| &it.name).chain(schema.objects.iter().map(|it| &it.name))
}

/// Whether a later schema has the table and each of its columns, under the same names.
fn keeps_names(table: &Table, later: &Schema) -> bool {
    later.table(table.id).is_some_and(|kept| {
        let has =
            |old: &Column| kept.columns.iter().any(|it| (it.id, &it.name) == (old.id, &old.name));
        kept.name == table.name && table.columns.iter().all(has)
    })
}

/// Whether a stored table gets a generated column, or an index that calls a function. An older client
/// may write a row on which that fails, or breaks a constraint, and the upgrade then never happens.
fn adds_a_formula(stored: &Storage, after: &Storage) -> bool {
    let generates = after.tables.iter().any(|new| {
        stored.table(new.id).is_some_and(|old| {
            new.columns.iter().any(|it| it.generated.is_some() && old.column(it.id).is_none())
        })
    });
    let mut indexes = after.indexes.iter().filter(|it| stored.table(it.table).is_some());
    generates
        || indexes.any(|it| {
            let calls = it.template.matches('(').count() > 1 || it.template.contains("->");
            calls && !it.unique && !stored.indexes.contains(it)
        })
}

/// The added columns whose default is worked out for each older row, which no statement shows.
fn computed_columns(plan: &Plan) -> impl Iterator<Item = (TableId, ColumnId)> {
    let storages = plan.stages.iter().map(|it| &it.storage).chain([&plan.storage]);
    storages.flat_map(|it| &it.tables).flat_map(|table| {
        let added = table.columns.iter().filter(|it| it.late);
        let computed = added.filter(|it| it.default.as_ref().is_some_and(|it| !is_constant(it)));
        computed.map(|it| (table.id, it.id))
    })
}

/// The tables behind the full-text tables that show another table's values. A query of one reads
/// those values by statements of its own, which compiling the query doesn't reveal.
fn behind_borrowed_content(schema: &Schema) -> impl Iterator<Item = TableId> {
    let borrows = |name: &str| {
        schema.table_named(&format!("{name}_content")).is_none()
            && schema.objects.iter().any(|it| {
                it.kind == ObjectKind::VirtualTable
                    && it.name.eq_ignore_ascii_case(name)
                    && mentions(&it.sql, "content")
            })
    };
    let behind = schema.tables.iter().filter(move |it| {
        it.shadow && it.name.rsplit_once('_').is_some_and(|(owner, _)| borrows(owner))
    });
    behind.map(|it| it.id)
}
