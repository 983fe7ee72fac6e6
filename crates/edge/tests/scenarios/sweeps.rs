//! The sweep leaves a dormant database alone for as long as no release bears on a row of it.

use crate::fleet::*;
use crate::serving::{publish, with_app};
use std::time::Duration;
use tidewater_model::home::{AppStatus, GroupCall, GroupReply};
use tidewater_model::{DbId, Value, Version};

const DORMANT: DbId = DbId(20);

fn status(fleet: &mut Fleet) -> AppStatus {
    let Ok(GroupReply::Status(mut status)) = fleet.call(A, GroupCall::Status) else { panic!() };
    status.apps.remove(0)
}

/// The database's version once the sweep has passed, and whether it is listed as spared.
fn swept(fleet: &mut Fleet) -> (u32, bool) {
    fleet.wait(2.0);
    let status = status(fleet);
    let [(version, 1)] = status.databases_by_version[..] else { panic!("{status:?}") };
    (version.0, status.spared_at(version) == 1)
}

#[test]
fn a_dormant_database_gets_no_record_until_a_release_or_a_request_needs_one() {
    let mut fleet = Fleet::with(|config| config.dormant_after = Duration::from_secs(8));
    fleet.call(A, GroupCall::Finalize(tidewater_formats::cluster::Spoken::BUILT.newest)).unwrap();
    let mut versions = with_app(&mut fleet, DORMANT);
    fleet.sql(A, DORMANT, "INSERT INTO t VALUES (1, 1)");
    publish(&mut fleet, &mut versions, "CREATE TABLE u(a); UPDATE u SET a = 1", false);
    assert_eq!(swept(&mut fleet), (2, false));

    fleet.wait(8.0);
    let records = fleet.lake.records[&DORMANT].len();
    for n in 0..5 {
        let sql = format!("ALTER TABLE u ADD c{n} DEFAULT {n}; UPDATE u SET a = c{n}");
        publish(&mut fleet, &mut versions, &sql, false);
        assert_eq!(swept(&mut fleet), (2, true));
    }
    fleet.restart_group(A);
    fleet.leader(A);
    assert_eq!(swept(&mut fleet), (2, true));
    assert_eq!(fleet.lake.records[&DORMANT].len(), records);

    publish(&mut fleet, &mut versions, "UPDATE t SET n = n + 1", false);
    assert_eq!(swept(&mut fleet), (8, false));
    publish(&mut fleet, &mut versions, "UPDATE u SET a = 7", false);
    assert_eq!(swept(&mut fleet), (8, true));

    fleet.sql(A, DORMANT, "INSERT INTO u(a) VALUES (1)");
    assert_eq!(status(&mut fleet).spared_at(Version(8)), 0);
    fleet.wait(8.0);
    publish(&mut fleet, &mut versions, "UPDATE u SET a = a + c4", false);
    assert_eq!(swept(&mut fleet), (10, false));
    assert_eq!(fleet.sql(A, DORMANT, "SELECT n, a FROM t, u"), [[Value::from(2), 5.into()]]);
    fleet.check_lake(A, DORMANT);
}
