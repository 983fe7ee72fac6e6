//! Releases after which an original and its copy would fall out of step, and others that only look so.

use crate::fleet::Fleet;
use crate::laws::{QUOTES, column_conversion, published, table_copy};
use std::sync::Arc;
use tidewater_formats::cluster::ClusterVersion;
use tidewater_model::planted::plant;
use tidewater_schema::{Migration, publish};

fn cents() -> [String; 2] {
    column_conversion("quotes", ["price", "cents"], 0)
}

fn without(sql: &str, trigger: &str) -> String {
    let lines =
        sql.lines().filter(|it| !(it.starts_with("CREATE TRIGGER") && it.contains(trigger)));
    Vec::from_iter(lines).join("\n")
}

fn rebuild(columns: &str, values: &str) -> String {
    format!(
        "CREATE TABLE new(id INTEGER PRIMARY KEY, ref TEXT UNIQUE, title TEXT, {columns});
         INSERT INTO new SELECT id, ref, title, {values} FROM quotes; DROP TABLE quotes; ALTER TABLE new RENAME TO quotes;"
    )
}

#[test]
fn each_is_refused_until_it_abandons_the_original() {
    let ([expand, contract], [copy, moved]) =
        (cents(), table_copy(["quotes", "offers"], "price", 0));
    let slip = |right, wrong| expand.replacen(right, wrong, 1);
    let when = "WHEN new.price IS NOT new.cents / 100";
    let unfilled = slip("UPDATE quotes SET cents = price * 100;", "");
    let (untrigger, _) = contract.split_once("ALTER").unwrap();
    let default = |it| format!("ALTER TABLE quotes ALTER COLUMN {it} TO {it} INTEGER DEFAULT 0;");
    for (releases, cause) in [
        (
            vec![slip(when, "WHEN new.price <> old.price"), contract.clone()],
            "miss some writes of version 1",
        ),
        (vec![slip(when, "WHEN new.price > 0"), contract.clone()], "miss some writes of version 1"),
        (vec![slip(when, "WHEN new.title IS NOT 'void'"), contract.clone()], "'void'"),
        (vec![slip("new.id; END", "new.id AND price < 5000; END"), contract.clone()], "5000"),
        (
            vec![slip("cents INTEGER", "cents INTEGER DEFAULT 0"), contract.clone()],
            "with a default",
        ),
        (vec![expand.clone(), contract.clone() + &default("cents")], "with a default"),
        (vec![expand.clone(), contract.clone(), default("cents")], "with a default"),
        (vec![expand.clone(), default("cents")], "with a default"),
        (vec![default("price"), expand.clone(), contract.clone()], "miss some writes of version 4"),
        (vec![without(&expand, "price_added"), contract.clone()], "newer clients' inserts"),
        (vec![without(&expand, "price_changed"), contract.clone()], "newer clients' updates"),
        (vec![without(&copy, "offers_quotes_DELETE"), moved.clone()], "newer clients' deletes"),
        (vec![copy.replacen("old.id;", "old.id AND title IS NULL;", 1), moved], "DELETE FROM"),
        (
            vec![expand.clone(), rebuild("price INTEGER, cents INTEGER, flag", "price, cents, 1")],
            "no longer reach",
        ),
        (vec![unfilled.clone(), untrigger.into()], "no longer reach"),
        (vec![copy, "DROP TRIGGER quotes_offers_INSERT".into()], "no longer reach"),
        (
            vec![
                without(&unfilled, "cents_added"),
                "UPDATE quotes SET price = price".into(),
                contract.clone(),
            ],
            "such as INSERT",
        ),
    ] {
        let (last, earlier) = releases.split_last().unwrap();
        let mut fleet = published(&[&[QUOTES.to_owned()], earlier].concat()).unwrap();
        let refusal = fleet.try_publish(last, None).expect_err(&releases.join("\n")).cause;
        assert!(
            refusal.contains(cause) && refusal.contains("--abandon-writes quotes"),
            "{refusal}"
        );
        fleet.publish_abandoning(last, "quotes");
        fleet.publish("CREATE VIEW later AS SELECT 1");
    }
}

#[test]
fn retiring_its_clients_does_not_bring_back_the_writes_that_a_condition_skipped() {
    let [expand, contract] = cents();
    let slipped = expand.replacen("new.price IS NOT new.cents / 100", "new.price <> old.price", 1);
    let mut fleet = published(&[QUOTES, &slipped]).unwrap();
    assert!(fleet.try_publish(&contract, Some(3)).unwrap_err().cause.contains("miss some writes"));
    fleet
        .try_publish(&format!("UPDATE quotes SET cents = price * 100; {contract}"), Some(3))
        .unwrap();
}

#[test]
fn conditions_that_skip_only_impossible_rows_are_sound() {
    let [expand, contract] = cents();
    for (price, condition) in [
        ("price INTEGER NOT NULL", "new.price <> old.price"),
        ("price INTEGER NOT NULL CHECK (price > 10)", "new.price > 0"),
    ] {
        let expand = expand.replacen("new.price IS NOT new.cents / 100", condition, 1);
        published(&[&QUOTES.replace("price INTEGER", price), &expand, &contract]).unwrap();
    }
    let again = String::from_iter(expand.lines().skip(1));
    published(&[
        QUOTES,
        &expand,
        &(rebuild("price INTEGER, cents INTEGER, flag", "price, cents, 1") + &again),
    ])
    .unwrap();
}

#[test]
fn a_contraction_may_copy_again_but_not_correct_the_copy() {
    let [expand, contract] = cents();
    let (untrigger, drop) = contract.split_at(contract.find("ALTER").unwrap());
    let update = |set| format!("{untrigger} UPDATE quotes SET cents = {set}; {drop}");
    for (last, is_refused) in [
        (update("price * 100"), false),
        (update("100 * price WHERE cents IS NULL"), false),
        (rebuild("cents INTEGER", "cents"), false),
        (format!("UPDATE quotes SET cents = 4500 WHERE price IS NULL; {contract}"), false),
        (update("4500 WHERE price IS NULL"), true),
        (update("coalesce(price * 100, 4500)"), true),
        (update("price * 120"), true),
        (update("0 WHERE price > 90000"), true),
        (rebuild("cents INTEGER", "coalesce(cents, 1000)"), true),
    ] {
        let refusal = published(&[QUOTES, &expand, &last]).err();
        assert_eq!(
            refusal.map(|it| it.contains("would not see")),
            is_refused.then_some(true),
            "{last}"
        );
    }
}

fn publish_under(fleet: &mut Fleet, cluster_version: u32, sql: &str) {
    let (sql, cluster_version) = (sql.into(), ClusterVersion(cluster_version));
    let version = publish(&fleet.app, &Migration { sql, cluster_version, ..Migration::default() });
    fleet.app.push(Arc::new(version.unwrap()));
}

#[test]
fn a_repair_and_a_drop_that_0_5_0_published_go_on_taking_older_writes() {
    let mut fleet =
        published(&[QUOTES, "UPDATE quotes SET title = 'free' WHERE price = 0"]).unwrap();
    publish_under(&mut fleet, 4, "ALTER TABLE quotes DROP price");
    fleet.publish("DELETE FROM quotes");
    fleet.sql(1, "INSERT INTO quotes(price) VALUES (1)");
}

#[test]
fn nothing_is_converted_from_an_original_that_0_4_1_dropped() {
    for ([expand, contract], table, column) in [
        (cents(), "quotes", "cents"),
        (table_copy(["quotes", "offers"], "price", 0), "offers", "price"),
    ] {
        let mut fleet = published(&[QUOTES, &expand]).unwrap();
        fleet.sql(1, "INSERT INTO quotes(id, price) VALUES (1, 5)");
        plant(Some("let-writes-stray"));
        publish_under(&mut fleet, 3, &contract);
        // That version passed nothing back.
        plant(Some("forget-former-triggers"));
        fleet.sql(3, &format!("UPDATE {table} SET {column} = 900"));
        plant(None);
        fleet.app = fleet.app.versions().collect();
        for version in [1, 2] {
            fleet.sql(version, "UPDATE quotes SET price = price");
        }
        for write in
            ["UPDATE quotes SET price = price + 1", "REPLACE INTO quotes(id, price) VALUES (1, 6)"]
        {
            assert!(fleet.try_sql(1, write).unwrap_err().contains("--abandon-writes"), "{write}");
        }
        assert_eq!(fleet.sql(3, &format!("SELECT {column} FROM {table}")), "900");
    }
}

#[test]
fn an_older_client_keeps_a_dropped_total_whatever_becomes_of_the_stamp() {
    let trigger =
        |set| format!("CREATE TRIGGER t AFTER INSERT ON lines BEGIN UPDATE jobs SET {set}; END;");
    let first = "CREATE TABLE jobs(total, edits); CREATE TABLE lines(amount); INSERT INTO jobs VALUES (0, 0);".to_owned()
        + &trigger("total = (SELECT sum(amount) FROM lines), edits = edits + 1");
    for successor in [String::new(), trigger("edits = edits + 1")] {
        let mut fleet = published(&[
            &first,
            &format!("DROP TRIGGER t; ALTER TABLE jobs DROP total; {successor}"),
        ])
        .unwrap();
        fleet.sql(1, "INSERT INTO lines VALUES (30), (45)");
        assert_eq!(fleet.sql(1, "SELECT * FROM jobs"), "75|2");
    }
}

#[test]
fn a_write_that_is_passed_back_keeps_the_originals_total_up() {
    let counting = "CREATE TABLE totals(n); INSERT INTO totals VALUES (0);
        CREATE TRIGGER n AFTER INSERT ON quotes BEGIN UPDATE totals SET n = n + 1; END;";
    let [expand, contract] = table_copy(["quotes", "offers"], "price", 0);
    let mut fleet = published(&[QUOTES.to_owned() + counting, expand, contract]).unwrap();
    fleet.sql(3, "INSERT INTO offers(title) VALUES ('Pump')");
    fleet.sql(1, "INSERT INTO quotes(title) VALUES ('Tap')");
    assert_eq!(fleet.sql(1, "SELECT n FROM totals"), "2");
}

#[test]
fn a_derived_columns_own_triggers_fire_for_an_older_clients_insert() {
    let release = "ALTER TABLE quotes ADD key; CREATE TABLE keys(key);
        CREATE TRIGGER a AFTER INSERT ON quotes BEGIN UPDATE quotes SET key = lower(new.title) WHERE id = new.id; END;
        CREATE TRIGGER b AFTER UPDATE OF key ON quotes BEGIN INSERT INTO keys VALUES (new.key); END;";
    let mut fleet = published(&[QUOTES, release]).unwrap();
    fleet.sql(1, "INSERT INTO quotes(title) VALUES ('Pump')");
    assert_eq!(fleet.sql(2, "SELECT key FROM keys"), "'pump'");
}

#[test]
fn a_column_may_move_into_a_child_table() {
    let back = "BEGIN UPDATE quotes SET title = new.title WHERE id = new.of AND title IS NOT new.title; END;";
    let forward = "BEGIN DELETE FROM titles WHERE of = new.id AND new.title ISNULL;
        INSERT INTO titles SELECT new.id, new.title WHERE new.title NOTNULL
        ON CONFLICT DO UPDATE SET title = excluded.title WHERE title IS NOT excluded.title; END;";
    let expand = format!(
        "CREATE TABLE titles(of INTEGER PRIMARY KEY REFERENCES quotes ON DELETE CASCADE, title TEXT);
         INSERT INTO titles SELECT id, title FROM quotes WHERE title NOTNULL;
         CREATE TRIGGER a AFTER INSERT ON quotes {forward} CREATE TRIGGER b AFTER UPDATE OF title ON quotes {forward}
         CREATE TRIGGER c AFTER INSERT ON titles {back} CREATE TRIGGER d AFTER UPDATE ON titles {back}"
    );
    let contract =
        "DROP TRIGGER a; DROP TRIGGER b; DROP TRIGGER c; DROP TRIGGER d; DROP TRIGGER IF EXISTS e;
        ALTER TABLE quotes DROP title";
    let refusal = published(&[QUOTES, &expand, contract]).err().unwrap();
    assert!(refusal.contains("newer clients' deletes of titles"), "{refusal}");
    let clear = "CREATE TRIGGER e AFTER DELETE ON titles BEGIN UPDATE quotes SET title = NULL WHERE id = old.of; END";
    let mut fleet = published(&[QUOTES, &(expand + clear), contract]).unwrap();
    fleet.sql(1, "INSERT INTO quotes(id) VALUES (1)");
    fleet.sql(3, "INSERT INTO titles VALUES (1, 'Pump')");
    assert_eq!(fleet.sql(1, "SELECT title FROM quotes"), "'Pump'");
    fleet.sql(3, "DELETE FROM titles");
    assert_eq!(fleet.sql(1, "SELECT title FROM quotes"), "NULL");
}
