//! A story of its own: versions are staged, widened, paused, and then released or withdrawn, while
//! their databases are written and moved in a storm.

use crate::choices::ms;
use crate::clients::Client;
use crate::coverage::reached;
use crate::operator::{Listing, insist, start_task};
use crate::plan::Story;
use crate::script::{groups, recover_groups, recovers, set_up};
use crate::sim::Sim;
use crate::waits::{lake_catches_up, until};
use crate::world::{LONGEST_DELAY, START, World};
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};
use tidewater_engine::{App, Engine};
use tidewater_model::home::{GroupCall, GroupReply, NewDatabase};
use tidewater_model::record::Record;
use tidewater_model::rollout::{Halt, Rollout, Stage};
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, DbId, Epoch, Lsn, TableId, Timestamp, ValueRef, Version};
use tidewater_schema::Migration;

const APP: AppId = AppId(2);
const DATABASES: [DbId; 4] = [DbId(9001), DbId(9002), DbId(9003), DbId(9004)];
/// The table in which each migration leaves its version's number.
const RAN: TableId = TableId(1);
const STAGED: [Version; 3] = [Version(2), Version(4), Version(5)];
const RELEASED: Version = Version(4);

static VERSIONS: LazyLock<Vec<Arc<StoredVersion>>> = LazyLock::new(|| {
    let publish = |app: &App, sql| {
        let migration = Migration {
            app: APP,
            app_name: "staged".into(),
            sql,
            published_at: START,
            ..Migration::default()
        };
        Engine::new().publish(app, &migration).expect("the migrations are sound")
    };
    let first = "CREATE TABLE ran(version); CREATE TABLE t(id INTEGER PRIMARY KEY, body)";
    let mut app = publish(&App::default(), first.into());
    for it in STAGED {
        let sql = format!(
            "ALTER TABLE t ADD c{it}; UPDATE t SET c{it} = 1; INSERT INTO ran VALUES ({it})"
        );
        app = publish(&app, sql);
        if it != RELEASED {
            app = Engine::new()
                .withdraw(&app, START, &[], Default::default())
                .expect("it drops nothing");
        }
    }
    app.stored_from(Version(1)).cloned().collect()
});

/// Where each database's log ends.
type Ends = BTreeMap<DbId, Lsn>;

pub async fn run(sim: &Sim) {
    sim.world().plan.story = Story::Storm;
    recovers(sim, "a healthy cluster could not be set up", set_up(sim)).await;
    recovers(sim, "the databases could not be made", create(sim)).await;
    sim.world().is_stormy = true;
    sim.spawn(crate::faults::inject);
    sim.spawn(keep_moving);
    sim.spawn(keep_writing);
    start_task(sim, async |sim| {
        for version in STAGED {
            roll_out(sim, version).await;
        }
    });
    sim.sleep(sim.with(|world| world.plan.storm_time * 2)).await;
    sim.world().end_storm();
    sim.sleep_until(sim.now() + LONGEST_DELAY * 2).await;
    recovers(sim, "the groups did not regain their members", recover_groups(sim)).await;
    recovers(sim, "a rollout did not end", until(sim, |world| world.directory.tasks == 0)).await;
    recovers(sim, "a database stays on a withdrawn version", until(sim, has_settled)).await;
    DATABASES.into_iter().for_each(|db| check_statements(log(&sim.world(), db)));
}

fn name(db: DbId) -> String {
    format!("db-{db}")
}

async fn create(sim: &Sim) {
    spread(sim, Version(1), None).await;
    for db in DATABASES {
        let (group, app) = (sim.pick(&groups(sim)), Some(APP));
        let new = NewDatabase {
            db,
            name: name(db),
            app,
            hidden: false,
            floor: crate::floors::at_creation(db),
        };
        insist(sim, group, GroupCall::Create(vec![new])).await;
        sim.world().directory.databases.insert(db, Listing { app, hint: (Epoch(1), group) });
    }
}

/// Some rows are large, so that some upgrades are.
async fn keep_writing(sim: Sim) {
    let mut client = Client::new(&sim);
    while sim.world().is_stormy {
        let (id, bytes) = (sim.pick(&[1, 2, 3, 4]), sim.pick(&[10, 1500, 5000]));
        let sql = format!("REPLACE INTO t(id, body) VALUES ({id}, randomblob({bytes}))");
        _ = client
            .sql(sim.pick(&DATABASES), SqlRequest::single(Statement::new(sql, Vec::new())))
            .await;
        sim.sleep(ms(60)).await;
    }
}

async fn keep_moving(sim: Sim) {
    while sim.world().is_stormy {
        let (db, group) = (sim.pick(&DATABASES), sim.pick(&groups(&sim)));
        let target = sim.world().directory.groups[&group].clone();
        let call = GroupCall::Move { databases: vec![(db, Epoch(u32::MAX))], target };
        Client::new(&sim).call_group(sim.pick(&groups(&sim)), &call).await;
        sim.sleep(ms(150)).await;
    }
}

/// Returns once every group has a version with this rollout.
async fn spread(sim: &Sim, version: Version, rollout: Option<(Stage, Option<Halt>)>) {
    tracing::info!("spreading version {version} with {rollout:?}");
    let changed_at = Timestamp(sim.world().next_serial() as i64);
    let mut versions = VERSIONS[..version.0 as usize].to_vec();
    Arc::make_mut(versions.last_mut().expect("it has one")).rollout =
        rollout.map(|(stage, halt)| {
            Arc::new(Rollout { changed_at, stage: Some(stage), halt, ..Rollout::default() })
        });
    let call = GroupCall::Publish(versions);
    join_all(groups(sim).into_iter().map(|group| insist(sim, group, call.clone()))).await;
}

async fn roll_out(sim: &Sim, version: Version) {
    let first = |count: usize| Stage {
        databases: DATABASES[..count].iter().copied().map(name).collect(),
        millionths: 0,
    };
    spread(sim, version, Some((first(1), None))).await;
    sim.sleep(ms(700)).await;
    let staged = ends(sim).await;
    spread(sim, version, Some((first(3), None))).await;
    sim.sleep(sim.pick(&[ms(1), ms(30), ms(200)])).await;
    spread(sim, version, Some((first(3), Some(Halt::Paused)))).await;
    let paused = ends(sim).await;
    sim.sleep(ms(1000)).await;
    let last = ends(sim).await;
    // A withdrawal must also stop the upgrades that are under way.
    spread(sim, version, Some((first(3), None))).await;
    sim.sleep(sim.pick(&[ms(1), ms(30)])).await;
    let shown = |world: &mut World| world.store.ledger.shown_version(APP);
    assert!(sim.with(shown) < Some(version), "stages: the lake shows staged version {version}");
    match version {
        RELEASED => spread(sim, version, Stage::of_percent(100.0).map(|all| (all, None))).await,
        _ => spread(sim, version.next(), None).await,
    }
    let ended = ends(sim).await;
    sim.sleep(ms(500)).await;
    lake_catches_up(sim).await;
    until(sim, |world| shown(world) >= Some(version)).await;

    for (place, db) in DATABASES.into_iter().enumerate() {
        let taken = log(&sim.world(), db).iter().find(|it| it.version == version).map(|it| it.lsn);
        if (1..3).contains(&place) && taken.is_none_or(|lsn| lsn > last[&db]) {
            reached("stages: a pause held a database back");
        }
        let Some(lsn) = taken else { continue };
        let is_in_stage =
            place == 0 || place < 3 && lsn > staged[&db] || version == RELEASED && lsn > last[&db];
        let is_paused = paused[&db] < lsn && lsn <= last[&db];
        let is_withdrawn = version != RELEASED && lsn > ended[&db];
        assert!(is_in_stage, "stages: database {db} took version {version} outside its stage");
        assert!(!is_paused, "stages: database {db} took version {version} while that was paused");
        assert!(!is_withdrawn, "stages: database {db} took version {version} after its withdrawal");
    }
}

async fn ends(sim: &Sim) -> Ends {
    let end = async |db| loop {
        match Client::new(sim).call_home(db, &GroupCall::Describe(db)).await {
            Some(Ok(GroupReply::Databases(found))) => return (db, found[0].position.lsn),
            _ => sim.sleep(ms(100)).await,
        }
    };
    join_all(DATABASES.map(end)).await.into_iter().collect()
}

fn log(world: &World, db: DbId) -> &[Record] {
    world.store.ledger.logs.get(&db).map_or(&[], |log| &log.records)
}

/// With no client left, this is the sweep's work.
fn has_settled(world: &mut World) -> bool {
    let stands = |last: &Record| last.version >= RELEASED && last.version != STAGED[2];
    DATABASES.iter().all(|db| log(world, *db).last().is_some_and(stands))
}

/// A database has run the released version, and a withdrawn one only if it ever was on it.
fn check_statements(log: &[Record]) {
    let rows = log.iter().flat_map(|record| record.changes.iter()).filter(|it| it.table == RAN);
    let ran = Vec::from_iter(rows.filter_map(|change| Some(change.row.fields().next()?.1)));
    let reached = log.iter().map(|record| record.version).filter(|it| STAGED.contains(it));
    let reached = BTreeSet::from_iter(reached.chain([RELEASED]));
    let expected = Vec::from_iter(reached.iter().map(|it| ValueRef::Integer(it.0.into())));
    assert!(ran == expected, "stages: database {} ran {ran:?}, not {reached:?}", log[0].db);
}
