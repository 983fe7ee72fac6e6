//! `scripts/hosts.py`, with every host on loopback.

use crate::support::*;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{SystemTime, UNIX_EPOCH};
use tidewater_net::loopback::Ports;

const HOSTS: [(&str, &str); 3] = [
    ("127.0.0.1", "edge,store,generator"),
    ("127.0.0.2", "edge,lake,generator"),
    ("127.0.0.3", "edge,lake 4"),
];

struct Hosts<'a>(&'a Path);

impl Hosts<'_> {
    fn begin(&self, words: &str) -> Child {
        let mut script = Command::new(repository().join("scripts/hosts.py"));
        script.args(words.split(' ')).current_dir(self.0);
        script.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    fn begin_on_each(&self, words: &str) -> [Child; 3] {
        let places = |host| format!("--host {host} --logs logs/{host} --data data/{host}");
        HOSTS.map(|(host, _)| self.begin(&format!("{words} {}", places(host))))
    }

    fn on_each(&self, words: &str) -> [String; 3] {
        self.begin_on_each(words).map(finish)
    }
}

fn finish(step: Child) -> String {
    let Output { status, stdout, stderr } = step.wait_with_output().unwrap();
    let said = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert!(status.success(), "{said}");
    said
}

impl Drop for Hosts<'_> {
    fn drop(&mut self) {
        for mut step in self.begin_on_each("stop plan --kill") {
            step.wait().ok();
        }
    }
}

#[test]
fn the_whole_run_plays_every_event_and_its_audit_notices_writes_that_it_did_not_make() {
    let folder = tempfile::tempdir().unwrap();
    let (mut ports, hosts) = (Ports::for_folder(folder.path()), Hosts(folder.path()));
    let list = HOSTS.map(|(host, roles)| format!("{host} {roles}\n")).concat();
    std::fs::write(folder.path().join("hosts"), list).unwrap();
    let size = "--percent 0.02 --regions 3 --databases 12 --rows 20";
    let haste = "--latency 1-2 --quick-store --set stop_notice_seconds=0";
    let place = format!("--program {PROGRAM} --port {}", ports.take().unwrap());
    finish(hosts.begin(&format!("prepare plan hosts {place} {size} {haste}")));
    hosts.on_each("start plan");
    hosts.on_each("load plan");

    let at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 1;
    hosts.on_each(&format!("run plan --name whole --at {at} --seconds 8 --release-every 1"));
    // The run's own audit can't tell a late generator's few writes from none.
    hosts.on_each("audit plan --name whole");
    hosts.on_each("collect plan --to all");
    let report = finish(hosts.begin("report plan all"));
    for row in ["a staged backfill", "3 homes moved", "the same answer", " 0 wrong of 24"] {
        assert!(report.contains(row), "no {row:?} in {report}");
    }
    let table = finish(hosts.begin("table plan all --name whole"));
    for row in
        ["| Creating | ", "| The traffic | edges' | ", "| The lake's audit | ", "| A write | "]
    {
        assert!(table.contains(row), "no {row:?} in {table}");
    }
    let read = |host| std::fs::read_to_string(hosts.0.join(format!("logs/{host}/events.jsonl")));
    let events = HOSTS.map(|(host, _)| read(host).unwrap()).concat();
    let ended = |node| events.matches(&format!("\"name\": \"{node}-")).count();
    assert!(ended("r01") == 1 && ended("r02") == 3 && ended("lake") > 0, "{events}");

    hosts.on_each("offer plan --name rates --rate 30,60 --seconds 1");
    hosts.on_each("audit plan --name whole");
    hosts.on_each("collect plan --to all");
    let Output { status, stdout, .. } = hosts.begin("report plan all").wait_with_output().unwrap();
    let report = String::from_utf8(stdout).unwrap();
    assert!(!status.success() && report.contains("was acknowledged"), "{report}");
    assert_eq!(report.matches(" 0 wrong answers").count(), 3, "{report}");
}
