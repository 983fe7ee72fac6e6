//! An older client's `REPLACE` keeps what it can't see. The [laws](crate::laws) cover the plain cases.

use crate::fleet::Fleet;
use crate::laws::{AUDIT, QUOTES, column_conversion, published, table_copy};

const CITIES: &str = "CREATE TABLE cities(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
    ALTER TABLE quotes ADD city REFERENCES cities ON DELETE SET NULL;
    CREATE TRIGGER added AFTER INSERT ON quotes WHEN new.city IS NULL BEGIN {} END;
    CREATE TRIGGER changed AFTER UPDATE OF title ON quotes BEGIN {} END;";
const LOOK_UP: &str = "INSERT OR IGNORE INTO cities(name) VALUES (new.title);
    UPDATE quotes SET city = (SELECT id FROM cities WHERE name = new.title) WHERE id = old.id;";

#[test]
fn a_converted_column_follows_whichever_key_finds_the_row() {
    for key in [
        "id INTEGER PRIMARY KEY, ref UNIQUE, price INT)",
        "id TEXT PRIMARY KEY, ref UNIQUE, price INT)",
        "id PRIMARY KEY, ref UNIQUE, price INT) WITHOUT ROWID",
        "id UNIQUE, ref UNIQUE, price INT)",
        "id PRIMARY KEY ON CONFLICT REPLACE, ref UNIQUE ON CONFLICT REPLACE, price INT)",
    ] {
        let verb = if key.contains("CONFLICT") { "INSERT" } else { "REPLACE" };
        for style in 0..3 {
            let [expand, contract] = column_conversion("quotes", ["price", "cents"], style);
            let mut fleet =
                published(&[format!("CREATE TABLE quotes({key}"), expand, contract]).unwrap();
            for (version, row, read) in [
                (3, "(1, 'a', 550)", "5|550"),
                (1, "(1, 'a', 5)", "5|550"),
                (1, "(2, 'a', 5)", "5|550"),
                (1, "(3, 'a', 6), (3, 'b', 7)", "7|700"),
                (1, "(4, 'b', NULL)", "NULL|NULL"),
                (3, "(5, 'b', 900)", "9|900"),
                (3, "(5, 'c', NULL)", "NULL|NULL"),
            ] {
                fleet.sql(version, &format!("{verb} INTO quotes VALUES {row}"));
                assert_eq!(
                    fleet.sql(2, "SELECT price, cents FROM quotes"),
                    read,
                    "{key} {style} {row}"
                );
            }
        }
    }
}

#[test]
fn a_lookup_is_made_again_and_takes_no_other_rows_entry() {
    let mut fleet = Fleet::new(QUOTES);
    fleet.publish(
        &CITIES.replacen("{}", &LOOK_UP.replace("old.", "new."), 1).replace("{}", LOOK_UP),
    );
    for row in [
        "(1, 'a', 'Hull', 0)",
        "(2, 'b', 'Hull', 0)",
        "(3, 'c', 'York', 0)",
        "(1, 'a', 'York', 0)",
        "(4, 'b', 'Bath', 0)",
    ] {
        fleet.sql(1, &format!("REPLACE INTO quotes VALUES {row}"));
    }
    let read = fleet.sql(2, "SELECT q.id, name FROM quotes q LEFT JOIN cities c ON c.id = city");
    assert_eq!(read, "1|'York' 3|'York' 4|'Bath'");
}

#[test]
fn the_clients_own_triggers_still_take_it_for_one_insert() {
    let added =
        "CREATE TRIGGER added AFTER INSERT ON quotes BEGIN INSERT INTO log VALUES (new.price); END";
    let [expand, _] = column_conversion("quotes", ["price", "cents"], 0);
    let mut fleet = published(&[format!("{QUOTES} {AUDIT} {added}"), expand]).unwrap();
    assert_eq!(
        fleet.sql(1, "REPLACE INTO quotes(id, price) VALUES (1, 5), (1, 6) RETURNING price"),
        "5 6"
    );
    assert_eq!(fleet.sql(2, "SELECT what, cents FROM log, quotes"), "5|600 6|600");
}

#[test]
fn newer_children_stay_with_their_key_or_the_write_fails() {
    for action in ["CASCADE", "SET NULL", "SET DEFAULT", "RESTRICT", "NO ACTION"] {
        for parent in ["quotes", "quotes(id)"] {
            let mut fleet = Fleet::new(QUOTES);
            fleet.sql(1, "INSERT INTO quotes(id, ref) VALUES (1, 'a'), (2, 'b')");
            fleet.publish(&format!(
                "CREATE TABLE photos(of REFERENCES {parent} ON DELETE {action})"
            ));
            fleet.sql(2, "INSERT INTO photos VALUES (1)");
            fleet.sql(1, "REPLACE INTO quotes(id, ref) VALUES (1, 'c')");
            fleet.sql(1, "REPLACE INTO quotes(ref) VALUES ('b')");
            fleet.try_sql(1, "REPLACE INTO quotes(ref) VALUES ('c')").unwrap_err();
            assert_eq!(
                fleet.sql(2, "SELECT id, of FROM quotes, photos ORDER BY id"),
                "1|1 3|1",
                "{action}"
            );
        }
    }
}

#[test]
fn a_trigger_that_inherits_it_deletes_no_row_by_a_newer_key() {
    let fill = "CREATE TRIGGER fill AFTER INSERT ON quotes BEGIN UPDATE quotes SET {} = lower(new.title) WHERE id = new.id; END;";
    let copy = table_copy(["quotes", "offers"], "price", 0);
    for (first, second) in [
        (
            String::new(),
            format!(
                "ALTER TABLE quotes ADD key; CREATE UNIQUE INDEX one ON quotes(key); {}",
                fill.replace("{}", "key")
            ),
        ),
        (fill.replace("{}", "price"), "CREATE UNIQUE INDEX one ON quotes(price)".into()),
        (String::new(), format!("{} CREATE UNIQUE INDEX one ON offers(lower(title))", copy[0])),
    ] {
        let mut fleet = published(&[QUOTES.to_owned() + &first, second]).unwrap();
        fleet.sql(1, "REPLACE INTO quotes(id, title) VALUES (1, 'Pump'), (2, 'Tap')");
        for id in [2, 3] {
            let refusal =
                fleet.try_sql(1, &format!("REPLACE INTO quotes(id, title) VALUES ({id}, 'PUMP')"));
            assert!(refusal.unwrap_err().contains("UNIQUE"));
        }
        assert_eq!(fleet.sql(1, "SELECT title FROM quotes"), "'Pump' 'Tap'");
    }
}

#[test]
fn a_copy_keeps_its_own_columns_if_the_row_gets_another_id() {
    let [expand, _] = table_copy(["quotes", "offers"], "price", 0);
    let mut fleet = published(&[QUOTES, &expand]).unwrap();
    fleet.sql(2, "INSERT INTO offers VALUES (1, 'a', 'Pump', 5, 'kept')");
    fleet.sql(1, "REPLACE INTO quotes(ref, title) VALUES ('a', 'Tap')");
    assert_eq!(fleet.sql(2, "SELECT * FROM offers"), "2|'a'|'Tap'|NULL|'kept'");
}

#[test]
fn a_copy_whose_trigger_ignores_conflicts_still_gets_the_row() {
    for stamp in ["", "UPDATE quotes SET price = 0 WHERE id = new.id;"] {
        let copy = format!(
            "CREATE TABLE offers(id INTEGER PRIMARY KEY, ref UNIQUE, title);
             CREATE TRIGGER a AFTER INSERT ON quotes BEGIN INSERT OR IGNORE INTO offers VALUES (new.id, new.ref, new.title); END;
             CREATE TRIGGER b AFTER UPDATE OF title ON quotes BEGIN UPDATE offers SET title = new.title WHERE id = new.id; {stamp} END;"
        );
        let mut fleet = published(&[QUOTES, &copy]).unwrap();
        for (id, title) in [(1, "'Pump'"), (1, "'Tap'"), (2, "'Tank'")] {
            fleet.sql(1, &format!("REPLACE INTO quotes VALUES ({id}, 'a', {title}, 5)"));
            assert_eq!(fleet.sql(2, "SELECT id, title FROM offers"), format!("{id}|{title}"));
        }
    }
}

#[test]
fn children_that_triggers_make_are_not_made_twice() {
    let fill = "INSERT INTO tags SELECT new.id, value FROM json_each(new.title);";
    let check = "SELECT RAISE(ABORT, 'no list') WHERE json_type(new.title) <> 'array';";
    for (more, has_twin) in
        [("", true), (check, true), ("INSERT INTO log VALUES (1);", true), ("", false)]
    {
        let mut release = format!(
            "CREATE TABLE tags(of REFERENCES quotes ON DELETE CASCADE, tag);
             CREATE TRIGGER a AFTER INSERT ON quotes BEGIN {more} {fill} END;"
        );
        if has_twin {
            release += &format!(
                "CREATE TRIGGER b AFTER UPDATE ON quotes BEGIN {more} DELETE FROM tags WHERE of = new.id; {fill} END;"
            );
        }
        let mut fleet = published(&[QUOTES.to_owned() + AUDIT, release]).unwrap();
        fleet.sql(1, "REPLACE INTO quotes(id, title) VALUES (1, '[1, 2]'), (1, '[3]'), (1, '[3]')");
        assert_eq!(fleet.sql(2, "SELECT tag FROM tags"), "3", "{more} {has_twin}");
    }
}

#[test]
fn a_trigger_that_converts_before_an_update_converts_it_too() {
    let [expand, contract] = column_conversion("quotes", ["price", "cents"], 0);
    let mut fleet = published(&[
        QUOTES,
        &expand.replace("AFTER UPDATE OF price", "UPDATE OF price"),
        &contract,
    ])
    .unwrap();
    fleet.sql(1, "REPLACE INTO quotes(id, price) VALUES (1, 4), (1, 7)");
    assert_eq!(fleet.sql(2, "SELECT price, cents FROM quotes"), "7|700");
}

#[test]
fn a_newer_trigger_neither_seeds_a_saved_row_again_nor_stops_the_clients_own() {
    let own =
        "CREATE TRIGGER own AFTER INSERT ON quotes BEGIN INSERT INTO log VALUES (new.title); END";
    let release = "CREATE TABLE wallets(of INTEGER PRIMARY KEY, label, balance); CREATE TABLE prices(price);
        CREATE TRIGGER a AFTER INSERT ON quotes BEGIN INSERT INTO wallets VALUES (new.id, new.title, 0); END;
        CREATE TRIGGER b AFTER UPDATE ON quotes BEGIN
        SELECT RAISE(IGNORE) WHERE new.price IS old.price; INSERT INTO prices VALUES (new.price); END;";
    let mut fleet = published(&[&format!("{QUOTES} {AUDIT} {own}"), release]).unwrap();
    fleet.sql(1, "INSERT INTO quotes(id, title) VALUES (1, 'Pump')");
    fleet.sql(2, "UPDATE wallets SET balance = 50");
    assert_eq!(
        fleet.sql(1, "REPLACE INTO quotes(id, title) VALUES (1, 'Tap') RETURNING title"),
        "'Tap'"
    );
    assert_eq!(fleet.sql(2, "SELECT what, balance FROM log, wallets"), "'Pump'|50 'Tap'|50");
}
