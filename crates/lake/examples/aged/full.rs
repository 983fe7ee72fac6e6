//! Stores the full-size lake in the embedded store, and starts another process to be measured on it.

use crate::common::{GROUP, opening};
use crate::probes::{self, Contents, PROBE};
use crate::shape::{BEGAN, LaneModel, Shape};
use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tidewater_lake::imagined::{ImaginedLane, archive_of, real_file};
use tidewater_lake::manifest::*;
use tidewater_lake::{Horizon, Options};
use tidewater_model::config::{ClusterConfig, LAKE_REGION, LikeS3, Role};
use tidewater_model::shipping::Receipt;
use tidewater_model::{DbId, GroupId, NodeId, Result, ShardId, SnapshotId};
use tidewater_net::{Net, Service, loopback};
use tokio::runtime::Runtime;

pub const LAKE_NODE: NodeId = NodeId(1);
const STORE_NODE: NodeId = NodeId(2);
const GROUPS: u32 = 1000;
const THREADS: usize = 8;

#[derive(clap::Args)]
pub struct Full {
    #[command(flatten)]
    shape: Shape,
    /// The percentage of requests that straggle. As many fail
    #[arg(long, default_value_t = 0.5)]
    stragglers: f64,
    /// Be the node that is measured, in the cluster that this file describes
    #[arg(long, hide = true)]
    node_of: Option<PathBuf>,
}

fn runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(THREADS)
        .enable_all()
        .build()
        .unwrap()
}

async fn serve_store(config: &ClusterConfig) {
    tidewater_store::serve(&Net::start(config.clone(), STORE_NODE, None).await.unwrap()).unwrap();
}

impl Full {
    pub fn run(self) {
        if let Some(file) = self.node_of {
            let config = toml::from_str(&std::fs::read_to_string(file).unwrap()).unwrap();
            return runtime().block_on(crate::measure::measure(config, self.shape));
        }
        let folder = tempfile::tempdir().unwrap();
        let nodes = [("lake", Role::Lake), ("store", Role::Store)];
        let nodes = nodes.map(|(name, role)| (name.into(), role, LAKE_REGION));
        let (mut config, _ports) = loopback::cluster(folder.path(), nodes).unwrap();
        tidewater_store::make_keys(&config.keys).unwrap();
        runtime().block_on(build(&config, self.shape));

        let percent = self.stragglers;
        config.store.like_s3 =
            Some(LikeS3 { straggler_percent: percent, failure_percent: percent });
        let (serving, file) = (runtime(), folder.path().join("cluster.toml"));
        serving.block_on(serve_store(&config));
        std::fs::write(&file, toml::to_string(&config).unwrap()).unwrap();
        let mut node = std::process::Command::new(std::env::current_exe().unwrap());
        assert!(
            node.args(std::env::args().skip(1))
                .arg("--node-of")
                .arg(file)
                .status()
                .unwrap()
                .success()
        );
    }
}

/// Has a real node found the lake and take the app.
async fn found(config: &ClusterConfig, store: &Arc<dyn ObjectStore>, shape: Shape) -> Head {
    let net = Net::start(config.clone(), LAKE_NODE, None).await.unwrap();
    let options = Options { clock: Arc::new(|| BEGAN), automatic: false, ..shape.options() };
    let lake = tidewater_lake::start_with(net.clone(), store.clone(), options);
    let shipment = opening(BEGAN, shape.tables);
    let ship = net.call::<_, Result<Receipt>>(
        LAKE_NODE,
        Service::Ship,
        &shipment,
        Duration::from_secs(60),
    );
    ship.await.unwrap().unwrap();
    lake.stop();
    Head::decode(&store.get(&HEAD_PATH.into()).await.unwrap().bytes().await.unwrap()).unwrap()
}

async fn put_all(store: &Arc<dyn ObjectStore>, objects: impl IntoIterator<Item = (Path, Bytes)>) {
    let put =
        async |(path, bytes): (Path, Bytes)| drop(store.put(&path, bytes.into()).await.unwrap());
    stream::iter(objects).for_each_concurrent(64, put).await;
}

async fn build(config: &ClusterConfig, shape: Shape) {
    serve_store(config).await;
    let store = tidewater_store::open(config).unwrap();
    let mut head = found(config, &store, shape).await;
    let template = Arc::new((shape.simulate(), Contents::new(shape)));
    let shards = stream::iter(ShardId::all(shape.shards)).map(|shard| {
        let template = template.clone();
        tokio::task::spawn_blocking(move || {
            let builder = ShardBuilder { shape, shard, contents: &template.1, objects: Vec::new() };
            builder.build(&template.0)
        })
    });
    let (mut shards, newest) = (shards.buffered(THREADS), shape.newest());
    for shard in &mut head.shards {
        let (id, totals, objects) = shards.next().await.unwrap().unwrap();
        (shard.manifest, shard.totals, shard.taken_to) = (Some(id), totals, newest);
        put_all(&store, objects).await;
    }

    let stamp = |id| shape.time_of(SnapshotId(id));
    let stamp = |id| Stamp { time: stamp(id), complete_to: stamp(id) };
    let stamps = |page: u64| {
        Vec::from_iter(
            (page * STAMPS_IN_PAGE + 1..=newest.0).take(STAMPS_IN_PAGE as usize).map(stamp),
        )
    };
    let last_page = (newest.0 - 1) / STAMPS_IN_PAGE;
    put_all(&store, (0..last_page).map(|page| (stamp_page_path(page), stamps(page).encode())))
        .await;
    let (now, oldest) = (shape.time_of(newest), shape.oldest_at(newest));
    (head.snapshot, head.stamps, head.scrub.to) = (newest, stamps(last_page), now);
    head.horizon = Horizon { snapshot: oldest, time: shape.time_of(oldest) };
    let live = Group::Live { registered: BEGAN, complete_to: now };
    head.groups.extend((GROUP.0..).take(GROUPS as usize).map(|id| (GroupId(id), live)));
    put_all(&store, [(HEAD_PATH.into(), head.encode())]).await;
}

struct ShardBuilder<'a> {
    shape: Shape,
    shard: ShardId,
    contents: &'a Contents,
    objects: Vec<(Path, Bytes)>,
}

impl ShardBuilder<'_> {
    fn build(
        mut self,
        lanes: &[(Lane, ImaginedLane<LaneModel>)],
    ) -> (ObjectId, Totals, Vec<(Path, Bytes)>) {
        let (mut manifest, mut archives) = (ShardManifest::default(), Vec::new());
        let now = self.shape.time_of(self.shape.newest());
        for (lane, imagined) in lanes {
            let mut files = self.lane(*lane, imagined);
            if let Some(archive) = archive_of(&mut files, &self.shape.options(), now) {
                files.archive = Some(Archive::of(self.store(&archive), &archive));
                archives.push(archive.encode().len());
            }
            manifest.lanes.insert(*lane, files);
        }
        if self.shard.holds(PROBE) {
            println!(
                "A shard's manifest, which each shredding puts: {} B. Its archives: {} B, the largest {}",
                manifest.encode().len(),
                archives.iter().sum::<usize>(),
                archives.iter().max().unwrap_or(&0),
            );
        }
        (self.store(&manifest), manifest.totals(), self.objects)
    }

    fn store(&mut self, manifest: &impl Stored) -> ObjectId {
        let id = ObjectId::new(self.shape.time_of(self.shape.newest()), rand::random());
        self.objects.push((id.path(Some(self.shard), Kind::Manifest), manifest.encode()));
        id
    }

    fn lane(&mut self, lane: Lane, imagined: &ImaginedLane<LaneModel>) -> LaneFiles {
        let mut files = imagined.files.clone();
        let ends = Vec::from_iter(files.bases.iter().map(|base| base.span.last));
        let era = |snapshot| ends.partition_point(|end| *end <= snapshot);
        let marked = Vec::from_iter(self.contents.marks.iter().copied().map(era));
        let bases = files.bases.iter_mut().map(|base| (era(base.span.last), true, base));
        for (era, is_base, run) in bases.chain(
            files.runs.iter_mut().map(|it| (era(SnapshotId(it.span.first.0 - 1)), false, it)),
        ) {
            let is_packed = !run.is_plain;
            run.files.iter_mut().for_each(|file| file.id.nonce = rand::random());
            let is_whole = lane == Lane::Log && era == ends.len();
            let is_probed = match lane {
                Lane::Table(_, table) => probes::tables(self.shape).contains(&table),
                _ => marked.contains(&era),
            };
            if is_whole || (is_probed && self.shard.holds(PROBE)) {
                let rows = self.contents.rows((self.shard, lane), run, is_base, is_whole);
                let id = ObjectId::new(run.files[0].id.born, rand::random());
                let (file, bytes) = real_file(id, &rows, is_packed, &self.shape.options());
                self.objects.push((id.path(Some(self.shard), Kind::Parquet), bytes));
                run.files.retain(|name| !is_whole && name.last_db > file.last_db);
                run.files
                    .iter_mut()
                    .take(1)
                    .for_each(|name| name.first_db = DbId(file.last_db.0 + 1));
                run.files.insert(0, file);
            }
        }
        files
    }
}
