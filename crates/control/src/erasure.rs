//! Control's part in erasing a database: finding it and its forks, telling every node, deleting it, and
//! saying how far its bytes have gone. A lake node drives these steps.

use crate::Control;
use crate::databases::Entry;
use crate::looks::UNSEEN;
use futures::future::BoxFuture;
use serde::Serialize;
use serde_json::{Value, json};
use tidewater_auth::Grant;
use tidewater_catalog::{LAST_HOLDER_FIRST, Row, Sql, Timeouts, json, no_such_database};
use tidewater_model::config::NodeConfig;
use tidewater_model::{Code, DbId, Error, Result, Timestamp, check_name};

/// Tells every node of an erasure, and gives those that haven't taken it.
pub(crate) type Spreader = Box<dyn Fn(DbId) -> BoxFuture<'static, Vec<NodeConfig>> + Send + Sync>;

/// A database, live or not.
#[derive(Clone, Debug, Serialize)]
pub struct Relative {
    pub name: String,
    pub id: DbId,
    pub app: Option<String>,
    pub deleted: bool,
}

/// What an erasure would take, and the databases that may have the same rows and that it would leave.
#[derive(Serialize)]
pub struct ErasurePlan {
    #[serde(flatten)]
    pub database: Relative,
    /// With their own forks.
    pub forks: Vec<Relative>,
    /// It may be from a version of Tidewater that kept no lasting record of forks.
    pub forks_may_be_missing: bool,
    /// The others that have had its name, without imports and forks that failed.
    pub namesakes: Vec<Relative>,
}

const RELATIVES: &str = "SELECT d.name, d.id, apps.name, d.state IN ('deleting', 'deleted')
    FROM databases d LEFT JOIN apps ON apps.id = d.app";

fn relative(row: &mut Row) -> Relative {
    Relative { name: row.get(), id: row.get(), app: row.get(), deleted: row.flag() }
}

impl Control {
    pub fn spread_erasures_with<Missed: Future<Output = Vec<NodeConfig>> + Send + 'static>(
        &self,
        spread: impl Fn(DbId) -> Missed + Send + Sync + 'static,
    ) {
        self.0.spread_erasure.get_or_init(|| Box::new(move |db| Box::pin(spread(db))));
    }

    /// Comes before the copy has any rows.
    pub async fn note_fork(&self, source: DbId, copy: DbId) -> Result<()> {
        let sql = Sql::new("INSERT OR IGNORE INTO forks VALUES (?, ?)").bind(source).bind(copy);
        self.catalog().write([sql]).await.map(drop)
    }

    /// The copies that were given up and may have a database's rows: its forks, and the imports and forks
    /// that were to have its name. Nobody has had them.
    pub async fn failed_forks(&self, source: DbId) -> Result<Vec<DbId>> {
        let sql = Sql::new(
            "SELECT id FROM databases WHERE hidden AND state = 'deleted' AND id IN (
                SELECT copy FROM forks WHERE source = ?1
                UNION SELECT its.id FROM databases d JOIN databases its ON its.name = d.name
                WHERE d.id = ?1 AND its.id != ?1)",
        );
        self.catalog().read(sql.bind(source), |row| row.get()).await
    }

    /// The forks of erased databases that are neither whole nor erased: each one's source, its own id, and
    /// whether it has been given up. The copies that failed under a database's name before it count as its forks.
    pub async fn unfinished_forks_of_erased(&self) -> Result<Vec<(DbId, DbId, bool)>> {
        let sql = Sql::new(
            "SELECT source, copy, state = 'deleted'
             FROM erasures CROSS JOIN forks ON source = erasures.db CROSS JOIN databases ON id = copy
             WHERE hidden AND copy NOT IN (SELECT db FROM erasures)
             UNION SELECT d.id, its.id, true
             FROM erasures CROSS JOIN databases d ON d.id = erasures.db
             CROSS JOIN databases its ON its.name = d.name AND its.id < d.id
             WHERE its.hidden AND its.state = 'deleted' AND its.id NOT IN (SELECT db FROM erasures)",
        );
        self.catalog().read(sql, |row| (row.get(), row.get(), row.flag())).await
    }

    /// Without an id, the name means the last database that has had it. A copy that failed comes last.
    pub async fn plan_erasure(&self, name: &str, id: Option<DbId>) -> Result<ErasurePlan> {
        check_name("database", name)?;
        let sql = Sql::new(format!(
            "{RELATIVES} WHERE d.name = ?
             ORDER BY d.hidden AND d.state = 'deleted', {LAST_HOLDER_FIRST}"
        ));
        let mut namesakes = self.catalog().read(sql.bind(name), relative).await?;
        let place = namesakes.iter().position(|it| id.is_none_or(|id| id == it.id));
        let database = namesakes.remove(place.ok_or_else(|| match id {
            Some(id) => {
                Code::NotFound.error(format!("no database called {name} has had the id {id}"))
            }
            None => no_such_database(name),
        })?);
        let sql = Sql::new(format!(
            "WITH RECURSIVE made(id) AS (
                SELECT copy FROM forks WHERE source = ?
                UNION SELECT copy FROM forks JOIN made ON source = made.id)
             {RELATIVES} WHERE d.id IN made ORDER BY d.id"
        ));
        let mut forks = self.catalog().read(sql.bind(database.id), relative).await?;
        let is_older = Sql::new(
            "SELECT 1 FROM databases, updates WHERE id = ? AND (since <= at OR state != 'live')",
        );
        let forks_may_be_missing =
            !self.catalog().read(is_older.bind(database.id), |_| ()).await?.is_empty();
        let failed = self.failed_forks(database.id).await?;
        namesakes.retain(|it| !failed.contains(&it.id));
        for others in [&mut forks, &mut namesakes] {
            others.retain(|it| !self.net().erased().contains(it.id));
        }
        Ok(ErasurePlan { database, forks, forks_may_be_missing, namesakes })
    }

    /// Remembers that a caller was shown this database. The note passes for a refused entry of the audit
    /// trail, so it is never listed, and a reseed merges it.
    pub async fn note_preview(&self, db: DbId) -> Result<()> {
        let sql = Sql::new(
            "INSERT OR IGNORE INTO audit (id, action, entry)
             VALUES ('preview-' || ?, 'erase-preview', json_object('outcome', 'refused'))",
        );
        self.catalog().write([sql.bind(db)]).await.map(drop)
    }

    /// Fails if a caller who gave only the name may mean another database that has had it.
    pub async fn check_is_meant(&self, Relative { name, id, .. }: &Relative) -> Result<()> {
        let sql = Sql::new(
            "SELECT d.id, EXISTS (SELECT 1 FROM audit WHERE audit.id = 'preview-' || d.id)
             FROM databases d WHERE d.name = ? AND d.id != ? ORDER BY d.id DESC",
        );
        let others = self.catalog().read(sql.bind(name).bind(id), |row| (row.get(), row.flag()));
        for (other, was_previewed) in others.await? {
            let doubt = match self.net().erased().contains(other) {
                true => format!("this may be a repeat: {name} (id {other}) has been erased"),
                false if was_previewed => format!("a preview has shown {name} (id {other})"),
                false => continue,
            };
            return Err(Code::Conflict.error(format!(
                "nothing was changed, as {doubt}, and the name now means another database (id {id}). \
                 Say which with --id, or \"id\" over HTTP"
            )));
        }
        Ok(())
    }

    /// Fails with the names of the nodes that haven't heard. The others tell them once they answer.
    pub async fn spread_erasure(&self, db: DbId) -> Result<()> {
        let mut missed = self.0.spread_erasure.get().expect("it is set at the start")(db).await;
        if !missed.is_empty()
            && let Ok(layout) = self.layout_within(Timeouts::STATUS).await
        {
            missed.retain(|node| !layout.is_dead(node.id));
        }
        if missed.is_empty() {
            return Ok(());
        }
        let names = Vec::from_iter(missed.iter().map(|node| &*node.name)).join(", ");
        Err(Code::OutcomeUnknown.error(format!(
            "every node refuses its rows except {names}, which may give them until they hear. Declare \
             them dead if they are gone"
        )))
    }

    /// Lists erasures that the catalog lacks.
    pub async fn list_erasures(&self, erasures: &[(DbId, Timestamp)]) -> Result<()> {
        let sql = Sql::new(
            "INSERT OR IGNORE INTO erasures (db, at) SELECT value->>0, value->>1 FROM json_each(?)",
        );
        self.catalog().write([sql.bind(json(&erasures))]).await.map(drop)
    }

    /// Begins the deletes of those that are live. The driver finishes any that the caller doesn't.
    pub(crate) async fn begin_deletes(&self, databases: &[DbId]) -> Result<Vec<Entry>> {
        let among = "IN (SELECT value FROM json_each(?))";
        let mark = Sql::new(format!(
            "UPDATE databases SET state = 'deleting', since = ?
             WHERE id {among} AND state NOT IN ('deleting', 'deleted')"
        ));
        let marked = Entry::select(&format!("d.id {among}")).bind(json(&databases));
        let [_, mut marked] =
            self.catalog().write([mark.bind(self.now()).bind(json(&databases)), marked]).await?;
        Ok(marked.iter_mut().map(Entry::read).collect())
    }

    /// By its id, as another may have its name by now.
    pub async fn delete_erased(&self, db: DbId) -> Result<()> {
        let delete = async {
            self.list_erasures(&[(db, self.now())]).await?;
            match self.begin_deletes(&[db]).await?.pop() {
                Some(entry) => self.finish_delete(&entry).await,
                None => Ok(()),
            }
        };
        delete.await.map_err(|error: Error| {
            Code::OutcomeUnknown.error(format!("it will be deleted once its home answers: {error}"))
        })
    }

    /// Those of the databases that have had a name, newest first, and then those of copies that failed.
    pub async fn erasures_of(&self, name: &str) -> Result<Vec<Value>> {
        let is_complete = |erasure: &Value| erasure["complete"] == true;
        let noted = self.noted_erasures_of(name).await?;
        if !noted.iter().any(is_complete) {
            return Ok(noted);
        }
        let with_forks = Sql::new(
            "SELECT db FROM erasures WHERE db IN (SELECT id FROM databases WHERE name = ?1
                UNION SELECT copy FROM databases JOIN forks ON source = id WHERE name = ?1)",
        );
        let databases = self.catalog().read(with_forks.bind(name), |row| row.get()).await?;
        let has_looked = self.look_at_erasures(databases).await;
        let mut noted = self.noted_erasures_of(name).await?;
        for unseen in noted.iter_mut().filter(|it| !has_looked && is_complete(it)) {
            (unseen["complete"], unseen["completed_at"]) = (json!(false), Value::Null);
            unseen["waits_for"] = json!(UNSEEN);
        }
        Ok(noted)
    }

    /// As of the last look.
    async fn noted_erasures_of(&self, name: &str) -> Result<Vec<Value>> {
        check_name("database", name)?;
        let sql = Sql::new(
            "SELECT d.id, apps.name, at, left_lake, left_edges, EXISTS (
                SELECT 1 FROM forks JOIN databases made ON made.id = copy
                JOIN erasures its ON its.db = copy
                WHERE source = d.id AND made.hidden AND (its.left_lake ISNULL OR its.left_edges ISNULL)
             ) OR NOT d.hidden AND EXISTS (
                SELECT 1 FROM databases made JOIN erasures its ON its.db = made.id
                WHERE made.name = d.name AND made.hidden AND (made.id < d.id OR its.at <= erasures.at)
                AND (its.left_lake ISNULL OR its.left_edges ISNULL)
             ), waits_for
             FROM databases d JOIN erasures ON erasures.db = d.id LEFT JOIN apps ON apps.id = d.app
             WHERE d.name = ? ORDER BY d.hidden, d.id DESC",
        );
        let within = self.net().config().lake.erase_time();
        let describe = |row: &mut Row| {
            let (id, app, at): (DbId, Option<String>, Timestamp) =
                (row.get(), row.get(), row.get());
            let (lake, edges): (Option<Timestamp>, Option<Timestamp>) = (row.get(), row.get());
            let text = |time: Option<Timestamp>| time.map(|time| time.to_string());
            let completed = lake.zip(edges).map(|(lake, edges)| lake.max(edges));
            let awaits_a_fork = row.flag();
            let completed = completed.filter(|_| !awaits_a_fork);
            json!({
                "name": name, "id": id, "app": app, "erased": true, "erased_at": at.to_string(),
                "due_at": at.plus(within).to_string(), "left_bucket_at": text(lake),
                "left_edges_at": text(edges), "waits_for": row.get::<Option<String>>(),
                "complete": completed.is_some(), "completed_at": text(completed),
            })
        };
        self.catalog().read(sql.bind(name), describe).await
    }

    /// Says more of a name that no database has, if the last that had it was erased.
    pub(crate) async fn unless_erased(&self, name: &str, caller: &Grant, error: Error) -> Error {
        if error.code != Code::NotFound || self.net().erased().count() == 0 {
            return error;
        }
        let (plan, erasures) =
            futures::join!(self.plan_erasure(name, None), self.noted_erasures_of(name));
        let plan = plan.ok().filter(|plan| {
            caller.only_app().is_none() || caller.check_app(plan.database.app.as_deref()).is_ok()
        });
        let is_last = |it: &Value| plan.as_ref().is_some_and(|plan| it["id"] == plan.database.id.0);
        let Some(erasure) = erasures.unwrap_or_default().into_iter().find(is_last) else {
            return error;
        };
        let time = |key| erasure[key].as_str();
        let bytes = match time("completed_at") {
            Some(time) => format!("had left the bucket and the edges by {time}"),
            None => format!("are due to go by {}", time("due_at").unwrap_or_default()),
        };
        let at = time("erased_at").unwrap_or_default();
        Code::Erased.error(format!("{name} was erased at {at}, and its bytes {bytes}"))
    }
}
