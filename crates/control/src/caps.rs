//! Sets a database's caps: first in the catalog, and then in its home's log.
//!
//! The home's are in force. The catalog's are for a home that has missed or lost them, and the driver
//! sends them until it has them.

use crate::Control;
use crate::databases::{Described, Entry};
use futures::{StreamExt, stream};
use serde::{Deserialize, Deserializer};
use std::collections::BTreeMap;
use tidewater_catalog::{CATALOG_CLOCK, Row, Sql, Timeouts, json};
use tidewater_model::caps::DatedCaps;
use tidewater_model::home::GroupCall;
use tidewater_model::{AppId, Code, DbId, GroupId, Result};

const PAGE: usize = 1000;
const CALLS_AT_ONCE: usize = 64;

/// What is left out stays as it is.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Patch {
    #[serde(default, deserialize_with = "given")]
    max_bytes: Option<Option<u64>>,
    #[serde(default, deserialize_with = "given")]
    suspended: Option<bool>,
}

fn given<'de, D: Deserializer<'de>, T: Deserialize<'de>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

impl Patch {
    fn check(&self) -> Result<()> {
        let message = match (self.max_bytes, self.suspended) {
            (None, None) => "give `max_bytes`, `suspended` or both",
            (Some(Some(bytes)), _) if !(1..=i64::MAX as u64).contains(&bytes) => {
                "give a largest size from 1 byte to under 8 EiB, or null for none"
            }
            _ => return Ok(()),
        };
        Err(Code::BadRequest.error(message))
    }
}

fn select(databases: &[DbId]) -> Sql {
    let sql = Sql::new(
        "SELECT db, max_bytes_at, max_bytes, suspended_at, suspended, unsent_since FROM caps
         WHERE db IN (SELECT value FROM json_each(?))",
    );
    sql.bind(json(&databases))
}

fn caps_in(row: &mut Row) -> DatedCaps {
    DatedCaps { max_bytes: (row.get(), row.get()), suspended: (row.get(), row.flag()) }
}

/// Each mark differs from the one before, so that whoever has sent earlier caps doesn't clear it.
fn mark_unsent(condition: &str) -> Sql {
    Sql::new(format!(
        "UPDATE caps SET unsent_since = max({CATALOG_CLOCK}, max_bytes_at, suspended_at,
            coalesce(unsent_since, 0) + 1) WHERE {condition}"
    ))
}

impl Control {
    pub(crate) async fn set_caps(
        &self,
        name: &str,
        only_app: Option<AppId>,
        patch: Patch,
    ) -> Result<Described> {
        patch.check()?;
        let entry = self.entry_in(name, only_app).await?;
        let set = |column: &str, is_given: bool| {
            let sql = Sql::new(format!(
                "UPDATE caps SET {column} = ?3, {column}_at = max({CATALOG_CLOCK}, {column}_at + 1)
                 WHERE db = ?1 AND ?2"
            ));
            sql.bind(entry.db).bind(is_given)
        };
        let statements = [
            Sql::new("INSERT OR IGNORE INTO caps (db) VALUES (?)").bind(entry.db),
            set("max_bytes", patch.max_bytes.is_some()).bind(patch.max_bytes),
            set("suspended", patch.suspended.is_some()).bind(patch.suspended),
            mark_unsent("db = ?").bind(entry.db),
        ];
        self.catalog().write(statements).await?;
        let sent = async {
            self.send_caps(std::slice::from_ref(&entry)).await?;
            self.describe_entry(&entry).await
        };
        sent.await.map_err(|error| match error.code {
            Code::NotFound => error,
            _ => Code::OutcomeUnknown
                .error(format!("this will hold for {name} once its home answers: {error}")),
        })
    }

    /// Sends the caps that a group's databases may lack.
    pub(crate) async fn finish_caps(&self, group: GroupId) -> Result<()> {
        let mut after = DbId(0);
        loop {
            let sql = Entry::select(
                "d.id IN (SELECT db FROM caps INDEXED BY caps_unsent WHERE unsent_since NOTNULL)
                 AND +d.home = ? AND +d.id > ? ORDER BY d.id LIMIT ?",
            );
            let sql = sql.bind(group).bind(after).bind(PAGE);
            let entries = self.catalog().read(sql, Entry::read).await?;
            let Some(last) = entries.last() else { return Ok(()) };
            after = last.db;
            self.send_caps(&entries).await?;
        }
    }

    async fn send_caps(&self, entries: &[Entry]) -> Result<()> {
        let routes = BTreeMap::from_iter(entries.iter().map(|it| (it.db, &it.home)));
        let sql = select(&Vec::from_iter(routes.keys().copied()));
        let rows = self.catalog().read(sql, |row| (row.get(), caps_in(row), row.get())).await?;
        let send = async |(db, caps, mark): (DbId, DatedCaps, Option<i64>)| {
            let (mut home, call) =
                (self.router().home(db, routes[&db]), GroupCall::SetCaps(db, caps));
            match self.router().call_home(&mut home, call, Timeouts::COMMIT).await {
                Err(error) if error.code != Code::NotFound => Err(error),
                _ => Ok((db, mark)),
            }
        };
        let calls: Vec<_> = rows.into_iter().map(&send).collect();
        let outcomes: Vec<_> = stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).collect().await;
        let sent = Sql::new(
            "UPDATE caps SET unsent_since = NULL FROM json_each(?) sent
             WHERE db = sent.value->>0 AND +unsent_since = sent.value->>1",
        );
        let sent = sent.bind(json(&Vec::from_iter(outcomes.iter().flatten())));
        self.catalog().write([sent]).await?;
        outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))
    }

    /// For databases whose homes have just taken them back, or made them again.
    pub(crate) async fn resend_caps(&self, databases: &[DbId]) -> Result<()> {
        let among = "IN (SELECT value FROM json_each(?))";
        let statements =
            [mark_unsent(&format!("db {among}")), Entry::select(&format!("d.id {among}"))];
        let [_, mut rows] =
            self.catalog().write(statements.map(|it| it.bind(json(&databases)))).await?;
        self.send_caps(&Vec::from_iter(rows.iter_mut().map(Entry::read))).await
    }

    /// Those of these databases that have ever had any.
    pub async fn caps_of(&self, databases: &[DbId]) -> Result<BTreeMap<DbId, DatedCaps>> {
        let rows = self.catalog().read(select(databases), |row| (row.get(), caps_in(row))).await?;
        Ok(rows.into_iter().collect())
    }

    /// Takes in the caps that homes or another catalog have. Wherever they differ from this catalog's,
    /// the later ones stand, and the driver sends them to the home.
    pub async fn merge_caps(&self, others: &[(DbId, DatedCaps)]) -> Result<()> {
        for page in others.chunks(PAGE) {
            let ours = self.caps_of(&Vec::from_iter(page.iter().map(|it| it.0))).await?;
            let differs =
                |it: &&(DbId, DatedCaps)| ours.get(&it.0).copied().unwrap_or_default() != it.1;
            let rows = page.iter().filter(differs).map(|(db, it)| (db, it.max_bytes, it.suspended));
            let rows = Vec::from_iter(rows);
            if rows.is_empty() {
                continue;
            }
            let merge = |column: &str, place: u8| {
                Sql::new(format!(
                    "UPDATE caps SET {column}_at = value->{place}->>0, {column} = value->{place}->>1
                     FROM json_each(?) WHERE db = value->>0 AND {column}_at < value->{place}->>0"
                ))
            };
            let statements = [
                Sql::new("INSERT OR IGNORE INTO caps (db) SELECT value->>0 FROM json_each(?)"),
                merge("max_bytes", 1),
                merge("suspended", 2),
                mark_unsent("db IN (SELECT value->>0 FROM json_each(?))"),
            ];
            self.catalog().write(statements.map(|it| it.bind(json(&rows)))).await?;
        }
        Ok(())
    }
}
