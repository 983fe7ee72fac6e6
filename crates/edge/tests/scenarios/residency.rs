//! An edge outside a jurisdiction gets none of its databases, and names and purges what it still has.

use crate::fleet::*;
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
    let bound = Jurisdictions([("eu".into(), [route(group).region].into())].into());
    route(A).members.iter().for_each(|node| fleet.core(*node).set_jurisdictions(&bound));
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
