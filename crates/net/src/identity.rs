//! Which cluster a node belongs to, and the check that its folder does too.
//!
//! The id comes from the keys, which every node has before it first starts. It is a hash of the one
//! random key that is never rotated, so clusters of every version have one.

use crate::{FileKind, make_folder, read_what_is_left, write_file};
use std::{fs, io, path::Path};
use tidewater_model::config::{ClusterConfig, NodeConfig};
use tidewater_model::lineage::ClusterId;

const FOLDER_FILE: &str = "cluster";
/// In the keys folder, it gives the id outright: for a cluster whose keys have all been replaced.
const ID_FILE: &str = "cluster.id";
const SOURCE_FILE: &str = "baton.key";

fn read_if_there(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

fn read_id(path: &Path) -> io::Result<Option<ClusterId>> {
    let parse = |bytes: Vec<u8>| {
        let id = u64::from_str_radix(String::from_utf8_lossy(&bytes).trim(), 16).map(ClusterId);
        id.map_err(|_| io::Error::other(format!("{} must hold 16 hex digits", path.display())))
    };
    read_if_there(path)?.map(parse).transpose()
}

/// The checksum tells a damaged file from another cluster's.
fn label(id: ClusterId) -> String {
    format!("{id} {}\n", &blake3::hash(&id.0.to_le_bytes()).to_hex()[..8])
}

/// `None` if the label is missing or damaged. Neither may keep a node from starting.
fn read_label(text: &str) -> Option<ClusterId> {
    let id = ClusterId(u64::from_str_radix(text.split_once(' ')?.0, 16).ok()?);
    (label(id) == text).then_some(id)
}

/// A store node needs none of the keys that name a cluster, and then has the default id.
pub(crate) fn claim_folder(config: &ClusterConfig, me: &NodeConfig) -> io::Result<ClusterId> {
    make_folder(&me.dir, FileKind::Secret)?;
    let hash = |key: Vec<u8>| {
        let hash = blake3::derive_key("tidewater cluster id", &key);
        ClusterId(u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")))
    };
    let derived = read_if_there(&config.keys.join(SOURCE_FILE))?.map(hash);
    let Some(mine) = read_id(&config.keys.join(ID_FILE))?.or(derived) else {
        return Ok(ClusterId::default());
    };
    match read_label(&read_what_is_left(&me.dir, FOLDER_FILE)?) {
        Some(other) if other != mine => {
            return Err(io::Error::other(format!(
                "{} belongs to another cluster, {other}, and the keys in {} are cluster {mine}'s: \
                 give {} its own folder or an empty one. If it is the keys that were replaced, \
                 write {other} in a file called {ID_FILE} beside them, on every node",
                me.dir.display(),
                config.keys.display(),
                me.name
            )));
        }
        Some(_) => {}
        None => write_file(&me.dir.join(FOLDER_FILE), label(mine), FileKind::Public)?,
    }
    Ok(mine)
}
