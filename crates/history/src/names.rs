//! Which databases have had a name, while the catalog is away.
//!
//! The lake has every database's name, but no index of them. So one scan serves all who are waiting,
//! and what it finds is kept. A later database takes a name only once the earlier is deleted, so a list
//! is whole for a moment at which its newest had not been.

use crate::History;
use quick_cache::sync::Cache;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_catalog::batch::{Batcher, batcher};
use tidewater_catalog::no_such_database;
use tidewater_lake::Lake;
use tidewater_model::{Code, DbId, Moment, Result};

const CACHED_NAMES: usize = 100_000;
const NAMES_IN_A_SCAN: usize = 10_000;

pub struct Names {
    known: Cache<String, Vec<DbId>>,
    scans: Batcher<String, Vec<DbId>>,
}

impl Names {
    pub fn new(lake: Lake) -> Self {
        let (scans, batches) = batcher();
        batches.serve(NAMES_IN_A_SCAN, 1, move |names| scan(lake.clone(), names));
        Self { known: Cache::new(CACHED_NAMES), scans }
    }

    pub fn clear(&self) {
        self.known.clear();
    }

    async fn look_up(&self, name: &str) -> Result<Vec<DbId>> {
        let found = self.scans.submit(name.into()).await?;
        self.known.insert(name.into(), found.clone());
        Ok(found)
    }
}

async fn scan(lake: Lake, names: Vec<String>) -> Result<Vec<Vec<DbId>>> {
    let (wanted, mut ids) = (BTreeSet::from_iter(&names), BTreeMap::<_, Vec<_>>::new());
    let found = lake.databases(|it| it.first_lsn.is_some() && wanted.contains(&it.name)).await?;
    found.into_values().rev().for_each(|it| ids.entry(it.name).or_default().push(it.db));
    Ok(names.iter().map(|name| ids.get(name).cloned().unwrap_or_default()).collect())
}

impl History {
    /// Those that have had the name, newest first. One that took it after the moment may be left out.
    pub(crate) async fn candidates(&self, name: &str, moment: Option<Moment>) -> Result<Vec<DbId>> {
        match self.0.control.router().incarnations_promptly(name).await {
            Err(error) if error.code == Code::Unavailable => {
                self.candidates_in_lake(name, moment).await
            }
            known => Ok(known?.iter().map(|one| one.db).collect()),
        }
    }

    pub(crate) async fn candidates_in_lake(
        &self,
        name: &str,
        moment: Option<Moment>,
    ) -> Result<Vec<DbId>> {
        self.forget_lost_history();
        let (lake, names) = (&self.0.lake, &self.0.names);
        let (by, owner) = match moment {
            Some(Moment::Record { db, .. }) => (Some(Moment::Time(lake.now())), db),
            _ => (moment, None),
        };
        let mut known = names.known.get(name).unwrap_or_default();
        if !self.suffices(&known, by, owner).await? {
            known = names.look_up(name).await?;
        }
        if !self.suffices(&known, by, owner).await? {
            // Any group may have made a later one.
            lake.view(by).await?;
            known = names.look_up(name).await?;
        }
        match moment {
            Some(Moment::Record { .. }) if known.is_empty() => Err(no_such_database(name)),
            _ => Ok(known),
        }
    }

    async fn suffices(
        &self,
        known: &[DbId],
        by: Option<Moment>,
        owner: Option<DbId>,
    ) -> Result<bool> {
        Ok(match (owner, known.first()) {
            (Some(owner), _) => known.contains(&owner),
            (None, Some(newest)) => {
                self.0.lake.database(*newest, by).await?.is_none_or(|it| !it.is_deleted())
            }
            (None, None) => false,
        })
    }
}
