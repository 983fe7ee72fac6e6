//! The command line, as a user types it.

use crate::support::*;
use serde_json::json;
use std::io::Write;
use std::process::{Command, Stdio};

#[test]
fn the_commands_take_an_app_from_its_first_version_to_an_evacuation() {
    let cluster = cluster(2);
    let folder = cluster.dir().join("migrations");
    std::fs::create_dir(&folder).unwrap();
    let write = |file: &str, sql: &str| std::fs::write(folder.join(file), sql).unwrap();
    let publish = ["schema", "publish", "field", folder.to_str().unwrap()];
    write("0000_jobs.sql", "\u{feff}CREATE TABLE jobs (\r\n title TEXT);\r\n");
    assert_eq!(printed_json(&cluster, &publish)["published"], json!([1]));
    assert_eq!(printed_json(&cluster, &publish)["published"], json!([]));

    printed(&cluster, &["db", "create", "acme", "--region", "us-east", "--app", "field"]);
    let insert = "INSERT INTO jobs VALUES ('a;b'); SELECT * FROM jobs";
    assert!(printed(&cluster, &["sql", "acme", insert]).ends_with("a;b\n"));
    let before = now();
    write("0001_done.sql", "-- Progress\nALTER TABLE job ADD done INTEGER;");
    assert!(complaint(&cluster, &publish).contains("0001_done.sql: line 2"));
    write("0001_done.sql", "ALTER TABLE jobs ADD done INTEGER;");
    assert_eq!(printed_json(&cluster, &[&publish[..], &["--lock"]].concat())["locked"], true);
    printed(&cluster, &["sql", "acme", "UPDATE jobs SET done = 1"]);
    assert!(complaint(&cluster, &["sql", "acme", "DROP TABLE jobs"]).contains("SCHEMA_LOCKED"));
    assert!(
        complaint(&cluster, &["sql", "acme", "BEGIN; DELETE FROM jobs"]).contains("rolled back")
    );
    assert_eq!(
        printed_json(&cluster, &["schema", "status", "field"])["versions"][1]["databases"],
        1
    );
    assert!(printed(&cluster, &["schema", "status", "field"]).contains("version 2, is locked"));

    let all = "SELECT * FROM jobs";
    assert_eq!(
        printed_json(&cluster, &["sql", "acme", all, "--at", &before])["rows"],
        json!([["a;b"]])
    );
    let across = ["query", "field", "SELECT _db, done FROM jobs", "--at", "now"];
    assert_eq!(printed_json(&cluster, &across)["rows"], json!([["acme", 1]]));
    assert!(complaint(&cluster, &["sql", "acme", all, "--at", "soonish"]).contains("not a moment"));
    assert!(complaint(&cluster, &["sql", "acme", all, "--at", "2999-01-01"]).contains("future"));
    assert!(complaint(&cluster, &["query", "field", "SELECT * FROM job"]).contains("has [jobs]"));
    let of_database = format!("{}/db/acme/", cluster.manifest().url);
    assert!(complaint(&cluster, &["status", "--url", &of_database]).contains("not a node's URL"));

    assert!(printed(&cluster, &["sql", "acme", "SELECT 1e999, -1e999"]).ends_with("inf    -inf\n"));
    let commented = "/*\nDELETE FROM jobs;\nDELETE FROM jobs;\n.quit\n*/\nSELECT title FROM jobs";
    assert_eq!(printed_json(&cluster, &["sql", "acme", commented])["rows"], json!([["a;b"]]));

    let mut shell = Command::new(PROGRAM);
    shell.args(["--url", &cluster.manifest().url, "sql", "acme"]);
    let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let script = format!(".tables\n.at {before}\n.schema jobs\n.at\nSELECT done\n  FROM jobs;\n");
    shell.stdin.take().unwrap().write_all(script.as_bytes()).unwrap();
    let shown = String::from_utf8(shell.wait_with_output().unwrap().stdout).unwrap();
    assert!(shown.starts_with("jobs\nCREATE TABLE") && shown.ends_with(" 1\n"), "{shown}");
    assert_eq!(shown.matches("done").count(), 1, "the past has no such column: {shown}");

    assert_eq!(printed_json(&cluster, &["db", "move", "acme", "eu-west"])["epoch"], 2);
    assert!(printed(&cluster, &["region", "evacuate", "eu-west"]).starts_with("Moved 1 database."));
    printed(&cluster, &["region", "reopen", "eu-west"]);
    assert!(printed(&cluster, &["db", "show", "acme"]).contains("us-east"));
    assert!(printed(&cluster, &["db", "list"]).ends_with("acme  field  us-east\n"));
    printed(&cluster, &["db", "delete", "acme"]);
    assert_eq!(printed_json(&cluster, &["db", "list"]), json!({"databases": []}));

    assert!(printed(&cluster, &["status", "--wait", "60"]).ends_with("All is well.\n"));
    cluster.kill("lake-2").unwrap();
    let status = tidewater(&cluster, &["status"]);
    assert_eq!(status.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&status.stdout).contains("Problem: lake-2 is not answering"));
}
