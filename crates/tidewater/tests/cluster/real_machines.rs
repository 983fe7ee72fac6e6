//! `scripts/hosts.py`, with every host on loopback.

use crate::support::*;
use std::path::Path;
use std::process::{Command, Output};
use tidewater_net::loopback::Ports;

const HERE: &str = "plan --host 127.0.0.1 --logs logs";

struct Host<'a>(&'a Path);

impl Host<'_> {
    fn try_step(&self, words: &str) -> Output {
        let mut script = Command::new(repository().join("scripts/hosts.py"));
        script.args(words.split(' ')).current_dir(self.0).output().unwrap()
    }

    fn step(&self, words: &str) -> String {
        let Output { status, stdout, stderr } = self.try_step(words);
        let said = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert!(status.success(), "{words}: {said}");
        said
    }
}

impl Drop for Host<'_> {
    fn drop(&mut self) {
        self.try_step(&format!("stop {HERE} --kill"));
    }
}

#[test]
fn one_load_by_two_generators_serves_several_runs_with_every_answer_right() {
    let folder = tempfile::tempdir().unwrap();
    let (mut ports, host) = (Ports::for_folder(folder.path()), Host(folder.path()));
    let layout = "--edge a=H,H,H --lake H --store H --generator a=H,H".replace('H', "127.0.0.1");
    let size = "--databases 12 --rows 20 --quick-store";
    let port = ports.take().unwrap();
    host.step(&format!("prepare plan --program {PROGRAM} --port {port} {layout} {size}"));
    host.step(&format!("start {HERE} --data data"));
    host.step(&format!("load {HERE} --threads 1"));
    let run = format!("run {HERE} --threads 1 --seconds 1");
    host.step(&format!("{run} --name first --rate 100,200 -- --no-lake-audit"));
    host.step(&format!("{run} --name second --rate 100 --watch -- --no-lake-audit"));
    let report = host.step("report logs");
    assert_eq!(report.matches(" 0 failed, 0 wrong").count(), 3, "{report}");
    assert!(report.contains("200 writes a second offered"), "{report}");
}
