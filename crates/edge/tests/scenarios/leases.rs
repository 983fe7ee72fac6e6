//! When an edge's leave to serve ends, and what else a suspension must count for.

use crate::fleet::*;
use std::time::Duration;
use tidewater_model::clock::Interval;
use tidewater_model::home::NodeCall;

const LENGTH: Duration = Duration::from_hours(1);

#[test]
fn p3_a_lease_runs_on_while_its_machine_is_suspended() {
    for (suspended, has_ended) in [(LENGTH / 2, false), (LENGTH, true)] {
        let mut fleet = Fleet::with(|config| config.lease = Some(LENGTH));
        for node in route(A).members {
            fleet.core(node).set_boot_clock_ahead_by(suspended);
        }
        let write = fleet.send_sql(A, DB, request(&insert(1)));
        fleet.wait(1.0);
        assert_eq!(fleet.is_answered(write) && fleet.reply(write).is_ok(), !has_ended);

        // A lease that is granted afterwards is a whole one.
        let leader = fleet.leader(A);
        fleet.core(leader).node_call(NodeCall::Vouch(None));
        assert_eq!(fleet.core(leader).own_lease_left(), LENGTH);
        fleet.sql(A, DB, &insert(1));
    }
}

#[test]
fn h2_a_commit_is_dated_after_the_suspension_that_it_follows() {
    let (mut fleet, suspended) = (Fleet::new(), Duration::from_secs(600));
    let (at, asleep) = (fleet.now().steady, fleet.now().wall);
    for node in route(A).members {
        fleet.core(node).set_cluster_time(Some(Interval { at, early: asleep, late: asleep }));
        fleet.core(node).set_boot_clock_ahead_by(suspended);
        fleet.ahead.insert(node, suspended);
    }
    fleet.wait(3.0);
    fleet.fill(A, DB, 1);
    fleet.check_lake(A, DB);
    assert!(fleet.lake.records[&DB].last().unwrap().time > asleep.plus(suspended));
}
