//! Calls between nodes.

use std::time::{Duration, Instant};
use tidewater_model::NodeId;
use tidewater_model::config::{ClusterConfig, Role};
use tidewater_net::{CallError, Cuts, LEASE, Net, Service, loopback, tls};

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const PATIENT: Duration = Duration::from_secs(20);

fn two_nodes() -> (ClusterConfig, impl Sized) {
    let folder = tempfile::tempdir().unwrap();
    let nodes = [("a".into(), Role::Edge, "east"), ("b".into(), Role::Edge, "west")];
    let (config, ports) = loopback::cluster(folder.path(), nodes).unwrap();
    (config, (folder, ports))
}

async fn start(config: &ClusterConfig, node: NodeId) -> Net {
    let net = Net::start(config.clone(), node, None).await.unwrap();
    super::drive(&net);
    net.answer(Service::Node, 8, |from, text: String| async move { format!("{from}:{text}") });
    net
}

async fn echo(net: &Net, to: NodeId, timeout: Duration) -> Result<String, CallError> {
    net.call(to, Service::Node, "hi", timeout).await
}

#[tokio::test]
async fn a_failed_call_says_whether_it_can_have_run() {
    let (config, _keep) = two_nodes();
    let a = start(&config, A).await;
    assert_eq!(echo(&a, A, PATIENT).await.unwrap(), "1:hi");
    assert_eq!(echo(&a, B, PATIENT).await, Err(CallError::NotSent));

    let b = start(&config, B).await;
    assert_eq!(echo(&b, A, PATIENT).await.unwrap(), "2:hi");
    assert_eq!(a.call::<_, ()>(B, Service::Group, &(), PATIENT).await, Err(CallError::NotSent));

    let mut calls = b.serve(Service::Group);
    tokio::spawn(async move { while calls.recv().await.is_some() {} });
    assert_eq!(a.call::<_, ()>(B, Service::Group, &(), PATIENT).await, Err(CallError::Unknown));
}

#[tokio::test]
async fn a_call_goes_round_a_cut_link_as_its_senders_own_until_that_heals() {
    let folder = tempfile::tempdir().unwrap();
    let nodes = ["a", "b", "c"].map(|name| (name.into(), Role::Edge, "east"));
    let (config, _ports) = loopback::cluster(folder.path(), nodes).unwrap();
    let relay = NodeId(3);
    let (a, _b, _c) =
        (start(&config, A).await, start(&config, B).await, start(&config, relay).await);
    let cut_only = async |from, to| {
        let mut cuts = Cuts::default();
        cuts.cut(from, to);
        std::fs::write(&config.dev.as_ref().unwrap().cuts, serde_json::to_string(&cuts).unwrap())
            .unwrap();
        tokio::time::sleep(Cuts::NOTICED_WITHIN).await;
    };
    let answer = async |tries| {
        for _ in 0..tries {
            if let Ok(answer) = echo(&a, B, Duration::from_millis(500)).await {
                return Some(answer);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        None
    };
    cut_only(A, B).await;
    assert_eq!(answer(3).await, None);
    a.seek_detour(B, relay);
    assert_eq!(answer(100).await.unwrap(), "1:hi");

    cut_only(A, relay).await;
    assert_eq!(answer(100).await.unwrap(), "1:hi");
}

#[tokio::test]
async fn messages_keep_their_order_and_take_the_injected_time() {
    let (mut config, _keep) = two_nodes();
    config.latency_ms = Some((80, 80));
    let (a, b) = (start(&config, A).await, start(&config, B).await);
    let mut messages = b.serve(Service::Copy);
    let sizes = [0, 1, 70_000, 3 << 20, 2];
    for size in sizes {
        a.send(B, Service::Copy, &bytes::Bytes::from(vec![7; size]));
    }
    for size in sizes {
        assert_eq!(messages.recv().await.unwrap().decode(), Some(vec![7u8; size]));
    }
    let asked = Instant::now();
    echo(&a, B, PATIENT).await.unwrap();
    assert!(asked.elapsed() >= Duration::from_millis(80));
}

#[tokio::test]
async fn a_node_that_leaves_answers_each_call_or_is_known_not_to_have_taken_it() {
    let (mut config, _keep) = two_nodes();
    config.latency_ms = Some((80, 80));
    let (a, b) = (start(&config, A).await, start(&config, B).await);
    echo(&a, B, PATIENT).await.unwrap();
    let mut calls = b.serve(Service::Group);
    let call = |delay_ms| {
        let a = a.clone();
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            a.call::<_, ()>(B, Service::Group, &(), PATIENT).await
        })
    };
    let (first, taken) = (call(0), calls.recv().await.unwrap());
    let later: Vec<_> = (0..300).map(call).collect();
    tokio::join!(biased; b.close(), async { taken.reply(&()) });
    assert_eq!(first.await.unwrap(), Ok(()));
    for call in later {
        assert_eq!(call.await.unwrap(), Err(CallError::NotSent));
    }
    assert!(calls.is_empty());
}

#[tokio::test]
async fn a_cut_link_is_silent_until_it_heals() {
    let (config, _keep) = two_nodes();
    let (a, _b) = (start(&config, A).await, start(&config, B).await);
    echo(&a, B, PATIENT).await.unwrap();

    let file = &config.dev.as_ref().unwrap().cuts;
    let mut cuts = Cuts::default();
    cuts.cut(B, A);
    std::fs::write(file, serde_json::to_vec(&cuts).unwrap()).unwrap();
    tokio::time::sleep(Cuts::NOTICED_WITHIN).await;
    assert_eq!(echo(&a, B, Duration::from_millis(500)).await, Err(CallError::Unknown));
    assert!(a.silence(B) > Duration::ZERO);

    std::fs::remove_file(file).unwrap();
    assert_eq!(echo(&a, B, PATIENT).await.unwrap(), "1:hi");
}

#[tokio::test]
async fn a_node_needs_its_own_certificate_from_this_cluster() {
    let (mut config, _keep) = two_nodes();
    config.dev = None;
    assert!(Net::start(config.clone(), A, None).await.is_err());
    tls::issue_missing(&config).unwrap();
    let _a = start(&config, A).await;

    let mut foreign = config.clone();
    foreign.keys = config.keys.join("foreign");
    foreign.nodes[1].peer_port = 0;
    tls::issue_missing(&foreign).unwrap();
    std::fs::copy(config.keys.join("ca.pem"), foreign.keys.join("ca.pem")).unwrap();
    assert_eq!(echo(&start(&foreign, B).await, A, PATIENT).await, Err(CallError::NotSent));

    for kind in ["pem", "key"] {
        let (from, to) = (format!("node-1.{kind}"), format!("node-2.{kind}"));
        std::fs::copy(config.keys.join(from), foreign.keys.join(to)).unwrap();
    }
    assert_eq!(echo(&start(&foreign, B).await, A, PATIENT).await, Err(CallError::NotSent));

    assert_eq!(echo(&start(&config, B).await, A, PATIENT).await.unwrap(), "2:hi");
}

#[tokio::test]
async fn a_lease_is_renewed_for_as_long_as_its_caller_waits() {
    let (config, _keep) = two_nodes();
    let (a, b) = (start(&config, A).await, start(&config, B).await);
    let mut calls = b.serve(Service::Group);
    let caller =
        tokio::spawn(async move { a.call::<_, ()>(B, Service::Group, &(), 3 * PATIENT).await });
    let responder = calls.recv().await.unwrap().responder;
    let mut ends = responder.lease_ends().unwrap();
    let far = ends + LEASE;
    while ends < far {
        tokio::time::sleep(Duration::from_millis(20)).await;
        ends = responder.lease_ends().unwrap();
    }
    caller.abort();
    caller.await.unwrap_err();
    let gave_up = Instant::now();
    while let Some(ends) = responder.lease_ends() {
        assert!(ends <= gave_up + LEASE);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test]
async fn a_reply_that_is_handed_over_reaches_any_caller_as_the_type_that_it_expects() {
    let (config, _keep) = two_nodes();
    let (a, b) = (start(&config, A).await, start(&config, B).await);
    let mut calls = a.serve(Service::Group);
    tokio::spawn(async move {
        while let Some(call) = calls.recv().await {
            call.responder.hand_over(7u32);
        }
    });
    for caller in [&a, &b] {
        assert_eq!(caller.call(A, Service::Group, &(), PATIENT).await, Ok(7u32));
        assert_eq!(caller.call(A, Service::Group, &(), PATIENT).await, Ok(7u64));
    }
}
