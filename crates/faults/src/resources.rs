//! Measures what a cluster on this machine uses, so that a long run shows whether it levels off.

use crate::record::Resources;
use std::path::{Path, PathBuf};
use tidewater_dev::Node;
use tidewater_model::config::Role;

/// `None` while a node is down, since the sums would then mislead.
pub fn measure(nodes: &[Node], store: &Path) -> Option<Resources> {
    let mut used = Resources::default();
    for node in nodes {
        let process = PathBuf::from(format!("/proc/{}", node.pid?));
        let status = std::fs::read_to_string(process.join("status")).ok()?;
        let resident = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
        let memory_bytes = resident.trim_end_matches("kB").trim().parse::<u64>().ok()? * 1024;
        used.open_files += std::fs::read_dir(process.join("fd")).ok()?.count() as u64;
        match node.role {
            Role::Edge => {
                used.edge_memory_bytes += memory_bytes;
                used.edge_disk_bytes += files_under(&node.dir).iter().map(|it| it.1).sum::<u64>();
            }
            Role::Lake => used.lake_memory_bytes += memory_bytes,
            Role::Store => {}
        }
    }
    let objects = files_under(store);
    used.store_objects = objects.len() as u64;
    used.store_bytes = objects.iter().map(|it| it.1).sum();
    Some(used)
}

/// With their lengths, in order. Skips what vanishes meanwhile.
pub fn files_under(folder: &Path) -> Vec<(PathBuf, u64)> {
    let files = walkdir::WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    let files = files.filter(|entry| entry.file_type().is_file());
    files.filter_map(|file| Some((file.path().into(), file.metadata().ok()?.len()))).collect()
}
