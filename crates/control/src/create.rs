//! Creates databases, by the batch: one catalog transaction and one call to each group.
//!
//! The transaction that takes a name also picks an open group. From then on the create always
//! finishes, here or by the driver, and a group isn't closed until its creates have. Only that
//! transaction is shared by a whole batch, so a group that is down delays just its own creates.

use crate::Control;
use crate::apps::no_such_app;
use crate::databases::{Described, Entry, State};
use crate::ids::least_database;
use crate::layout::Layout;
use crate::residency::HAS_NO_OUTSIDERS;
use futures::future::{BoxFuture, Shared, join_all};
use futures::{FutureExt, StreamExt, stream};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use tidewater_catalog::batch::Batches;
use tidewater_catalog::{CATALOG_CLOCK, Keepers, Sql, Timeouts, json};
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::{Code, DbId, Error, GroupId, Result, Version, check_name};

const BATCH: usize = 1000;
const SMALL_BATCH: usize = 64;
const BATCHES_AT_ONCE: usize = 4;
/// For names that exist already, each of which is asked about at its own home.
const DESCRIBES_AT_ONCE: usize = 128;

/// The rest of one create, once its batch has taken the names.
pub(crate) type Outcome = BoxFuture<'static, Result<Described>>;
/// One call to a group. It leaves out those that were made earlier, and have moved or been deleted.
type Making = Shared<BoxFuture<'static, Result<Arc<HashMap<DbId, Described>>>>>;

/// A database to create.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    pub name: String,
    pub region: String,
    pub app: Option<String>,
}

impl Wanted {
    pub(crate) fn check(&self) -> Result<()> {
        check_name("database", &self.name)?;
        check_name("region", &self.region)?;
        self.app.iter().try_for_each(|app| check_name("app", app))
    }
}

/// Deals the new names round each region's open groups, from a random start. A name that has a keeper goes
/// round only those that the keeper leads, if there are any.
const TAKE_NAMES: &str = "
    WITH wanted AS MATERIALIZED (
        SELECT value->>0 AS name, value->>1 AS region, value->>2 AS app, value->>3 AS keeper,
            ?3 + row_number() OVER (PARTITION BY value->>1, value->>3) AS turn
        FROM json_each(?1)
    ), choices AS MATERIALIZED (
        SELECT id, region, members->>0 AS leader FROM groups
        WHERE state = 'open' AND region IN (SELECT region FROM wanted) AND {inside}
    ), open AS MATERIALIZED (
        SELECT region, json_group_array(id) AS ids, count(*) AS places FROM choices GROUP BY region
    ), kept AS MATERIALIZED (
        SELECT region, leader, json_group_array(id) AS ids, count(*) AS places FROM choices
        GROUP BY region, leader
    ), dealt AS MATERIALIZED (
        SELECT name, app, coalesce(kept.ids->>(turn % kept.places), open.ids->>(turn % open.places)) AS home
        FROM wanted
        JOIN open ON open.region = wanted.region
        LEFT JOIN kept ON kept.leader = wanted.keeper AND kept.region = wanted.region
    )
    INSERT INTO databases (id, name, app, first_home, home, state, hidden, since)
    SELECT max(?4, (SELECT max(id) FROM databases)) + row_number() OVER (ORDER BY dealt.name),
        dealt.name, apps.id, dealt.home, dealt.home, 'creating', ?2, {clock}
    FROM dealt
    LEFT JOIN apps ON apps.name = dealt.app
    WHERE (dealt.app IS NULL OR apps.id IS NOT NULL) AND NOT EXISTS (
        SELECT 1 FROM databases WHERE name = dealt.name AND state != 'deleted')
    GROUP BY dealt.name
    RETURNING id";

impl Control {
    pub(crate) fn serve_creates(
        &self,
        batches: Batches<Wanted, Outcome>,
        made: Batches<Vec<DbId>, ()>,
    ) {
        let control = self.clone();
        batches.serve(BATCH, BATCHES_AT_ONCE, move |wanted| {
            let control = control.clone();
            async move { control.begin_batch(wanted).await }
        });
        let control = self.clone();
        made.serve(BATCH, 1, move |lots| {
            let control = control.clone();
            async move {
                for ids in lots.concat().chunks(BATCHES_AT_ONCE * BATCH) {
                    control.advance(ids, State::Creating, State::Live).await?;
                }
                Ok(vec![(); lots.len()])
            }
        });
    }

    pub(crate) async fn create(&self, wanted: Wanted) -> Result<Described> {
        wanted.check()?;
        self.0.creates.submit(wanted).await?.await
    }

    /// One outcome for each, in order. Nothing is done unless all are well formed.
    pub(crate) async fn create_many(&self, wanted: &[Wanted]) -> Result<Vec<Result<Described>>> {
        wanted.iter().try_for_each(Wanted::check)?;
        let batch = |batch: &[Wanted]| {
            let (control, batch) = (self.clone(), batch.to_vec());
            async move {
                let count = batch.len();
                match control.begin_batch(batch).await {
                    Ok(rest) => {
                        stream::iter(rest).buffered(DESCRIBES_AT_ONCE).boxed().collect().await
                    }
                    Err(error) => vec![Err(error); count],
                }
            }
        };
        let batches: Vec<_> = wanted.chunks(BATCH).map(batch).collect();
        Ok(stream::iter(batches).buffered(BATCHES_AT_ONCE).concat().await)
    }

    async fn begin_batch(&self, wanted: Vec<Wanted>) -> Result<Vec<Outcome>> {
        let (_, entries) = self.take_names(&wanted, false).await?;
        let pending = entries.values().filter(|e| e.state == State::Creating && !e.hidden);
        let calls = self.calls_to_homes(pending);
        let making = calls.iter().flat_map(|(ids, call)| ids.iter().map(|db| (*db, call.clone())));
        let making: HashMap<_, _> = making.collect();
        tokio::spawn(self.clone().note_as_made(calls));

        let all_named = wanted.iter().all(|wanted| entries.contains_key(&wanted.name));
        let choices = if all_named { None } else { self.choices().await.ok() };
        let outcome = |wanted: &Wanted| {
            let entry = entries.get(&wanted.name).ok_or_else(|| why_not(wanted, choices.as_ref()));
            match entry.and_then(|entry| check_same(wanted, entry).map(|()| entry)) {
                Ok(it) => self.clone().once_made(it.clone(), making.get(&it.db).cloned()).boxed(),
                Err(error) => std::future::ready(Err(error)).boxed(),
            }
        };
        Ok(wanted.iter().map(outcome).collect())
    }

    async fn once_made(self, entry: Entry, making: Option<Making>) -> Result<Described> {
        if let Some(making) = making {
            let made = making.await.map_err(|error| {
                Code::OutcomeUnknown.error(format!(
                    "{} has its name, and will be made once its group answers: {error}",
                    entry.name
                ))
            })?;
            if let Some(described) = made.get(&entry.db) {
                return Ok(described.clone());
            }
        }
        self.describe_entry(&entry).await
    }

    /// Nobody need wait for this: if it is lost, the driver does it. The node has one such write out
    /// at a time, for all its batches and their groups.
    async fn note_as_made(self, calls: Vec<(Vec<DbId>, Making)>) {
        let note = async |(ids, making): (Vec<DbId>, Making)| {
            making.await?;
            self.0.made.submit(ids).await
        };
        join_all(Vec::from_iter(calls.into_iter().map(&note))).await;
    }

    /// Returns the ids that this call took, and whoever has each name now.
    pub(crate) async fn take_names(
        &self,
        wanted: &[Wanted],
        hidden: bool,
    ) -> Result<(BTreeSet<DbId>, HashMap<String, Entry>)> {
        let (config, mut keepers) = (self.net().config(), HashMap::new());
        let rows = Vec::from_iter(wanted.iter().map(|Wanted { name, region, app }| {
            let keepers = keepers.entry(region).or_insert_with(|| Keepers::of(&config, region));
            (name, region, app, keepers.first_for(name, |_| true))
        }));
        // By the catalog's clock, so that a call that had to queue there doesn't seem abandoned.
        let take = TAKE_NAMES.replace("{clock}", CATALOG_CLOCK);
        let take = Sql::new(take.replace("{inside}", HAS_NO_OUTSIDERS));
        let take = take.bind(json(&rows)).bind(hidden).bind(rand::random::<u16>());
        let take = take.bind(least_database(self.now()));
        let names: Vec<_> = wanted.iter().map(|wanted| &wanted.name).collect();
        let select = Entry::select("d.name IN (SELECT value FROM json_each(?))").bind(json(&names));
        // A write's reply is stored for a day with its key, so a large one is read apart.
        let [taken, mut entries] = if wanted.len() <= SMALL_BATCH {
            self.catalog().write([take, select]).await?
        } else {
            let [taken] = self.catalog().write([take]).await?;
            let entries = self.catalog().read_all([select]).await;
            let [entries] = entries.map_err(|error| Code::OutcomeUnknown.error(error.message))?;
            [taken, entries]
        };
        Ok((
            taken.into_iter().map(|mut row| row.get()).collect(),
            entries.iter_mut().map(Entry::read).map(|entry| (entry.name.clone(), entry)).collect(),
        ))
    }

    /// Makes each database in the group that it was dealt to.
    pub(crate) async fn make_at_homes(&self, entries: &[&Entry]) -> Result<()> {
        let (_, calls): (Vec<_>, Vec<_>) =
            self.calls_to_homes(entries.iter().copied()).into_iter().unzip();
        join_all(calls).await.into_iter().try_for_each(|made| made.map(drop))
    }

    fn calls_to_homes<'a>(
        &self,
        entries: impl Iterator<Item = &'a Entry>,
    ) -> Vec<(Vec<DbId>, Making)> {
        let mut by_group = BTreeMap::<_, Vec<_>>::new();
        for entry in entries {
            self.router().learn(&entry.home);
            by_group.entry(entry.home.group).or_default().push(entry.clone());
        }
        let call = |(group, entries): (GroupId, Vec<Entry>)| {
            let (control, ids) = (self.clone(), entries.iter().map(|entry| entry.db).collect());
            let make = async move { control.make_in(group, &entries).await.map(Arc::new) };
            (ids, make.boxed().shared())
        };
        by_group.into_iter().map(call).collect()
    }

    async fn make_in(&self, group: GroupId, entries: &[Entry]) -> Result<HashMap<DbId, Described>> {
        let call = GroupCall::Create(self.as_new(entries).await?);
        let mut reply = self.router().call_group(group, call.clone(), Timeouts::COMMIT).await;
        if reply.as_ref().is_err_and(|error| error.code == Code::Conflict) {
            // An app's first version is still on its way to this group.
            for app in entries.iter().filter_map(|e| e.app.as_ref()).collect::<BTreeSet<_>>() {
                self.give_versions(group, &self.versions(app).await?, Version(1)).await?;
            }
            reply = self.router().call_group(group, call, Timeouts::COMMIT).await;
        }
        let (GroupReply::Databases(made), leader) = reply? else {
            unreachable!("Create is answered with databases")
        };
        let entries: HashMap<_, _> = entries.iter().map(|entry| (entry.db, entry)).collect();
        let described = made.iter().map(|info| {
            let entry = entries[&info.db];
            (info.db, self.described(entry, info, &entry.home.region, leader))
        });
        Ok(described.collect())
    }

    pub(crate) async fn choices(&self) -> Result<Choices> {
        let apps = self.catalog().read(Sql::new("SELECT name FROM apps"), |row| row.get());
        let (layout, apps) = futures::try_join!(self.layout(), apps)?;
        Ok(Choices { layout, apps: apps.into_iter().collect() })
    }
}

/// The regions and apps that there are.
pub(crate) struct Choices {
    layout: Layout,
    apps: BTreeSet<String>,
}

/// Says why a name that was free wasn't taken.
pub(crate) fn why_not(wanted: &Wanted, choices: Option<&Choices>) -> Error {
    if let Some(Choices { layout, apps }) = choices {
        if let Err(error) =
            layout.check_open(&wanted.region).and(layout.check_receives(&wanted.region))
        {
            return error;
        }
        if let Some(app) = wanted.app.as_ref().filter(|app| !apps.contains(*app)) {
            return no_such_app(app);
        }
    }
    Code::Unavailable.error(format!(
        "region {} has no group ready to take databases: try again, and see `tidewater status`",
        wanted.region
    ))
}

/// A repeated create succeeds, even if the database has moved since.
fn check_same(wanted: &Wanted, entry: &Entry) -> Result<()> {
    let name = &entry.name;
    if entry.state == State::Deleting {
        return Err(Code::Unavailable.error(format!("{name} is still being deleted: try again")));
    }
    if entry.hidden {
        return Err(Code::Conflict.error(format!("{name} is being imported: choose another name")));
    }
    let app = wanted.app.as_ref().map_or("no app".into(), |app| format!("app {app}"));
    // The caller may have a token for its own app alone, so nothing is said of another's.
    if wanted.app != entry.app {
        let message = format!("{name} already exists, but not with {app}: choose another name");
        return Err(Code::Conflict.error(message));
    }
    if [&entry.first_region, &entry.home.region].contains(&&wanted.region) {
        return Ok(());
    }
    Err(Code::Conflict.error(format!(
        "{name} already exists in {}, with {app}: choose another name, or move it",
        entry.home.region
    )))
}
