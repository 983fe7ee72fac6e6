//! What an app's other triggers, changes of keys and imports do once an original has been dropped.

use crate::fleet::Fleet;
use crate::laws::{QUOTES, column_conversion, published, table_copy};

const LINES: &str = "CREATE TABLE lines(id INTEGER PRIMARY KEY, quote, amount);
    ALTER TABLE quotes ADD count INTEGER DEFAULT 0; INSERT INTO quotes(id, price) VALUES (1, 0);";

fn adding_up(table: &str, set: &str) -> String {
    format!(
        "DROP TRIGGER IF EXISTS add_up;
         CREATE TRIGGER add_up AFTER INSERT ON lines BEGIN UPDATE {table} SET {set} WHERE id = new.quote; END;"
    )
}

/// Each version adds a line of 10.
fn add_lines(fleet: &mut Fleet) {
    for version in 1..=fleet.app.newest().0 {
        fleet.sql(version, "INSERT INTO lines(quote, amount) VALUES (1, 10)");
    }
}

/// The statements that drop all the triggers which a release makes.
fn untrigger(sql: &str) -> String {
    let names = sql.split("CREATE TRIGGER ").skip(1).map(|it| it.split(' ').next().unwrap());
    names.map(|it| format!("DROP TRIGGER {it};")).collect()
}

#[test]
fn a_running_total_counts_once_through_one_conversion_or_two() {
    let first = [QUOTES, LINES, &adding_up("quotes", "price = price + new.amount")].concat();
    for style in 0..3 {
        let [cents, mills] = [["price", "cents"], ["cents", "mills"]]
            .map(|it| column_conversion("quotes", it, style));
        let [in_cents, in_mills] =
            ["cents = cents + new.amount * 100", "mills = mills + new.amount * 10000"]
                .map(|it| adding_up("quotes", it));
        let releases =
            [&first, &cents[0], &(in_cents + &cents[1]), &mills[0], &(in_mills + &mills[1])];
        let mut fleet = published(&releases[..3]).unwrap();
        add_lines(&mut fleet);
        assert_eq!(fleet.sql(2, "SELECT price, cents FROM quotes"), "30|3000", "style {style}");
        let mut fleet = published(&releases).unwrap();
        add_lines(&mut fleet);
        assert_eq!(fleet.sql(1, "SELECT price FROM quotes"), "50", "style {style}");
        assert_eq!(fleet.sql(5, "SELECT mills FROM quotes"), "500000", "style {style}");
    }
}

#[test]
fn a_dropped_count_is_kept_up_beside_a_total_that_is_converted() {
    let both = adding_up("quotes", "price = price + new.amount, count = count + 1");
    let [expand, contract] = column_conversion("quotes", ["price", "cents"], 0);
    let contract = adding_up("quotes", "cents = cents + new.amount * 100")
        + &contract
        + "ALTER TABLE quotes DROP count";
    let mut fleet = published(&[[QUOTES, LINES, &both].concat(), expand, contract]).unwrap();
    fleet.sql(1, "INSERT INTO lines(quote, amount) VALUES (1, 10)");
    assert_eq!(fleet.sql(2, "SELECT price, cents, count FROM quotes"), "10|1000|1");
}

#[test]
fn a_moved_total_counts_once_and_only_its_own_successor_replaces_its_trigger() {
    let total = "price = price + new.amount";
    let first = [QUOTES, LINES, &adding_up("quotes", total)].concat();
    for (style, (successor, sum)) in
        (0..3).flat_map(|it| [(it, (total, "30")), (it, ("note = 'seen'", "20"))])
    {
        let [expand, contract] = table_copy(["quotes", "offers"], "price", style);
        let mut fleet =
            published(&[&first, &expand, &(adding_up("offers", successor) + &contract)]).unwrap();
        add_lines(&mut fleet);
        assert_eq!(fleet.sql(1, "SELECT price FROM quotes"), sum, "style {style}");
        assert_eq!(fleet.sql(3, "SELECT price FROM offers"), sum, "style {style}");
    }
}

#[test]
fn a_moved_log_gets_each_entry_once() {
    let logging = |table| {
        format!(
            "DROP TRIGGER IF EXISTS logged;
             CREATE TRIGGER logged AFTER INSERT ON lines BEGIN INSERT INTO {table}(price) VALUES (new.amount); END;"
        )
    };
    let [expand, contract] = table_copy(["quotes", "offers"], "price", 0);
    let first = [QUOTES, LINES, &logging("quotes")].concat();
    let mut fleet = published(&[first, expand, logging("offers") + &contract]).unwrap();
    add_lines(&mut fleet);
    let counts = "SELECT (SELECT sum(price) FROM quotes), (SELECT sum(price) FROM offers)";
    assert_eq!(fleet.sql(2, counts), "30|30");
}

#[test]
fn a_newer_client_fires_no_dropped_trigger_that_changes_an_original() {
    let standard = "CREATE TRIGGER standard AFTER INSERT ON quotes WHEN new.price IS NULL
        BEGIN UPDATE quotes SET price = 10 WHERE id = new.id AND price IS NULL; END;";
    for ([expand, contract], table, copy) in [
        (column_conversion("quotes", ["price", "cents"], 0), "quotes", "cents / 100"),
        (table_copy(["quotes", "offers"], "price", 0), "offers", "price"),
    ] {
        let contract = "DROP TRIGGER standard;".to_owned() + &contract;
        let mut fleet = published(&[QUOTES.to_owned() + standard, expand, contract]).unwrap();
        fleet.sql(3, &format!("INSERT INTO {table}(id) VALUES (1)"));
        fleet.sql(1, "INSERT INTO quotes(id) VALUES (2)");
        assert_eq!(fleet.sql(1, "SELECT price FROM quotes"), "NULL 10");
        assert_eq!(fleet.sql(3, &format!("SELECT {copy} FROM {table}")), "NULL 10");
    }
}

/// `parts` has become `items`. `update` is the rest of the triggers for updates, with `#` for the other table.
fn moved_parts(update: &str) -> [String; 3] {
    let triggers = [["parts", "items"], ["items", "parts"]].map(|[one, other]| {
        format!(
            "CREATE TRIGGER {one}_i AFTER INSERT ON {one} WHEN new.sku NOT IN (SELECT sku FROM #)
             BEGIN INSERT INTO # VALUES (new.sku, new.stock); END;
             CREATE TRIGGER {one}_u AFTER UPDATE {}; END;
             CREATE TRIGGER {one}_d AFTER DELETE ON {one} BEGIN DELETE FROM # WHERE sku = old.sku; END;",
            update.replace("ON it", &format!("ON {one}"))
        )
        .replace('#', other)
    });
    let table = |name| format!("CREATE TABLE {name}(sku TEXT PRIMARY KEY, stock INTEGER);");
    let expand = table("items") + "INSERT INTO items SELECT * FROM parts;" + &triggers.concat();
    let contract = untrigger(&expand) + "DROP TABLE parts";
    [table("parts") + "INSERT INTO parts VALUES ('a', 5)", expand, contract]
}

const PASSES_KEYS: &str =
    "ON it BEGIN UPDATE # SET sku = new.sku, stock = new.stock WHERE sku = old.sku";

#[test]
fn a_change_of_a_moved_rows_key_is_passed_on_or_refused() {
    let differs = "WHEN NOT EXISTS (SELECT 1 FROM # WHERE sku = new.sku AND stock IS new.stock)";
    for (update, is_passed) in [
        (PASSES_KEYS.to_owned(), true),
        (PASSES_KEYS.replace("ON it", "OF stock ON it"), false),
        (PASSES_KEYS.replace("old.sku", "new.sku"), false),
        (PASSES_KEYS.replace("sku = new.sku, ", ""), false),
        (format!("ON it {differs} BEGIN REPLACE INTO # VALUES (new.sku, new.stock)"), false),
    ] {
        let mut fleet = published(&moved_parts(&update)).unwrap();
        let writers = [(1, "parts"), (2, "parts"), (2, "items"), (3, "items")];
        for (version, table) in writers {
            fleet.sql(version, &format!("UPDATE {table} SET sku = sku, stock = stock + 1"));
            let changed = fleet.try_sql(version, &format!("UPDATE {table} SET sku = sku || 'a'"));
            assert_eq!(changed.is_ok(), is_passed, "{update}: {version}, {table}");
        }
        let row = if is_passed { "'aaaaa'|9" } else { "'a'|9" };
        assert_eq!(fleet.sql(1, "SELECT * FROM parts"), row);
        assert_eq!(fleet.sql(3, "SELECT * FROM items"), row);
        fleet.try_publish("", Some(3)).unwrap();
        fleet.sql(3, "UPDATE items SET sku = 'b'");
    }
}

#[test]
fn a_migration_changes_a_copys_keys_only_while_triggers_pass_them_back() {
    let [first, expand, contract] = moved_parts(PASSES_KEYS);
    let rekey = "UPDATE items SET sku = upper(sku);";
    let chosen =
        "UPDATE items SET sku = upper(sku) WHERE sku IN (SELECT sku FROM parts); DROP TABLE parts";
    for last in [vec![contract.clone(), rekey.into()], vec![untrigger(&expand) + chosen]] {
        let refusal = published(&[vec![first.clone(), expand.clone()], last].concat()).err();
        assert!(refusal.is_some_and(|it| it.contains("would not see")));
    }
    let mut fleet = published(&[first, expand, rekey.to_owned() + &contract]).unwrap();
    assert_eq!(fleet.sql(1, "SELECT sku FROM parts"), "'A'");
    // A converted column is in the same row, whatever its key.
    let [expand, contract] = column_conversion("quotes", ["price", "cents"], 0);
    published(&[QUOTES, &expand, &contract, "UPDATE quotes SET id = id + 100"]).unwrap();
}

#[test]
fn a_contraction_that_goes_by_other_rows_may_only_copy_again() {
    let first = QUOTES.to_owned() + "CREATE TABLE gold(id, rate)";
    let [expand, contract] = column_conversion("quotes", ["price", "cents"], 0);
    let (untrigger, drop) = contract.split_at(contract.find("ALTER").unwrap());
    for (set, is_refused) in [
        ("price * 100 WHERE id IN (SELECT id FROM gold)", false),
        ("quotes.price * 100 FROM gold WHERE gold.id = quotes.id", false),
        ("price * 90 WHERE id IN (SELECT id FROM gold)", true),
        ("price * rate FROM gold WHERE gold.id = quotes.id", true),
        ("price * iif(id IN (SELECT id FROM gold), 90, 100)", true),
        ("price * 90 WHERE id > (SELECT min(id) FROM quotes)", true),
    ] {
        let last = format!("{untrigger} UPDATE quotes SET cents = {set}; {drop}");
        let refusal = published(&[&first, &expand, &last]).err();
        assert_eq!(
            refusal.map(|it| it.contains("would not see")),
            is_refused.then_some(true),
            "{set}"
        );
    }
    let correction = "UPDATE quotes SET cents = price * 90 WHERE id IN (SELECT id FROM gold);";
    published(&[first, expand, correction.to_owned() + &contract]).unwrap();
}

#[test]
fn a_logs_triggers_may_be_dropped_though_a_migration_began_it() {
    let logging = "CREATE TABLE log(quote, price); INSERT INTO log SELECT id, price FROM quotes;
        CREATE TRIGGER a AFTER INSERT ON quotes BEGIN INSERT INTO log VALUES (new.id, new.price); END;
        CREATE TRIGGER b AFTER UPDATE ON quotes BEGIN INSERT INTO log VALUES (new.id, new.price); END;";
    let mut fleet = published(&[QUOTES, logging, &untrigger(logging)]).unwrap();
    fleet.sql(1, "INSERT INTO quotes(price) VALUES (5)");
    assert_eq!(fleet.sql(3, "SELECT count(*) FROM log"), "0");
}

#[test]
fn an_import_fills_the_part_that_makes_the_originals_rows_first() {
    for key in ["", "REFERENCES users"] {
        let expand = format!(
            "CREATE TABLE bios(id INTEGER PRIMARY KEY {key}, bio); CREATE TABLE users(id INTEGER PRIMARY KEY, name);
             INSERT INTO users SELECT id, name FROM people; INSERT INTO bios SELECT id, bio FROM people;
             CREATE TRIGGER oi AFTER INSERT ON people WHEN new.id NOT IN (SELECT id FROM users)
             BEGIN INSERT INTO users VALUES (new.id, new.name); INSERT INTO bios VALUES (new.id, new.bio); END;
             CREATE TRIGGER ui AFTER INSERT ON users BEGIN INSERT OR IGNORE INTO people(id, name) VALUES (new.id, new.name); END;
             CREATE TRIGGER bi AFTER INSERT ON bios BEGIN UPDATE people SET bio = new.bio WHERE id = new.id; END;"
        );
        let mut fleet =
            published(&["CREATE TABLE people(id INTEGER PRIMARY KEY, name, bio)", &expand])
                .unwrap();
        fleet.publish_abandoning(&(untrigger(&expand) + "DROP TABLE people"), "people");
        assert_eq!(fleet.app.imported_last().unwrap(), ["users", "bios"]);
    }
}

#[test]
fn dropping_a_child_table_that_restricts_deletes_needs_consent() {
    for (key, is_refused) in [
        ("NOT NULL REFERENCES quotes ON DELETE RESTRICT", true),
        ("REFERENCES quotes ON DELETE RESTRICT", true),
        ("REFERENCES quotes ON DELETE CASCADE", false),
        ("REFERENCES invoices ON DELETE RESTRICT", false),
    ] {
        let first = format!("{QUOTES} CREATE TABLE invoices(id INTEGER PRIMARY KEY, of {key})");
        let [mut plain, mut retiring] = [(); 2].map(|()| Fleet::new(&first));
        retiring.try_publish("DROP TABLE invoices", Some(2)).unwrap();
        let refusal = plain.try_publish("DROP TABLE invoices", None).err();
        let asks = refusal.map(|it| it.cause.contains("--abandon-writes invoices"));
        assert_eq!(asks, is_refused.then_some(true), "{key}");
        if is_refused {
            plain.publish_abandoning("DROP TABLE invoices", "invoices");
        }
        plain.publish("CREATE TABLE later(a); DROP TABLE later");
    }
}

#[test]
fn a_copy_may_not_keep_the_rows_that_a_cascade_takes_from_its_original() {
    for (old, new, is_refused) in [
        ("CASCADE", "SET NULL", true),
        ("CASCADE", "CASCADE", false),
        ("RESTRICT", "RESTRICT", false),
        ("SET NULL", "SET NULL", false),
    ] {
        let key = |sql: &str, action| {
            sql.replace(
                "price INTEGER",
                &format!("price INTEGER REFERENCES prices ON DELETE {action}"),
            )
        };
        let first = "CREATE TABLE prices(id INTEGER PRIMARY KEY);".to_owned() + &key(QUOTES, old);
        let [expand, contract] = table_copy(["quotes", "offers"], "price", 0);
        let refusal = published(&[first, key(&expand, new), contract]).err();
        assert_eq!(
            refusal.map(|it| it.contains("stay in the copy")),
            is_refused.then_some(true),
            "{old}, {new}"
        );
    }
}

#[test]
fn a_trigger_that_only_tidies_the_copy_does_not_replace_a_running_total() {
    let first = [QUOTES, LINES, &adding_up("quotes", "price = price + new.amount")].concat();
    let [expand, contract] = column_conversion("quotes", ["price", "cents"], 0);
    for tidying in ["cents = coalesce(cents, 0)", "cents = min(cents, 90000)"] {
        let contract = adding_up("quotes", tidying) + &contract;
        let mut fleet = published(&[&first, &expand, &contract]).unwrap();
        fleet.sql(1, "INSERT INTO lines(quote, amount) VALUES (1, 10)");
        assert_eq!(fleet.sql(2, "SELECT price, cents FROM quotes"), "10|1000", "{tidying}");
    }
}
