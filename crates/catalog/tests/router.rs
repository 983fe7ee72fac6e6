//! The router against scripted edges, for the orders of events that real ones rarely produce.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use tidewater_catalog::{Forward, Router};
use tidewater_model::config::Role;
use tidewater_model::home::*;
use tidewater_model::sql::{Output, Rows, SqlReply, SqlRequest, Statement};
use tidewater_model::{Code, DbId, Epoch, GroupId, NodeId, Result, Term};
use tidewater_net::{Net, Service, loopback};

const EDGE: NodeId = NodeId(1);
const ACME: DbId = DbId(7);
const WRITE: &str = "DELETE FROM jobs";

/// What the edge does with a call.
enum Answer {
    Reply,
    /// A reply that says that a row was changed.
    Wrote,
    Vanish,
    /// Works for longer than a leader is looked for, and then no longer leads.
    HandOverLate,
    Refuse(Code),
    Moved {
        group: u32,
        epoch: u32,
    },
}

struct Scripted {
    router: Router,
    /// The group that each call was for.
    calls: Arc<Mutex<Vec<u32>>>,
    _ports: loopback::Ports,
}

/// One edge that leads every group, and has `acme` in group 2.
async fn scripted(script: impl Into<VecDeque<Answer>>) -> Scripted {
    let folder = tempfile::tempdir().unwrap();
    let nodes = [("edge".to_string(), Role::Edge, "oslo")];
    let (config, _ports) = loopback::cluster(folder.path(), nodes).unwrap();
    let net = Net::start(config, EDGE, None).await.unwrap();
    net.answer(Service::Node, 8, |_, call: NodeCall| async move {
        let NodeCall::Locate { names, groups } = call else { unreachable!() };
        let view =
            |group| GroupView { group, term: Term(1), leader: Some(EDGE), members: vec![EDGE] };
        let found = names.into_iter().map(|name| (name, ACME, GroupId(2))).collect();
        let views = groups.into_iter().chain([GroupId(2)]).map(view).collect();
        Result::<_>::Ok(NodeStatus { found, views, ..NodeStatus::default() })
    });
    let (mut script, calls) = (script.into(), Arc::<Mutex<Vec<u32>>>::default());
    let (mut incoming, seen) = (net.serve(Service::Group), calls.clone());
    tokio::spawn(async move {
        while let Some(call) = incoming.recv().await {
            seen.lock().push(call.decode::<(GroupId, GroupCall)>().unwrap().0.0);
            let reply = match script.pop_front().unwrap_or(Answer::Reply) {
                Answer::Vanish => continue,
                Answer::HandOverLate => {
                    tokio::time::sleep(tidewater_catalog::Timeouts::SQL.find).await;
                    Err(Refusal::NotLeader { leader: None, members: vec![EDGE] })
                }
                Answer::Refuse(code) => Err(Refusal::Failed(code.error("as scripted"))),
                Answer::Moved { group, epoch } => Err(Refusal::Moved {
                    to: GroupRoute {
                        group: GroupId(group),
                        region: "oslo".into(),
                        members: vec![EDGE],
                    },
                    epoch: Epoch(epoch),
                }),
                Answer::Wrote => Ok(GroupReply::Sql(SqlReply {
                    used: None,
                    results: vec![Ok(Output::Execute(Rows { affected: 1, ..Rows::default() }))],
                    session: <_>::default(),
                    position: <_>::default(),
                })),
                Answer::Reply => Ok(GroupReply::Sql(SqlReply {
                    used: None,
                    results: Vec::new(),
                    session: <_>::default(),
                    position: <_>::default(),
                })),
            };
            call.reply(&reply);
        }
    });
    Scripted { router: Router::new(net, LocalGroups::default()), calls, _ports }
}

impl Scripted {
    /// The outcome, and the groups that were called for it.
    async fn send(&self, sql: &str, key: Option<&str>) -> (Result<(), Code>, Vec<u32>) {
        let mut request = SqlRequest::single(Statement::new(sql, Vec::new()));
        request.idempotency_key = key.map(String::from);
        let outcome = self.router.sql("acme", None, request, Forward::Allowed).await;
        (outcome.map(drop).map_err(|error| error.code), std::mem::take(&mut self.calls.lock()))
    }
}

#[tokio::test]
async fn p2_a_write_in_doubt_is_never_sent_again_without_a_key() {
    for doubt in [|| Answer::Vanish, || Answer::Refuse(Code::OutcomeUnknown)] {
        let edge = scripted([doubt(), doubt(), Answer::Wrote, doubt()]).await;
        assert_eq!(edge.send(WRITE, None).await, (Err(Code::OutcomeUnknown), vec![2]));
        assert_eq!(edge.send(WRITE, Some("key")).await, (Ok(()), vec![2, 2]));
        assert_eq!(edge.send("SELECT 1", None).await, (Ok(()), vec![2, 2]));
    }
}

#[tokio::test]
#[cfg(debug_assertions)]
async fn a_planted_resend_shows() {
    tidewater_model::planted::plant(Some("resend-unknown-write"));
    assert_eq!(scripted([Answer::Vanish]).await.send(WRITE, None).await.1, [2, 2]);
}

#[tokio::test]
async fn a_refusal_after_an_attempt_in_doubt_does_not_claim_that_nothing_was_applied() {
    let refuse = || Answer::Refuse(Code::Unavailable);
    let edge = scripted([Answer::Vanish, refuse(), Answer::Vanish, refuse()]).await;
    assert_eq!(edge.send(WRITE, Some("key")).await.0, Err(Code::OutcomeUnknown));
    assert_eq!(edge.send("SELECT 1", None).await.0, Err(Code::Unavailable));
}

#[tokio::test]
async fn moves_are_followed_forwards_only_and_then_remembered() {
    let [onwards, backwards] =
        [(3, 5), (2, 4)].map(|(group, epoch)| Answer::Moved { group, epoch });
    let edge = scripted([Answer::Refuse(Code::NotHome), onwards, backwards]).await;
    assert_eq!(edge.send(WRITE, None).await, (Ok(()), vec![2, 2, 3, 3]));
    assert_eq!(edge.send(WRITE, None).await, (Ok(()), vec![3]));
}

#[tokio::test]
async fn only_the_catalog_can_say_that_a_name_is_unused() {
    let edge = scripted([Code::NotFound, Code::Unavailable].map(Answer::Refuse)).await;
    assert_eq!(edge.send("SELECT 1", None).await, (Err(Code::Unavailable), vec![2, 1]));
}

#[tokio::test]
async fn the_next_leader_is_asked_however_long_the_last_one_worked() {
    let edge = scripted([Answer::HandOverLate]).await;
    assert_eq!(edge.send(WRITE, None).await, (Ok(()), vec![2, 2]));
}

#[tokio::test]
async fn a_request_that_two_leaders_vanish_over_goes_to_no_third() {
    let edge = scripted([Answer::Vanish, Answer::Vanish]).await;
    assert_eq!(edge.send("SELECT 1", None).await, (Err(Code::Unavailable), vec![2, 2]));
}

#[tokio::test]
async fn a_write_in_doubt_is_not_reported_while_it_may_still_land() {
    for key in [None, Some("key")] {
        let (edge, sent) = (scripted([Answer::Vanish]).await, std::time::Instant::now());
        assert_eq!(edge.send(WRITE, key).await.0.is_ok(), key.is_some());
        assert!(sent.elapsed() > tidewater_net::LEASE);
    }
}

#[tokio::test]
async fn a_write_in_doubt_with_a_key_waits_for_no_lease_if_its_repeat_writes() {
    let (edge, sent) = (scripted([Answer::Vanish, Answer::Wrote]).await, std::time::Instant::now());
    assert_eq!(edge.send(WRITE, Some("key")).await, (Ok(()), vec![2, 2]));
    assert!(sent.elapsed() < tidewater_net::LEASE);
    let edge = scripted([Answer::Vanish, Answer::Reply, Answer::Wrote]).await;
    assert_eq!(edge.send(WRITE, Some("key")).await, (Ok(()), vec![2, 2, 2]));
}

#[tokio::test]
async fn a_name_is_looked_up_again_if_a_group_goes_on_pointing_backwards() {
    let backwards = (0..1000).map(|_| Answer::Moved { group: 2, epoch: 4 });
    let script = [Answer::Moved { group: 3, epoch: 5 }].into_iter().chain(backwards);
    let (_, calls) = scripted(Vec::from_iter(script)).await.send(WRITE, None).await;
    assert_eq!(calls[..3], [2, 3, 3]);
    assert!(calls[3..].contains(&2));
}
