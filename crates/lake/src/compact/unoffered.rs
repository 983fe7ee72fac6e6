//! A job that fails deletes the files that it has stored.
//!
//! The sweep would take them only once a commit has moved the fence, and a full store takes no commit.
//! No `head` can name a file that was never offered, even if its put has an unknown outcome.

use crate::Lake;
use crate::manifest::{Kind, ObjectId};
use crate::objects::Outcome;
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared, join_all};
use object_store::path::Path;
use std::cell::RefCell;
use tidewater_model::ShardId;

tokio::task_local! {
    /// The puts that the running job has begun.
    static BEGUN: RefCell<Vec<(Path, Shared<BoxFuture<'static, Outcome<()>>>)>>;
}

impl Lake {
    /// `job` must offer nothing.
    pub(super) async fn leaving_nothing_on_failure<T>(
        self,
        job: impl Future<Output = Outcome<T>>,
    ) -> Outcome<T> {
        let job = async { (job.await, BEGUN.with(RefCell::take)) };
        let (outcome, begun) = BEGUN.scope(RefCell::default(), job).await;
        if outcome.is_err() {
            let (paths, puts): (_, Vec<_>) = begun.into_iter().unzip();
            // One that the job has given up could otherwise land after its delete.
            join_all(puts).await;
            self.objects.delete(paths).await?;
        }
        outcome
    }

    /// For a job that runs in [`Self::leaving_nothing_on_failure`].
    pub(super) async fn put_file(&self, shard: ShardId, id: ObjectId, bytes: Bytes) -> Outcome<()> {
        self.put_for_job(id.path(Some(shard), Kind::Parquet), bytes).await
    }

    pub(super) async fn put_for_job(&self, path: Path, bytes: Bytes) -> Outcome<()> {
        let (objects, key) = (self.objects.clone(), path.clone());
        let put = async move { objects.put(&key, bytes).await }.boxed().shared();
        BEGUN.with(|begun| begun.borrow_mut().push((path, put.clone())));
        put.await
    }
}
