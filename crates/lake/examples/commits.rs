//! Two ways for many writers to commit: racing for `head`, and handing offers to one committer.
//!
//! Each writer has a shard, stores a file, commits it and rests, as an ingester does. Both designs
//! fold with the lake's own code. Time is simulated, with S3-like latencies, so only CPU time
//! depends on the machine.
//!
//! `cargo run --release -p tidewater-lake --example commits`

mod common;

use common::support::store::{Fate, TestStore, Verb};
use common::{cpu, spread};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use std::sync::Arc;
use std::time::Duration;
use tidewater_lake::manifest::{HEAD_PATH, Head, Kind, ObjectId, ShardHead, Stored};
use tidewater_lake::protocol::{Batch, Draft, Offer, Rewrite, State, Written};
use tidewater_model::{ShardId, Timestamp};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

const TIME: Duration = Duration::from_secs(60);
const REST: Duration = Duration::from_millis(500);
const GATHER: Duration = Duration::from_millis(150);
/// A writer's fresh files are compacted away after this many, so that `head` has its usual size.
const FRESH_FILES: usize = 24;

type Offers = mpsc::UnboundedSender<(Offer, oneshot::Sender<Arc<Head>>)>;

/// Gets take 15 to 45 ms and puts 30 to 90, and one request in a hundred five times that.
fn like_s3(verb: Verb, _: &object_store::path::Path) -> Fate {
    let millis = rand::random_range(15..45) * if verb == Verb::Put { 2 } else { 1 };
    Fate::Slow(Duration::from_millis(if rand::random_bool(0.01) { 5 * millis } else { millis }))
}

async fn read_head(store: &TestStore) -> (State, Option<String>) {
    let object = store.get(&HEAD_PATH.into()).await.unwrap();
    let tag = object.meta.e_tag.clone();
    let head = Arc::new(Head::decode(&object.bytes().await.unwrap()).unwrap());
    (State { head, ..State::default() }, tag)
}

/// `None` if another commit came first.
async fn commit(
    store: &TestStore,
    on: (State, Option<String>),
    offers: &[Offer],
) -> Option<(State, Option<String>)> {
    let mut draft = Draft::after(&on.0, Timestamp(0));
    offers.iter().for_each(|offer| draft.add(offer));
    let (state, objects) = draft.finish(&mut rand::rng());
    for (path, bytes) in objects {
        store.put(&path, bytes.into()).await.unwrap();
    }
    let mode = PutMode::Update(UpdateVersion { e_tag: on.1, version: None });
    let put = store.put_opts(&HEAD_PATH.into(), state.head.encode().into(), mode.into()).await;
    Some((state, put.ok()?.e_tag))
}

/// Backs off at random, up to 5 s, which is what lets any racer through at all.
async fn race(store: &TestStore, offer: Offer) -> Arc<Head> {
    let (offers, mut most) = ([offer], Duration::from_millis(100));
    loop {
        if let Some((state, _)) = commit(store, read_head(store).await, &offers).await {
            return state.head;
        }
        sleep(most.mul_f64(rand::random())).await;
        most = (2 * most).min(Duration::from_secs(5));
    }
}

fn start_committer(store: Arc<TestStore>) -> Offers {
    let (sender, mut offers): (Offers, _) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut base = read_head(&store).await;
        while let Some(first) = offers.recv().await {
            sleep(GATHER).await;
            let all = [first].into_iter().chain(std::iter::from_fn(|| offers.try_recv().ok()));
            let (folded, callers): (Vec<_>, Vec<_>) = all.unzip();
            base = commit(&store, base, &folded).await.expect("the only committer");
            callers.into_iter().for_each(|caller| drop(caller.send(base.0.head.clone())));
        }
    });
    sender
}

/// How long each of a writer's files waited, from its put until its commit or the end of the run.
async fn write(
    store: Arc<TestStore>,
    shard: ShardId,
    committer: Option<Offers>,
) -> (usize, Vec<Duration>) {
    let (end, mut waits, mut state) = (Instant::now() + TIME, Vec::new(), ShardHead::default());
    loop {
        sleep(REST.mul_f64(rand::random_range(0.9..1.1))).await;
        let (began, id) = (Instant::now(), ObjectId::new(Timestamp(1 << 50), rand::random()));
        let mut written = Written::default();
        written.fresh.file.id = id;
        let rewrite = state.fresh.get(FRESH_FILES - 1).map(|last| Rewrite {
            shard,
            built_on: state.manifest,
            manifest: id,
            born: id.born,
            taken_to: last.span.last,
            totals: state.totals,
        });
        let offer = Offer {
            batches: vec![Batch { shard, built_on: state.mark, written, parts: Vec::new() }],
            rewrite,
            ..Offer::default()
        };
        let committed = tokio::time::timeout_at(end, async {
            store.put(&id.path(Some(shard), Kind::Parquet), "".into()).await.unwrap();
            let Some(committer) = &committer else { return race(&store, offer).await };
            let (caller, answer) = oneshot::channel();
            committer.send((offer, caller)).unwrap();
            answer.await.unwrap()
        });
        let committed = committed.await;
        waits.push(began.elapsed());
        let Ok(head) = committed else { return (waits.len() - 1, waits) };
        state = head.shards[shard.number as usize].clone();
        assert_eq!(state.mark, Some(id));
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    for (writers, grouped) in [10, 100, 500].into_iter().flat_map(|n| [(n, false), (n, true)]) {
        let store = TestStore::over(Arc::default());
        let head = Head { shards: vec![ShardHead::default(); writers as usize], ..Head::default() };
        store.put(&HEAD_PATH.into(), head.encode().into()).await.unwrap();
        store.set(like_s3);
        let (committer, before) = (grouped.then(|| start_committer(store.clone())), cpu());
        let all = (0..writers).map(|number| {
            tokio::spawn(write(store.clone(), ShardId { number, of: writers }, committer.clone()))
        });
        let results = futures::future::try_join_all(all).await.unwrap();

        let files: usize = results.iter().map(|result| result.0).sum();
        let starved = results.iter().filter(|result| result.0 == 0).count();
        let counts = store.take_counts();
        println!(
            "{writers:3} writers, {}: {:.1} files/s, {starved} writers starved, wait {}; \
             {:.1} requests and {:.2?} of CPU a file; head {} B",
            if grouped { "committer" } else { "racing   " },
            files as f64 / TIME.as_secs_f64(),
            spread(results.into_iter().flat_map(|result| result.1).collect()),
            (counts.gets + counts.puts) as f64 / files as f64,
            (cpu() - before) / files as u32,
            store.peek().await.unwrap().encode().len(),
        );
    }
}
