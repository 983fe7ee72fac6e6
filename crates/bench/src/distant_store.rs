//! A relay in front of the embedded store, which gives it S3's delays.

use anyhow::Result;
use rustls::pki_types::ServerName;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::config::{ClusterConfig, LikeS3, NodeConfig};
use tidewater_net::{Certificates, tls};
use tidewater_store::distance::{self, Access};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub struct DistantStore {
    is_slow: Arc<AtomicBool>,
    _runtime: tokio::runtime::Runtime,
}

#[derive(Clone)]
struct Relay {
    front: TlsAcceptor,
    back: TlsConnector,
    store: NodeConfig,
    is_slow: Arc<AtomicBool>,
}

impl DistantStore {
    /// Listens on `port` with the store's own certificate. It adds no delay yet.
    pub fn start(config: &ClusterConfig, store: &NodeConfig, port: u16) -> Result<Self> {
        let relay = Relay {
            front: Certificates::follow(config, store)?.for_clients(),
            back: tls::trusting(&config.keys.join(tls::AUTHORITY_FILE))?.into(),
            store: store.clone(),
            is_slow: Arc::default(),
        };
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind((store.host.as_str(), port)))?;
        let is_slow = relay.is_slow.clone();
        runtime.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay.clone().serve(client));
            }
        });
        Ok(Self { is_slow, _runtime: runtime })
    }

    pub fn set_slow(&self, is_slow: bool) {
        self.is_slow.store(is_slow, Relaxed);
    }
}

impl Relay {
    /// Requests aren't pipelined, so the client's first bytes after a reply begin one.
    async fn serve(self, client: TcpStream) -> Result<()> {
        let store = TcpStream::connect((self.store.host.as_str(), self.store.port)).await?;
        client.set_nodelay(true).and(store.set_nodelay(true))?;
        let name = ServerName::try_from(self.store.host.clone())?;
        let (mut client, mut store) =
            tokio::try_join!(self.front.accept(client), self.back.connect(name, store))?;
        let (mut up, mut down) = (vec![0; 1 << 16], vec![0; 1 << 16]);
        let (mut is_between_requests, mut owed) = (true, Duration::ZERO);
        loop {
            let (count, is_up) = tokio::select! {
                count = client.read(&mut up) => (count?, true),
                count = store.read(&mut down) => (count?, false),
            };
            if count == 0 {
                return Ok(());
            }
            owed += distance::transfer_time(count);
            owed += if is_up && is_between_requests { delay(&up) } else { Duration::ZERO };
            // A timer takes at least a millisecond.
            let wait = Duration::from_millis(owed.as_millis() as u64);
            (is_between_requests, owed) = (!is_up, owed.saturating_sub(wait));
            if !wait.is_zero() && self.is_slow.load(Relaxed) {
                tokio::time::sleep(wait).await;
            }
            match is_up {
                true => store.write_all(&up[..count]).await.and(store.flush().await)?,
                false => client.write_all(&down[..count]).await.and(client.flush().await)?,
            }
        }
    }
}

fn delay(request: &[u8]) -> Duration {
    let is_read = request.starts_with(b"GET ") || request.starts_with(b"HEAD ");
    distance::delay(LikeS3::default(), if is_read { Access::Read } else { Access::Write })
}
