//! A quiet table's rows share files with other tables, so a publication gets its own copy of them.

use super::Catalog;
use super::manifests::Entry;
use super::publish::being_rewritten;
use super::typed::{Deriving, Typed};
use super::writes::Writes;
use crate::tables::Namesakes;
use std::collections::BTreeSet;
use tidewater_lake::layout::Shred;
use tidewater_lake::{Picked, Scan};
use tidewater_model::Result;

/// A copy is held in memory whole. Its size is judged from its rows' share of their files.
const COPY_BYTES: u64 = 8 << 20;
/// A small table may be packed in the moment between choosing its snapshot and picking its files.
const MOST_PACKED_BYTES: u64 = 64 << 20;

fn rows(file: &Picked) -> u64 {
    file.keep.count_set_bits() as u64
}

fn bytes(file: &Picked) -> u64 {
    file.bytes * rows(file) / file.keep.len() as u64
}

impl Catalog {
    /// Gives the entries of the data files that it wrote, and the columns of strays that have a value in them.
    pub async fn write_copies(
        &self,
        writes: &mut Writes,
        scan: &Scan,
        typed: &[Typed],
        mut files: Vec<Picked>,
        namesakes: &Namesakes,
    ) -> Result<(Vec<Entry>, BTreeSet<Shred>)> {
        if files.iter().filter(|it| !it.is_shared()).map(bytes).sum::<u64>() > MOST_PACKED_BYTES {
            return Err(being_rewritten());
        }
        let (mut entries, mut with_strays) = (Vec::new(), BTreeSet::new());
        while !files.is_empty() {
            let mut taken = 0;
            let last = files.iter().position(|file| {
                taken += bytes(file);
                taken >= COPY_BYTES
            });
            let lot = Vec::from_iter(files.drain(..last.map_or(files.len(), |last| last + 1)));
            let suffixes = lot.iter().flat_map(|it| namesakes.suffixes_in(it.file())).collect();
            let (name, rows) =
                (format!("rows-{}.parquet", entries.len()), lot.iter().map(rows).sum());
            let (lake, scan) = (self.engine.reader().lake.clone(), scan.clone());
            let deriving = Deriving::new(typed);
            let copying = async move {
                let copy = lake.plain_copy(&scan, &lot, &suffixes, &deriving).await?;
                Ok((copy.ok_or_else(being_rewritten)?, deriving.into_strays()))
            };
            let (copy, strays) = self.engine.on_own_threads(copying).await?;
            with_strays.extend(strays.into_keys());
            let (bytes, url) = (copy.len() as u64, writes.put(&name, copy.into()).await?);
            entries.push(Entry { url, rows, bytes, deletes_from: None, names: None });
        }
        Ok((entries, with_strays))
    }
}
