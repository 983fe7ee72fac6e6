//! What releases and own tables cost the engine, in an app of 120 tables and 360 indexes.
//!
//! `cargo run --release -p tidewater-engine --example wide`

use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;
use tidewater_engine::{Allowance, App, Context, Engine, MemoryPages, Outcome, Upgraded};
use tidewater_model::Version;
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_schema::Migration;

const DATABASES: usize = 200;
const LIVE_VERSIONS: u32 = 8;

type Way = fn(&Engine, Context<'_>, Version, &Allowance) -> Upgraded;

#[derive(Default)]
struct Fleet {
    engine: Engine,
    app: App,
}

impl Fleet {
    fn release(&mut self, sql: String) {
        let retire_before = Some(Version((self.app.newest().0 + 2).saturating_sub(LIVE_VERSIONS)));
        let migration = Migration { sql, retire_before, ..Migration::default() };
        self.app = self.engine.publish(&self.app, &migration).unwrap();
    }

    fn run(&self, pages: &mut MemoryPages, sql: &str) {
        let request = SqlRequest::single(Statement::new(sql, Vec::new()));
        let outcome = self.engine.run(&request, Context::new(pages, Some(&self.app)));
        let Outcome::Done(done) = outcome else { panic!("{sql} did not run") };
        assert!(done.results[0].is_ok(), "{sql} failed");
        done.commit.inspect(|commit| pages.apply(&commit.delta));
    }

    /// Returns the mean time and size of a delta.
    fn upgrade(&self, databases: &mut [MemoryPages], way: Way) -> (Duration, usize) {
        let (allowance, mut bytes) = (Allowance { is_home: true, ..Allowance::default() }, 0);
        let time = mean_time(databases, |pages| {
            let context = Context::new(pages, Some(&self.app));
            let upgraded = way(&self.engine, context, self.app.newest(), &allowance);
            let Upgraded::Done { commit: Some(commit), failure: None } = upgraded else {
                panic!("it failed")
            };
            bytes += commit.delta.0.len();
            pages.apply(&commit.delta);
        });
        (time, bytes / databases.len())
    }
}

fn mean_time(databases: &mut [MemoryPages], work: impl FnMut(&mut MemoryPages)) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let began = now();
    databases.iter_mut().for_each(work);
    (now() - began) / databases.len() as u32
}

fn migration(n: usize) -> String {
    match n % 4 {
        0 => format!("ALTER TABLE t0 ADD c{n}"),
        1 => format!("CREATE INDEX i{n} ON t0(title)"),
        2 => format!("CREATE TABLE new{n}(id TEXT PRIMARY KEY, body TEXT)"),
        _ => format!("UPDATE t0 SET due = {n}"),
    }
}

fn main() {
    let table = |n| {
        format!(
            "CREATE TABLE t{n}(id TEXT PRIMARY KEY, title TEXT NOT NULL, status TEXT, customer INTEGER,
               due INTEGER, updated INTEGER, amount REAL, detail TEXT, note TEXT);
             CREATE INDEX t{n}_customer ON t{n}(customer); CREATE INDEX t{n}_due ON t{n}(status, due);"
        )
    };
    let (mut fleet, mut first) = (Fleet::default(), MemoryPages::default());
    fleet.release((0..120).map(table).collect());
    let created = fleet.engine.create(Context::new(&mut first, Some(&fleet.app))).unwrap();
    first.apply(&created.delta);
    fleet.run(
        &mut first,
        "INSERT INTO t0(id, title) SELECT value, 'job' FROM json_each('[1,2,3,4,5]')",
    );
    let [mut plain, mut own, mut long] =
        [DATABASES, DATABASES, 10].map(|count| vec![first.clone(); count]);
    for (n, pages) in own.iter_mut().enumerate() {
        fleet.run(pages, &format!("CREATE TABLE own{n}(id INTEGER PRIMARY KEY, value TEXT)"));
    }
    for round in ["the first read", "a later read"] {
        let [plain, own] = [&mut plain, &mut own]
            .map(|all| mean_time(all, |pages| fleet.run(pages, "SELECT * FROM t0 WHERE id = '1'")));
        println!("{round}: {plain:?}, and {own:?} beside an own table");
    }
    for sql in (0..4).map(migration) {
        fleet.release(sql.clone());
        let [plain, own] =
            [&mut plain, &mut own].map(|all| fleet.upgrade(all, Engine::upgrade_within));
        let long = fleet.upgrade(&mut long, Engine::upgrade_the_long_way);
        println!(
            "{sql}: CPU and bytes {plain:?}, beside an own table {own:?}, the long way {long:?}"
        );
    }
    (4..78).for_each(|n| fleet.release(migration(n)));
    println!("waking after 78 releases: {:?}", fleet.upgrade(&mut [first], Engine::upgrade_within));
}
