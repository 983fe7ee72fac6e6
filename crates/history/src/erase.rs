//! `POST /v1/databases/DB/erase` with `{"yes"?, "id"?}`, which needs an admin's token, and the work that follows.
//!
//! Without `yes` it only says what would go, and which forks would stay. With it, every node is told first.
//! From then on the erasure completes by itself, for as long as any node or the bucket remembers it.

use crate::History;
use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Duration;
use tidewater_control::{Asked, Body, EdgePurge, Place, Segments};
use tidewater_lake::manifest::{ErasureBatch, Head};
use tidewater_lake::{CATALOG_SQL, Register};
use tidewater_model::updates::Since;
use tidewater_model::{Code, DbId, Result, SnapshotId, Timestamp};

const WRITTEN_TOGETHER: usize = 1000;
/// The committer's node looks at the erasures this many times in `lake.erase_seconds`, within these bounds.
const LOOKS: u32 = 1000;
const LOOK_TIME: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(20));

const WAITS_FOR_MENDING: &str =
    "a damaged file of the lake may have its rows: mend the file that `tidewater status` names";
const WAITS_FOR_PURGE: &str = "the catalog's past has SQL from restores under Tidewater 0.4.0 or earlier, which is being purged";
const WAITS_FOR_FINALIZING: &str = "the catalog's past has SQL from restores under Tidewater 0.4.0 or \
    earlier, which can be purged only after `tidewater cluster finalize`";

/// What the committer's node remembers between its looks at the erasures.
#[derive(Default)]
struct Tending {
    edges: Option<EdgePurge>,
    /// Whether the catalog's past has restores' SQL, and when the lake had last been recovered then.
    has_restores_sql: Option<(bool, Timestamp)>,
}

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
        let (net, mut tending) = (control.router().net(), Tending::default());
        loop {
            let (began, asked) = control.begin_look_at_erasures();
            let tended = self.tend_erasures(&mut tending, asked).await;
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
    async fn tend_erasures(&self, tending: &mut Tending, asked: Asked) -> Result<bool> {
        let (control, lake) = (&self.0.control, &self.0.lake);
        let net = control.router().net();
        let head = lake.head().await;
        // A store that was put back has the bytes again, long before it is reseeded.
        if head.is_err() && net.erased().count() > 0 && lake.is_behind().await? {
            let (stored, head) = lake.as_stored().await?;
            let register = stored.erasures(&head).await?;
            self.note_what_returned(&head, &register, &[]).await?;
        }
        let head = head?;
        if head.shards.is_empty() {
            return Err(Code::Unavailable.error("the lake has yet to be founded"));
        } else if head.committer != net.me() {
            return Ok(false);
        }
        if head.erasures.recent.is_empty() {
            return Ok(false);
        }
        let register = lake.erasures(&head).await?;
        self.remind_of_erasures(&register).await?;
        let noted = self.note_what_left_the_lake(&head, &register, tending, asked).await;
        self.purge_edges(head.erasures.batch, &register, &mut tending.edges).await?;
        noted.map(|()| true)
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
        let left = Vec::from_iter(left.map(|it| (it.db, it.snapshot)));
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

    /// The erased databases whose values a restore's SQL in the catalog's past may quote. If there are
    /// any, this begins the purge of that SQL.
    async fn quoted_in_catalog(
        &self,
        head: &Head,
        register: &Register,
        tending: &mut Tending,
    ) -> Result<Vec<DbId>> {
        let (control, lake) = (&self.0.control, &self.0.lake);
        let known =
            tending.has_restores_sql.filter(|it| it.1 == head.recovered_at()).map(|it| it.0);
        let has_begun = register.of(CATALOG_SQL).is_some();
        if register.is_cleared(CATALOG_SQL, &head.erasures) || !has_begun && known == Some(false) {
            return Ok(Vec::new());
        }
        let restored = control.erased_after_restores().await?;
        if restored.is_empty() || has_begun {
            return Ok(restored);
        }
        let has_sql = known.is_some() || lake.has_restores_sql().await?;
        tending.has_restores_sql = Some((has_sql, head.recovered_at()));
        // An earlier version would end the batch without purging anything.
        if has_sql && can_purge_catalog(head) {
            control.router().net().learn_of_erasure(CATALOG_SQL);
            lake.commit_erasures().await?;
        }
        Ok(if has_sql { restored } else { Vec::new() })
    }

    /// Makes the erasures incomplete again that `head` has not cleared, and gives all that have yet to
    /// leave the lake. The `quoted` ones are among those.
    async fn note_what_returned(
        &self,
        head: &Head,
        register: &Register,
        quoted: &[DbId],
    ) -> Result<Vec<DbId>> {
        let control = &self.0.control;
        let mut waiting = control.yet_to_leave(Place::Lake).await?;
        let mut returned = control.router().net().erased().after(0);
        returned.retain(|db| waiting.binary_search(db).is_err());
        let is_uncleared = |db: &mut DbId| !register.is_cleared(*db, &head.erasures);
        let put_back = Vec::from_iter(returned.extract_if(.., is_uncleared));
        control.note_left(Place::Edges, &put_back, false).await?;
        returned.retain(|db| quoted.binary_search(db).is_ok());
        returned.extend(put_back);
        control.note_left(Place::Lake, &returned, false).await?;
        waiting.extend(returned);
        Ok(waiting)
    }

    async fn note_what_left_the_lake(
        &self,
        head: &Head,
        register: &Register,
        tending: &mut Tending,
        asked: Asked,
    ) -> Result<()> {
        let (control, lake) = (&self.0.control, &self.0.lake);
        let quoted = self.quoted_in_catalog(head, register, tending).await?;
        let mut waiting = self.note_what_returned(head, register, &quoted).await?;
        let why = if can_purge_catalog(head) { WAITS_FOR_PURGE } else { WAITS_FOR_FINALIZING };
        let held = head.erasures.held();
        let only_quoted = Vec::from_iter(quoted.iter().copied().filter(|db| !held.contains(db)));
        control.note_lake_waits_for(&only_quoted, why).await?;
        control.note_lake_waits_for(held, WAITS_FOR_MENDING).await?;

        let mut searched = asked.databases.clone();
        searched.extend(register.of(CATALOG_SQL).map(|_| DbId::CATALOG));
        if (asked.is_for_all || !asked.databases.is_empty())
            && lake.delete_returned((!asked.is_for_all).then_some(&searched)).await?
        {
            // Their bytes may have left only now.
            waiting.extend(asked.databases);
        }
        let unsettled = self.settle_forks().await?;
        waiting.retain(|db| {
            register.is_cleared(*db, &head.erasures)
                && !unsettled.contains(db)
                && !quoted.contains(db)
        });
        control.note_left_the_lake(&waiting, head.snapshot).await
    }
}

fn can_purge_catalog(head: &Head) -> bool {
    Since::<4, _>::new(head.version, ()).is_some()
}
