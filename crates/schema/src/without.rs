//! An app as it would be if some of its releases had changed only the schema.

use crate::App;
use crate::plan::{Action, Plan, PlanStep, Stage};
use crate::sql::definition::is_constant;
use crate::sql::{Tokens, mentions};
use crate::storage::{Storage, TreeKey};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, ObjectKind, Schema, Table};
use tidewater_model::{ColumnId, Lsn, Result, TableId, Version};

impl App {
    /// The versions after this one whose migrations may change rows.
    pub fn changing_rows(&self, after: Version) -> impl Iterator<Item = Version> {
        self.path(after, self.newest()).filter(|it| self.changes_rows(*it))
    }

    /// The tables whose rows a version after this one numbers anew, with that version.
    pub fn renumbering(&self, after: Version) -> Result<Vec<(Version, TableId)>> {
        self.renumbered_by(self.changing_rows(after))
    }

    /// As [`App::renumbering`], for these versions, whether or not they were withdrawn.
    pub fn renumbered_by(
        &self,
        versions: impl IntoIterator<Item = Version>,
    ) -> Result<Vec<(Version, TableId)>> {
        let mut found = Vec::new();
        for version in versions {
            for stage in Plan::of(&self.version(version).expect("it was listed"))?.stages {
                let rebuilt = stage.merge.and_then(|merge| stage.storage.table(merge.table));
                found.extend(
                    rebuilt.filter(|it| it.key == TreeKey::Rowid).map(|it| (version, it.id)),
                );
            }
        }
        Ok(found)
    }

    /// Tables and columns keep their ids through a rebuild, so their rows and values carry over.
    /// `rows_of` is the record whose rows are to go through the releases.
    pub fn without_changes_to_rows(&self, left_out: &[Version], rows_of: Lsn) -> Result<Self> {
        if left_out.is_empty() {
            return Ok(self.clone());
        }
        let mut replaced = BTreeMap::new();
        for version in left_out.iter().filter_map(|it| self.version(*it)) {
            let (mut plan, before) = (Plan::of(&version)?, Version(version.version.0 - 1));
            let before = self.version(before);
            let old = before.as_deref().map(Plan::storage_of).transpose()?.unwrap_or_default();
            let first_defaults = computed_defaults(&old, &plan);
            plan.stages = for_virtual_tables(&mut plan, &version, before.as_ref());
            // Only within a stage are the clock and the random numbers the release's.
            if !first_defaults.is_empty() {
                plan.stages.push(Stage { checks_keys: true, ..last_stage(&plan, &version) });
            }
            for table in plan.stages.iter_mut().flat_map(|it| &mut it.storage.tables) {
                for column in &mut table.columns {
                    if let Some(default) = first_defaults.get(&(table.id, column.id)) {
                        (column.default, column.first_default) = (Some(default.clone()), true);
                    }
                }
            }
            // The same numbers would give a row what the home, or another restore, gave another row.
            let secret = plan.secret.unwrap_or_default();
            plan.secret = Some(blake3::keyed_hash(&secret, &rows_of.0.to_be_bytes()).into());
            let plan = plan.encode(&version.schema);
            let other = AppVersion { plan, ..AppVersion::clone(&version) };
            replaced.insert(version.version, Arc::new(other));
        }
        Ok(self.with_replaced(replaced))
    }
}

/// What a release computes its new columns from. It may give them other defaults afterwards.
fn computed_defaults(before: &Storage, plan: &Plan) -> BTreeMap<(TableId, ColumnId), String> {
    let mut found = BTreeMap::new();
    for table in plan.stages.iter().flat_map(|it| &it.storage.tables) {
        let Some(old) = before.table(table.id) else { continue };
        for new in table.columns.iter().filter(|it| it.first_default && old.column(it.id).is_none())
        {
            let default = new.default.clone().filter(|it| !is_constant(it));
            found.extend(default.map(|it| ((table.id, new.id), it)));
        }
    }
    found
}

fn last_stage(plan: &Plan, version: &AppVersion) -> Stage {
    Stage {
        line: 1,
        schema: version.schema.clone(),
        storage: plan.storage.clone(),
        checks_keys: false,
        merge: None,
        awaited: Vec::new(),
        steps: Vec::new(),
    }
}

/// Steps make, rename and drop virtual tables, and fill the new ones. Those stay, and run at the end,
/// unless they read a table that the release goes on to alter.
fn for_virtual_tables(
    plan: &mut Plan,
    version: &AppVersion,
    before: Option<&Arc<AppVersion>>,
) -> Vec<Stage> {
    let objects = before.into_iter().flat_map(|it| &it.schema.objects);
    let tables = objects.filter(|it| it.kind == ObjectKind::VirtualTable);
    let mut older = Vec::from_iter(tables.map(|it| it.name.to_ascii_lowercase()));
    let mut made = Vec::new();
    let mut stays = |step: &PlanStep| {
        let Action::Run { sql, .. } = &step.action else { return false };
        let (tokens, mut at) = (Tokens::new(sql), 0);
        if tokens.eat(&mut at, &["CREATE", "VIRTUAL", "TABLE"]) {
            tokens.eat(&mut at, &["IF", "NOT", "EXISTS"]);
            made.push(tokens.eat_name(&mut at).to_ascii_lowercase());
            return true;
        }
        if tokens.eat(&mut at, &["DROP", "TABLE"]) || tokens.eat(&mut at, &["ALTER", "TABLE"]) {
            tokens.eat(&mut at, &["IF", "EXISTS"]);
            let name = tokens.eat_name(&mut at).to_ascii_lowercase();
            let Some(names) = [&mut made, &mut older].into_iter().find(|it| it.contains(&name))
            else {
                return false;
            };
            names.retain(|it| *it != name);
            if tokens.eat(&mut at, &["RENAME", "TO"]) {
                names.push(tokens.name(at).to_ascii_lowercase());
            }
            return true;
        }
        let into = tokens.level(tokens.all()).find(|at| tokens.is(*at, "INTO"));
        into.is_some_and(|at| made.contains(&tokens.eat_name(&mut (at + 1)).to_ascii_lowercase()))
    };
    let (mut stages, mut steps) = (Vec::new(), Vec::new());
    for mut stage in plan.stages.drain(..) {
        stage.steps.retain(&mut stays);
        let runs_here = before.is_some_and(|it| must_stop(&stage, [&it.schema, &version.schema]));
        steps.append(&mut stage.steps);
        if runs_here {
            stages.push(Stage {
                checks_keys: false,
                merge: None,
                steps: std::mem::take(&mut steps),
                ..stage
            });
        }
    }
    let line = steps.first().map(|step| step.line);
    let last = line.map(|line| Stage { line, steps, ..last_stage(plan, version) });
    stages.into_iter().chain(last).collect()
}

/// Whether a stage's steps name a table that is not so at the end, and rows can stop there unharmed.
fn must_stop(stage: &Stage, [before, after]: [&Schema; 2]) -> bool {
    let is_named = |table: &&Table| {
        let names = |step: &PlanStep| matches!(&step.action, Action::Run { sql, .. } if mentions(sql, &table.name));
        !table.shadow && stage.steps.iter().any(names)
    };
    let named = Vec::from_iter(stage.schema.tables.iter().filter(is_named));
    let is_altered = |table: &&Table| {
        after
            .table(table.id)
            .is_none_or(|it| (&it.name, &it.columns) != (&table.name, &table.columns))
    };
    // A table that only passes through would have been filled by the steps that are left out.
    let has_rows = |table: &&Table| before.table(table.id).or(after.table(table.id)).is_some();
    let keeps_values = |old: &Table| {
        let Some(new) = after.table(old.id).filter(|_| !old.shadow) else { return true };
        let mut lasting =
            old.columns.iter().filter(|old| new.columns.iter().any(|it| it.id == old.id));
        stage
            .storage
            .table(old.id)
            .is_some_and(|here| lasting.all(|it| here.column(it.id).is_some()))
    };
    named.iter().any(is_altered)
        && named.iter().all(has_rows)
        && before.tables.iter().all(keeps_values)
}
