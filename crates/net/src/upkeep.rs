//! The node's one network timer: signs of life, cut links, and edits to the configuration.

use crate::Net;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tidewater_model::NodeId;
use tidewater_model::config::ClusterConfig;

pub(crate) const TICK: Duration = Duration::from_millis(100);
/// As many as Linux follows.
const MOST_LINKS: usize = 40;

/// The links that `tidewater dev cut` has cut, as kept in a file that every node watches.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Cuts(BTreeSet<(NodeId, NodeId)>);

impl Cuts {
    /// How long running nodes may take to notice a change to the file.
    pub const NOTICED_WITHIN: Duration = TICK.saturating_mul(3);

    pub fn of(config: &ClusterConfig) -> Self {
        let file = config.dev.as_ref().and_then(|dev| std::fs::read(&dev.cuts).ok());
        file.and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default()
    }

    pub fn cut(&mut self, a: NodeId, b: NodeId) {
        if a != b {
            self.0.insert((a.min(b), a.max(b)));
        }
    }

    pub fn separates(&self, a: NodeId, b: NodeId) -> bool {
        self.0.contains(&(a.min(b), a.max(b)))
    }
}

pub(crate) async fn run(net: Net, config_file: Option<PathBuf>) {
    let cuts_file = net.config().dev.as_ref().map(|dev| dev.cuts.clone());
    let (mut cuts_seen, mut config_seen) = (None, None);
    for tick in 0u64.. {
        tokio::time::sleep(TICK).await;
        net.0.connections.lock().retain(|connection| {
            if !connection.is_driven_by_a_loop() {
                connection.tick();
            }
            !connection.is_closed()
        });
        net.review_detours();
        if cuts_file.as_ref().is_some_and(|file| changed(file, &mut cuts_seen)) {
            *net.0.cuts.write() = Cuts::of(&net.config());
        }
        if let Some(file) = config_file.as_ref().filter(|_| tick % 10 == 0)
            && changed(file, &mut config_seen)
        {
            net.reload(read_config(file));
        }
    }
}

/// Another file may have been put in its place, with the same time.
fn changed(file: &Path, seen: &mut Option<(SystemTime, u64)>) -> bool {
    let now = std::fs::metadata(file).and_then(|it| Ok((it.modified()?, it.ino()))).ok();
    std::mem::replace(seen, now) != now
}

/// Reads a cluster's configuration, and makes its paths absolute.
pub fn read_config(file: &Path) -> std::io::Result<ClusterConfig> {
    let explain = |error: &dyn std::error::Error| {
        std::io::Error::other(format!("can't read {}: {error}", file.display()))
    };
    let text = std::fs::read_to_string(file).map_err(|error| explain(&error))?;
    let mut config = ClusterConfig::parse(&text).map_err(|error| explain(&error))?;
    let mut folder = std::fs::canonicalize(file)?;
    folder.pop();
    let nodes = config.nodes.iter_mut().map(|node| &mut node.dir);
    let cuts = config.dev.as_mut().map(|dev| &mut dev.cuts);
    for path in nodes.chain(cuts) {
        *path = folder.join(&*path);
    }
    config.keys_as_written = Some((std::path::absolute(file)?, config.keys.clone()));
    config.keys = keys_folder(&config);
    Ok(config)
}

/// Where the keys are now. An update may swap a link on the way to the configuration, so the
/// folders on that way are left unresolved. A node's own folder, by contrast, must stay where it is.
pub fn keys_folder(config: &ClusterConfig) -> PathBuf {
    let Some((mut file, keys)) = config.keys_as_written.clone() else { return config.keys.clone() };
    let beside_the_link = file.with_file_name(&keys);
    for _ in 0..MOST_LINKS {
        let Ok(target) = std::fs::read_link(&file) else { break };
        file = file.with_file_name(target);
    }
    // Kubernetes mounts a secret beside the link to the settings, and not beside its target.
    let beside_the_target = file.with_file_name(keys);
    let is_mounted_apart = !beside_the_target.exists() && beside_the_link.exists();
    if is_mounted_apart { beside_the_link } else { beside_the_target }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_are_mounted_beside_the_link_are_found() {
        let folder = tempfile::tempdir().unwrap();
        let [link, keys] = ["cluster.toml", "keys"].map(|name| folder.path().join(name));
        std::os::unix::fs::symlink("..data/cluster.toml", &link).unwrap();
        std::fs::create_dir(&keys).unwrap();
        let mut config = ClusterConfig::of_nodes(Vec::new(), "unused".into(), None);
        config.keys_as_written = Some((link, "keys".into()));
        assert_eq!(keys_folder(&config), keys);
    }

    #[test]
    fn the_keys_follow_a_link_to_the_configuration_that_is_swapped() {
        let folder = tempfile::tempdir().unwrap();
        let link = folder.path().join("cluster.toml");
        let mut config = ClusterConfig::of_nodes(Vec::new(), "unused".into(), None);
        config.keys_as_written = Some((link.clone(), "keys".into()));
        for version in ["one", "two"] {
            let _ = std::fs::remove_file(&link);
            std::os::unix::fs::symlink(format!("{version}/cluster.toml"), &link).unwrap();
            assert_eq!(keys_folder(&config), folder.path().join(version).join("keys"));
        }
    }
}
