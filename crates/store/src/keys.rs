//! The keys that sign requests to the store. They are always explicit, and never looked for on
//! the network.

use rand::distr::{Alphanumeric, SampleString};
use std::{io, path::Path};
use tidewater_model::config::{ClusterConfig, Role};

const FILE: &str = "store.key";

pub(crate) struct Keys {
    pub access: String,
    pub secret: String,
    pub session_token: Option<String>,
}

/// Makes the embedded store's secret, unless it exists.
pub fn make_keys(folder: &Path) -> io::Result<()> {
    if folder.join(FILE).exists() {
        return Ok(());
    }
    std::fs::create_dir_all(folder)?;
    let secret = Alphanumeric.sample_string(&mut rand::rng(), 40);
    tidewater_net::write_file(&folder.join(FILE), secret, tidewater_net::FileKind::NewSecret)
}

impl Keys {
    pub fn load(config: &ClusterConfig) -> io::Result<Self> {
        if config.with_role(Role::Store).next().is_some() {
            let file = config.keys.join(FILE);
            let secret = std::fs::read_to_string(&file)
                .map_err(|e| io::Error::other(format!("can't read {}: {e}", file.display())))?;
            return Ok(Self { access: "tidewater".into(), secret, session_token: None });
        }
        let required = |name| {
            std::env::var(name)
                .map_err(|_| io::Error::other(format!("set {name} to reach the S3 store")))
        };
        Ok(Self {
            access: required("AWS_ACCESS_KEY_ID")?,
            secret: required("AWS_SECRET_ACCESS_KEY")?,
            session_token: std::env::var("AWS_SESSION_TOKEN").ok(),
        })
    }
}
