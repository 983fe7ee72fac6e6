//! What schema versions cost: compiling one, waking after many, and writing through them.
//!
//! `cargo run --release -p tidewater-engine --example versions [VERSIONS | churn]`

use std::time::{Duration, Instant};
use tidewater_engine::{App, Context, Engine, MemoryPages, Outcome, Upgraded};
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_model::{Value, Version};
use tidewater_schema::Migration;

const TABLES: u32 = 12;
const ROWS: u32 = 100;
const LIVE_VERSIONS: u32 = 10;
const WRITES: u32 = 20_000;

fn first_version() -> String {
    let table = |n| {
        format!(
            "CREATE TABLE t{n}(id INTEGER PRIMARY KEY, site INT, title TEXT NOT NULL, body TEXT, cost TEXT);
             CREATE INDEX t{n}_site ON t{n}(site);
             WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {ROWS})
             INSERT INTO t{n} SELECT i, i % 7, 'job', hex(randomblob(100)), i FROM n;"
        )
    };
    (0..TABLES).map(table).collect()
}

/// Each table in turn gets a column, which is indexed, filled in, retyped, renamed and dropped.
fn migration(version: u32) -> String {
    let (round, table) = (version / 6, format!("t{}", version / 6 % TABLES));
    match version % 6 {
        _ if round == 0 => String::new(),
        0 => format!("ALTER TABLE {table} ADD c{round} TEXT DEFAULT '1'"),
        1 => format!("CREATE INDEX i{round} ON {table}(c{round})"),
        2 => format!("UPDATE {table} SET c{round} = site WHERE site = 1"),
        3 => format!("ALTER TABLE {table} ALTER c{round} TO c{round} INTEGER"),
        4 => format!("ALTER TABLE {table} RENAME c{round} TO d{round}"),
        _ => format!("DROP INDEX i{round}; ALTER TABLE {table} DROP d{round}"),
    }
}

fn release(app: &mut App, sql: String) -> Duration {
    let retire_before = Some(Version((app.newest().0 + 2).saturating_sub(LIVE_VERSIONS)));
    let migration = Migration { sql, retire_before, ..Migration::default() };
    let (next, took) = timed(|| Engine::new().publish(app, &migration));
    *app = next.unwrap();
    took
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    (work(), began.elapsed())
}

fn wake(engine: &Engine, app: &App, pages: &mut MemoryPages) {
    let upgraded = engine.upgrade(Context::new(pages, Some(app)), app.newest());
    let Upgraded::Done { commit: Some(commit), failure: None } = upgraded else {
        panic!("it failed")
    };
    pages.apply(&commit.delta);
}

/// The mean time of a one-row write.
fn write(
    engine: &Engine,
    app: &App,
    pages: &mut MemoryPages,
    version: Version,
    sql: &str,
) -> Duration {
    let ((), took) = timed(|| {
        for n in 0..WRITES {
            let arguments = vec![Value::Integer((n % ROWS + 1).into()), Value::Integer(n.into())];
            let request = SqlRequest {
                version: Some(version),
                ..SqlRequest::single(Statement::new(sql, arguments))
            };
            let Outcome::Done(done) = engine.run(&request, Context::new(pages, Some(app))) else {
                panic!("it was refused")
            };
            pages.apply(&done.commit.expect("it wrote").delta);
        }
    });
    took / WRITES
}

fn resident_mib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    kib.map_or(f64::NAN, |kib| kib.trim().parse::<f64>().unwrap() / 1024.0)
}

/// A release after every few thousand writes, none of which repeats another's text.
fn churn() {
    let (engine, mut app, mut pages) = (Engine::new(), App::default(), MemoryPages::default());
    release(&mut app, first_version());
    let created = engine.create(Context::new(&mut pages, Some(&app))).unwrap();
    pages.apply(&created.delta);
    let mut upgrades = Vec::new();
    for version in 2..=121 {
        release(&mut app, migration(version));
        if version % 6 == 0 {
            let mut time = |way: fn(&Engine, Context<'_>, Version) -> Upgraded| {
                let context = Context::new(&mut pages, Some(&app));
                let (upgraded, took) = timed(|| way(&engine, context, app.newest()));
                matches!(upgraded, Upgraded::Done { .. }).then_some(took)
            };
            upgrades.extend([0; 20].map(|_| time(by_shortcut).zip(time(Engine::upgrade))));
        }
        wake(&engine, &app, &mut pages);
        for n in 0..3000 {
            let sql = format!("REPLACE INTO t1(id, site, title, cost) VALUES (1, {n}, 'job', {n})");
            let version = Some(Version((version - n % 10.min(version)).max(1)));
            let request = SqlRequest { version, ..SqlRequest::single(Statement::new(sql, vec![])) };
            let outcome = engine.run(&request, Context::new(&mut pages, Some(&app)));
            assert!(matches!(outcome, Outcome::Done(done) if done.results[0].is_ok()));
        }
        if version % 30 == 1 {
            println!("resident at version {version}: {:.0} MiB", resident_mib());
        }
    }
    let (mut reworded, mut whole): (Vec<_>, Vec<_>) = upgrades.into_iter().flatten().unzip();
    let [reworded, whole] = [&mut reworded, &mut whole].map(|times| {
        times.sort();
        times[times.len() / 2]
    });
    println!("adding a column: median {reworded:?} by its text alone, {whole:?} the long way");
}

fn by_shortcut(engine: &Engine, context: Context<'_>, to: Version) -> Upgraded {
    let allowance = tidewater_engine::Allowance { is_home: true, ..Default::default() };
    engine.upgrade_by_shortcut(context, to, &allowance)
}

fn main() {
    if std::env::args().nth(1).as_deref() == Some("churn") {
        return churn();
    }
    let versions = std::env::args().nth(1).map_or(500, |count| count.parse().expect("a number"));
    let (engine, mut app, mut pages) = (Engine::new(), App::default(), MemoryPages::default());
    let update = "UPDATE t0 SET cost = ?2 WHERE id = ?1";
    release(&mut app, first_version());
    let created = engine.create(Context::new(&mut pages, Some(&app))).unwrap();
    pages.apply(&created.delta);
    println!("update at version 1: {:?}", write(&engine, &app, &mut pages, Version(1), update));

    let publishes: Vec<_> =
        (2..=versions + 1).map(|version| release(&mut app, migration(version))).collect();
    let mean = publishes.iter().sum::<Duration>() / versions;
    println!("compiling a version: mean {mean:?}, the last {:?}", publishes[publishes.len() - 1]);
    let stored: usize = app.stored_from(Version(1)).map(|it| it.bytes()).sum();
    println!("versions: {} KiB, in {:.0} MiB", stored >> 10, resident_mib());
    let mut wakes =
        [0; 5].map(|_| timed(|| wake(&engine, &app, &mut MemoryPages(pages.0.clone()))).1);
    wakes.sort();
    println!("waking after {versions} versions: median {:?} of {wakes:?}", wakes[2]);
    wake(&engine, &app, &mut pages);
    println!(
        "update at version {}: {:?}",
        app.newest(),
        write(&engine, &app, &mut pages, app.newest(), update)
    );

    let replace = "REPLACE INTO t0(id, site, title, cost) VALUES (?1, 1, 'job', ?2)";
    println!("replace: {:?}", write(&engine, &app, &mut pages, app.newest(), replace));
    let old = app.newest();
    release(&mut app, "ALTER TABLE t0 ADD extra; ALTER TABLE t0 ALTER cost TO cost INTEGER".into());
    wake(&engine, &app, &mut pages);
    println!("update of a retyped column: {:?}", write(&engine, &app, &mut pages, old, update));
    println!("replace that keeps a column: {:?}", write(&engine, &app, &mut pages, old, replace));
}
