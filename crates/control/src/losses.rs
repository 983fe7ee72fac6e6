//! The catalog's list of what each write-off did with each database.

use crate::Control;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::home::{DatabaseInfo, GroupCall, GroupReply};
use tidewater_model::mend::Mend;
use tidewater_model::{Code, DbId, GroupId, Result, Timestamp};

const PAGE: usize = 10_000;
/// How many databases go to one group before the emptiest is chosen again.
const DEALT_TOGETHER: usize = 50;
/// The time of the write-off of the group `?1`. Each call sets that anew until a fate has been noted,
/// so calls that run at once share their fates only if each statement reads it.
const ITS_TIME: &str = "(SELECT written_off FROM groups WHERE id = ?1)";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fate {
    Ended,
    Recovering,
    Recovered,
    /// It was on its way to a lost group, and is served where it came from.
    Resumed,
}

#[derive(Debug)]
pub struct Loss {
    pub db: DbId,
    pub name: String,
    pub fate: Fate,
    pub lost_after: Timestamp,
    pub region: Option<String>,
}

impl Control {
    /// The time and groups of the latest write-off.
    pub async fn last_write_off(&self) -> Result<Option<(Timestamp, Vec<GroupId>)>> {
        let sql = Sql::new(
            "SELECT written_off, json_group_array(id) FROM groups WHERE written_off NOTNULL
             GROUP BY 1 ORDER BY 1 DESC LIMIT 1",
        );
        Ok(self.catalog().read(sql, |row| (row.get(), row.json())).await?.pop())
    }

    pub async fn losses(&self, at: Timestamp) -> Result<Vec<Loss>> {
        let mut losses = Vec::<Loss>::new();
        loop {
            let sql = Sql::new(
                "SELECT db, name, fate, lost_after, region FROM losses
                 CROSS JOIN databases ON databases.id = db
                 LEFT JOIN groups ON groups.id = iif(fate = 'resumed', databases.home, target)
                 WHERE losses.written_off = ? AND db > ? ORDER BY db LIMIT ?",
            );
            let sql = sql.bind(at).bind(losses.last().map_or(DbId(0), |it| it.db)).bind(PAGE);
            let page = self.catalog().read(sql, |row| {
                let (db, name, fate) = (row.get(), row.get(), row.get());
                Loss { db, name, fate, lost_after: row.get(), region: row.get() }
            });
            let page = page.await?;
            let is_last = page.len() < PAGE;
            losses.extend(page);
            if is_last {
                return Ok(losses);
            }
        }
    }

    /// How many databases of a write-off have been dealt with, and how many are still in its groups.
    pub async fn write_off_progress(&self, at: Timestamp) -> Result<(u64, u64)> {
        let sql = Sql::new(
            "SELECT (SELECT count(*) FROM losses WHERE written_off = ?1 AND fate != 'recovering'),
                (SELECT count(*) FROM databases WHERE state != 'deleted'
                 AND home IN (SELECT id FROM groups WHERE written_off = ?1))",
        );
        Ok(self.catalog().read(sql.bind(at), |row| (row.get(), row.get())).await?[0])
    }

    /// Notes them for the write-off of the group `lost`.
    pub async fn note_losses(
        &self,
        lost: GroupId,
        fate: Fate,
        losses: &[(DbId, Timestamp)],
    ) -> Result<()> {
        let sql = Sql::new(format!(
            "INSERT INTO losses (written_off, db, fate, lost_after)
             SELECT {ITS_TIME}, value->>0, ?2, value->>1 FROM json_each(?3) WHERE true
             ON CONFLICT DO UPDATE SET fate = ?2, target = NULL WHERE fate = 'recovering'"
        ));
        self.catalog().write([sql.bind(lost).bind(fate).bind(json(&losses))]).await.map(drop)
    }

    /// Gives each database of `home` a group in one of `regions`, or the one that another call gave it.
    pub async fn deal_losses(
        &self,
        lost: GroupId,
        losses: &[(DbId, Timestamp)],
        home: &str,
        regions: &[String],
    ) -> Result<BTreeMap<DbId, GroupId>> {
        let layout = self.layout().await?;
        let allowed = layout.destinations(home, regions)?;
        let preferred = layout.with_a_way_back(home, &allowed);
        let regions = if preferred.is_empty() { allowed } else { preferred };
        let (mut targets, mut dealt) = (self.targets(&layout, &regions).await, Vec::new());
        for hand in
            losses.chunks(DEALT_TOGETHER.min(losses.len().div_ceil(targets.count().max(1))).max(1))
        {
            let group = targets.take(hand.len(), 0)?.group;
            dealt.extend(hand.iter().map(|(db, lost_after)| (db, lost_after, group)));
        }
        let deal = Sql::new(format!(
            "INSERT INTO losses SELECT {ITS_TIME}, value->>0, 'recovering', value->>1, value->>2
             FROM json_each(?2) WHERE true
             ON CONFLICT DO UPDATE SET target = excluded.target WHERE target ISNULL OR target IN (
                SELECT id FROM groups WHERE state = 'retired' OR written_off NOTNULL)"
        ));
        self.catalog().write([deal.bind(lost).bind(json(&dealt))]).await?;
        let chosen = Sql::new(format!(
            "SELECT db, target FROM json_each(?2)
             CROSS JOIN losses ON written_off = {ITS_TIME} AND db = value->>0"
        ));
        let chosen =
            self.catalog().read(chosen.bind(lost).bind(json(&dealt)), |row| (row.get(), row.get()));
        let chosen = BTreeMap::from_iter(chosen.await?);
        // An earlier call may have begun to rebuild them there, so they can't be given another group.
        for group in chosen.values().filter_map(|id| layout.groups.get(id)) {
            let region = &group.route.region;
            layout.jurisdictions.check_allow(home, region).map_err(|error| {
                Code::Conflict.error(format!(
                    "{error}, but this write-off had chosen it before. Lift the jurisdiction until \
                     the write-off has ended, and then move the databases back inside"
                ))
            })?;
        }
        Ok(chosen)
    }

    /// The copy of a database in the latest written-off group that answers and has one of that name.
    pub async fn written_off_copy(&self, name: &str) -> Result<(GroupId, DatabaseInfo)> {
        let known: Vec<_> =
            self.router().incarnations(name).await?.iter().map(|it| it.db).collect();
        let ask = async |group: GroupId| {
            let call = GroupCall::Mend(Mend::Find(known.clone()));
            match self.router().call_group(group, call, Timeouts::COMMIT).await {
                Ok((GroupReply::Databases(held), _)) => {
                    held.into_iter().map(|it| (group, it)).collect()
                }
                _ => Vec::new(),
            }
        };
        let asks: Vec<_> = self.written_off().await?.into_iter().map(ask).collect();
        let found =
            join_all(asks).await.into_iter().flatten().max_by_key(|(_, it)| (it.db, it.position));
        found.ok_or_else(|| {
            Code::NotFound.error(format!(
                "no written-off group that answers has {name}: start all of its members, and try again. \
                 If one is gone for good, and no disk was put back from a copy, run `tidewater cluster vouch` first"
            ))
        })
    }

    pub async fn check_open(&self, regions: &[String]) -> Result<()> {
        let layout = self.layout().await?;
        regions.iter().try_for_each(|region| layout.check_open(region))
    }
}
