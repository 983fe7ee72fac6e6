//! The certificates that a running node uses, which follow the files in its keys folder.
//!
//! A renewal takes several files, which don't change at one instant. So a set that doesn't fit
//! together is never taken, and the last one that did stays in use. Open connections stay open.

use crate::tls::{self, AUTHORITY_FILE};
use parking_lot::{Mutex, RwLock};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::{io, path::Path, sync::Arc, time::Duration};
use tidewater_model::NodeId;
use tidewater_model::config::{ClusterConfig, NodeConfig, Role};
use tokio_rustls::{TlsAcceptor, TlsConnector};

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Certificates {
    me: NodeId,
    /// A store's only clients are nodes.
    has_outside_clients: bool,
    own: RwLock<tls::NodeTls>,
    public: RwLock<Option<Arc<CertifiedKey>>>,
    refusals: Mutex<Vec<String>>,
}

/// What some files held when they were last taken into use. Times and inodes can repeat.
type Contents = Vec<Option<Vec<u8>>>;

impl Certificates {
    /// Reads them, and again at every change for as long as they are in use.
    pub fn follow(config: &ClusterConfig, me: &NodeConfig) -> io::Result<Arc<Self>> {
        let certificates = Arc::new(Self {
            me: me.id,
            has_outside_clients: me.role != Role::Store,
            own: RwLock::new(tls::NodeTls::load(&config.keys, me.id)?),
            public: RwLock::default(),
            refusals: Mutex::default(),
        });
        certificates.renew_public(&config.keys)?;
        let (followed, config) = (Arc::downgrade(&certificates), config.clone());
        let follow = move || {
            let mut taken = Default::default();
            while let Some(certificates) = followed.upgrade() {
                certificates.renew(&crate::keys_folder(&config), &mut taken);
                std::thread::sleep(LOOK_EVERY);
            }
        };
        std::thread::Builder::new().name("certificates".into()).spawn(follow)?;
        Ok(certificates)
    }

    fn renew(&self, keys: &Path, [own, public]: &mut [Contents; 2]) {
        let [pem, key] = ["pem", "key"].map(|kind| format!("node-{}.{kind}", self.me));
        let outcomes = [
            if_changed(keys, &[&pem, &key, AUTHORITY_FILE], own, || self.renew_own(keys)),
            if_changed(keys, &["public.pem", "public.key"], public, || self.renew_public(keys)),
        ];
        let refusals = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
        let earlier = std::mem::replace(&mut *self.refusals.lock(), refusals.clone());
        for refusal in refusals.iter().filter(|it| !earlier.contains(it)) {
            tracing::warn!(refusal, "keeping the certificates that were read before");
        }
    }

    fn renew_own(&self, keys: &Path) -> io::Result<()> {
        let own = tls::NodeTls::load(keys, self.me)?;
        own.check(self.me)?;
        *self.own.write() = own;
        Ok(())
    }

    /// One that has gone is an error, as clients that trust it would refuse the node's own.
    fn renew_public(&self, keys: &Path) -> io::Result<()> {
        let is_expected = self.public.read().is_some() || keys.join("public.pem").exists();
        if self.has_outside_clients && is_expected {
            *self.public.write() = Some(tls::certified(keys, "public")?);
        }
        Ok(())
    }

    /// Why some of the files are not in use.
    pub(crate) fn refusals(&self) -> Vec<String> {
        self.refusals.lock().clone()
    }

    pub(crate) fn for_peers(&self) -> TlsAcceptor {
        self.own.read().server.clone().into()
    }

    /// For one connection to another node's peer or client port, under its [`tls::identity`].
    pub fn to_nodes(&self) -> TlsConnector {
        self.own.read().client.clone().into()
    }

    pub fn authorities(&self) -> tls::Authorities {
        self.own.read().authorities.clone()
    }

    /// For a node's client ports. It shows the newest certificate at each handshake.
    pub fn for_clients(self: &Arc<Self>) -> TlsAcceptor {
        Arc::new(tls::server_builder().with_no_client_auth().with_cert_resolver(self.clone()))
            .into()
    }
}

/// Other nodes ask for the identity, and trust only the cluster's authority.
impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_node = hello.server_name() == Some(&tls::identity(self.me).to_str());
        let public = self.public.read().clone().filter(|_| !is_node);
        public.or_else(|| Some(self.own.read().certified.clone()))
    }
}

/// Files that were refused are tried again unchanged, since a certificate may not be valid yet.
fn if_changed(
    keys: &Path,
    files: &[&str],
    taken: &mut Contents,
    take: impl FnOnce() -> io::Result<()>,
) -> Result<(), String> {
    let contents: Contents = files.iter().map(|file| std::fs::read(keys.join(file)).ok()).collect();
    if contents != *taken {
        take().map_err(|error| format!("{} can't be used: {error}", files.join(", ")))?;
        if !std::mem::replace(taken, contents).is_empty() {
            tracing::info!(?files, "renewed certificates are now in use");
        }
    }
    Ok(())
}
