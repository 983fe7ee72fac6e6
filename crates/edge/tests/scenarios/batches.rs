//! The batches of an import or a fork are applied once each, and only while it lasts.

use crate::fleet::*;
use std::time::Duration;
use tidewater_edge::Reply;
use tidewater_model::home::{GroupCall, NewDatabase, WholeCopy};
use tidewater_model::sql::{Access, Command, SqlRequest, Statement, Step, batch_key};
use tidewater_model::updates::Spoken;
use tidewater_model::{Code, DbId, Value, Version};

const COPY: DbId = DbId(11);
const INSERT: &str = "INSERT INTO t VALUES (1)";

fn send(fleet: &mut Fleet, number: u64, sql: &str) -> Reply {
    let step = |sql| Step { condition: None, statement: Statement::new(sql, Vec::new()) };
    let request = SqlRequest {
        commands: vec![Command::Batch(["BEGIN", sql, "COMMIT"].map(step).into())],
        close: true,
        access: Access::Load,
        idempotency_key: Some(batch_key(number)),
        ..SqlRequest::default()
    };
    fleet.run(A, COPY, request)
}

#[test]
fn a_batch_is_not_applied_again_once_its_key_has_expired() {
    let mut fleet = Fleet::with(|config| config.idempotency_key_life = Duration::from_secs(2));
    fleet.call(A, GroupCall::Finalize(Spoken::BUILT.newest)).unwrap();
    let database =
        NewDatabase { db: COPY, name: "copy".into(), app: None, hidden: true, floor: None };
    fleet.call(A, GroupCall::Reserve { database, version: Version(0) }).unwrap();
    send(&mut fleet, 1, "CREATE TABLE t(v)").unwrap();
    send(&mut fleet, 2, INSERT).unwrap();
    fleet.wait(4.0);
    send(&mut fleet, 2, INSERT).unwrap();
    assert_eq!(code(&send(&mut fleet, 4, INSERT)), Some(Code::Conflict));
    send(&mut fleet, 3, INSERT).unwrap();

    let as_of = fleet.position(A, COPY);
    let whole = WholeCopy { as_of, changes: Default::default(), parts: Vec::new() };
    fleet.call(A, GroupCall::Complete(COPY, whole)).unwrap();
    fleet.wait(4.0);
    for number in [3, 4] {
        assert_eq!(code(&send(&mut fleet, number, INSERT)), Some(Code::Conflict));
    }
    assert_eq!(fleet.sql(A, COPY, "SELECT count(*) FROM t"), [[Value::from(2)]]);
}
