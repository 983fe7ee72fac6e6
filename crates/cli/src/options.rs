//! The options that every command shares, which name a cluster and say how to reach it.

use crate::remote::Remote;
use anyhow::{Context, Result};
use std::ffi::OsString;
use std::path::PathBuf;
use tidewater_client::Client;

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster options")]
pub struct Options {
    /// Any edge or lake node
    #[arg(long, global = true, env = "TIDEWATER_URL", default_value = "http://127.0.0.1:7700")]
    url: String,
    /// A token, which every cluster needs but `tidewater dev` without --auth
    #[arg(long, global = true, env = "TIDEWATER_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A certificate authority to trust, such as the cluster's keys/ca.pem
    #[arg(long, global = true, env = "TIDEWATER_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Print JSON instead of text
    #[arg(long, global = true)]
    json: bool,
}

/// Moves cluster options that were typed before a command to its end, where it reads them.
pub fn with_options_last(arguments: impl Iterator<Item = OsString>) -> Vec<OsString> {
    let mut arguments: Vec<_> = arguments.collect();
    let mut command = 1;
    while let Some(argument) = arguments.get(command).and_then(|argument| argument.to_str()) {
        command += match argument.split_once('=') {
            Some(("--url" | "--token" | "--ca", _)) => 1,
            None if argument == "--json" => 1,
            None if ["--url", "--token", "--ca"].contains(&argument) => 2,
            _ => break,
        };
    }
    let end = arguments.iter().position(|argument| argument == "--").unwrap_or(arguments.len());
    if command < end {
        arguments[1..end].rotate_left(command - 1);
    }
    arguments
}

impl Options {
    pub fn connect(self) -> Result<Remote> {
        let Self { url, token, ca, json } = self;
        let parsed = reqwest::Url::parse(&url).ok().filter(|url| url.scheme().starts_with("http"));
        parsed.filter(|url| !url.path().starts_with("/db/")).with_context(|| {
            format!("{url:?} is not a node's URL: write http://HOST:PORT or https://HOST:PORT")
        })?;
        // An evacuation or an import takes as long as it takes.
        let client = Client::trusting(url.trim_end_matches('/'), ca.as_deref())?.with_timeout(None);
        let client = token.iter().fold(client, |client, token| client.with_token(token.trim()));
        Ok(Remote { json, client })
    }
}
