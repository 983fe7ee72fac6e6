//! Flipped bits, lost ends and swapped objects in the store: each is an error that names the object.

use crate::histories::start;
use crate::retention::{manifest, scan};
use crate::support::store::{Fate, Verb};
use crate::support::{DAY, HOUR, Node};
use crate::world::{APP, TABLES, World};
use crate::{check, run};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_lake::layout::Envelope;
use tidewater_lake::manifest::{AppIndex, STAMPS_IN_PAGE, stamp_page_path, version_path};
use tidewater_lake::manifest::{File, HEAD_PATH, Kind, Lane, ShardManifest, Stored};
use tidewater_lake::{Cut, Lake, Rows, Scan};
use tidewater_model::changes::{Change, Changes, Key, Op, Row};
use tidewater_model::record::Event;
use tidewater_model::{Code, ColumnId, Moment, Result, ShardId, ValueRef, Version};

const SHARD: ShardId = ShardId::WHOLE;

async fn get(node: &Node, path: &Path) -> Bytes {
    node.store.objects.get(path).await.unwrap().bytes().await.unwrap()
}

async fn put(node: &Node, path: &Path, bytes: impl Into<Bytes>) {
    node.store.objects.put(path, bytes.into().into()).await.unwrap();
}

/// Flips a bit of each byte, so a second call mends it.
pub async fn toggle_damage(node: &Node, path: &Path) {
    put(node, path, Vec::from_iter(get(node, path).await.iter().map(|it| it ^ 1))).await;
}

fn flipped(sound: &[u8], at: usize, rng: &mut impl Rng) -> Vec<u8> {
    let mut bytes = sound.to_vec();
    bytes[at] ^= 1 << rng.random_range(0..8);
    bytes
}

fn damaged(sound: &[u8], turn: u32, rng: &mut impl Rng) -> Vec<u8> {
    let at = rng.random_range(1..sound.len());
    match turn {
        0 => flipped(sound, 0, rng),
        1 => flipped(sound, sound.len() - 1, rng),
        2 => sound[..at].to_vec(),
        3 => vec![0; sound.len()],
        _ => flipped(sound, at, rng),
    }
}

/// Reads through a cold cache. Any answer that is given must be right.
async fn read_all(node: &Node, world: &World, moments: &[Moment]) -> Result<()> {
    let (lake, _) = node.lake.as_stored().await?;
    read_through(&lake, world, moments).await
}

async fn read_through(lake: &Lake, world: &World, moments: &[Moment]) -> Result<()> {
    for moment in moments {
        check::moment(lake, world, *moment).await?;
    }
    Ok(())
}

fn assert_names<T>(outcome: Result<T>, path: &Path) {
    let error = outcome.err().unwrap_or_else(|| panic!("the damage to {path} went unseen"));
    assert!(error.message.contains(&format!("{path} is damaged")), "{error}");
}

/// A magic, or a Parquet file's `tidewater.format`.
fn kind_of(bytes: &[u8]) -> String {
    let key = b"tidewater.format";
    let format = bytes.windows(key.len()).rposition(|it| it == key).map(|at| at + key.len() + 2);
    let format = format.map_or(&[][..], |at| &bytes[at..=at]);
    String::from_utf8([&bytes[..4], format].concat()).unwrap()
}

/// A lake of one shard with every kind of object, and moments whose reads need each kind.
async fn every_kind() -> (Node, World, Vec<Moment>) {
    let (node, mut world) = start(3, |options| options.config.shards = 1).await;
    world.has_large_upgrades = true;
    let (databases, mut moments) = ([world.create(), world.create()], Vec::new());
    for round in 0..24 {
        (0..15).for_each(|_| databases.iter().for_each(|db| world.log(*db, Event::Write)));
        let snapshot = world.settle(&node).await.snapshot;
        moments.extend((round == 2).then_some(Moment::Snapshot(snapshot)));
        world.clock.advance(HOUR);
        node.lake.maintain().await.unwrap();
    }
    world.publish();
    databases.iter().for_each(|db| world.log(*db, Event::Upgrade));
    while node.store.peek().await.unwrap().shards[0].pages.is_empty() {
        world.log(databases[0], Event::Write);
        world.ship(&node, true).await;
    }
    while world.settle(&node).await.snapshot.0 <= 257 {
        world.clock.advance(HOUR);
    }
    moments.push(Moment::Time(world.clock.now()));
    node.lake.stop();
    (node, world, moments)
}

/// Each kind's objects, with their bytes.
async fn objects_that_are_read(
    node: &Node,
    world: &World,
    moments: &[Moment],
) -> BTreeMap<String, Vec<(Path, Bytes)>> {
    let read = Arc::new(Mutex::new(BTreeSet::new()));
    let noted = read.clone();
    node.store.set(move |_, path| {
        noted.lock().insert(path.clone());
        Fate::Done
    });
    read_all(node, world, moments).await.unwrap();
    let (paths, mut kinds) = (read.lock().clone(), BTreeMap::<_, Vec<_>>::new());
    for path in paths {
        let sound = get(node, &path).await;
        kinds.entry(kind_of(&sound)).or_default().push((path, sound));
    }
    let all = "PAR11 PAR12 PAR13 TWAD TWAI TWAR TWFP TWHD TWSM TWST TWVP";
    assert_eq!(Vec::from_iter(kinds.keys()), Vec::from_iter(all.split(' ')));
    kinds
}

#[test]
fn damage_to_any_kind_of_object_is_an_error_that_names_it() {
    run(async {
        let (node, mut world, moments) = every_kind().await;
        let kinds = objects_that_are_read(&node, &world, &moments).await;
        for (objects, turn) in kinds.values().flat_map(|it| (0..16).map(move |turn| (it, turn))) {
            let (path, sound) = objects.choose(&mut world.rng).unwrap();
            let other = &objects[0];
            let damaged = match turn {
                4 if sound.starts_with(b"PAR1") && other.0 != *path => other.1.to_vec(),
                _ => damaged(sound, turn, &mut world.rng),
            };
            put(&node, path, damaged).await;
            assert_names(read_all(&node, &world, &moments).await, path);
            put(&node, path, sound.clone()).await;
        }
    });
}

async fn check_missing(
    node: &Node,
    world: &World,
    moments: &[Moment],
    (path, sound): (&Path, &Bytes),
) {
    node.store.objects.delete(path).await.unwrap();
    let (lake, _) = node.lake.as_stored().await.unwrap();
    let error = read_through(&lake, world, moments).await.unwrap_err();
    assert!(error.message.contains(&format!("{path} is missing")), "{error}");
    lake.recheck_damage().await;
    assert_eq!(lake.status().await.unwrap().damaged, [path.to_string()]);
    put(node, path, sound.clone()).await;
    lake.recheck_damage().await;
    assert!(lake.status().await.unwrap().damaged.is_empty(), "{path}");
}

#[test]
fn status_names_a_missing_object_of_any_kind_until_it_is_back() {
    run(async {
        let (node, world, moments) = every_kind().await;
        let mut kinds = objects_that_are_read(&node, &world, &moments).await;
        // Without these no node starts, and it says why.
        kinds.retain(|kind, _| !["TWHD", "TWAD", "TWAI"].contains(&&**kind));
        for (path, sound) in kinds.values().map(|objects| &objects[0]) {
            check_missing(&node, &world, &moments, (path, sound)).await;
        }
    });
}

/// Stores each version as an object of its own, as 0.3.1 and earlier did.
async fn unpack_versions(node: &Node) -> Vec<Path> {
    let (lake, _) = node.lake.as_stored().await.unwrap();
    let mut paths = Vec::new();
    while let Ok(version) = lake.version(APP, Version(paths.len() as u32 + 1)).await {
        let path = version_path(APP, version.version);
        put(node, &path, version.encode()).await;
        paths.push(path);
    }
    let objects = object_store::ObjectStore::list(&node.store.objects, None);
    for object in objects.try_collect::<Vec<_>>().await.unwrap() {
        if let Ok(index) = AppIndex::decode(&get(node, &object.location).await) {
            let old = AppIndex { packs: Vec::new(), recent: Vec::new(), digest: None, ..index };
            put(node, &object.location, old.encode()).await;
        }
    }
    paths
}

#[test]
fn a_version_that_is_an_object_of_its_own_is_named_if_it_is_damaged_or_missing() {
    run(async {
        let (node, mut world, moments) = every_kind().await;
        let path = &unpack_versions(&node).await.pop().unwrap();
        let sound = get(&node, path).await;
        assert_eq!(kind_of(&sound), "TWAV");
        read_all(&node, &world, &moments).await.unwrap();
        for turn in 0..16 {
            put(&node, path, damaged(&sound, turn, &mut world.rng)).await;
            assert_names(read_all(&node, &world, &moments).await, path);
        }
        check_missing(&node, &world, &moments, (path, &sound)).await;
    });
}

/// One table with 3 MB that doesn't compress, in a fresh file.
async fn large_table() -> (Node, World) {
    let (node, mut world) =
        start(1, |it| (it.config.shards, it.file_bytes, it.base_rows) = (1, 64 << 20, 1000)).await;
    let (db, mut changes, mut blob) = (world.create(), Vec::new(), vec![0; 48 << 10]);
    for rowid in 0..64 {
        let mut row = Vec::new();
        world.rng.fill(&mut blob[..]);
        Row::push_field(&mut row, ColumnId(1), ValueRef::Integer(rowid));
        Row::push_field(&mut row, ColumnId(2), ValueRef::Blob(&blob));
        Change { table: TABLES[0], op: Op::Insert, key: Key::Rowid(rowid), row: Row(&row) }
            .encode(&mut changes);
    }
    let first = &mut world.databases.get_mut(&db).unwrap().log[0].record;
    (first.app, first.version, first.writer) = (Some(APP), Version(1), Version(1));
    first.changes = Changes(changes.into());
    world.settle(&node).await;
    (node, world)
}

async fn file_of_the_table(lake: &Lake) -> (File, Path) {
    let cut = lake.view(None).await.unwrap().cut;
    let picked = lake.pick(&scan(cut, Rows::Live)).await.unwrap().remove(0);
    assert!(u64::from(picked.file().tail.bytes) < picked.bytes / 10, "it is read in pieces");
    (picked.file().clone(), picked.path)
}

async fn served(node: &Node, file: &File, range: std::ops::Range<usize>) -> Result<Vec<u8>> {
    let ((lake, _), range) = (node.lake.as_stored().await?, range.start as u64..range.end as u64);
    let bytes = lake.file_bytes(SHARD, file, range).await?.unwrap();
    Ok(bytes.try_collect::<Vec<_>>().await?.concat())
}

#[test]
fn a_large_file_is_checked_by_the_piece_and_no_damaged_byte_is_served() {
    run(async {
        let (node, mut world) = large_table().await;
        node.lake.compact().await.unwrap();
        let (file, path) = file_of_the_table(&node.lake).await;
        let (sound, db) = (get(&node, &path).await, *world.databases.keys().next().unwrap());
        let (size, tail) = (sound.len(), sound.len() - file.tail.bytes as usize);
        assert!(served(&node, &file, 0..size).await.unwrap() == sound);
        for turn in 0..120 {
            // The envelope's small columns come first, and the blobs take nearly all the rest.
            let at = world.rng.random_range([0..8, 0..800, 0..tail, tail..size][turn % 4].clone());
            put(&node, &path, flipped(&sound, at, &mut world.rng)).await;
            assert_names(served(&node, &file, at..at + 1).await, &path);
            if at < tail {
                let far = (at + tail / 2) % tail;
                assert_eq!(served(&node, &file, far..far + 99).await.unwrap(), sound[far..][..99]);
            }
            let (cold, _) = node.lake.as_stored().await.unwrap();
            let read = check::database(&cold, &world, db, Moment::Time(world.clock.now())).await;
            if read.is_err() || at >= tail {
                assert_names(read, &path);
            }
        }
    });
}

#[test]
fn compaction_does_not_copy_damage_and_status_names_it_until_it_is_mended() {
    run(async {
        let (mut node, mut world) = large_table().await;
        let (_, path) = file_of_the_table(&node.lake).await;
        let sound = get(&node, &path).await;
        node.restart();
        put(&node, &path, flipped(&sound, sound.len() / 2, &mut world.rng)).await;
        for _ in 0..2 {
            world.clock.advance(HOUR);
            assert_names(node.lake.maintain().await, &path);
            assert_eq!(node.lake.status().await.unwrap().damaged, [path.to_string()]);
        }
        put(&node, &path, sound).await;
        node.lake.maintain().await.unwrap();
        assert!(node.lake.status().await.unwrap().damaged.is_empty());
        let newest = Moment::Snapshot(world.settle(&node).await.snapshot);
        read_all(&node, &world, &[newest]).await.unwrap();
    });
}

#[test]
fn status_says_why_the_store_refuses_writes_until_it_takes_one() {
    run(async {
        let (node, mut world) = large_table().await;
        node.store.set(|verb, _| if verb == Verb::Put { Fate::Refused } else { Fate::Done });
        world.clock.advance(HOUR);
        node.lake.maintain().await.unwrap_err();
        assert!(node.lake.status().await.unwrap().write_error.unwrap().contains("failed to put"));
        node.store.set(|_, _| Fate::Done);
        world.create();
        world.settle(&node).await;
        assert_eq!(node.lake.status().await.unwrap().write_error, None);
    });
}

#[test]
fn files_without_checksums_are_written_again_with_the_same_rows() {
    run(async {
        let (mut node, mut world) =
            start(2, |it| (it.config.shards, it.archive_runs) = (1, 999)).await;
        let mut moments = Vec::new();
        for _ in 0..8 {
            world.act(80);
            moments.push(Moment::Snapshot(world.settle(&node).await.snapshot));
            world.clock.advance(HOUR);
            node.lake.maintain().await.unwrap();
        }
        let manifest = async |node: &Node| {
            let id = node.store.peek().await.unwrap().shards[0].manifest.unwrap();
            let path = id.path(Some(SHARD), Kind::Manifest);
            (ShardManifest::decode(&get(node, &path).await).unwrap(), path)
        };
        let (mut old, path) = manifest(&node).await;
        let runs = old.lanes.values_mut().flat_map(|it| it.bases.iter_mut().chain(&mut it.runs));
        runs.flat_map(|run| &mut run.files).for_each(|file| file.tail.checksum = None);
        put(&node, &path, old.encode()).await;
        node.restart();
        read_all(&node, &world, &moments).await.unwrap();

        world.settle(&node).await;
        assert_eq!(node.lake.reshard(2).await.unwrap_err().code, Code::Conflict);
        node.lake.maintain().await.unwrap();
        let (new, _) = manifest(&node).await;
        let files = Vec::from_iter(new.lanes.values().flat_map(|lane| lane.files()));
        assert!(files.len() > 10 && files.iter().all(|file| file.tail.checksum.is_some()));
        read_all(&node, &world, &moments).await.unwrap();
        node.lake.reshard(2).await.unwrap();
        read_all(&node, &world, &moments).await.unwrap();
    });
}

#[test]
fn no_flipped_bit_in_a_table_s_file_without_checksums_makes_a_reader_panic() {
    run(async {
        let (node, mut world) = start(2, |it| (it.config.shards, it.group_rows) = (1, 999)).await;
        world.act(60);
        let cut = Cut::at(world.settle(&node).await.snapshot);
        node.lake.compact().await.unwrap();
        node.lake.stop();
        let id = node.store.peek().await.unwrap().shards[0].manifest.unwrap();
        let path = id.path(Some(SHARD), Kind::Manifest);
        let mut manifest = ShardManifest::decode(&get(&node, &path).await).unwrap();
        let lane = manifest.lanes.get_mut(&Lane::Table(APP, TABLES[0])).unwrap();
        let file = &mut lane.runs[0].files[0];
        file.tail.checksum = None;
        let damaged = file.id.path(Some(SHARD), Kind::Parquet);
        put(&node, &path, manifest.encode()).await;

        let (sound, mut refused) = (get(&node, &damaged).await, 0);
        for at in 0..sound.len() {
            let mut bytes = sound.to_vec();
            bytes[at] ^= 1 << (at % 3 * 3);
            put(&node, &damaged, bytes).await;
            let (cold, _) = node.lake.as_stored().await.unwrap();
            let all = Scan { envelope: Envelope::ALL.into(), ..scan(cut, Rows::ALL) };
            if let Err(error) = cold.scan(all).try_collect::<Vec<_>>().await {
                assert!(error.message.contains(damaged.as_ref()), "{error}");
                refused += 1;
            }
        }
        assert!(refused > 100, "{refused} of {}", sound.len());
    });
}

#[test]
fn no_flipped_bit_in_a_log_file_without_checksums_makes_a_reader_panic() {
    run(async {
        let (node, mut world) = start(2, |it| it.config.shards = 1).await;
        let db = world.create();
        world.log(db, Event::Write);
        world.settle(&node).await;
        node.lake.stop();
        let id = node.store.peek().await.unwrap().shards[0].manifest;
        let mut head = node.store.peek().await.unwrap();
        assert_eq!(id, None, "nothing has been compacted");
        let file = &mut head.shards[0].fresh.last_mut().unwrap().file;
        file.tail.checksum = None;
        let damaged = file.id.path(Some(SHARD), Kind::Parquet);
        put(&node, &HEAD_PATH.into(), head.encode()).await;

        let (sound, mut refused) = (get(&node, &damaged).await, 0);
        for at in 0..sound.len() {
            let mut bytes = sound.to_vec();
            bytes[at] ^= 1 << (at % 3 * 3);
            put(&node, &damaged, bytes).await;
            let (cold, _) = node.lake.as_stored().await.unwrap();
            let read = async {
                for database in cold.databases(|_| true).await?.values() {
                    cold.records(None, database).try_concat().await?;
                    cold.own_schemas(database).await?;
                }
                Result::<()>::Ok(())
            };
            refused += u32::from(read.await.is_err_and(|it| it.message.contains("lake's log")));
        }
        assert!(refused > 0, "no flip left the file well formed");
    });
}

#[test]
fn retention_passes_a_damaged_page_of_stamps_and_expires_nothing_early() {
    run(async {
        let (node, mut world) = start(1, |it| {
            (it.config.retention, it.config.cache) =
                (jiff::Span::new().days(10), Default::default())
        })
        .await;
        let mut made = Vec::new();
        for _ in 0..STAMPS_IN_PAGE + 20 {
            let time = world.clock.advance(HOUR / 2);
            made.push((world.settle(&node).await.snapshot, time));
        }
        toggle_damage(&node, &stamp_page_path(0)).await;
        for _ in 0..11 {
            let oldest = world.clock.advance(DAY).minus(10 * DAY);
            world.settle(&node).await;
            _ = node.lake.maintain().await;
            let horizon = node.store.peek().await.unwrap().horizon;
            assert!(horizon.time >= oldest.minus(HOUR), "the horizon stands still");
            assert!(made.iter().all(|(id, time)| *id >= horizon.snapshot || *time < oldest));
        }
        assert!(node.store.peek().await.unwrap().horizon.snapshot.0 > STAMPS_IN_PAGE);
    });
}

#[test]
fn the_runs_after_a_damaged_one_are_merged() {
    run(async {
        let (node, mut world) = start(1, |it| {
            (it.config.shards, it.quiet_rows, it.archive_runs) = (1, 0, 999);
            (it.base_rows, it.config.cache) = (1 << 20, Default::default());
        })
        .await;
        let (databases, lane) = ([(); 8].map(|()| world.create()), Lane::Table(APP, TABLES[0]));
        let runs = async || manifest(&node).await.lanes.remove(&lane).unwrap().runs;
        let first = async || runs().await[0].files[0].id.path(Some(SHARD), Kind::Parquet);
        let mut moments = Vec::new();
        for round in 0..20 {
            databases.repeat(3).into_iter().for_each(|db| world.log(db, Event::Write));
            moments.push(Moment::Snapshot(world.settle(&node).await.snapshot));
            world.clock.advance(HOUR);
            _ = node.lake.maintain().await;
            if round == 0 {
                toggle_damage(&node, &first().await).await;
            }
        }
        assert!(runs().await.len() < 10, "{} runs", runs().await.len());
        toggle_damage(&node, &first().await).await;
        read_all(&node, &world, &[moments[0], moments[9], moments[19]]).await.unwrap();
    });
}
