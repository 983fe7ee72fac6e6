//! Lake nodes in this process, on a store in memory and a clock that the test moves.

pub mod store;

use object_store::memory::InMemory;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;
use store::TestStore;
use tidewater_lake::{Lake, Options};
use tidewater_model::config::{LakeConfig, Role};
use tidewater_model::shipping::{Receipt, Shipment};
use tidewater_model::{NodeId, Result, Timestamp};
use tidewater_net::{Net, Service, loopback};
use tidewater_store::client_of;

pub const HOUR: Duration = Duration::from_secs(60 * 60);
pub const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Stands still until it is moved.
#[derive(Clone)]
pub struct Clock(Arc<AtomicI64>);

impl Default for Clock {
    fn default() -> Self {
        Self::at(Timestamp(1_800_000_000_000_000))
    }
}

impl Clock {
    pub fn at(time: Timestamp) -> Self {
        Self(Arc::new(time.0.into()))
    }

    pub fn now(&self) -> Timestamp {
        Timestamp(self.0.load(Ordering::Relaxed))
    }

    pub fn advance(&self, by: Duration) -> Timestamp {
        self.0.fetch_add(by.as_micros() as i64, Ordering::Relaxed);
        self.now()
    }

    /// Options on this clock, with maintenance left to the caller.
    pub fn options(&self, shards: u32) -> Options {
        let clock = self.clone();
        Options {
            clock: Arc::new(move || clock.now()),
            automatic: false,
            ..Options::new(LakeConfig { shards, grace_seconds: 30, ..LakeConfig::default() })
        }
    }
}

pub struct Node {
    pub lake: Lake,
    pub net: Net,
    pub store: Arc<TestStore>,
    options: Options,
    _ports: Arc<loopback::Ports>,
}

/// Starts the nodes of one lake. Several need real time, as they talk over sockets.
pub async fn nodes(count: u32, objects: &Arc<InMemory>, options: &Options) -> Vec<Node> {
    let folder = tempfile::tempdir().unwrap();
    let names = (0..count).map(|number| (format!("lake{number}"), Role::Lake, "central"));
    let (config, ports) = loopback::cluster(folder.path(), names).unwrap();
    let (ports, mut nodes) = (Arc::new(ports), Vec::new());
    for id in (1..=count).map(NodeId) {
        let net = Net::start(config.clone(), id, None).await.unwrap();
        let store = TestStore::over(objects.clone());
        let lake =
            tidewater_lake::start_with(net.clone(), client_of(store.clone()), options.clone());
        nodes.push(Node { lake, net, store, options: options.clone(), _ports: ports.clone() });
    }
    nodes
}

/// A lake of one node, once it has made its first snapshot.
pub async fn alone(options: Options) -> Node {
    let node = nodes(1, &Arc::default(), &options).await.remove(0);
    node.ship(&Shipment::default()).await.unwrap();
    node
}

impl Node {
    pub async fn ship(&self, shipment: &Shipment) -> Result<Receipt> {
        self.net.call(self.net.me(), Service::Ship, shipment, Duration::from_secs(60)).await?
    }

    /// Ships until the lake has confirmed every record.
    pub async fn land(&self, shipment: &Shipment) -> Receipt {
        for _ in 0..100 {
            if let Ok(receipt) = self.ship(shipment).await {
                let marks: std::collections::HashMap<_, _> =
                    receipt.watermarks.iter().copied().collect();
                if shipment.records.iter().all(|record| marks.get(&record.db) >= Some(&record.lsn))
                {
                    return receipt;
                }
            }
        }
        panic!("the lake does not take the shipment");
    }

    /// A crash and a start, with cold caches.
    pub fn restart(&mut self) {
        self.lake.stop();
        self.lake = tidewater_lake::start_with(
            self.net.clone(),
            client_of(self.store.clone()),
            self.options.clone(),
        );
    }
}
