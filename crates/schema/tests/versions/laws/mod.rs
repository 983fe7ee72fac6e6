//! Every history is refused, or keeps the [laws](judge).

mod histories;
mod judge;

use crate::fleet::Fleet;
use histories::SEARCH;
pub use histories::{AUDIT, QUOTES, column_conversion, table_copy};
use judge::broken_law;
use tidewater_model::planted::plant;

pub fn published(releases: &[impl AsRef<str>]) -> Result<Fleet, String> {
    let mut fleet = Fleet::new(releases[0].as_ref());
    for sql in &releases[1..] {
        fleet.try_publish(sql.as_ref(), None).map_err(|it| it.cause)?;
    }
    Ok(fleet)
}

#[track_caller]
fn assert_sound(releases: &[impl AsRef<str>]) {
    for count in 2..=releases.len() {
        let text = Vec::from_iter(releases[..count].iter().map(AsRef::as_ref)).join("\n--\n");
        let fleet = published(&releases[..count]).unwrap_or_else(|it| panic!("{it}\n{text}"));
        assert_eq!(broken_law(&fleet.app), None, "{text}");
    }
}

#[test]
fn the_manuals_conversion_keeps_the_laws() {
    let manual = include_str!("../../../../../docs/schema-changes.md");
    let files = manual.split("```sql\n-- quotes/").skip(1);
    let files =
        Vec::from_iter(files.map(|it| it.split_once('\n').unwrap().1.split_once("```").unwrap().0));
    assert_eq!(files.len(), 3);
    assert_sound(&files);
}

#[test]
fn each_way_to_convert_or_copy_keeps_the_laws_beside_other_triggers() {
    for (style, beside) in (0..3).flat_map(|style| ["", AUDIT].map(|it| (style, it))) {
        let first = QUOTES.to_owned() + beside;
        let [cents, mills] = [["price", "cents"], ["cents", "mills"]]
            .map(|it| column_conversion("quotes", it, style));
        assert_sound(&[&first, &cents[0], &cents[1], &mills[0], &mills[1]]);
        let [expand, contract] = table_copy(["quotes", "offers"], "price", style);
        assert_sound(&[
            &first,
            &expand,
            &contract,
            "ALTER TABLE offers ADD sort_key AS (lower(title))",
        ]);
    }
}

#[test]
fn a_moved_tables_search_index_keeps_the_laws() {
    for style in 0..3 {
        // Its triggers never hear of a row that `REPLACE` deletes by another key.
        let first = QUOTES.replace("ref TEXT UNIQUE", "code TEXT") + SEARCH;
        let [expand, contract] =
            table_copy(["quotes", "offers"], "price", style).map(|it| it.replace("ref", "code"));
        assert_sound(&[first, expand, contract]);
    }
}

#[test]
fn newer_columns_and_children_keep_the_laws() {
    for action in ["CASCADE", "SET NULL", "RESTRICT"] {
        let photos =
            format!("CREATE TABLE photos(of REFERENCES quotes ON DELETE {action}, url TEXT)");
        assert_sound(&[QUOTES, "ALTER TABLE quotes ADD note TEXT", &photos]);
    }
}

/// `TIDEWATER_HISTORIES=2000` tries more.
#[test]
fn generated_histories_are_refused_for_a_slip_or_keep_the_laws() {
    let count = std::env::var("TIDEWATER_HISTORIES").map_or(40, |it| it.parse().unwrap());
    let (mut refused, mut harmless) = (0, 0);
    for seed in 0..count {
        let history = histories::generated(seed);
        let text = format!("seed {seed}:\n{}", history.releases.join("\n--\n"));
        match published(&history.releases) {
            Err(cause) => {
                assert!(history.has_slip, "{cause}\n{text}");
                refused += 1;
            }
            Ok(fleet) => {
                assert_eq!(broken_law(&fleet.app), None, "{text}");
                harmless += u64::from(history.has_slip);
            }
        }
    }
    println!("{refused} of {count} histories were refused, and {harmless} had a harmless slip");
    assert!(refused > count / 5);
}

#[test]
fn the_laws_catch_planted_bugs() {
    let [expand, contract] = column_conversion("quotes", ["price", "cents"], 0);
    for bug in ["replace-is-no-save", "replace-forgets-hidden", "forget-former-triggers"] {
        let fleet =
            published(&[QUOTES, &expand, &contract, "ALTER TABLE quotes ADD note TEXT"]).unwrap();
        // It has yet to build any lens.
        let app = fleet.app.versions().collect();
        plant(Some(bug));
        let broken = broken_law(&app);
        plant(None);
        assert!(broken.is_some(), "{bug}");
    }
}
