//! Copies to a member that lags: what they cost, and that they end.

use crate::fleet::*;
use crate::storage::{erase, has, mark};
use std::time::Duration;
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::{DbId, NodeId};
use tidewater_replication::{Disk, SimDisk};

const MEMBER: NodeId = NodeId(3);

/// With 6 MB of rows, and the number of messages that it takes to copy them all.
fn large_fleet() -> (Fleet, usize) {
    let mut fleet = Fleet::with(|config| config.held_log_bytes = 64 << 10);
    (0..12).for_each(|_| fleet.fill(A, DB, 1000));
    fleet.wait(10.0);
    start_empty(&mut fleet);
    let whole = messages_to_catch_up(&mut fleet);
    (fleet, whole)
}

fn start_empty(fleet: &mut Fleet) {
    fleet.crash(MEMBER);
    fleet.disks.insert(MEMBER, SimDisk::default());
    fleet.start(MEMBER);
    fleet.copy_messages = 0;
}

fn messages_to_catch_up(fleet: &mut Fleet) -> usize {
    fleet.wait(1.0);
    fleet.until("the member has caught up", |fleet| match fleet.call(A, GroupCall::Status) {
        Ok(GroupReply::Status(status)) => status.healthy.contains(&MEMBER),
        _ => false,
    });
    fleet.wait(4.0);
    std::mem::take(&mut fleet.copy_messages)
}

fn change_a_few_rows(fleet: &mut Fleet) {
    fleet.sql(A, DB, "UPDATE t SET body = randomblob(500) WHERE id <= 50");
}

#[test]
fn a_member_that_lags_is_sent_only_what_has_changed() {
    let (mut fleet, whole) = large_fleet();
    fleet.crash(MEMBER);
    (0..20).for_each(|_| change_a_few_rows(&mut fleet));
    fleet.wait(10.0);
    fleet.start(MEMBER);
    let messages = messages_to_catch_up(&mut fleet);
    assert!((1..whole / 10).contains(&messages), "{messages} messages, of {whole}");
    fleet.check_members(A, DB);
}

#[test]
fn small_changes_all_over_a_database_cost_their_pages_and_not_their_blocks() {
    let (mut fleet, _) = large_fleet();
    let whole = std::mem::take(&mut fleet.copy_bytes);
    fleet.crash(MEMBER);
    for _ in 0..10 {
        fleet.sql(A, DB, "UPDATE t SET body = randomblob(length(body)) WHERE id % 100 = 0");
    }
    fleet.wait(10.0);
    fleet.start(MEMBER);
    messages_to_catch_up(&mut fleet);
    assert!((1..whole / 20).contains(&fleet.copy_bytes), "{} bytes, of {whole}", fleet.copy_bytes);
    fleet.check_members(A, DB);
}

#[test]
fn rebuilding_an_empty_member_reads_each_byte_once() {
    // Routine checks of the files are as rare as checkpoints by the clock.
    let mut fleet = Fleet::with(|config| config.checkpoint_every *= 1000);
    (0..12).for_each(|_| fleet.fill(A, DB, 1000));
    fleet.wait(20.0);
    start_empty(&mut fleet);
    let (mut read, mut steps_since) = (0, 0);
    fleet.copy_bytes = 0;
    while steps_since < 20 {
        steps_since += u32::from(fleet.disks[&MEMBER].open("groups/2/checkpoint").is_ok());
        fleet.step();
        read += fleet.disks.values().map(SimDisk::take_read_bytes).sum::<usize>();
    }
    let copied = fleet.copy_bytes;
    assert!((copied / 2..copied * 3 / 2).contains(&read), "{read} bytes, to copy {copied}");
}

#[test]
fn a_copy_goes_on_from_what_has_arrived_under_another_leader() {
    let (mut fleet, whole) = large_fleet();
    start_empty(&mut fleet);
    fleet.until("most has been sent", |fleet| fleet.copy_messages > whole * 3 / 4);
    fleet.cut.insert(MEMBER);
    let sent = fleet.copy_messages;
    fleet.lead_from(A, NodeId(2));
    fleet.wait(30.0);
    fleet.cut.clear();
    let rest = messages_to_catch_up(&mut fleet) - sent;
    assert!(rest < whole / 2, "{rest} more messages, of {whole}");
    fleet.check_members(A, DB);
}

#[test]
fn a_copy_ends_though_the_leader_cannot_keep_the_log_that_follows_it() {
    let (mut fleet, _) = large_fleet();
    start_empty(&mut fleet);
    fleet.until("the member has a copy", |fleet| {
        change_a_few_rows(fleet);
        crate::storage::files(fleet, MEMBER, "ledger").len() == 1
    });
    messages_to_catch_up(&mut fleet);
    fleet.check_members(A, DB);
}

#[test]
fn one_round_is_enough_while_the_disk_has_room_for_the_log_that_follows_it() {
    let mut fleet = Fleet::with(|config| config.raft.window_bytes = 8 << 10);
    (0..12).for_each(|_| fleet.fill(A, DB, 1000));
    start_empty(&mut fleet);
    let ledgers = |fleet: &Fleet| crate::storage::files(fleet, MEMBER, "ledger");
    fleet.until("the member has a copy", |fleet| {
        change_a_few_rows(fleet);
        ledgers(fleet).len() == 1
    });
    let (folders, end) = (fleet.disks[&MEMBER].list("groups/2").unwrap(), fleet.now().steady);
    while fleet.now().steady < end + Duration::from_secs(6) {
        change_a_few_rows(&mut fleet);
    }
    messages_to_catch_up(&mut fleet);
    assert_eq!(fleet.disks[&MEMBER].list("groups/2").unwrap(), folders);
    fleet.check_members(A, DB);
}

#[test]
fn a_slow_copy_does_not_keep_the_leader_from_deleting_later_packs() {
    let (mut fleet, _) = large_fleet();
    start_empty(&mut fleet);
    fleet.until("a copy has begun", |fleet| fleet.copy_messages > 4);
    fleet.cut.insert(MEMBER);
    let leader = fleet.leader(A);
    let before = fleet.disks[&leader].used_bytes();
    (0..600).for_each(|_| change_a_few_rows(&mut fleet));
    let grown = fleet.disks[&leader].used_bytes() - before;
    assert!(grown < before / 4, "{before} bytes grew by {grown}");
}

#[test]
fn a_copy_over_a_narrow_link_sends_each_chunk_once() {
    let mut fleet = Fleet::with(|config| config.held_log_bytes = 64 << 10);
    fleet.fill(A, DB, 1000);
    fleet.wait(10.0);
    let [wide, narrow] = [None, Some(Duration::from_secs(3))].map(|link| {
        fleet.narrow_link = link;
        start_empty(&mut fleet);
        messages_to_catch_up(&mut fleet)
    });
    assert!(wide > 10 && narrow <= wide, "{narrow} messages against {wide}");
}

/// Rewrites the database while the member is down, and leaves it too little room for a copy beside its
/// old replica. Returns the names in that one's folder.
fn outgrow_the_member(fleet: &mut Fleet) -> Vec<String> {
    fleet.crash(MEMBER);
    for part in 0..12 {
        fleet.sql(A, DB, &format!("UPDATE t SET body = randomblob(500) WHERE id / 1000 = {part}"));
    }
    fleet.wait(10.0);
    fleet.leave_free(MEMBER, 4 << 20);
    fleet.narrow_link = Some(Duration::from_millis(100));
    fleet.disks[&MEMBER].list(&format!("groups/{A}")).unwrap()
}

fn check_keeps(fleet: &mut Fleet, old: &[String]) {
    fleet.wait(70.0);
    let kept = fleet.disks[&MEMBER].list(&format!("groups/{A}")).unwrap();
    assert!(old.iter().all(|it| kept.contains(it)), "{old:?} became {kept:?}");
}

#[test]
fn a_member_with_no_room_for_a_copy_keeps_its_old_replica_until_two_others_prove_whole() {
    let (mut fleet, _) = large_fleet();
    let old = outgrow_the_member(&mut fleet);
    fleet.start(MEMBER);
    fleet.wait(2.0);
    fleet.cut.insert(NodeId(2));
    check_keeps(&mut fleet, &old);
    fleet.cut.clear();
    messages_to_catch_up(&mut fleet);
    fleet.check_members(A, DB);
}

#[test]
fn a_member_that_makes_room_for_a_copy_first_lends_its_last_sound_page() {
    // No routine check of the files finds the damage first.
    let mut fleet = Fleet::with(|config| {
        (config.held_log_bytes, config.checkpoint_every) = (64 << 10, Duration::from_secs(3000));
    });
    let idle = DbId(11);
    fleet.create(A, idle);
    fleet.fill(A, idle, 1);
    let (expected, row) = (fleet.contents(A, idle), mark(&mut fleet, idle, 1));
    (0..12).for_each(|_| fleet.fill(A, DB, 1000));
    fleet.wait(10.0);
    outgrow_the_member(&mut fleet);
    [NodeId(1), NodeId(2)].into_iter().for_each(|node| erase(&fleet, node, &row));
    fleet.start(MEMBER);
    fleet.wait(60.0);
    messages_to_catch_up(&mut fleet);
    fleet.restart_group(A);
    assert_eq!(fleet.contents(A, idle), expected);
    fleet.check_members(A, idle);
}

#[test]
fn pages_that_are_lent_over_a_narrow_link_are_not_sent_again_on_their_way() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 10);
    fleet.wait(10.0);
    let row = mark(&mut fleet, DB, 1);
    erase(&fleet, MEMBER, &row);
    fleet.narrow_link = Some(Duration::from_secs(5));
    fleet.until("the page is repaired", |fleet| has(fleet, MEMBER, &row));
    assert!(fleet.on_narrow_link.len() <= 2, "{} are queued", fleet.on_narrow_link.len());
}

#[test]
fn a_member_catches_up_if_its_power_is_cut_as_it_frees_its_old_replica() {
    for steps in [0, 1, 3] {
        let (mut fleet, _) = large_fleet();
        outgrow_the_member(&mut fleet);
        fleet.start(MEMBER);
        let checkpoint = format!("groups/{A}/checkpoint");
        fleet.until("it frees it", |fleet| fleet.disks[&MEMBER].open(&checkpoint).is_err());
        (0..steps).for_each(|_| fleet.step());
        fleet.crash(MEMBER);
        fleet.start(MEMBER);
        messages_to_catch_up(&mut fleet);
        fleet.check_members(A, DB);
    }
}
