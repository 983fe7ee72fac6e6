//! Runs the cases in `tests/cases`, each of which shows one bug on a cluster of its own.
//!
//! Each folder has a module here that lists its cases. A name alone must hold. A name with
//! `fails with "TEXT"` is a bug that is still open: see [`crate::open_bug`].

use crate::support::{PROGRAM, repository};
use std::process::Command;

macro_rules! cases {
    ($($name:ident $(fails with $message:literal)?),* $(,)?) => {
        $(#[test]
        fn $name() {
            let test = || super::holds(module_path!(), stringify!($name));
            $(let test = || crate::open_bug::fails_with($message, test);)?
            test()
        })*
    };
}

mod access;
mod analysts;
mod clients;
mod cluster;
mod connectors;
mod console;
mod crashes;
mod engine;
mod erasure;
mod homes;
mod lake;
mod limits;
mod load;
mod members;
mod overload;
mod past;
mod recovery;
mod replicas;
mod reseeds;
mod restores;
mod rollouts;
mod schemas;
mod statements;
mod store;
mod streams;
mod sync;
mod types;

/// Runs a case in the folder that `module` is named after. A case that is skipped doesn't hold.
fn holds(module: &str, name: &str) {
    let folder = module.rsplit("::").next().unwrap();
    crate::clients::install(if folder == "sync" { "sync" } else { "js" });
    crate::clients::install("python");
    let mut run = Command::new(crate::analysts::install().join(".venv/bin/python"));
    run.current_dir(repository().join("tests/cases")).env("TIDEWATER", PROGRAM);
    let output = run.args(["-B", "run.py", "--verbose", &format!("={folder}/{name}")]).output();
    let output = output.unwrap();
    let [out, errors] = [&output.stdout, &output.stderr].map(|b| String::from_utf8_lossy(b));
    assert!(out.ends_with("1 of 1 cases hold, 0 fail, 0 skipped\n"), "{out}\n{errors}");
}
