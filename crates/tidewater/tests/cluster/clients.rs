//! Unmodified clients and ORMs, from `tests/clients`, against a cluster that checks tokens.

use crate::support::{PROGRAM, cluster_with, eventually, repository};
use std::process::{Child, Command, Stdio};
use tidewater_model::config::Role;
use tidewater_net::loopback::Ports;

const LIBSQL: &[&str] = &["node", "--test", "js/libsql.test.js"];
const PYTEST: &[&str] = &[".venv/bin/pytest", "-q", "-p", "no:cacheprovider"];

fn succeed(command: &mut Command) {
    let output = command.current_dir(repository().join("tests/clients")).output().unwrap();
    let [out, errors] = [&output.stdout, &output.stderr].map(|b| String::from_utf8_lossy(b));
    assert!(output.status.success(), "{out}\n{errors}");
}

/// Installs a language's pinned packages.
pub fn install(language: &str) {
    succeed(Command::new("bash").args(["install", language]));
}

/// Installs a language's packages, and returns the command that runs its tests.
pub fn tests(language: &str, command: &[&str]) -> Command {
    install(language);
    let mut tests = Command::new("env");
    tests.args(command);
    tests
}

fn run(language: &str, command: &[&str]) {
    let mut tests = tests(language, command);
    let cluster = cluster_with(&["--regions", "2", "--latency", "0", "--auth"]);
    let manifest = cluster.manifest();
    tests.env("TIDEWATER_DIR", cluster.dir()).env("TIDEWATER", PROGRAM);
    succeed(
        tests.env("TIDEWATER_URL", manifest.url).env("TIDEWATER_TOKEN", manifest.token.unwrap()),
    );
}

/// Runs a script on a database through `@libsql/client`.
pub fn libsql_script(cluster: &tidewater_dev::Cluster, db: &str, sql: &str) {
    let file = cluster.dir().join("script.sql");
    std::fs::write(&file, sql).unwrap();
    let url = format!("{}/db/{db}/", cluster.manifest().url);
    succeed(tests("js", &["node", "js/run-script.js", &url]).arg(file));
}

/// A node that ends when its standard input is closed, which waiting does.
struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

#[test]
fn libsql_client_writes_reads_and_reads_the_past() {
    run("js", LIBSQL);
}

#[test]
fn the_serverless_driver_drizzle_and_prisma_work() {
    run(
        "js",
        &["node", "--test", "js/serverless.test.js", "js/drizzle.test.js", "js/prisma.test.js"],
    );
}

#[test]
fn a_transaction_that_fails_commits_nothing_through_any_client() {
    run("js", &["node", "--test", "js/transactions.test.js", "js/faults.test.js"]);
}

#[test]
fn http2_has_the_limits_and_the_routes_of_http1() {
    run("js", &["node", "--test", "js/http2.test.js"]);
}

#[test]
fn the_package_finds_leaders_and_sends_again_only_what_is_safe() {
    run(
        "js",
        &["node", "--test", "js/package.test.js", "js/keepers.test.js", "js/standing.test.js"],
    );
}

#[test]
fn the_packages_client_answers_as_libsqls_does() {
    run("js", &["node", "--test", "js/package-client.test.js"]);
}

#[test]
fn the_package_fails_no_request_and_doubles_no_write_as_edges_fail() {
    run("js", &["node", "--test", "js/package-faults.test.js"]);
}

#[test]
fn python_libsql_and_sqlalchemy_work() {
    run("python", &[PYTEST, &["python/test_clients.py"]].concat());
}

#[test]
fn the_python_package_works() {
    run("python", &[PYTEST, &["python/test_package.py", "python/test_session.py"]].concat());
}

#[test]
fn the_python_package_passes_sqlalchemys_suite_for_dialects() {
    run("python", &["bash", "dialect/run"]);
}

#[test]
fn the_python_package_repeats_what_the_table_says() {
    succeed(&mut tests("python", &[PYTEST, &["python/test_repeats.py"]].concat()));
}

#[test]
fn the_packages_for_javascript_repeat_what_the_table_says() {
    succeed(&mut tests("sync", &["node", "--test", "js/repeats.test.js"]));
}

#[test]
fn libsql_client_works_over_tls_on_a_cluster_that_init_wrote() {
    let mut tests = tests("js", &[LIBSQL, &["js/tls.test.js"]].concat());
    let folder = tempfile::tempdir().unwrap();
    let (folder, mut ports) = (folder.path(), Ports::for_folder(folder.path()));
    let hosts = ["127.0.0.1"; 3].join(",");
    let mut init = Command::new(PROGRAM);
    init.arg("init").arg(folder).arg("--data").arg(folder);
    init.args(["--edge", &format!("east={hosts}"), "--edge", &format!("west={hosts}")]);
    init.args(["--lake", "127.0.0.1", "--store-node", "127.0.0.1"]);
    succeed(init.args(["--port", &ports.take().unwrap().to_string()]));

    let file = folder.join("cluster.toml");
    let config = tidewater_net::read_config(&file).unwrap();
    let start = |name: &str| {
        let mut node = Command::new(PROGRAM);
        node.args(["node", tidewater_dev::END_WITH_PARENT, "--name", name, "--config"]).arg(&file);
        Node(node.env("TIDEWATER_LOG", "error").stdin(Stdio::piped()).spawn().unwrap())
    };
    let _nodes: Vec<_> = config.nodes.iter().map(|node| start(&node.name)).collect();

    let authority = config.keys.join("ca.pem");
    let trusted = reqwest::Certificate::from_pem(&std::fs::read(&authority).unwrap()).unwrap();
    let http = reqwest::blocking::Client::builder().no_proxy().add_root_certificate(trusted);
    let http = http.build().unwrap();
    for node in config.nodes.iter().filter(|node| node.role != Role::Store) {
        let ask = || http.get(format!("{}/ready", config.url(node))).send()?.error_for_status();
        eventually("the node is ready", || ask().ok());
    }
    for node in &config.nodes {
        for port in [node.port].into_iter().chain(node.postgres_port) {
            let elsewhere = std::net::TcpStream::connect(("127.0.0.2", port));
            assert!(elsewhere.is_err(), "{} listens beyond its loopback address", node.name);
        }
    }
    let token = std::fs::read_to_string(folder.join("admin.token")).unwrap();
    tests.env("TIDEWATER_URL", config.url(&config.nodes[0])).env("TIDEWATER_TOKEN", &token);
    succeed(tests.env("NODE_EXTRA_CA_CERTS", &authority));

    let lake = config.with_role(Role::Lake).next().unwrap();
    let publish = http.put(format!("{}/v1/apps/tls/versions/1", config.url(lake)));
    publish.bearer_auth(token.trim()).json(&serde_json::json!({"sql": ""})).send().unwrap();
    crate::analysts::check_postgres_tls(lake.postgres_port.unwrap(), "tls", &token, &authority);
}

#[test]
fn the_manual_s_live_board_works_in_a_browser() {
    run("js", &["node", "--test", "js/live.test.js"]);
}

#[test]
fn libsql_s_replicas_end_equal_to_the_home() {
    succeed(Command::new("bash").args(["install", "python"]));
    run("js", &["node", "--test", "js/sync.test.js"]);
}

/// Runs a file of `js/offline`, which tests `@tidewater/sync` as installed from its archive.
fn run_offline(name: &str) {
    run("sync", &["node", "--test", &format!("js/offline/{name}.test.js")]);
}

#[test]
fn offline_writes_end_right_or_refused_or_rejected() {
    run_offline("scenarios");
}

#[test]
fn offline_writes_end_the_same_on_node_sqlite() {
    install("sync");
    // The install script puts a newer Node there if it finds micromamba.
    let newer = repository().join("tests/clients/node_modules/.node/bin/node");
    let node = if newer.exists() { newer.to_str().unwrap() } else { "node" };
    let loads = Command::new(node)
        .args(["--eval", "require('node:sqlite').StatementSync.prototype.columns.name"])
        .output();
    if !loads.unwrap().status.success() {
        eprintln!("SKIPPED: node:sqlite needs Node 22.16 or later, or micromamba to install that");
        return;
    }
    run("sync", &["TIDEWATER_DRIVER=node:sqlite", node, "--test", "js/offline/scenarios.test.js"]);
}

#[test]
fn offline_files_outlast_backups_kills_and_updates() {
    run_offline("files");
}

#[test]
fn a_users_token_syncs_only_that_users_rows() {
    run_offline("own-rows");
}

#[test]
fn offline_transactions_are_applied_once_or_kept_in_seeded_runs() {
    run_offline("seeded");
}

#[test]
fn offline_files_answer_as_the_home_does() {
    run_offline("answers");
}

#[test]
fn offline_files_of_several_versions_and_users_follow_random_releases() {
    run_offline("releases");
}

#[test]
fn offline_files_adopt_those_of_turso() {
    run_offline("adopt");
}

#[test]
fn offline_examples_of_the_manual_run_in_node_and_chromium() {
    run_offline("manual");
}

#[test]
fn the_console_works_in_a_browser() {
    let files = ["js/console.test.js", "js/console-past.test.js", "js/console-restore.test.js"];
    run("js", &[&["node", "--test", "js/console-values.test.js"], &files[..]].concat());
}

#[test]
fn no_page_of_the_console_misleads() {
    run("js", &["node", "--test", "js/console-wording.test.js"]);
}

#[test]
fn the_console_says_what_a_restore_takes_and_what_a_page_leaves_out() {
    run("js", &["node", "--test", "js/console-honesty.test.js"]);
}

#[test]
fn the_console_says_what_is_wrong_when_things_fail() {
    run("js", &["node", "--test", "js/console-failures.test.js"]);
}
