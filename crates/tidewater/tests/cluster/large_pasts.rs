//! Large tables in the past are read in part, and answer as the home did.

use crate::support::*;
use rand::prelude::*;
use serde_json::{Value, json};
use tidewater_dev::Client;

const ROWS: i64 = 70_000;
const LOADED_WHOLE: &str = "tidewater_history_tables_total";
const SCHEMA: &str = "
    CREATE TABLE fills (first INT);
    CREATE TABLE jobs (id INTEGER PRIMARY KEY, code TEXT UNIQUE, crew TEXT COLLATE NOCASE, any,
        twice AS (id * 2), meter TEXT, note, hours REAL);
    CREATE INDEX by_crew ON jobs (crew DESC, hours);
    CREATE INDEX by_any ON jobs (any COLLATE RTRIM);
    CREATE INDEX by_meter ON jobs (meter);
    CREATE TABLE crews (name TEXT, job INT);";
/// Every storage class, with numbers that only an exact comparison orders, and long text.
const ANY: &str = "CASE i % 13 WHEN 0 THEN NULL WHEN 1 THEN 9007199254740990 + i % 7
    WHEN 2 THEN 9007199254740992.0 WHEN 3 THEN -i * 1.5 WHEN 4 THEN i * i * i * -9
    WHEN 5 THEN 'a' || substr('   ', 1, i % 4) WHEN 6 THEN 'a' || char(0) || i % 3
    WHEN 7 THEN zeroblob(i % 5) WHEN 8 THEN iif(i % 2, -0.0, 0) WHEN 9 THEN 9223372036854775807
    WHEN 10 THEN iif(i % 2, 9223372036854775807.0, 1e999)
    WHEN 11 THEN iif(i % 50, 'é', printf('%.*c', i % 3000, 'z')) ELSE i % 300 END";

fn fill(client: &Client, db: &str) {
    for first in (0..ROWS).step_by(10_000) {
        let sql = format!(
            "WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n LIMIT 10000)
             INSERT INTO jobs SELECT (i - 5000) * 3, printf('c%x', i * 7919 % 100003),
                iif(i % 2, 'Crew', 'cREW') || i % 900, {ANY}, i % 1000,
                iif(i % 97, i, printf('%.*c', i % 5000, 'n')), i % 40 / 4.0 FROM n;
             INSERT INTO fills VALUES ({first})"
        );
        client.patiently(|client| client.script(db, &sql)).unwrap();
        // So that each write has a fresh file of its own, as when they come slowly. Its one row
        // group starts with the other table, as on a busy shard it does with another database.
        rows_at(client, db, &now(), "SELECT 1");
    }
    let crews = "INSERT INTO crews SELECT crew, id FROM jobs WHERE id % 20001 = 0";
    client.sql(db, crews).unwrap();
}

fn questions(rng: &mut StdRng) -> Vec<String> {
    let [id, other] = [(); 2].map(|()| rng.random_range(-16_000..3 * ROWS));
    let crew = rng.random_range(0..900);
    let any = ["NULL", "9007199254740992", "'a'", "x''", "0", "'é'", "9223372036854775807.0"];
    let any = any.choose(rng).unwrap();
    [
        format!("* FROM jobs WHERE id IN ({}, {id}, {other})", id / 3 * 3),
        format!("* FROM jobs WHERE id >= {id} LIMIT 400"),
        format!("hours, length(note) FROM jobs WHERE id < {other} ORDER BY id DESC LIMIT 6000"),
        "* FROM jobs ORDER BY id LIMIT 50".into(),
        "max(id) FROM jobs".into(),
        format!("* FROM jobs WHERE code >= 'c{:x}' ORDER BY code LIMIT 3", id.abs()),
        format!("* FROM jobs WHERE crew = 'CREW{crew}' AND hours > 1"),
        format!("id, quote(any) FROM jobs WHERE any COLLATE RTRIM IS {any}"),
        format!("id FROM jobs WHERE any COLLATE RTRIM < {any} ORDER BY any COLLATE RTRIM DESC"),
        "note FROM json_each('[0, 20001, 100005, 160008]') CROSS JOIN jobs ON jobs.id = value"
            .into(),
        "count(*) FROM jobs INDEXED BY by_crew WHERE crew > ''".into(),
    ]
    .map(|rest| format!("SELECT {rest}"))
    .into()
}

/// A moment, with what the home answered then.
struct Mark {
    at: String,
    answers: Vec<(String, Value)>,
}

impl Mark {
    fn new(client: &Client, db: &str, questions: Vec<String>) -> Self {
        let answer = |sql: String| (sql.clone(), client.sql(db, &sql).unwrap());
        let answers = questions.into_iter().map(answer).collect();
        Self {
            at: format!("r{}", client.get(&format!("/v1/databases/{db}")).unwrap()["lsn"]),
            answers,
        }
    }

    fn check(&self, client: &Client, db: &str) {
        for (sql, answer) in &self.answers {
            assert!(rows_at(client, db, &self.at, sql) == *answer, "{sql} at {}", self.at);
        }
    }
}

fn damage(client: &Client, db: &str) {
    let sql = "DELETE FROM jobs WHERE id BETWEEN 30000 AND 90000 OR id < -14000;
        UPDATE jobs SET note = 'later', crew = 'crew7' WHERE id % 1001 = 0;
        INSERT INTO jobs (id) VALUES (-9223372036854775808), (50000), (9223372036854775807)";
    client.patiently(|client| client.script(db, sql)).unwrap();
}

#[test]
fn p5_a_question_about_a_few_rows_loads_no_large_table_and_gets_the_homes_answer() {
    let cluster = cluster(1);
    let (client, rng) = (&cluster.client(), &mut StdRng::seed_from_u64(1));
    client.publish("field", 1, SCHEMA).unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    fill(client, "acme");
    let mut marks = vec![Mark::new(client, "acme", questions(rng))];
    let release = "ALTER TABLE jobs DROP COLUMN twice; ALTER TABLE jobs ADD grade TEXT DEFAULT 7;
        ALTER TABLE jobs ALTER COLUMN meter TO meter INTEGER;
        CREATE INDEX by_grade ON jobs (grade, id DESC)";
    client.publish("field", 2, release).unwrap();
    damage(client, "acme");
    let graded = "SELECT * FROM jobs WHERE grade = 7 ORDER BY id DESC LIMIT 9".to_string();
    marks.push(Mark::new(client, "acme", [questions(rng), questions(rng), vec![graded]].concat()));
    rows_at(client, "acme", &marks[1].at, "SELECT 1");
    client.post("/v1/lake/compact", json!({})).unwrap();
    marks.iter().for_each(|mark| mark.check(client, "acme"));
    assert_eq!(counted(&cluster, LOADED_WHOLE), 0);

    // Each of these needs some table whole, and meets the large one partly made up.
    let retyped = "SELECT id, meter FROM jobs WHERE meter BETWEEN 9 AND 11";
    let scan = "SELECT sum(length(note)), count(any) FROM jobs NOT INDEXED";
    let join = "SELECT name, note FROM crews CROSS JOIN jobs ON jobs.id = job";
    for sql in [join, retyped, "PRAGMA integrity_check(jobs)", "PRAGMA quick_check", scan] {
        client.sql("acme", "INSERT INTO crews (name) VALUES ('New')").unwrap();
        let first = "SELECT * FROM jobs WHERE id = 300".to_string();
        Mark::new(client, "acme", vec![first, sql.into()]).check(client, "acme");
    }
}

#[test]
fn p5_a_databases_own_large_table_is_read_in_part_too() {
    let cluster = cluster(1);
    let (client, rng) = (&cluster.client(), &mut StdRng::seed_from_u64(2));
    client.create("own", REGIONS[0], None).unwrap();
    client.script("own", SCHEMA).unwrap();
    fill(client, "own");
    let whole = Mark::new(client, "own", questions(rng));
    whole.check(client, "own");
    damage(client, "own");
    client.sql("own", "ALTER TABLE jobs ADD grade TEXT DEFAULT 7").unwrap();
    let damaged = Mark::new(client, "own", questions(rng));
    client.post("/v1/lake/compact", json!({})).unwrap();
    damaged.check(client, "own");
    assert_eq!(counted(&cluster, LOADED_WHOLE), 0);

    client.patiently(|client| client.sql("own", "DELETE FROM jobs WHERE id != 300")).unwrap();
    Mark::new(client, "own", questions(rng)).check(client, "own");
}

#[test]
fn p5_an_index_that_is_too_large_for_memory_is_read_in_part() {
    let cluster = cluster(1);
    let (client, rng) = (&cluster.client(), &mut StdRng::seed_from_u64(3));
    client.publish("field", 1, SCHEMA).unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    fill(client, "acme");
    damage(client, "acme");
    let ends = ["min", "max"].map(|end| format!("SELECT {end}(code) FROM jobs")).into();
    let mut mark = Mark::new(client, "acme", [questions(rng), ends, questions(rng)].concat());

    let file = cluster.dir().join("cluster.toml");
    let mut config: toml::Table = std::fs::read_to_string(&file).unwrap().parse().unwrap();
    config["lake"]["query_memory"] = "8 MiB".into();
    std::fs::write(file, config.to_string()).unwrap();
    // Larger answers wouldn't fit in that memory either.
    mark.answers.retain(|(_, rows)| rows.as_array().unwrap().len() < 10_000);
    // It holds however far compaction has come: by itself, and then once it has been asked to.
    for is_compacted in [false, true] {
        if is_compacted {
            client.persistently(|client| client.post("/v1/lake/compact", json!({}))).unwrap();
        }
        for node in ["lake-1", "lake-2"] {
            cluster.kill(node).unwrap();
            cluster.start_node(node).unwrap();
        }
        let past = format!("acme/at/{}", mark.at);
        client.persistently(|client| client.sql(&past, "SELECT 1")).unwrap();
        mark.check(client, "acme");
        assert_eq!(counted(&cluster, LOADED_WHOLE), 0);
        assert!(counted(&cluster, r#"tidewater_history_parts_total{of="entries"}"#) > 0);
    }
}
