//! A home computes by the newest version that its database has taken, whoever reads it. So during a stage,
//! some databases have other formulas and types than the version that analysts see.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_lake::App;
use tidewater_model::schema::AppVersion;
use tidewater_model::{DbId, Result};

#[derive(Debug, Serialize, Deserialize)]
pub struct Staged<T> {
    /// Those that had taken the staged version at the query's moment.
    pub databases: BTreeSet<DbId>,
    pub(super) copy: T,
}

impl<T: PartialEq> Staged<T> {
    /// `None` unless a staged version gives another copy than the `released` one. It has no databases yet.
    pub(super) fn of(
        app: &App,
        released: &T,
        copy_at: impl Fn(&AppVersion) -> Result<T>,
    ) -> Result<Option<Self>> {
        let copy = app.staged.as_deref().map(copy_at).transpose()?.filter(|it| it != released);
        Ok(copy.map(|copy| Self { databases: BTreeSet::new(), copy }))
    }
}
