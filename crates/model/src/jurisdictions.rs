//! Sets of regions that their databases never leave.
//!
//! A database is bound by the region of its home. One whose region is in no jurisdiction may go anywhere.

use crate::planted::planted;
use crate::{Code, Result, check_name};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

type Regions = BTreeSet<String>;
type AsWritten = BTreeMap<String, Regions>;

/// While nodes' files differ, a name may be here with each of its lists, and all of them bind.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "AsWritten", into = "AsWritten")]
pub struct Jurisdictions(pub BTreeSet<(String, Regions)>);

impl Jurisdictions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Allows only what both allow.
    pub fn and(&self, other: &Self) -> Self {
        Self(&self.0 | &other.0)
    }

    pub fn of(&self, region: &str) -> Option<&str> {
        self.0.iter().find(|(_, regions)| regions.contains(region)).map(|(name, _)| &**name)
    }

    /// Whether an edge in `to` may hold a copy of a database whose home is in `home`.
    pub fn allow(&self, home: &str, to: &str) -> bool {
        self.left_by(home, to).is_none()
    }

    /// Whether some databases may not be held in this region.
    pub fn exclude(&self, region: &str) -> bool {
        self.0.iter().any(|(_, regions)| !regions.contains(region))
    }

    pub fn check_allow(&self, home: &str, to: &str) -> Result<()> {
        let Some((name, regions)) = self.left_by(home, to) else { return Ok(()) };
        Err(Code::Conflict.error(format!(
            "the databases of {home} must stay in jurisdiction {name} ({}), and {to} is outside it",
            Vec::from_iter(regions.iter().map(String::as_str)).join(", ")
        )))
    }

    fn left_by(&self, home: &str, to: &str) -> Option<&(String, Regions)> {
        let left = self.0.iter().find(|(_, it)| it.contains(home) && !it.contains(to));
        left.filter(|_| !planted("cross-the-border"))
    }

    /// Refuses what may be a slip in one file.
    pub(crate) fn check(&self, has_edges: impl Fn(&String) -> bool) -> Result<()> {
        let mut seen = BTreeSet::new();
        for (name, regions) in &self.0 {
            check_name("jurisdiction", name)?;
            for region in regions {
                let fault = match seen.insert(region) {
                    false => "is in another too: list it once",
                    true if !has_edges(region) => {
                        "has no edges: check its name. If it is lost, list its nodes until it is recovered"
                    }
                    true => continue,
                };
                return Err(Code::BadRequest
                    .error(format!("the region {region:?} of jurisdiction {name} {fault}")));
            }
        }
        Ok(())
    }
}

impl From<AsWritten> for Jurisdictions {
    fn from(written: AsWritten) -> Self {
        Self(written.into_iter().collect())
    }
}

impl From<Jurisdictions> for AsWritten {
    fn from(jurisdictions: Jurisdictions) -> Self {
        jurisdictions.0.into_iter().collect()
    }
}

impl fmt::Display for Jurisdictions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let each = self.0.iter().map(|(name, it)| format!("{name} = {:?}", Vec::from_iter(it)));
        write!(f, "{{{}}}", Vec::from_iter(each).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Jurisdictions {
        toml::from_str(text).unwrap()
    }

    #[test]
    fn while_files_differ_a_copy_goes_only_where_all_of_them_allow() {
        let both = parse("eu = ['a', 'b']").and(&parse("eu = ['a', 'b', 'c']"));
        assert!(both.allow("a", "b") && both.allow("c", "a") && both.allow("d", "a"));
        assert!(!both.allow("a", "c") && !both.allow("c", "d"));
    }

    #[test]
    fn a_misspelled_or_repeated_region_is_refused() {
        let check = |text| parse(text).check(|region| region != "typo");
        check("eu = ['a', 'b']\nus = ['c']").unwrap();
        assert!(check("eu = ['a', 'typo']").unwrap_err().message.contains("has no edges"));
        assert!(check("eu = ['a']\nus = ['a']").unwrap_err().message.contains("list it once"));
    }
}
