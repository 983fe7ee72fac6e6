//! The cluster's version, which says what nodes may send and store.
//!
//! Each build speaks a range of them. It writes only what the cluster's version has, so the build before
//! it can take over again, until an operator finalizes the update. To add something:
//!
//! 1. If the last line of [`VERSIONS`] has come out, add a line.
//! 2. Wrap the new part in [`Since`]: `#[serde(default, skip_serializing_if = "Option::is_none")] field:
//!    Option<Since<5, T>>`, or `Variant(Since<5, T>)`. The golden bytes fail if you forget.
//! 3. Make it with the version of whatever holds it: a group's `State`, `Head`, a `Migration`, or else
//!    `Control::cluster_version`.
//!
//! A change in how migrations run goes by the version in their `Plan`. A step of the catalog's tables names
//! its version in its first line.

use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize};
use std::sync::LazyLock;
use std::{fmt, marker::PhantomData};

/// Each cluster version, with the first version of Tidewater that speaks it.
pub const VERSIONS: &[(ClusterVersion, &str)] = &[
    // Also that of all data from 0.3.1 and earlier.
    (ClusterVersion(1), "0.4.0"),
    // Each group logs who leads it.
    (ClusterVersion(2), "0.4.0"),
    // The facts that 0.4.1's fixes record.
    (ClusterVersion(3), "0.4.1"),
    // Sync at the home, declared types for analysts, and LSNs that are never reused under a name.
    (ClusterVersion(4), "0.5.0"),
    // The facts that 0.5.1's fixes record, and their rules for new releases.
    (ClusterVersion(5), "0.5.1"),
];

/// The oldest cluster version that this build serves. A cluster that is older must stop all its nodes, and has
/// this version from the moment that they start again, whatever its stored data says.
pub const OLDEST_SERVED: ClusterVersion = ClusterVersion(3);

/// The version of Tidewater.
pub const TIDEWATER: &str = env!("CARGO_PKG_VERSION");

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(pub u32);

/// Stored data that names no version is of the first.
impl Default for ClusterVersion {
    fn default() -> Self {
        VERSIONS[0].0
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The cluster versions that a build speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spoken {
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

static OURS: LazyLock<Spoken> = LazyLock::new(|| {
    let pretended = std::env::var("TIDEWATER_SPEAKS").ok().filter(|_| cfg!(debug_assertions));
    pretended.map_or(Spoken::BUILT, |text| Spoken::parse(&text).expect("a range, such as 3-4"))
});

impl Spoken {
    pub const BUILT: Self = Self { oldest: OLDEST_SERVED, newest: VERSIONS[VERSIONS.len() - 1].0 };

    /// With `TIDEWATER_SPEAKS=3-3`, a build with debug assertions stands in for another, so that tests
    /// need no second one. It then panics at anything newer. See journal/updates.md.
    pub fn ours() -> Self {
        *OURS
    }

    fn parse(text: &str) -> Option<Self> {
        let (oldest, newest) = text.split_once('-')?;
        let [oldest, newest] = [oldest, newest].map(|it| it.parse().ok().map(ClusterVersion));
        Some(Self { oldest: oldest?, newest: newest? })
    }

    pub fn has(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// The highest that both know.
    pub fn shared_with(self, other: Self) -> Option<ClusterVersion> {
        Some(self.newest.min(other.newest)).filter(|it| self.has(*it) && other.has(*it))
    }
}

impl fmt::Display for Spoken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => self.newest.fmt(f),
            false => write!(f, "{} to {}", self.oldest, self.newest),
        }
    }
}

impl ClusterVersion {
    /// For stored data that says this version. A build that went on would drop the fields that it skips.
    pub fn check_is_known(self) -> Result<(), crate::Unreadable> {
        match self <= Spoken::ours().newest {
            true => Ok(()),
            false => Err(crate::Unreadable::Finalized(self)),
        }
    }
}

/// A value that exists only from cluster version `V` on. It is encoded as the value alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(transparent)]
pub struct Since<const V: u32, T>(T);

impl<const V: u32, T> Since<V, T> {
    /// `None` until the cluster has been finalized at `V`.
    pub fn new(in_force: ClusterVersion, value: T) -> Option<Self> {
        (in_force.0 >= V).then_some(Self(value))
    }

    /// For a version that every cluster has.
    pub fn always(value: T) -> Self {
        const { assert!(V <= OLDEST_SERVED.0) };
        Self(value)
    }

    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Since<V, U> {
        Since(change(self.0))
    }

    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<const V: u32, T> std::ops::Deref for Since<V, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// serde takes only a constant for a type's name, so that of a [`Since`] is `V` of these.
const MARKS: &str = "++++++++++++++++++++++++++++++++++++++++++++++++++++++++++++++++";

/// The version of a [`Since`], from the name that it gives a deserializer.
pub fn version_in_name(name: &str) -> Option<ClusterVersion> {
    name.starts_with('+').then_some(ClusterVersion(name.len() as u32))
}

impl<'de, const V: u32, T: Deserialize<'de>> Deserialize<'de> for Since<V, T> {
    fn deserialize<D: Deserializer<'de>>(reader: D) -> Result<Self, D::Error> {
        let newest = Spoken::ours().newest;
        assert!(V <= newest.0, "a build of cluster version {newest} met a value of version {V}");
        reader.deserialize_newtype_struct(&MARKS[..V as usize], Inner(PhantomData)).map(Self)
    }
}

struct Inner<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Inner<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a value")
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, reader: D) -> Result<T, D::Error> {
        T::deserialize(reader)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn two_builds_share_the_highest_version_that_both_know() {
        let shared = |a, b| Spoken::parse(a)?.shared_with(Spoken::parse(b)?).map(|it| it.0);
        assert_eq!([shared("1-2", "2-3"), shared("2-3", "1-2")], [Some(2); 2]);
        assert_eq!([shared("2-3", "2-3"), shared("1-2", "3-4")], [Some(3), None]);
    }

    #[test]
    #[should_panic = "met a value of version 60"]
    fn a_build_that_stands_in_for_an_older_one_fails_on_anything_newer() {
        drop(codec::decode::<Since<60, u8>>(&codec::encode(&1)));
    }

    #[test]
    fn a_newer_value_cannot_be_made_early_and_takes_no_more_bytes() {
        assert_eq!(Since::<2, _>::new(ClusterVersion(1), "new"), None);
        let value = Since::<1, _>::new(ClusterVersion(1), "new").unwrap();
        assert_eq!(codec::encode(&value), codec::encode("new"));
        assert_eq!(codec::decode(&codec::encode("new")), Ok(value));
    }
}
