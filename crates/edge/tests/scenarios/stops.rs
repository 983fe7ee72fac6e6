//! Rollouts that failures have stopped.

use crate::fleet::*;
use crate::large_upgrades::*;
use crate::serving::{publish, with_app};
use std::sync::Arc;
use tidewater_model::home::GroupCall;
use tidewater_model::rollout::{Halt, Rollout, Stage};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{Timestamp, Version};

const STOP: Option<Halt> = Some(Halt::Stopped { failed: 1, tried: 1 });

fn steer(fleet: &mut Fleet, versions: &mut [Arc<StoredVersion>], halt: Option<Halt>) {
    let last = Arc::make_mut(versions.last_mut().unwrap());
    let (changed_at, stage) =
        (Timestamp(last.rollout_changed_at().0 + 1), Stage::of_percent(100.0));
    last.rollout = Some(Rollout { changed_at, stage, halt, ..Rollout::default() }.into());
    fleet.call(A, GroupCall::Publish(versions.to_vec())).unwrap();
}

#[test]
fn a_large_upgrade_that_a_stop_calls_off_waits_for_the_resumption() {
    let (mut fleet, mut versions) = large();
    publish(&mut fleet, &mut versions, BACKFILL, false);
    until_parts_are_sent(&mut fleet);
    steer(&mut fleet, &mut versions, STOP);
    assert_eq!(describe(&mut fleet, A, LARGE).version, Version(2));
    fleet.wait(60.0);
    assert_eq!(fleet.sql(A, LARGE, SUM), [[0.into()]]);
    steer(&mut fleet, &mut versions, None);
    fleet.until("it is upgraded", |fleet| describe(fleet, A, LARGE).version == Version(3));
}

#[test]
fn only_a_database_that_failed_the_stopped_version_takes_it_once_mended() {
    const RULE: &str = "CREATE UNIQUE INDEX one ON t(n)";
    for (files, reached) in [([BACKFILL, RULE], 3), ([RULE, BACKFILL], 2)] {
        let mut fleet = Fleet::new();
        let mut versions = with_app(&mut fleet, LARGE);
        fleet.sql(A, LARGE, "INSERT INTO t VALUES (1, 0), (2, 0)");
        files.iter().for_each(|sql| publish(&mut fleet, &mut versions, sql, false));
        fleet.until("it fails", |fleet| describe(fleet, A, LARGE).failed_upgrade.is_some());
        steer(&mut fleet, &mut versions, STOP);
        fleet.sql(A, LARGE, "DELETE FROM t WHERE id = 2");
        fleet.until("it is mended", |fleet| describe(fleet, A, LARGE).failed_upgrade.is_none());
        assert_eq!(describe(&mut fleet, A, LARGE).version, Version(reached));
    }
}
