//! Scripts that trip change capture, one statement to a line. Some lines fail on purpose.

use crate::support::Twin;
use std::fs;
use std::path::Path;
use tidewater_engine::Engine;

fn run_folder(folder: &str) -> usize {
    let files = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(folder));
    let paths = files.into_iter().flatten().map(|file| file.unwrap().path());
    let scripts = paths.filter(|path| path.extension().is_some_and(|extension| extension == "sql"));
    let engine = Engine::new();
    scripts.map(|path| run_script(&engine, &path)).count()
}

fn run_script(engine: &Engine, path: &Path) {
    println!("{}", path.display());
    let script = fs::read_to_string(path).unwrap();
    let lines: Vec<_> = script.lines().filter(|line| !line.starts_with("--")).collect();
    let sizes: &[_] = if script.contains("1000000") { &[usize::MAX] } else { &[1, 3, usize::MAX] };
    for &statements_to_a_request in sizes {
        let mut twin = Twin::new(engine);
        for request in lines.chunks(statements_to_a_request) {
            twin.run(request);
            twin.check();
        }
    }
}

#[test]
fn every_case_matches_sqlite() {
    assert!(run_folder("tests/cases") >= 8);
}

#[test]
fn outside_cases_match_sqlite_when_they_are_present() {
    run_folder("../../../shared/cases");
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "assertion")]
fn a_capture_that_keeps_undone_rows_is_caught() {
    tidewater_model::planted::plant(Some("capture-keeps-rolled-back-rows"));
    run_folder("tests/cases");
}
