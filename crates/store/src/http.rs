//! The HTTP client beneath the S3 library. It finds hosts as nodes find each other.

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reqwest::Certificate;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use std::net::SocketAddr;
use std::{io, sync::Arc, time::Duration};
use tidewater_model::config::{ClusterConfig, Role};
use tidewater_net::tls::{AUTHORITY_FILE, Authorities};
use tidewater_net::{Certificates, Net};

/// It trusts the system's authorities, and the cluster's as they are now.
#[derive(Debug)]
pub(crate) struct Http {
    certificates: Option<Arc<Certificates>>,
    current: Mutex<(Option<Authorities>, reqwest::Client)>,
}

impl Http {
    pub fn new(config: &ClusterConfig, net: Option<&Net>) -> io::Result<Self> {
        let certificates = net.and_then(Net::certificates).cloned();
        let authorities = certificates.as_ref().map(|it| it.authorities());
        let trusted = match config.dev {
            Some(_) => Ok(Vec::new()),
            None => Certificate::from_pem_bundle(&read_authorities(config)?),
        };
        let client = trusted.and_then(client).map_err(io::Error::other)?;
        Ok(Self { certificates, current: Mutex::new((authorities, client)) })
    }

    pub fn client(&self) -> reqwest::Result<reqwest::Client> {
        let authorities = self.certificates.as_ref().map(|it| it.authorities());
        let mut current = self.current.lock();
        if current.0 != authorities {
            let all = authorities.iter().flat_map(|all| all.iter());
            let trusted = all.map(|it| Certificate::from_der(it)).collect::<Result<_, _>>()?;
            *current = (authorities, client(trusted)?);
        }
        Ok(current.1.clone())
    }
}

/// Only the cluster's own store nodes are sure to need them, so a machine that checks a backup may have none.
fn read_authorities(config: &ClusterConfig) -> io::Result<Vec<u8>> {
    let path = config.keys.join(AUTHORITY_FILE);
    let has_own_store =
        config.with_role(Role::Store).any(|it| config.store.endpoints.contains(&config.url(it)));
    match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !has_own_store => Ok(Vec::new()),
        read => read.map_err(|error| {
            io::Error::new(error.kind(), format!("can't read {}: {error}", path.display()))
        }),
    }
}

fn client(trusted: Vec<Certificate>) -> reqwest::Result<reqwest::Client> {
    let builder = reqwest::Client::builder()
        .http1_only()
        // An object's size is read from its reply's length.
        .no_gzip()
        .no_brotli()
        .no_zstd()
        .no_deflate()
        .dns_resolver(Arc::new(Resolver))
        // It is shared out among a host's addresses.
        .connect_timeout(Duration::from_secs(3))
        .pool_idle_timeout(Duration::from_secs(15))
        .user_agent(concat!("tidewater/", env!("CARGO_PKG_VERSION")));
    trusted.into_iter().fold(builder, reqwest::ClientBuilder::add_root_certificate).build()
}

struct Resolver;

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let mut addresses = tidewater_net::addresses::resolve(name.as_str()).await?.to_vec();
            // S3 spreads its load over many addresses.
            addresses.shuffle(&mut rand::rng());
            Ok(Box::new(addresses.into_iter().map(|it| SocketAddr::new(it, 0))) as Addrs)
        })
    }
}
