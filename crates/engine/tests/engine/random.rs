//! Seeded random SQL from many tenants, interleaved on one engine's connections.

use crate::support::Twin;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewater_engine::Engine;

const SCHEMA: &[&str] = &[
    "CREATE TABLE a(k INTEGER PRIMARY KEY AUTOINCREMENT, v UNIQUE, w REAL CHECK (w IS NOT 3))",
    "CREATE TABLE b(k COLLATE NOCASE PRIMARY KEY, v TEXT, w INT, x AS (w + 1) STORED) WITHOUT ROWID",
    "CREATE TABLE c(k INT, v REFERENCES a ON DELETE CASCADE ON UPDATE SET NULL, w NUMERIC)",
    "CREATE INDEX c_by_w ON c(w)",
    "CREATE TRIGGER echo AFTER UPDATE ON b BEGIN INSERT INTO c(k, w) VALUES (new.w, old.v); END",
    "CREATE VIRTUAL TABLE f USING fts5(k, v, w)",
];

const VALUES: &[&str] = &[
    "NULL",
    "1",
    "2",
    "3",
    "4",
    "5",
    "2.0",
    "2.5",
    "'2'",
    "'red'",
    "'RED'",
    "'red fox'",
    "x'00ff'",
    "printf('%.*c', 1500, 'z')",
];

/// `@` is a table, `#` a value and `~` a conflict rule.
const WRITES: &[&str] = &[
    "INSERT ~ INTO @(k, v, w) VALUES (#, #, #)",
    "INSERT ~ INTO @(k, v, w) VALUES (#, #, #), (#, #, #), (#, #, #)",
    "INSERT ~ INTO @(k, v, w) SELECT w, k, # FROM @ LIMIT 4",
    "INSERT INTO @(k, v, w) VALUES (#, #, #) ON CONFLICT DO UPDATE SET w = #",
    "UPDATE ~ @ SET v = #, w = # WHERE k >= #",
    "UPDATE ~ @ SET k = # WHERE w <= # RETURNING k, v",
    "UPDATE ~ @ SET w = w + 1",
    "DELETE FROM @ WHERE k = # OR w = #",
    "SELECT * FROM @",
    "SELECT rowid, rank FROM f('red') ORDER BY rowid",
    "SELECT last_insert_rowid()",
];
const CONTROL: &[&str] = &[
    "BEGIN",
    "COMMIT",
    "COMMIT",
    "ROLLBACK",
    "SAVEPOINT p",
    "SAVEPOINT q",
    "RELEASE p",
    "RELEASE q",
    "ROLLBACK TO p",
    "ROLLBACK TO q",
];
const RARE: &[&str] = &[
    "DELETE FROM @",
    "ALTER TABLE @ ADD COLUMN y REAL DEFAULT 1",
    "ALTER TABLE @ DROP COLUMN y",
    "ALTER TABLE @ RENAME COLUMN y TO z",
    "CREATE TABLE d AS SELECT k, v, w FROM @",
    "DROP TABLE d",
    "CREATE INDEX extra ON @(v, w)",
    "DROP INDEX extra",
    "PRAGMA foreign_keys = OFF",
    "PRAGMA foreign_keys = ON",
    "INSERT INTO f(f, rank) VALUES ('rank', 'bm25(2.0, 5.0)')",
    "INSERT INTO f(f, rank) VALUES ('rank', 'bm25(7.0, 1.0)')",
];

/// More that a connection may remember, and text that is easily misread.
const STATEFUL_SCHEMA: &[&str] = &[
    "CREATE VIRTUAL TABLE g USING fts4(k, v, w)",
    "CREATE VIRTUAL TABLE r USING rtree(k, v, w)",
    "CREATE VIEW health AS SELECT * FROM pragma_integrity_check('f')",
];
const STATEFUL: &[&str] = &[
    "INSERT INTO g(k, v, w) VALUES (#, #, #)",
    "INSERT INTO g(g) VALUES ('merge=10,2')",
    "SELECT rowid FROM g WHERE g MATCH 'red'",
    "INSERT INTO r(v, w) VALUES (1, 2)",
    "SELECT k FROM r WHERE v < 2 ORDER BY k",
    "SELECT * FROM health",
    "\u{feff}PRAGMA foreign_keys = 0x1",
    " \u{b}CREATE TRIGGER tidy AFTER INSERT ON c BEGIN DELETE FROM b; END",
    "\u{feff}DROP TRIGGER tidy",
];
/// What a session sets or counts, and what would show it if another session's had stayed.
const OF_A_SESSION: &[&str] = &[
    "PRAGMA recursive_triggers = 1.0",
    "PRAGMA recursive_triggers = 0",
    "PRAGMA foreign_keys",
    "SELECT count(*) FROM @ WHERE v LIKE 'red%'",
    "DELETE FROM @ WHERE v LIKE 'RED'",
    "UPDATE c SET w = (SELECT count(*) FROM a WHERE v LIKE 'RED%')",
    "INSERT INTO c(k) SELECT abs(-9223372036854775807 - (k IS 2)) FROM a",
    "SELECT count(*) FROM pragma_table_info('@')",
];

/// Each has all that the one before has.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Mix {
    Plain,
    Stateful,
    Sessions,
}

fn statement(random: &mut StdRng, mix: Mix) -> String {
    let is_stateful = mix >= Mix::Stateful;
    let mut kinds = vec![(WRITES, 75), (CONTROL, 22), (RARE, 3)];
    kinds.extend(is_stateful.then_some((STATEFUL, 25)));
    kinds.extend((mix == Mix::Sessions).then_some((OF_A_SESSION, 25)));
    let kind = kinds.choose_weighted(random, |kind| kind.1).unwrap().0;
    let mut template = *kind.choose(random).unwrap();
    // In stock SQLite, FTS4 sets it to 0 as it writes out what it has held back.
    if is_stateful && template == "SELECT last_insert_rowid()" {
        template = "SELECT 1";
    }
    let fill = |sign| {
        let choices: &[&str] = match sign {
            '@' => &["a", "a", "b", "b", "c", "d", "f"],
            '#' => VALUES,
            '~' => &["", "", "", "OR REPLACE", "OR IGNORE", "OR FAIL", "OR ROLLBACK"],
            other => return other.to_string(),
        };
        choices.choose(random).unwrap().to_string()
    };
    template.chars().map(fill).collect()
}

fn run(seed: u64, mix: Mix) {
    println!("SEED={seed} cargo test -p tidewater-engine random");
    let (mut random, engine) = (StdRng::seed_from_u64(seed), Engine::new());
    let mut tenants: Vec<_> = (0..6).map(|_| Twin::new(&engine)).collect();
    tenants.iter_mut().for_each(|tenant| tenant.run(SCHEMA));
    if mix >= Mix::Stateful {
        tenants.iter_mut().for_each(|tenant| tenant.run(STATEFUL_SCHEMA));
    }
    for _ in 0..400 {
        let tenant = random.random_range(0..tenants.len());
        let request: Vec<_> =
            (0..random.random_range(1..5)).map(|_| statement(&mut random, mix)).collect();
        // Once a transaction has used an R*Tree, we refuse this pragma and SQLite ignores it.
        if mix == Mix::Sessions
            && tenants[tenant].home.transaction.is_none()
            && random.random_ratio(1, 4)
        {
            tenants[tenant]
                .run(&[format!("PRAGMA case_sensitive_like = {}", random.random::<bool>())]);
        }
        tenants[tenant].run(&request);
        if random.random_ratio(1, 8) {
            tenants[tenant].check();
        }
    }
    tenants.iter_mut().for_each(Twin::check);
}

/// `SEED` replays one run, and `SEEDS` makes more of them.
fn seeds() -> std::ops::Range<u64> {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    number("SEED").map_or(0..number("SEEDS").unwrap_or(12), |seed| seed..seed + 1)
}

#[test]
fn interleaved_tenants_each_match_their_own_sqlite() {
    seeds().for_each(|seed| run(seed, Mix::Plain));
}

#[test]
fn so_do_tenants_with_virtual_tables_and_odd_text() {
    seeds().for_each(|seed| run(seed, Mix::Stateful));
}

#[test]
fn so_do_tenants_with_settings_of_their_own() {
    seeds().for_each(|seed| run(seed, Mix::Sessions));
}

#[test]
#[cfg(debug_assertions)]
#[should_panic]
fn a_connection_that_keeps_a_tenants_pages_is_caught() {
    tidewater_model::planted::plant(Some("connection-keeps-pages"));
    run(0, Mix::Plain);
}
