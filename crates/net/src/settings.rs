//! What this node's file says now, and which settings are in force while nodes' files differ.

use crate::Net;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::NodeId;
use tidewater_model::config::ClusterConfig;
use tidewater_model::settings::Settings;

/// What a node last read in its configuration file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnFile {
    pub settings: Settings,
    /// The edits that wait for a restart.
    pub waiting: Vec<String>,
    /// Why the file could not be read since.
    pub error: Option<String>,
    /// Why it goes on with other certificates than those in its keys folder.
    #[serde(default)]
    pub refused_certificates: Vec<String>,
}

impl OwnFile {
    fn new(file: &ClusterConfig, waiting: Vec<String>) -> Self {
        Self { settings: file.settings(), waiting, error: None, refused_certificates: Vec::new() }
    }
}

pub(crate) struct Files {
    own: OwnFile,
    others: BTreeMap<NodeId, Settings>,
    /// `None` until the others have been asked.
    unheard: Option<Vec<NodeId>>,
}

impl Files {
    pub fn new(config: &ClusterConfig) -> Self {
        let own = OwnFile::new(config, Vec::new());
        Self { own, others: BTreeMap::new(), unheard: None }
    }
}

impl Net {
    pub fn own_file(&self) -> OwnFile {
        let refused_certificates = self.certificates().map(|it| it.refusals()).unwrap_or_default();
        OwnFile { refused_certificates, ..self.0.files.lock().own.clone() }
    }

    /// Whether the settings in [`Net::config`] are known to be as safe as every node's. Until they
    /// are, nothing may be given up on their word.
    pub fn has_heard_all_settings(&self) -> bool {
        self.0.files.lock().unheard.as_ref().is_some_and(Vec::is_empty)
    }

    /// The names of the nodes that have been asked for their settings, and have never answered.
    pub fn unheard_settings(&self) -> Vec<String> {
        let (config, unheard) = (self.config(), self.0.files.lock().unheard.clone());
        unheard.iter().flatten().filter_map(|id| Some(config.node(*id)?.name.clone())).collect()
    }

    /// Takes the word of every node that counts. One that was silent keeps what it last said.
    pub fn hear_settings(&self, said: BTreeMap<NodeId, Option<Settings>>) {
        let mut files = self.0.files.lock();
        let asked = Vec::from_iter(said.keys().copied());
        let mut earlier = std::mem::take(&mut files.others);
        let latest = |(node, said): (_, Option<_>)| Some((node, said.or(earlier.remove(&node))?));
        files.others = said.into_iter().filter_map(latest).collect();
        self.put_in_force(&files);
        files.unheard =
            Some(asked.into_iter().filter(|it| !files.others.contains_key(it)).collect());
    }

    pub(crate) fn reload(&self, read: std::io::Result<ClusterConfig>) {
        let mut files = self.0.files.lock();
        match read {
            Ok(file) => {
                let waiting = self.config().edits_that_wait(&file);
                if !waiting.is_empty() {
                    tracing::warn!(?waiting, "these edits take effect when this node restarts");
                }
                files.own = OwnFile::new(&file, waiting);
                self.learn_nodes(file.nodes);
                self.put_in_force(&files);
            }
            Err(error) => {
                tracing::warn!(%error, "keeping the configuration as it was");
                files.own.error = Some(error.to_string());
            }
        }
    }

    fn put_in_force(&self, files: &Files) {
        let (own, now) = (files.own.settings.clone(), self.now());
        let safest = files.others.values().fold(own, |safest, other| safest.or_safer(other, now));
        let mut config = self.0.config.write();
        if config.settings().described() != safest.described() {
            tracing::info!(settings = ?safest.described(), "these settings are now in force");
            Arc::make_mut(&mut config).take_settings(safest);
        }
    }
}
