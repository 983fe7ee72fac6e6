//! What a reseed does with each database, and which of those steps its operator has agreed to.

use serde::Serialize;
use std::collections::BTreeSet;
use tidewater_control::Listing;
use tidewater_lake::Database;
use tidewater_model::home::DatabaseInfo;
use tidewater_model::{DbId, GroupId};

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Action {
    /// The lake's rows become the home's.
    Reseed,
    /// It is rebuilt from the lake.
    Recover,
    /// This group's copy goes, as the database has moved on from it.
    DropCopy,
    /// One side has deleted it, and so the other does too.
    Delete,
    /// Neither side has it any more, so its name is freed.
    Forget,
}

/// What is done with one database, and what each side had.
#[derive(Debug, Serialize)]
pub(super) struct Step {
    pub id: DbId,
    pub name: String,
    pub group: GroupId,
    pub action: Action,
    pub home_position: Option<String>,
    pub lake_position: Option<String>,
    pub lake_time: Option<String>,
    pub rows_deleted: Option<u64>,
    pub rows_inserted: Option<u64>,
    /// A copy goes that has writes which may be nowhere else. No other step loses anything for good.
    pub discards_writes: bool,
}

/// Whose writes may be discarded.
#[derive(Clone)]
pub(super) enum Consent {
    Any,
    Only(BTreeSet<DbId>),
}

impl Consent {
    pub fn covers(&self, step: &Step) -> bool {
        match self {
            Self::Any => true,
            Self::Only(databases) => !step.discards_writes || databases.contains(&step.id),
        }
    }
}

impl Step {
    pub fn warning(&self) -> String {
        format!(
            "as a copy of {} would go that has writes which may be nowhere else: to accept that, run \
             it again with --yes, or with \"yes\": true over HTTP",
            self.name
        )
    }

    fn new((id, name): (DbId, &str), group: GroupId, action: Action) -> Self {
        let (home_position, lake_position, lake_time, rows_deleted, rows_inserted) =
            Default::default();
        Self {
            id,
            name: name.into(),
            group,
            action,
            home_position,
            lake_position,
            lake_time,
            rows_deleted,
            rows_inserted,
            discards_writes: false,
        }
    }

    pub fn forgetting(listing: &Listing) -> Self {
        Self::new((listing.db, &listing.name), listing.home, Action::Forget)
    }

    pub fn between(
        action: Action,
        group: GroupId,
        home: Option<&DatabaseInfo>,
        lake: Option<&Database>,
    ) -> Self {
        let known = home.map(|it| (it.db, &*it.name)).or(lake.map(|it| (it.db, &*it.name)));
        Self {
            home_position: home.map(|it| it.position.to_string()),
            lake_position: lake.map(|it| it.position().to_string()),
            lake_time: lake.map(|it| it.last.time.to_string()),
            ..Self::new(known.unwrap_or_default(), group, action)
        }
    }
}

/// A delete may be decided in one step and carried out in another. It is reported once.
pub(super) fn as_reported(mut steps: Vec<Step>) -> Vec<Step> {
    let mut deleted = BTreeSet::new();
    steps.retain(|it| it.action != Action::Delete || deleted.insert((it.id, it.group)));
    steps
}

#[test]
fn consent_covers_only_the_databases_that_it_names() {
    let step = |id, discards_writes| Step {
        discards_writes,
        ..Step::new((DbId(id), "acme"), GroupId(2), Action::Delete)
    };
    let (named, steps) =
        (Consent::Only([DbId(7)].into()), [step(7, true), step(8, true), step(8, false)]);
    assert_eq!(steps.each_ref().map(|it| named.covers(it)), [true, false, true]);
    assert!(steps.iter().all(|it| Consent::Any.covers(it)));
}
