//! `tidewater bench --paths`, which checks every answer, and so tests each path over TLS too.

use crate::support::PROGRAM;
use serde_json::Value;
use std::process::Command;

#[test]
fn each_way_of_sending_a_request_is_timed() {
    let paths = "transaction-2,connect,create-1,cold-write-100";
    let mut bench = Command::new(PROGRAM);
    let output = bench.args(["bench", "--json", "--trial", "--paths", paths]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value =
        str::from_utf8(&output.stdout).unwrap().lines().last().unwrap().parse().unwrap();
    let figures = report["paths"].as_array().unwrap();
    let ways: Vec<_> = figures.iter().map(|it| it["way"].as_str().unwrap()).collect();
    assert_eq!(ways, ["http", "ws", "https", "wss", "https", "https", "https"]);
    assert!(figures.iter().all(|it| it["p50_ms"].as_f64().unwrap() > 0.0), "{report}");
}
