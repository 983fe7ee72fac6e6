//! Calls that one loop forwards to another, and connections that a loop takes over while they are in use.

use crate::test_loop::TestLoop;
use bytes::Bytes;
use std::time::Duration;
use tidewater_model::config::{ClusterConfig, Role};
use tidewater_model::home::{GroupCall, GroupReply, Refusal};
use tidewater_model::{Code, DbId, GroupId, NodeId};
use tidewater_net::{Cuts, Incoming, LARGE_REPLY_BYTES, LEASE, Net, Service, loopback, tls};
use tidewater_reactor::{FrontCall, HomeCall, Outcome, Ticket};
use tokio::time::{sleep, timeout};

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const PATIENT: Duration = Duration::from_secs(30);

type Answer = Result<GroupReply, Refusal>;

async fn two_nodes(has_tls: bool) -> (ClusterConfig, [Net; 2], impl Sized) {
    let folder = tempfile::tempdir().unwrap();
    let nodes = ["a", "b"].map(|name| (name.into(), Role::Edge, "east"));
    let (mut config, ports) = loopback::cluster(folder.path(), nodes).unwrap();
    if has_tls {
        config.dev = None;
        tls::issue_missing(&config).unwrap();
    }
    let start = async |node| Net::start(config.clone(), node, None).await.unwrap();
    let nets = [start(A).await, start(B).await];
    nets[0].ask_version(B, None).await.unwrap();
    (config, nets, (folder, ports))
}

/// Node A's loop forwards to B's.
struct Pair {
    config: ClusterConfig,
    nets: [Net; 2],
    caller: TestLoop,
    leader: TestLoop,
}

impl Pair {
    async fn start(has_tls: bool) -> (Self, impl Sized) {
        let (config, nets, keep) = two_nodes(has_tls).await;
        let [caller, leader] = nets.each_ref().map(|net| TestLoop::start(net, &[Service::Group]));
        (Self { config, nets, caller, leader }, keep)
    }

    fn forward_to(&self, leader: NodeId, ticket: Ticket) {
        let call = GroupCall::Describe(DbId(ticket));
        self.caller.calls.send(FrontCall::Call(HomeCall {
            ticket,
            leader,
            group: GroupId(2),
            call,
        }));
    }

    async fn taken(&mut self, ticket: Ticket) -> Incoming {
        self.forward_to(B, ticket);
        let call = timeout(PATIENT, self.leader.arrived.recv()).await.unwrap().unwrap();
        assert!(
            matches!(call.decode(), Some((GroupId(2), GroupCall::Describe(db))) if db.0 == ticket)
        );
        call
    }

    async fn outcome(&mut self, ticket: Ticket) -> Outcome {
        let ended = timeout(PATIENT, self.caller.outcomes.recv()).await.unwrap().unwrap();
        assert_eq!(ended.0, ticket);
        ended.1
    }

    async fn later(&mut self, ticket: Ticket) -> impl Future<Output = Outcome> + use<> {
        let Outcome::Later(later) = self.outcome(ticket).await else { panic!("it has ended") };
        later
    }
}

#[tokio::test]
async fn each_forwarded_call_has_one_outcome_that_says_whether_it_can_have_run() {
    for has_tls in [false, true] {
        let (mut pair, _keep) = Pair::start(has_tls).await;
        pair.taken(1).await.reply(&Answer::Ok(GroupReply::Done));
        assert!(matches!(pair.outcome(1).await, Outcome::Answered(Ok(GroupReply::Done))));
        pair.taken(1).await.responder.refuse();
        assert!(matches!(pair.outcome(1).await, Outcome::NotSent));
        drop(pair.taken(2).await);
        assert!(matches!(pair.outcome(2).await, Outcome::Unknown));
        pair.forward_to(NodeId(9), 3);
        assert!(matches!(pair.outcome(3).await, Outcome::NotSent));

        let abandoned = pair.taken(4).await;
        pair.caller.calls.send(FrontCall::Abandon(4));
        assert!(matches!(pair.outcome(4).await, Outcome::Unknown));
        timeout(PATIENT, abandoned.responder.abandoned()).await.unwrap();
        abandoned.reply(&Answer::Ok(GroupReply::Done));

        pair.nets[1].close().await;
        pair.forward_to(B, 5);
        assert!(matches!(pair.outcome(5).await, Outcome::NotSent));
    }
}

#[tokio::test]
async fn a_slow_call_keeps_its_lease_and_gets_its_reply_in_a_task() {
    let (mut pair, _keep) = Pair::start(false).await;
    let call = pair.taken(1).await;
    let (far, later) = (call.responder.lease_ends().unwrap() + LEASE, pair.later(1).await);
    while call.responder.lease_ends().unwrap() < far {
        sleep(Duration::from_millis(20)).await;
    }
    call.reply(&Answer::Ok(GroupReply::Done));
    assert!(matches!(later.await, Outcome::Answered(Ok(GroupReply::Done))));

    let call = pair.taken(1).await;
    drop(pair.later(1).await);
    timeout(PATIENT, call.responder.abandoned()).await.unwrap();
    assert!(pair.caller.outcomes.is_empty());
}

#[tokio::test]
async fn a_silent_leader_is_sent_no_more_and_its_calls_go_to_tasks() {
    let (mut pair, _keep) = Pair::start(false).await;
    let call = pair.taken(1).await;
    let (file, mut cuts) = (pair.config.dev.as_ref().unwrap().cuts.clone(), Cuts::default());
    cuts.cut(A, B);
    std::fs::write(&file, serde_json::to_vec(&cuts).unwrap()).unwrap();
    let later = pair.later(1).await;
    assert!(pair.nets[0].is_silent(B));
    pair.forward_to(B, 2);
    assert!(matches!(pair.outcome(2).await, Outcome::NotSent));

    call.reply(&Answer::Ok(GroupReply::Done));
    std::fs::remove_file(file).unwrap();
    assert!(matches!(later.await, Outcome::Answered(Ok(GroupReply::Done))));
}

#[tokio::test]
async fn a_large_reply_is_decoded_off_the_loop() {
    let (mut pair, _keep) = Pair::start(true).await;
    let error = Code::Unavailable.error("x".repeat(LARGE_REPLY_BYTES));
    pair.taken(1).await.reply(&Answer::Err(Refusal::Failed(error.clone())));
    let outcome = pair.later(1).await.await;
    assert!(matches!(outcome, Outcome::Answered(Err(Refusal::Failed(got))) if got == error));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_message_is_lost_or_reordered_as_loops_take_a_connection_over() {
    for has_tls in [false, true] {
        let (_, [a, b], _keep) = two_nodes(has_tls).await;
        let mut messages = b.serve(Service::Raft);
        let message = |number: usize| (number, Bytes::from(vec![number as u8; number % 7 * 9_000]));
        for number in 0..2_000 {
            a.send(B, Service::Raft, &message(number));
            match number {
                500 => _ = TestLoop::start(&b, &[]),
                1_000 => _ = TestLoop::start(&a, &[]),
                _ => {}
            }
        }
        for number in 0..2_000 {
            let arrived = timeout(PATIENT, messages.recv()).await.unwrap().unwrap();
            assert!(arrived.decode() == Some(message(number)));
        }
    }
}
