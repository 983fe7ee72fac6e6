//! Members that restart beside a leader with writes in flight, none of which may be left in doubt.

use crate::fleet::*;
use tidewater_edge::CallId;
use tidewater_model::home::{GroupCall, NodeCall, Refusal};
use tidewater_model::{Code, NodeId, Term};

const LEADER: NodeId = NodeId(1);

fn fleet() -> Fleet {
    let mut fleet = Fleet::new();
    fleet.lead_from(A, LEADER);
    fleet.wait(1.0);
    fleet
}

fn term(fleet: &mut Fleet) -> Term {
    fleet.core(LEADER).node_call(NodeCall::Status).electorates[0].last.0
}

fn restart_under_writes(fleet: &mut Fleet, nodes: &[NodeId]) -> Vec<CallId> {
    nodes.iter().for_each(|node| fleet.crash(*node));
    nodes.iter().for_each(|node| fleet.start(*node));
    let write = |_| {
        fleet.step();
        let call = GroupCall::Sql { db: DB, request: request(&insert(1)), witness: None };
        fleet.send_to(LEADER, A, call)
    };
    (0..100).map(write).collect()
}

fn check_outcomes(fleet: &mut Fleet, writes: Vec<CallId>) {
    let mut applied = 0;
    for write in writes {
        match fleet.reply(write) {
            Ok(_) => applied += 1,
            Err(Refusal::NotLeader { .. }) => {}
            Err(other) => panic!("a write got {other:?}"),
        }
    }
    assert_eq!(fleet.contents(A, DB).len(), applied);
}

#[test]
fn a_member_that_returns_beside_a_learner_deposes_nobody() {
    let mut fleet = fleet();
    fleet.fill(A, DB, 1000);
    fleet.sql(A, DB, "DELETE FROM t");
    fleet.wait(5.0);
    // The learner needs a copy, and so stays one.
    (fleet.stall_jobs, fleet.stall_files) = (true, [NodeId(4)].into());
    fleet.send(A, GroupCall::SetMembers([1, 2, 4].map(NodeId).into(), None));
    fleet.wait(1.0);
    let before = term(&mut fleet);
    let writes = restart_under_writes(&mut fleet, &[NodeId(3)]);
    check_outcomes(&mut fleet, writes);
    assert_eq!(term(&mut fleet), before);
}

#[test]
fn writes_that_a_doubt_overtakes_are_answered_once_the_group_is_vouched_for() {
    let mut fleet = fleet();
    let before = term(&mut fleet);
    let writes = restart_under_writes(&mut fleet, &[NodeId(2), NodeId(3)]);
    check_outcomes(&mut fleet, writes);
    assert!(term(&mut fleet) > before);
}

#[test]
fn writes_that_a_doubt_overtakes_stay_unknown_without_a_witness() {
    let mut fleet = fleet();
    fleet.lake.is_out_of_reach = true;
    let writes = restart_under_writes(&mut fleet, &[NodeId(2), NodeId(3)]);
    assert_eq!(code(&fleet.reply(writes[0])), Some(Code::OutcomeUnknown));
}
