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
                "ALTER TABLE quotes ADD key; CREATE UNIQUE INDEX one ON quotes(key); {0} {1}",
                fill.replace("{}", "key"),
                fill.replace("{}", "key")
                    .replace("fill AFTER INSERT", "refill AFTER UPDATE OF title")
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
        let tags = if has_twin { "3" } else { "1 2" };
        assert_eq!(fleet.sql(2, "SELECT tag FROM tags"), tags, "{more} {has_twin}");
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

#[test]
fn an_updates_trigger_computes_the_newer_column_and_leaves_the_clients_values() {
    for head in ["UPDATE OF price ON quotes", "UPDATE ON quotes"] {
        for body in [
            "cents = new.price * 100, title = 'edited' WHERE id = new.id",
            "cents = new.price * 100, title = new.price WHERE id = new.id",
            "cents = new.price * 100 WHERE id = new.id; UPDATE quotes SET title = 'edited' WHERE id = new.id",
        ] {
            let release = format!(
                "ALTER TABLE quotes ADD cents; CREATE TRIGGER a AFTER {head} BEGIN UPDATE quotes SET {body}; END"
            );
            let mut fleet = published(&[QUOTES, &release]).unwrap();
            fleet.sql(1, "REPLACE INTO quotes VALUES (1, 'a', 'Pump', 5), (1, 'a', 'Tap', 6)");
            assert_eq!(fleet.sql(2, "SELECT title, cents FROM quotes"), "'Tap'|600", "{release}");
            fleet.sql(1, "UPDATE quotes SET price = 7");
            assert_eq!(fleet.sql(2, "SELECT title <> 'Tap', cents FROM quotes"), "1|700");
        }
    }
}

#[test]
fn no_form_of_it_deletes_newer_children() {
    let inbox = "CREATE TABLE inbox(id, ref);
        CREATE TRIGGER a AFTER INSERT ON inbox BEGIN REPLACE INTO quotes(id, ref) VALUES (new.id, new.ref); END;";
    for action in ["CASCADE", "SET NULL"] {
        for key in
            ["id INTEGER PRIMARY KEY, ref UNIQUE)", "id PRIMARY KEY, ref UNIQUE) WITHOUT ROWID"]
        {
            let photos = format!("CREATE TABLE photos(of REFERENCES quotes ON DELETE {action})");
            let mut fleet =
                published(&[format!("CREATE TABLE quotes({key}; {inbox}"), photos]).unwrap();
            fleet.sql(2, "INSERT INTO quotes VALUES (1, 'a'), (2, 'b')");
            fleet.sql(2, "INSERT INTO photos VALUES (2)");
            for (write, is_refused) in [
                ("REPLACE INTO quotes VALUES (1, 'b')", true),
                ("REPLACE INTO quotes VALUES (3, 'b') ON CONFLICT(id) DO NOTHING", true),
                ("INSERT INTO inbox VALUES (3, 'b')", true),
                (
                    "REPLACE INTO quotes VALUES (3, 'b') ON CONFLICT(ref) DO UPDATE SET ref = 'b'",
                    false,
                ),
                ("INSERT INTO inbox VALUES (2, 'c')", false),
                ("REPLACE INTO quotes VALUES (2, 'a')", false),
            ] {
                let refusal = fleet.try_sql(1, write).err().map(|it| it.contains("use an upsert"));
                assert_eq!(refusal, is_refused.then_some(true), "{write}");
                assert_eq!(
                    fleet.sql(2, "SELECT id FROM photos JOIN quotes ON id = of"),
                    "2",
                    "{write}"
                );
            }
        }
    }
}

#[test]
fn a_trigger_that_replaces_a_row_and_fills_its_children_starts_afresh() {
    let fill = "INSERT INTO words VALUES (new.id, new.title); END;";
    for rest in
        [fill.to_owned(), format!("END; CREATE TRIGGER b AFTER INSERT ON cards BEGIN {fill}")]
    {
        let release = format!(
            "CREATE TABLE cards(id INTEGER PRIMARY KEY, title); CREATE TABLE words(of REFERENCES cards ON DELETE CASCADE, word);
             CREATE TRIGGER a AFTER UPDATE ON quotes BEGIN REPLACE INTO cards VALUES (new.id, new.title); {rest}"
        );
        let mut fleet = published(&[QUOTES, &release]).unwrap();
        fleet.sql(1, "INSERT INTO quotes(id) VALUES (1)");
        fleet.sql(1, "UPDATE quotes SET title = 'Pump'");
        fleet.sql(1, "UPDATE quotes SET title = 'Tap'");
        assert_eq!(fleet.sql(2, "SELECT word FROM words"), "'Tap'");
    }
}

#[test]
fn a_newer_count_in_the_rows_own_table_stays_right() {
    let release = "ALTER TABLE notes ADD replies DEFAULT 0;
        CREATE TRIGGER a AFTER INSERT ON notes BEGIN UPDATE notes SET replies = replies + 1 WHERE id = new.parent; END;
        CREATE TRIGGER b AFTER DELETE ON notes BEGIN UPDATE notes SET replies = replies - 1 WHERE id = old.parent; END;";
    let mut fleet =
        published(&["CREATE TABLE notes(id INTEGER PRIMARY KEY, ref UNIQUE, parent)", release])
            .unwrap();
    for row in ["(1, 'a', NULL), (2, 'b', 1)", "(2, 'b', 1)", "(3, 'b', 1)"] {
        fleet.sql(1, &format!("REPLACE INTO notes VALUES {row}"));
        assert_eq!(fleet.sql(2, "SELECT replies FROM notes WHERE id = 1"), "1", "{row}");
    }
}

#[test]
fn a_copy_without_the_unique_key_loses_the_old_row_or_the_write_fails() {
    for (style, has_note) in (0..3).flat_map(|style| [(style, false), (style, true)]) {
        let [expand, _] = table_copy(["quotes", "offers"], "price", style);
        let expand =
            expand.replace(" UNIQUE", "").replace(if has_note { "#" } else { ", note TEXT" }, "");
        let mut fleet = published(&[QUOTES, &expand]).unwrap();
        fleet
            .sql(1, "REPLACE INTO quotes(id, ref, title) VALUES (1, 'a', 'Pump'), (1, 'a', 'Tap')");
        let moved = fleet.try_sql(1, "REPLACE INTO quotes(ref, title) VALUES ('a', 'Tank')");
        assert_eq!(moved.is_err(), has_note, "{moved:?}");
        for table in ["quotes", "offers"] {
            let rows = fleet.sql(2, &format!("SELECT id, title FROM {table}"));
            assert_eq!(rows, if has_note { "1|'Tap'" } else { "2|'Tank'" });
        }
    }
}

#[test]
fn rows_that_an_inserts_trigger_adds_are_not_added_again() {
    let fill = "CREATE TABLE tags(of, tag);
        CREATE TRIGGER a AFTER INSERT ON quotes BEGIN INSERT INTO tags SELECT new.id, value FROM json_each(new.title); END;";
    let clear =
        "CREATE TRIGGER b AFTER DELETE ON quotes BEGIN DELETE FROM tags WHERE of = old.id; END";
    for release in [fill.to_owned(), fill.to_owned() + clear] {
        let mut fleet = published(&[QUOTES, &release]).unwrap();
        fleet.sql(1, "REPLACE INTO quotes(id, title) VALUES (1, '[1, 2]'), (1, '[3]'), (1, '[3]')");
        assert_eq!(fleet.sql(2, "SELECT tag FROM tags"), "1 2");
    }
}

#[test]
fn a_newer_search_index_keeps_no_entry_of_the_replaced_row() {
    let delete = "INSERT INTO search(search, rowid, body) VALUES ('delete', old.rowid, old.body);";
    let insert = "INSERT INTO search(rowid, body) VALUES (new.rowid, new.body);";
    for (key, rowid) in [
        ("id TEXT PRIMARY KEY", ".rowid"),
        ("id INTEGER PRIMARY KEY", ".id"),
        ("id UNIQUE", ".rowid"),
    ] {
        let release = format!(
            "CREATE VIRTUAL TABLE search USING fts5(body, content=notes);
             CREATE TRIGGER a AFTER INSERT ON notes BEGIN {insert} END; CREATE TRIGGER b AFTER DELETE ON notes BEGIN {delete} END;
             CREATE TRIGGER c AFTER UPDATE ON notes BEGIN {delete} {insert} END;"
        );
        let first = format!("CREATE TABLE notes({key}, ref UNIQUE, body)");
        let mut fleet = published(&[first, release.replace(".rowid", rowid)]).unwrap();
        for (id, word) in [(1, "'pump'"), (1, "'valve'"), (2, "'tap'")] {
            fleet.sql(1, &format!("REPLACE INTO notes VALUES ({id}, 'a', {word})"));
            assert_eq!(fleet.sql(2, "SELECT body FROM search('pump OR valve OR tap')"), word);
            fleet.sql(2, "INSERT INTO search(search, rank) VALUES ('integrity-check', 1)");
        }
    }
}

#[test]
fn a_save_leaves_newer_tables_and_columns_as_an_update_does_and_the_clients_own_as_an_insert_does()
{
    let own = "CREATE TABLE log(what); CREATE TABLE sums(n); INSERT INTO sums VALUES (0);
        CREATE TRIGGER i AFTER INSERT ON quotes BEGIN INSERT INTO log VALUES ('insert'); END;
        CREATE TRIGGER u AFTER UPDATE ON quotes BEGIN INSERT INTO log VALUES ('update'); END;";
    let tables = "ALTER TABLE quotes ADD extra; ALTER TABLE sums ADD total DEFAULT 0;
        CREATE TABLE more(id INTEGER PRIMARY KEY, of REFERENCES quotes ON DELETE CASCADE, title, note);";
    let own_column = "UPDATE quotes SET extra = new.title WHERE id = new.id";
    let child = "INSERT INTO more(of, title) SELECT new.id, new.title";
    let [add, take] =
        ["+ new", "- old"].map(|it| format!("UPDATE sums SET total = total {it}.price"));
    let seen = "UPDATE sums SET n = n + 1";
    for bodies in [
        [own_column, "", ""],
        ["", "UPDATE quotes SET extra = 'touched' WHERE id = new.id", ""],
        ["", &format!("UPDATE quotes SET extra = 'touched' WHERE id = new.id; {child}"), ""],
        [child, "", ""],
        [
            &format!("{child}; {seen}"),
            &format!("UPDATE more SET title = new.title; {seen} + 9"),
            "",
        ],
        [child, "UPDATE more SET title = new.title", "DELETE FROM more WHERE of = old.id"],
        [&add, "", &take],
        [&add, &format!("{add}; {take}"), &take],
    ] {
        let events =
            ["INSERT", "UPDATE OF title, price", "DELETE"].into_iter().zip(bodies).zip(0..);
        let triggers =
            String::from_iter(events.filter(|it| !it.0.1.is_empty()).map(|((event, body), n)| {
                format!("CREATE TRIGGER t{n} AFTER {event} ON quotes BEGIN {body}; END;")
            }));
        let mut fleet =
            published(&[QUOTES.to_owned() + own, tables.to_owned() + &triggers]).unwrap();
        fleet.sql(2, "INSERT INTO quotes(id, title, price) VALUES (1, 'Pump', 5)");
        for write in
            ["UPDATE quotes SET extra = 'mine'", "UPDATE more SET note = 'mine'", "DELETE FROM log"]
        {
            fleet.sql(2, write);
        }
        let unseen = |it: &mut Fleet| {
            ["extra FROM quotes", "total FROM sums", "* FROM more"]
                .map(|what| it.sql(2, &format!("SELECT {what}")))
        };
        let mut updated = fleet.fork();
        updated.sql(1, "UPDATE quotes SET title = 'Tap', price = 7");
        for recursive in ["OFF", "ON"] {
            let mut saved = fleet.fork();
            saved.connection.pragma_update(None, "recursive_triggers", recursive).unwrap();
            saved.sql(1, "REPLACE INTO quotes(id, title, price) VALUES (1, 'Tap', 7)");
            assert_eq!(unseen(&mut saved), unseen(&mut updated), "{recursive} {triggers}");
            let count = if bodies[0].contains(seen) { 2 } else { 0 };
            assert_eq!(
                saved.sql(1, "SELECT what, n FROM log, sums"),
                format!("'insert'|{count}"),
                "{triggers}"
            );
        }
    }
}

#[test]
fn a_key_that_a_release_adds_or_changes_spares_the_children_that_the_client_sees() {
    for had in ["", "REFERENCES quotes"] {
        let mut fleet = published(&[
            format!("{QUOTES} CREATE TABLE lines(of INT {had})"),
            "ALTER TABLE lines ALTER COLUMN of TO of INT REFERENCES quotes ON DELETE CASCADE"
                .into(),
        ])
        .unwrap();
        fleet.sql(1, "INSERT INTO quotes(id) VALUES (1)");
        fleet.sql(1, "INSERT INTO lines VALUES (1)");
        fleet.sql(1, "REPLACE INTO quotes(id) VALUES (1)");
        assert_eq!(fleet.sql(1, "SELECT of FROM lines"), "1");
    }
}

#[test]
fn a_write_that_ignores_conflicts_reaches_the_copy_or_fails() {
    let [expand, _] = table_copy(["quotes", "offers"], "price", 0);
    let mut fleet =
        published(&[QUOTES, &expand.replace("price INTEGER", "price INTEGER CHECK (price > 0)")])
            .unwrap();
    fleet.sql(1, "INSERT OR IGNORE INTO quotes(id, price) VALUES (1, 5), (1, 6)");
    for policy in ["IGNORE", "FAIL"] {
        fleet.try_sql(1, &format!("INSERT OR {policy} INTO quotes(price) VALUES (0)")).unwrap_err();
        fleet.try_sql(1, &format!("UPDATE OR {policy} quotes SET price = 0")).unwrap_err();
    }
    assert_eq!(fleet.sql(2, "SELECT quotes.price, offers.price FROM quotes, offers"), "5|5");
}

#[test]
fn a_save_overwrites_a_copy_but_neither_counts_nor_logs_again() {
    let insert = "INSERT INTO more VALUES (new.id, new.price)";
    for (body, kept) in [
        (format!("{insert} ON CONFLICT DO UPDATE SET n = excluded.n"), "7"),
        (format!("{insert} ON CONFLICT DO UPDATE SET n = n + excluded.n"), "5"),
        (format!("DELETE FROM more WHERE id = new.id; {insert}"), "7"),
        (format!("DELETE FROM more WHERE n < new.price - 9; {insert}"), "5"),
        (format!("SELECT RAISE(ABORT, 'twice') FROM more WHERE id = new.id; {insert}"), "5"),
    ] {
        let release = format!(
            "CREATE TABLE more(id INTEGER PRIMARY KEY, n); CREATE TRIGGER a AFTER INSERT ON quotes BEGIN {body}; END"
        );
        let mut fleet = published(&[QUOTES, &release]).unwrap();
        fleet.sql(1, "REPLACE INTO quotes(id, price) VALUES (1, 5), (1, 7)");
        assert_eq!(fleet.sql(2, "SELECT n FROM more"), kept, "{body}");
    }
}

#[test]
fn a_newer_count_follows_each_replaced_row_of_a_table_without_rowid() {
    let first = "CREATE TABLE jobs(code UNIQUE, a, b, PRIMARY KEY (a, b)) WITHOUT ROWID";
    let release = "CREATE TABLE stats(n); INSERT INTO stats VALUES (0);
        CREATE TRIGGER i AFTER INSERT ON jobs BEGIN UPDATE stats SET n = n + 1; END;
        CREATE TRIGGER d AFTER DELETE ON jobs BEGIN UPDATE stats SET n = n - 1; END;";
    let mut fleet = published(&[first, release]).unwrap();
    fleet.connection.pragma_update(None, "recursive_triggers", "ON").unwrap();
    for row in ["(1, 1, 1), (2, 1, 2)", "(1, 1, 1)", "(3, 1, 1)", "(3, 1, 3)", "(2, 1, 3)"] {
        fleet.sql(1, &format!("REPLACE INTO jobs VALUES {row}"));
        assert_eq!(fleet.sql(2, "SELECT n - (SELECT count(*) FROM jobs) FROM stats"), "0", "{row}");
    }
}
