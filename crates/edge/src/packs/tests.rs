//! Packs against pages in memory, starting from a file that 0.2.0 left in mid-checkpoint.

use super::{Allowance, Block, BlockId, Flush, Head, Packs, Slot, Slots, Source, checksum};
use crate::earlier::loose;
use crate::pages::{Cache, Extent, Fault, PageChange, PageStore, Stored, View};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_bytes::{ByteBuf, Bytes};
use tidewater_engine::{Delta, MemoryPages, PAGE_BYTES, Pages};
use tidewater_model::DbId;
use tidewater_replication::{Disk, SimDisk};

const DB: DbId = DbId(7);

struct Model {
    pages: MemoryPages,
    /// The revision that last changed each page.
    revisions: Vec<u64>,
    revision: u64,
    random: StdRng,
}

impl Model {
    fn new(seed: u64) -> Self {
        let (pages, random) = (MemoryPages::default(), StdRng::seed_from_u64(seed));
        Self { pages, revisions: Vec::new(), revision: 0, random }
    }

    /// Edits a few pages, and now and then makes the database longer or shorter.
    fn change(&mut self) -> PageChange {
        let before = self.pages.0.len() as u32;
        let is_resized = before == 0 || self.random.random_bool(0.03);
        let count = if is_resized { self.random.random_range(1..200) } else { before };
        let mut bytes = postcard::to_stdvec(&count).unwrap();
        for number in 0..count {
            if number >= before || self.random.random_bool(0.02) {
                let offset = self.random.random_range(0..PAGE_BYTES - 32);
                let run = (offset, ByteBuf::from(self.random.random::<[u8; 32]>()));
                let runs = postcard::to_stdvec(&run).unwrap();
                postcard::to_io(&(number, number >= before, Bytes::new(&runs)), &mut bytes)
                    .unwrap();
            }
        }
        let (delta, mut checks) = (Delta(bytes.into()), Vec::new());
        self.pages.apply(&delta);
        self.revision += 1;
        self.revisions.resize(count as usize, 0);
        for number in delta.patches().map(|patch| patch.number as usize) {
            self.revisions[number] = self.revision;
            checks.extend(checksum(&self.pages.0[number]).to_le_bytes());
        }
        PageChange::Delta { delta, checks: checks.into() }
    }

    fn stored(&self) -> Stored {
        let extent = Extent { revision: self.revision, pages: self.pages.0.len() as u32 };
        Stored { born: 1, extent }
    }

    fn loose_file(&self) -> Vec<u8> {
        let mut slots = Slots::new(DB, 0..self.pages.0.len() as u32);
        for ((number, page), revision) in (0..).zip(&self.pages.0).zip(&self.revisions) {
            slots.put(number, *revision, page);
        }
        let header = [*b"TWPAGE\x00\x01", self.revision.to_le_bytes()].concat();
        [&header[..], &crc32fast::hash(&header).to_le_bytes(), &slots.into_bytes()].concat()
    }

    fn check(&self, disk: &dyn Disk, store: &PageStore, stored: &Stored) {
        let mut view = View::load(store.packs.clone(), &store.backlog(DB, stored));
        let mut reader = view.reader(disk);
        for (number, page) in (0..).zip(&self.pages.0) {
            assert!(reader.fetch(number).unwrap().page == *page, "page {number}");
        }
    }
}

fn unconverted_store(disk: &dyn Disk, stored: Stored, bytes: &[u8]) -> PageStore {
    disk.replace(&loose::path("here", stored.file(DB)), bytes).unwrap();
    let index = loose::index([(DB, stored)].into_iter());
    PageStore::new(Packs::new("here".into(), index, Vec::new(), 1))
}

fn convert(disk: &dyn Disk, store: &PageStore) {
    assert!(loose::pack_some(disk, &store.packs, 32 << 10, 1 << 30).is_ok());
    loose::remove_unused(disk, &store.packs).unwrap();
}

fn loose_store(disk: &dyn Disk, stored: Stored, bytes: &[u8]) -> PageStore {
    let store = unconverted_store(disk, stored, bytes);
    convert(disk, &store);
    store
}

/// `look` runs after each step.
fn checkpoint(disk: &dyn Disk, store: &mut PageStore, cleaning: u64, look: impl Fn(&PageStore)) {
    let (pack_bytes, plenty) = (32 << 10, 1 << 30);
    let allowance = Allowance {
        pack_bytes,
        left_bytes: plenty,
        room_bytes: plenty,
        cleaning_bytes: cleaning,
        folding_bytes: plenty,
    };
    let mut flush = Flush::new(store.packs.clone(), store.freeze(), Vec::new(), allowance);
    while !flush.is_done() {
        assert!(flush.step(disk, 1).is_ok());
        look(store);
    }
    store.release_frozen();
    store.packs.writer(disk, pack_bytes).finish().unwrap();
    store.packs.remove_unused(disk).unwrap();
}

#[test]
fn a_torn_loose_file_and_any_changes_after_it_read_right_at_every_step() {
    for seed in 0..20 {
        let (disk, mut model) = (SimDisk::default(), Model::new(seed));
        (0..10).for_each(|_| _ = model.change());
        let (mut stored, mut torn) = (model.stored(), model.loose_file());
        let logged: Vec<_> = (0..20).map(|_| model.change()).collect();
        let ahead = model.loose_file();
        let sectors = torn.chunks_mut(512).zip(ahead.chunks(512));
        for (old, new) in sectors.filter(|(old, new)| old.len() == new.len()) {
            if model.random.random() {
                old.copy_from_slice(new);
            }
        }
        let mut store = loose_store(&disk, stored, &torn);
        // The first checkpoint comes before all of the log has been applied again.
        for (index, change) in logged.into_iter().enumerate() {
            store.commit(DB, &mut stored, change);
            if index == 10 {
                checkpoint(&disk, &mut store, seed % 2 * 50_000, |_| {});
            }
        }
        for round in 0..30 {
            (0..round % 7).for_each(|_| store.commit(DB, &mut stored, model.change()));
            let look = |store: &PageStore| model.check(&disk, store, &stored);
            checkpoint(&disk, &mut store, round / 10 * 100_000, look);
            look(&store);
        }
        assert!(disk.list("here/pages").unwrap().is_empty());
    }
}

/// That is how 0.3.0 and 0.3.1 left a file that they had yet to move.
#[test]
fn a_loose_file_keeps_the_chains_of_its_blocks() {
    let (disk, mut model) = (SimDisk::default(), Model::new(1));
    model.change();
    let mut stored = model.stored();
    let mut store = unconverted_store(&disk, stored, &model.loose_file());
    for _ in 0..3 {
        store.commit(DB, &mut stored, model.change());
        checkpoint(&disk, &mut store, 0, |_| {});
    }
    convert(&disk, &store);
    assert!(store.packs.index.read().get(stored.file(DB), 0).links > 1);
    assert!(!loose::has_any(&disk, "here").unwrap());
    model.check(&disk, &store, &stored);
}

#[test]
fn an_outdated_loose_file_is_all_damaged() {
    let (disk, mut model) = (SimDisk::default(), Model::new(1));
    model.change();
    let outdated = model.loose_file();
    model.change();
    let (stored, store) = (model.stored(), loose_store(&disk, model.stored(), &outdated));
    let mut source = Source::new(&disk, store.packs);
    let damaged = source.damaged(stored.file(DB), 0..stored.extent.pages).unwrap();
    assert_eq!(damaged.len() as u32, stored.extent.pages);
}

#[test]
fn a_damaged_link_never_shows_an_older_page_and_spares_those_that_it_does_not_edit() {
    let (disk, mut model) = (SimDisk::default(), Model::new(1));
    let (mut stored, mut store) = (Stored::new(1), PageStore::new(Packs::empty("here".into(), 1)));
    for _ in 0..5 {
        store.commit(DB, &mut stored, model.change());
        checkpoint(&disk, &mut store, 0, |_| {});
    }
    let (file, count) = (stored.file(DB), stored.extent.pages);
    let head = store.packs.index.read().get(file, 0);
    assert!(head.links > 1);
    disk.open(&super::path("here", head.first_link_pack)).unwrap().write_at(b"bad", 24).unwrap();
    let damaged = Source::new(&disk, store.packs.clone()).damaged(file, 0..count).unwrap();
    assert!(!damaged.is_empty() && damaged.iter().all(|it| head.edited & super::bit(*it) != 0));
    let mut view = View::load(store.packs.clone(), &store.backlog(DB, &stored));
    for (number, page) in (0..).zip(&model.pages.0) {
        let found = view.reader(&disk).fetch(number).ok().map(|slot| slot.page);
        assert!(found == (!damaged.contains(&number)).then_some(*page), "page {number}");
    }
}

#[test]
fn checkpoints_whose_reads_fail_lose_no_page() {
    for seed in 0..20 {
        let (disk, mut model) = (SimDisk::default(), Model::new(seed));
        let (mut stored, mut store) =
            (Stored::new(1), PageStore::new(Packs::empty("here".into(), 1)));
        for round in 0..60 {
            (0..1 + round % 7).for_each(|_| store.commit(DB, &mut stored, model.change()));
            if round % 5 == 0 {
                store.packs.condemn();
            }
            disk.fail_reads(model.random.random_bool(0.6));
            checkpoint(&disk, &mut store, 100_000, |_| {});
            disk.fail_reads(false);
            model.check(&disk, &store, &stored);
        }
    }
}

#[test]
fn a_chain_with_an_unreadable_link_stays_short() {
    let (disk, mut model) = (SimDisk::default(), Model::new(1));
    let (mut stored, mut store) = (Stored::new(1), PageStore::new(Packs::empty("here".into(), 1)));
    let head = |store: &PageStore| store.packs.index.read().get(Stored::new(1).file(DB), 0);
    while head(&store).links == 0 {
        store.commit(DB, &mut stored, model.change());
        checkpoint(&disk, &mut store, 0, |_| {});
    }
    store.packs.condemn();
    let Head { last_link, image, .. } = head(&store);
    for place in [last_link, image] {
        disk.spoil_at(&super::path("here", place.pack), place.offset as usize);
    }
    for _ in 0..300 {
        store.commit(DB, &mut stored, model.change());
        checkpoint(&disk, &mut store, 100_000, |_| {});
        assert!(head(&store).links <= 4);
    }
}

/// A store that has checkpointed this many changes.
fn store_after(disk: &dyn Disk, model: &mut Model, changes: usize) -> (PageStore, Stored) {
    let (mut stored, mut store) = (Stored::new(1), PageStore::new(Packs::empty("here".into(), 1)));
    (0..changes).for_each(|_| store.commit(DB, &mut stored, model.change()));
    checkpoint(disk, &mut store, 0, |_| {});
    (store, stored)
}

#[test]
fn a_repair_of_some_pages_keeps_those_that_it_could_not_read() {
    let (disk, mut model) = (SimDisk::default(), Model::new(1));
    let (store, stored) = store_after(&disk, &mut model, 3);
    let lent = [(1, Slot { revision: model.revision, page: model.pages.0[1] })];
    disk.fail_reads(true);
    let mended = store.packs.writer(&disk, 32 << 10).mend(stored.file(DB), &[1].into(), &lent);
    assert_eq!(mended.ok(), Some(vec![1]));
    disk.fail_reads(false);
    model.check(&disk, &store, &stored);
}

#[test]
fn a_copy_keeps_the_held_pages_that_it_could_not_read() {
    let (disk, senders_disk) = (SimDisk::default(), SimDisk::default());
    let (store, _) = store_after(&disk, &mut Model::new(1), 3);
    let mut model = Model::new(1);
    let (sender, stored) = store_after(&senders_disk, &mut model, 6);
    let (file, mut source) = (stored.file(DB), Source::new(&senders_disk, sender.packs));
    disk.fail_reads(true);
    for number in 0..stored.extent.pages.div_ceil(64) {
        let head = source.head(file, number);
        let id = BlockId::new(file, number, head);
        let Some(held) = store.packs.held_of(id) else { continue };
        let block = Block::new(id, &head, &source.slots(file, id.numbers()).unwrap(), held);
        let mut writer = store.packs.writer(&disk, 32 << 10);
        assert!(!writer.add_block(&block).unwrap() && writer.commit().is_ok());
    }
    disk.fail_reads(false);
    model.check(&disk, &store, &stored);
}

#[test]
fn a_loose_file_that_cannot_be_read_is_not_converted() {
    let (disk, mut model) = (SimDisk::default(), Model::new(1));
    model.change();
    let store = unconverted_store(&disk, model.stored(), &model.loose_file());
    disk.fail_reads(true);
    assert!(loose::pack_some(&disk, &store.packs, 32 << 10, 1 << 30).is_err());
    disk.fail_reads(false);
    convert(&disk, &store);
    model.check(&disk, &store, &model.stored());
}

#[test]
fn a_pinned_reader_keeps_its_pages_through_checkpoints_and_cleaning() {
    let (disk, mut model) = (SimDisk::default(), Model::new(1));
    model.change();
    let mut stored = model.stored();
    let mut store = loose_store(&disk, stored, &model.loose_file());
    for _ in 0..3 {
        let backlog = store.backlog(DB, &stored);
        let mut view = View::load(store.packs.clone(), &backlog);
        let (mut reader, pages) = (view.pinned_reader(&disk), model.pages.0.clone());
        for _ in 0..20 {
            (0..5).for_each(|_| store.commit(DB, &mut stored, model.change()));
            checkpoint(&disk, &mut store, 1 << 20, |_| {});
        }
        for (number, page) in (0..).zip(&pages) {
            assert!(reader.fetch(number).unwrap().page == *page, "page {number}");
        }
        let kept = disk.used_bytes();
        drop(reader);
        checkpoint(&disk, &mut store, 0, |_| {});
        assert!(disk.used_bytes() < kept, "what it kept is not deleted");
    }
}

#[test]
fn a_cache_and_its_snapshots_read_right_through_evictions_and_checkpoints() {
    for seed in 0..20 {
        let (disk, mut model) = (SimDisk::default(), Model::new(seed));
        let (mut stored, mut store) =
            (Stored::new(1), PageStore::new(Packs::empty("here".into(), 1)));
        store.commit(DB, &mut stored, model.change());
        let (mut cache, mut snapshots) = (Cache::default(), Vec::new());
        for _ in 0..1500 {
            if !cache.contains(DB) {
                cache.put(View::load(store.packs.clone(), &store.backlog(DB, &stored)));
            }
            match model.random.random_range(0..20) {
                0 => checkpoint(&disk, &mut store, 50_000, |_| {}),
                1..6 => {
                    let change = model.change();
                    let PageChange::Delta { delta, checks } = &change else { unreachable!() };
                    assert!(
                        cache.with(DB, |it| it.apply(&disk, delta)).unwrap().unwrap() == *checks
                    );
                    // Of the pages that a database gives up, snapshots get only those in the cache.
                    snapshots.retain(|_| delta.page_count() >= stored.extent.pages);
                    store.commit(DB, &mut stored, change);
                }
                6..8 => {
                    let view = cache.get(DB).unwrap().clone();
                    let lasting = (seed % 2 == 0).then(|| cache.protect(view.clone()));
                    snapshots.push((view, model.pages.clone(), lasting));
                }
                8..10 if !snapshots.is_empty() => {
                    let (view, _, lasting) = snapshots.remove(0);
                    cache.adopt(lasting.map_or(view.fetched(), |it| it.fetched()));
                }
                _ => {
                    _ = cache.evict_some(|_| Some((store.filed(&stored), stored.extent)), |_| false)
                }
            }
            for (view, pages, lasting) in &mut snapshots {
                let (number, mut page) =
                    (model.random.random_range(0..pages.count()), [0; PAGE_BYTES]);
                let is_protected = lasting.is_some();
                lasting
                    .iter_mut()
                    .for_each(|it| _ = it.shrink(cache.get(DB), store.filed(&stored).revision));
                let mut reader = lasting.as_mut().map_or(view.reader(&disk), |it| it.reader(&disk));
                match reader.read(number, &mut page) {
                    Ok(()) => assert!(page == pages.0[number as usize], "seed {seed}"),
                    Err(_) => {
                        assert!(!is_protected && matches!(reader.fault, Some(Fault::Overtaken)))
                    }
                }
            }
        }
    }
}

#[test]
fn a_page_needs_only_the_part_of_its_chain_that_edits_it() {
    let (disk, mut model) = (SimDisk::default(), Model::new(1));
    let (mut stored, mut store) = (Stored::new(1), PageStore::new(Packs::empty("here".into(), 1)));
    for _ in 0..5 {
        store.commit(DB, &mut stored, model.change());
        checkpoint(&disk, &mut store, 0, |_| {});
    }
    let head = store.packs.index.read().get(stored.file(DB), 0);
    assert!(head.links > 1 && head.edited != head.split.edited_later);
    let pack = disk.open(&super::path("here", head.last_link.pack)).unwrap();
    pack.write_at(b"bad", head.last_link.offset.into()).unwrap();
    let mut view = View::load(store.packs.clone(), &store.backlog(DB, &stored));
    let mut reader = view.reader(&disk);
    for (number, page) in head.numbers(0).zip(&model.pages.0) {
        let is_spared = head.split.edited_later & super::bit(number) == 0;
        let found = reader.fetch(number).ok().map(|slot| slot.page);
        assert!(found == is_spared.then_some(*page), "page {number}");
    }
}

/// Fetches a page as a request does, and gives the number of reads that it waited for.
fn reads_for(disk: &dyn Disk, view: &View, number: u32, expected: &MemoryPages) -> usize {
    let (mut pieces, mut reads) = (super::Pieces::default(), 0);
    pieces.skips_kernel = true;
    loop {
        let (mut view, mut page) = (view.clone(), [0; PAGE_BYTES]);
        let mut reader = view.inline_reader();
        *reader.pieces() = pieces;
        if reader.read(number, &mut page).is_ok() {
            assert!(page == expected.0[number as usize], "page {number}");
            return reads;
        }
        pieces = std::mem::take(reader.pieces());
        assert!(!pieces.lacking.is_empty());
        for span in std::mem::take(&mut pieces.lacking) {
            let (pack, mut bytes) = (super::path("here", span.pack), vec![0; span.bytes as usize]);
            disk.open(&pack).unwrap().read_at(&mut bytes, span.offset.into()).unwrap();
            pieces.add(span, bytes.into());
            reads += 1;
        }
    }
}

#[test]
fn a_miss_is_one_read_however_many_checkpoints_have_edited_a_block_that_requests_use() {
    let (disk, mut model) = (SimDisk::default(), Model::new(1));
    let (mut stored, mut store) = (Stored::new(1), PageStore::new(Packs::empty("here".into(), 1)));
    for _ in 0..5 {
        store.commit(DB, &mut stored, model.change());
        checkpoint(&disk, &mut store, 0, |_| {});
    }
    let most_reads = |store: &PageStore, stored: &Stored, pages: &MemoryPages| {
        let view = View::load(store.packs.clone(), &store.backlog(DB, stored));
        (0..2 * 64).map(|it| reads_for(&disk, &view, it % pages.count().min(64), pages)).max()
    };
    assert!(!store.packs.wants_folding(), "nothing is folded where nothing is read");
    assert!(most_reads(&store, &stored, &model.pages) > Some(1));
    assert!(store.packs.wants_folding());
    checkpoint(&disk, &mut store, 0, |_| {});
    for round in 0..30 {
        assert_eq!(most_reads(&store, &stored, &model.pages), Some(1), "round {round}");
        assert!(!store.packs.wants_folding());
        (0..3).for_each(|_| store.commit(DB, &mut stored, model.change()));
        assert!(most_reads(&store, &stored, &model.pages) <= Some(1));
        checkpoint(&disk, &mut store, 50_000, |store| model.check(&disk, store, &stored));
    }
}
