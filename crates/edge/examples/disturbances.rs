//! What clients feel while something happens to a real cluster.
//!
//! `cargo run --release -p tidewater-edge --example disturbances -- BINARY SCENARIO [NUMBER [RATE]]`
//!
//! | Scenario | Number | Measures |
//! | --- | --- | --- |
//! | `kill`, `cut` | Rounds | The longest waits for a write and for a read when their leader goes, and the waits of one whose follower went. With a rate, under that much of `tidewater bench` |
//! | `neighbours` | | A small write beside a runaway query, a huge write and an abandoned transaction |
//! | `move` | Megabytes | The pause of a large database that moves while taking 500 writes a second |

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tidewater_dev::{Client, Cluster};

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)";
const NAMES: [&str; 9] = ["db", "a", "b", "c", "d", "e", "f", "g", "h"];
const HOME: &str = "us-east";
const UPDATE: &str = "UPDATE t SET body = hex(randomblob(length(body) / 2)) WHERE id = ?";
const SELECT: &str = "SELECT body FROM t WHERE id = ?";

fn insert(rows: u64, bytes: u32) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows}) \
         INSERT INTO t (body) SELECT hex(randomblob({bytes} / 2)) FROM n"
    )
}

fn start(program: &str, options: &[&str], databases: &[&str]) -> Result<(Cluster, Client)> {
    let cluster = Cluster::start(program, options)?;
    let client = cluster.client();
    client.persistently(|client| client.publish("app", 1, SCHEMA))?;
    for db in databases {
        client.persistently(|client| client.create(db, HOME, Some("app")))?;
        client.sql(db, &insert(100, 250))?;
    }
    Ok((cluster, client))
}

/// A statement on random rows among the first `rows`, from `threads` clients at `rate` a second in all.
struct Traffic<'a> {
    client: &'a Client,
    db: &'a str,
    sql: &'a str,
    rows: u64,
    rate: u32,
    threads: u32,
}

/// How long each request waited, retries included, in order.
struct Waits(Vec<Duration>);

impl Traffic<'_> {
    fn during(&self, event: impl FnOnce() -> Result<()>) -> Result<Waits> {
        let done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let senders: Vec<_> =
                (0..self.threads).map(|_| scope.spawn(|| self.send(&done))).collect();
            std::thread::sleep(Duration::from_millis(500));
            let happened = event();
            done.store(true, Relaxed);
            let mut waits: Vec<_> = senders.into_iter().flat_map(|it| it.join().unwrap()).collect();
            waits.sort();
            happened.map(|()| Waits(waits))
        })
    }

    fn send(&self, done: &AtomicBool) -> Vec<Duration> {
        let (gap, mut waits) = (Duration::from_secs(1) * self.threads / self.rate, Vec::new());
        std::thread::sleep(gap.mul_f64(rand::random()));
        while !done.load(Relaxed) {
            let (began, id) = (Instant::now(), json!(rand::random_range(1..=self.rows)));
            let args = std::slice::from_ref(&id);
            self.client.persistently(|client| client.execute(self.db, self.sql, args)).unwrap();
            waits.push(began.elapsed());
            std::thread::sleep(gap.saturating_sub(began.elapsed()));
        }
        waits
    }
}

impl std::fmt::Display for Waits {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let at = |share: usize| self.0[(self.0.len() - 1) * share / 100];
        let count = self.0.len();
        write!(
            f,
            "{count} waits: median {:.1?}, p99 {:.1?}, longest {:.1?}",
            at(50),
            at(99),
            at(100)
        )
    }
}

fn pause(seconds: u64) -> Result<()> {
    std::thread::sleep(Duration::from_secs(seconds));
    Ok(())
}

/// Starts the benchmark's traffic, and returns once it has warmed up.
fn start_load(program: &str, cluster: &Cluster, rate: u64, seconds: u64) -> Result<Child> {
    let mut bench = Command::new(program);
    bench.args(["bench", "--databases", "33000", "--url", &cluster.manifest().url]);
    bench.args(["--rate", &rate.to_string(), "--seconds", &seconds.to_string()]);
    let mut bench = bench.stderr(Stdio::piped()).spawn()?;
    let mut lines =
        BufReader::new(bench.stderr.take().context("piped")?).lines().map_while(Result::ok);
    lines.find(|line| line.contains("loaded in")).context("the benchmark ended")?;
    std::thread::spawn(|| lines.for_each(|line| eprintln!("{line}")));
    pause(20).map(|()| bench)
}

fn failover(program: &str, kill: bool, rounds: u64, rate: u64) -> Result<()> {
    let (cluster, client) = start(program, &["--regions", "1", "--latency", "0"], &NAMES)?;
    let load = (rate > 0).then(|| start_load(program, &cluster, rate, 10 * rounds)).transpose()?;
    let (mut longest, mut longest_reads, mut bystanders) = (Vec::new(), Vec::new(), Vec::new());
    for db in NAMES.iter().cycle().take(rounds as usize) {
        let leader = cluster.leader_of(db)?;
        let elsewhere = |db: &&str| cluster.leader_of(db).is_ok_and(|it| it.name != leader.name);
        let bystander = NAMES.into_iter().find(elsewhere).context("one node leads them all")?;
        let edges = cluster.nodes().into_iter().filter(|node| node.region == HOME);
        let others: Vec<_> = edges.filter(|node| node.name != leader.name).collect();
        let client = client.at(&others[0].url);
        let traffic =
            |db, sql| Traffic { client: &client, db, sql, rows: 100, rate: 200, threads: 8 };
        let fault = || {
            let others: Vec<_> = others.iter().map(|node| &*node.name).collect();
            if kill {
                cluster.kill(&leader.name)
            } else {
                cluster.cut_from(&leader.name, &others)
            }?;
            pause(2)
        };
        let waits = traffic(db, UPDATE).during(|| {
            let reads = traffic(db, SELECT).during(|| {
                bystanders.extend(traffic(bystander, UPDATE).during(fault)?.0);
                Ok(())
            })?;
            longest_reads.extend(reads.0.last());
            Ok(())
        })?;
        longest.extend(waits.0.last());
        if kill { cluster.start_node(&leader.name) } else { cluster.heal() }?;
        pause(6)?;
    }
    longest.sort();
    longest_reads.sort();
    bystanders.sort();
    println!("each round's longest write, {}", Waits(longest));
    println!("each round's longest read, {}", Waits(longest_reads));
    println!("a database that only lost a follower, {}", Waits(bystanders));
    if let Some(mut bench) = load {
        ensure!(bench.wait()?.success(), "the benchmark failed");
    }
    Ok(())
}

fn neighbours(program: &str) -> Result<()> {
    let (cluster, client) = start(program, &["--regions", "1", "--latency", "0"], &NAMES)?;
    let leader = cluster.leader_of("db")?.name;
    let beside = |db: &&str| cluster.leader_of(db).is_ok_and(|node| node.name == leader);
    let noisy = NAMES[1..].iter().copied().find(beside).context("no database shares its leader")?;
    let traffic =
        Traffic { client: &client, db: "db", sql: UPDATE, rows: 100, rate: 1000, threads: 16 };
    println!("alone: {}", traffic.during(|| pause(10))?);

    let count = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1e8) \
                 SELECT count(*) FROM n";
    println!("a runaway query: {}", traffic.during(|| Ok(client.sql(noisy, count).map(drop)?))?);

    let million = || {
        client.sql(noisy, &insert(1_000_000, 50))?;
        pause(5)
    };
    println!("a million rows: {}", traffic.during(million)?);

    let abandon = || {
        let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
        let requests = [execute("BEGIN"), execute("DELETE FROM t WHERE id = 1")];
        client.post(&format!("/db/{noisy}/v2/pipeline"), json!({"requests": requests}))?;
        pause(7)
    };
    println!("an abandoned transaction: {}", traffic.during(abandon)?);
    Ok(())
}

fn large_move(program: &str, megabytes: u64) -> Result<()> {
    let (_cluster, client) = start(program, &["--regions", "2"], &["db"])?;
    for _ in 0..megabytes.div_ceil(16) {
        client.patiently(|client| client.sql("db", &insert(16_000, 900)))?;
    }
    pause(10)?;
    let (rows, began) = (megabytes * 1000, Instant::now());
    let traffic = Traffic { client: &client, db: "db", sql: UPDATE, rows, rate: 500, threads: 32 };
    let waits = traffic.during(|| {
        client.persistently(|client| client.move_to("db", "eu-west"))?;
        println!("moved in {:.1?}", began.elapsed());
        pause(1)
    })?;
    println!("{waits}");
    println!("integrity: {}", client.sql("db", "PRAGMA quick_check")?);
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let number = |at: usize, default| arguments.get(at).map_or(Ok(default), |text| text.parse());
    match arguments.get(2).map(String::as_str) {
        Some(how @ ("kill" | "cut")) => {
            failover(&arguments[1], how == "kill", number(3, 20)?, number(4, 0)?)
        }
        Some("neighbours") => neighbours(&arguments[1]),
        Some("move") => large_move(&arguments[1], number(3, 2048)?),
        _ => bail!("give the tidewater binary, and one of kill, cut, neighbours and move"),
    }
}
