//! What this node last published of each table, so that the next publication adds only what changed.
//!
//! Position deletes name their data file by its URL. So a data file keeps the URL that it got in an
//! earlier folder, and its deletes are written again only if its live rows are no longer the same.

use super::Catalog;
use super::manifests::{self, Entry};
use super::publish::{INDEX_FILE, Index};
use super::sweep::KEPT_TIME;
use super::typed::{Strays, Typed};
use super::writes::Writes;
use crate::declared::finalized;
use crate::tables::Namesakes;
use datafusion::arrow::buffer::BooleanBuffer;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use moka::sync::Cache;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tidewater_lake::layout::Shred;
use tidewater_lake::manifest::ObjectId;
use tidewater_lake::{Picked, Scan, View};
use tidewater_model::{AppId, Result, ShardId, TableId, Timestamp};
use tokio::sync::Semaphore;

const CACHED_BYTES: u64 = 256 << 20;
/// Whoever is given a folder's files at this age still has as long again before they are swept.
const REUSED_TIME: Duration = Duration::from_secs(KEPT_TIME.as_secs() / 2);
/// Picking holds a shard's keys in memory, so only small ones are all picked at once.
const LARGE_SHARDS_AT_ONCE: u64 = 8;
const LARGE_SHARD_ROWS: u64 = 1 << 20;
const ENCODINGS_AT_ONCE: usize = 16;

/// The time is that of the lake's last reseed, after which a snapshot's number may mean another, or of
/// its last purge, which deletes earlier copies of rows.
pub type Editions = Cache<(AppId, TableId, Timestamp), Arc<Edition>>;

pub fn cache() -> Editions {
    let weight = |_: &_, edition: &Arc<Edition>| {
        let files = edition.picks.values().flat_map(|picks| picks.iter());
        let bytes = files.map(|it| it.memory_bytes() + 2 * size_of::<Listing>()).sum::<usize>();
        let strays = edition.listings.values().flat_map(|it| it.strays.values());
        let strays = strays.map(|rows| size_of_val(&rows[..])).sum::<usize>();
        u32::try_from(size_of::<Edition>() + bytes + strays).unwrap_or(u32::MAX)
    };
    Cache::builder().max_capacity(CACHED_BYTES).weigher(weight).time_to_idle(KEPT_TIME).build()
}

pub struct Edition {
    /// With the table's columns and defaults.
    pub scan: Scan,
    typed: Vec<Typed>,
    namesakes: Namesakes,
    picks: BTreeMap<ShardId, Arc<[Picked]>>,
    /// When the oldest folder that it may name was written.
    began: Timestamp,
    listings: BTreeMap<(ShardId, ObjectId), Listing>,
    /// With the columns of strays that have a value in them.
    copies: (Vec<Entry>, BTreeSet<Shred>),
}

#[derive(Clone)]
struct Listing {
    data: Entry,
    strays: Arc<Strays>,
    /// With the live rows that they leave.
    deletes: Option<(Entry, BooleanBuffer)>,
}

fn key(file: &Picked) -> (ShardId, ObjectId) {
    (file.shard, file.file().id)
}

impl Edition {
    /// Those of the data files, and those of the position deletes.
    pub fn entries(&self) -> [Vec<Entry>; 2] {
        let data = self.listings.values().map(|it| &it.data).chain(&self.copies.0);
        let deletes = self.listings.values().filter_map(|it| Some(&it.deletes.as_ref()?.0));
        [data.cloned().collect(), deletes.cloned().collect()]
    }

    /// The columns beside typed ones in which a live row has a value.
    pub fn columns_with_strays(&self) -> BTreeSet<Shred> {
        let mut all = self.copies.1.clone();
        for file in self.live_files(true) {
            let is_live = |row: &u32| file.keep.value(*row as usize);
            let strays = self.listings[&key(&file)].strays.iter();
            all.extend(strays.filter(|(_, rows)| rows.iter().any(is_live)).map(|it| *it.0));
        }
        all
    }

    fn live_files(&self, shredded: bool) -> Vec<Picked> {
        let all = self.picks.values().flat_map(|picks| picks.iter());
        all.filter(|it| it.shredded == shredded && it.keep.count_set_bits() > 0).cloned().collect()
    }

    /// Whether a file would be served as the same bytes in both.
    fn shows_files_like(&self, other: &Self) -> bool {
        (&self.scan.shreds, &self.scan.defaults, &self.typed, &self.namesakes.0)
            == (&other.scan.shreds, &other.scan.defaults, &other.typed, &other.namesakes.0)
    }
}

impl Catalog {
    /// Writes what `last` lacks of the data files and the position deletes.
    pub async fn next_edition(
        &self,
        last: Option<&Edition>,
        scan: Scan,
        typed: Vec<Typed>,
        view: View,
        writes: &mut Writes,
    ) -> Result<Edition> {
        let (picks, namesakes) = futures::try_join!(
            self.pick_all(last, &scan, view.shards),
            self.engine.reader().namesakes(&scan, view.shards)
        )?;
        // Own clock: it is compared only with itself.
        let (began, listings, copies) = (Timestamp::now(), BTreeMap::new(), Default::default());
        let mut next = Edition { scan, typed, namesakes, picks, began, listings, copies };
        let last =
            last.filter(|it| began.since(it.began) < REUSED_TIME && it.shows_files_like(&next));
        next.began = last.map_or(began, |last| last.began);

        let mut new = Vec::new();
        for file in next.live_files(true) {
            match last.and_then(|last| last.listings.get(&key(&file))) {
                Some(listing) => _ = next.listings.insert(key(&file), listing.clone()),
                None => new.push(file),
            }
        }
        self.list(&mut next, &new, view, writes).await?;
        self.write_deletes(&mut next, writes).await?;
        let others = next.live_files(false);
        // A purge deletes the copies from before its erasures, whichever app's they are.
        let last = last.filter(|last| last.scan.focus.erased_to == next.scan.focus.erased_to);
        next.copies = match last.filter(|last| last.live_files(false) == others) {
            Some(last) => last.copies.clone(),
            None => {
                self.write_copies(writes, &next.scan, &next.typed, others, &next.namesakes).await?
            }
        };
        Ok(next)
    }

    async fn pick_all(
        &self,
        last: Option<&Edition>,
        scan: &Scan,
        shards: u32,
    ) -> Result<BTreeMap<ShardId, Arc<[Picked]>>> {
        let room = &Semaphore::new((LARGE_SHARDS_AT_ONCE * LARGE_SHARD_ROWS) as usize);
        let pick = |shard| async move {
            let lake = self.engine.reader().lake.clone();
            let scan = Scan { shard, ..scan.clone() };
            let rows = lake.estimate_rows(&scan).await?.min(LARGE_SHARD_ROWS);
            let _turn = room.acquire_many(rows as u32).await;
            let earlier =
                last.and_then(|it| Some((it.scan.cut.snapshot, it.picks.get(&shard)?.clone())));
            let picking = async move {
                match earlier {
                    Some((then, earlier)) => lake.pick_after(&scan, then, &earlier).await,
                    None => lake.pick(&scan).await,
                }
            };
            Result::<_>::Ok((shard, self.engine.on_own_threads(picking).await?.into()))
        };
        Ok(try_join_all(Vec::from_iter(ShardId::all(shards).map(pick)))
            .await?
            .into_iter()
            .collect())
    }

    /// Gives these files their URLs, in the new folder.
    async fn list(
        &self,
        edition: &mut Edition,
        files: &[Picked],
        View { time, shards, .. }: View,
        writes: &mut Writes,
    ) -> Result<()> {
        let namesakes = edition.namesakes.clone();
        let made = self.appendices(files, &edition.scan, &edition.typed, &namesakes).await?;
        let (appendices, strays): (Vec<_>, Vec<_>) = made.into_iter().unzip();
        for (number, ((file, appendix), strays)) in
            files.iter().zip(&appendices).zip(strays).enumerate()
        {
            let names = self.engine.reader().lake.name_bounds(file).await?;
            let data = Entry {
                url: writes.folder.url(&format!("data-{number}.parquet")),
                rows: file.keep.len() as u64,
                bytes: file.bytes + appendix.as_ref().map_or(0, |it| it.bytes),
                deletes_from: None,
                names: names.filter(|_| namesakes.suffixes_in(file.file()).is_empty()),
            };
            edition.listings.insert(key(file), Listing { data, strays, deletes: None });
        }
        let files = files.iter().map(|picked| (picked.shard, picked.file().clone())).collect();
        let rows = Scan { shreds: Vec::new(), defaults: Vec::new(), ..edition.scan.clone() };
        let scan = Some((rows, shards));
        let typed = (!edition.typed.is_empty()).then(|| finalized(edition.typed.clone()));
        writes
            .put_object(INDEX_FILE, Index { time, files, appendices, namesakes, scan, typed })
            .await
    }

    async fn write_deletes(&self, edition: &mut Edition, writes: &mut Writes) -> Result<()> {
        let mut encodings = Vec::new();
        for file in edition.live_files(true) {
            let listing = edition.listings.get_mut(&key(&file)).expect("every file is listed");
            let same = listing.deletes.take().filter(|(_, keep)| *keep == file.keep);
            listing.deletes = same.map(|(entry, _)| (entry, file.keep.clone()));
            if listing.deletes.is_none() && file.keep.count_set_bits() < file.keep.len() {
                let url = listing.data.url.clone();
                let encoding =
                    async move { Ok((manifests::position_deletes(&url, &file.keep), file)) };
                encodings.push(async move { self.engine.on_own_threads(encoding).await });
            }
        }
        let (mut encoded, mut number) = (stream::iter(encodings).buffered(ENCODINGS_AT_ONCE), 0);
        while let Some((parquet, file)) = encoded.try_next().await? {
            let listing = edition.listings.get_mut(&key(&file)).expect("every file is listed");
            let (rows, bytes) =
                (listing.data.rows - file.keep.count_set_bits() as u64, parquet.len() as u64);
            let url = writes.put(&format!("deletes-{number}.parquet"), parquet).await?;
            let deletes_from = Some(listing.data.url.clone());
            listing.deletes =
                Some((Entry { url, rows, bytes, deletes_from, names: None }, file.keep));
            number += 1;
        }
        Ok(())
    }
}
