//! Makes the version that withdraws an app's newest release that stands.
//!
//! It is what an empty migration would have made in the withdrawn version's place. So a database that
//! passes over both has next to nothing to do, and one that took the withdrawn version is reshaped as
//! between any two storages. What that version dropped is still stored, since the one before knows it.

use super::returning_parents::Return;
use super::{Migration, Mistake, compile, successors};
use crate::App;
use crate::effects::{Effects, Release};
use crate::keys::ForeignKey;
use crate::names::Names;
use crate::plan::{Action, Plan, PlanStep, Stage, StatementSettings};
use crate::retyping;
use crate::sql::quote;
use crate::storage::{Storage, TreeKey};
use crate::virtual_table::VirtualTable;
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::versions::withdrawing;
use tidewater_model::{Timestamp, Version};

/// The app with one more version, which has the schema of the one before that release.
pub fn withdraw(
    earlier: &App,
    published_at: Timestamp,
    abandon_writes: &[String],
    in_force: ClusterVersion,
) -> Result<App, Mistake> {
    let (app, tested) = withdrawn(earlier, published_at, abandon_writes, in_force)?;
    successors::check_withdrawal(earlier, abandon_writes, &tested).map(|()| app)
}

/// A stage must be able to end in a withdrawal, if need be by abandoning writes.
pub fn check_may_be_staged(app: &App) -> Result<(), Mistake> {
    withdrawn(app, Timestamp::default(), &[], ClusterVersion::default()).map(drop)
}

/// Also names the foreign keys whose children each database will test.
fn withdrawn(
    earlier: &App,
    published_at: Timestamp,
    abandon_writes: &[String],
    in_force: ClusterVersion,
) -> Result<(App, Vec<String>), Mistake> {
    let release = earlier.last_standing_release();
    // If later ones have been withdrawn, this has the release's schema, and stores what they left.
    let last = earlier.version(earlier.newest()).filter(|_| release > Version(1));
    let last = last.ok_or_else(|| Mistake::new("there is no earlier version to go back to"))?;
    let before = Version(release.0 - 1);
    let taken = Plan::of(&last)?;
    let nothing = Migration {
        app: last.app,
        app_name: last.app_name.clone(),
        sql: withdrawing(release),
        // A lock that a pause has kept from some databases goes with its version.
        locked: earlier.rollout().is_none_or(|it| !it.holds_back()).then_some(last.locked),
        retire_before: Some(last.oldest_live.min(release)),
        abandon_writes: Vec::new(),
        published_at,
        // It runs no statement that could draw from this.
        secret: [0; 32],
        cluster_version: taken.cluster_version,
    };
    let instead = compile(&earlier.up_to(before), &nothing)?.app;
    let instead = instead.version(release).expect("it was just added");
    let mut plan = Plan::of(&instead)?;

    check_virtual_tables(&instead.schema, &last.schema)?;
    check_still_stored(&plan.storage, &Names::of(&instead.schema), &taken.storage)?;
    check_still_counted(&plan.storage, &Names::of(&instead.schema), &taken.storage)?;
    keep_as_written(&mut plan.storage, &taken.storage);
    plan.ids.add(&taken.ids);
    plan.ids.trim(&instead.schema);
    let effects = earlier.effects(release)?;
    let (schemas, storages) = ([&last.schema, &instead.schema], [&taken.storage, &plan.storage]);
    let test = |it: &Return| {
        let name = it.name()?;
        let is_abandoned = abandon_writes.iter().any(|it| it.eq_ignore_ascii_case(&name));
        Some(((!is_abandoned).then(|| it.test(earlier, &effects))??, name))
    };
    let (tests, tested) = Return::all(schemas, storages).iter().filter_map(test).unzip();
    plan.stages.extend(stage(&last.schema, &taken.storage, tests));
    plan.stages.extend(dropping_virtual_tables(&last.schema, &taken.storage, &instead.schema));
    plan.stages.extend(testing_children(
        &last.schema,
        &taken.storage,
        &instead.schema,
        &plan.storage,
    ));
    let step_back = Release { storages, schemas, stages: &plan.stages, sql: &instead.sql };
    plan.effects = Some(Effects::work_out(&step_back));
    let additions = earlier.additions(release).into_iter();
    let guarded = additions.filter(|it| !it.is_among(abandon_writes)).map(|it| it.name);
    plan.guarded = Since::new(in_force, Vec::from_iter(guarded)).filter(|it| !it.is_empty());

    let version = last.version.next();
    let mut app = earlier.clone();
    app.push(Arc::new(AppVersion {
        version,
        oldest_live: if last.oldest_live > before { version } else { last.oldest_live },
        plan: plan.encode(&instead.schema),
        withdraws: true,
        ..AppVersion::clone(&instead)
    }));
    Ok((app, tested))
}

/// All versions share a virtual table, so nothing is left of one that was dropped or made again.
fn check_virtual_tables(wanted: &Schema, taken: &Schema) -> Result<(), Mistake> {
    let is_changed = |old: &VirtualTable| {
        VirtualTable::named(taken, old.name).is_none_or(|new| new.tokens.sql != old.tokens.sql)
    };
    let lost = wanted.tables.iter().filter(|it| it.shadow && taken.table(it.id).is_none());
    let remade = lost.filter_map(|it| VirtualTable::claiming(wanted, &it.name));
    match VirtualTable::all(wanted).filter(is_changed).chain(remade).next() {
        None => Ok(()),
        Some(table) => Err(Mistake::new(format!(
            "it drops, renames or remakes the virtual table {}, which can't be brought back",
            table.name
        ))),
    }
}

/// Only a version that retires the one before it takes a column out of storage.
fn check_still_stored(wanted: &Storage, names: &Names, taken: &Storage) -> Result<(), Mistake> {
    for table in &wanted.tables {
        let is_gone = |id| taken.table(table.id).is_none_or(|it| it.column(id).is_none());
        if let Some(column) = table.columns.iter().find(|it| is_gone(it.id)) {
            return Err(Mistake::new(format!(
                "it drops {}.{} and retires every version that had it, so its values are gone",
                names.table(table.id),
                names.column(table.id, column.id)
            )));
        }
    }
    Ok(())
}

/// A counter that began again would give ids a second time.
fn check_still_counted(wanted: &Storage, names: &Names, taken: &Storage) -> Result<(), Mistake> {
    let mut counted = wanted.tables.iter().filter(|it| !it.counters.is_empty());
    match counted.find(|table| taken.table(table.id).is_some_and(|it| it.counters.is_empty())) {
        None => Ok(()),
        Some(table) => Err(Mistake::new(format!(
            "it takes AUTOINCREMENT from {}, so its counter is gone and used ids would be given again",
            names.table(table.id)
        ))),
    }
}

/// A column that the withdrawn version retyped may hold values of both types, and none is ever converted.
fn keep_as_written(storage: &mut Storage, taken: &Storage) {
    for table in &mut storage.tables {
        let is_retyped =
            |id| taken.table(table.id).and_then(|it| it.column(id)).map(|it| it.retyped);
        for column in table.columns.iter_mut().filter(|it| it.generated.is_none()) {
            if is_retyped(column.id) == Some(true) && table.key != TreeKey::RowidAlias(column.id) {
                (column.retyped, table.as_declared) = (true, false);
            }
        }
    }
    retyping::stamp(storage);
}

/// No storage lists virtual tables, so it takes statements to drop those that the version added.
fn dropping_virtual_tables(taken: &Schema, storage: &Storage, wanted: &Schema) -> Option<Stage> {
    let added =
        VirtualTable::all(taken).filter(|it| VirtualTable::named(wanted, it.name).is_none());
    let drops = added.map(|table| Action::Run {
        sql: format!("DROP TABLE {}", quote(table.name)),
        settings: StatementSettings::default(),
    });
    stage(taken, storage, drops.collect())
}

/// A foreign key that names no columns refers to its parent's primary key. Where that changes back, the
/// children are counted on either side, as in a release that rebuilds the parent.
fn testing_children(taken: &Schema, had: &Storage, wanted: &Schema, has: &Storage) -> Vec<Stage> {
    let is_rekeyed = |key: &ForeignKey| {
        ForeignKey::all(had).any(|old| {
            (old.child, &old.columns, old.parent) == (key.child, &key.columns, key.parent)
                && old.parent_columns != key.parent_columns
        })
    };
    let parents = BTreeSet::from_iter(ForeignKey::all(has).filter(is_rekeyed).map(|it| it.parent));
    let (mut counts, mut comparisons) = (Vec::new(), Vec::new());
    for (id, parent) in (0..).zip(parents) {
        let [was, is] = [taken, wanted].map(|schema| Names::of(schema).table(parent));
        counts.push(Action::CountOrphans { id, parent: Some(was) });
        comparisons.push(Action::CompareOrphans { id, parent: is });
    }
    stage(taken, had, counts).into_iter().chain(stage(wanted, has, comparisons)).collect()
}

fn stage(schema: &Schema, storage: &Storage, actions: Vec<Action>) -> Option<Stage> {
    (!actions.is_empty()).then(|| Stage {
        line: 1,
        schema: schema.clone(),
        storage: storage.clone(),
        checks_keys: true,
        merge: None,
        awaited: Vec::new(),
        steps: actions.into_iter().map(|action| PlanStep { line: 1, action }).collect(),
    })
}
