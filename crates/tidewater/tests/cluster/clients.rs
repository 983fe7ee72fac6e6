//! Unmodified clients and ORMs, from `tests/clients`, against a cluster that checks tokens.

use crate::support::{cluster_with, repository};
use std::process::Command;

/// Installs a language's pinned packages, then runs a command in `tests/clients`.
fn run(language: &str, command: &[&str]) {
    let folder = repository().join("tests/clients");
    let succeed = |command: &mut Command| {
        let output = command.current_dir(&folder).output().unwrap();
        let [out, errors] = [&output.stdout, &output.stderr].map(|b| String::from_utf8_lossy(b));
        assert!(output.status.success(), "{out}\n{errors}");
    };
    succeed(Command::new(folder.join("install")).arg(language));
    let cluster = cluster_with(&["--regions", "2", "--latency", "0", "--auth"]);
    let manifest = cluster.manifest();
    let mut tests = Command::new("env");
    tests.env("TIDEWATER_URL", manifest.url).env("TIDEWATER_TOKEN", manifest.token.unwrap());
    succeed(tests.args(command));
}

#[test]
fn libsql_client_writes_reads_and_reads_the_past() {
    run("js", &["node", "--test", "js/libsql.test.js"]);
}

#[test]
fn the_serverless_driver_drizzle_and_prisma_work() {
    run(
        "js",
        &["node", "--test", "js/serverless.test.js", "js/drizzle.test.js", "js/prisma.test.js"],
    );
}

#[test]
fn python_libsql_and_sqlalchemy_work() {
    run("python", &[".venv/bin/pytest", "-q", "-p", "no:cacheprovider", "python"]);
}
