//! What each of the benchmark's next 50 releases costs the engine for a small workspace.
//!
//! `cargo run --release --example release_costs`

use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;
use tidewater_bench::{FIRST_VERSION, app_release};
use tidewater_engine::{Allowance, App, Context, Engine, MemoryPages, Outcome, Upgraded};
use tidewater_model::Version;
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_schema::Migration;

/// Release 84 retires a column of this table.
const ROWS: &str = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30) \
    INSERT INTO visits_events (id, revision, status, title, customer, updated, number, detail) \
    SELECT i, 0, 'open', 'A visit', i, i, i, printf('%.300c', 'x') FROM n";

type Way = fn(&Engine, Context<'_>, Version, &Allowance) -> Upgraded;

/// Returns the result, with the CPU of the first such upgrade and of a later one, and its bytes.
fn upgrade(engine: &Engine, app: &App, pages: &MemoryPages, way: Way) -> (MemoryPages, String) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (mut pages, allowance) =
        (pages.clone(), Allowance { is_home: true, ..Allowance::default() });
    let [(first, _), _, (later, delta)] = [(); 3].map(|()| {
        let began = now();
        match way(engine, Context::new(&mut pages, Some(app)), app.newest(), &allowance) {
            Upgraded::Done { commit: Some(commit), failure: None } => (now() - began, commit.delta),
            _ => panic!("it failed"),
        }
    });
    pages.apply(&delta);
    (pages, format!("{later:.1?} (at first {first:.0?}), {} bytes", delta.0.len()))
}

fn main() {
    let (engine, mut pages) = (Engine::new(), MemoryPages::default());
    let release = |app: App, version| {
        let (sql, oldest) = app_release(version);
        let migration =
            Migration { sql, retire_before: Some(Version(oldest)), ..Migration::default() };
        engine.publish(&app, &migration).unwrap()
    };
    let mut app = (1..=FIRST_VERSION).fold(App::default(), release);
    let created = engine.create(Context::new(&mut pages, Some(&app))).unwrap();
    pages.apply(&created.delta);
    let request = SqlRequest::single(Statement::new(ROWS, Vec::new()));
    let Outcome::Done(done) = engine.run(&request, Context::new(&mut pages, Some(&app))) else {
        panic!("the insert did not run")
    };
    pages.apply(&done.commit.expect("the rows fit").delta);
    let mut states = vec![pages];
    for version in FIRST_VERSION + 1..=FIRST_VERSION + 50 {
        app = release(app, version);
        let from =
            |behind, way| upgrade(&engine, &app, &states[states.len().saturating_sub(behind)], way);
        let (next, one) = from(1, Engine::upgrade_within);
        let (five, long) =
            (from(5, Engine::upgrade_within).1, from(1, Engine::upgrade_the_long_way).1);
        println!("{version}: {one}; five at once {five}; the long way {long}");
        states.push(next);
    }
}
