//! Finds a value in a cluster's files, with none of the product's own code.

mod in_parquet;

use crate::resources::files_under;
use bytes::Bytes;
use std::path::{Path, PathBuf};

/// The files under a folder that have `value`, as they are or decoded. It must be random: the edges'
/// LZ4 leaves such text as it is.
pub fn traces(folder: &Path, value: &str) -> Vec<PathBuf> {
    let has = |bytes: Bytes| in_parquet::has(&bytes, value.as_bytes()) || is_in_avro(&bytes, value);
    let files = files_under(folder).into_iter().map(|(file, _)| file);
    files.filter(|file| std::fs::read(file).is_ok_and(|bytes| has(bytes.into()))).collect()
}

/// An Iceberg manifest keeps a column's bounds as bytes.
fn is_in_avro(bytes: &[u8], value: &str) -> bool {
    let as_bytes = format!("{:?}", value.as_bytes());
    let readers =
        in_parquet::places(bytes, b"Obj\x01").flat_map(|at| apache_avro::Reader::new(&bytes[at..]));
    let mut records = readers.flatten().flatten().map(|record| format!("{record:?}"));
    records.any(|it| it.contains(value) || it.contains(as_bytes.trim_matches(['[', ']'])))
}
