//! What the tests share.

use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};
use tidewater_dev::{Client, Cluster};
use tidewater_model::Timestamp;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");

/// The first three regions of a `dev` cluster. Its nodes are `us-east-1`, `lake-1`, `store`…
pub const REGIONS: [&str; 3] = ["us-east", "eu-west", "ap-south"];

/// A cluster with this many regions, and no latency between them.
pub fn cluster(regions: u32) -> Cluster {
    cluster_with(&["--regions", &regions.to_string(), "--latency", "0"])
}

pub fn cluster_with(options: &[&str]) -> Cluster {
    Cluster::start(PROGRAM, options).unwrap()
}

/// Runs a command of the binary against a cluster.
pub fn tidewater(cluster: &Cluster, arguments: &[&str]) -> Output {
    let manifest = cluster.manifest();
    let mut command = Command::new(PROGRAM);
    command.env("TIDEWATER_URL", manifest.url).envs(manifest.token.map(|t| ("TIDEWATER_TOKEN", t)));
    command.args(arguments).output().unwrap()
}

/// The output of a command that must succeed.
pub fn printed(cluster: &Cluster, arguments: &[&str]) -> String {
    let output = tidewater(cluster, arguments);
    assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub fn printed_json(cluster: &Cluster, arguments: &[&str]) -> Value {
    serde_json::from_str(&printed(cluster, &[arguments, &["--json"]].concat())).unwrap()
}

/// The message of a command that must fail.
pub fn complaint(cluster: &Cluster, arguments: &[&str]) -> String {
    let output = tidewater(cluster, arguments);
    assert!(!output.status.success(), "{arguments:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// Waits up to a minute for `check` to give something.
pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(value) = check() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// A time after every write that has been acknowledged, and before every later one.
pub fn now() -> String {
    std::thread::sleep(Duration::from_millis(2));
    let now = Timestamp::now();
    std::thread::sleep(Duration::from_millis(2));
    now.to_string()
}

/// A database's rows at a time or snapshot, once history is complete up to it.
pub fn rows_at(client: &Client, db: &str, moment: &str, sql: &str) -> Value {
    client.patiently(|client| client.sql(&format!("{db}/at/{moment}"), sql)).unwrap()
}

/// A query across databases that sees every write acknowledged so far.
pub fn query_now(client: &Client, app: &str, sql: &str) -> Value {
    let at = json!(now());
    client.patiently(|client| client.query(app, sql, at.clone())).unwrap()["rows"].take()
}

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// A file of the outside test data beside the checkout.
pub fn shared(path: &str) -> PathBuf {
    let path = repository().join("../shared").join(path);
    assert!(path.exists(), "{} is missing", path.display());
    path
}

/// A counter, over all lake nodes.
pub fn counted(cluster: &Cluster, name: &str) -> u64 {
    let of_node = |node: tidewater_dev::Node| {
        let metrics = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let text = metrics.get(format!("{}/metrics", node.url)).send().unwrap().text().unwrap();
        let counts = text.lines().filter(|it| it.starts_with(name));
        counts.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum::<u64>()
    };
    cluster
        .nodes()
        .into_iter()
        .filter(|node| node.role == tidewater_model::config::Role::Lake)
        .map(of_node)
        .sum()
}
