use super::*;
use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeInclusive};
use std::time::Duration;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Older {
    Stop,
    Write { db: u64, name: String },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Newer {
    Halt,
    Write {
        db: u64,
        name: String,
        #[serde(skip)]
        cached: bool,
        #[serde(default)]
        more: BTreeMap<u8, Vec<Newer>>,
    },
    Added(u8),
}

fn newer(more: BTreeMap<u8, Vec<Newer>>) -> Newer {
    Newer::Write { db: 300, name: "a".into(), cached: false, more }
}

#[test]
fn an_older_reader_skips_a_new_field_and_a_newer_one_does_without() {
    let older = Older::Write { db: 300, name: "a".into() };
    assert_eq!(encode(&older), b"\x81\x01\x82\x00\xcd\x01\x2c\x01\xa1a");
    assert_eq!(decode::<Newer>(&encode(&older)).unwrap(), newer(BTreeMap::new()));
    let grown = newer([(1, vec![Newer::Halt, Newer::Added(2), newer(BTreeMap::new())])].into());
    assert_eq!(decode::<Newer>(&encode(&grown)).unwrap(), grown);
    assert_eq!(decode::<(Older, u8)>(&encode(&(grown, 7))).unwrap(), (older, 7));
}

#[test]
fn a_field_that_is_left_out_keeps_its_number() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Sparse {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        first: Option<u8>,
        second: u8,
    }
    let sparse = Sparse { first: None, second: 7 };
    assert_eq!(encode(&sparse), b"\x81\x01\x07");
    assert_eq!(decode::<Sparse>(&encode(&sparse)).unwrap(), sparse);
}

#[test]
fn a_series_reports_an_unknown_variant_and_a_value_that_is_cut_short() {
    let bytes = [encode(&Newer::Halt), encode(&newer(BTreeMap::new()))].concat();
    let read = |bytes| series::<Older>(bytes).collect::<Result<Vec<_>, _>>();
    assert_eq!(read(&bytes).unwrap().len(), 2);
    assert!((2..bytes.len()).all(|end| read(&bytes[..end]).is_err()));
    let added = encode(&Newer::Added(1));
    assert!(read(&added).unwrap_err().to_string().contains("newer version of Tidewater"));
}

#[test]
fn the_standard_library_s_types_come_back() {
    type Spans = (Range<i64>, RangeInclusive<u8>, Bound<u8>, Duration, Result<(), char>);
    type Numbers = (u128, i128, u64, i64, f32, Option<[u8; 2]>, Option<(Option<u8>,)>);
    let spans = (-1..i64::MAX, 0..=200, Bound::Excluded(1), Duration::from_nanos(7), Err('é'));
    let numbers = (u128::MAX, i128::MIN, u64::MAX, i64::MIN, 0.1, Some([0, 255]), Some((None,)));
    let all: (Spans, Numbers) = (spans, numbers);
    assert_eq!(size(&all), encode(&all).len());
    assert_eq!(decode::<(Spans, Numbers)>(&encode(&all)).unwrap(), all);
    for real in [-0.0, f64::NAN, f64::INFINITY] {
        assert_eq!(decode::<f64>(&encode(&real)).unwrap().to_bits(), real.to_bits());
    }
}

#[test]
fn what_would_come_back_as_another_value_is_refused() {
    assert!(write(io::sink(), &Some(None::<u8>)).is_err());
    assert!(write(io::sink(), &Some(())).is_err());
}

#[test]
fn the_start_of_a_value_can_be_read_alone() {
    assert_eq!(first_field(&encode(&newer(BTreeMap::new()))[..7]), Some((1, 300)));
    assert_eq!(first_field::<u64>(&encode(&Newer::Added(1))), None);
    assert_eq!(split_pair(&encode(&(300, "a"))), Some((300, &b"\xa1a"[..])));
}
