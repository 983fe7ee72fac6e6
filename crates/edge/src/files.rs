//! What the writers of a group's files share.

use std::io;
use tidewater_replication::Disk;

pub enum Failure {
    /// Nothing is lost, and it can be tried again.
    Write(io::Error),
    /// The node must stop.
    Sync(io::Error),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Write(error)
    }
}

/// Deletes a folder's unused files. One that can't be deleted doesn't hold up the rest.
pub fn remove_others(
    disk: &dyn Disk,
    folder: &str,
    is_used: impl Fn(&str) -> bool,
) -> io::Result<()> {
    let unused = disk.list(folder)?.into_iter().filter(|name| !is_used(name));
    let failures = unused.filter_map(|name| disk.remove(&format!("{folder}/{name}")).err());
    failures.last().map_or(Ok(()), Err)
}
