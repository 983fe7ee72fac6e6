//! What a reseed leaves a group with: the word that it is no old copy, and a log of its own.

use crate::fleet::*;
use tidewater_model::erasure::{Purge, Purged, Wave};
use tidewater_model::home::{GroupCall, GroupReply, NodeCall};
use tidewater_model::mend::{Mend, Mended, Rejoin};
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::{Code, DbId, NodeId, SnapshotId, Timestamp, Value};
use tidewater_replication::{Disk, SimDisk};

fn rejoin(fleet: &Fleet) -> GroupCall {
    let rejoin = Rejoin {
        heard: <_>::default(),
        time: fleet.now().wall,
        kept: Vec::new(),
        stubs: Vec::new(),
    };
    GroupCall::Mend(Mend::Rejoin(rejoin))
}

fn reseed(fleet: &mut Fleet) {
    fleet.call(A, GroupCall::Mend(Mend::Halt)).unwrap();
    fleet.call(A, rejoin(fleet)).unwrap();
    fleet.wait(1.0);
}

fn put_in(fleet: &mut Fleet, node: NodeId, disk: SimDisk) {
    fleet.crash(node);
    fleet.disks.insert(node, disk);
    fleet.start(node);
}

/// Only a checkpoint that something asks for is made, so the log keeps what it may.
fn fleet() -> Fleet {
    let mut fleet = Fleet::with(|config| {
        (config.checkpoint_bytes, config.raft.retain_bytes) = (1 << 30, 1 << 30);
        config.checkpoint_every = std::time::Duration::from_secs(3600);
    });
    fleet.lake.takes_no_records = true;
    fleet
}

fn write(fleet: &mut Fleet, times: u32) {
    (0..times).for_each(|_| fleet.fill(A, DB, 1));
}

fn found_again(fleet: &mut Fleet) {
    let members = route(A).members;
    members.iter().for_each(|node| put_in(fleet, *node, SimDisk::default()));
    members.iter().for_each(|it| _ = fleet.core(*it).node_call(NodeCall::FoundGroup(route(A))));
    fleet.wait(2.0);
    fleet.create(A, DB);
}

/// Checks that members which are put back from `images` end with the rows that the group has now.
fn check_put_back(fleet: &mut Fleet, images: Vec<(NodeId, SimDisk)>) {
    let expected = fleet.contents(A, DB);
    images.into_iter().for_each(|(node, image)| put_in(fleet, node, image));
    fleet.wait(5.0);
    assert!(fleet.contents(A, DB) == expected, "the group has other rows");
    fleet.check_members(A, DB);
}

fn images(fleet: &Fleet, count: usize) -> Vec<(NodeId, SimDisk)> {
    route(A).members[..count].iter().map(|node| (*node, fleet.disks[node].copy())).collect()
}

#[test]
fn r5_members_from_before_a_rebuild_take_the_new_history() {
    for (elections, old_writes, new_writes) in [(0, 3, 30), (0, 30, 3), (6, 3, 30), (6, 30, 3)] {
        for (put_back, was_reseeded) in [(1, false), (1, true), (2, false)] {
            let mut fleet = fleet();
            if was_reseeded {
                reseed(&mut fleet);
            }
            for turn in 1..=elections {
                fleet.lead_from(A, route(A).members[turn % 3]);
            }
            write(&mut fleet, old_writes);
            let images = images(&fleet, put_back);
            found_again(&mut fleet);
            reseed(&mut fleet);
            write(&mut fleet, new_writes);
            check_put_back(&mut fleet, images);
        }
    }
}

#[test]
fn r5_a_member_with_writes_that_a_reseed_gave_up_takes_the_new_history() {
    let mut fleet = fleet();
    let backup = images(&fleet, 3);
    for turn in 1..=6 {
        fleet.lead_from(A, route(A).members[turn % 3]);
        write(&mut fleet, 5);
    }
    let newest = images(&fleet, 1);
    backup.into_iter().for_each(|(node, image)| put_in(&mut fleet, node, image));
    reseed(&mut fleet);
    write(&mut fleet, 3);
    check_put_back(&mut fleet, newest);
}

/// A reseed leaves alone a group that is in step with the lake.
#[test]
fn a_member_from_before_an_idle_group_was_put_back_takes_the_new_history() {
    let mut fleet = fleet();
    let backup = images(&fleet, 3);
    for turn in 1..=6 {
        fleet.lead_from(A, route(A).members[turn % 3]);
    }
    let newest = images(&fleet, 1);
    backup.into_iter().for_each(|(node, image)| put_in(&mut fleet, node, image));
    write(&mut fleet, 3);
    check_put_back(&mut fleet, newest);
}

#[test]
fn a_member_that_was_down_during_a_reseed_catches_up() {
    let mut fleet = fleet();
    write(&mut fleet, 3);
    fleet.crash(NodeId(3));
    reseed(&mut fleet);
    write(&mut fleet, 3);
    fleet.start(NodeId(3));
    fleet.check_members(A, DB);
}

#[test]
fn a_member_that_is_put_back_before_its_emptied_group_is_reseeded_agrees_with_the_rest() {
    let mut fleet = fleet();
    write(&mut fleet, 3);
    let (node, image) = images(&fleet, 1).remove(0);
    found_again(&mut fleet);
    write(&mut fleet, 3);
    put_in(&mut fleet, node, image);
    fleet.wait(5.0);
    fleet.check_members(A, DB);
}

/// The names of the node's folders for the group, of which each copy makes a new one.
fn generations(fleet: &Fleet, node: NodeId) -> Vec<String> {
    fleet.disks[&node].list(&format!("groups/{A}")).unwrap()
}

fn parted(fleet: &Fleet, node: NodeId) -> Vec<String> {
    fleet.disks[&node].list("parted").unwrap()
}

#[test]
fn a_restart_of_the_whole_group_or_a_reseed_costs_no_member_a_copy() {
    return_after_restarts_and_a_reseed(true);
}

#[test]
fn a_leader_whose_last_entry_no_next_leader_passed_returns_without_a_copy() {
    crate::open_bug::fails_with("a member needed a copy", || {
        return_after_restarts_and_a_reseed(false)
    });
}

fn return_after_restarts_and_a_reseed(has_next_leader: bool) {
    let mut fleet = Fleet::with(|config| config.raft.retain_bytes = 1 << 30);
    let members = route(A).members;
    write(&mut fleet, 3);
    fleet.wait(4.0);
    let before: Vec<_> = members.iter().map(|node| generations(&fleet, *node)).collect();
    // The leader is left with an entry that is never committed, and misses all that follows.
    let absent = fleet.leader(A);
    fleet.cut.insert(absent);
    let call = GroupCall::Sql { db: DB, request: request(&insert(1)), witness: None };
    fleet.send_to(absent, A, call);
    fleet.wait(0.2);
    fleet.crash(absent);
    fleet.cut.clear();
    // The next leader shows that nobody was told of it.
    if has_next_leader {
        write(&mut fleet, 1);
    }
    for _ in 0..20 {
        for &node in members.iter().filter(|node| **node != absent) {
            fleet.core(node).node_call(NodeCall::DeclareDead(vec![absent]));
            fleet.wait(0.1);
        }
        let others = members.iter().filter(|node| **node != absent);
        others.clone().for_each(|node| fleet.crash(*node));
        others.for_each(|node| fleet.start(*node));
        write(&mut fleet, 1);
    }
    reseed(&mut fleet);
    fleet.start(absent);
    fleet.wait(5.0);
    fleet.restart_group(A);
    write(&mut fleet, 1);
    fleet.wait(5.0);
    let last =
        |fleet: &mut Fleet, node| fleet.core(node).node_call(NodeCall::Status).electorates[0].last;
    let leader = fleet.leader(A);
    assert_eq!(last(&mut fleet, absent).0, last(&mut fleet, leader).0);
    assert_eq!(
        Vec::from_iter(members.iter().map(|node| generations(&fleet, *node))),
        before,
        "a member needed a copy"
    );
    assert!(members.iter().all(|node| parted(&fleet, *node).is_empty()));
}

#[test]
fn a_member_of_a_history_that_was_given_up_keeps_its_checkpoint() {
    let mut fleet = Fleet::new();
    let backup = images(&fleet, 3);
    write(&mut fleet, 3);
    fleet.wait(4.0);
    let (lost_rows, newest) = (fleet.contents(A, DB), images(&fleet, 1));
    backup.into_iter().for_each(|(node, image)| put_in(&mut fleet, node, image));
    fleet.lake.records.clear();
    fleet.lake.takes_no_records = true;
    write(&mut fleet, 1);
    check_put_back(&mut fleet, newest);

    assert!(rows_set_aside(&mut fleet, route(A).members[0]) == lost_rows);
}

/// Starts the group on nothing but the one replica that the node has set aside.
fn rows_set_aside(fleet: &mut Fleet, node: NodeId) -> Vec<Vec<Value>> {
    let [folder] = &parted(fleet, node)[..] else { panic!("nothing was kept") };
    let disk = fleet.disks[&node].copy();
    ["log", "groups"].iter().for_each(|it| disk.remove_folder(it).unwrap());
    disk.rename(&format!("parted/{folder}"), &format!("groups/{A}")).unwrap();
    disk.rename(&format!("groups/{A}/log"), "log").unwrap();
    route(A).members.iter().for_each(|it| put_in(fleet, *it, SimDisk::default()));
    put_in(fleet, node, disk);
    fleet.contents(A, DB)
}

/// Puts the group back to before `lose`, and has it serve. Returns a member's image from after `lose`.
fn go_on_without(fleet: &mut Fleet, lose: impl FnOnce(&mut Fleet)) -> (NodeId, SimDisk) {
    let backup = images(fleet, 3);
    lose(fleet);
    fleet.wait(0.5);
    let newest = images(fleet, 1).remove(0);
    backup.into_iter().for_each(|(node, image)| put_in(fleet, node, image));
    write(fleet, 1);
    newest
}

#[test]
fn a_history_that_serves_does_not_oust_writes_of_which_the_lake_never_heard() {
    let mut fleet = fleet();
    let (node, image) = go_on_without(&mut fleet, |fleet| write(fleet, 3));
    put_in(&mut fleet, node, image);
    fleet.wait(5.0);
    let set_aside = parted(&fleet, node);
    crate::open_bug::fails_with("were ousted", || {
        assert!(set_aside.is_empty(), "acknowledged writes were ousted");
    });
}

#[test]
fn a_member_keeps_writes_that_it_does_not_know_to_be_committed_even_if_its_power_is_cut() {
    for steps in 0..12 {
        let mut fleet = fleet();
        let (node, image) = go_on_without(&mut fleet, |fleet| write(fleet, 3));
        put_in(&mut fleet, node, image);
        (0..steps).for_each(|_| fleet.step());
        fleet.crash(node);
        fleet.start(node);
        fleet.wait(5.0);
        fleet.check_members(A, DB);
        // It may have been cut between keeping its log and dropping it.
        for twin in parted(&fleet, node).iter().skip(1) {
            fleet.disks[&node].remove_folder(&format!("parted/{twin}")).unwrap();
        }
        assert_eq!(rows_set_aside(&mut fleet, node).len(), 3, "after {steps} steps");
    }
}

#[test]
fn an_edge_with_no_room_to_set_a_replica_aside_stops_and_keeps_it() {
    let mut fleet = fleet();
    let (node, image) = go_on_without(&mut fleet, |fleet| fleet.fill(A, DB, 400));
    put_in(&mut fleet, node, image.clone());
    image.set_capacity(Some(0));
    fleet.until("the edge stops", |fleet| !fleet.is_up(node));
    image.set_capacity(None);
    fleet.start(node);
    fleet.wait(5.0);
    assert_eq!(rows_set_aside(&mut fleet, node).len(), 400);
}

#[test]
fn a_purge_names_a_replica_that_was_set_aside_with_the_database_in_its_log_alone() {
    let (mut fleet, [made, other]) = (fleet(), [DbId(11), DbId(12)]);
    let (node, image) = go_on_without(&mut fleet, |fleet| fleet.create(A, made));
    check_put_back(&mut fleet, vec![(node, image)]);
    let (databases, deleted_by) = (vec![made, other], fleet.now().wall);
    let order = Purge {
        batch: SnapshotId(1),
        wave: Wave::Rewrite,
        databases,
        deleted_by,
        is_urgent: true,
        is_open: None,
    };
    fleet.core(node).node_call(NodeCall::Purge(order.clone()));
    fleet.wait(40.0);
    let purged = fleet.core(node).node_call(NodeCall::Purge(order)).purged.unwrap();
    let folder = format!("parted/{}", parted(&fleet, node)[0]);
    assert_eq!(purged, Purged::Done(vec![(folder, vec![made])]));
}

fn elect(fleet: &mut Fleet, times: usize) {
    for _ in 0..times {
        let leader = fleet.leader(A);
        fleet.cut.insert(leader);
        fleet.wait(1.0);
        fleet.cut.clear();
    }
}

#[test]
fn a_member_that_misses_only_elections_in_an_outage_keeps_nothing_aside() {
    let mut fleet = Fleet::with(|config| {
        (config.raft.segment_bytes, config.raft.retain_bytes, config.held_log_bytes) = (1, 0, 0);
    });
    fleet.lake.is_out_of_reach = true;
    write(&mut fleet, 10);
    fleet.restart_group(A);
    elect(&mut fleet, 8);
    fleet.wait(2.0);
    fleet.while_paused(route(A).members[2], |fleet| {
        elect(fleet, 8);
        fleet.wait(60.0);
    });
    fleet.wait(5.0);
    assert!(fleet.copy_messages > 0, "it caught up from the log");
    fleet.lake.is_out_of_reach = false;
    assert!(route(A).members.iter().all(|node| parted(&fleet, *node).is_empty()));
    assert_eq!(fleet.contents(A, DB).len(), 10);
    fleet.check_members(A, DB);
}

#[test]
fn a_member_that_lags_ousts_nobody_after_any_number_of_elections_in_an_outage() {
    for elections in [5, 20, 80] {
        let mut fleet = Fleet::with(|config| {
            (config.raft.segment_bytes, config.raft.retain_bytes) = (1, 0);
        });
        let [left, right, laggard] = route(A).members[..] else { unreachable!() };
        fleet.lake.is_out_of_reach = true;
        fleet.crash(laggard);
        write(&mut fleet, 10);
        fleet.wait(20.0);
        fleet.restart_group(A);
        fleet.until("two have their floors", |fleet| {
            let mut waits = |it| !fleet.core(it).node_call(NodeCall::Status).coming_back.is_empty();
            !waits(left) && !waits(right)
        });
        fleet.crash(laggard);
        elect(&mut fleet, elections);
        fleet.wait(20.0);
        fleet.start(laggard);
        fleet.wait(5.0);
        fleet.lake.is_out_of_reach = false;
        assert!(route(A).members.iter().all(|node| parted(&fleet, *node).is_empty()));
        assert_eq!(fleet.contents(A, DB).len(), 10);
        fleet.check_members(A, DB);
    }
}

#[test]
fn a_purge_names_a_checkpoint_that_was_set_aside_until_the_operator_deletes_it() {
    let mut fleet = Fleet::new();
    let backup = images(&fleet, 3);
    write(&mut fleet, 3);
    fleet.wait(4.0);
    let newest = images(&fleet, 1);
    backup.into_iter().for_each(|(node, image)| put_in(&mut fleet, node, image));
    fleet.lake.records.clear();
    write(&mut fleet, 1);
    check_put_back(&mut fleet, newest);
    fleet.call(A, GroupCall::Delete(DB)).unwrap();

    let (node, databases, deleted_by) = (route(A).members[0], vec![DB], fleet.now().wall);
    let order = Purge {
        batch: SnapshotId(1),
        wave: Wave::Rewrite,
        databases,
        deleted_by,
        is_urgent: true,
        is_open: None,
    };
    let purge = |fleet: &mut Fleet| {
        fleet.core(node).node_call(NodeCall::Purge(order.clone()));
        fleet.wait(40.0);
        fleet.core(node).node_call(NodeCall::Purge(order.clone())).purged.unwrap()
    };
    let folder = format!("parted/{}", parted(&fleet, node)[0]);
    assert_eq!(purge(&mut fleet), Purged::Done(vec![(folder.clone(), vec![DB])]));
    fleet.disks[&node].remove_folder(&folder).unwrap();
    assert_eq!(purge(&mut fleet), Purged::Done(Vec::new()));
}

fn has_text(disk: &SimDisk, path: &str, text: &str) -> bool {
    let is_in = |bytes: Vec<u8>| bytes.windows(text.len()).any(|it| it == text.as_bytes());
    disk.read(path).ok().flatten().is_some_and(is_in)
        || disk.list(path).unwrap().iter().any(|it| has_text(disk, &format!("{path}/{it}"), text))
}

#[test]
fn an_edge_that_has_purged_goes_on_if_it_joins_a_group_that_had_not_settled() {
    const SECRET: &str = "q7Zk2VwXe9LbT4nYc1HsG8dR";
    let (mut fleet, early) = (fleet(), NodeId(4));
    fleet.lake.takes_no_records = false;
    fleet.sql(A, DB, &format!("CREATE TABLE secrets AS SELECT '{SECRET}' AS value"));
    fleet.call(A, GroupCall::Delete(DB)).unwrap();
    let call = NodeCall::Purge(Purge {
        batch: SnapshotId(1),
        wave: Wave::Rewrite,
        databases: vec![DB],
        deleted_by: fleet.now().wall,
        is_urgent: true,
        is_open: Since::new(ClusterVersion(3), true),
    });
    let is_done = |fleet: &mut Fleet, node| {
        fleet.core(node).node_call(call.clone()).purged == Some(Purged::Done(Vec::new()))
    };
    let has_it = |fleet: &Fleet| {
        ["log", "groups"].iter().any(|folder| has_text(&fleet.disks[&early], folder, SECRET))
    };
    fleet.until("the first edge has purged", |fleet| is_done(fleet, early));
    let members = vec![NodeId(1), NodeId(2), early];
    fleet.call(A, GroupCall::SetMembers(members.clone(), None)).unwrap();
    assert!(has_it(&fleet));
    fleet.until("all have purged", |fleet| {
        members.iter().filter(|node| is_done(fleet, **node)).count() == members.len()
    });
    assert!(!has_it(&fleet));
}

#[test]
fn a_wrong_vouch_erases_no_write_of_a_written_off_group() {
    let mut fleet = fleet();
    let old = images(&fleet, 2);
    write(&mut fleet, 3);
    let (expected, members) = (fleet.position(A, DB), route(A).members);
    fleet.wait(0.5);
    members.iter().for_each(|node| fleet.crash(*node));
    for (node, image) in old {
        put_in(&mut fleet, node, image);
        fleet.core(node).node_call(NodeCall::WriteOff(vec![A]));
        fleet.core(node).node_call(NodeCall::Vouch(None));
    }
    fleet.leader(A);
    fleet.wait(5.0);
    fleet.start(members[2]);
    fleet.wait(10.0);
    let pages = fleet.call(A, GroupCall::Mend(Mend::Pages(DB, 0))).unwrap();
    let GroupReply::Mended(Mended::Pages { position, .. }) = pages else { panic!("{pages:?}") };
    assert_eq!(position, expected);
}

fn vouch_and_write(fleet: &mut Fleet) {
    let leader = fleet.leader(A);
    fleet.core(leader).node_call(NodeCall::Vouch(None));
    write(fleet, 1);
    fleet.wait(1.0);
}

/// Gives the group two histories from one backup, the first under fast clocks, and returns that
/// one's images. Each flag says whether the lake hears of one.
fn two_histories(fleet: &mut Fleet, are_heard_of: [bool; 2]) -> Vec<(NodeId, SimDisk)> {
    let backup = images(fleet, 3);
    let [lost, _] = [(3600, are_heard_of[0]), (0, are_heard_of[1])].map(|(ahead, is_heard_of)| {
        fleet.lake.is_out_of_reach = !is_heard_of;
        for (node, image) in &backup {
            fleet.ahead.insert(*node, std::time::Duration::from_secs(ahead));
            put_in(fleet, *node, image.copy());
        }
        vouch_and_write(fleet);
        images(fleet, 3)
    });
    write(fleet, 1);
    lost
}

fn restart_with(fleet: &mut Fleet, images: &[(NodeId, SimDisk)]) {
    fleet.restart_group(A);
    images.iter().for_each(|(node, image)| put_in(fleet, *node, image.copy()));
    fleet.lake.is_out_of_reach = false;
}

/// Checks that every member says that it has a rival, and that none has given up its log.
fn check_disputed(fleet: &mut Fleet) {
    fleet.wait(20.0);
    for node in route(A).members {
        let status = fleet.core(node).node_call(NodeCall::Status);
        assert!(status.leading.is_empty() && status.disputes.len() == 1, "{status:?}");
        assert!(parted(fleet, node).is_empty());
    }
}

#[test]
fn the_lake_and_no_clock_chooses_between_two_histories_of_which_neither_serves() {
    for put_back in [1, 2] {
        let mut fleet = fleet();
        let lost = two_histories(&mut fleet, [true, true]);
        let expected = fleet.contents(A, DB);
        restart_with(&mut fleet, &lost[..put_back]);
        fleet.lake.down = true;
        check_disputed(&mut fleet);
        fleet.lake.down = false;
        fleet.wait(10.0);
        assert!(fleet.contents(A, DB) == expected, "the group has other rows");
        fleet.check_members(A, DB);
    }
}

#[test]
fn a_lake_that_missed_either_history_leaves_the_choice_to_an_operator() {
    for are_heard_of in [[false, false], [true, false], [false, true]] {
        let mut fleet = fleet();
        let lost = two_histories(&mut fleet, are_heard_of);
        let expected = fleet.contents(A, DB);
        restart_with(&mut fleet, &lost[..1]);
        check_disputed(&mut fleet);
        put_in(&mut fleet, lost[0].0, SimDisk::default());
        fleet.wait(10.0);
        assert!(fleet.contents(A, DB) == expected, "the group has other rows");
        fleet.check_members(A, DB);
    }
}

/// The earlier history has the lake's word and a majority, whether or not its first shipment arrived.
fn put_back_two_beside_the_newest(has_shipped: bool) {
    let mut fleet = fleet();
    let (backup, shipped) = (images(&fleet, 3), fleet.lake.incarnations.clone());
    fleet.restart_group(A);
    write(&mut fleet, 1);
    fleet.wait(2.0);
    let earlier = images(&fleet, 2);
    restart_with(&mut fleet, &backup);
    fleet.lake.is_out_of_reach = true;
    if !has_shipped {
        fleet.lake.incarnations = shipped;
    }
    vouch_and_write(&mut fleet);
    write(&mut fleet, 2);
    fleet.wait(1.0);
    let expected = fleet.contents(A, DB);
    restart_with(&mut fleet, &earlier);
    check_disputed(&mut fleet);
    earlier.iter().for_each(|(node, _)| put_in(&mut fleet, *node, SimDisk::default()));
    fleet.wait(10.0);
    assert!(fleet.contents(A, DB) == expected, "the group has other rows");
    fleet.check_members(A, DB);
}

#[test]
fn two_members_from_before_a_first_shipment_do_not_oust_the_newest() {
    put_back_two_beside_the_newest(false);
}

#[test]
fn two_members_that_shipped_last_do_not_oust_one_of_which_the_lake_has_not_heard() {
    put_back_two_beside_the_newest(true);
}

/// Puts the group back while the lake is away. Returns the newest images, of which that of
/// `absent` lacks the last write.
fn wait_on_old_copies(fleet: &mut Fleet, absent: NodeId) -> Vec<(NodeId, SimDisk)> {
    fleet.crash(absent);
    let old = images(fleet, 3);
    write(fleet, 1);
    fleet.wait(1.0);
    let newest = images(fleet, 3);
    fleet.lake.is_out_of_reach = true;
    old.into_iter().for_each(|(node, image)| put_in(fleet, node, image));
    fleet.wait(3.0);
    newest
}

#[test]
fn a_write_that_two_of_the_newest_folders_have_outlasts_their_slow_return() {
    for (absent, seconds_down) in route(A).members.into_iter().flat_map(|it| [(it, 0.0), (it, 8.0)])
    {
        let mut fleet = fleet();
        for (node, image) in wait_on_old_copies(&mut fleet, absent) {
            fleet.crash(node);
            fleet.wait(seconds_down);
            put_in(&mut fleet, node, image);
            fleet.wait(8.0);
        }
        fleet.lake.is_out_of_reach = false;
        assert_eq!(fleet.contents(A, DB).len(), 1, "{absent} lacked it, {seconds_down} s down");
        fleet.check_members(A, DB);
    }
}

#[test]
fn old_copies_that_restart_beside_one_of_the_newest_folders_ask_the_lake_without_it() {
    let mut fleet = fleet();
    fleet.lake.marks = Some(Default::default());
    let (node, image) = wait_on_old_copies(&mut fleet, route(A).members[2]).remove(0);
    put_in(&mut fleet, node, image);
    fleet.restart_group(A);
    fleet.wait(20.0);
    assert_ne!(fleet.leader(A), node);
    assert!(route(A).members.iter().all(|node| parted(&fleet, *node).is_empty()));
    fleet.lake.is_out_of_reach = false;
    fleet.wait(10.0);
    assert_eq!(fleet.contents(A, DB).len(), 1);
}

/// Checks that the group serves nothing until the catalog has said that it has no later mark.
fn check_waits_for_the_catalog(fleet: &mut Fleet) {
    fleet.wait(30.0);
    assert_eq!(code(&fleet.run(A, DB, request("SELECT 1"))), Some(Code::Unavailable));
    let leader = fleet.leader(A);
    fleet.core(leader).node_call(NodeCall::Marks(vec![(A, Timestamp(0))]));
    fleet.fill(A, DB, 1);
}

#[test]
fn a_lake_node_that_may_be_out_of_date_vouches_only_with_the_catalog() {
    let mut fleet = Fleet::new();
    let restart = |fleet: &mut Fleet| {
        fleet.restart_group(A);
        let lakes = vec![NodeId(100), NodeId(101)];
        route(A).members.iter().for_each(|node| fleet.core(*node).set_lakes(lakes.clone()));
    };
    restart(&mut fleet);
    fleet.fill(A, DB, 1);
    fleet.lake.down = true;
    restart(&mut fleet);
    check_waits_for_the_catalog(&mut fleet);
}

#[test]
fn a_member_that_kept_running_vouches_only_with_the_catalog() {
    let mut fleet = Fleet::new();
    fleet.lake.is_out_of_reach = true;
    let others = &route(A).members[1..];
    others.iter().for_each(|node| fleet.crash(*node));
    others.iter().for_each(|node| fleet.start(*node));
    check_waits_for_the_catalog(&mut fleet);
}

/// The write reaches the lake in time, so the catalog is never told of it.
fn lose_a_delete_on_two_members(fleet: &mut Fleet) {
    let old = images(fleet, 2);
    fleet.sql(A, DB, "DELETE FROM t");
    fleet.check_lake(A, DB);
    fleet.lake.is_out_of_reach = true;
    old.into_iter().for_each(|(node, image)| put_in(fleet, node, image));
}

fn is_served_on_the_catalogs_word(fleet: &mut Fleet) -> bool {
    fleet.wait(10.0);
    let leader = fleet.leader(A);
    fleet.core(leader).node_call(NodeCall::Marks(vec![(A, Timestamp(0))]));
    fleet.run(A, DB, request("SELECT * FROM t")).is_ok()
}

#[test]
fn a_paused_member_and_the_catalog_do_not_vouch_for_old_rows_while_the_lake_is_away() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 1);
    fleet.wait(3.0);
    fleet.while_paused(route(A).members[2], lose_a_delete_on_two_members);
    let is_served = is_served_on_the_catalogs_word(&mut fleet);
    crate::open_bug::fails_with("a deleted row was served", || {
        assert!(!is_served, "a deleted row was served");
    });
}

#[test]
fn a_recent_mark_outweighs_a_member_that_missed_its_write_while_the_lake_is_away() {
    for is_of_the_delete in [false, true] {
        let mut fleet = Fleet::new();
        fleet.fill(A, DB, 1);
        fleet.wait(3.0);
        fleet.while_paused(route(A).members[2], lose_a_delete_on_two_members);
        let [.., insert, delete] = &fleet.lake.records[&DB][..] else { unreachable!() };
        let mark = if is_of_the_delete { delete.time } else { insert.time };
        let marks = Since::new(ClusterVersion(3), vec![(A, mark)]).unwrap();
        for node in route(A).members {
            fleet.core(node).node_call(NodeCall::RecentMarks(marks.clone()));
        }
        assert_eq!(is_served_on_the_catalogs_word(&mut fleet), !is_of_the_delete);
    }
}

#[test]
fn a_member_that_was_paused_for_seconds_vouches_for_no_old_rows_while_the_lake_is_away() {
    for leader in route(A).members {
        let mut fleet = Fleet::new();
        fleet.fill(A, DB, 1);
        fleet.lead_from(A, leader);
        fleet.while_paused(route(A).members[2], |fleet| {
            fleet.wait(3.0);
            lose_a_delete_on_two_members(fleet);
        });
        assert!(!is_served_on_the_catalogs_word(&mut fleet), "a deleted row was served");
    }
}

#[test]
fn a_member_that_was_paused_vouches_again_only_once_it_has_kept_up() {
    for (paused, has_kept_up) in
        route(A).members.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut fleet = Fleet::new();
        fleet.lake.is_out_of_reach = true;
        fleet.while_paused(paused, |fleet| fleet.wait(5.0));
        fleet.wait(if has_kept_up { 3.0 } else { 0.0 });
        let others = route(A).members.into_iter().filter(|node| *node != paused);
        others.clone().for_each(|node| fleet.crash(node));
        others.for_each(|node| fleet.start(node));
        assert_eq!(is_served_on_the_catalogs_word(&mut fleet), has_kept_up, "{paused} was paused");
    }
}

#[test]
fn r6_a_reseed_vouches_for_a_group_whose_lead_passes_on_just_then() {
    for steps in 0..20 {
        let mut fleet = Fleet::new();
        fleet.lake.cannot_vouch = true;
        fleet.restart_group(A);
        fleet.call(A, GroupCall::Mend(Mend::Halt)).unwrap();
        fleet.wait(3.0);
        (0..steps).for_each(|_| fleet.step());
        let leader = fleet.leader(A);
        fleet.call(A, rejoin(&fleet)).unwrap();
        fleet.core(leader).abdicate();
        fleet.wait(2.0);
        let leader = fleet.leader(A);
        assert!(fleet.core(leader).node_call(NodeCall::Status).unvouched.is_empty(), "it waits");
        fleet.fill(A, DB, 1);
    }
}

/// Only the catalog hears of the write.
fn is_served_without_a_write_that_fast_clocks_dated(fleet: &mut Fleet) -> bool {
    let backup = images(fleet, 3);
    let hour = std::time::Duration::from_secs(3600);
    fleet.ahead.extend(route(A).members.iter().map(|node| (*node, hour)));
    fleet.wait(5.0);
    write(fleet, 1);
    let Ok(GroupReply::Status(status)) = fleet.call(A, GroupCall::Status) else { panic!() };
    let marks = NodeCall::Marks(vec![(A, status.sender.unwrap().mark)]);
    fleet.ahead.clear();
    restart_with(fleet, &backup);
    route(A).members.iter().for_each(|node| _ = fleet.core(*node).node_call(marks.clone()));
    fleet.wait(10.0);
    fleet.run(A, DB, request("SELECT * FROM t")).is_ok()
}

#[test]
fn a_group_that_lacks_writes_which_fast_clocks_dated_stops_on_the_catalogs_word_alone() {
    let mut fleet = fleet();
    assert!(!is_served_without_a_write_that_fast_clocks_dated(&mut fleet));
    reseed(&mut fleet);
    write(&mut fleet, 1);
}

#[test]
fn a_reseeded_group_that_lacks_writes_which_fast_clocks_dated_stops_too() {
    let mut fleet = fleet();
    reseed(&mut fleet);
    assert!(!is_served_without_a_write_that_fast_clocks_dated(&mut fleet));
}
