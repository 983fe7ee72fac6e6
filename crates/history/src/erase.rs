//! `POST /v1/databases/DB/erase` with `{"yes"?, "id"?}`, which needs an admin's token, and the work that follows.
//!
//! Without `yes` it only says what would go, and which forks would stay. With it, every node is told first.
//! From then on the erasure completes by itself, for as long as any node or the bucket remembers it.

use crate::History;
use crate::cleared::Marks;
use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::{Duration, Instant};
use tidewater_control::{Body, EdgePurge, Place, Segments};
use tidewater_lake::Register;
use tidewater_lake::manifest::ErasureBatch;
use tidewater_model::{Code, DbId, Result, SnapshotId};

const WRITTEN_TOGETHER: usize = 1000;
/// Each call to an edge names the last so many finished erasures, in case that edge was put back.
const MOST_REPEATED: usize = 10_000;
/// The committer's node looks at the erasures this many times in `lake.erase_seconds`, within these bounds.
const LOOKS: u32 = 1000;
const LOOK_TIME: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(20));

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Options {
    #[serde(default)]
    yes: bool,
    /// Picks one of the databases that have had the name.
    id: Option<DbId>,
}

pub(crate) async fn post(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Body(Options { yes, id }): Body<Options>,
) -> Result<Json<Value>> {
    let (control, lake) = (&history.0.control, &history.0.lake);
    let plan = control.plan_erasure(&name, id).await?;
    let (db, mut reply) = (plan.database.id, json!(plan));
    (reply["preview"], reply["erased"]) = (json!(!yes), json!(yes || lake.is_erased(db).await?));
    if !yes {
        control.note_preview(db).await?;
        return Ok(Json(reply));
    } else if id.is_none() && !lake.is_erased(db).await? {
        control.check_is_meant(&plan.database).await?;
    }
    let told = control.spread_erasure(db).await;
    let failed_forks = erase_failed_forks(&history, db).await;
    let (deleted, committed) = futures::join!(control.delete_erased(db), lake.commit_erasures());
    let described = async {
        told.and(deleted).and(committed).and(failed_forks)?;
        // A fork that was under way has by now either been noted, or will find its source erased.
        futures::try_join!(control.plan_erasure(&name, Some(db)), control.erasures_of(&name))
    };
    let (plan, erasures) = described.await.map_err(|error| {
        Code::OutcomeUnknown
            .error(format!(
"{name} is being erased, but {error}. Then erase it again with --id {db}, as its name may \
             be given out meanwhile"))
    })?;
    (reply["deleted"], reply["forks"]) = (json!(true), json!(plan.forks));
    let own = erasures.iter().filter(|it| it["id"] == db.0).filter_map(Value::as_object);
    own.flatten().for_each(|(key, value)| reply[key] = value.clone());
    Ok(Json(reply))
}

async fn erase_failed_forks(history: &History, source: DbId) -> Result<()> {
    for copy in history.0.control.failed_forks(source).await? {
        erase_failed_fork(history, copy).await?;
    }
    Ok(())
}

async fn erase_failed_fork(history: &History, copy: DbId) -> Result<()> {
    let (control, lake) = (&history.0.control, &history.0.lake);
    // A catalog that was put back may have missed that it became whole.
    if lake.database(copy, None).await?.is_none_or(|it| it.first_lsn.is_none()) {
        // Nothing reads it, so a node that this misses may hear of it later.
        _ = control.spread_erasure(copy).await;
        control.list_erasures(&[(copy, lake.now())]).await?;
        lake.commit_erasures().await?;
    }
    Ok(())
}

impl History {
    /// Reads ask whether their database is erased, so this only frees the memory and the disk.
    pub(crate) async fn keep_dropping_erased_copies(self) {
        let net = self.0.control.router().net().clone();
        let mut erasures = net.erasures_changed();
        while erasures.changed().await.is_ok() {
            let erased = net.erased().clone();
            let dropped = self.on_thread(move |shared| {
                shared.copies.drop_those_of(&erased);
                shared.unread.clear();
                Ok(())
            });
            _ = dropped.await;
        }
    }

    pub(crate) async fn keep_erasing(self) {
        let control = &self.0.control;
        let (net, mut edges, mut marks) = (control.router().net(), None, Marks::default());
        loop {
            let began = Instant::now();
            let tended = self.tend_erasures(&mut marks, &mut edges).await;
            control.note_look_at_erasures(began, matches!(tended, Ok(true)));
            if let Err(error) = &tended
                && net.erased().count() > 0
            {
                tracing::warn!(%error, "erasures will be tended again");
                tokio::time::sleep(8 * LOOK_TIME.0).await;
            }
            let pause = tended.map(|_| net.config().lake.erase_time() / LOOKS);
            let pause = pause.unwrap_or(4 * LOOK_TIME.0);
            tokio::time::sleep(LOOK_TIME.0).await;
            let rest = pause.clamp(LOOK_TIME.0, LOOK_TIME.1) - LOOK_TIME.0;
            _ = tokio::time::timeout(rest, control.look_at_erasures_is_wanted()).await;
        }
    }

    /// Says whether this is the node that sees to them, and has any.
    async fn tend_erasures(
        &self,
        marks: &mut Marks,
        edges: &mut Option<EdgePurge>,
    ) -> Result<bool> {
        let (control, lake) = (&self.0.control, &self.0.lake);
        let net = control.router().net();
        let head = lake.head().await;
        if !head.as_ref().is_ok_and(|it| it.committer == net.me()) {
            *marks = Marks::default();
        }
        // A store that was put back has the bytes again, long before it is reseeded.
        if head.is_err() && net.erased().count() > 0 && lake.is_behind().await? {
            let (stored, head) = lake.as_stored().await?;
            let register = stored.erasures(&head).await?;
            self.note_what_left_the_lake(head.erasures.cleared_to, &register, false).await?;
        }
        let head = head?;
        if head.shards.is_empty() {
            return Err(Code::Unavailable.error("the lake has yet to be founded"));
        } else if head.committer != net.me() {
            return Ok(false);
        }
        let cleared_to = marks.clear(lake, &head).await;
        if head.erasures.recent.is_empty() {
            return cleared_to.map(|_| false);
        }
        let register = lake.erasures(&head).await?;
        self.remind_of_erasures(&register).await?;
        if let Ok(cleared_to) = cleared_to {
            self.note_what_left_the_lake(cleared_to, &register, true).await?;
        }
        self.purge_edges(head.erasures.batch, &register, edges).await.and(cleared_to.map(|_| true))
    }

    async fn purge_edges(
        &self,
        batch: ErasureBatch,
        register: &Register,
        edges: &mut Option<EdgePurge>,
    ) -> Result<()> {
        let control = &self.0.control;
        if batch.to.0 == 0 {
            return Ok(());
        }
        edges.take_if(|purge| purge.batch != batch.to);
        let purge = edges.get_or_insert_with(|| control.begin_edge_purge(batch.to, batch.began));
        let mut databases = control.yet_to_leave(Place::Edges).await?;
        databases.retain(|db| register.had_ended_by(*db, batch.to));
        let ended =
            register.between(SnapshotId(0), batch.to).iter().rev().filter(|it| it.has_ended);
        let left = ended.filter(|it| databases.binary_search(&it.db).is_err());
        let left = Vec::from_iter(left.map(|it| (it.db, it.snapshot)).take(MOST_REPEATED));
        control.purge_edges(purge, databases, &left).await
    }

    /// A call may have broken off, or the nodes or the catalog may have been put back.
    async fn remind_of_erasures(&self, register: &Register) -> Result<()> {
        let control = &self.0.control;
        let heard = control.router().net().erased();
        if heard.count() < register.all().len() {
            for db in
                Vec::from_iter(register.all().map(|it| it.db).filter(|db| !heard.contains(*db)))
            {
                // Those that it misses hear of it from the others.
                _ = control.spread_erasure(db).await;
            }
        }
        if control.count_erasures().await? < register.all().len() {
            for page in
                Vec::from_iter(register.all().map(|it| (it.db, it.time))).chunks(WRITTEN_TOGETHER)
            {
                control.list_erasures(page).await?;
            }
        }
        for page in Vec::from_iter(register.unended().iter().copied()).chunks(WRITTEN_TOGETHER) {
            control.delete_again(page).await?;
        }
        Ok(())
    }

    /// Erases the forks that have failed since their sources were erased. Gives the sources that must wait for one.
    async fn settle_forks(&self) -> Result<Vec<DbId>> {
        let mut unsettled = Vec::new();
        for (source, copy, has_failed) in self.0.control.unfinished_forks_of_erased().await? {
            if !has_failed {
                unsettled.push(source);
            } else if let Err(error) = erase_failed_fork(self, copy).await {
                tracing::warn!(%copy, %error, "a failed fork has yet to be erased");
                unsettled.push(source);
            }
        }
        Ok(unsettled)
    }

    /// A store that is not `in_step` can only show that bytes have come back.
    async fn note_what_left_the_lake(
        &self,
        cleared_to: SnapshotId,
        register: &Register,
        in_step: bool,
    ) -> Result<()> {
        let control = &self.0.control;
        let mut waiting = control.yet_to_leave(Place::Lake).await?;
        let mut returned = control.router().net().erased().after(0);
        let has_left = |db: &DbId| register.had_ended_by(*db, cleared_to);
        returned.retain(|db| !has_left(db) && waiting.binary_search(db).is_err());
        waiting.retain(|db| in_step && has_left(db));
        control.note_left(Place::Lake, &returned, false).await?;
        control.note_left(Place::Edges, &returned, false).await?;
        if in_step {
            let unsettled = self.settle_forks().await?;
            waiting.retain(|db| !unsettled.contains(db));
        }
        control.note_left(Place::Lake, &waiting, true).await
    }
}
