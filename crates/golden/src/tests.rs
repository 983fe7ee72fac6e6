use super::*;
use tidewater_formats::cluster::{ClusterVersion, Since};

macro_rules! definitions {
    ($($name:ident $body:tt)*) => {
        $(#[derive(Serialize, Deserialize)] #[serde(rename = "Call")] enum $name $body)*
    };
}

definitions! {
    First { Stop, Go, Write { db: u64, lsn: u64 } }
    Grown { Stop, Go, Write { db: u64, lsn: u64, #[serde(default)] epoch: u32 }, Added }
    WithoutDefault { Stop, Go, Write { db: u64, lsn: u64, epoch: u32 } }
    SwappedFields { Stop, Go, Write { lsn: u64, db: u64 } }
    SwappedVariants { Go, Stop, Write { db: u64, lsn: u64 } }
    Narrowed { Stop, Go, Write { db: u32, lsn: u64 } }
    Widened { Stop, Go, Write { db: u128, lsn: u64 } }
    WithField { Stop, Go, Write { db: u64, lsn: u64, #[serde(default)] epoch: Option<u32> } }
    WithVariant { Stop, Go, Write { db: u64, lsn: u64 }, Added }
    Gated {
        Stop,
        Go,
        Write { db: u64, lsn: u64, #[serde(default)] epoch: Option<Since<2, u32>> },
        Added(Since<2, WithVariant>),
    }
    Shortened { Stop, Go, Write { db: u64 } }
}

fn golden<T: Serialize + DeserializeOwned>() -> Golden<'static, T> {
    Golden { name: "", version: 1, encode: &codec::encode, decode: &decode_plain }
}

fn is_accepted<T: Serialize + DeserializeOwned + 'static>() -> bool {
    let mut lines = (0..20).map(|seed| golden::<First>().line_of(&Sampler::make(seed)));
    lines.all(|line| golden::<T>().verify(&line).is_ok())
}

#[test]
fn only_growth_keeps_the_meaning_of_golden_bytes() {
    assert!(is_accepted::<First>() && is_accepted::<Grown>());
    assert!(!is_accepted::<WithoutDefault>());
    assert!(!is_accepted::<SwappedFields>());
    assert!(!is_accepted::<SwappedVariants>());
    assert!(!is_accepted::<Narrowed>());
    assert!(!is_accepted::<Shortened>());
}

/// Compares it with `First`, which came out in cluster version 1. Freezing again must hide nothing.
fn fits_version_1<T: Serialize + DeserializeOwned>(later: Golden<T>) -> bool {
    let out = ClusterVersion(1);
    let (first, later) = (golden::<First>().shape(TRIED), later.shape(TRIED));
    let mut listed = shape::lines_to_freeze("", &first, out);
    listed += &shape::lines_to_freeze(&listed, &later, out);
    shape::compare(&listed, &later, out).is_ok()
}

#[test]
fn a_definition_that_has_come_out_changes_only_with_a_new_cluster_version() {
    assert!(fits_version_1(golden::<First>()));
    assert!(fits_version_1(golden::<Gated>()) && is_accepted::<Gated>());
    assert!(!fits_version_1(golden::<WithField>()));
    assert!(!fits_version_1(golden::<WithVariant>()));
    assert!(!fits_version_1(golden::<Widened>()));
    assert!(!fits_version_1(Golden { version: 2, ..golden::<First>() }));
}

#[test]
fn a_version_cannot_come_out_without_being_frozen() {
    assert_eq!([shape::newest_out("0.3.1"), shape::newest_out("0.4.0-dev")], [None; 2]);
    let out = shape::newest_out("0.4.0").unwrap();
    assert!(shape::newest_out("0.10.0") >= Some(out));
    let why = shape::compare("", &golden::<First>().shape(TRIED), out).unwrap_err();
    assert!(why.contains(shape::FREEZE), "{why}");
}
