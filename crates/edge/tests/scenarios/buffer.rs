//! What happens while the lake is away.

use crate::fleet::*;
use crate::serving::{begin, publish, with_app, within};
use tidewater_model::home::{GroupCall, GroupReply, GroupRoute, NodeCall};
use tidewater_model::{Code, DbId, Epoch, GroupId, NodeId};

/// Writes until a write is refused, and returns how many were taken.
fn write_until_full(fleet: &mut Fleet, db: DbId) -> usize {
    let full = |_: &usize| {
        let reply = sql_reply(fleet.run(A, db, request(&insert(4))));
        rows(&reply).inspect_err(|error| assert!(error.is(Code::BufferFull), "{error:?}")).is_err()
    };
    (0..5000).find(full).expect("a write is refused in the end")
}

#[test]
fn p9_a_full_buffer_refuses_its_largest_user_first_and_drops_nothing() {
    let mut fleet = Fleet::with(|config| config.buffer_bytes = 256 << 10);
    let modest = DbId(11);
    fleet.create(A, modest);
    fleet.lake.down = true;
    let taken = write_until_full(&mut fleet, DB);
    assert!((90..128).contains(&taken), "{taken} writes of 2 KB fitted in 256 KB");
    assert_eq!(fleet.contents(A, DB).len(), 4 * taken);
    fleet.fill(A, modest, 4);

    fleet.wait(4.0);
    fleet.restart_group(A);
    assert_eq!(write_until_full(&mut fleet, DB), 0);
    fleet.lake.down = false;
    fleet.check_lake(A, DB);
    fleet.check_lake(A, modest);
    fleet.wait(1.0);
    fleet.fill(A, DB, 4);
}

#[test]
fn p9_reads_that_need_an_upgrade_go_on_with_the_buffer_full() {
    let mut fleet = Fleet::with(|config| config.buffer_bytes = 256 << 10);
    let db = DbId(11);
    let mut versions = with_app(&mut fleet, db);
    fleet.sql(A, db, "INSERT INTO t VALUES (1, 1)");
    fleet.lake.down = true;
    write_until_full(&mut fleet, DB);
    for _ in 0..4 {
        publish(&mut fleet, &mut versions, "UPDATE t SET n = randomblob(30000)", false);
        assert_eq!(fleet.sql(A, db, "SELECT length(n) FROM t"), [[30000.into()]]);
    }
}

#[test]
fn a_move_whose_records_would_overfill_the_target_is_declined() {
    let mut fleet = Fleet::with(|config| config.buffer_bytes = 256 << 10);
    let resident = DbId(11);
    fleet.create(B, resident);
    fleet.lake.down = true;
    fleet.fill(B, resident, 300);
    write_until_full(&mut fleet, DB);
    let moved =
        fleet.call(A, GroupCall::Move { databases: vec![(DB, Epoch(1))], target: route(B) });
    assert!(matches!(moved, Ok(GroupReply::Moved(results)) if results[0].1.is_err()));
    for node in route(B).members {
        let status = fleet.core(node).node_call(NodeCall::Status);
        assert!(status.buffer_bytes < status.buffer_cap_bytes);
    }
}

/// Moves databases, and checks at every step that no edge is over its cap. Says how many have moved.
fn move_within_caps(
    fleet: &mut Fleet,
    (source, target): (GroupId, GroupRoute),
    databases: &[DbId],
    meanwhile: impl FnOnce(&mut Fleet),
) -> usize {
    let databases = databases.iter().map(|db| (*db, Epoch(1))).collect();
    let moving = fleet.send(source, GroupCall::Move { databases, target });
    meanwhile(fleet);
    fleet.until("the moves end", |fleet| {
        for node in (1..=6).map(NodeId) {
            let used = fleet.buffered(node);
            assert!(used <= 256 << 10, "edge {node} has {used} bytes in a buffer of 256 KiB");
        }
        fleet.is_answered(moving)
    });
    let Ok(GroupReply::Moved(results)) = fleet.reply(moving) else { panic!("no results") };
    results.iter().filter(|(_, result)| result.is_ok()).count()
}

#[test]
fn p9_records_that_a_full_target_turns_away_take_none_of_its_buffer() {
    let mut fleet = Fleet::with(|config| config.buffer_bytes = 256 << 10);
    let guests = [11, 12, 13].map(DbId);
    guests.iter().for_each(|db| fleet.create(B, *db));
    fleet.lake.down = true;
    guests.iter().for_each(|db| fleet.fill(B, *db, 120));
    write_until_full(&mut fleet, DB);
    assert_eq!(move_within_caps(&mut fleet, (B, route(A)), &guests, |_| {}), 0);
}

/// A group whose leader is one of `B`'s members, and whose followers are two of `A`'s.
fn found_spanning(fleet: &mut Fleet) -> GroupRoute {
    let members = [4, 1, 2].map(NodeId).to_vec();
    let spanning = GroupRoute { group: GroupId(4), region: "wide".into(), members };
    for node in &spanning.members {
        fleet.core(*node).node_call(NodeCall::FoundGroup(spanning.clone()));
    }
    fleet.until("it registers", |fleet| fleet.lake.complete.len() == 3);
    assert_eq!(fleet.leader(spanning.group), NodeId(4));
    spanning
}

#[test]
fn p9_quick_writes_to_a_spanning_group_overfill_no_follower() {
    for tenths in [0.0, 3.0, 6.0] {
        let mut fleet = Fleet::with(|config| config.buffer_bytes = 256 << 10);
        let (spanning, db) = (found_spanning(&mut fleet).group, DbId(11));
        fleet.create(spanning, db);
        fleet.lake.down = true;
        (0..90).for_each(|_| fleet.fill(A, DB, 4));
        fleet.wait(2.0 + tenths / 10.0);
        // About half of the buffer in a second.
        while rows(&sql_reply(fleet.run(spanning, db, request(&insert(4))))).is_ok() {
            fleet.wait(0.01);
        }
        fleet.wait(1.0);
        let used = fleet.buffered(NodeId(1));
        assert!((220 << 10..=256 << 10).contains(&used), "{used} bytes are in a buffer of 256 KiB");
    }
}

#[test]
fn p9_a_move_into_a_spanning_group_overfills_no_follower() {
    let mut fleet = Fleet::with(|config| config.buffer_bytes = 256 << 10);
    let spanning = found_spanning(&mut fleet);
    let (heavy, light) = (DbId(11), DbId(12));
    [heavy, light].into_iter().for_each(|db| fleet.create(B, db));
    fleet.lake.down = true;
    (0..50).for_each(|_| fleet.fill(B, heavy, 4));
    fleet.fill(B, light, 4);
    write_until_full(&mut fleet, DB);
    fleet.wait(2.0);
    assert_eq!(move_within_caps(&mut fleet, (B, spanning.clone()), &[light], |_| {}), 1);
    assert_eq!(move_within_caps(&mut fleet, (B, spanning), &[heavy], |_| {}), 0);
    fleet.lake.down = false;
    fleet.check_lake(B, heavy);
}

#[test]
fn p9_a_large_commit_just_before_the_seal_overfills_no_target() {
    let mut fleet = Fleet::with(|config| config.buffer_bytes = 256 << 10);
    let resident = DbId(11);
    fleet.create(B, resident);
    fleet.sql(A, DB, "INSERT INTO t VALUES (1, zeroblob(150000))");
    fleet.wait(6.0);
    fleet.lake.down = true;
    fleet.fill(B, resident, 400);
    // It changes few pages, so no further round comes before the seal.
    let session = begin(&mut fleet, DB, "UPDATE t SET body = unhex('01' || hex(zeroblob(149999)))");
    let commit = |fleet: &mut Fleet| {
        fleet.wait(0.5);
        rows(&sql_reply(fleet.run(A, DB, within(session, "COMMIT")))).unwrap();
    };
    assert_eq!(move_within_caps(&mut fleet, (A, route(B)), &[DB], commit), 0);
    assert_eq!(fleet.sql(A, DB, "SELECT hex(substr(body, 1, 1)) FROM t"), [["01".into()]]);
    fleet.lake.down = false;
    fleet.check_lake(A, DB);
}

#[test]
fn a_full_disk_on_any_member_refuses_writes_and_recovers() {
    for node in route(A).members {
        let mut fleet = Fleet::new();
        fleet.disks[&node].set_capacity(Some(2 << 20));
        let taken = write_until_full(&mut fleet, DB);
        assert_eq!(fleet.contents(A, DB).len(), 4 * taken);
        assert!(fleet.is_up(node));
        fleet.disks[&node].set_capacity(None);
        fleet.wait(5.0);
        fleet.fill(A, DB, 4);
    }
}

#[test]
fn reads_that_need_an_upgrade_go_on_when_the_leaders_disk_is_full() {
    let (mut fleet, db) = (Fleet::new(), DbId(11));
    let mut versions = with_app(&mut fleet, db);
    let leader = fleet.leader(A);
    fleet.disks[&leader].set_capacity(Some(0));
    fleet.wait(3.0);
    publish(&mut fleet, &mut versions, "ALTER TABLE t ADD COLUMN more", false);
    assert_eq!(fleet.sql(A, db, "SELECT count(more) FROM t"), [[0.into()]]);
    fleet.disks[&leader].set_capacity(None);
    fleet.until("it leads again", |fleet| fleet.leader(A) == leader);
}

#[test]
fn reads_that_need_a_small_upgrade_go_on_when_two_disks_are_full() {
    let (mut fleet, db) = (Fleet::with(|config| config.raft.ballast_bytes = 1 << 20), DbId(11));
    let mut versions = with_app(&mut fleet, db);
    publish(&mut fleet, &mut versions, "ALTER TABLE t ADD COLUMN more", false);
    for node in route(A).members.iter().take(2) {
        fleet.disks[node].set_capacity(Some(fleet.disks[node].used_bytes()));
    }
    fleet.wait(5.0);
    assert_eq!(fleet.sql(A, db, "SELECT count(*) FROM t"), [[0.into()]]);
}

#[test]
fn history_is_called_complete_only_up_to_what_the_lake_has() {
    let mut fleet = Fleet::new();
    fleet.lake.takes_no_records = true;
    fleet.fill(A, DB, 1);
    let written = fleet.now().wall;
    fleet.wait(5.0);
    assert!(fleet.lake.complete[&A] < written);
    assert!(fleet.lake.complete[&B] > written, "an idle group moves on");
    fleet.lake.takes_no_records = false;
    fleet.until("the write is complete", |fleet| fleet.lake.complete[&A] > written);
}

#[test]
fn a_lake_that_takes_nothing_is_offered_only_a_trickle() {
    let mut fleet = Fleet::new();
    fleet.lake.takes_no_records = true;
    (0..200).for_each(|_| fleet.fill(A, DB, 4));
    fleet.wait(3.0);
    fleet.lake.offered = 0;
    fleet.wait(10.0);
    assert!((5..40).contains(&fleet.lake.offered), "{} records in 10 s", fleet.lake.offered);
    fleet.lake.takes_no_records = false;
    fleet.check_lake(A, DB);
}

#[test]
fn a_backlog_goes_at_a_steady_pace_in_a_fraction_of_the_outage() {
    for changes_leader in [false, true] {
        let mut fleet = Fleet::with(|config| config.catch_up_bytes_per_second = 1);
        let write_for_a_second = |fleet: &mut Fleet| {
            let end = fleet.now().steady + std::time::Duration::from_secs(1);
            (0..10).for_each(|_| fleet.fill(A, DB, 1));
            fleet.until("the second ends", |fleet| fleet.now().steady >= end);
        };
        fleet.lake.down = true;
        (0..60).for_each(|_| write_for_a_second(&mut fleet));
        if changes_leader {
            fleet.lead_from(A, route(A).members[1]);
        }
        (fleet.lake.down, fleet.lake.offered) = (false, 0);
        for _ in 0..16 {
            write_for_a_second(&mut fleet);
            let offered = std::mem::take(&mut fleet.lake.offered);
            assert!(offered < 100, "{offered} records in a second");
        }
        let behind = fleet.position(A, DB).lsn.0 as usize - fleet.lake.records[&DB].len();
        assert!(behind <= 10, "{behind} records are left");
    }
}

#[test]
fn a_small_backlog_goes_at_once_however_old_it_is() {
    let mut fleet = Fleet::new();
    fleet.lake.down = true;
    (0..100).for_each(|_| fleet.fill(A, DB, 1));
    fleet.wait(100.0);
    fleet.lake.down = false;
    fleet.wait(3.0);
    assert_eq!(fleet.position(A, DB).lsn.0 as usize, fleet.lake.records[&DB].len());
}

/// The rest of a burst only gets older, which must not slow it down.
#[test]
fn p8_the_pace_of_a_backlog_holds_when_no_writes_follow_it() {
    let mut fleet = Fleet::with(|config| config.catch_up_bytes_per_second = 1);
    let behind =
        |fleet: &mut Fleet| fleet.position(A, DB).lsn.0 as usize - fleet.lake.records[&DB].len();
    fleet.check_lake(A, DB);
    fleet.lake.down = true;
    (0..600).for_each(|_| fleet.fill(A, DB, 1));
    fleet.wait(60.0);
    fleet.lake.down = false;
    fleet.wait(6.0);
    assert!(behind(&mut fleet) > 200, "it went at once");
    fleet.wait(10.0);
    assert_eq!(behind(&mut fleet), 0);
}

#[test]
fn p8_holds_from_the_moment_that_a_long_outage_ends() {
    let mut fleet = Fleet::with(|config| config.catch_up_bytes_per_second = 1);
    fleet.lake.down = true;
    for _ in 0..60 {
        (0..30).for_each(|_| fleet.fill(A, DB, 1));
        fleet.wait(10.0);
    }
    fleet.lake.down = false;
    fleet.fill(A, DB, 1);
    fleet.wait(25.0);
    assert_eq!(fleet.position(A, DB).lsn.0 as usize, fleet.lake.records[&DB].len());
}

#[test]
fn a_group_that_restarts_whole_waits_for_a_witness_through_changes_of_leader() {
    for asks_the_operator in [false, true] {
        let mut fleet = Fleet::new();
        fleet.lake.is_out_of_reach = true;
        fleet.restart_group(A);
        for leader in route(A).members {
            fleet.lead_from(A, leader);
            fleet.wait(60.0);
            assert_eq!(code(&fleet.run(A, DB, request("SELECT 1"))), Some(Code::Unavailable));
        }
        let leader = fleet.leader(A);
        match asks_the_operator {
            true => _ = fleet.core(leader).node_call(tidewater_model::home::NodeCall::Vouch(None)),
            false => fleet.lake.is_out_of_reach = false,
        }
        fleet.fill(A, DB, 1);
        fleet.lake.is_out_of_reach = true;
        fleet.crash(leader);
        fleet.fill(A, DB, 1);
    }
}

#[test]
fn reads_go_on_and_writes_are_refused_when_two_disks_fill() {
    for spared in route(A).members {
        let mut fleet = Fleet::with(|config| config.raft.ballast_bytes = 1 << 20);
        let full = route(A).members.into_iter().filter(|node| *node != spared);
        full.for_each(|node| {
            fleet.disks[&node].set_capacity(Some(fleet.disks[&node].used_bytes()))
        });
        let taken = write_until_full(&mut fleet, DB);
        fleet.wait(30.0);
        assert_eq!(fleet.contents(A, DB).len(), 4 * taken);
        assert_eq!(write_until_full(&mut fleet, DB), 0);
        fleet.disks.values().for_each(|disk| disk.set_capacity(None));
        fleet.wait(5.0);
        fleet.fill(A, DB, 4);
    }
}

#[test]
fn reads_go_on_when_two_disks_fill_while_more_than_their_ballast_is_on_its_way() {
    for (writes, rows_each) in [(1, 8000), (400, 6)] {
        for spared in route(A).members {
            let mut fleet = Fleet::with(|config| config.raft.ballast_bytes = 1 << 20);
            let databases = || (0..writes).map(|n| DbId(100 + n));
            databases().for_each(|db| fleet.create(A, db));
            fleet.wait(5.0);
            let send = |db| fleet.send_sql(A, db, request(&insert(rows_each)));
            let writes: Vec<_> = databases().map(send).collect();
            route(A).members.into_iter().filter(|node| *node != spared).for_each(|node| {
                fleet.disks[&node].set_capacity(Some(fleet.disks[&node].used_bytes()))
            });
            fleet.wait(10.0);
            for (db, write) in databases().zip(writes) {
                let reply = fleet.reply(write);
                let is_taken = reply.is_ok() && rows(&sql_reply(reply)).is_ok();
                assert_eq!(fleet.contents(A, db).len() as u32, u32::from(is_taken) * rows_each);
            }
        }
    }
}

#[test]
fn a_release_leaves_room_to_delete_a_database() {
    let (mut fleet, db) = (Fleet::new(), DbId(11));
    let mut versions = with_app(&mut fleet, db);
    let rows = "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 400) \
                INSERT INTO t (n) SELECT randomblob(3000) FROM c";
    fleet.sql(A, db, rows);
    fleet.wait(10.0);
    // Only the followers are short.
    for node in &route(A).members[1..] {
        fleet.disks[node].set_capacity(Some(fleet.disks[node].used_bytes() + (1500 << 10)));
    }
    fleet.wait(3.0);
    publish(&mut fleet, &mut versions, "UPDATE t SET n = randomblob(3000)", false);
    let read = fleet.run(A, db, request("SELECT count(n) FROM t"));
    assert_eq!(code(&read), Some(Code::BufferFull));
    assert_eq!(fleet.sql(A, db, "SELECT count(*) FROM t"), [[400.into()]]);
    fleet.wait(10.0);
    fleet.call(A, GroupCall::Delete(db)).unwrap();
    assert!(fleet.contents(A, DB).is_empty());
}

#[test]
fn the_releases_of_an_outage_go_to_the_lake_in_bounded_lots() {
    let mut fleet = Fleet::new();
    let mut versions = with_app(&mut fleet, DbId(11));
    fleet.lake.down = true;
    for n in 0..300 {
        publish(&mut fleet, &mut versions, &format!("ALTER TABLE t ADD COLUMN c{n}"), false);
    }
    fleet.wait(2.0);
    fleet.lake.down = false;
    fleet.wait(10.0);
    assert_eq!((fleet.lake.most_versions, fleet.lake.versions.len()), (256, 301));
}

#[test]
fn a_group_does_not_ship_the_versions_that_the_lake_has_long_had() {
    use tidewater_model::{AppId, Version};
    let (mut fleet, mut versions) = (Fleet::new(), Vec::new());
    for n in 0..274 {
        let sql = match n {
            0 => "CREATE TABLE t (body)".into(),
            _ => format!("ALTER TABLE t ADD COLUMN c{n}"),
        };
        versions.push(crate::serving::next_version(&versions, &sql, false));
    }
    fleet.lake.settled_versions = vec![(AppId(1), Version(272))];
    fleet.call(A, GroupCall::Publish(versions)).unwrap();
    let published = fleet.now().wall;
    fleet.until("that time is complete", |fleet| fleet.lake.complete[&A] > published);
    assert!(fleet.lake.versions.iter().map(|it| it.0).eq((1..=256).chain(273..=274)));
}

#[test]
fn p9_a_databases_own_schema_counts_for_its_size() {
    let mut fleet = Fleet::with(|config| config.buffer_bytes = 1 << 20);
    let columns: Vec<_> = (0..500).map(|n| format!("a_long_name_for_column_{n}")).collect();
    fleet.sql(A, DB, &format!("CREATE TABLE wide ({})", columns.join(",")));
    fleet.lake.down = true;
    let is_taken = |n: &usize| {
        let reply = fleet.run(A, DB, request(&format!("CREATE VIEW v{n} AS SELECT 1")));
        reply.is_ok() && rows(&sql_reply(reply)).is_ok()
    };
    // Each record has the columns' names, which take over 10 KB.
    assert!((10..100).contains(&(0..200).take_while(is_taken).count()));
}

#[test]
fn a_group_that_may_be_an_old_copy_closes_no_time_and_leaves_no_mark() {
    use tidewater_model::home::NodeCall;
    let mut fleet = Fleet::new();
    let versions = with_app(&mut fleet, DbId(11));
    let release = crate::serving::next_version(&versions, "ALTER TABLE t ADD COLUMN more", false);
    let release = GroupCall::Publish([versions, vec![release]].concat());
    fleet.wait(3.0);
    let restarted = fleet.now().wall;
    fleet.lake.cannot_vouch = true;
    fleet.restart_group(A);
    assert_eq!(code(&fleet.call(A, release.clone())), Some(Code::Unavailable));
    assert!(fleet.lake.complete[&A] <= restarted && fleet.lake.versions.len() == 1);

    let leader = fleet.leader(A);
    fleet.core(leader).node_call(NodeCall::WriteOff(vec![A]));
    fleet.wait(3.0);
    fleet.call(A, release).unwrap();
    fleet.wait(10.0);
    let leader = fleet.leader(A);
    assert_eq!(fleet.core(leader).node_call(NodeCall::Status).late_marks, []);
}

#[test]
fn the_catalog_gets_its_time_to_object_after_the_lake_has_returned() {
    let mut fleet = Fleet::with(|config| config.catalog_wait = std::time::Duration::from_secs(4));
    fleet.lake.is_out_of_reach = true;
    fleet.restart_group(A);
    fleet.wait(30.0);
    fleet.lake.is_out_of_reach = false;
    let read = fleet.send_sql(A, DB, request("SELECT 1"));
    fleet.wait(3.5);
    assert!(!fleet.is_answered(read));
    fleet.reply(read).unwrap();
}

#[test]
fn writes_go_on_soon_after_a_followers_disk_has_room_again_whenever_that_is() {
    let mut fleet = Fleet::new();
    let (follower, mut longest) = (route(A).members[2], 0.0f64);
    for phase in 0..23 {
        // Its measurements of the disk are then out of step with the leader's.
        fleet.crash(follower);
        fleet.wait(0.35);
        fleet.start(follower);
        fleet.leave_free(follower, 512 << 10);
        fleet.wait(3.0 + f64::from(phase) / 20.0);
        assert_eq!(write_until_full(&mut fleet, DB), 0);
        fleet.disks[&follower].set_capacity(None);
        let freed_at = fleet.now().steady;
        while rows(&sql_reply(fleet.run(A, DB, request(&insert(1))))).is_err() {
            fleet.wait(0.02);
        }
        longest = longest.max((fleet.now().steady - freed_at).as_secs_f64());
    }
    assert!(longest < 2.0, "writes were refused for {longest} s");
}
