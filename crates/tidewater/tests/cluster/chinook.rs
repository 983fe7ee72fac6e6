//! A real database through the cluster. These are extras, which need the outside test data.

use crate::plain::{self, Plain};
use crate::support::*;
use serde_json::{Value, json};

const CHANGES: [&str; 5] = [
    "UPDATE Track SET UnitPrice = UnitPrice * 2, Composer = NULL WHERE GenreId = 1",
    "DELETE FROM PlaylistTrack WHERE PlaylistId = 1 AND TrackId % 3 = 0",
    "INSERT INTO Artist(Name) VALUES ('Björk'), ('坂本龍一')",
    "UPDATE InvoiceLine SET Quantity = Quantity + InvoiceId % 4",
    "DELETE FROM InvoiceLine WHERE InvoiceId > 400",
];

/// The schema, and then the rows, as SQL.
fn dump(source: &Plain) -> (String, String) {
    let schema = source.texts("SELECT sql || ';' FROM sqlite_schema WHERE name NOT LIKE 'sqlite%'");
    let selects = source.texts(
        r#"SELECT printf('SELECT ''INSERT INTO "%w" VALUES ('' || %s || '');'' FROM "%w" ORDER BY rowid',
                  t.name, group_concat(printf('quote("%w")', c.name), ' || '','' || '), t.name)
           FROM sqlite_schema t, pragma_table_info(t.name) c
           WHERE t.type = 'table' AND t.name NOT LIKE 'sqlite%' GROUP BY t.name"#,
    );
    let rows = selects.iter().flat_map(|select| source.texts(select)).collect::<String>();
    (schema.concat(), format!("BEGIN; PRAGMA defer_foreign_keys = ON; {rows} COMMIT;"))
}

#[test]
#[ignore = "needs the outside test data in ../shared"]
fn outside_chinook_equals_sqlite_at_home_in_the_past_and_across_databases() {
    let path = shared("data/chinook.sqlite");
    let cluster = cluster(2);
    let client = cluster.client();
    let file = cluster.dir().join("chinook.sqlite");
    std::fs::copy(path, &file).unwrap();
    let file = file.to_str().unwrap();
    let (original, plain) = (Plain::open(file), Plain::new());
    let (schema, rows) = dump(&original);

    client.create("loaded", REGIONS[0], None).unwrap();
    let mut moments = Vec::new();
    for (step, sql) in [schema.as_str(), &rows].into_iter().chain(CHANGES).enumerate() {
        crate::clients::libsql_script(&cluster, "loaded", sql);
        plain.0.execute_batch(sql).unwrap();
        client.move_to("loaded", REGIONS[step / 2 % 2]).unwrap();
        assert!(
            plain::contents(&client, "loaded") == plain.contents(),
            "at home after step {step}"
        );
        moments.push((now(), plain.contents()));
    }
    for (time, expected) in moments {
        assert!(plain::contents(&client, &format!("loaded/at/{time}")) == expected, "at {time}");
    }

    client.publish("music", 1, &schema).unwrap();
    let import =
        ["db", "create", "first", "--region", REGIONS[0], "--app", "music", "--from", file];
    assert!(tidewater(&cluster, &import).status.success());
    client.create("second", REGIONS[1], Some("music")).unwrap();
    client.script("second", &(rows + &CHANGES.join(";"))).unwrap();

    let sales = |db: &str, plain: &Plain| {
        plain.texts(&format!(
            "SELECT json_array('{db}', g.Name, sum(l.Quantity), count(*))
             FROM InvoiceLine l JOIN Track t USING (TrackId) JOIN Genre g USING (GenreId)
             GROUP BY g.Name ORDER BY g.Name"
        ))
    };
    let expected = [sales("first", &original), sales("second", &plain)].concat();
    let expected: Vec<Value> = expected.iter().map(|row| row.parse().unwrap()).collect();
    let across = "SELECT l._db, g.Name, sum(l.Quantity), count(*) FROM InvoiceLine l
                  JOIN Track t ON t._db = l._db AND t.TrackId = l.TrackId
                  JOIN Genre g ON g._db = t._db AND g.GenreId = t.GenreId
                  GROUP BY l._db, g.Name ORDER BY l._db, g.Name";
    assert_eq!(query_now(&client, "music", across), json!(expected));
}
