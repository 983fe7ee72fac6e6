//! Describes, lists and deletes databases, and finishes creates and deletes that were left undone.
//!
//! A name is freed only after the home has logged the delete, so it never means two databases.

use crate::Control;
use crate::driver::ABANDONED_AFTER;
use crate::floors::noting_last_lsn;
use crate::layout::route_in;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewater_catalog::{Home, Row, Sql, Timeouts, json, no_such_database};
use tidewater_model::home::{DatabaseInfo, GroupCall, GroupReply, GroupRoute};
use tidewater_model::{
    AppId, Code, DbId, Epoch, GroupId, Lsn, NodeId, Result, Timestamp, Version, check_name,
};

const PAGE: u32 = 1000;
const LARGEST_PAGE: u32 = 10_000;
/// Up to this many databases, sorting a region's is cheaper than looking for them among millions of names.
const SMALL_REGION: u32 = 50_000;
const BY_HOME: &str = "INDEXED BY databases_by_home";
const CALLS_AT_ONCE: usize = 64;

/// A database, as its home sees it.
#[derive(Clone, Debug, Serialize)]
pub struct Described {
    pub name: String,
    pub app: Option<String>,
    pub region: String,
    pub epoch: Epoch,
    pub lsn: Lsn,
    pub schema_version: Version,
    /// At the home's leader.
    pub url: String,
    pub id: DbId,
    pub group: GroupId,
    pub leader: String,
    pub size_bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failed_upgrade: Option<UpgradeFailure>,
}

/// Why a database is not on its app's newest version.
#[derive(Clone, Debug, Serialize)]
pub struct UpgradeFailure {
    pub to_version: Version,
    cause: String,
    /// The LSN that the last try saw, or `None` while another is under way or waits for its turn.
    tried_at_lsn: Option<Lsn>,
}

/// A database's row in the catalog.
#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub db: DbId,
    pub name: String,
    pub app_id: Option<AppId>,
    pub app: Option<String>,
    pub state: State,
    pub hidden: bool,
    /// It is being created, and an earlier database had its name.
    pub is_new_under_reused_name: bool,
    pub first_region: String,
    pub home: GroupRoute,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum State {
    Creating,
    Loading,
    /// Only 0.2.0 left a copy in this state.
    Revealing,
    Live,
    Deleting,
    Deleted,
}

impl Entry {
    /// Selects the databases that aren't deleted and meet a condition on `d`.
    pub fn select(condition: &str) -> Sql {
        Self::select_through("", condition)
    }

    fn select_through(index: &str, condition: &str) -> Sql {
        Sql::new(format!(
            "SELECT d.id, d.name, d.app, apps.name, d.state, d.hidden,
                CASE d.state WHEN 'creating' THEN EXISTS (SELECT 1 FROM databases other
                    WHERE other.name = d.name AND other.state = 'deleted') ELSE 0 END,
                first.region, home.id, home.region, home.members
             FROM databases d {index} CROSS JOIN groups home ON home.id = d.home
             CROSS JOIN groups first ON first.id = d.first_home LEFT JOIN apps ON apps.id = d.app
             WHERE d.state != 'deleted' AND {condition}"
        ))
    }

    pub fn read(row: &mut Row) -> Self {
        Self {
            db: row.get(),
            name: row.get(),
            app_id: row.get(),
            app: row.get(),
            state: row.get(),
            hidden: row.flag(),
            is_new_under_reused_name: row.flag(),
            first_region: row.get(),
            home: route_in(row),
        }
    }
}

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Filter {
    after: Option<String>,
    prefix: Option<String>,
    contains: Option<String>,
    region: Option<String>,
    pub app: Option<String>,
    limit: Option<u32>,
}

/// The earliest time that a row of `databases` may be deleted at, so that no clock puts it before a namesake.
pub(crate) const AFTER_NAMESAKES: &str = "(SELECT coalesce(max(since) + 1, 0) FROM databases other
    WHERE other.name = databases.name AND other.state = 'deleted')";

fn advancing(databases: &[DbId], from: State, to: State, now: Timestamp) -> Sql {
    let sql = Sql::new(format!(
        "UPDATE databases SET state = ?1, hidden = hidden AND ?1 != 'live', since = max(?2,
            CASE ?1 WHEN 'loading' THEN since WHEN 'deleted' THEN {AFTER_NAMESAKES} ELSE 0 END)
         WHERE id IN (SELECT value FROM json_each(?3)) AND state = ?4 RETURNING 1"
    ));
    sql.bind(to).bind(now).bind(json(&databases)).bind(from)
}

impl Control {
    pub async fn describe(&self, name: &str) -> Result<Described> {
        self.describe_in(name, None).await
    }

    pub async fn describe_in(&self, name: &str, only_app: Option<AppId>) -> Result<Described> {
        self.describe_entry(&self.entry_in(name, only_app).await?).await
    }

    /// To a caller that is kept to one app, another's database is one that doesn't exist.
    pub(crate) async fn entry_in(&self, name: &str, only_app: Option<AppId>) -> Result<Entry> {
        let entry = self.entry(name).await?;
        let is_visible = only_app.is_none() || only_app == entry.app_id;
        if is_visible { Ok(entry) } else { Err(no_such_database(name)) }
    }

    /// Those of an app's databases that have had a name, newest first. Never empty.
    pub async fn namesakes_in(&self, name: &str, app: AppId) -> Result<Vec<DbId>> {
        check_name("database", name)?;
        let sql = Sql::new(
            "SELECT id FROM databases WHERE name = ? AND app = ? AND NOT hidden ORDER BY id DESC",
        );
        let found = self.catalog().read(sql.bind(name).bind(app), |row| row.get()).await?;
        if found.is_empty() { Err(no_such_database(name)) } else { Ok(found) }
    }

    /// The group that has a database now, and what that says of it.
    pub async fn find_at_home(&self, name: &str) -> Result<(GroupId, DatabaseInfo)> {
        let (home, info, _) = self.ask_home(&self.entry(name).await?).await?;
        Ok((home.group(), info))
    }

    pub(crate) async fn entry(&self, name: &str) -> Result<Entry> {
        check_name("database", name)?;
        let sql = || Entry::select("d.name = ? AND NOT d.hidden").bind(name);
        let mut entry = self.catalog().read(sql(), Entry::read).await?.pop();
        if entry.is_none() && self.router().finish_copy(name).await? {
            entry = self.catalog().read(sql(), Entry::read).await?.pop();
        }
        entry.ok_or_else(|| no_such_database(name))
    }

    pub(crate) async fn describe_entry(&self, entry: &Entry) -> Result<Described> {
        let (home, info, leader) = self.ask_home(entry).await?;
        if home.group() == entry.home.group {
            return Ok(self.described(entry, &info, &entry.home.region, leader));
        }
        let route = self.route(home.group()).await?;
        let described = self.described(entry, &info, &route.region, leader);
        Ok(Described { group: route.group, ..described })
    }

    /// Follows the hint to where the database is now.
    pub(crate) async fn ask_home(&self, entry: &Entry) -> Result<(Home, DatabaseInfo, NodeId)> {
        let mut home = self.router().home(entry.db, &entry.home);
        match self
            .router()
            .call_home(&mut home, GroupCall::Describe(entry.db), Timeouts::COMMIT)
            .await
        {
            Ok((GroupReply::Databases(mut info), leader)) => Ok((home, info.remove(0), leader)),
            Ok(_) => unreachable!("Describe is answered with a database"),
            Err(error) => Err(match self.router().unless_lost(entry.db, error).await {
                error if error.code == Code::NotFound => no_such_database(&entry.name),
                error => error,
            }),
        }
    }

    pub(crate) async fn route(&self, group: GroupId) -> Result<GroupRoute> {
        let sql = Sql::new("SELECT id, region, members FROM groups WHERE id = ?").bind(group);
        let route = self.catalog().read(sql, route_in).await?.pop();
        let route = route.expect("a group is in the catalog before it is founded");
        self.router().learn(&route);
        Ok(route)
    }

    pub(crate) fn described(
        &self,
        entry: &Entry,
        info: &DatabaseInfo,
        region: &str,
        leader: NodeId,
    ) -> Described {
        let config = self.net().config();
        let leader = config.node(leader).unwrap_or(self.net().my_config());
        Described {
            name: entry.name.clone(),
            app: entry.app.clone(),
            region: region.into(),
            epoch: info.position.epoch,
            lsn: info.position.lsn,
            schema_version: info.version,
            url: format!("{}/db/{}/", config.url(leader), entry.name),
            id: entry.db,
            group: entry.home.group,
            leader: leader.name.clone(),
            size_bytes: info.size_bytes,
            failed_upgrade: info.failed_upgrade.clone().map(|(to_version, cause)| UpgradeFailure {
                to_version,
                cause,
                tried_at_lsn: info.upgrade_failed_at,
            }),
        }
    }

    async fn is_small(&self, region: &str) -> Result<bool> {
        let beyond = Sql::new(format!(
            "SELECT 1 FROM databases {BY_HOME} WHERE state != 'deleted'
             AND home IN (SELECT id FROM groups WHERE region = ?) LIMIT 1 OFFSET {SMALL_REGION}"
        ));
        Ok(self.catalog().read(beyond.bind(region), |_| ()).await?.is_empty())
    }

    /// One page, in order of name, from the catalog alone. `next` is the following page's `after`.
    pub(crate) async fn list(
        &self,
        filter: Filter,
        only_app: Option<AppId>,
    ) -> Result<serde_json::Value> {
        let mut sorts_the_region = false;
        if let Some(region) = &filter.region {
            let (layout, is_small) = futures::try_join!(self.layout(), self.is_small(region))?;
            layout.region(region)?;
            sorts_the_region = is_small && filter.prefix.as_deref().is_none_or(str::is_empty);
        }
        let app = match &filter.app {
            Some(name) if only_app.is_none() => self.versions(name).await?.last().map(|it| it.app),
            _ => only_app,
        };
        let (index, of_app) = match app {
            Some(_) => ("INDEXED BY databases_by_app", "d.app = ?4"),
            None => ("", "?4 IS NULL"),
        };
        let (index, in_region) = match sorts_the_region {
            true => (BY_HOME, "d.home IN (SELECT id FROM groups WHERE region = ?3)"),
            false => (index, "(?3 IS NULL OR home.region = ?3)"),
        };
        let limit = filter.limit.unwrap_or(PAGE).clamp(1, LARGEST_PAGE);
        let sql = Entry::select_through(
            index,
            &format!(
                "d.name >= max(?1, ?2) AND d.name != ?1 AND d.name < ?2 || '~' AND NOT d.hidden
             AND {in_region} AND {of_app}
             AND instr(d.name, ?6) ORDER BY d.name LIMIT ?5",
            ),
        );
        let sql =
            sql.bind(filter.after.unwrap_or_default()).bind(filter.prefix.unwrap_or_default());
        let sql = sql.bind(filter.region).bind(app).bind(limit);
        let sql = sql.bind(filter.contains.unwrap_or_default());
        let entries = self.catalog().read(sql, Entry::read).await?;
        let next = entries.get(limit as usize - 1).map(|entry| &entry.name);
        let brief =
            |e: &Entry| serde_json::json!({"name": e.name, "app": e.app, "region": e.home.region});
        let databases: Vec<_> = entries.iter().map(brief).collect();
        Ok(serde_json::json!({"databases": databases, "next": next}))
    }

    /// Deleting what is already deleted succeeds. A name that was never used is `NOT_FOUND`.
    pub(crate) async fn delete(&self, name: &str, only_app: Option<AppId>) -> Result<()> {
        check_name("database", name)?;
        let mark = Sql::new(
            "UPDATE databases SET state = 'deleting', since = ?3
             WHERE name = ?1 AND (?2 IS NULL OR app = ?2) AND state NOT IN ('deleting', 'deleted')",
        );
        let ever = Sql::new(
            "SELECT 1 FROM databases WHERE name = ?1 AND (?2 IS NULL OR app = ?2) LIMIT 1",
        );
        let named = |sql: Sql| sql.bind(name).bind(only_app);
        let [_, mut marked, ever] = (self.catalog())
            .write([
                named(mark).bind(self.now()),
                named(Entry::select("d.name = ?1 AND (?2 IS NULL OR d.app = ?2)")),
                named(ever),
            ])
            .await?;
        let Some(entry) = marked.first_mut().map(Entry::read) else {
            return if ever.is_empty() { Err(no_such_database(name)) } else { Ok(()) };
        };
        self.finish_delete(&entry).await.map_err(|error| {
            Code::OutcomeUnknown
                .error(format!("{name} will be deleted once its home answers: {error}"))
        })
    }

    pub(crate) async fn finish_delete(&self, entry: &Entry) -> Result<()> {
        let mut home = self.router().home(entry.db, &entry.home);
        let (reply, _) =
            self.router().call_home(&mut home, GroupCall::Delete(entry.db), Timeouts::SQL).await?;
        self.router().forget(&entry.name);
        let mark = self.mark_of(home.group()).await?;
        let deleted = advancing(&[entry.db], State::Deleting, State::Deleted, self.now());
        let mut statements = vec![mark, deleted];
        if let GroupReply::Deleted(lsn) = reply
            && self.keeps_floors().await?.is_some()
        {
            statements.push(noting_last_lsn(entry.db, *lsn));
        }
        self.catalog().write_all(statements).await.map(drop)
    }

    /// Moves those of `databases` that are in one state to another, and says how many were.
    pub(crate) async fn advance(
        &self,
        databases: &[DbId],
        from: State,
        to: State,
    ) -> Result<usize> {
        if databases.is_empty() {
            return Ok(0);
        }
        Ok(self.catalog().write([advancing(databases, from, to, self.now())]).await?[0].len())
    }

    /// Takes over a page of the creates, loads and deletes in a group whose callers have gone quiet.
    /// They are `among` these ids, so that no group's job passes over what all the others have unfinished.
    pub(crate) async fn finish_databases(&self, group: GroupId, among: [DbId; 2]) -> Result<()> {
        let abandoned = self.now().minus(ABANDONED_AFTER);
        let sql = Entry::select_through(
            BY_HOME,
            "d.state != 'live' AND d.since < ? AND d.home = ? AND d.id BETWEEN ? AND ? LIMIT ?",
        );
        let sql = sql.bind(abandoned).bind(group).bind(among[0]).bind(among[1]).bind(PAGE);
        let entries = self.catalog().read(sql, Entry::read).await?;
        self.finish_creates(entries.iter().filter(|e| e.state == State::Creating).collect())
            .await?;
        let finish = async |entry: &Entry| match entry.state {
            State::Deleting => self.finish_delete(entry).await,
            State::Loading => self.abandon_copy(entry).await,
            State::Revealing => self.finish_reveal(entry).await,
            _ => Ok(()),
        };
        let calls: Vec<_> = entries.iter().map(&finish).collect();
        let outcomes: Vec<_> = stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).collect().await;
        outcomes.into_iter().collect()
    }

    /// A copy can be made only by its loader, so one that is not yet made is given up.
    pub(crate) async fn finish_creates(&self, entries: Vec<&Entry>) -> Result<()> {
        let (copies, entries): (Vec<_>, Vec<_>) = entries.into_iter().partition(|it| it.hidden);
        for copy in copies {
            // A catalog that was put back may have missed the whole load.
            let is_whole = match self.ask_home(copy).await {
                Err(error) if error.code == Code::NotFound => false,
                found => !found?.1.is_hidden,
            };
            if is_whole {
                self.advance(&[copy.db], State::Creating, State::Live).await?;
            } else if self.advance(&[copy.db], State::Creating, State::Deleting).await? > 0 {
                self.finish_delete(copy).await?;
            }
        }
        self.make_at_homes(&entries).await?;
        let ids: Vec<_> = entries.iter().map(|entry| entry.db).collect();
        self.advance(&ids, State::Creating, State::Live).await.map(drop)
    }
}
