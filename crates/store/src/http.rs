//! The HTTP client beneath the S3 library. It finds hosts as nodes find each other.

use rand::seq::SliceRandom;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use std::net::SocketAddr;
use std::{io, sync::Arc, time::Duration};
use tidewater_model::config::ClusterConfig;
use tidewater_net::tls;

pub(crate) fn client(config: &ClusterConfig) -> io::Result<reqwest::Client> {
    let mut builder = reqwest::Client::builder()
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
    if config.dev.is_none() {
        let authority = std::fs::read(config.keys.join(tls::AUTHORITY_FILE))?;
        let authority = reqwest::Certificate::from_pem(&authority).map_err(io::Error::other)?;
        builder = builder.add_root_certificate(authority);
    }
    builder.build().map_err(io::Error::other)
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
