//! The whole path, through the commands that a newcomer runs first.

use crate::support::*;
use serde_json::{Value, json};
use std::process::{Command, Stdio};

#[test]
fn the_demo_gets_every_answer_right() {
    let scratch = tempfile::tempdir().unwrap();
    let demo = Command::new(PROGRAM).arg("demo").env("TMPDIR", scratch.path()).output().unwrap();
    let said = String::from_utf8_lossy(&demo.stdout);
    assert!(demo.status.success(), "{said}{}", String::from_utf8_lossy(&demo.stderr));
    assert!(said.contains("Every answer was right"));
}

/// Starts the benchmark at a gentle rate, and returns the way to wait for its report.
fn bench(arguments: &[&str]) -> impl FnOnce() -> Value + use<> {
    let mut bench = Command::new(PROGRAM);
    bench.args(["bench", "--json", "--databases", "60", "--rate", "60", "--threads", "1"]);
    let running = bench.args(arguments).stdout(Stdio::piped()).spawn().unwrap();
    move || {
        let output = String::from_utf8(running.wait_with_output().unwrap().stdout).unwrap();
        serde_json::from_str(output.lines().last().expect("a report")).unwrap()
    }
}

#[test]
fn the_benchmark_reports_its_figures_with_nothing_wrong() {
    let report = bench(&["--seconds", "3", "--traffic", "plain"])();
    assert_eq!((&report["wrong"], &report["unknown"]), (&json!(0), &json!(0)), "{report}");
    for figure in ["writes_per_second", "writes_per_core_second", "ack_p99_ms", "lag_max_seconds"] {
        assert!(report[figure].as_f64().unwrap() > 0.0, "{report}");
    }
    assert!(report["lag_max_seconds"].as_f64().unwrap() < 30.0, "{report}");
}

#[test]
fn the_real_app_gets_right_answers_through_two_releases_as_postgres_does() {
    let peer = ["--against", "postgres", "--peer-connections", "8"];
    let report = bench(&[&["--seconds", "12", "--rows", "100"], &peer[..]].concat())();
    assert_eq!((&report["wrong"], &report["postgres_wrong"]), (&json!(0), &json!(0)), "{report}");
    for run in [&report, &report["postgres"]] {
        assert_eq!((&run["unknown"], &run["refused"]), (&json!(0), &json!(0)), "{report}");
        assert_eq!(run["releases_ms"].as_array().unwrap().len(), 2, "{report}");
    }
    assert!(report["past_reads"].as_u64().unwrap() > 0, "{report}");
}

#[test]
fn the_benchmark_compares_two_kinds_of_client_in_turns() {
    let variants = ["--variant", "this", "--variant", "this,stock"];
    let options = ["--seconds", "2", "--rows", "20", "--no-lake-audit"];
    let report = bench(&[&options[..], &variants[..]].concat())();
    assert_eq!(report["wrong"], 0, "{report}");
    let stock = &report["variants"][1];
    assert!(stock["reads_per_second"].as_f64().unwrap() > 0.0, "{report}");
    assert!(stock["costs"]["edge-1"].as_object().is_some_and(|it| !it.is_empty()), "{report}");
    assert!(stock["against_the_first"]["standard_error"].as_f64().unwrap() > 0.0, "{report}");
}

#[test]
fn the_real_app_gets_right_answers_through_the_real_package_from_memory() {
    crate::clients::install("js");
    let program = repository().join("tests/clients/js/app-server.js");
    let package = ["--package", program.to_str().unwrap(), "--in-memory"];
    let report = bench(&[&["--seconds", "3", "--rows", "20"], &package[..]].concat())();
    for count in ["wrong", "unknown", "refused"] {
        assert_eq!(report[count], 0, "{report}");
    }
    assert!(report["writes_per_second"].as_f64().unwrap() > 0.0, "{report}");
}

#[test]
fn the_benchmarks_orm_traffic_gets_right_answers() {
    let report = bench(&["--seconds", "3", "--regions", "1", "--traffic", "orm"])();
    for count in ["wrong", "unknown", "refused"] {
        assert_eq!(report[count], 0, "{report}");
    }
    assert!(report["read_p50_ms"].as_f64().unwrap() > 0.0, "{report}");
}

#[test]
fn the_benchmark_kills_an_edge_and_finds_nothing_wrong() {
    let report = bench(&["--seconds", "12", "--regions", "1", "--scenario", "kill"])();
    assert_eq!(report["wrong"], 0, "{report}");
    assert!(report["scenario"]["longest_pause_of_writes_ms"].as_f64().unwrap() > 0.0, "{report}");
    let led = report["scenario"]["homes_led"].as_object().unwrap();
    assert_eq!(led["us-east-2"], 0);
    assert_eq!(led.values().filter_map(Value::as_u64).sum::<u64>(), 60, "{report}");
}

#[test]
fn the_real_apps_servers_fail_no_request_when_an_edge_is_killed_and_returns() {
    let scenario = ["--traffic", "app", "--scenario", "return"];
    let report = bench(&[&["--seconds", "8", "--rows", "20"], &scenario[..]].concat())();
    assert_eq!(
        (&report["wrong"], &report["scenario"]["failed"]),
        (&json!(0), &json!(0)),
        "{report}"
    );
    assert!(report["scenario"]["member_after_ms"].as_f64().unwrap() > 0.0, "{report}");
}

#[test]
fn the_benchmark_floods_one_workspace_and_then_all_and_finds_nothing_wrong() {
    for (scenario, served) in
        [("hot-workspace", "hot_served_per_second"), ("overload", "served_per_second")]
    {
        let report = bench(&["--seconds", "2", "--regions", "1", "--scenario", scenario])();
        assert_eq!(report["wrong"], 0, "{report}");
        assert!(report["scenario"][served].as_f64().unwrap() > 0.0, "{report}");
    }
}

/// The benchmark audits every row at its home, and every change in the lake.
#[test]
fn p1_p2_killing_a_leader_under_load_loses_no_write_and_doubles_none() {
    let cluster = cluster(1);
    let client = cluster.client_of("lake-1").unwrap();
    let report = bench(&["--seconds", "12", "--seed", "1", "--url", &client.url]);
    let updates = || {
        let sql = "SELECT count(*) FROM history.jobs WHERE _op = 'update'";
        client.query("bench", sql, Value::Null).ok()?["rows"][0][0].as_u64()
    };
    let before = eventually("the load has begun", || updates().filter(|count| *count > 0));

    let leader = cluster.leader_of("w00000001-0").unwrap().name;
    cluster.kill(&leader).unwrap();
    assert_ne!(cluster.leader_of("w00000001-0").unwrap().name, leader);
    cluster.start_node(&leader).unwrap();

    let report = report();
    assert_eq!(report["wrong"], 0, "{report}");
    assert!(updates().unwrap() > before + 50, "{report}");
}

#[test]
fn the_readme_s_walk_through_reads_the_past() {
    let readme = std::fs::read_to_string(repository().join("README.md")).unwrap();
    let script = readme.split("```").find(|block| block.contains("mkdir migrations")).unwrap();
    let (cluster, scratch) = (cluster(2), tempfile::tempdir().unwrap());
    let programs = std::path::Path::new(PROGRAM).parent().unwrap().display();
    let mut shell = Command::new("bash");
    shell.args(["-ec", script.strip_prefix("sh").unwrap()]).current_dir(scratch.path());
    shell.env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()));
    let output = shell.env("TIDEWATER_URL", cluster.manifest().url).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{said}{}", String::from_utf8_lossy(&output.stderr));
    let has = |words: [&str; 2]| said.lines().any(|line| words.iter().all(|w| line.contains(w)));
    assert!(has(["Service boiler", "booked"]) && has(["booked", "done"]), "{said}");
    assert!(has(["insert", "booked"]) && has(["update", "done"]), "{said}");
}
