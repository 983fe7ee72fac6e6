//! Keeps a definition from growing within a cluster version that has come out.
//!
//! Samples show that old bytes can still be read. They don't show that a node which was not updated yet can
//! read new ones. So a file in `shapes/` lists every field and variant that a definition had in each cluster
//! version. Anything else must lie in a `Since` of a later one. If you hold it back by other means, add its
//! line yourself, with that later version.
//!
//! Once the workspace has the version that brings a cluster version out, the tests fail until
//! `TIDEWATER_FREEZE=1 cargo test --workspace --lib golden` has written its lines.

use std::collections::BTreeMap;
use std::path::PathBuf;
use tidewater_formats::cluster::{ClusterVersion, Spoken, TIDEWATER, VERSIONS};

pub(crate) const FREEZE: &str = "TIDEWATER_FREEZE";
/// The line that says that a version's other lines are complete.
const FROZEN: &str = "is frozen";

/// Each part of a definition, with the first cluster version that has it.
pub type Shape = BTreeMap<String, ClusterVersion>;

pub fn check_shape(name: &str, shape: &Shape) {
    let folder = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("shapes");
    let path = folder.join(format!("{name}.txt"));
    let mut listed = std::fs::read_to_string(&path).unwrap_or_default();
    if std::env::var_os(FREEZE).is_some() {
        listed += &lines_to_freeze(&listed, shape, Spoken::BUILT.newest);
        std::fs::create_dir_all(folder).and_then(|()| std::fs::write(&path, &listed)).unwrap();
    }
    let Some(out) = newest_out(TIDEWATER).max(parse(&listed).get(FROZEN).copied()) else { return };
    if let Err(why) = compare(&listed, shape, out) {
        panic!("{}: {why}", path.display());
    }
}

/// The newest cluster version that has come out with this version of Tidewater, or before it.
pub(crate) fn newest_out(tidewater: &str) -> Option<ClusterVersion> {
    let numbers = |text: &str| Vec::from_iter(text.split('.').map(|it| it.parse::<u32>().ok()));
    VERSIONS.iter().rfind(|(_, first)| numbers(first) <= numbers(tidewater)).map(|it| it.0)
}

/// A part that is listed twice has its last line's version.
fn parse(listed: &str) -> BTreeMap<&str, ClusterVersion> {
    let lines = listed.lines().map(|line| line.split_once(' ').expect("a version and a part"));
    lines.map(|(version, part)| (part, ClusterVersion(version.parse().unwrap()))).collect()
}

/// It adds nothing to a version that is frozen already.
pub(crate) fn lines_to_freeze(listed: &str, shape: &Shape, out: ClusterVersion) -> String {
    let frozen = parse(listed).get(FROZEN).copied();
    let parts = shape.iter().map(|(part, since)| (&**part, *since)).chain([(FROZEN, out)]);
    let new = parts.filter(|(_, since)| frozen < Some(*since) && *since <= out);
    new.map(|(part, since)| format!("{since} {part}\n")).collect()
}

pub(crate) fn compare(listed: &str, shape: &Shape, out: ClusterVersion) -> Result<(), String> {
    let listed = parse(listed);
    let mut parts = shape.iter().filter(|(_, since)| **since <= out).peekable();
    if parts.peek().is_some() && listed.get(FROZEN) < Some(&out) {
        return Err(format!(
            "cluster version {out} has come out, and is not frozen here. If it is coming out just now, \
             run the golden tests with {FREEZE}=1. A later definition belongs in a `Since`"
        ));
    }
    match parts.find(|(part, _)| !listed.contains_key(part.as_str())) {
        None => Ok(()),
        Some((part, since)) => Err(format!(
            "`{part}` was not in cluster version {since} when that came out, so it needs a new one: \
             see crates/formats/src/cluster.rs"
        )),
    }
}
