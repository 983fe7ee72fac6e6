//! This node's copy of the catalog's list of the apps and databases that take Python's `libsql`.
//!
//! It is kept on the node's disk, so it holds in a region that is cut off, even across a restart. The node
//! that changes the list has all others read it again, and each also does so every few seconds.

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::{Router, Sql, Timeouts};
use tidewater_model::{AppId, Code, DbId, Result};
use tidewater_net::{FileKind, Service, read_what_is_left, write_file};
use tidewater_threads::workers::{self, Priority};

const FILE: &str = "python-libsql-1";
const READ_EVERY: Duration = Duration::from_secs(5);
/// The gap while the node has no copy at all.
const FIRST_READ_EVERY: Duration = Duration::from_millis(250);
/// How long a request waits for a newer copy.
const PATIENCE: Duration = Duration::from_secs(5);

/// Until the catalog has a setting's table, everything that exists takes the client.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct List {
    has_app_setting: bool,
    has_database_setting: bool,
    apps: BTreeSet<AppId>,
    /// Databases with no app take the client up to this id, unless an operator has chosen.
    last_older: DbId,
    chosen: BTreeMap<DbId, bool>,
}

impl List {
    /// `None` for what has been made since a list that has no setting for it.
    fn allows(&self, db: DbId, app: Option<AppId>) -> Option<bool> {
        let (is_allowed, has_setting) = match app {
            Some(app) => (self.apps.contains(&app), self.has_app_setting),
            None => {
                let is_allowed = self.chosen.get(&db).copied().unwrap_or(db <= self.last_older);
                (is_allowed, self.has_database_setting)
            }
        };
        (is_allowed || has_setting).then_some(is_allowed)
    }
}

pub struct Setting {
    router: Router,
    list: RwLock<Option<List>>,
    /// What the file has. Holding this keeps an older reading from replacing a newer one.
    stored: tokio::sync::Mutex<String>,
}

impl Setting {
    pub fn start(router: Router) -> io::Result<Arc<Self>> {
        let text = read_what_is_left(&router.net().my_config().dir, FILE)?;
        let list = RwLock::new(unsealed(&text));
        let setting = Arc::new(Self { router, list, stored: text.into() });
        let served = setting.clone();
        setting.router.net().answer(Service::PythonSetting, 16, move |_, (): ()| {
            let setting = served.clone();
            async move { _ = setting.read().await }
        });
        tokio::spawn(setting.clone().keep_reading());
        Ok(setting)
    }

    pub async fn allows(&self, db: DbId, app: Option<AppId>) -> Result<bool> {
        let look_up = || self.list.read().as_ref()?.allows(db, app);
        if let Some(is_allowed) = look_up() {
            return Ok(is_allowed);
        }
        _ = tokio::time::timeout(PATIENCE, self.read()).await;
        look_up().ok_or_else(|| {
            Code::Unavailable.error(
                "this node has yet to learn from the catalog whether this database takes Python's \
                 libsql: try again, or use the Python package `tidewater`",
            )
        })
    }

    pub fn is_for_apps(&self) -> bool {
        self.list.read().as_ref().is_some_and(|list| list.has_app_setting)
    }

    async fn keep_reading(self: Arc<Self>) {
        loop {
            _ = self.read().await;
            let has_none = self.list.read().is_none();
            tokio::time::sleep(if has_none { FIRST_READ_EVERY } else { READ_EVERY }).await;
        }
    }

    async fn read(&self) -> Result<()> {
        let mut stored = self.stored.lock().await;
        let list = self.ask_catalog().await?;
        let text = sealed(&list);
        *self.list.write() = Some(list);
        if text != *stored {
            let (path, contents) = (self.router.net().my_config().dir.join(FILE), text.clone());
            let write = move || write_file(&path, contents, FileKind::Public);
            match workers::run(Priority::Node, write).await {
                Ok(()) => *stored = text,
                Err(error) => tracing::warn!(%error, "{FILE} can't be written"),
            }
        }
        Ok(())
    }

    async fn ask_catalog(&self) -> Result<List> {
        let catalog = self.router.catalog().within(Timeouts::STATUS);
        // What exists is read with the tables, so none of it is newer than a table that is missing.
        let [mut tables, mut all_apps, mut last_db] = catalog
            .read_all([
                "SELECT name FROM sqlite_schema WHERE name IN ('python_libsql', 'python_older')",
                "SELECT id FROM apps
                 WHERE NOT EXISTS (SELECT 1 FROM sqlite_schema WHERE name = 'python_libsql')",
                "SELECT coalesce(max(id), 0) FROM databases",
            ]
            .map(Sql::new))
            .await?;
        let tables = Vec::from_iter(tables.iter_mut().map(|row| row.get::<String>()));
        let mut list = List {
            has_app_setting: tables.iter().any(|it| it == "python_libsql"),
            has_database_setting: tables.iter().any(|it| it == "python_older"),
            apps: all_apps.iter_mut().map(|row| row.get()).collect(),
            last_older: last_db[0].get(),
            chosen: BTreeMap::new(),
        };
        if list.has_app_setting {
            let apps = catalog.read(Sql::new("SELECT app FROM python_libsql"), |row| row.get());
            list.apps = apps.await?.into_iter().collect();
        }
        if list.has_database_setting {
            let queries = [
                "SELECT coalesce(max(last_db), 0) FROM python_older",
                "SELECT db, is_allowed FROM python_databases JOIN databases ON id = db
                 WHERE state != 'deleted'",
            ];
            let [mut older, mut chosen] = catalog.read_all(queries.map(Sql::new)).await?;
            list.last_older = older[0].get();
            list.chosen = chosen.iter_mut().map(|row| (row.get(), row.flag())).collect();
        }
        Ok(list)
    }
}

/// A checksum, and then JSON. A damaged file counts as none.
fn sealed(list: &List) -> String {
    let json = serde_json::to_string(list).expect("its keys are numbers");
    format!("{:08x} {json}", crc32fast::hash(json.as_bytes()))
}

fn unsealed(text: &str) -> Option<List> {
    serde_json::from_str(text.split_once(' ')?.1).ok().filter(|list| sealed(list) == text)
}

#[test]
fn a_copy_is_read_back_unless_it_is_damaged() {
    let list = List {
        has_app_setting: true,
        has_database_setting: false,
        apps: [AppId(7)].into(),
        last_older: DbId(20),
        chosen: [(DbId(5), false)].into(),
    };
    let text = sealed(&list);
    assert_eq!(unsealed(&text.replace("20", "21")), None);
    assert_eq!(unsealed(&text).as_ref(), Some(&list));
    assert_eq!([20, 21].map(|db| list.allows(DbId(db), None)), [Some(true), None]);
    assert_eq!([7, 8].map(|app| list.allows(DbId(1), Some(AppId(app)))), [Some(true), Some(false)]);
}
