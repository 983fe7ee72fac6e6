//! An app's versions as they are stored and sent.
//!
//! A version repeats nearly all of the one before, so it is stored as its differences from that, with
//! a checkpoint now and then. Its publisher works those out once, and the catalog, the groups and the
//! lake all keep the same bytes. See `journal/versions-as-changes.md`.

mod difference;
#[cfg(test)]
mod tests;

use crate::changes::Changes;
use crate::rollout::Rollout;
use crate::schema::AppVersion;
use crate::{AppId, TableId, Timestamp, Version};
use bytes::Bytes;
use difference::Difference;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_formats::codec;

/// These bound the work of reading a version.
const CHAIN_VERSIONS: usize = 64;
const CHAIN_BYTES: usize = 256 << 10;
/// The last format of plans that 0.3.1 or earlier wrote.
const LAST_UNCHAINED_FORMAT: u8 = 4;

const WITHDRAWING: &str = "-- Withdraws version ";

/// The text of a version that takes a release back. It is the record of which one.
pub fn withdrawing(release: Version) -> String {
    format!("{WITHDRAWING}{release}.\n")
}

pub type Revision = (Version, Timestamp);

/// Its public fields are as in [`AppVersion`], and cost nothing to read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredVersion {
    pub app: AppId,
    pub app_name: String,
    pub version: Version,
    pub published_at: Timestamp,
    pub locked: bool,
    pub oldest_live: Version,
    pub restated: Vec<TableId>,
    pub changes_rows: bool,
    pub plan_format: u8,
    /// The lowest of this version's and those before it, or zero if that is unknown.
    pub first_plan_format: u8,
    /// Stands for all that this version and those before it say.
    pub digest: u64,
    /// The digest of the version that it differs from. A checkpoint has none.
    pub base: Option<u64>,
    /// It differs from nothing, so that it can be read alone.
    sql: Difference,
    definition: Difference,
    image: Difference,
    #[serde(default)]
    pub withdraws: bool,
    /// It alone may change, so the digest leaves it out. Without one, the version is for all databases.
    #[serde(default)]
    pub rollout: Option<Arc<Rollout>>,
}

/// A new database at one version.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Image {
    /// The delta that makes its pages from none.
    pub pages: Bytes,
    /// The inserts of all the rows that the migrations leave in it.
    pub rows: Changes,
    /// Whether the migrations drew random numbers, so that each real database must draw its own.
    pub has_drawn: bool,
    /// The versions whose migrations such a database must run. The others find nothing to do in it.
    pub replayed: BTreeSet<Version>,
    /// The tables that may have rows in it, whatever it draws.
    pub filled: BTreeSet<TableId>,
}

impl StoredVersion {
    /// A checkpoint that knows nothing of earlier versions, and has no image.
    pub fn alone(version: &AppVersion) -> Self {
        Chain::default().next(version)
    }

    pub fn sql(&self) -> String {
        String::from_utf8(difference::apply([&self.sql])).expect("it was text")
    }

    /// The release that it takes back, along with every version since.
    pub fn withdrawn_release(&self) -> Option<Version> {
        let text = self.withdraws.then(|| self.sql())?;
        let number =
            text.strip_prefix(WITHDRAWING).and_then(|it| it.split_once('.')?.0.parse().ok());
        Some(Version(number.unwrap_or(self.version.0 - 1)))
    }

    /// Zero if it has no rollout.
    pub fn rollout_changed_at(&self) -> Timestamp {
        self.rollout.as_ref().map(|it| it.changed_at).unwrap_or_default()
    }

    /// Rises with each of an app's versions, and with each change to the newest one's rollout.
    pub fn revision(&self) -> Revision {
        (self.version, self.rollout_changed_at())
    }

    /// Whether `other` is this very version, from before a change to its rollout.
    pub fn has_later_rollout_than(&self, other: &Self) -> bool {
        (self.version, self.published_at) == (other.version, other.published_at)
            && self.revision() > other.revision()
    }

    pub fn has_image(&self) -> bool {
        self.image.bytes() > 0
    }

    /// Whether 0.3.1 or earlier published it. The catalog and the lake may have such a version whole.
    pub fn is_converted(&self) -> bool {
        self.plan_format <= LAST_UNCHAINED_FORMAT
    }

    /// About how much room it takes.
    pub fn bytes(&self) -> usize {
        64 + self.sql.bytes() + self.definition.bytes() + self.image.bytes()
    }
}

/// A checkpoint, and the versions that follow it up to the next.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Chain(pub Vec<Arc<StoredVersion>>);

impl Chain {
    /// How to store the version that comes after these. It has no image yet.
    pub fn next(&self, version: &AppVersion) -> StoredVersion {
        let last = self.0.last();
        let base = last.filter(|last| self.has_room() && may_differ_from(version, last));
        let before = base.map(|it| self.read(it.version, |it| &it.definition)).unwrap_or_default();
        let definition = codec::encode(&AppVersion { sql: String::new(), ..version.clone() });
        let first_plan_format = match last {
            None if version.version > Version(1) => 0,
            _ => last.map_or(u8::MAX, |it| it.first_plan_format).min(version.plan_format()),
        };
        StoredVersion {
            app: version.app,
            app_name: version.app_name.clone(),
            version: version.version,
            published_at: version.published_at,
            locked: version.locked,
            oldest_live: version.oldest_live,
            restated: version.restated.clone(),
            changes_rows: version.changes_rows(),
            plan_format: version.plan_format(),
            first_plan_format,
            digest: digest(last.map_or(0, |it| it.digest), &[&definition, version.sql.as_bytes()]),
            base: base.map(|it| it.digest),
            sql: Difference::between(&[], version.sql.as_bytes()),
            definition: Difference::between(&before, &definition),
            image: Difference::default(),
            withdraws: version.withdraws,
            rollout: None,
        }
    }

    /// Gives the last version its image.
    pub fn add_image(&mut self, image: &Image) {
        let mut last = Arc::unwrap_or_clone(self.0.pop().expect("a version"));
        let before = self.0.last().map(|it| self.read(it.version, |it| &it.image));
        let image = codec::encode(image);
        last.image = Difference::between(&before.unwrap_or_default(), &image);
        last.digest = digest(last.digest, &[&image]);
        self.0.push(Arc::new(last));
    }

    pub fn get(&self, version: Version) -> Option<&Arc<StoredVersion>> {
        self.0.get(version.0.checked_sub(self.0.first()?.version.0)? as usize)
    }

    pub fn version(&self, version: Version) -> Option<AppVersion> {
        let sql = self.get(version)?.sql();
        let definition = codec::decode(&self.read(version, |it| &it.definition));
        Some(AppVersion { sql, ..definition.expect("checksums guard every version") })
    }

    pub fn image(&self, version: Version) -> Option<Image> {
        self.get(version).filter(|it| it.has_image())?;
        let image = codec::decode(&self.read(version, |it| &it.image));
        Some(image.expect("checksums guard every version"))
    }

    fn read(&self, version: Version, part: fn(&StoredVersion) -> &Difference) -> Vec<u8> {
        difference::apply(self.0.iter().take_while(|it| it.version <= version).map(|it| part(it)))
    }

    /// A large checkpoint is repeated only once the changes to it are as large.
    fn has_room(&self) -> bool {
        let changes: usize = self.0[1..].iter().map(|it| it.bytes()).sum();
        self.0.len() < CHAIN_VERSIONS && changes < CHAIN_BYTES.max(self.0[0].bytes())
    }
}

/// Each holder converts earlier versions for itself, so today's don't depend on how.
fn may_differ_from(version: &AppVersion, last: &StoredVersion) -> bool {
    !last.is_converted() || version.plan_format() <= LAST_UNCHAINED_FORMAT
}

fn digest(before: u64, parts: &[&[u8]]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&before.to_le_bytes());
    parts.iter().for_each(|part| _ = hasher.update(part));
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// The first of some versions, as many as suit one message.
pub fn first_page<'a>(
    versions: impl IntoIterator<Item = &'a Arc<StoredVersion>>,
) -> Vec<Arc<StoredVersion>> {
    const PAGE_BYTES: usize = 256 << 10;
    let mut bytes = 0;
    let fits = |it: &&Arc<StoredVersion>| {
        let is_first = bytes == 0;
        bytes += it.bytes();
        is_first || bytes <= PAGE_BYTES
    };
    versions.into_iter().take_while(fits).cloned().collect()
}
