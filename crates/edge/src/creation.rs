//! A new database's first pages, as the log has them. Every member has its app's images, so the log
//! need only name one.

use crate::entry::{Effect, Item};
use crate::pages::checksum;
use crate::versions::Apps;
use bytes::Bytes;
use tidewater_engine::{Commit, PAGE_BYTES};
use tidewater_model::Version;
use tidewater_model::home::NewDatabase;

/// The checksums of the pages that a commit makes from none.
pub fn checks(commit: &Commit) -> Vec<u8> {
    let mut page = [0; PAGE_BYTES];
    let checks = commit.delta.patches().flat_map(|patch| {
        patch.apply(&mut page);
        checksum(&page).to_le_bytes()
    });
    checks.collect()
}

/// The [`Item::Create`] that an [`Item::CreateFromImage`] stands for.
pub fn spelled_out(apps: &Apps, databases: Vec<NewDatabase>, version: Version) -> Bytes {
    let commit = databases[0].app.and_then(|app| Commit::of_image(apps.get(&app)?, version));
    let commit = commit.expect("the version was logged before");
    Item::Create { databases, effect: Effect::new(&commit, &checks(&commit)) }.to_vec().into()
}
