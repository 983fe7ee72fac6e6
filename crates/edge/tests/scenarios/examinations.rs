//! A home repairs a damaged full-text index before it serves its database.

use crate::fleet::*;
use tidewater_model::Value;
use tidewater_model::sql::{Access, SqlRequest};

const SEARCH: &str = "SELECT count(*) FROM notes WHERE notes MATCH 'pump'";

fn finds_every_row(mut fleet: Fleet) {
    fleet.sql(A, DB, "CREATE VIRTUAL TABLE notes USING fts4(body)");
    for _ in 0..4 {
        let fill = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 500)
                    INSERT INTO notes SELECT 'pump ' || hex(randomblob(40)) FROM n";
        fleet.sql(A, DB, fill);
    }
    let sound = fleet.position(A, DB);
    let damage = request("DELETE FROM notes_segdir WHERE idx = 0");
    rows(&sql_reply(fleet.run(A, DB, SqlRequest { access: Access::Load, ..damage }))).unwrap();
    let searches = [(); 3].map(|()| fleet.send_sql(A, DB, request(SEARCH)));
    for search in searches {
        assert_eq!(rows(&sql_reply(fleet.reply(search))).unwrap(), [[Value::from(2000)]]);
    }
    fleet.restart_group(A);
    assert_eq!(fleet.sql(A, DB, SEARCH), [[Value::from(2000)]]);
    assert_eq!(fleet.position(A, DB).lsn, sound.lsn.next().next());
    fleet.check_members(A, DB);
    fleet.check_lake(A, DB);
}

#[test]
fn a_damaged_index_is_rebuilt_in_one_record() {
    finds_every_row(Fleet::new());
}

#[test]
fn so_is_one_that_is_too_large_for_memory() {
    finds_every_row(Fleet::with(|config| config.upgrade_bytes = 64 << 10));
}
