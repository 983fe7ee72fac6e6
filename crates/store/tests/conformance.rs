//! What the lake needs of a store, checked against each kind that it can use.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tidewater_model::NodeId;
use tidewater_model::config::{ClusterConfig, LAKE_REGION, LikeS3, Role};
use tidewater_net::{Net, loopback, tls};
use tidewater_store::{ProbeError, connect, make_keys, probe, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

async fn conforms(store: &dyn ObjectStore) {
    for _ in 0..20 {
        probe(store).await.unwrap();
    }

    let key = Path::from("a/b c/é.parquet");
    let body: Vec<u8> = (0..3_000_000u32).map(|n| (n % 251) as u8).collect();
    let first = store.put(&key, body.clone().into()).await.unwrap();
    assert_eq!(store.get(&key).await.unwrap().bytes().await.unwrap(), body);
    assert_eq!(store.get_range(&key, 5..2_000_000).await.unwrap(), body[5..2_000_000]);
    let tail = GetOptions::new().with_range(Some(GetRange::Suffix(8)));
    assert_eq!(store.get_opts(&key, tail).await.unwrap().bytes().await.unwrap(), body[2_999_992..]);
    assert_eq!(store.head(&key).await.unwrap().size, 3_000_000);
    let unchanged = GetOptions::new().with_if_none_match(first.e_tag.clone());
    let other = GetOptions::new().with_if_match(Some("\"other\""));
    for head in [false, true] {
        let get = |options: &GetOptions| store.get_opts(&key, options.clone().with_head(head));
        assert!(matches!(get(&unchanged).await, Err(Error::NotModified { .. })));
        assert!(matches!(get(&other).await, Err(Error::Precondition { .. })));
    }

    store.delete(&key).await.unwrap();
    assert!(matches!(store.get(&key).await, Err(Error::NotFound { .. })));
    let revive = store.put_opts(&key, "x".into(), PutMode::Update(first.into()).into()).await;
    assert!(matches!(revive, Err(Error::Precondition { .. })));
    assert!(revive.unwrap_err().to_string().contains("NoSuchKey"));

    let keys: Vec<_> =
        (0..2_100).map(|n| Path::from(format!("many/{}/{n:04}", n / 1000))).collect();
    let puts = stream::iter(&keys).map(|key| store.put(key, "".into()));
    puts.buffer_unordered(32).try_collect::<Vec<_>>().await.unwrap();
    let many = Path::from("many");
    let listed = store.list(Some(&many)).map_ok(|object| object.location);
    let mut listed: Vec<_> = listed.try_collect().await.unwrap();
    listed.sort();
    assert_eq!(listed, keys);
    assert_eq!(store.list_with_offset(Some(&many), &keys[99]).count().await, 2_000);
    assert_eq!(store.list_with_delimiter(Some(&many)).await.unwrap().common_prefixes.len(), 3);
    let deleted = store.delete_stream(stream::iter(keys).map(Ok).boxed());
    assert_eq!(deleted.try_collect::<Vec<_>>().await.unwrap().len(), 2_100);
    assert_eq!(store.list(None).count().await, 0);
}

/// Node 1 is a lake node, and the rest are running stores.
async fn cluster(stores: usize, with_tls: bool) -> (ClusterConfig, (impl Sized, loopback::Ports)) {
    cluster_like(None, stores, with_tls).await
}

async fn cluster_like(
    like_s3: Option<LikeS3>,
    stores: usize,
    with_tls: bool,
) -> (ClusterConfig, (impl Sized, loopback::Ports)) {
    let folder = tempfile::tempdir().unwrap();
    let stores = (0..stores).map(|n| (format!("store-{n}"), Role::Store, LAKE_REGION));
    let nodes = [("lake".into(), Role::Lake, LAKE_REGION)].into_iter().chain(stores);
    let (mut config, ports) = loopback::cluster(folder.path(), nodes).unwrap();
    if with_tls {
        config = ClusterConfig::of_nodes(config.nodes, config.keys, None);
        tls::issue_missing(&config).unwrap();
    }
    config.store.like_s3 = like_s3;
    make_keys(&config.keys).unwrap();
    for node in config.with_role(Role::Store) {
        serve(&Net::start(config.clone(), node.id, None).await.unwrap()).unwrap();
    }
    (config, (folder, ports))
}

async fn client(config: ClusterConfig) -> std::io::Result<Arc<dyn ObjectStore>> {
    connect(&Net::start(config, NodeId(1), None).await.unwrap()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_embedded_store_conforms() {
    let (config, _keep) = cluster(1, false).await;
    conforms(&client(config).await.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_embedded_store_can_straggle_and_fail_like_s3() {
    let put = async |straggler_percent, failure_percent| {
        let like_s3 = LikeS3 { straggler_percent, failure_percent };
        let (config, _keep) = cluster_like(Some(like_s3), 1, false).await;
        let (store, began) = (tidewater_store::open(&config).unwrap(), std::time::Instant::now());
        store.put(&"key".into(), "x".into()).await.map(|_| began.elapsed().as_millis())
    };
    assert!(put(0.0, 0.0).await.unwrap() >= 100);
    assert!(put(100.0, 0.0).await.unwrap() >= 1100);
    assert!(put(0.0, 100.0).await.unwrap_err().to_string().contains("SlowDown"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_stores_behind_tls_conform_as_one() {
    let (config, _keep) = cluster(3, true).await;
    conforms(&client(config).await.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_prefix_is_a_whole_store_that_touches_nothing_beside_it() {
    let (mut config, (_folder, mut ports)) = cluster(1, false).await;
    let bucket = client(config.clone()).await.unwrap();
    let theirs = ["many/0/0000", "team/lake-2/many/0", "team/x"].map(Path::from);
    for key in &theirs {
        bucket.put(key, "theirs".into()).await.unwrap();
    }
    (config.store.prefix, config.nodes[0].peer_port) = ("team/lake".into(), ports.take().unwrap());
    let ours = client(config).await.unwrap();
    conforms(&ours).await;
    ours.put(&"head".into(), "".into()).await.unwrap();
    let all: Vec<_> = bucket.list(None).map_ok(|it| it.location).try_collect().await.unwrap();
    assert!(all.len() == 4 && theirs.iter().all(|key| all.contains(key)), "{all:?}");
    assert!(all.contains(&"team/lake/head".into()));
}

#[tokio::test]
async fn an_object_that_cannot_be_deleted_holds_up_no_other() {
    let (config, _keep) = cluster(1, false).await;
    let folder = config.nodes[1].dir.join("objects");
    let (store, keys) = (client(config).await.unwrap(), ["a", "b", "c"].map(Path::from));
    for key in &keys {
        store.put(key, "".into()).await.unwrap();
    }
    std::fs::remove_file(folder.join("b")).unwrap();
    std::fs::create_dir(folder.join("b")).unwrap();
    let outcomes = store.delete_stream(stream::iter(keys).map(Ok).boxed());
    assert_eq!(outcomes.map(|it| it.is_ok()).collect::<Vec<_>>().await, [true, false, true]);
    assert!(!folder.join("a").exists() && !folder.join("c").exists());
}

#[tokio::test]
async fn damage_on_the_stores_disk_is_refused_by_name_and_stops_no_other_request() {
    let (config, _keep) = cluster(1, false).await;
    let (file, key) = (config.nodes[1].dir.join("objects/a"), Path::from("a"));
    let (store, mut rng) = (client(config).await.unwrap(), StdRng::seed_from_u64(1));
    let assert_refused = async |what: &str| {
        let error = store.get(&key).await.expect_err(what).to_string();
        assert!(error.contains("DamagedObject") && error.contains("a is damaged"), "{error}");
        assert_eq!(store.list(None).try_collect::<Vec<_>>().await.unwrap().len(), 1);
    };
    for size in [0, 1, 16_383, 16_384, 16_385, 100_000] {
        let body: Vec<u8> = (0..size).map(|_| rng.random()).collect();
        store.put(&key, body.clone().into()).await.unwrap();
        assert_eq!(store.get(&key).await.unwrap().bytes().await.unwrap(), body);
        let sound = std::fs::read(&file).unwrap();
        let anywhere: Vec<_> = (0..20).map(|_| rng.random_range(0..sound.len())).collect();
        for at in (0..24).chain(anywhere).chain([sound.len() - 1]) {
            let mut damaged = sound.clone();
            damaged[at] ^= 1 << rng.random_range(0..8);
            std::fs::write(&file, damaged).unwrap();
            assert_refused(&format!("byte {at} of {size}")).await;
            if (50_000..size).contains(&at) {
                assert_eq!(store.get_range(&key, 9..30_000).await.unwrap(), body[9..30_000]);
            }
            std::fs::write(&file, &sound[..at]).unwrap();
            assert_refused(&format!("cut at {at} of {size}")).await;
        }
    }
}

#[tokio::test]
async fn an_object_that_the_stores_disk_has_lost_is_absent_until_it_is_back() {
    let (config, _keep) = cluster(1, false).await;
    let (file, key) = (config.nodes[1].dir.join("objects/a"), Path::from("a"));
    let store = client(config).await.unwrap();
    for key in [&key, &"b".into()] {
        store.put(key, "body".into()).await.unwrap();
    }
    let sound = std::fs::read(&file).unwrap();
    std::fs::remove_file(&file).unwrap();
    assert!(matches!(store.get(&key).await, Err(Error::NotFound { .. })));
    assert_eq!(store.list(None).try_collect::<Vec<_>>().await.unwrap().len(), 1);

    std::fs::write(&file, sound).unwrap();
    assert_eq!(store.get(&key).await.unwrap().bytes().await.unwrap(), "body");
    std::fs::remove_file(&file).unwrap();
    store.put_opts(&key, "new".into(), PutMode::Create.into()).await.unwrap();
}

/// Connects to a store that answers every request with `status`, and counts its requests.
async fn refused_with(status: &'static str) -> (Arc<AtomicUsize>, JoinHandle<String>) {
    let (mut config, keep) = cluster(1, false).await;
    let (front, count) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::default());
    config.store.endpoints = vec![format!("http://{}", front.local_addr().unwrap())];
    let requests: Arc<AtomicUsize> = Arc::clone(&count);
    tokio::spawn(async move {
        while let Ok((mut client, _)) = front.accept().await {
            requests.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                client.read_u8().await?;
                let head = format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: 0");
                client.write_all(format!("{head}\r\n\r\n").as_bytes()).await?;
                copy(&mut client, &mut sink()).await
            });
        }
    });
    (count, tokio::spawn(async move { (client(config).await.unwrap_err().to_string(), keep).0 }))
}

#[tokio::test]
async fn the_probe_gives_up_on_a_lasting_refusal_and_slows_down_for_throttling() {
    let (throttled, waiting) = refused_with("429 Too Many Requests").await;
    let (refused, ended) = refused_with("400 Bad Request").await;
    let error = ended.await.unwrap();
    assert!(error.contains("400 Bad Request") && error.contains("Check its region"), "{error}");
    assert!(!waiting.is_finished());
    let (throttled, refused) = (throttled.load(Relaxed), refused.load(Relaxed));
    assert!(refused <= 4 * 36 && throttled <= 8 * 44, "{refused} and {throttled} requests");
}

#[tokio::test]
async fn a_store_that_tells_every_racer_to_try_again_is_accepted() {
    let (mut config, _keep) = cluster(1, false).await;
    let port = config.with_role(Role::Store).next().unwrap().port;
    let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
    config.store.endpoints = vec![format!("http://{}", front.local_addr().unwrap())];
    tokio::spawn(async move {
        for count in 0.. {
            let (mut client, _) = front.accept().await.unwrap();
            tokio::spawn(async move {
                // The probe starts with four races of eight puts.
                if count < 32 {
                    client.read_u8().await?;
                    let head = "HTTP/1.1 409 Conflict\r\nconnection: close\r\ncontent-length: 0";
                    client.write_all(format!("{head}\r\n\r\n").as_bytes()).await?;
                    return copy(&mut client, &mut sink()).await.map(drop);
                }
                let mut store = TcpStream::connect(("127.0.0.1", port)).await?;
                copy_bidirectional(&mut client, &mut store).await.map(drop)
            });
        }
    });
    client(config).await.unwrap();
}

#[tokio::test]
async fn a_put_that_is_damaged_on_its_way_is_refused_and_sent_again() {
    let (mut config, (_folder, mut ports)) = cluster(1, false).await;
    let port = std::mem::replace(&mut config.nodes[1].port, ports.take().unwrap());
    let front = TcpListener::bind(("127.0.0.1", config.nodes[1].port)).await.unwrap();
    config.store.endpoints = vec![config.url(&config.nodes[1])];
    let sent = Arc::new(AtomicUsize::new(0));
    let marks = sent.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = front.accept().await {
            let (mut from_client, mut to_client) = client.into_split();
            let store = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
            let ((mut from_store, mut to_store), marks) = (store.into_split(), marks.clone());
            tokio::spawn(async move { copy(&mut from_store, &mut to_client).await });
            tokio::spawn(async move {
                let mut bytes = [0; 4096];
                while let Ok(length @ 1..) = from_client.read(&mut bytes).await {
                    for mark in bytes[..length].iter_mut().filter(|byte| **byte == 0xff) {
                        *mark ^= u8::from(marks.fetch_add(1, Relaxed) == 0);
                    }
                    to_store.write_all(&bytes[..length]).await.unwrap();
                }
            });
        }
    });
    let (store, key) = (client(config).await.unwrap(), Path::from("a"));
    store.put(&key, vec![1, 0xff, 3].into()).await.unwrap();
    assert_eq!(store.get(&key).await.unwrap().bytes().await.unwrap(), vec![1, 0xff, 3]);
    assert_eq!(sent.load(Relaxed), 2);
}

#[tokio::test]
async fn the_wrong_secret_is_refused() {
    let (mut config, _keep) = cluster(1, false).await;
    config.keys = config.keys.join("other");
    make_keys(&config.keys).unwrap();
    let error = client(config).await.unwrap_err().to_string();
    assert!(error.contains("Check its bucket and keys"), "{error}");
}

#[tokio::test]
async fn a_store_without_conditional_puts_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let store = object_store::local::LocalFileSystem::new_with_prefix(folder.path()).unwrap();
    assert!(matches!(probe(&store).await, Err(ProbeError::Failed(Error::NotImplemented { .. }))));

    tidewater_model::planted::plant(Some("store-ignores-conditions"));
    let (config, _keep) = cluster(1, false).await;
    let error = client(config).await.unwrap_err().to_string();
    assert!(error.contains("no single winner"), "{error}");
}
