//! An edge outside a jurisdiction gets none of its databases, and names and purges what it still has.

use crate::fleet::*;
use tidewater_formats::cluster::Spoken;
use tidewater_model::home::{GroupCall, GroupReply, NodeCall, Refusal};
use tidewater_model::jurisdictions::Jurisdictions;
use tidewater_model::{Code, DbId, Epoch, GroupId, NodeId};
use tidewater_replication::Disk;

const SECRET: &str = "q7Zk2Lw9Xv4Tb8Rn1Hc6Ym3D";

fn move_to_b() -> GroupCall {
    GroupCall::Move { databases: vec![(DB, Epoch(1))], target: route(B) }
}

/// Tells the members of `A` that this group's region is a jurisdiction.
fn bind(fleet: &mut Fleet, group: GroupId) {
    tell_of_bound(fleet, &route(A).members, group);
}

fn tell_of_bound(fleet: &mut Fleet, nodes: &[NodeId], group: GroupId) {
    let bound = Jurisdictions([("eu".into(), [route(group).region].into())].into());
    nodes.iter().for_each(|node| fleet.core(*node).set_jurisdictions(&bound));
}

fn has_secret(disk: &dyn Disk, path: &str) -> bool {
    let bytes = disk.read(path).ok().flatten().unwrap_or_default();
    bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes())
        || disk
            .list(path)
            .unwrap_or_default()
            .iter()
            .any(|name| has_secret(disk, &format!("{path}/{name}")))
}

fn keeps_rows(fleet: &Fleet, node: NodeId) -> bool {
    ["groups", "log"].iter().any(|folder| has_secret(&fleet.disks[&node], folder))
}

fn named(fleet: &mut Fleet, node: NodeId) -> Vec<GroupId> {
    fleet.core(node).node_call(NodeCall::Status).residue.unwrap().into_inner().logged
}

#[test]
fn j3_a_former_home_is_purged_once_of_a_database_whose_new_region_is_bound_later() {
    let (mut fleet, stays) = (Fleet::new(), DbId(11));
    fleet.create(A, stays);
    fleet.fill(A, stays, 400);
    fleet.sql(A, DB, &format!("INSERT INTO t VALUES (1, '{SECRET}')"));
    let rows = fleet.contents(A, stays);
    fleet.wait(10.0);
    fleet.call(A, move_to_b()).unwrap();
    fleet.wait(10.0);
    fleet.restart_group(A);
    let members = route(A).members;
    assert!(members.iter().all(|node| keeps_rows(&fleet, *node)));

    bind(&mut fleet, B);
    fleet.until("it is named", |fleet| named(fleet, members[0]) == [B]);
    for node in &members {
        fleet.until("it is named no more", |fleet| named(fleet, *node).is_empty());
        assert!(!keeps_rows(&fleet, *node));
    }
    fleet.restart_group(A);
    bind(&mut fleet, B);
    for _ in 0..100 {
        fleet.wait(0.05);
        assert_eq!(named(&mut fleet, members[0]), []);
    }
    assert_eq!(fleet.contents(A, stays), rows);
}

#[test]
fn j1_a_move_that_is_still_copying_ends_when_its_region_is_bound() {
    let mut fleet = Fleet::new();
    fleet.deaf.insert(B);
    let moving = fleet.send(A, move_to_b());
    fleet.wait(0.5);
    bind(&mut fleet, A);
    fleet.wait(0.5);
    fleet.deaf.clear();
    let Ok(GroupReply::Moved(results)) = fleet.reply(moving) else { panic!("it got no outcome") };
    assert!(matches!(&results[0].1, Err(Refusal::Failed(it)) if it.code == Code::Conflict));
    fleet.fill(A, DB, 1);
}

#[test]
fn j3_an_edge_that_restarts_still_names_the_group_that_it_has_left_in_its_log() {
    let (mut fleet, guest) = (Fleet::new(), route(B).members[0]);
    let with_guest = [route(A).members, vec![guest]].concat();
    fleet.call(A, GroupCall::SetMembers(with_guest, None)).unwrap();
    fleet.fill(A, DB, 1);
    fleet.create(B, DbId(11));
    // With no checkpoint of its own group, it can't drop the log's files.
    (fleet.stall_jobs, fleet.stall_files) = (true, [guest].into());
    fleet.sql(B, DbId(11), "INSERT INTO t VALUES (1, 1)");
    fleet.sql(A, DB, "INSERT INTO t VALUES (NULL, 1)");
    fleet.call(A, GroupCall::SetMembers(route(A).members, None)).unwrap();
    fleet.until("it is named", |fleet| named(fleet, guest) == [A]);
    fleet.wait(1.0);
    fleet.crash(guest);
    fleet.start(guest);
    fleet.wait(1.0);
    assert_eq!(named(&mut fleet, guest), [A]);

    fleet.stall_jobs = false;
    fleet.until("it is named no more", |fleet| named(fleet, guest).is_empty());
    fleet.crash(guest);
    fleet.start(guest);
    assert_eq!(named(&mut fleet, guest), []);
}

#[test]
fn j3_the_target_of_a_move_that_was_called_off_is_purged_of_what_it_got() {
    let (mut fleet, targets) = (Fleet::new(), route(B).members);
    fleet.call(B, GroupCall::Finalize(Spoken::BUILT.newest)).unwrap();
    fleet.create(B, DbId(11));
    fleet.fill(B, DbId(11), 400);
    fleet.sql(A, DB, &format!("INSERT INTO t VALUES (1, '{SECRET}')"));
    fleet.fill(A, DB, 4000);
    fleet.wait(10.0);
    fleet.send(A, move_to_b());
    fleet.until("a part has come", |fleet| targets.iter().any(|it| keeps_rows(fleet, *it)));
    route(A).members.iter().for_each(|node| fleet.crash(*node));
    fleet.wait(90.0);
    fleet.restart_group(B);
    assert!(targets.iter().any(|node| keeps_rows(&fleet, *node)));

    tell_of_bound(&mut fleet, &targets, A);
    fleet.until("they are purged", |fleet| !targets.iter().any(|it| keeps_rows(fleet, *it)));
}

#[test]
fn j3_an_edge_that_has_left_its_own_regions_group_purges_its_log_for_any_jurisdiction() {
    for is_bound_first in [true, false] {
        let (mut fleet, members) = (Fleet::new(), route(A).members);
        let (leaver, guest) = (members[2], route(B).members[0]);
        if is_bound_first {
            bind(&mut fleet, B);
            fleet.wait(5.0);
        }
        fleet.sql(A, DB, &format!("INSERT INTO t VALUES (1, '{SECRET}')"));
        fleet.until("it has the row", |fleet| keeps_rows(fleet, leaver));
        fleet.call(A, GroupCall::SetMembers(vec![members[0], members[1], guest], None)).unwrap();
        fleet.wait(10.0);
        bind(&mut fleet, B);
        fleet.until("it is purged", |fleet| !keeps_rows(fleet, leaver));
    }
}
