//! Erased databases leave every answer at once and every object in time, and no other answer changes.

use crate::backups::flaws;
use crate::damage::toggle_damage;
use crate::histories::start;
use crate::retention::scan;
use crate::support::{DAY, HOUR, Node};
use crate::world::{APP, TABLES, World};
use crate::{check, in_parquet, run};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tidewater_lake::manifest::Kind;
use tidewater_lake::{Cut, Depth, Focus, Options, Rows, Scan};
use tidewater_model::changes::{Change, Changes, Key, Op, Row};
use tidewater_model::record::Event;
use tidewater_model::updates::{ClusterVersion, Spoken};
use tidewater_model::{Code, ColumnId, DbId, Moment, ShardId, SnapshotId, ValueRef};

fn secret(db: DbId) -> String {
    format!("{:016x}-secret", db.0)
}

/// Puts a database's secret into each row and schema of its that is yet to be shipped.
fn plant(world: &mut World, from: &[(DbId, usize)]) {
    for (db, first) in from {
        let secret = secret(*db);
        for logged in &mut world.databases.get_mut(db).unwrap().log[*first..] {
            let (record, mut changes) = (&mut logged.record, Vec::new());
            for change in record.changes.iter() {
                let mut row = Vec::new();
                for (column, value) in change.row.fields() {
                    let planted =
                        (column == ColumnId(2)).then_some(ValueRef::Text(secret.as_bytes()));
                    Row::push_field(&mut row, column, planted.unwrap_or(value));
                }
                Change { row: Row(&row), ..change }.encode(&mut changes);
            }
            record.changes = Changes(changes.into());
            let own = record.own_schema.iter_mut().flat_map(|own| &mut Arc::make_mut(own).tables);
            own.for_each(|table| table.sql = secret.clone());
        }
    }
}

fn with_secrets(world: &mut World, log: impl FnOnce(&mut World)) {
    let lengths = Vec::from_iter(world.databases.iter().map(|(db, it)| (*db, it.log.len())));
    log(world);
    plant(world, &lengths);
}

fn write_to_all(world: &mut World, times: usize) {
    let all = Vec::from_iter(world.databases.keys().copied());
    with_secrets(world, |world| {
        all.repeat(times).iter().for_each(|db| world.log(*db, Event::Write))
    });
}

fn create_in_the_app(world: &mut World) -> DbId {
    loop {
        let db = world.create();
        if world.databases[&db].log[0].record.app == Some(APP) {
            return db;
        }
    }
}

async fn traces(node: &Node, databases: &[DbId]) -> BTreeSet<Path> {
    let mut found = BTreeSet::new();
    for path in node.store.list_all().await.into_iter().map(|object| object.location) {
        let bytes = node.store.objects.get(&path).await.unwrap().bytes().await.unwrap();
        if databases.iter().any(|db| in_parquet::has(&bytes, secret(*db).as_bytes())) {
            found.insert(path);
        }
    }
    found
}

async fn erase(node: &Node, world: &mut World, db: DbId) {
    node.net.learn_of_erasure(db);
    node.lake.commit_erasures().await.unwrap();
    // The first may only end a move.
    (0..2).for_each(|_| world.log(db, Event::Delete));
    world.erased.insert(db);
}

/// Those that the lake says have left the bucket.
async fn cleared(node: &Node, world: &World) -> Vec<DbId> {
    let head = node.store.peek().await.unwrap();
    let register = node.lake.erasures(&head).await.unwrap();
    world.erased.iter().copied().filter(|db| register.is_cleared(*db, &head.erasures)).collect()
}

/// Within the week that is the default, and then without a trace.
async fn purge(node: &Node, world: &mut World) {
    let due = world.clock.now().plus(7 * DAY);
    while cleared(node, world).await.len() < world.erased.len() {
        assert!(world.clock.advance(4 * HOUR) < due, "the erasure is overdue");
        world.settle(node).await;
        node.lake.maintain().await.unwrap();
    }
    assert_eq!(traces(node, &cleared(node, world).await).await, [].into());
}

async fn check_all(node: &mut Node, world: &World, snapshots: &[SnapshotId]) {
    node.restart();
    assert_eq!(flaws(node, Depth::Checksums).await, [[], []]);
    for snapshot in snapshots {
        check::moment(&node.lake, world, Moment::Snapshot(*snapshot)).await.unwrap();
    }
}

pub async fn random_history(seed: u64) {
    random_history_of(None, seed).await;
}

/// With no `version`, the lake is never finalized.
async fn random_history_of(version: Option<ClusterVersion>, seed: u64) {
    let (mut node, mut world) = start(seed, |options| {
        options.config.erase_seconds = [600, 86_400][seed as usize % 2].try_into().unwrap();
        options.long_job_rows = [100, u64::MAX][seed as usize / 2 % 2];
    })
    .await;
    if let Some(version) = version {
        node.ship(&Default::default()).await.unwrap();
        node.lake.finalize(version).await.unwrap();
    }
    world.has_large_upgrades = !seed.is_multiple_of(3);
    (0..6).for_each(|_| _ = world.create());
    write_to_all(&mut world, 10);
    let (mut snapshots, mut picks, mut were_found) = (Vec::new(), check::Picks::new(), false);
    let mut searched = 0;
    for step in 0..32 {
        let actions = world.rng.random_range(0..60);
        with_secrets(&mut world, |world| world.act(actions));
        if step == 6 + seed % 20 {
            node.lake.reshard(4).await.unwrap();
        }
        snapshots.push(world.ship(&node, step % 4 == 3).await.snapshot);
        if step % 8 == 5 {
            let db = *world.databases.keys().choose(&mut world.rng).unwrap();
            were_found |= !traces(&node, &[db]).await.is_empty();
            erase(&node, &mut world, db).await;
        }
        let pauses = [Duration::from_secs(1), Duration::from_secs(40), HOUR, 6 * HOUR];
        world.clock.advance(*pauses.choose(&mut world.rng).unwrap());
        match world.rng.random_range(0..12) {
            0 => node.restart(),
            1 => node.lake.compact().await.unwrap(),
            2..10 => node.lake.maintain().await.unwrap(),
            _ => {}
        }
        check::picking_again(&node.lake, &mut picks).await.unwrap();
        if step % 4 == 0 {
            let moment = Moment::Snapshot(*snapshots.choose(&mut world.rng).unwrap());
            check::moment(&node.lake, &world, moment).await.unwrap();
        }
        let cleared = cleared(&node, &world).await;
        if std::mem::replace(&mut searched, cleared.len()) < cleared.len() {
            assert_eq!(traces(&node, &cleared).await, [].into());
        }
    }
    assert!(were_found);
    purge(&node, &mut world).await;
    check_all(&mut node, &world, &Vec::from_iter(snapshots.into_iter().rev().step_by(12))).await;
}

/// `LAKE_SEEDS=100..200` runs others.
#[test]
fn random_erasures_leave_no_trace_and_change_no_other_answer() {
    let seeds = std::env::var("LAKE_SEEDS").unwrap_or("1..3".into());
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run(random_history(seed));
    }
}

#[test]
fn random_erasures_leave_no_trace_in_a_spare() {
    run(random_history_of(Some(Spoken::BUILT.newest), 4));
}

/// A lake of one shard with bases and runs, a database with rows in all, and the newest snapshot.
async fn filled(databases: usize) -> (Node, World, DbId, SnapshotId) {
    filled_with(databases, |_| {}).await
}

async fn filled_with(
    databases: usize,
    adjust: fn(&mut Options),
) -> (Node, World, DbId, SnapshotId) {
    let (node, mut world) = start(5, |options| {
        adjust(options);
        (options.config.shards, options.config.grace_seconds) = (1, 30 * 86_400);
    })
    .await;
    let db = (0..databases).map(|_| create_in_the_app(&mut world)).max().unwrap();
    for _ in 0..3 {
        node.lake.compact().await.unwrap();
        write_to_all(&mut world, 12);
        world.settle(&node).await;
    }
    let snapshot = world.settle(&node).await.snapshot;
    assert!(!traces(&node, &[db]).await.is_empty());
    (node, world, db, snapshot)
}

/// Replaced files have a month's grace here, and the parts of an upgrade that never ends have a day's.
pub async fn orphans() {
    let (mut node, mut world, db, snapshot) = filled(4).await;
    world.has_large_upgrades = true;
    let before = traces(&node, &[db]).await;
    with_secrets(&mut world, |world| world.log(db, Event::Upgrade));
    world.send_parts(&node).await;
    assert!(traces(&node, &[db]).await.len() > before.len());
    world.databases.get_mut(&db).unwrap().log.pop();
    world.parts.clear();
    erase(&node, &mut world, db).await;
    purge(&node, &mut world).await;
    check_all(&mut node, &world, &[snapshot]).await;
}

#[test]
fn replaced_files_and_unused_parts_go_in_time_whatever_their_grace() {
    run(orphans());
}

#[test]
fn a_packed_file_loses_its_values_and_its_words() {
    run(async {
        let (node, mut world, db, _) = filled(4).await;
        let is_in_a_packed_file = async || {
            for path in traces(&node, &[db]).await {
                let bytes = node.store.objects.get(&path).await.unwrap().bytes().await.unwrap();
                if in_parquet::places(&bytes, b"tidewater.words").next().is_some() {
                    return true;
                }
            }
            false
        };
        let due = world.clock.now().plus(28 * DAY);
        while !is_in_a_packed_file().await {
            assert!(world.clock.advance(DAY) < due, "nothing has been packed");
            write_to_all(&mut world, 30);
            world.settle(&node).await;
            node.lake.compact().await.unwrap();
        }
        erase(&node, &mut world, db).await;
        purge(&node, &mut world).await;
    });
}

#[test]
fn a_query_is_refused_exactly_if_it_would_have_read_the_database() {
    run(async {
        let (node, mut world) = start(5, |options| options.config.shards = 1).await;
        let other = create_in_the_app(&mut world);
        let unborn = world.settle(&node).await.snapshot;
        let db = create_in_the_app(&mut world);
        write_to_all(&mut world, 10);
        let alive = world.settle(&node).await.snapshot;
        world.log(db, Event::Delete);
        let deleted = world.settle(&node).await.snapshot;
        erase(&node, &mut world, db).await;
        let erased = world.settle(&node).await.snapshot;

        let since = |snapshot| Rows::Changes { after_snapshot: Some(snapshot), after_time: None };
        let (all, only) = (Focus::default, |db| Focus::on([db]));
        for (at, rows, focus, is_refused) in [
            (unborn, Rows::Live, all(), false),
            (alive, Rows::Live, all(), true),
            (alive, Rows::Live, only(db), true),
            (alive, Rows::Live, only(other), false),
            (deleted, Rows::Live, all(), false),
            (deleted, since(unborn), all(), true),
            (deleted, since(deleted), all(), false),
            (erased, Rows::Live, all(), false),
        ] {
            let scan = Scan { focus, ..scan(Cut::at(at), rows) };
            let refusal = node.lake.check_erased(&scan, 1, at).await.err().map(|it| it.code);
            assert_eq!(refusal, is_refused.then_some(Code::Erased), "{scan:?}");
        }
    });
}

#[test]
fn a_batch_rewrites_once_only_the_files_that_hold_its_databases() {
    run(async {
        let (mut node, mut world, db, snapshot) =
            filled_with(12, |it| it.archive_runs = 1000).await;
        let files = async |node: &Node| {
            let lanes = crate::retention::manifest(node).await.lanes.into_values();
            Vec::from_iter(lanes.flat_map(|lane| Vec::from_iter(lane.files().cloned())))
        };
        let erased = [db, *world.databases.keys().next().unwrap()];
        for db in erased {
            erase(&node, &mut world, db).await;
            for _ in 0..6 {
                world.clock.advance(6 * HOUR);
                world.settle(&node).await;
                node.lake.maintain().await.unwrap();
            }
        }
        let before = files(&node).await;
        assert!(!node.store.peek().await.unwrap().erasures.is_purging());
        world.clock.advance(13 * HOUR);
        world.settle(&node).await;
        for _ in 0..3 {
            node.lake.maintain().await.unwrap();
        }
        let (after, erasures) = (files(&node).await, node.store.peek().await.unwrap().erasures);
        assert_eq!(erasures.batch.to, erasures.last());
        let replaced = Vec::from_iter(before.iter().filter(|file| !after.contains(file)));
        assert!(!replaced.is_empty() && replaced.len() < before.len() / 2, "{replaced:?}");
        for file in replaced {
            assert!(
                erased.iter().any(|db| (file.first_db..=file.last_db).contains(db)),
                "{file:?}"
            );
        }
        purge(&node, &mut world).await;
        check_all(&mut node, &world, &[snapshot]).await;
    });
}

#[test]
fn files_that_a_sleeping_shard_inherited_are_purged_too() {
    run(async {
        let (mut node, mut world, db, snapshot) = filled(8).await;
        node.lake.reshard(8).await.unwrap();
        erase(&node, &mut world, db).await;
        purge(&node, &mut world).await;
        check_all(&mut node, &world, &[snapshot]).await;
    });
}

#[test]
fn rows_that_arrive_after_the_erasure_are_hidden_and_the_purge_waits_for_them() {
    run(async {
        let (mut node, mut world, db, snapshot) = filled(4).await;
        world.log(db, Event::Write);
        let (mut row, mut changes) = (Vec::new(), Vec::new());
        Row::push_field(&mut row, ColumnId(2), ValueRef::Text(secret(db).as_bytes()));
        Change { table: TABLES[0], op: Op::Insert, key: Key::Rowid(99), row: Row(&row) }
            .encode(&mut changes);
        let last = world.databases.get_mut(&db).unwrap().log.last_mut().unwrap();
        last.record.changes = Changes(changes.into());
        world.cut_off.insert(last.group);
        erase(&node, &mut world, db).await;
        for _ in 0..10 {
            world.clock.advance(DAY);
            world.ship(&node, true).await;
            node.lake.maintain().await.unwrap();
        }
        assert_eq!(cleared(&node, &world).await, []);
        world.cut_off.clear();
        let landed = world.settle(&node).await.snapshot;
        check_all(&mut node, &world, &[snapshot, landed]).await;
        purge(&node, &mut world).await;

        // An edge that was put back ships it all again.
        let log = &mut world.databases.get_mut(&db).unwrap().log;
        log.iter_mut().for_each(|logged| logged.landed = None);
        world.settle(&node).await;
        assert_eq!(traces(&node, &[db]).await, [].into());
    });
}

#[test]
fn head_stays_small_however_many_are_erased() {
    run(async {
        let (mut node, mut world, _, snapshot) = filled(2).await;
        let many = Vec::from_iter((0..300).map(|_| world.create()));
        write_to_all(&mut world, 1);
        let full = world.settle(&node).await.snapshot;
        for db in many {
            erase(&node, &mut world, db).await;
        }
        let erasures = node.store.peek().await.unwrap().erasures;
        assert!(erasures.pages > 1 && erasures.recent.len() <= 128);
        check_all(&mut node, &world, &[snapshot, full]).await;
    });
}

#[test]
fn files_that_come_back_are_deleted_at_once_and_no_others() {
    run(async {
        let (mut node, mut world, db, _) = filled(2).await;
        let mut backup = Vec::new();
        for _ in 0..3 {
            write_to_all(&mut world, 30);
            world.settle(&node).await;
            for path in traces(&node, &[db]).await {
                backup.push((
                    node.store.objects.get(&path).await.unwrap().bytes().await.unwrap(),
                    path,
                ));
            }
            node.lake.compact().await.unwrap();
        }
        erase(&node, &mut world, db).await;
        purge(&node, &mut world).await;
        // This leaves others' replaced files in their grace, which a backup under way may need.
        write_to_all_but(&mut world, db);
        let snapshot = world.settle(&node).await.snapshot;
        node.lake.compact().await.unwrap();
        let paths = async |node: &Node| {
            BTreeSet::from_iter(node.store.list_all().await.into_iter().map(|it| it.location))
        };
        for is_cut_short in [false, true] {
            let before = paths(&node).await;
            for (bytes, path) in &backup {
                let bytes = bytes.slice(..bytes.len() - usize::from(is_cut_short));
                node.store.objects.put(path, bytes.into()).await.unwrap();
            }
            assert!(node.lake.delete_returned(Some(&[db].into())).await.unwrap());
            assert_eq!(paths(&node).await, before);
            node.restart();
            assert!(!node.lake.delete_returned(None).await.unwrap());
        }
        check_all(&mut node, &world, &[snapshot]).await;
    });
}

fn write_to_all_but(world: &mut World, erased: DbId) {
    let others = Vec::from_iter(world.databases.keys().copied().filter(|db| *db != erased));
    others.repeat(30).into_iter().for_each(|db| world.log(db, Event::Write));
}

#[derive(PartialEq)]
enum When {
    Never,
    BeforeTheDamage,
    AfterTheDamage,
    /// Before the damage, which spares the file's copy.
    BesideItsSpare,
}

/// One database's rows are in a damaged shared file, and the erased one's are in the next layer.
async fn erase_beside_damage(first_is_erased: When) {
    let (mut node, mut world) = start(5, |it| {
        (it.config.shards, it.quiet_rows, it.config.cache) = (1, 9999, Default::default())
    })
    .await;
    let pass = async |node: &Node, world: &mut World, times| {
        for _ in 0..times {
            world.settle(node).await;
            world.clock.advance(4 * HOUR);
            _ = node.lake.maintain().await;
        }
    };
    let first = world.create();
    write_to_all(&mut world, 20);
    world.settle(&node).await;
    node.lake.finalize(Spoken::BUILT.newest).await.unwrap();
    pass(&node, &mut world, 1).await;
    if [When::BeforeTheDamage, When::BesideItsSpare].contains(&first_is_erased) {
        erase(&node, &mut world, first).await;
        pass(&node, &mut world, 1).await;
    }
    let file = crate::retention::manifest(&node).await.layers[0][0].file.id;
    let path = file.path(Some(ShardId::WHOLE), Kind::Parquet);
    let [db, _] = [(); 2].map(|()| create_in_the_app(&mut world));
    write_to_all(&mut world, 20);
    let snapshot = world.settle(&node).await.snapshot;
    assert!(!traces(&node, &[db]).await.is_empty());
    toggle_damage(&node, &path).await;
    for early in crate::spares::early_spares(&node).await {
        node.store.objects.delete(&early).await.unwrap();
    }
    if first_is_erased == When::BeforeTheDamage {
        let spare = tidewater_lake::manifest::ObjectId { nonce: !file.nonce, ..file };
        toggle_damage(&node, &spare.path(Some(ShardId::WHOLE), Kind::Parquet)).await;
    }
    for db in (first_is_erased == When::AfterTheDamage).then_some(first).into_iter().chain([db]) {
        erase(&node, &mut world, db).await;
        pass(&node, &mut world, 42).await;
    }
    assert!(cleared(&node, &world).await.contains(&db), "the erasure is overdue");
    if first_is_erased == When::BesideItsSpare {
        assert!(cleared(&node, &world).await.contains(&first));
        assert!(node.store.list_all().await.iter().all(|it| it.location != path));
        assert_eq!(traces(&node, &[first, db]).await, [].into());
        return check_all(&mut node, &world, &[snapshot]).await;
    }
    assert_eq!(cleared(&node, &world).await, [db], "the damaged file has the other's rows");
    toggle_damage(&node, &path).await;
    assert_eq!(traces(&node, &[db]).await, [].into());
    purge(&node, &mut world).await;
    check_all(&mut node, &world, &[snapshot]).await;
    node.lake.compact().await.unwrap();
    check_all(&mut node, &world, &[snapshot]).await;
}

#[test]
fn a_damaged_shared_file_of_other_databases_holds_up_no_erasure() {
    run(erase_beside_damage(When::Never));
}

#[test]
fn an_erasure_that_waits_for_its_damaged_file_holds_up_no_later_one() {
    run(erase_beside_damage(When::AfterTheDamage));
}

#[test]
fn a_batch_ends_beside_a_damaged_file_and_finishes_its_database_after_the_mend() {
    run(erase_beside_damage(When::BeforeTheDamage));
}

#[test]
fn a_damaged_file_is_purged_from_its_spare() {
    run(erase_beside_damage(When::BesideItsSpare));
}
