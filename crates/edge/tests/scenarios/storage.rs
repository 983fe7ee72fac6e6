//! Old, empty, damaged and failing disks.

use crate::fleet::*;
use tidewater_engine::PAGE_BYTES;
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::updates::Spoken;
use tidewater_model::{Code, DbId, NodeId, Value};
use tidewater_replication::{Disk, SimDisk};

/// Enough writes and time for several checkpoints.
pub fn work(fleet: &mut Fleet) {
    for _ in 0..3 {
        fleet.fill(A, DB, 100);
        fleet.sql(A, DB, "UPDATE t SET body = randomblob(400) WHERE id % 7 = 0");
        fleet.wait(3.5);
    }
}

pub fn files(fleet: &Fleet, node: NodeId, kind: &str) -> Vec<String> {
    let disk = &fleet.disks[&node];
    let generations = disk.list("groups/2").unwrap().into_iter().filter(|it| it != "checkpoint");
    let folders = generations.map(|generation| format!("groups/2/{generation}/{kind}"));
    let paths = |folder: String| {
        disk.list(&folder).unwrap().into_iter().map(move |it| format!("{folder}/{it}"))
    };
    folders.flat_map(paths).collect()
}

pub fn scribble(fleet: &Fleet, node: NodeId, path: &str, offset: u64) {
    let file = fleet.disks[&node].open(path).unwrap();
    file.write_at(&[0xAB; 40], offset).unwrap();
    file.sync().unwrap();
}

/// The start of a row's body, which is random.
pub fn mark(fleet: &mut Fleet, db: DbId, id: u32) -> Vec<u8> {
    match &fleet.sql(A, db, &format!("SELECT substr(body, 1, 40) FROM t WHERE id = {id}"))[0][0] {
        Value::Blob(bytes) => bytes.to_vec(),
        other => panic!("{other:?}"),
    }
}

/// Everywhere in the node's packs that these bytes are.
pub fn places(fleet: &Fleet, node: NodeId, mark: &[u8]) -> Vec<(String, u64)> {
    let in_file = |path: String| {
        let bytes = fleet.disks[&node].read(&path).unwrap().unwrap();
        let found: Vec<_> = memchr::memmem::find_iter(&bytes, mark).collect();
        found.into_iter().map(move |at| (path.clone(), at as u64))
    };
    files(fleet, node, "packs").into_iter().flat_map(in_file).collect()
}

pub fn has(fleet: &Fleet, node: NodeId, mark: &[u8]) -> bool {
    !places(fleet, node, mark).is_empty()
}

pub fn erase(fleet: &Fleet, node: NodeId, mark: &[u8]) {
    assert!(has(fleet, node, mark));
    places(fleet, node, mark).iter().for_each(|(path, at)| scribble(fleet, node, path, *at));
}

fn remove_packs(fleet: &Fleet, node: NodeId) {
    for path in files(fleet, node, "packs") {
        fleet.disks[&node].remove(&path).unwrap();
        fleet.disks[&node].sync_folder(path.rsplit_once('/').unwrap().0).unwrap();
    }
}

#[test]
pub fn a_power_cut_at_any_point_of_a_checkpoint_loses_nothing() {
    let mut fleet = Fleet::with(|config| config.checkpoint_bytes = 1);
    fleet.fill(A, DB, 50);
    for operations in 0..40 {
        fleet.sql(A, DB, "UPDATE t SET body = randomblob(400) WHERE abs(random()) % 5 = 0");
        let expected = fleet.contents(A, DB);
        route(A).members.iter().for_each(|node| fleet.disks[node].fail_after(operations));
        fleet.wait(0.3);
        fleet.restart_group(A);
        assert!(fleet.contents(A, DB) == expected, "after {operations} operations");
    }
    fleet.check_members(A, DB);
    fleet.check_lake(A, DB);
}

#[test]
fn an_emptied_member_gets_a_copy_with_the_records_that_the_lake_lacks() {
    let mut fleet = Fleet::new();
    fleet.lake.down = true;
    work(&mut fleet);
    let node = route(A).members[2];
    fleet.crash(node);
    fleet.disks.insert(node, SimDisk::default());
    fleet.start(node);
    work(&mut fleet);
    fleet.check_members(A, DB);
    fleet.lake.down = false;
    assert_eq!(fleet.leader(A), node);
    fleet.check_lake(A, DB);
}

#[test]
fn a_copy_does_not_spread_the_leaders_damage() {
    let mut fleet = Fleet::new();
    fleet.lake.down = true;
    work(&mut fleet);
    let expected = fleet.contents(A, DB);
    let [leader, second, third] = route(A).members[..] else { panic!() };
    for path in ["spool", "packs", "ledger"].map(|kind| files(&fleet, leader, kind)).concat() {
        scribble(&fleet, leader, &path, 30);
    }
    fleet.call(A, GroupCall::SetMembers(route(B).members, None)).unwrap();
    [leader, second, third].into_iter().for_each(|node| fleet.crash(node));
    fleet.lake.down = false;
    assert!(fleet.contents(A, DB) == expected);
    fleet.check_lake(A, DB);
}

#[test]
fn damage_that_strikes_in_mid_copy_is_not_copied() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let [leader, _, third] = route(A).members[..] else { panic!() };
    let row = mark(&mut fleet, DB, 300);
    fleet.crash(third);
    fleet.disks.insert(third, SimDisk::default());
    fleet.start(third);
    fleet.until("the copy has begun", |fleet| !files(fleet, third, "packs").is_empty());
    assert!(!has(&fleet, third, &row));
    erase(&fleet, leader, &row);
    fleet.until("the copy is installed", |fleet| {
        fleet.disks[&third].open("groups/2/checkpoint").is_ok()
    });
    assert!(has(&fleet, third, &row) && !has(&fleet, third, &[0xAB; 40]));
}

/// The members that `A`'s leader counts as voters.
fn voters(fleet: &mut Fleet) -> Vec<NodeId> {
    match fleet.call(A, GroupCall::Status) {
        Ok(GroupReply::Status(status)) => status.members,
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_member_with_the_last_sound_page_stays_until_the_others_have_it() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let expected = fleet.contents(A, DB);
    let ([first, second, leaver], spare) = (route(A).members.try_into().unwrap(), NodeId(4));
    let row = mark(&mut fleet, DB, 50);
    fleet.cut.insert(leaver);
    [first, second].into_iter().for_each(|node| erase(&fleet, node, &row));
    fleet.send(A, GroupCall::SetMembers(vec![first, second, spare], None));
    // The copy goes with its damage only once repairs have had their chance.
    fleet.wait(45.0);
    fleet.until("the spare votes", |fleet| voters(fleet).contains(&spare));
    fleet.wait(30.0);
    assert!(voters(&mut fleet).contains(&leaver));

    fleet.cut.clear();
    fleet.until("it leaves", |fleet| fleet.disks[&leaver].list("groups/2").unwrap().is_empty());
    for node in [first, second, spare] {
        fleet.crash(node);
        assert!(has(&fleet, node, &row), "node {node} is still damaged");
        fleet.start(node);
    }
    assert!(fleet.contents(A, DB) == expected);
}

#[test]
fn a_member_that_is_far_behind_lends_a_page_that_has_not_changed_before_its_copy() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let [first, second, third] = route(A).members[..] else { panic!() };
    fleet.cut.insert(third);
    for _ in 0..3 {
        fleet.fill(A, DB, 200);
        fleet.wait(3.5);
    }
    let (expected, row) = (fleet.contents(A, DB), mark(&mut fleet, DB, 50));
    [first, second].into_iter().for_each(|node| erase(&fleet, node, &row));
    fleet.cut.clear();
    fleet.lead_from(A, third);
    assert!(fleet.contents(A, DB) == expected);
}

#[test]
fn a_follower_that_stays_is_checked_before_another_member_leaves() {
    let mut fleet = Fleet::new();
    (0..12).for_each(|_| fleet.fill(A, DB, 1000));
    fleet.wait(7.0);
    let [first, second, _] = route(A).members[..] else { panic!() };
    let rows: Vec<_> = (1..12_000).step_by(500).map(|id| mark(&mut fleet, DB, id)).collect();
    rows.iter().for_each(|row| erase(&fleet, second, row));
    fleet.call(A, GroupCall::SetMembers(vec![first, second], None)).unwrap();
    fleet.crash(second);
    assert!(rows.iter().all(|row| has(&fleet, second, row)));
}

#[test]
fn a_member_with_an_old_disk_catches_up() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let node = fleet.leader(A);
    let old = fleet.disks[&node].copy();
    work(&mut fleet);
    fleet.crash(node);
    fleet.disks.insert(node, old);
    fleet.start(node);
    assert_eq!(fleet.contents(A, DB).len(), 600);
    fleet.check_members(A, DB);
}

#[test]
fn pages_that_are_damaged_on_every_member_are_repaired_from_each_other() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let expected = fleet.contents(A, DB);
    for node in route(A).members {
        // Each in a page of its own, and all in one block.
        let row = mark(&mut fleet, DB, 10 * node.0);
        erase(&fleet, node, &row);
    }
    fleet.restart_group(A);
    assert!(fleet.contents(A, DB) == expected);
    fleet.check_members(A, DB);
}

#[test]
fn a_follower_finds_and_repairs_damage_that_nobody_reads() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let node = route(A).members[2];
    let row = mark(&mut fleet, DB, 50);
    erase(&fleet, node, &row);
    fleet.until("the page is repaired", |fleet| {
        fleet.wait(0.5);
        has(fleet, node, &row)
    });
}

#[test]
fn a_missing_or_outdated_file_is_never_served() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let [first, second, _] = route(A).members[..] else { panic!() };
    let outdated = fleet.disks[&first].copy();
    work(&mut fleet);
    let expected = fleet.contents(A, DB);
    for path in files(&fleet, first, "packs") {
        fleet.disks[&first]
            .replace(&path, &outdated.read(&path).unwrap().unwrap_or_default())
            .unwrap();
    }
    remove_packs(&fleet, second);
    fleet.restart_group(A);
    fleet.lead_from(A, first);
    assert!(fleet.contents(A, DB) == expected);
    work(&mut fleet);
    fleet.check_members(A, DB);
}

#[test]
fn a_damaged_checkpoint_is_replaced_by_a_copy() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let node = fleet.leader(A);
    fleet.crash(node);
    scribble(&fleet, node, "groups/2/checkpoint", 30);
    fleet.start(node);
    fleet.check_members(A, DB);
}

#[test]
fn a_damaged_spool_file_is_fetched_from_a_peer() {
    let mut fleet = Fleet::new();
    fleet.lake.down = true;
    work(&mut fleet);
    let node = fleet.leader(A);
    let spooled = files(&fleet, node, "spool");
    assert!(!spooled.is_empty());
    spooled.iter().for_each(|path| scribble(&fleet, node, path, 10));
    fleet.lake.down = false;
    fleet.check_lake(A, DB);
    assert_eq!(fleet.leader(A), node);
}

/// The copy that it needs would replace that entry with the damage.
#[test]
fn a_member_that_is_far_behind_lends_records_from_entries_that_it_had_not_applied() {
    let mut fleet = Fleet::with(|config| {
        if config.raft.me == NodeId(3) {
            config.checkpoint_every = std::time::Duration::from_secs(3_600);
        }
    });
    let [first, second, behind] = route(A).members[..] else { panic!() };
    fleet.lake.down = true;
    fleet.fill(A, DB, 4);
    fleet.until("it is spooled", |fleet| !files(fleet, first, "spool").is_empty());
    fleet.wait(4.0);
    let damaged = [first, second].map(|node| (node, files(&fleet, node, "spool")));
    assert!(files(&fleet, behind, "spool").is_empty());
    fleet.crash(behind);
    fleet.lead_from(A, second);
    work(&mut fleet);
    for (node, paths) in damaged {
        fleet.crash(node);
        paths.iter().for_each(|path| scribble(&fleet, node, path, 10));
    }
    route(A).members.iter().for_each(|node| fleet.start(*node));
    fleet.lake.down = false;
    fleet.check_lake(A, DB);
    fleet.check_members(A, DB);
}

/// Damages `kind` of file on two members, while the third is down and beyond their logs. It was
/// leading, and ends with an entry that never commits, so it can't tell that its files are steady.
/// Then all restart.
fn damage_all_but_a_laggard(fleet: &mut Fleet, damage: impl Fn(&Fleet, NodeId)) {
    let [first, second, laggard] = route(A).members[..] else { panic!() };
    fleet.lead_from(A, laggard);
    fleet.cut.insert(laggard);
    let call = GroupCall::Sql { db: DB, request: request(&insert(1)), witness: None };
    fleet.send_to(laggard, A, call);
    fleet.wait(0.1);
    fleet.crash(laggard);
    fleet.cut.clear();
    for _ in 0..3 {
        fleet.fill(A, DB, 200);
        fleet.wait(3.5);
    }
    for node in [first, second] {
        fleet.crash(node);
        damage(fleet, node);
    }
    route(A).members.iter().for_each(|node| fleet.start(*node));
    fleet.wait(60.0);
}

#[test]
fn a_copy_does_not_replace_the_last_sound_page() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let (expected, row) = (fleet.contents(A, DB), mark(&mut fleet, DB, 50));
    damage_all_but_a_laggard(&mut fleet, |fleet, node| erase(fleet, node, &row));
    assert!(fleet.contents(A, DB).starts_with(&expected));
    fleet.check_members(A, DB);
}

#[test]
fn a_copy_does_not_replace_the_last_pages_of_a_database() {
    let (mut fleet, idle) = (Fleet::new(), DbId(11));
    fleet.create(A, idle);
    fleet.fill(A, idle, 50);
    let (expected, row) = (fleet.contents(A, idle), mark(&mut fleet, idle, 1));
    let pages = fleet.sql(A, idle, "PRAGMA page_count").remove(0).remove(0);
    let Value::Integer(pages) = pages else { panic!() };
    damage_all_but_a_laggard(&mut fleet, |fleet, node| {
        // All of its image is lost, with the checksums.
        let (path, at) = places(fleet, node, &row).remove(0);
        let starts =
            places(fleet, node, b"TWDB").into_iter().filter(|it| it.0 == path && it.1 < at);
        let file = fleet.disks[&node].open(&path).unwrap();
        file.write_at(&vec![0; (pages as usize + 1) * 1036], starts.max().unwrap().1).unwrap();
        file.sync().unwrap();
    });
    assert!(fleet.contents(A, idle) == expected);
    fleet.check_members(A, idle);
}

/// The laggard's page for `total` is sound, and out of date.
#[test]
fn a_copy_is_never_mended_with_a_page_that_has_changed_since() {
    let mut refusals = 0;
    for offset in (0..6).map(|page| Some(200 + page * PAGE_BYTES as u64)).chain([None]) {
        let mut fleet = Fleet::new();
        fleet.sql(A, DB, "CREATE TABLE total AS SELECT 0 AS n");
        let count = "CREATE TRIGGER counts AFTER INSERT ON t BEGIN UPDATE total SET n = n + 1; END";
        fleet.sql(A, DB, count);
        fleet.wait(3.5);
        damage_all_but_a_laggard(&mut fleet, |fleet, node| {
            let Some(offset) = offset else { return remove_packs(fleet, node) };
            // That is how a database's first page begins.
            for (path, image) in places(fleet, node, b"TWDB") {
                scribble(fleet, node, &path, image + offset);
            }
        });
        // A copy of damage that stays goes only at the fourth try.
        fleet.wait(20.0);
        for node in route(A).members {
            fleet.lead_from(A, node);
            let reply = fleet.run(A, DB, request("SELECT n FROM total"));
            match code(&reply) {
                Some(Code::Unavailable) => refusals += 1,
                _ => assert_eq!(rows(&sql_reply(reply)).unwrap(), [[Value::Integer(600)]]),
            }
        }
    }
    assert!(refusals > 0);
}

/// The laggard has only the start of each damaged file.
#[test]
fn a_copy_does_not_replace_the_last_sound_record() {
    let mut fleet = Fleet::new();
    let idle = (11..).map(DbId).find(|db| db.shard(2) == DB.shard(2)).unwrap();
    fleet.lake.down = true;
    fleet.create(A, idle);
    damage_all_but_a_laggard(&mut fleet, |fleet, node| {
        let path = files(fleet, node, "spool").remove(0);
        let size = fleet.disks[&node].open(&path).unwrap().size().unwrap();
        scribble(fleet, node, &path, size - 40);
    });
    fleet.lake.down = false;
    fleet.check_lake(A, idle);
    fleet.check_lake(A, DB);
}

#[test]
fn a_failed_sync_stops_the_node_and_its_peers_carry_on() {
    let mut fleet = Fleet::new();
    let node = fleet.leader(A);
    fleet.disks[&node].fail_after(0);
    fleet.until("the node stops", |fleet| !fleet.is_up(node));
    fleet.fill(A, DB, 1);
}

#[test]
fn blocks_that_the_disk_cannot_read_are_repaired_in_every_kind_of_file() {
    for folder in ["log/", "groups/2/checkpoint", "ledger", "packs", "spool"] {
        let mut fleet = Fleet::new();
        fleet.lake.down = true;
        work(&mut fleet);
        let (expected, node) = (fleet.contents(A, DB), fleet.leader(A));
        fleet.crash(node);
        let disk = fleet.disks[&node].clone();
        files(&fleet, node, folder).iter().for_each(|path| disk.spoil_at(path, 0));
        (0..5).for_each(|_| _ = disk.spoil(folder, &mut fleet.random));
        fleet.start(node);
        fleet.lead_from(A, node);
        assert!(fleet.contents(A, DB) == expected, "{folder}");
        fleet.lake.down = false;
        work(&mut fleet);
        fleet.check_lake(A, DB);
        fleet.check_members(A, DB);
        assert!(disk.read_errors() > 0, "{folder}");
    }
}

#[test]
fn a_leader_whose_disk_reads_nothing_hands_over_before_a_request_times_out() {
    let mut fleet = Fleet::with(|config| config.page_cache_bytes = 8 << 10);
    work(&mut fleet);
    let (expected, node) = (fleet.contents(A, DB), fleet.leader(A));
    fleet.disks[&node].fail_reads(true);
    assert!(fleet.contents(A, DB) == expected);
    assert_ne!(fleet.leader(A), node);
    fleet.disks[&node].fail_reads(false);
    fleet.wait(61.0);
    fleet.check_members(A, DB);
}

#[test]
fn databases_larger_than_the_cache_are_served() {
    let mut fleet = Fleet::with(|config| config.page_cache_bytes = 32 << 10);
    let databases = (20..24).map(DbId);
    databases.clone().for_each(|db| fleet.create(A, db));
    for round in 1..=20 {
        for db in databases.clone() {
            fleet.fill(A, db, 10);
            assert_eq!(fleet.contents(A, db).len(), round * 10);
        }
    }
    fleet.check_members(A, DbId(20));
}

#[test]
fn a_deleted_databases_packs_and_confirmed_spool_files_go() {
    let mut fleet = Fleet::new();
    fleet.lake.down = true;
    work(&mut fleet);
    fleet.lake.down = false;
    fleet.call(A, GroupCall::Delete(DB)).unwrap();
    for node in route(A).members {
        let is_empty = |fleet: &mut Fleet| {
            ["packs", "spool"].iter().all(|it| files(fleet, node, it).is_empty())
        };
        fleet.until("the files are gone", is_empty);
    }
}

#[test]
fn members_that_were_decided_on_before_the_last_call_or_election_are_refused() {
    let mut fleet = Fleet::new();
    let status = |fleet: &mut Fleet| match fleet.call(A, GroupCall::Status) {
        Ok(GroupReply::Status(status)) => *status,
        other => panic!("{other:?}"),
    };
    let (members, drained) = (route(A).members, route(B).members[0]);
    let stale = vec![members[0], members[1], drained];
    let mut led_by_another = members.clone();
    led_by_another.swap(0, 1);
    for wanted in [members.clone(), led_by_another] {
        let late = GroupCall::SetMembers(stale.clone(), Some(status(&mut fleet).turn));
        fleet.wait(1.0);
        let turn = status(&mut fleet).turn;
        fleet.call(A, GroupCall::SetMembers(wanted.clone(), Some(turn))).unwrap();
        fleet.until("the first leads", |fleet| fleet.leader(A) == wanted[0]);
        assert_eq!(code(&fleet.call(A, late)), Some(Code::Conflict));
        fleet.wait(5.0);
        assert_eq!(status(&mut fleet).members, members);
    }
}

#[test]
fn a_paused_leader_serves_no_old_rows_beside_two_members_that_were_put_back() {
    // The write is to another database, as the lake would notice a second record of the same one.
    for (db, sql) in [(DB, "SELECT * FROM t"), (DbId(11), "INSERT INTO t(id) VALUES (2)")] {
        let mut fleet = Fleet::new();
        fleet.lake.marks = Some(Default::default());
        fleet.fill(A, DB, 1);
        fleet.create(A, DbId(11));
        fleet.wait(3.0);
        let paused = fleet.leader(A);
        fleet.while_paused(paused, |fleet| {
            let others = route(A).members.into_iter().filter(|node| *node != paused);
            let old: Vec<_> = others.map(|node| (node, fleet.disks[&node].copy())).collect();
            fleet.sql(A, DB, "DELETE FROM t");
            fleet.check_lake(A, DB);
            old.iter().for_each(|(node, _)| fleet.crash(*node));
            for (node, disk) in old {
                fleet.disks.insert(node, disk);
                fleet.start(node);
            }
        });
        let first = fleet.send_sql(A, db, request(sql));
        assert!(fleet.reply(first).is_err(), "{sql}");
        let refusal = format!("{:?}", fleet.run(A, DB, request("SELECT * FROM t")));
        assert!(refusal.contains("has stopped"), "{sql}: {refusal}");
    }
}

#[test]
fn a_page_that_no_member_has_is_reported() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let lost = mark(&mut fleet, DB, 1);
    route(A).members.iter().for_each(|node| erase(&fleet, *node, &lost));
    fleet.restart_group(A);
    assert_eq!(code(&fleet.run(A, DB, request("SELECT * FROM t"))), Some(Code::Unavailable));
    fleet.wait(11.0);
    let Ok(GroupReply::Status(status)) = fleet.call(A, GroupCall::Status) else { panic!() };
    assert_eq!(status.unmended, ["db10"]);
}

#[test]
fn a_page_that_the_members_only_fail_to_read_is_not_reported() {
    let mut fleet = Fleet::new();
    assert!(fleet.call(A, GroupCall::Finalize(Spoken::BUILT.newest)).is_ok());
    work(&mut fleet);
    let expected = fleet.contents(A, DB);
    fleet.restart_group(A);
    fleet.disks.values().for_each(|disk| disk.fail_reads(true));
    assert_eq!(code(&fleet.run(A, DB, request("SELECT * FROM t"))), Some(Code::Unavailable));
    fleet.wait(11.0);
    let Ok(GroupReply::Status(status)) = fleet.call(A, GroupCall::Status) else { panic!() };
    assert_eq!(status.unmended, [""; 0]);
    fleet.disks.values().for_each(|disk| disk.fail_reads(false));
    assert!(fleet.contents(A, DB) == expected);
}
