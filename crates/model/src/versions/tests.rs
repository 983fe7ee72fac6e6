use super::*;
use crate::schema::{Object, ObjectKind, Schema};

/// Each has one view more than the one before, of a thousand that don't resemble each other.
fn version(number: u32, format: u8) -> AppVersion {
    let view = |n: u32| {
        let name = blake3::hash(&n.to_le_bytes()).to_string();
        Object { kind: ObjectKind::View, sql: format!("CREATE VIEW v{name} AS SELECT {n}"), name }
    };
    AppVersion {
        app: AppId(1),
        app_name: "app".into(),
        version: Version(number),
        published_at: Timestamp(number.into()),
        sql: view(number).sql,
        locked: false,
        oldest_live: Version(number),
        schema: Schema { tables: Vec::new(), objects: (0..1000 + number).map(view).collect() },
        plan: [b"TWSP", &[format, 0][..]].concat().into(),
        restated: Vec::new(),
        withdraws: false,
    }
}

fn chains(versions: impl Iterator<Item = AppVersion>) -> Vec<Chain> {
    let mut chains = Vec::new();
    for version in versions {
        let stored = chains.last().unwrap_or(&Chain::default()).next(&version);
        chains.extend(stored.base.is_none().then(Chain::default));
        chains.last_mut().unwrap().0.push(Arc::new(stored));
    }
    chains
}

#[test]
fn a_version_stores_about_its_change_and_comes_back_whole() {
    let chains = chains((1..=70).map(|number| version(number, 5)));
    assert_eq!(Vec::from_iter(chains.iter().map(|it| it.0.len())), [64, 6]);
    for chain in chains {
        assert!(chain.0[0].bytes() > 30_000 && chain.0[1..].iter().all(|it| it.bytes() < 500));
        for stored in &chain.0 {
            assert_eq!(chain.version(stored.version), Some(version(stored.version.0, 5)));
        }
    }
}

#[test]
fn no_version_of_todays_differs_from_a_converted_one() {
    let chains = chains((1..=5).map(|number| version(number, if number <= 3 { 4 } else { 5 })));
    assert_eq!(Vec::from_iter(chains.iter().map(|it| it.0.len())), [3, 2]);
}

#[test]
fn images_may_be_missing_from_any_of_a_chains_versions() {
    let image = |number: u32| {
        let pages = codec::encode(&version(number, 5)).into();
        (number % 3 != 1).then(|| Image { pages, ..Image::default() })
    };
    let mut chain = Chain::default();
    for number in 1..=7 {
        chain.0.push(Arc::new(chain.next(&version(number, 5))));
        image(number).inspect(|it| chain.add_image(it));
    }
    assert!((1..=7).all(|number| chain.image(Version(number)) == image(number)));
}

#[test]
fn golden_bytes_keep_their_meaning() {
    let format = tidewater_formats::stored::VERSION;
    tidewater_golden::stored::<StoredVersion>("stored-version", format);
    tidewater_golden::inner::<Image>("image", format.version);
}
