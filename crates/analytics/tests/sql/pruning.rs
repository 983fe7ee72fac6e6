//! A filter that lets a scan skip files gives the rows that it gives when the scan can't see it.

use crate::PLENTY;
use crate::lab::{Analyst, Lab};
use serde_json::json;
use tidewater_model::changes::Op;
use tidewater_model::record::Event;
use tidewater_model::{SnapshotId, Timestamp};

const DATABASES: u64 = 14;

fn filters(marks: &[(SnapshotId, Timestamp)]) -> Vec<(&'static str, String)> {
    let many = Vec::from_iter((0..11).map(|n| format!("'db{n}'"))).join(", ");
    let of_databases = [
        format!("_db IN ({many})"),
        "_db = 'db1'".into(),
        "_db IN ('db2#150', 'nobody')".into(),
        "_db = 'db2' AND _db_id = 150".into(),
        "_db_id = 150".into(),
        "_db_id IN (-1, 101, 103, 105, 151) OR (_db_id = 104 AND id = 1)".into(),
        "_db_id = 103 OR _db = 'db4'".into(),
    ];
    let mut all = vec![("totals", of_databases[0].clone()), ("totals", of_databases[2].clone())];
    for table in ["jobs", "history.jobs"] {
        all.extend(of_databases.iter().map(|filter| (table, filter.clone())));
        all.extend(marks.iter().map(|(_, time)| (table, format!("_time <= '{time}'"))));
    }
    for (snapshot, time) in marks {
        let of_changes = [
            format!("_snapshot = {snapshot}"),
            format!("_snapshot < {snapshot}.5 AND _db IN ({many})"),
            format!("_snapshot > {snapshot} AND '{time}' > _time"),
        ];
        all.extend(of_changes.map(|filter| ("history.jobs", filter)));
    }
    all
}

/// Gives the number of filters that let any row through.
async fn compare(sql: &Analyst, marks: &[(SnapshotId, Timestamp)], at: SnapshotId) -> usize {
    let mut with_rows = 0;
    for (table, filter) in filters(marks) {
        let rows = async |filter: String| {
            let rows =
                sql.rows_at(&format!("SELECT * FROM {table} WHERE {filter}"), json!(at)).await;
            let mut rows = Vec::from_iter(rows.as_array().unwrap().iter().map(|it| it.to_string()));
            rows.sort();
            rows
        };
        let whole = rows(format!("({filter}) OR length(_db) = 0")).await;
        assert_eq!(rows(filter.clone()).await, whole, "{table} WHERE {filter}, at {at}");
        with_rows += usize::from(!whole.is_empty());
    }
    with_rows
}

#[tokio::test(flavor = "multi_thread")]
async fn skipping_files_changes_no_answer() {
    let schema = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cents INTEGER);
                  CREATE VIEW totals AS SELECT count(*) AS n FROM jobs";
    let mut lab = Lab::migrated(1, schema).await;
    let (sql, mut marks) = (lab.analyst(0, 3, PLENTY, false), Vec::new());
    let mut late = Vec::new();
    for round in 0..4 {
        if round == 2 {
            lab.migrate("ALTER TABLE jobs ADD COLUMN paid INTEGER NOT NULL DEFAULT 7");
        }
        for db in (0..DATABASES).filter(|db| *db != 1 || round < 2) {
            if round == 2 {
                lab.log(db, Event::Upgrade, Vec::new());
            }
            lab.write(db, 1, Op::Insert, json!([[round + 1, db]]));
            lab.write(db, 1, Op::Update, json!([[1, round]]));
        }
        if round == 1 {
            // One name is used again after its holder's deletion, and one before it.
            lab.log(1, Event::Delete, Vec::new());
            for (db, name) in [(50, "db2"), (51, "db1")] {
                lab.create(db, name);
                lab.write(db, 1, Op::Insert, json!([[1, db]]));
            }
        }
        late = lab.delay(3, late);
        let time = Timestamp::now();
        marks.push((lab.commit().await, time));
        if round % 2 == 0 {
            lab.compact().await;
        }
    }
    let restated = "SELECT count(*) > 0 FROM history.jobs WHERE paid = 7 AND _seq > 1000000";
    assert_eq!(sql.rows(restated).await, json!([[1]]));
    let before = marks[3].0;
    assert!(compare(&sql, &marks, before).await >= 30);

    lab.manage("reshard", json!({"shards": 32})).await;
    lab.write(4, 1, Op::Delete, json!([[1]]));
    let (after, sql) = (lab.commit().await, lab.analyst(0, 3, PLENTY, false));
    for at in [before, after] {
        compare(&sql, &marks[1..3], at).await;
    }
}
