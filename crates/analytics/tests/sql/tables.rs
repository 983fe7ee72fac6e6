//! What live and `history.` tables show.

use crate::lab::{APP, table};
use crate::lab_with;
use serde_json::{Value as Json, json};
use tidewater_model::Version;
use tidewater_model::changes::Op::*;
use tidewater_model::record::Event;

#[tokio::test(flavor = "multi_thread")]
async fn live_rows_and_history_at_each_moment() {
    let (mut lab, sql) = lab_with(vec![table(1, "jobs", &["id", "state"])]).await;
    lab.write(1, 1, Insert, json!([[1, "new"], [2, "new"]]));
    lab.write(2, 1, Insert, json!([[1, "new"]]));
    lab.write(3, 1, Insert, json!([[1, "new"]]));
    let first = lab.commit().await;
    let then = lab.complete().await;
    lab.write(1, 1, Update, json!([[1, "late"], [1, "done"]]));
    lab.write(1, 1, Delete, json!([[2]]));
    lab.log(3, Event::Delete, Vec::new());
    lab.commit().await;

    for _ in 0..2 {
        let live = "SELECT _db, id, state, _lsn FROM jobs ORDER BY 1, 2";
        assert_eq!(sql.rows(live).await, json!([["db1", 1, "done", 3], ["db2", 1, "new", 2]]));
        let before = json!([
            ["db1", 1, "new", 2],
            ["db1", 2, "new", 2],
            ["db2", 1, "new", 2],
            ["db3", 1, "new", 2]
        ]);
        assert_eq!(sql.rows_at(live, json!(first)).await, before);
        assert_eq!(sql.rows_at(live, json!(then.to_string())).await, before);

        let feed = format!(
            "SELECT _lsn, _seq, _op, id, state FROM history.jobs WHERE _snapshot > {first}"
        );
        let changes = json!([
            [3, 0, "update", 1, "late"],
            [3, 1, "update", 1, "done"],
            [4, 0, "delete", 2, null]
        ]);
        assert_eq!(sql.rows(&feed).await, changes);
        let count = async |filter: &str| {
            sql.rows(&format!("SELECT count(*) FROM history.jobs WHERE {filter}")).await[0][0]
                .clone()
        };
        assert_eq!(count("true").await, 7);
        assert_eq!(count(&format!("_time > '{then}'")).await, 3);
        assert_eq!(count(&format!("_snapshot > {first} OR _db = 'db2'")).await, 4);
        assert_eq!(count("_db IN ('db2', 'db3', 'nobody')").await, 2);
        assert_eq!(count("_db = 'nobody'").await, 0);
        lab.compact().await;
    }

    let columns = async |query| sql.reply(query, Json::Null).await["columns"].take();
    let live = ["id", "state", "_db", "_lsn", "_time", "_schema_version"];
    assert_eq!(columns("SELECT * FROM jobs").await, json!(live));
    let history = [&live[..], &["_op", "_snapshot"]].concat();
    assert_eq!(columns("SELECT * FROM history.jobs").await, json!(history));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_moment_fixes_names_types_and_added_defaults() {
    let (mut lab, sql) = lab_with(vec![table(1, "jobs", &["id", "cost"])]).await;
    lab.write(1, 1, Insert, json!([[1, "007"]]));
    let old = lab.commit().await;
    let mut renamed = table(1, "orders", &["id", "price", "priority"]);
    (renamed.columns[2].added_in, renamed.columns[2].added_default) = (Version(2), 5.into());
    lab.publish(vec![renamed]);
    lab.write(2, 1, Insert, json!([[1, 7, null], [2, 8, 9]]));
    lab.commit().await;

    for _ in 0..2 {
        let now = sql.rows("SELECT price, priority, _schema_version FROM orders ORDER BY _db, id");
        assert_eq!(now.await, json!([["007", 5, 1], [7, null, 2], [8, 9, 2]]));
        assert_eq!(
            sql.rows_at("SELECT cost || '!' FROM jobs", json!(old)).await,
            json!([["007!"]])
        );
        sql.refuses("SELECT * FROM jobs", "BAD_REQUEST", "jobs").await;
        lab.compact().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn names_ignore_case_and_keep_their_spelling() {
    let tables = vec![
        table(1, "Album", &["AlbumId", "Title"]),
        table(2, "Track", &["id", "albumid", "_time"]),
    ];
    let (mut lab, sql) = lab_with(tables).await;
    lab.write(1, 1, Insert, json!([[1, "Abbey Road"]]));
    lab.write(1, 2, Insert, json!([[1, 1, 259], [2, 1, 182]]));
    lab.commit().await;

    let query = r#"SELECT a.TITLE, track."AlbumID", sum(_time_3) AS TotalSeconds
        FROM "ALBUM" a JOIN Track USING (_DB, `AlbumId`) WHERE title = 'Abbey Road'
        GROUP BY 1, 2 ORDER BY totalseconds"#;
    let reply = sql.reply(query, Json::Null).await;
    assert_eq!(reply["columns"], json!(["Title", "albumid", "TotalSeconds"]), "{reply}");
    assert_eq!(reply["rows"], json!([["Abbey Road", 1, 441]]));
    let alike =
        "SELECT Title, title, CAST(albumid AS TEXT), count(*) OVER (), _rowid, * FROM album";
    let labels = sql.reply(alike, Json::Null).await["columns"].take();
    let expected =
        json!(["Title", "Title", "CAST(albumid AS TEXT)", "count(*) OVER ()", "_rowid", "AlbumId"]);
    assert_eq!(json!(labels.as_array().unwrap()[..6]), expected);
    let sorted =
        "SELECT DISTINCT id + 1, id, * FROM track t ORDER BY id + 1 DESC, t.id, id LIMIT 1";
    assert_eq!(sql.rows(sorted).await[0][0], 3);
    assert_eq!(sql.rows("DESCRIBE Album").await[1][0], "title");
    assert!(sql.rows("SHOW TABLES").await.to_string().contains("track"));
    assert!(sql.rows("EXPLAIN SELECT count(*) FROM album").await.to_string().contains("LakeScan"));
}

#[tokio::test(flavor = "multi_thread")]
async fn results_come_as_json_csv_or_parquet() {
    let (mut lab, sql) = lab_with(vec![table(1, "t", &["id", "v"])]).await;
    lab.write(1, 1, Insert, json!([[1, "a,\"b\""], [2, ""], [3, null], [4, [0, 255]], [5, 1.0]]));
    lab.commit().await;
    let query = "SELECT id, v FROM t ORDER BY id";
    let as_format =
        async |format| sql.post(json!({"app": APP, "sql": query, "format": format})).await.1;

    assert_eq!(sql.rows(query).await[3], json!([4, {"base64": "AP8="}]));
    let csv = "id,v\r\n1,\"a,\"\"b\"\"\"\r\n2,\"\"\r\n3,\r\n4,\\x00ff\r\n5,1.0\r\n";
    assert_eq!(as_format("csv").await, csv);
    let reader = parquet::arrow::arrow_reader::ParquetRecordBatchReader::try_new;
    let batch = reader(as_format("parquet").await, 100).unwrap().next().unwrap().unwrap();
    let present = |name| batch[name].len() - batch[name].null_count();
    assert_eq!(["id", "v_integer", "v_real", "v_text", "v_blob"].map(present), [5, 0, 1, 2, 1]);
}

/// The lab's versions restate no table, like those of 0.3.1.
#[tokio::test(flavor = "multi_thread")]
async fn a_feed_is_refused_across_a_default_that_made_no_updates() {
    let (mut lab, sql) = lab_with(vec![table(1, "jobs", &["id"])]).await;
    lab.write(1, 1, Insert, json!([[1]]));
    let since = lab.commit().await;
    let then = lab.complete().await;
    let mut wider = table(1, "jobs", &["id", "priority"]);
    (wider.columns[1].added_in, wider.columns[1].added_default) = (Version(2), 5.into());
    lab.publish(vec![wider]);
    lab.log(1, Event::Upgrade, Vec::new());
    lab.write(1, 1, Insert, json!([[2, 7]]));
    lab.commit().await;

    let [by_snapshot, by_time] = [format!("_snapshot > {since}"), format!("_time > '{then}'")];
    let feed = |columns, bound| format!("SELECT {columns} FROM history.jobs WHERE {bound}");
    for query in [feed("*", &by_snapshot), feed("_seq, priority", &by_time)] {
        assert_eq!(sql.reply(&query, Json::Null).await["code"], "PAST_RETENTION", "{query}");
    }
    assert_eq!(sql.rows(&feed("id", &by_snapshot)).await, json!([[2]]));
    assert_eq!(sql.rows(&feed("priority", &by_time)).await, json!([[7]]));
}
