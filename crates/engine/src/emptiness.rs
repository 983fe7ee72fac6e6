//! Tells whether some of a database's tables are empty, from their root pages alone.

use crate::generations::Generations;
use crate::header::Fingerprint;
use crate::host::Host;
use crate::meter::Stop;
use crate::sqlite::File;
use crate::{Context, Engine, PAGE_BYTES};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use tidewater_model::TableId;
use tidewater_schema::Part;

/// By a database's fingerprint, and the digest of its version.
pub type KnownRoots = Generations<(Fingerprint, u64), Arc<HashMap<TableId, u32>>, { 1 << 20 }>;

/// The first byte of a leaf of a table or of an index, and where a page counts its cells.
const LEAVES: [u8; 2] = [13, 10];
const CELLS: usize = 3;

impl Engine {
    /// `false` also if it can't be told. A table that the database has yet to get is empty.
    pub fn has_no_row_in(&self, context: Context<'_>, tables: &BTreeSet<TableId>) -> bool {
        let Some(app) = context.app else { return false };
        let is_empty = Host::serve(context, |host| {
            let header = host.draft.borrow().header.clone();
            let stored = app.stored(header.version).filter(|_| !header.is_unchecked);
            let Some(key) = stored.map(|it| (header.fingerprint, it.digest)) else {
                return Ok(false);
            };
            let roots = match self.0.roots.get(&key) {
                Some(known) => known,
                None => {
                    let read = |it: &rusqlite::Connection| app.root_pages(header.version, it);
                    let roots = Arc::new(self.0.lend(host, &Part::default(), read)?);
                    self.0.roots.put(key, roots.clone(), size_of::<[u64; 2]>() * (4 + roots.len()));
                    roots
                }
            };
            let mut page = [0; PAGE_BYTES];
            for root in tables.iter().filter_map(|it| roots.get(it)) {
                host.draft.borrow_mut().read(File::Main, root - 1, &mut page)?;
                if !LEAVES.contains(&page[0]) || page[CELLS..][..2] != [0, 0] {
                    return Ok(false);
                }
            }
            Ok::<_, Stop>(true)
        });
        is_empty.unwrap_or(false)
    }
}
