//! What the lake keeps in the store beside its Parquet files.
//!
//! `head` is the only object that ever changes. It names each shard's fresh files and manifest, and
//! the index of apps. Its size follows the number of shards and groups, not the length of history.

mod apps;
mod bundles;
mod erasures;
mod format;
mod head;
mod heirs;
mod lineage;
mod relief;
mod scrub;
mod shard;
mod underway;

pub use apps::{AppIndex, Apps, Directory, Held, Since};
pub use bundles::Unused;
pub(crate) use bundles::oldest_bundle;
pub use erasures::{ERASURES_FOLDER, Erasing, Erasure, ErasureBatch, Erasures};
pub(crate) use format::checked;
pub use format::{
    APPS_FOLDER, BUNDLE_FOLDER, HEAD_PATH, SHARDS_FOLDER, SHARED_FOLDER, STAMP_FOLDER,
    shard_folder, short_stamp_page_path, stamp_page_path,
};
pub use format::{Kind, ObjectId, Stored, version_path};
pub use head::{FreshPage, Group, Head, STAMPS_IN_PAGE, ShardHead, Stamp, Totals};
pub use heirs::{Heritage, Inherited, MOST_SHARDS, Split};
pub use lineage::Lineage;
pub use relief::Relief;
pub use scrub::{Object, Scrub};
pub use shard::{
    Archive, Defaults, File, Lane, LaneFiles, Mixed, Replaced, Run, ShardManifest, Span, Tail,
};
pub use underway::{Goal, Input, Step, Underway};
