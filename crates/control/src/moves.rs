//! Asks groups to move databases, and keeps the catalog's hints in step.
//!
//! The groups' logs make a move safe. What is added here is that a hint is never left pointing at a
//! group that is about to go: a move is written down before it starts, and struck out together with
//! the update of its hint. Only an open group can be written down as a target. Only the source's own
//! answer strikes a move out, so a target stays for as long as a sealed source may need its word.

use crate::Control;
use crate::databases::Described;
use crate::driver::ABANDONED_AFTER;
use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::time::Duration;
use tidewater_catalog::{Row, Sql, Timeouts, json};
use tidewater_model::home::{DatabaseInfo, GroupCall, GroupReply, GroupRoute, Refusal, Verdict};
use tidewater_model::{AppId, Code, DbId, Epoch, Error, GroupId, Result};

/// How many other moves of the same database one call waits out, and for how long each.
const RIVALS: (usize, Duration) = (20, Duration::from_millis(500));
const PAGE: usize = 250;

/// A database to move, as it was last seen.
#[derive(Clone, Copy, Debug)]
pub struct Mover {
    pub db: DbId,
    pub epoch: Epoch,
    pub bytes: u64,
}

impl From<&DatabaseInfo> for Mover {
    fn from(info: &DatabaseInfo) -> Self {
        Self { db: info.db, epoch: info.position.epoch, bytes: info.size_bytes }
    }
}

/// Where a database was found, and how large it is.
pub type Hint = (DbId, GroupId, Epoch, u64);

/// What came of asking a source to move some databases.
struct Ended {
    failures: Vec<(DbId, Error)>,
    /// Those whose move was struck out with nobody else seeing to it, so that a refusal is final.
    unshared: HashSet<DbId>,
}

impl Control {
    pub(crate) async fn move_database(
        &self,
        name: &str,
        only_app: Option<AppId>,
        region: &str,
    ) -> Result<Described> {
        let mut refusal = None;
        for _ in 0..RIVALS.0 {
            let (entry, layout) = futures::try_join!(self.entry_in(name, only_app), self.layout())?;
            layout.region(region)?;
            let (home, info, leader) = self.ask_home(&entry).await?;
            let source = self.route(home.group()).await?;
            if source.region == region {
                let described = self.described(&entry, &info, region, leader);
                return Ok(Described { group: source.group, ..described });
            }
            layout.jurisdictions.check_allow(&source.region, region)?;
            layout.check_open(region)?;
            let target = self.targets(&layout, &[region.into()]).await.take(1, info.size_bytes)?;
            match self.move_batch(&source, &target, &[(&info).into()]).await?.pop() {
                None => {
                    let moved = self.describe_in(name, only_app).await;
                    return moved.map_err(|error| Code::OutcomeUnknown.error(error.message));
                }
                Some(error) if matches!(error.code, Code::Conflict | Code::NotHome) => {
                    refusal = Some(error);
                    tokio::time::sleep(RIVALS.1).await;
                }
                Some(error) => return Err(error),
            }
        }
        Err(Code::Conflict.error(refusal.expect("it was refused").message))
    }

    /// Moves databases from one group to another, and returns why any of them didn't go.
    pub(crate) async fn move_batch(
        &self,
        source: &GroupRoute,
        target: &GroupRoute,
        movers: &[Mover],
    ) -> Result<Vec<Error>> {
        // The caller's choice may be from before a jurisdiction was added.
        if source.region != target.region {
            self.jurisdictions().await?.check_allow(&source.region, &target.region)?;
        }
        let rows = json(&Vec::from_iter(movers.iter().map(|it| (it.db, it.epoch, it.bytes))));
        // A row of another source stays: that source may still be waiting for this target's word.
        let note = Sql::new(
            "INSERT INTO moves (db, epoch, bytes, source, target, since)
             SELECT value->>0, value->>1, value->>2, ?2, groups.id, ?4 FROM groups, json_each(?1)
             WHERE groups.id = ?3 AND groups.state = 'open'
             ON CONFLICT DO UPDATE SET epoch = max(epoch, excluded.epoch), since = ?4, shared = 1
             WHERE source = ?2 RETURNING db",
        );
        let note = note.bind(&rows).bind(source.group).bind(target.group).bind(self.now());
        let [noted] = self.catalog().write([note]).await?;
        let noted: HashSet<DbId> = noted.into_iter().map(|mut row| row.get()).collect();
        let (movers, barred): (Vec<Mover>, Vec<_>) =
            movers.iter().partition(|it| noted.contains(&it.db));
        let why = format!(
            "group {} has just closed, or an earlier move to it has not ended: try again",
            target.group
        );
        let mut errors = vec![Code::Conflict.error(why); barred.len()];
        if movers.is_empty() {
            return Ok(errors);
        }
        let ended = tokio::select! {
            ended = self.carry_out(source, target, &movers, true) => ended,
            never = self.keep_fresh(&rows, source.group, target.group) => match never {},
        };
        let Ended { failures, unshared } = ended.map_err(|error| {
            Code::OutcomeUnknown.error(format!("the move carries on when it can: {error}"))
        })?;
        errors.extend(failures.into_iter().map(|(db, error)| match error.code {
            Code::OutcomeUnknown | Code::NotFound => error,
            _ if unshared.contains(&db) => error,
            _ => Code::OutcomeUnknown.error(format!(
                "another node has seen to this move too, so see where the database is: {error}"
            )),
        }));
        Ok(errors)
    }

    /// Keeps the driver from taking these moves for abandoned.
    async fn keep_fresh(&self, rows: &str, source: GroupId, target: GroupId) -> Infallible {
        loop {
            tokio::time::sleep(ABANDONED_AFTER / 3).await;
            let sql = Sql::new(
                "UPDATE moves SET since = ? WHERE db IN (SELECT value->>0 FROM json_each(?))
                 AND source = ? AND target = ?",
            );
            let sql = sql.bind(self.now()).bind(rows).bind(source).bind(target);
            _ = self.catalog().write([sql]).await;
        }
    }

    /// Unless it `may_start`, it only awaits the moves that the source is still making.
    async fn carry_out(
        &self,
        source: &GroupRoute,
        target: &GroupRoute,
        movers: &[Mover],
        may_start: bool,
    ) -> Result<Ended> {
        // A source starts no move that was asked for in an earlier epoch, and the first is 1.
        let asked_in = |mover: &Mover| if may_start { mover.epoch } else { Epoch(0) };
        let databases = movers.iter().map(|mover| (mover.db, asked_in(mover))).collect();
        let call = GroupCall::Move { databases, target: target.clone() };
        let (GroupReply::Moved(outcomes), _) =
            self.router().call_group(source.group, call, Timeouts::COPY).await?
        else {
            unreachable!("Move is answered with outcomes")
        };
        let movers: HashMap<_, _> = movers.iter().map(|mover| (mover.db, mover)).collect();
        let (mut hints, mut ended, mut errors) = (Vec::new(), Vec::new(), Vec::new());
        for (db, outcome) in outcomes {
            let error = match outcome {
                Ok(epoch) => {
                    hints.push((db, target.group, epoch, movers[&db].bytes));
                    None
                }
                Err(Refusal::Moved { to, epoch }) => {
                    hints.push((db, to.group, epoch, movers[&db].bytes));
                    Some(Code::NotHome.error(format!("another move took it to {}", to.region)))
                }
                Err(Refusal::Failed(error)) => Some(error),
                Err(Refusal::NotLeader { .. }) => {
                    Some(Code::OutcomeUnknown.error("the leader changed, and the move carries on"))
                }
            };
            if error.as_ref().is_none_or(|error| error.code != Code::OutcomeUnknown) {
                ended.push((db, movers[&db].epoch));
            }
            errors.extend(error.map(|error| (db, error)));
        }
        metrics::counter!("tidewater_moves_driven_total").increment(hints.len() as u64);
        let unshared = self.update_hints(source, &hints, Some((target.group, &ended))).await?;
        Ok(Ended { failures: errors, unshared })
    }

    /// Also counts towards an evacuation of the source's region, and strikes out the moves that
    /// have `ended`. Returns those of them that only one node had seen to.
    pub(crate) async fn update_hints(
        &self,
        source: &GroupRoute,
        hints: &[Hint],
        ended: Option<(GroupId, &[(DbId, Epoch)])>,
    ) -> Result<HashSet<DbId>> {
        let hints = json(&hints);
        let count = Sql::new(
            "UPDATE regions SET moved = moved + news.count, moved_bytes = moved_bytes + news.bytes
             FROM (SELECT count(*) AS count, coalesce(sum(hint.value->>3), 0) AS bytes
                FROM json_each(?) hint CROSS JOIN databases d ON d.id = hint.value->>0
                WHERE d.epoch < hint.value->>2) news
             WHERE name = ? AND state = 'evacuating'",
        );
        // Only a database that has been made can have moved.
        let point = Sql::new(
            "UPDATE databases SET home = hint.value->>1, epoch = hint.value->>2,
                state = iif(state != 'creating', state, iif(hidden, 'loading', 'live'))
             FROM json_each(?) hint WHERE databases.id = hint.value->>0 AND epoch < hint.value->>2",
        );
        let strike = Sql::new(
            "DELETE FROM moves WHERE (db, epoch) IN (SELECT value->>0, value->>1 FROM json_each(?1))
             AND source = ?2 AND target = ?3 RETURNING db, shared",
        );
        let (target, ended) = ended.unwrap_or_default();
        let statements = [
            count.bind(&hints).bind(&source.region),
            point.bind(&hints),
            strike.bind(json(&ended)).bind(source.group).bind(target),
            self.mark_of(source.group).await?,
        ];
        let [_, _, struck, _] = self.catalog().write(statements).await?;
        let struck = struck.into_iter().map(|mut row| (row.get(), row.flag()));
        Ok(struck.filter(|(_, is_shared)| !is_shared).map(|(db, _)| db).collect())
    }

    /// Sees through a page of the moves between two groups whose callers have gone quiet.
    pub(crate) async fn finish_moves(&self, source: GroupId, target: GroupId) -> Result<()> {
        let sql = Sql::new(
            "UPDATE moves SET shared = 1 WHERE target = ?2 AND db IN (
                SELECT db FROM moves WHERE source = ?1 AND target = ?2 AND since < ?3 LIMIT ?4)
             RETURNING db, epoch, bytes",
        );
        let abandoned = self.now().minus(ABANDONED_AFTER);
        let sql = sql.bind(source).bind(target).bind(abandoned).bind(PAGE);
        let (source, target) = futures::try_join!(self.route(source), self.route(target))?;
        let [rows] = self.catalog().write([sql]).await?;
        let mover = |mut row: Row| Mover { db: row.get(), epoch: row.get(), bytes: row.get() };
        let movers: Vec<_> = rows.into_iter().map(mover).collect();
        if movers.is_empty() {
            return Ok(());
        }
        let may_start = self.jurisdictions().await?.allow(&source.region, &target.region);
        let ended = self.carry_out(&source, &target, &movers, may_start).await?;
        let mut failures = ended.failures.into_iter();
        failures.find(|(_, it)| it.code == Code::OutcomeUnknown).map_or(Ok(()), |(_, it)| Err(it))
    }

    /// Frees copies that are sealed for a retired group, where the catalog shows that it took them.
    pub(crate) async fn free_stranded(&self, source: GroupId, target: GroupId) -> Result<()> {
        let ask = async |call| self.router().call_group(source, call, Timeouts::COMMIT).await;
        let (GroupReply::Databases(sealed), _) = ask(GroupCall::SealedFor(vec![target])).await?
        else {
            unreachable!("SealedFor is answered with databases")
        };
        let sealed: Vec<_> = sealed.iter().map(|it| (it.db, it.position.epoch)).collect();
        let sql = Sql::new(
            "SELECT d.id, sealed.value->>1 FROM json_each(?) sealed
             JOIN databases d ON d.id = sealed.value->>0
             WHERE (d.epoch > sealed.value->>1 OR d.state = 'deleted') AND EXISTS (
                SELECT 1 FROM groups WHERE id = ? AND state = 'retired' AND written_off IS NULL)",
        );
        let verdict = |row: &mut Row| Verdict {
            db: row.get(),
            sealed_in: row.get(),
            given_back: None,
            skipped_to: None,
        };
        let verdicts = self.catalog().read(sql.bind(json(&sealed)).bind(target), verdict).await?;
        if verdicts.len() < sealed.len() {
            // A write-off settles the rest, and this is no reason to ask again at once.
            tokio::time::sleep(ABANDONED_AFTER).await;
        }
        ask(GroupCall::Unseal { verdicts, revoked: Vec::new() }).await.map(drop)
    }
}
