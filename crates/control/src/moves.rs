//! Asks groups to move databases, and keeps the catalog's hints in step.
//!
//! The groups' logs make a move safe. What is added here is that a hint is never left pointing at a
//! group that is about to go: a move is written down before it starts, and struck out together with
//! the update of its hint. Only an open group can be written down as a target.

use crate::Control;
use crate::databases::Described;
use crate::driver::ABANDONED_AFTER;
use std::collections::HashMap;
use std::time::Duration;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::home::{DatabaseInfo, GroupCall, GroupReply, GroupRoute, Refusal};
use tidewater_model::{Code, DbId, Epoch, Error, GroupId, Result, Timestamp};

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

impl Control {
    pub(crate) async fn move_database(&self, name: &str, region: &str) -> Result<Described> {
        let mut refusal = None;
        for _ in 0..RIVALS.0 {
            let (entry, layout) = futures::try_join!(self.entry(name), self.layout())?;
            layout.region(region)?;
            let (home, info, leader) = self.ask_home(&entry).await?;
            let source = self.route(home.group()).await?;
            if source.region == region {
                let described = self.described(&entry, &info, region, leader);
                return Ok(Described { group: source.group, ..described });
            }
            layout.check_open(region)?;
            let target = self.targets(&layout, &[region.into()]).await.take(1, info.size_bytes)?;
            match self.move_batch(&source, &target, &[(&info).into()]).await?.pop() {
                None => {
                    let moved = self.describe(name).await;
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
        let rows: Vec<_> =
            movers.iter().map(|mover| (mover.db, mover.epoch, mover.bytes)).collect();
        let open = Sql::new("SELECT 1 FROM groups WHERE id = ? AND state = 'open'");
        let note = Sql::new(
            "INSERT OR REPLACE INTO moves (db, epoch, bytes, source, target, since)
             SELECT value->>0, value->>1, value->>2, ?2, groups.id, ?4 FROM groups, json_each(?1)
             WHERE groups.id = ?3 AND groups.state = 'open'",
        );
        let note = note.bind(json(&rows)).bind(source.group).bind(target.group);
        let [open, _] =
            self.catalog().write([open.bind(target.group), note.bind(Timestamp::now())]).await?;
        if open.is_empty() {
            let message = format!("group {} has just closed: try again", target.group);
            return Ok(vec![Code::Conflict.error(message)]);
        }
        self.carry_out(source, target, movers).await.map_err(|error| {
            Code::OutcomeUnknown.error(format!("the move carries on when it can: {error}"))
        })
    }

    async fn carry_out(
        &self,
        source: &GroupRoute,
        target: &GroupRoute,
        movers: &[Mover],
    ) -> Result<Vec<Error>> {
        let databases = movers.iter().map(|mover| mover.db).collect();
        let call = GroupCall::Move { databases, target: target.clone() };
        let (GroupReply::Moved(outcomes), _) =
            self.router().call_group(source.group, call, Timeouts::COPY).await?
        else {
            unreachable!("Move is answered with outcomes")
        };
        let bytes: HashMap<_, _> = movers.iter().map(|mover| (mover.db, mover.bytes)).collect();
        let (mut hints, mut ended, mut errors) = (Vec::new(), Vec::new(), Vec::new());
        for (db, outcome) in outcomes {
            let error = match outcome {
                Ok(epoch) => {
                    hints.push((db, target.group, epoch, bytes[&db]));
                    None
                }
                Err(Refusal::Moved { to, epoch }) => {
                    hints.push((db, to.group, epoch, bytes[&db]));
                    Some(Code::NotHome.error(format!("another move took it to {}", to.region)))
                }
                Err(Refusal::Failed(error)) => Some(error),
                Err(Refusal::NotLeader { .. }) => {
                    Some(Code::OutcomeUnknown.error("the leader changed, and the move carries on"))
                }
            };
            if error.as_ref().is_none_or(|error| error.code != Code::OutcomeUnknown) {
                ended.push(db);
            }
            errors.extend(error);
        }
        metrics::counter!("tidewater_moves_driven_total").increment(hints.len() as u64);
        self.update_hints(source, &hints, Some((target.group, &ended))).await?;
        Ok(errors)
    }

    /// Also counts towards an evacuation of the source's region, and strikes out the moves that
    /// have `ended` or been overtaken.
    pub(crate) async fn update_hints(
        &self,
        source: &GroupRoute,
        hints: &[Hint],
        ended: Option<(GroupId, &[DbId])>,
    ) -> Result<()> {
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
            "DELETE FROM moves WHERE db IN (SELECT value FROM json_each(?1)) AND (
                source = ?2 AND target = ?3 OR epoch < (SELECT epoch FROM databases WHERE id = db))",
        );
        let (target, ended) = ended.unwrap_or_default();
        let statements = [
            count.bind(&hints).bind(&source.region),
            point.bind(&hints),
            strike.bind(json(&ended)).bind(source.group).bind(target),
        ];
        self.catalog().write(statements).await.map(drop)
    }

    /// Sees through a page of the moves between two groups whose callers have gone quiet.
    pub(crate) async fn finish_moves(&self, source: GroupId, target: GroupId) -> Result<()> {
        let sql = Sql::new(
            "SELECT db, epoch, bytes FROM moves
             WHERE source = ? AND target = ? AND since < ? LIMIT ?",
        );
        let abandoned = Timestamp::now().minus(ABANDONED_AFTER);
        let sql = sql.bind(source).bind(target).bind(abandoned).bind(PAGE);
        let (source, target) = futures::try_join!(self.route(source), self.route(target))?;
        let read = self.catalog().read(sql, |row| Mover {
            db: row.get(),
            epoch: row.get(),
            bytes: row.get(),
        });
        let movers = read.await?;
        if movers.is_empty() {
            return Ok(());
        }
        let errors = self.carry_out(&source, &target, &movers).await?;
        errors.into_iter().find(|error| error.code == Code::OutcomeUnknown).map_or(Ok(()), Err)
    }
}
