//! Everything that the dialect accepts gives PostgreSQL's answer, or DuckDB's where PostgreSQL
//! lacks it.
//!
//! A seed runs every form once on plain values, and then as many again with forms inside forms.
//! `TIDEWATER_SEEDS` says how many seeds to run, from `TIDEWATER_FIRST_SEED`. `TIDEWATER_SEED` picks one.

mod beyond;
mod forms;
mod oracles;

use crate::PLENTY;
use crate::differential::{conclude, database, rows, seeds};
use crate::lab::{APP, Analyst, Lab};
use forms::{Forms, Query};
use oracles::{DuckDb, Postgres, Verdict};
use rand::prelude::*;
use serde_json::Value as Json;
use std::collections::BTreeSet;

const COLUMNS: [(&str, &str); 14] = [
    ("k", "INTEGER"),
    ("a", "INTEGER"),
    ("b", "INTEGER"),
    ("r", "DOUBLE PRECISION"),
    ("g", "TEXT"),
    ("s", "TEXT"),
    ("u", "TEXT"),
    ("opened", "TEXT"),
    ("closed", "TEXT"),
    ("due", "TEXT"),
    ("took", "TEXT"),
    ("price", "TEXT"),
    ("doc", "TEXT"),
    ("done", "BOOLEAN"),
];
/// How often a form is drawn anew, until the oracle gives it a value.
const TRIES: usize = 30;
/// The rounds after the first two are for overloads that no draw has met yet.
const ROUNDS: usize = 6;

#[derive(Debug, PartialEq)]
enum Outcome {
    /// With whether the answer has more in it than row ids and NULLs.
    Right(bool),
    /// The oracle had an error. Which parts of a query are computed is each engine's choice.
    Unjudged,
    Refused(String),
    Wrong(String),
}

struct Judge {
    forms: Forms,
    postgres: Postgres,
    duckdb: DuckDb,
}

impl Judge {
    /// Gives the lake and both oracles the same rows: `t` has many, and `v` few.
    async fn fill(&mut self, random: &mut StdRng) -> Lab {
        let columns = COLUMNS.map(|(name, of)| format!("{name} {of}")).join(", ");
        let schema = ["t", "v"]
            .map(|it| format!("CREATE TABLE {it} (id INTEGER PRIMARY KEY, {columns});"))
            .concat();
        let mut script = format!("DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS v; {schema}");
        for (table, id) in (1..=12).map(|id| ("t", id)).chain((1..=4).map(|id| ("v", id))) {
            let values = COLUMNS.map(|(name, _)| match id > 2 && random.random_ratio(1, 6) {
                true => "NULL",
                false => {
                    self.forms.values(&format!("column_{name}")).unwrap().choose(random).unwrap()
                }
            });
            script += &format!("INSERT INTO {table} VALUES ({id}, {});", values.join(", "));
        }
        self.postgres.ask(&script).await.unwrap();
        self.duckdb.ask(&script).unwrap();
        let (mut lab, stock) = (Lab::migrated(1, &schema).await, database(&script));
        for (table, db) in ["t", "v"].into_iter().flat_map(|it| (0..3).map(move |db| (it, db))) {
            lab.insert(
                db,
                table,
                &rows(&stock, &format!("SELECT * FROM {table} WHERE id % 3 = {db}")),
            );
        }
        lab.commit().await;
        lab
    }

    async fn outcome(&mut self, lake: &Analyst, query: &Query) -> Outcome {
        let expected: Verdict = match query.form.kind {
            "duckdb" => self.duckdb.ask(&query.theirs),
            _ => self.postgres.ask(&query.theirs).await,
        };
        let reply = lake.reply(&query.ours, Json::Null).await;
        let told = |what: String| format!("{}\n  {what:.400}", query.ours);
        let message = reply["message"].as_str().unwrap_or_default();
        match (reply["rows"].as_array(), expected) {
            _ if message.contains("a bug") || message.contains("panic") => {
                Outcome::Wrong(told(message.into()))
            }
            // Class 42 is for a query that is at fault, and not its data.
            (_, Err(error)) if error.starts_with("42") => {
                Outcome::Wrong(told(format!("the form is wrong: {error}")))
            }
            (Some(_), Err(error)) if query.is_single && !error.contains("integer out of range") => {
                Outcome::Wrong(told(format!("it was answered, and the oracle says {error}")))
            }
            (_, Err(_)) => Outcome::Unjudged,
            (None, Ok(_)) => Outcome::Refused(told(message.into())),
            (Some(found), Ok(expected)) => {
                match difference(found, &expected, query.form.kind == "ordered") {
                    Some(difference) => Outcome::Wrong(told(difference)),
                    None => {
                        Outcome::Right(expected.iter().any(|row| row.last().unwrap().is_some()))
                    }
                }
            }
        }
    }
}

/// Numbers may differ by a billionth, as the order of adding them isn't fixed in PostgreSQL.
fn same(found: &Json, expected: Option<&str>) -> bool {
    match (found, expected) {
        (Json::Null, None) => true,
        (Json::String(found), Some(expected)) => found == expected,
        (Json::Number(n), Some("t" | "True")) => n.as_i64() == Some(1),
        (Json::Number(n), Some("f" | "False")) => n.as_i64() == Some(0),
        (Json::Number(n), Some(expected)) => match (n.as_i64(), expected.parse::<i64>()) {
            (Some(found), Ok(expected)) => found == expected,
            _ => expected
                .parse::<f64>()
                .is_ok_and(|x| (n.as_f64().unwrap() - x).abs() <= 1e-9 * x.abs().max(1e-3)),
        },
        _ => false,
    }
}

fn difference(
    found: &[Json],
    expected: &[Vec<Option<String>>],
    is_ordered: bool,
) -> Option<String> {
    let mut left: Vec<_> = found.iter().map(|row| row.as_array().unwrap()).collect();
    for row in expected {
        let is_it = |it: &&Vec<Json>| {
            it.len() == row.len() && it.iter().zip(row).all(|(a, b)| same(a, b.as_deref()))
        };
        match left.iter().position(is_it).filter(|place| !is_ordered || *place == 0) {
            Some(place) => drop(left.remove(place)),
            None => {
                return Some(format!(
                    "{} is missing before {}",
                    serde_json::json!(row),
                    serde_json::json!(left)
                ));
            }
        }
    }
    (!left.is_empty()).then(|| format!("{} is too much", serde_json::json!(left)))
}

#[tokio::test(flavor = "multi_thread")]
async fn all_that_is_accepted_gives_the_answer_of_an_oracle() {
    let mut judge =
        Judge { forms: Forms::read(), postgres: Postgres::start().await, duckdb: DuckDb::start() };
    let (mut uncovered, forms) = (tidewater_analytics::accepted(), judge.forms.outermost());
    let mut unproven: BTreeSet<_> = forms.iter().map(|form| form.ours).collect();
    let (mut right, mut refused, mut wrong) = (0, Vec::new(), Vec::new());
    let first: u64 = std::env::var("TIDEWATER_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    for seed in seeds(1).map(|seed| first + seed) {
        let random = &mut StdRng::seed_from_u64(seed);
        let lab = judge.fill(random).await;
        let lake = lab.analyst(0, random.random_range(1..4), PLENTY, false);
        for (round, form) in (0..ROUNDS).flat_map(|it| forms.iter().map(move |form| (it, form))) {
            if round > 1 && uncovered.is_empty() {
                break;
            }
            let is_deep = round == 1;
            for _ in 0..TRIES {
                let depth = if is_deep { random.random_range(1..=3) } else { 0 };
                let query = judge.forms.query(*form, depth, random);
                let outcome = judge.outcome(&lake, &query).await;
                if outcome == Outcome::Right(true) && !is_deep {
                    unproven.remove(form.ours);
                    if !uncovered.is_empty() {
                        let uses = lake.1.query(APP, &query.ours, None).await.unwrap().uses;
                        uncovered.retain(|name| !uses.contains(&&**name));
                    }
                }
                match outcome {
                    Outcome::Right(_) => right += 1,
                    Outcome::Unjudged => {}
                    Outcome::Refused(why) => refused.push(format!("REFUSED {why}")),
                    Outcome::Wrong(why) => wrong.push(format!("WRONG (seed {seed}) {why}")),
                }
                if is_deep || !unproven.contains(form.ours) {
                    break;
                }
            }
        }
    }
    println!(
        "{}\n{right} right, {} refused, {} wrong",
        refused.join("\n"),
        refused.len(),
        wrong.len()
    );
    wrong.extend(unproven.into_iter().map(|form| format!("NEVER ANSWERED {form}")));
    wrong.extend(uncovered.into_iter().map(|name| format!("ACCEPTED, BUT IN NO FORM {name}")));
    conclude("all_that_is_accepted", first, &wrong);
    assert!(refused.len() * 100 < right, "over 1% were refused");
}
