//! A new database's first pages, as the log has them. Every member has its app's images, so the log
//! need only name one.

use crate::entry::Effect;
use crate::pages::checksum;
use bytes::Bytes;
use tidewater_engine::{App, Commit, PAGE_BYTES};
use tidewater_formats::codec;
use tidewater_model::Version;

/// The checksums of the pages that a commit makes from none.
pub fn checks(commit: &Commit) -> Vec<u8> {
    let mut page = [0; PAGE_BYTES];
    let checks = commit.delta.patches().flat_map(|patch| {
        patch.apply(&mut page);
        checksum(&page).to_le_bytes()
    });
    checks.collect()
}

/// The image that a group last made databases from. They all share its bytes until a checkpoint.
#[derive(Default)]
pub struct LastImage {
    digest: Option<u64>,
    effect: Bytes,
}

impl LastImage {
    /// The encoded [`Effect`] that makes a database at a version.
    pub fn effect(&mut self, app: &App, version: Version) -> Bytes {
        let digest = app.stored(version).map(|it| it.digest);
        if self.digest != digest {
            let commit = Commit::of_image(app, version).expect("the version was logged before");
            let effect = codec::encode(&Effect::new(&commit, &checks(&commit))).into();
            *self = Self { digest, effect };
        }
        self.effect.clone()
    }
}
