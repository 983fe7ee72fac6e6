//! Keeps an LSN from being used twice under one name.
//!
//! A database's *floor* is the highest LSN that the earlier databases of its name may have had, and its
//! home logs a skip past that. A new database skips as it is created. The driver gives floors to those
//! that are listed in `floors_due`: the ones from before cluster version 4, and those of a recovery.

use crate::Control;
use crate::databases::Entry;
use crate::ids::created_at_sql;
use futures::{StreamExt, stream};
use std::collections::HashMap;
use tidewater_catalog::{Sql, Timeouts, json};
use tidewater_model::home::{GroupCall, NewDatabase};
use tidewater_model::updates::Since;
use tidewater_model::{Code, DbId, GroupId, Lsn, Result};

const PAGE: u32 = 1000;
const CALLS_AT_ONCE: usize = 64;

/// Bounds the last LSN of the deleted databases whose homes didn't report it: those that were written
/// off, or deleted before cluster version 4. An LSN rises by at most one for each microsecond of its
/// database's life, which is also what a recovery assumes. An hour is added for clocks that differ.
const BOUND_UNKNOWN_ENDS: &str = "
    INSERT INTO last_lsns
    SELECT id, sum(max(since - {created}, 0) + 3600000000) OVER (PARTITION BY name) + (
        SELECT coalesce(max(lsn), 0) FROM databases other JOIN last_lsns ON db = other.id
        WHERE other.name = databases.name)
    FROM databases
    WHERE name IN (SELECT value FROM json_each(?)) AND state = 'deleted' AND NOT hidden
        AND id NOT IN (SELECT db FROM last_lsns)";

/// The same for databases that the lake knows to have come at least so far, unless more is known already.
const BOUND_BY_THE_LAKE: &str = "
    INSERT INTO last_lsns
    SELECT databases.id, max(given.value->>1, max(?2 - {created}, 0) + 3600000000 + (
        SELECT coalesce(max(lsn), 0) FROM databases other JOIN last_lsns ON db = other.id
        WHERE other.name = databases.name AND other.id != databases.id))
    FROM json_each(?1) given CROSS JOIN databases ON databases.id = given.value->>0
    WHERE given.value->>1 > coalesce((SELECT lsn FROM last_lsns WHERE db = databases.id), 0)
    ON CONFLICT DO UPDATE SET lsn = excluded.lsn";

const FLOORS: &str = "
    SELECT name, max(lsn) FROM databases JOIN last_lsns ON db = id
    WHERE name IN (SELECT value FROM json_each(?)) AND NOT hidden GROUP BY name";

pub(crate) fn noting_last_lsn(db: DbId, lsn: Lsn) -> Sql {
    let sql = "INSERT INTO last_lsns VALUES (?1, ?2) ON CONFLICT DO UPDATE SET lsn = max(lsn, ?2)";
    Sql::new(sql).bind(db).bind(lsn)
}

impl Control {
    /// It is `None` until cluster version 4 is in force, as the catalog lacks these tables until then.
    pub(crate) async fn keeps_floors(&self) -> Result<Option<Since<4, ()>>> {
        Ok(Since::new(self.cluster_version().await?, ()))
    }

    /// What a home needs to create these databases.
    pub(crate) async fn as_new(&self, entries: &[Entry]) -> Result<Vec<NewDatabase>> {
        let reused = Vec::from_iter(entries.iter().filter(|it| it.is_new_under_reused_name));
        let floors = self.floors(&reused).await?;
        let new = |entry: &Entry| NewDatabase {
            db: entry.db,
            name: entry.name.clone(),
            app: entry.app_id,
            hidden: entry.hidden,
            floor: floors.get(&entry.name).copied(),
        };
        Ok(entries.iter().map(new).collect())
    }

    async fn floors(&self, entries: &[&Entry]) -> Result<HashMap<String, Since<4, Lsn>>> {
        let since = if entries.is_empty() { None } else { self.keeps_floors().await? };
        let Some(since) = since else { return Ok(HashMap::new()) };
        let names = json(&Vec::from_iter(entries.iter().map(|it| &it.name)));
        let bound = Sql::new(BOUND_UNKNOWN_ENDS.replace("{created}", &created_at_sql("id")));
        let statements = [bound, Sql::new(FLOORS)].map(|sql| sql.bind(&names));
        let [_, floors] = self.catalog().write(statements).await?;
        Ok(floors.into_iter().map(|mut row| (row.get(), since.map(|()| row.get()))).collect())
    }

    /// For databases that end with no home to report their last LSNs.
    pub async fn bound_last_lsns(&self, reached: &[(DbId, Lsn)]) -> Result<()> {
        if reached.is_empty() || self.keeps_floors().await?.is_none() {
            return Ok(());
        }
        let sql = BOUND_BY_THE_LAKE.replace("{created}", &created_at_sql("databases.id"));
        for page in reached.chunks(PAGE as usize) {
            self.catalog().write([Sql::new(&sql).bind(json(&page)).bind(self.now())]).await?;
        }
        Ok(())
    }

    /// Has the driver look at every database under a reused name. A recovery may have lost a floor,
    /// and a reseed may have told the catalog of more databases that had a name.
    pub async fn review_floors(&self) -> Result<()> {
        if self.keeps_floors().await?.is_some() {
            let sql = Sql::new(
                "INSERT OR IGNORE INTO floors_due SELECT id FROM databases WHERE state != 'deleted'
                 AND name IN (SELECT name FROM databases WHERE state = 'deleted' AND NOT hidden)",
            );
            self.catalog().write([sql]).await?;
            self.nudge_driver();
        }
        Ok(())
    }

    /// `None` until cluster version 4 is in force.
    pub(crate) async fn are_floors_due(&self) -> Result<Option<Since<4, bool>>> {
        let Some(since) = self.keeps_floors().await? else { return Ok(None) };
        let due = self.catalog().read(Sql::new("SELECT 1 FROM floors_due LIMIT 1"), |_| ()).await?;
        Ok(Some(since.map(|()| !due.is_empty())))
    }

    /// Gives each database that is due its floor. One whose home is away holds up no other.
    pub(crate) async fn set_floors(&self) -> Result<()> {
        let (mut after, mut outcome) = (DbId(0), Ok(()));
        loop {
            let page = Sql::new("SELECT db FROM floors_due WHERE db > ? ORDER BY db LIMIT ?");
            let mut due: Vec<DbId> =
                self.catalog().read(page.bind(after).bind(PAGE), |row| row.get()).await?;
            let Some(&last) = due.last() else { return outcome };
            after = last;
            let select = Entry::select("d.id IN (SELECT value FROM json_each(?))");
            let entries = self.catalog().read(select.bind(json(&due)), Entry::read).await?;
            let floors = self.floors(&Vec::from_iter(&entries)).await?;
            let calls =
                Vec::from_iter(entries.iter().map(|it| self.skip_past(it, floors.get(&it.name))));
            let replies: Vec<_> = stream::iter(calls).buffered(CALLS_AT_ONCE).collect().await;
            for (entry, reply) in entries.iter().zip(replies).filter(|(_, reply)| reply.is_err()) {
                due.retain(|db| *db != entry.db);
                outcome = reply;
            }
            let done =
                Sql::new("DELETE FROM floors_due WHERE db IN (SELECT value FROM json_each(?))");
            self.catalog().write([done.bind(json(&due))]).await?;
        }
    }

    async fn skip_past(&self, entry: &Entry, floor: Option<&Since<4, Lsn>>) -> Result<()> {
        let Some(floor) = floor else { return Ok(()) };
        let mut home = self.router().home(entry.db, &entry.home);
        let call = GroupCall::SkipPast(floor.map(|floor| (entry.db, floor)));
        match self.router().call_home(&mut home, call, Timeouts::SQL).await {
            // Whatever gives it a home again also has its floor reviewed.
            Err(error) if error.code == Code::NotFound => Ok(()),
            reply => reply.map(drop),
        }
    }

    /// Tells a group that no floor is due, if that is so. Its listeners then need no catalog to resume.
    pub(crate) async fn tell_that_floors_are_set(&self, group: GroupId) -> Result<()> {
        let Some(since) = self.are_floors_due().await?.filter(|due| !**due) else { return Ok(()) };
        let call = GroupCall::FloorsAreSet(since.map(drop));
        self.router().call_group(group, call, Timeouts::COMMIT).await.map(drop)
    }
}
