//! Large requests and replies while no new connection can be made.

use bytes::Bytes;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::config::Role;
use tidewater_model::updates::ClusterVersion;
use tidewater_net::{CallError, Net, Service, loopback};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const PATIENT: Duration = Duration::from_secs(60);
const LARGE: usize = 3 << 20;

/// Passes connections on to `port` until it is aborted, and counts the bytes that they bring.
fn relay(listener: TcpListener, port: u16, count: Arc<AtomicU64>) -> JoinHandle<()> {
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
            let (mut near, mut far, count) = (near.into_split(), far.into_split(), count.clone());
            tokio::spawn(async move { tokio::io::copy(&mut far.0, &mut near.1).await });
            tokio::spawn(async move {
                let mut bytes = vec![0; 64 << 10];
                while let Ok(read @ 1..) = near.0.read(&mut bytes).await {
                    count.fetch_add(read as u64, Relaxed);
                    let _ = far.1.write_all(&bytes[..read]).await;
                }
            });
        }
    })
}

#[tokio::test]
async fn they_go_inside_the_open_connection_from_version_4_until_a_socket_opens() {
    let folder = tempfile::tempdir().unwrap();
    let nodes = ["a", "b", "unused"].map(|name| (name.into(), Role::Edge, "east"));
    let (config, _ports) = loopback::cluster(folder.path(), nodes).unwrap();
    let [port_of_b, spare_port] = [1, 2].map(|node| config.nodes[node].peer_port);
    let listen = async || TcpListener::bind(("127.0.0.1", spare_port)).await.unwrap();
    // B reaches nobody, and A reaches B only while the gate is open.
    let start = async |me, other: usize, port| {
        let mut config = config.clone();
        config.nodes.pop();
        config.nodes[other].peer_port = port;
        let net = Net::start(config, me, None).await.unwrap();
        super::drive(&net);
        net
    };
    let (a, b) = (start(A, 1, spare_port).await, start(B, 0, 0).await);
    b.answer(Service::Group, 8, async |_, request: Bytes| request);
    let gate = relay(listen().await, port_of_b, Arc::default());
    a.ask_version(B, None).await.unwrap();
    gate.abort();
    gate.await.unwrap_err();

    let large = Bytes::from_iter((0..LARGE).map(|it| (it % 251) as u8));
    let echo =
        async || a.call(B, Service::Group, &large, PATIENT).await.map(|it: Bytes| it == large);
    assert_eq!(echo().await, Err(CallError::NotSent));
    a.learn_cluster_version(ClusterVersion(4));
    a.ask_version(B, Some(ClusterVersion(4))).await.unwrap();
    a.ask_version(A, Some(ClusterVersion(4))).await.unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(futures::future::join_all([echo(), echo(), echo()]).await, [Ok(true); 3]);

    let by_new_sockets = Arc::new(AtomicU64::new(0));
    let _gate = relay(listen().await, port_of_b, by_new_sockets.clone());
    let until_direct = async {
        while by_new_sockets.load(Relaxed) < LARGE as u64 {
            assert_eq!(echo().await, Ok(true));
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    tokio::time::timeout(PATIENT, until_direct).await.unwrap();
}
