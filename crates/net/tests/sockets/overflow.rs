//! Clients' requests and replies never hold up Raft's messages.

use bytes::Bytes;
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::config::Role;
use tidewater_net::{CallError, Net, Service, loopback};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const PATIENT: Duration = Duration::from_secs(60);
/// What each connection carries in each direction before the link stalls it. It is well above what a socket
/// buffers, since Raft's connection takes clients' calls for as long as its socket does.
const ALLOWANCE: usize = 16 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Link {
    Fresh,
    Stalled,
    Freed,
    Broken,
}

async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    link: &watch::Sender<Link>,
) -> std::io::Result<()> {
    tokio::io::copy(&mut (&mut from).take(ALLOWANCE as u64), &mut to).await?;
    link.send_modify(|it| *it = if *it == Link::Fresh { Link::Stalled } else { *it });
    if *link.subscribe().wait_for(|it| *it != Link::Stalled).await.unwrap() == Link::Freed {
        tokio::io::copy(&mut from, &mut to).await?;
    }
    to.shutdown().await
}

/// Returns a port that leads to `port` over the link.
async fn relay(port: u16, link: Arc<watch::Sender<Link>>) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (mut far, link) =
                (TcpStream::connect(("127.0.0.1", port)).await.unwrap(), link.clone());
            tokio::spawn(async move {
                let (near, far) = (near.split(), far.split());
                tokio::try_join!(carry(near.0, far.1, &link), carry(far.0, near.1, &link))
            });
        }
    });
    own
}

/// Makes calls of these sizes. Once they have stalled, Raft must still get through both ways, and
/// then the link becomes `end`.
async fn outcomes(
    calls: usize,
    request: usize,
    reply: usize,
    end: Link,
) -> Vec<Result<(), CallError>> {
    let folder = tempfile::tempdir().unwrap();
    let nodes = [("a".into(), Role::Edge, "east"), ("b".into(), Role::Edge, "east")];
    let (config, _ports) = loopback::cluster(folder.path(), nodes).unwrap();
    let link = Arc::new(watch::Sender::new(Link::Fresh));
    let start = async |me, other: usize| {
        let mut config = config.clone();
        config.nodes[other].peer_port = relay(config.nodes[other].peer_port, link.clone()).await;
        let net = Net::start(config, me, None).await.unwrap();
        super::drive(&net);
        net.answer(Service::Raft, 1, async |_, ()| ());
        net
    };
    let (a, b) = (start(A, 1).await, start(B, 0).await);
    b.answer(Service::Group, calls, move |_, (mark, _): (u8, Bytes)| async move {
        Bytes::from(vec![mark; reply])
    });
    a.call::<_, ()>(B, Service::Raft, &(), PATIENT).await.unwrap();

    let call = async |mark: usize| {
        let request = (mark as u8, Bytes::from(vec![0; request]));
        let got: Bytes = a.call(B, Service::Group, &request, PATIENT).await?;
        assert!(got == vec![mark as u8; reply], "each call gets its own reply");
        Ok(())
    };
    let heartbeats = async {
        link.subscribe().wait_for(|it| *it == Link::Stalled).await.unwrap();
        a.call::<_, ()>(B, Service::Raft, &(), PATIENT).await.unwrap();
        b.call::<_, ()>(A, Service::Raft, &(), PATIENT).await.unwrap();
        link.send_replace(end);
    };
    tokio::join!(join_all((0..calls).map(call)), heartbeats).0
}

#[tokio::test]
async fn raft_passes_a_large_request_and_a_large_reply() {
    assert_eq!(outcomes(1, 2 * ALLOWANCE, 1, Link::Freed).await, [Ok(())]);
    assert_eq!(outcomes(1, 1, 2 * ALLOWANCE, Link::Freed).await, [Ok(())]);
}

#[tokio::test]
async fn raft_passes_a_pile_of_middling_ones() {
    assert_eq!(outcomes(800, 50_000, 1, Link::Freed).await, [Ok(()); 800]);
    assert_eq!(outcomes(800, 1, 50_000, Link::Freed).await, [Ok(()); 800]);
}

#[tokio::test]
async fn no_reply_is_dropped_for_those_that_are_queued_ahead_of_it() {
    assert_eq!(outcomes(20, 1, 16 << 20, Link::Freed).await, [Ok(()); 20]);
}

#[tokio::test]
async fn a_caller_hears_that_its_large_reply_is_lost() {
    let lost = tokio::time::timeout(PATIENT / 2, outcomes(1, 1, 2 * ALLOWANCE, Link::Broken));
    assert_eq!(lost.await.unwrap(), [Err(CallError::Unknown)]);
}
