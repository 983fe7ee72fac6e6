//! Releases that move data, beside older clients that go on writing.

use crate::fleet::Fleet;
use tidewater_model::Timestamp;
use tidewater_model::planted::plant;
use tidewater_schema::{Migration, publish, withdraw};

const JOBS: &str = "CREATE TABLE sites(id INTEGER PRIMARY KEY, name);
    CREATE TABLE jobs(id INTEGER PRIMARY KEY, title, price INT, site REFERENCES sites ON DELETE CASCADE);
    CREATE TABLE leads(id INTEGER PRIMARY KEY, title); CREATE TABLE log(what);";
const CONVERT: &str = "ALTER TABLE jobs ADD cents INT; UPDATE jobs SET cents = price * 100;";
const DROP: &str = "ALTER TABLE jobs DROP price;";
const COPY: &str = "CREATE TABLE tasks(id INTEGER PRIMARY KEY, title, urgent);
    INSERT INTO tasks(id, title) SELECT id, title FROM jobs;";

/// Triggers that keep one column of `jobs` at a multiple of another.
fn keeping_up(from: &str, to: &str, factor: u32) -> [String; 2] {
    let body =
        format!("BEGIN UPDATE jobs SET {to} = new.{from} * {factor} WHERE id = new.id; END;");
    [
        format!("CREATE TRIGGER add_{to} AFTER INSERT ON jobs WHEN new.{to} IS NULL {body}"),
        format!("CREATE TRIGGER set_{to} AFTER UPDATE OF {from} ON jobs {body}"),
    ]
}

fn contract(from: &str, to: &str) -> String {
    format!(
        "DROP TRIGGER IF EXISTS add_{to}; DROP TRIGGER IF EXISTS set_{to}; ALTER TABLE jobs DROP {from};"
    )
}

fn rebuild(columns: &str, values: &str) -> String {
    format!(
        "CREATE TABLE new(id INTEGER PRIMARY KEY, {columns}); INSERT INTO new SELECT id, {values} FROM jobs;
         DROP TABLE jobs; ALTER TABLE new RENAME TO jobs;"
    )
}

/// The planted bug accepts what earlier versions of Tidewater did.
fn publish_unchecked(fleet: &mut Fleet, sql: &str) {
    plant(Some("let-writes-stray"));
    fleet.publish(sql);
    plant(None);
}

/// Its triggers go in one direction, so a contraction must abandon older clients' writes. They still fire.
fn expanded() -> Fleet {
    let mut fleet = Fleet::new(JOBS);
    fleet.sql(1, "INSERT INTO jobs(id, price) VALUES (1, 5)");
    fleet.publish(&(CONVERT.to_owned() + &keeping_up("price", "cents", 100).concat()));
    fleet
}

#[test]
fn each_kind_of_move_is_refused_until_it_retires_or_abandons() {
    let places = "CREATE TABLE places(id INTEGER PRIMARY KEY, name); INSERT INTO places SELECT * FROM sites;";
    let repoint = "ALTER TABLE jobs ALTER COLUMN site TO site REFERENCES places";
    let [adds, sets] = keeping_up("price", "cents", 100);
    for (earlier, sql, name) in [
        (String::new(), format!("{CONVERT} {DROP}"), "jobs.price"),
        (CONVERT.into(), DROP.into(), "jobs.price"),
        (format!("{CONVERT} {adds}"), contract("price", "cents"), "jobs.price"),
        (format!("{CONVERT} {sets}"), contract("price", "cents"), "jobs.price"),
        (String::new(), rebuild("title, site, cents", "title, site, price * 100"), "jobs.price"),
        (
            String::new(),
            format!(
                "ALTER TABLE jobs ADD cents; {sets} UPDATE jobs SET price = price; {}",
                contract("price", "cents")
            ),
            "jobs.price",
        ),
        (String::new(), format!("UPDATE jobs SET title = title || price; {DROP}"), "jobs.price"),
        (
            String::new(),
            format!("CREATE TABLE prices AS SELECT id, price FROM jobs; {DROP}"),
            "jobs.price",
        ),
        (String::new(), format!("{COPY} DROP TABLE jobs"), "jobs"),
        (COPY.into(), "DROP TABLE jobs".into(), "jobs"),
        (String::new(), rebuild("title, site", "coalesce(title, price), site"), "jobs.price"),
        (
            String::new(),
            format!(
                "CREATE VIRTUAL TABLE r USING rtree(id, a, b); INSERT INTO r SELECT id, price, price FROM jobs; {DROP}"
            ),
            "jobs.price",
        ),
        (
            COPY.into(),
            "ALTER TABLE jobs RENAME TO old; CREATE VIEW jobs AS SELECT * FROM tasks".into(),
            "jobs",
        ),
        (
            String::new(),
            "INSERT INTO jobs(title) SELECT title FROM leads; DROP TABLE leads".into(),
            "leads",
        ),
        (
            "CREATE TABLE via AS SELECT * FROM leads".into(),
            "INSERT INTO log SELECT title FROM via; DROP TABLE via; DROP TABLE leads".into(),
            "leads",
        ),
        (String::new(), format!("{places} {repoint}"), "sites"),
        (places.into(), repoint.into(), "sites"),
    ] {
        let fleet = || {
            let mut fleet = Fleet::new(JOBS);
            fleet.publish(&earlier);
            fleet
        };
        let refusal = fleet().refusal(&sql);
        assert!(refusal.contains("--retire-before") && refusal.contains("triggers"), "{refusal}");
        assert!(fleet().try_abandoning(&sql, None, &["log", "jobs.title"]).is_err(), "{sql}");
        // Retiring the older versions doesn't bring back what they wrote after an earlier copy.
        let retiring = fleet().try_publish(&sql, Some(3)).map_err(|it| it.cause);
        assert_eq!(retiring.is_err_and(|it| it.contains("may lack")), !earlier.is_empty(), "{sql}");
        fleet().try_abandoning(&sql, Some(3), &[name]).expect(&sql);
        let mut fleet = fleet();
        fleet.try_abandoning(&sql, None, &[name, "via"]).expect(&sql);
        // What has been abandoned is neither refused later, nor guarded.
        fleet.publish("DELETE FROM log");
        fleet.sql(1, "INSERT INTO sites VALUES (1, 'North')");
        fleet.sql(1, "INSERT INTO leads VALUES (1, 'Pump')");
        fleet.sql(1, "INSERT INTO jobs VALUES (1, 'Pump', 5, NULL)");
    }
}

#[test]
fn what_moves_nothing_is_published() {
    let touch =
        "CREATE TRIGGER touch AFTER UPDATE ON jobs BEGIN INSERT INTO log VALUES (new.title); END;";
    let same = rebuild("title, price INT CHECK (price > 0), site", "title, price, site");
    for releases in [
        vec![DROP, "DROP TABLE jobs"],
        vec![CONVERT, "ALTER TABLE jobs DROP cents", DROP],
        vec![COPY, "ALTER TABLE jobs DROP price", "DROP TABLE tasks", "DROP TABLE jobs"],
        vec!["DELETE FROM jobs WHERE price IS NULL; UPDATE jobs SET price = price + 1", DROP],
        vec![touch, "UPDATE jobs SET price = price * 2", DROP],
        vec!["UPDATE jobs SET price = price * 2, title = lower(title)", DROP],
        vec![&format!("{same} {touch}"), &format!("{same} {touch}"), DROP],
        vec![&rebuild("title, site, rank", "title, site, length(title)")],
    ] {
        let mut fleet = Fleet::new(JOBS);
        releases.iter().for_each(|sql| fleet.try_publish(sql, None).expect(sql));
    }
}

#[test]
fn older_clients_keep_a_column_up_through_several_conversions() {
    for last in
        [contract("price", "cents"), rebuild("title, site, cents INT", "title, site, cents")]
    {
        let mut fleet = expanded();
        fleet.publish_abandoning(&last, "jobs.price");
        fleet.publish("ALTER TABLE jobs ADD tax; UPDATE jobs SET tax = 1");
        fleet.publish(&format!(
            "ALTER TABLE jobs ADD mills; UPDATE jobs SET mills = cents * 10; {}",
            keeping_up("cents", "mills", 10).concat()
        ));
        let last = contract("cents", "mills") + "ALTER TABLE jobs RENAME mills TO price";
        fleet.publish_abandoning(&last, "jobs.cents");
        fleet.sql(1, "UPDATE jobs SET price = 9");
        fleet.sql(1, "INSERT INTO jobs(id, price) VALUES (2, 2)");
        fleet.sql(3, "INSERT INTO jobs(id, cents) VALUES (3, 30)");
        fleet.sql(6, "INSERT INTO jobs(id, price) VALUES (4, 4)");
        assert_eq!(fleet.sql(6, "SELECT price FROM jobs"), "9000 2000 300 4");
    }
}

#[test]
fn an_older_clients_replace_reaches_the_column_that_triggers_keep_up() {
    let mut fleet = expanded();
    fleet.publish("ALTER TABLE jobs ADD note; UPDATE jobs SET note = 'kept'");
    for (newest, price) in [(3, 7), (4, 8)] {
        fleet.sql(1, &format!("REPLACE INTO jobs(id, price) VALUES (1, {price})"));
        assert_eq!(fleet.sql(newest, "SELECT cents, note FROM jobs"), format!("{price}00|'kept'"));
        let next = if newest == 3 { contract("price", "cents") } else { String::new() };
        fleet.publish_abandoning(&next, "jobs.price");
    }
}

#[test]
fn a_trigger_that_is_replaced_as_its_column_goes_fires_only_once() {
    let audit = |what: &str| {
        format!(
            "CREATE TRIGGER audit AFTER INSERT ON jobs BEGIN INSERT INTO log VALUES ({what}); END;"
        )
    };
    let (drop, new) = (format!("DROP TRIGGER audit; {DROP}"), audit("new.title"));
    for (releases, logged) in [
        ([format!("{drop} {new}"), String::new()], "'Pump'"),
        ([drop.clone(), new], "'Pump'"),
        ([drop, String::new()], "5"),
    ] {
        let mut fleet = Fleet::new(&(JOBS.to_owned() + &audit("new.price")));
        releases.iter().for_each(|sql| fleet.publish(sql));
        fleet.sql(1, "INSERT INTO jobs(title, price) VALUES ('Pump', 5)");
        assert_eq!(fleet.sql(3, "SELECT * FROM log"), logged);
    }
}

#[test]
fn a_copied_table_needs_a_trigger_for_each_kind_of_write() {
    let triggers = [
        "CREATE TRIGGER i AFTER INSERT ON jobs BEGIN INSERT INTO tasks(id, title) VALUES (new.id, new.title); END;",
        "CREATE TRIGGER u AFTER UPDATE ON jobs BEGIN UPDATE tasks SET title = new.title WHERE id = old.id; END;",
        "CREATE TRIGGER d AFTER DELETE ON jobs BEGIN DELETE FROM tasks WHERE id = old.id; END;",
    ];
    for (at, (kind, decoy)) in [
        ("inserts", "CREATE TRIGGER i AFTER INSERT ON jobs BEGIN SELECT count(*) FROM tasks; END;"),
        (
            "updates",
            "CREATE TRIGGER u AFTER UPDATE ON jobs BEGIN UPDATE tasks SET urgent = new.title; END;",
        ),
        (
            "deletes",
            "CREATE TRIGGER d AFTER DELETE ON jobs BEGIN INSERT INTO log VALUES ('tasks'); END;",
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let (mut fleet, mut some) = (Fleet::new(JOBS), triggers);
        some[at] = decoy;
        fleet.publish(&(COPY.to_owned() + &some.concat()));
        let refusal = fleet.refusal("DROP TABLE jobs");
        assert!(refusal.contains(&format!("its {kind} in tasks.")), "{refusal}");
    }
    let mut fleet = Fleet::new(JOBS);
    fleet.publish(&(COPY.to_owned() + &triggers.concat()));
    assert!(fleet.refusal("DROP TABLE jobs").contains("pass those writes back"));
    publish_unchecked(&mut fleet, "DROP TABLE jobs");
    fleet.sql(1, "INSERT INTO jobs(id, title) VALUES (1, 'Pump'), (2, 'Valve')");
    fleet.sql(1, "UPDATE jobs SET title = 'Drain', id = id");
    fleet.sql(1, "DELETE FROM jobs WHERE id = 1");
    let refusal = fleet.try_sql(1, "UPDATE jobs SET id = 3").unwrap_err();
    assert!(refusal.contains("newer clients would never see this write"), "{refusal}");
    assert_eq!(fleet.sql(3, "SELECT id, title FROM tasks"), "2|'Drain'");
}

#[test]
fn triggers_that_pass_writes_on_stay_while_an_older_version_needs_them() {
    let mut fleet = expanded();
    fleet.publish("ALTER TABLE jobs RENAME price TO was; ALTER TABLE jobs RENAME cents TO price");
    assert!(fleet.refusal("DROP TRIGGER set_cents").contains("--abandon-writes jobs.price"));
}

#[test]
fn a_withdrawal_drops_writes_to_a_copy_only_if_it_names_that() {
    let withdrawn = |fleet: &Fleet, names: &[&str]| {
        let names = Vec::from_iter(names.iter().map(|it| it.to_string()));
        withdraw(&fleet.app, Timestamp::default(), &names, Default::default())
            .map_err(|it| it.cause)
    };
    let mut fleet = Fleet::new(JOBS);
    fleet.try_abandoning(&format!("{COPY} DROP TABLE jobs"), None, &["jobs"]).unwrap();
    assert!(withdrawn(&fleet, &["jobs"]).unwrap_err().ends_with("--abandon-writes tasks"));
    withdrawn(&fleet, &["Tasks"]).unwrap();

    let mut fleet = expanded();
    withdrawn(&fleet, &[]).unwrap();
    fleet.publish_abandoning(&contract("price", "cents"), "jobs.price");
    fleet.app = withdrawn(&fleet, &[]).unwrap();
    assert!(withdrawn(&fleet, &[]).unwrap_err().ends_with("--abandon-writes jobs.cents"));
    withdrawn(&fleet, &["jobs.cents"]).unwrap();
}

#[test]
fn data_moves_from_under_a_live_version_only_once_an_update_is_finalized() {
    for (fleet, sql) in
        [(Fleet::new(JOBS), format!("{CONVERT} {DROP}")), (expanded(), contract("price", "cents"))]
    {
        let cluster_version = tidewater_formats::cluster::ClusterVersion(3);
        let migration = Migration {
            sql,
            abandon_writes: vec!["jobs".into()],
            cluster_version,
            ..Migration::default()
        };
        assert!(publish(&fleet.app, &migration).unwrap_err().cause.contains("finalize first"));
    }
}

#[test]
fn a_table_that_a_cascade_reaches_is_not_dropped_from_under_its_index_or_total() {
    let search = "CREATE VIRTUAL TABLE search USING fts5(title);";
    for (on, body, drops, is_refused) in [
        ("DELETE ON jobs", "DELETE FROM search WHERE rowid = old.id", "DROP TABLE jobs", true),
        ("DELETE ON jobs", "UPDATE log SET what = what - 1", "DROP TABLE jobs", true),
        ("DELETE ON jobs", "INSERT INTO log VALUES (old.id)", "DROP TABLE jobs", false),
        ("DELETE ON jobs", "DELETE FROM search", "DROP TABLE jobs; DROP TABLE sites", false),
        ("INSERT ON jobs", "INSERT INTO search VALUES (new.title)", "DROP TABLE jobs", false),
        ("DELETE ON leads", "DELETE FROM search", "DROP TABLE leads", false),
    ] {
        let mut fleet =
            Fleet::new(&format!("{JOBS} {search} CREATE TRIGGER t AFTER {on} BEGIN {body}; END"));
        let refusal = fleet.try_publish(drops, None).err();
        assert_eq!(
            refusal.is_some_and(|it| it.cause.contains("without firing")),
            is_refused,
            "{body}"
        );
        fleet.try_publish(if is_refused { drops } else { "" }, Some(2)).unwrap();
    }
}

/// The planted bug publishes as Tidewater 0.4.1 did.
#[test]
fn a_migration_may_not_cascade_into_a_table_that_was_dropped_from_under_its_index() {
    let mut fleet = Fleet::new(&format!(
        "{JOBS} CREATE VIRTUAL TABLE search USING fts5(title);
         CREATE TRIGGER t AFTER DELETE ON jobs BEGIN DELETE FROM search WHERE rowid = old.id; END"
    ));
    plant(Some("drop-kept-up-tables"));
    fleet.publish("DROP TABLE jobs");
    plant(None);
    fleet.publish("DELETE FROM leads; UPDATE sites SET name = 'North'");
    assert!(fleet.refusal("DELETE FROM sites").contains("without firing"));
    fleet.try_publish("DELETE FROM sites", Some(2)).unwrap();
}

#[test]
fn an_own_trigger_serves_older_clients_once_its_table_is_dropped() {
    let mut fleet = Fleet::new(JOBS);
    fleet.sql(1, "CREATE TABLE visits(site)");
    fleet.sql(1, "CREATE TRIGGER i AFTER INSERT ON visits BEGIN INSERT INTO leads(title) VALUES (new.site); END");
    fleet.sql(1, "CREATE TRIGGER d AFTER DELETE ON visits BEGIN DELETE FROM leads WHERE title = old.site; END");
    fleet.sql(1, "INSERT INTO visits VALUES ('mill')");
    fleet.publish("DROP TABLE leads");
    fleet.sql(1, "INSERT INTO visits VALUES ('quay')");
    fleet.sql(1, "DELETE FROM visits WHERE site = 'mill'");
    assert_eq!(fleet.sql(1, "SELECT title FROM leads"), "'quay'");
}

#[test]
fn triggers_that_came_after_the_copy_need_another_copy() {
    let mut fleet = Fleet::new(JOBS);
    fleet.publish(CONVERT);
    fleet.sql(1, "INSERT INTO jobs(id, price) VALUES (1, 5)");
    fleet.publish(BOTH_COLUMNS);
    let last =
        "DROP TRIGGER add_price; DROP TRIGGER set_price;".to_owned() + &contract("price", "cents");
    assert!(fleet.refusal(&last).contains("Copy every row again"));
    fleet.publish(&format!("UPDATE jobs SET cents = price * 100; {last}"));
    assert_eq!(fleet.sql(4, "SELECT cents FROM jobs"), "500");
}

#[test]
fn a_copy_without_triggers_is_stale_however_its_older_clients_are_retired() {
    let again = "UPDATE jobs SET cents = price * 100;";
    for (retired_before, retire_before) in
        [(None, Some(2)), (None, Some(4)), (Some(2), None), (Some(3), Some(4))]
    {
        let mut fleet = Fleet::new(JOBS);
        fleet.publish(CONVERT);
        fleet.sql(1, "INSERT INTO jobs(id, price) VALUES (1, 5)");
        fleet.try_publish("", retired_before).unwrap();
        let refusal = fleet.try_publish(DROP, retire_before).unwrap_err().cause;
        assert!(refusal.ends_with("--abandon-writes jobs.price"), "{refusal}");
        fleet.try_publish(&format!("{again} {DROP}"), Some(4)).unwrap();
        assert_eq!(fleet.sql(4, "SELECT cents FROM jobs"), "500");
    }
}

#[test]
fn a_copy_that_no_older_client_could_miss_needs_no_option() {
    let mut fleet = Fleet::new(JOBS);
    fleet.try_publish(CONVERT, Some(2)).unwrap();
    fleet.try_publish(DROP, Some(3)).unwrap();

    let mut fleet = expanded();
    fleet.try_publish("", Some(2)).unwrap();
    fleet.publish("DROP TRIGGER add_cents; DROP TRIGGER set_cents");
    fleet.try_publish(DROP, Some(4)).unwrap();
}

#[test]
fn a_second_copy_counts_only_if_nothing_of_the_first_survives_it() {
    let split = "ALTER TABLE jobs ADD a; ALTER TABLE jobs ADD b; UPDATE jobs SET a = price / 10, b = price % 10;";
    let fill = "INTO tasks(id, title) SELECT id, title FROM jobs";
    let set = "UPDATE jobs SET cents =";
    for (first, second, is_whole) in [
        (CONVERT, format!("{set} price * 100"), true),
        (CONVERT, format!("{set} NULL; {set} price * 100 WHERE price > 0"), true),
        (CONVERT, format!("{set} price * 100 WHERE cents IS NULL"), false),
        (CONVERT, format!("{set} price * 100 WHERE id > 1000"), false),
        (CONVERT, format!("{set} coalesce(cents, price * 100)"), false),
        (CONVERT, format!("{set} price * 100 FROM sites"), false),
        (CONVERT, format!("UPDATE jobs SET site = cents; {set} ifnull(site, price * 100)"), false),
        (
            CONVERT,
            rebuild("title, price, site, cents", "title, price, site, ifnull(cents, price)"),
            false,
        ),
        (split, "UPDATE jobs SET (a, b) = (price / 10, price % 10)".into(), true),
        (split, "UPDATE jobs SET a = price / 10".into(), false),
        (COPY, format!("DELETE FROM tasks; INSERT {fill}"), true),
        (COPY, format!("DROP TABLE tasks; {COPY}"), true),
        (COPY, format!("INSERT OR IGNORE {fill}"), false),
        (COPY, format!("REPLACE {fill}"), false),
        (COPY, format!("INSERT {fill} WHERE id NOT IN (SELECT id FROM tasks)"), false),
        (COPY, format!("DELETE FROM tasks WHERE urgent; INSERT OR IGNORE {fill}"), false),
        (
            COPY,
            "UPDATE tasks SET title = (SELECT title FROM jobs WHERE id = tasks.id)".into(),
            false,
        ),
    ] {
        let drop = if first == COPY { "DROP TABLE jobs" } else { DROP };
        let mut fleet = Fleet::new(JOBS);
        fleet.publish(first);
        let refusal = fleet.try_publish(&format!("{second}; {drop}"), Some(3)).err();
        assert_eq!(
            refusal.map(|it| it.cause.contains("may lack")),
            (!is_whole).then_some(true),
            "{second}"
        );
    }
    // The triggers come too late, and so does a copy of the missing rows beside them.
    let mut fleet = Fleet::new(JOBS);
    fleet.publish(CONVERT);
    let triggers = keeping_up("price", "cents", 100).concat();
    fleet.publish(&format!("{set} price * 100 WHERE cents IS NULL; {triggers}"));
    assert!(fleet.refusal(&contract("price", "cents")).contains("version 2 had no trigger"));
}

const BOTH_WAYS: &str = "CREATE TABLE tasks(id INTEGER PRIMARY KEY, title, cents);
    INSERT INTO tasks SELECT id, title, price * 100 FROM jobs;
    CREATE TRIGGER ji AFTER INSERT ON jobs WHEN new.id NOT IN (SELECT id FROM tasks)
    BEGIN INSERT INTO tasks VALUES (new.id, new.title, new.price * 100); END;
    CREATE TRIGGER ju AFTER UPDATE ON jobs
    BEGIN UPDATE tasks SET title = new.title, cents = new.price * 100 WHERE id = new.id; END;
    CREATE TRIGGER jd AFTER DELETE ON jobs BEGIN DELETE FROM tasks WHERE id = old.id; END;
    CREATE TRIGGER ti AFTER INSERT ON tasks WHEN new.id NOT IN (SELECT id FROM jobs)
    BEGIN INSERT INTO jobs(id, title, price) VALUES (new.id, new.title, new.cents / 100); END;
    CREATE TRIGGER tu AFTER UPDATE ON tasks
    BEGIN UPDATE jobs SET title = new.title, price = new.cents / 100 WHERE id = new.id; END;
    CREATE TRIGGER td AFTER DELETE ON tasks BEGIN DELETE FROM jobs WHERE id = old.id; END;";
const DROP_JOBS: &str = "DROP TRIGGER ti; DROP TRIGGER tu; DROP TRIGGER td; DROP TABLE jobs;";

#[test]
fn newer_clients_go_on_passing_their_writes_back_while_the_original_is_live() {
    let mut fleet = Fleet::new(JOBS);
    fleet.publish(BOTH_WAYS);
    fleet.publish(DROP_JOBS);
    fleet.publish("ALTER TABLE tasks RENAME TO jobs; ALTER TABLE jobs RENAME cents TO price");
    fleet.sql(3, "INSERT INTO tasks(title, cents) VALUES ('Pump', 500), ('Drain', 0)");
    fleet.sql(1, "INSERT INTO jobs(title, price) VALUES ('Tap', 2)");
    fleet.sql(4, "UPDATE jobs SET price = 900 WHERE id = 1");
    fleet.sql(4, "DELETE FROM jobs WHERE id = 2");
    fleet.sql(1, "UPDATE jobs SET title = 'Valve' WHERE id = 1");
    assert_eq!(fleet.sql(1, "SELECT id, title, price FROM jobs"), "1|'Valve'|9 3|'Tap'|2");
    fleet.try_publish("", Some(3)).unwrap();
    fleet.sql(5, "INSERT INTO jobs VALUES (4, 'Tank', 1)");
    assert_eq!(fleet.sql(5, "SELECT * FROM jobs"), "1|'Valve'|900 3|'Tap'|200 4|'Tank'|1");
}

#[test]
fn a_total_that_moves_to_the_copy_counts_an_older_clients_row_once() {
    let counting = |table: &str| {
        format!(
            "CREATE TRIGGER n AFTER INSERT ON {table} BEGIN UPDATE log SET what = what + 1; END;"
        )
    };
    let mut fleet = Fleet::new(&format!("{JOBS} INSERT INTO log VALUES (0); {}", counting("jobs")));
    fleet.publish(BOTH_WAYS);
    fleet.publish(&format!("{DROP_JOBS} {}", counting("tasks")));
    fleet.sql(1, "INSERT INTO jobs(title) VALUES ('Pump')");
    fleet.sql(3, "INSERT INTO tasks(title) VALUES ('Tap')");
    assert_eq!(fleet.sql(3, "SELECT what FROM log"), "2");
}

#[test]
fn a_new_trigger_on_the_new_column_does_not_replace_the_one_that_fills_it() {
    let mut fleet = expanded();
    let floor = "CREATE TRIGGER floor AFTER INSERT ON jobs WHEN new.cents < 0
        BEGIN UPDATE jobs SET cents = 0 WHERE id = new.id; END;";
    fleet.publish_abandoning(&(contract("price", "cents") + floor), "jobs.price");
    fleet.sql(1, "INSERT INTO jobs(id, price) VALUES (2, 7)");
    assert_eq!(fleet.sql(3, "SELECT cents FROM jobs"), "500 700");
}

#[test]
fn a_move_that_was_published_unchecked_fails_older_writes_until_they_are_abandoned() {
    for (sql, stray, harmless) in [
        (
            format!("{CONVERT} {DROP}"),
            "UPDATE jobs SET price = 9",
            "UPDATE jobs SET title = 1, price = price",
        ),
        (format!("{CONVERT} {DROP}"), "INSERT INTO jobs(price) VALUES (9)", "DELETE FROM jobs"),
        (
            format!("{COPY} DROP TABLE jobs"),
            "INSERT INTO jobs(price) VALUES (9)",
            "UPDATE jobs SET price = 1",
        ),
        (format!("{COPY} DROP TABLE jobs"), "DELETE FROM jobs", "INSERT INTO leads VALUES (1, 1)"),
    ] {
        let mut fleet = Fleet::new(JOBS);
        fleet.sql(1, "INSERT INTO jobs(id, price) VALUES (1, 5)");
        publish_unchecked(&mut fleet, &sql);
        fleet.publish("DELETE FROM log");
        assert!(fleet.try_sql(1, stray).unwrap_err().contains("--abandon-writes jobs"), "{stray}");
        fleet.sql(1, harmless);
        fleet.publish_abandoning("", "jobs");
        fleet.sql(1, stray);
    }
}

#[test]
fn an_older_clients_replace_keeps_a_computed_column_unless_it_changes_the_inputs() {
    let mut fleet = expanded();
    let closing =
        "WHEN new.title = 'done' BEGIN UPDATE jobs SET owner = NULL WHERE id = new.id; END;";
    fleet.publish(&format!(
        "ALTER TABLE jobs ADD owner; CREATE TRIGGER a AFTER INSERT ON jobs {closing}
         CREATE TRIGGER b AFTER UPDATE OF title ON jobs {closing}"
    ));
    fleet.sql(3, "UPDATE jobs SET cents = 550, owner = 'Ann'");
    for (rows, expected) in [
        ("(1, 'open', 5, NULL)", "550|'Ann'"),
        ("(1, 'open', '5', NULL), (2, 'new', 1, NULL)", "550|'Ann' 100|NULL"),
        ("(1, 'held', NULL, NULL)", "NULL|'Ann' 100|NULL"),
    ] {
        fleet.sql(1, &format!("REPLACE INTO jobs VALUES {rows}"));
        assert_eq!(fleet.sql(3, "SELECT cents, owner FROM jobs"), expected, "{rows}");
    }
}

#[test]
fn a_migration_may_not_write_what_clients_pass_back() {
    for sql in [
        "UPDATE tasks SET cents = 0",
        "INSERT INTO tasks(title) VALUES ('Seed')",
        "DELETE FROM tasks",
    ] {
        let mut fleet = Fleet::new(JOBS);
        fleet.publish(BOTH_WAYS);
        assert!(fleet.refusal(&format!("{DROP_JOBS} {sql}")).contains("would not see"), "{sql}");
        fleet.publish(&format!("UPDATE tasks SET cents = (SELECT price * 100 FROM jobs WHERE id = tasks.id); {DROP_JOBS}"));
        fleet.publish("ALTER TABLE tasks ADD note; UPDATE tasks SET note = title");
        assert!(fleet.refusal(sql).contains("--retire-before 3"), "{sql}");
        fleet.try_publish(sql, Some(3)).unwrap();
    }
}

#[test]
fn a_replace_keeps_a_column_that_its_trigger_might_not_fill_again() {
    let mut fleet = Fleet::new(JOBS);
    let body = "WHEN new.title = 'done' AND new.day IS NULL BEGIN UPDATE jobs SET day = 7 WHERE id = new.id; END;";
    fleet.publish(&format!(
        "ALTER TABLE jobs ADD day; CREATE TRIGGER a AFTER INSERT ON jobs {body}
         CREATE TRIGGER b AFTER UPDATE OF title ON jobs {body}"
    ));
    for title in ["done", "billed"] {
        fleet.sql(1, &format!("REPLACE INTO jobs(id, title) VALUES (1, '{title}')"));
        assert_eq!(fleet.sql(2, "SELECT day FROM jobs"), "7");
    }
}

#[test]
fn a_withdrawn_release_without_the_triggers_leaves_a_gap() {
    let mut fleet = expanded();
    publish_unchecked(&mut fleet, "DROP TRIGGER set_cents");
    fleet.app = withdraw(&fleet.app, Timestamp::default(), &[], Default::default()).unwrap();
    assert!(fleet.refusal(&contract("price", "cents")).contains("version 3 had no trigger"));
}

#[test]
fn what_an_earlier_release_set_from_a_column_counts_beside_its_sound_conversion() {
    let mut fleet = Fleet::new(JOBS);
    fleet.sql(1, "INSERT INTO jobs(id, price) VALUES (1, 5)");
    fleet.publish("UPDATE jobs SET title = ifnull(title, price)");
    fleet.publish(&(CONVERT.to_owned() + &keeping_up("price", "cents", 100).concat()));
    let refusal = fleet.refusal(&contract("price", "cents"));
    assert!(refusal.contains("in jobs.title.") && !refusal.contains("jobs.cents"), "{refusal}");
    fleet.publish_abandoning(&contract("price", "cents"), "jobs.price");
    fleet.sql(1, "UPDATE jobs SET price = 9");
    assert_eq!(fleet.sql(4, "SELECT cents FROM jobs"), "900");
}

#[test]
fn a_summary_and_a_backup_are_no_copies_but_choosing_rows_is() {
    let count = |result: &str| {
        format!(
            "ALTER TABLE sites ADD n; UPDATE sites SET n = (SELECT {result} FROM jobs WHERE site = sites.id)"
        )
    };
    let (repair, table) = ("UPDATE jobs SET title = 'free' WHERE price = 0", "DROP TABLE jobs");
    let backup = "CREATE TABLE jobs_2026 AS SELECT * FROM jobs";
    for (earlier, drop, is_move) in [
        (repair, DROP, true),
        ("UPDATE sites SET name = 'busy' WHERE id IN (SELECT site FROM jobs)", table, true),
        (&count("count(*)"), table, false),
        (&count("coalesce(sum(price), 0)"), DROP, false),
        (backup, DROP, false),
        ("", &format!("{backup}; {DROP}"), false),
        ("", &format!("{repair}; {DROP}"), true),
        ("ALTER TABLE jobs ADD state; UPDATE jobs SET state = 'free' WHERE price = 0", DROP, true),
        ("UPDATE jobs SET title = price WHERE price > 0", DROP, true),
        ("UPDATE jobs SET site = price; UPDATE jobs SET title = site WHERE price", DROP, true),
        ("UPDATE jobs SET title = (SELECT sum(id * price) FROM leads)", DROP, true),
        (&count("max(price)"), DROP, true),
        (&count("group_concat(title)"), table, true),
        (&count("count(*) * price"), DROP, true),
        (backup, table, true),
        (
            &format!(
                "{backup}; ALTER TABLE jobs ADD n; UPDATE jobs SET n = (SELECT price FROM jobs_2026)"
            ),
            DROP,
            true,
        ),
        ("INSERT INTO leads SELECT id, title FROM jobs WHERE price > 0", DROP, true),
        ("INSERT INTO leads SELECT id, title FROM jobs ORDER BY price", DROP, false),
        (backup, &format!("ALTER TABLE jobs_2026 DROP title; {DROP}"), true),
    ] {
        let mut fleet = Fleet::new(JOBS);
        fleet.publish(earlier);
        let refusal = fleet.try_publish(drop, None).err().map(|it| it.cause);
        let expected = is_move.then_some(true);
        assert_eq!(
            refusal.map(|it| it.contains("--abandon-writes")),
            expected,
            "{earlier}; {drop}"
        );
        if !is_move {
            fleet.sql(1, "INSERT INTO jobs(price) VALUES (1)");
        }
    }
}

#[test]
fn copying_again_casts_no_doubt_on_the_clients_of_the_first_copy() {
    let mut fleet = Fleet::new(JOBS);
    fleet.publish(CONVERT);
    fleet.try_publish("UPDATE jobs SET cents = price * 100", Some(2)).unwrap();
    fleet.try_publish(DROP, Some(4)).unwrap();
}

#[test]
fn no_refusal_advises_emptying_a_table_that_has_rows_of_its_own() {
    for (earlier, copy) in [
        ("UPDATE jobs SET title = (SELECT title FROM leads WHERE id = jobs.id)", "jobs.title,"),
        ("INSERT INTO jobs(title) SELECT title FROM leads", "jobs,"),
    ] {
        let mut fleet = Fleet::new(JOBS);
        fleet.publish(earlier);
        let refusal = fleet.try_publish("DROP TABLE leads", Some(3)).unwrap_err().cause;
        assert!(refusal.contains(copy) && !refusal.contains("DELETE"), "{refusal}");
    }
}

const BOTH_COLUMNS: &str = "
    CREATE TRIGGER add_cents AFTER INSERT ON jobs WHEN new.cents IS NULL
    BEGIN UPDATE jobs SET cents = new.price * 100 WHERE id = new.id; END;
    CREATE TRIGGER set_cents AFTER UPDATE OF price ON jobs WHEN new.price IS NOT new.cents / 100
    BEGIN UPDATE jobs SET cents = new.price * 100 WHERE id = new.id; END;
    CREATE TRIGGER add_price AFTER INSERT ON jobs WHEN new.price IS NULL
    BEGIN UPDATE jobs SET price = new.cents / 100 WHERE id = new.id; END;
    CREATE TRIGGER set_price AFTER UPDATE OF cents ON jobs WHEN new.price IS NOT new.cents / 100
    BEGIN UPDATE jobs SET price = new.cents / 100 WHERE id = new.id; END;";

/// The twin has only the new column, and no trigger that converts.
#[test]
fn a_write_that_is_passed_between_columns_fires_other_triggers_as_one_write_does() {
    let log = |head: &str, what: &str| {
        format!("CREATE TRIGGER {head} BEGIN INSERT INTO log VALUES ({what}); END;")
    };
    let change = "old.title || old.cents || '>' || new.title || new.cents";
    let writes = [
        "INSERT INTO jobs(id, title, {}) VALUES (1, 'a', 5 * {})",
        "UPDATE jobs SET {} = 6 * {}",
        "UPDATE jobs SET title = 'b', {} = 7 * {}",
        "UPDATE jobs SET title = 'c', {} = 7 * {}",
        "UPDATE jobs SET title = 'd'",
        "INSERT INTO jobs(id, {}) VALUES (1, 0) ON CONFLICT DO UPDATE SET {} = 8 * {}",
    ];
    for others in [
        log("t AFTER UPDATE ON jobs", "new.title"),
        log("t UPDATE ON jobs", "new.title"),
        log("t AFTER UPDATE ON jobs", change),
        log("t AFTER UPDATE OF cents ON jobs", change),
        log("t AFTER UPDATE OF title, cents ON jobs WHEN new.cents > old.cents", change),
        log("t AFTER UPDATE ON jobs", "(SELECT sum(cents) FROM jobs)")
            + &log("i AFTER INSERT ON jobs", "new.cents"),
        "ALTER TABLE jobs ADD edits DEFAULT 0;
         CREATE TRIGGER t AFTER UPDATE ON jobs BEGIN
         UPDATE jobs SET edits = edits + 1 WHERE id = new.id; INSERT INTO log VALUES (new.edits); END;"
            .into(),
        log("i AFTER INSERT ON jobs", "new.cents"),
        log("t AFTER UPDATE ON jobs", change) + "CREATE TRIGGER d AFTER DELETE ON leads BEGIN DELETE FROM jobs; END;",
        log("t AFTER UPDATE ON jobs", change)
            + "CREATE TRIGGER cap AFTER UPDATE ON jobs WHEN new.cents = 600
               BEGIN UPDATE jobs SET cents = 900 WHERE id = new.id; END;",
        log("t AFTER UPDATE ON jobs", "new.cents || ifnull(new.title, '')")
            + "CREATE TRIGGER r AFTER UPDATE OF title ON jobs WHEN new.title = 'b'
               BEGIN DELETE FROM jobs WHERE id = new.id;
               INSERT INTO jobs(id, title, cents) VALUES (new.id, 'again', 100); END;",
        "ALTER TABLE jobs ADD gross AS (cents * 2);".to_owned()
            + &log("t AFTER UPDATE ON jobs", "new.gross - old.gross"),
    ] {
        for (is_contracted, client) in [(false, 1), (true, 1), (true, 3)] {
            let mut twin = Fleet::new(&(JOBS.replace("price", "cents") + &others));
            let mut fleet = Fleet::new(JOBS);
            fleet.publish(&format!("{CONVERT} {BOTH_COLUMNS} {others}"));
            if is_contracted {
                let back = "DROP TRIGGER add_price; DROP TRIGGER set_price;";
                fleet.publish(&(back.to_owned() + &contract("price", "cents")));
            }
            for write in writes {
                let of = |column, unit| write.replace("* {}", unit).replace("{}", column);
                twin.sql(1, &of("cents", "* 100"));
                fleet.sql(client, &if client == 1 { of("price", "") } else { of("cents", "* 100") });
                let logs = [&mut twin, &mut fleet].map(|it| it.sql(1, "SELECT * FROM log"));
                assert_eq!(logs[1], logs[0], "version {client} sent {write} beside {others}");
            }
            assert_eq!(fleet.sql(1, "SELECT price FROM jobs"), "8");
            assert_eq!(fleet.sql(2, "SELECT cents FROM jobs"), "800");
        }
    }
}

#[test]
fn each_row_of_a_statement_reaches_other_triggers_with_its_own_converted_value() {
    for ending in ["", "WITHOUT ROWID"] {
        let mut fleet = Fleet::new(&format!(
            "CREATE TABLE jobs(tags, id INT PRIMARY KEY, price INT) {ending}; CREATE TABLE log(what)"
        ));
        let log = "BEGIN INSERT INTO log VALUES (json_array(new.cents, new.tags)); END;";
        fleet.publish(&format!(
            "{CONVERT} {BOTH_COLUMNS} CREATE TRIGGER i AFTER INSERT ON jobs {log}
             CREATE TRIGGER u AFTER UPDATE ON jobs {log}"
        ));
        fleet.sql(1, "INSERT INTO jobs SELECT 'a', value, value FROM json_each('[1, 2]')");
        fleet.sql(1, "UPDATE jobs SET id = id + 10, price = price * 2, tags = json('[]')");
        let logged = r#"'[100,"a"]' '[200,"a"]' '[200,[]]' '[400,[]]'"#;
        assert_eq!(fleet.sql(2, "SELECT * FROM log"), logged, "{ending}");
    }
}

#[test]
fn triggers_that_test_or_correct_a_converted_value_see_an_older_clients_write() {
    let total = "INSERT INTO log VALUES (500); CREATE TRIGGER total AFTER UPDATE OF cents ON jobs
        BEGIN UPDATE log SET what = what + new.cents - old.cents; END;";
    for (rule, expected) in [
        (
            "BEFORE UPDATE ON jobs WHEN new.cents < 0 BEGIN SELECT RAISE(ABORT, 'negative')",
            "500|500",
        ),
        (
            "AFTER UPDATE ON jobs WHEN new.cents < 0 BEGIN UPDATE jobs SET cents = 0 WHERE id = new.id",
            "0|0",
        ),
    ] {
        let mut fleet = expanded();
        let last =
            format!("{} {total} CREATE TRIGGER rule {rule}; END", contract("price", "cents"));
        fleet.publish_abandoning(&last, "jobs.price");
        assert_eq!(fleet.try_sql(1, "UPDATE jobs SET price = -1").is_ok(), expected == "0|0");
        assert_eq!(fleet.sql(3, "SELECT cents, what FROM jobs, log"), expected);
    }
}

#[test]
fn a_total_that_triggers_keep_before_and_after_an_update_follows_a_converted_column() {
    for list in ["", "OF cents"] {
        let mut fleet = Fleet::new(JOBS);
        fleet.sql(1, "INSERT INTO jobs(id, price) VALUES (1, 5)");
        fleet.publish(&format!(
            "{CONVERT} {BOTH_COLUMNS} INSERT INTO log VALUES (500);
             CREATE TRIGGER b BEFORE UPDATE {list} ON jobs BEGIN UPDATE log SET what = what - old.cents; END;
             CREATE TRIGGER a AFTER UPDATE {list} ON jobs BEGIN UPDATE log SET what = what + new.cents; END;"
        ));
        fleet.sql(1, "UPDATE jobs SET price = 9");
        let mut totals = fleet.sql(2, "SELECT what FROM log");
        fleet.publish(
            &("DROP TRIGGER add_price; DROP TRIGGER set_price;".to_owned()
                + &contract("price", "cents")),
        );
        fleet.sql(1, "UPDATE jobs SET price = 9");
        totals += &fleet.sql(3, "SELECT what FROM log");
        assert_eq!(totals, "900900", "{list}");
    }
}

#[test]
fn no_later_copy_of_the_original_hides_a_stale_one() {
    let table = "CREATE TABLE prices AS SELECT id, price FROM jobs;";
    let column = "ALTER TABLE jobs ADD was; UPDATE jobs SET was = price;";
    let kept_up = column.to_owned() + &keeping_up("price", "was", 1).concat();
    for (earlier, last) in [
        ("", format!("{table} {DROP}")),
        ("", format!("{column} {DROP}")),
        (table, DROP.into()),
        (&kept_up, contract("price", "was")),
    ] {
        for (retired_before, retire_before) in
            [(None, None), (None, Some(5)), (Some(2), None), (Some(2), Some(5))]
        {
            let mut fleet = Fleet::new(JOBS);
            fleet.try_publish("ALTER TABLE jobs ADD cents", retired_before).unwrap();
            fleet.publish("UPDATE jobs SET cents = price * 100");
            fleet.publish(earlier);
            let refusal = fleet.try_publish(&last, retire_before).expect_err(&last).cause;
            assert!(refusal.contains("jobs.cents"), "{refusal}");
        }
    }
}

#[test]
fn a_refusal_names_every_copy_that_abandoning_the_original_gives_up() {
    let mut fleet = Fleet::new(JOBS);
    fleet.publish(CONVERT);
    fleet.publish(&keeping_up("price", "cents", 100).concat());
    let archive = "CREATE TABLE prices AS SELECT id, price FROM jobs;";
    let refusal = fleet.refusal(&(archive.to_owned() + &contract("price", "cents")));
    assert!(refusal.contains("from jobs.cents.") && refusal.contains("in prices."), "{refusal}");
}

#[test]
fn only_one_statement_that_sets_one_column_alike_has_no_changes_that_may_balance() {
    for (sql, may) in [
        ("UPDATE jobs SET price = price / 100", false),
        ("UPDATE jobs SET price = price - 10, site = site + 10", true),
        ("ALTER TABLE jobs ADD n; UPDATE jobs SET n = price; DELETE FROM leads", false),
        (&rebuild("title, price INT CHECK (price), site", "title, price, site"), false),
        (&rebuild("title, price INT, site", "title, price - 10, site + 10"), true),
        (
            "ALTER TABLE jobs ADD n;
             CREATE TRIGGER t AFTER UPDATE OF n ON jobs BEGIN UPDATE leads SET title = new.n; END;
             UPDATE jobs SET n = 1",
            true,
        ),
    ] {
        let mut fleet = Fleet::new(JOBS);
        fleet.try_publish(sql, Some(2)).unwrap();
        assert_eq!(fleet.app.may_balance_changes(fleet.app.newest(), &|_| true).unwrap(), may);
    }
}
