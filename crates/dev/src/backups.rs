//! Copies nodes' folders, damages them and puts them back, for tests of what a cluster does about that.

use crate::{Cluster, Node};
use anyhow::{Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use tidewater_model::config::{ORIGIN_FILE, Role};

/// Replaces `to`, if it exists.
pub fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    let status = std::process::Command::new("cp").arg("-a").args([from, to]).status()?;
    ensure!(status.success(), "can't copy {}", from.display());
    Ok(())
}

/// Leaves an edge unable to tell that its folder is a copy.
pub(crate) fn forget_origin(folder: &Path) -> Result<()> {
    let file = folder.join(ORIGIN_FILE);
    if file.exists() {
        fs::remove_file(file)?;
    }
    Ok(())
}

impl Cluster {
    fn nodes_called(&self, prefixes: &[&str]) -> Vec<Node> {
        let is_called = |node: &Node| prefixes.iter().any(|prefix| node.name.starts_with(prefix));
        self.nodes().into_iter().filter(is_called).collect()
    }

    /// Copies the folders of the nodes whose names start so to `NAME.old`, all at one instant.
    pub fn back_up(&self, prefixes: &[&str]) -> Result<()> {
        let nodes = self.nodes_called(prefixes);
        nodes.iter().try_for_each(|node| self.pause(&node.name))?;
        // A thread in the middle of a write stops only once that ends.
        std::thread::sleep(std::time::Duration::from_millis(200));
        let copied =
            nodes.iter().try_for_each(|it| copy_folder(&it.dir, &it.dir.with_extension("old")));
        nodes.iter().try_for_each(|node| self.resume(&node.name)).and(copied)
    }

    /// Flips a bit in each of the embedded store's objects whose key has one of these endings, in
    /// the byte that `place` picks for its size. Gives each file with its sound bytes.
    pub fn damage_store(
        &self,
        endings: &[&str],
        mut place: impl FnMut(usize) -> usize,
    ) -> Result<Vec<(PathBuf, Vec<u8>)>> {
        let mut sound = Vec::new();
        for object in fs::read_dir(self.dir().join("store/objects"))? {
            let file = object?.path();
            let is_hit = endings.iter().any(|ending| file.to_string_lossy().ends_with(ending));
            // The store may be deleting it.
            if let Some(bytes) = is_hit.then(|| fs::read(&file).ok()).flatten() {
                let mut damaged = bytes.clone();
                damaged[place(bytes.len())] ^= 1;
                fs::write(&file, damaged)?;
                sound.push((file, bytes));
            }
        }
        Ok(sound)
    }

    /// Kills those nodes, and starts them on their copies. One that has none starts empty.
    /// As with a disk's image, nothing in a folder shows that it is a copy.
    pub fn put_back(&self, prefixes: &[&str]) -> Result<()> {
        for node in self.nodes_called(prefixes) {
            forget_origin(&node.dir.with_extension("old"))?;
        }
        self.put_back_files(prefixes)
    }

    /// As [`Cluster::put_back`], but as from a backup of files.
    pub fn put_back_files(&self, prefixes: &[&str]) -> Result<()> {
        let nodes = self.nodes_called(prefixes);
        nodes.iter().try_for_each(|node| self.kill(&node.name))?;
        for Node { dir, .. } in &nodes {
            fs::remove_dir_all(dir)?;
            if dir.with_extension("old").exists() {
                fs::rename(dir.with_extension("old"), dir)?;
            }
        }
        std::thread::scope(|threads| {
            let starts: Vec<_> =
                nodes.iter().map(|it| threads.spawn(|| self.start_node(&it.name))).collect();
            starts.into_iter().try_for_each(|start| start.join().expect("starting doesn't panic"))
        })?;
        // One that came up before the store has not been waited for.
        nodes.iter().filter(|it| it.role == Role::Lake).try_for_each(|it| self.start_node(&it.name))
    }
}
