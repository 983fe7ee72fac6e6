//! Counts and joins over tables of many row groups and runs, against the same queries done the plain way.

use crate::PLENTY;
use crate::lab::{Lab, encode};
use serde_json::json;
use tidewater_lake::Options;
use tidewater_model::Value;
use tidewater_model::changes::Op;
use tidewater_model::record::Event;
use tidewater_model::updates::ClusterVersion;

const SCHEMA: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT, cost REAL);
    CREATE TABLE visits(id INTEGER PRIMARY KEY, job INTEGER)";
const STATES: [&str; 3] = ["new", "done", "a state that is too long for a view"];

/// One database is larger than a step, some have no visits, and the last changes are in fresh files.
async fn fleet(lake_nodes: u32) -> Lab {
    let options = Options { group_rows: 3000, quiet_rows: 0, ..Options::new(Default::default()) };
    let mut lab = Lab::migrated_with(lake_nodes, SCHEMA, options).await;
    lab.commit().await;
    for (_, lake) in &lab.nodes {
        lake.finalize(ClusterVersion(4)).await.unwrap();
    }
    for (round, (op, every)) in
        [(Op::Insert, 1), (Op::Update, 3), (Op::Update, 50), (Op::Delete, 70)]
            .into_iter()
            .enumerate()
    {
        for db in 0..400 {
            let mut changes = Vec::new();
            for id in (0..if db == 77 { 60_000 } else { db as i64 * 3 }).step_by(every) {
                let state =
                    STATES.get((id as usize + round) % 4).map_or(Value::Null, |it| (*it).into());
                let cost = Value::Real([0.0, -0.0, 2.5][id as usize % 3]);
                encode(&mut changes, 1, op, &[id.into(), state, cost]);
                if !(100..300).contains(&db) {
                    encode(&mut changes, 2, op, &[id.into(), (id * 2 + round as i64).into()]);
                }
            }
            lab.log(db, Event::Write, changes);
        }
        lab.commit().await;
        if round == 0 {
            lab.nodes[0].1.compact().await.unwrap();
        }
    }
    lab
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tally_counts_what_a_sum_of_ones_does() {
    let lab = fleet(2).await;
    let [spread, _worker] = [0, 1].map(|node| lab.analyst(node, 3, PLENTY, true));
    for query in [
        "SELECT TOTAL FROM jobs",
        "SELECT TOTAL FROM jobs WHERE state = 'none'",
        "SELECT state, TOTAL FROM jobs GROUP BY 1",
        "SELECT cost::text, length(state), TOTAL, TOTAL + 1 FROM jobs GROUP BY 1, 2",
        "SELECT _db, TOTAL FROM jobs WHERE state <> 'new' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
        "SELECT id % 7, TOTAL FROM jobs GROUP BY 1",
        "SELECT _op, state, TOTAL FROM history.jobs GROUP BY 1, 2",
    ] {
        let [tally, plain] =
            ["count(*)", "coalesce(sum(1), 0)"].map(|it| query.replace("TOTAL", it));
        let plan = spread.rows(&format!("EXPLAIN {tally}")).await.to_string();
        assert!(plan.contains("PartialReduce"), "{plan}");
        let expected = spread.rows(&plain).await;
        for _ in 0..2 {
            assert_eq!(spread.rows(&tally).await, expected, "{query}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_in_steps_equals_one_across_databases_and_needs_little_memory() {
    let lab = fleet(1).await;
    let (roomy, cramped) = (lab.analyst(0, 3, PLENTY, false), lab.analyst(0, 3, 24 << 20, false));
    let totals = "count(*), count(j.state), sum(j.id), sum(v.id), count(DISTINCT v._db)";
    for kind in ["INNER", "LEFT", "RIGHT", "FULL"] {
        let query =
            format!("SELECT {totals} FROM jobs j {kind} JOIN visits v ON SAME AND v.job = j.id");
        let [in_steps, across] =
            ["j._db = v._db", "j._db || '' = v._db || ''"].map(|same| query.replace("SAME", same));
        let expected = roomy.rows(&across).await;
        assert_ne!(expected[0][0], json!(0));
        let together = futures::future::join_all([(); 4].map(|()| cramped.rows(&in_steps))).await;
        assert_eq!(together, [(); 4].map(|()| expected.clone()), "{kind}");
    }
}
