//! A home computes by the newest version that its database has taken, whoever reads it. So some databases
//! may have [other formulas and types](OtherVersion) than the version that analysts see.

use crate::tables::OtherVersion;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_model::schema::AppVersion;
use tidewater_model::{DbId, Result};

/// The copies that differ from the released version's, each with the databases that go by it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Variants<T>(Vec<(BTreeSet<DbId>, T)>);

impl<T> Default for Variants<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: PartialEq> Variants<T> {
    pub fn of(
        others: &[OtherVersion],
        released: &T,
        copy_at: impl Fn(&AppVersion) -> Result<T>,
    ) -> Result<Self> {
        let mut all = Vec::new();
        for OtherVersion { version, databases } in others {
            let copy = copy_at(version)?;
            if copy != *released {
                all.push((databases.clone(), copy));
            }
        }
        Ok(Self(all))
    }

    pub fn copies(&self) -> impl Iterator<Item = &T> + Clone {
        self.0.iter().map(|it| &it.1)
    }

    /// The place of a database's copy, if the released one comes first.
    pub fn place_of(&self, db: DbId) -> usize {
        self.0.iter().position(|it| it.0.contains(&db)).map_or(0, |place| place + 1)
    }
}
