//! How fast a lost region's databases come back from the lake.
//!
//! `cargo run --release --example lost_region target/release/tidewater DATABASES`. Each has three
//! tables and 30 rows, and each is read back from its new home.

use serde_json::json;
use std::thread::scope;
use std::time::Instant;
use tidewater_dev::Cluster;

const LOST: &str = "ap-south";
const THREADS: usize = 16;
const TABLES: [&str; 3] = ["jobs", "parts", "notes"];

fn for_each(names: &[String], work: impl Fn(&str) + Sync) {
    scope(|threads| {
        for share in names.chunks(names.len().div_ceil(THREADS)) {
            threads.spawn(|| share.iter().for_each(|name| work(name)));
        }
    });
}

fn main() -> anyhow::Result<()> {
    let [_, program, count] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("give the tidewater program and a number of databases")
    };
    let cluster = Cluster::start(program, &["--regions", "3"])?;
    let (client, near) = (cluster.client().with_timeout(None), cluster.client_of("ap-south-1")?);
    let make = |table| format!("CREATE TABLE {table}(id INTEGER PRIMARY KEY, owner, text);");
    client.publish("field", 1, &TABLES.map(make).concat())?;
    let names: Vec<_> = (0..count.parse()?).map(|n: u32| format!("db-{n}")).collect();
    for batch in names.chunks(5000) {
        let wanted = |name| json!({"name": name, "region": LOST, "app": "field"});
        client.create_all(&batch.iter().map(wanted).collect::<Vec<_>>())?;
    }
    for_each(&names, |db| {
        let fill = |table| {
            format!(
                "INSERT OR IGNORE INTO {table} SELECT key, '{db}', hex(randomblob(40))
                 FROM json_each('[0,1,2,3,4,5,6,7,8,9]');"
            )
        };
        near.persistently(|it| it.script(db, &TABLES.map(fill).concat())).expect("it is written");
    });
    let now = json!(tidewater_model::Timestamp::now().to_string());
    client.patiently(|it| it.query("field", "SELECT count(*) FROM jobs", now.clone()))?;

    let lost: Vec<_> = cluster.nodes().into_iter().filter(|node| node.region == LOST).collect();
    lost.iter().try_for_each(|node| cluster.kill(&node.name))?;
    for node in &lost {
        client.persistently(|it| {
            it.post(&format!("/v1/nodes/{}/declare-dead", node.name), json!({}))
        })?;
    }
    let began = Instant::now();
    let reply = client
        .post("/v1/lake/write-off", json!({"recover_to": ["us-east"], "switched_off": true}))?;
    let took = began.elapsed();
    assert_eq!(reply["recovered"].as_array().map(Vec::len), Some(names.len()));
    for_each(&names, |db| {
        let sql = format!(
            "SELECT count(*) FROM jobs JOIN parts USING (id, owner) JOIN notes USING (id, owner) WHERE owner = '{db}'"
        );
        assert_eq!(client.patiently(|it| it.sql(db, &sql)).expect("it is served"), json!([[10]]));
    });
    println!(
        "{} databases in {took:.1?}: {:.0} a minute",
        names.len(),
        60.0 * names.len() as f64 / took.as_secs_f64()
    );
    Ok(())
}
