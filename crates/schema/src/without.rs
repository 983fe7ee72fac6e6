//! An app as it would be if some of its releases had changed only the schema.

use crate::App;
use crate::plan::Plan;
use crate::storage::TreeKey;
use std::sync::Arc;
use tidewater_model::schema::AppVersion;
use tidewater_model::{Result, TableId, Version};

impl App {
    /// The versions after this one whose migrations may change rows. None of them may be packed.
    pub fn changing_rows(&self, after: Version) -> impl Iterator<Item = Version> {
        let later = self.versions().iter().filter(move |version| version.version > after);
        later.filter(|version| Plan::has_stages(version)).map(|version| version.version)
    }

    /// The tables whose rows a version after this one numbers anew, with that version.
    pub fn renumbering(&self, after: Version) -> Result<Vec<(Version, TableId)>> {
        let (app, mut found) = (self.unpacked_from(after), Vec::new());
        for version in app.changing_rows(after) {
            for stage in Plan::of(app.version(version).expect("it was listed"))?.stages {
                let rebuilt = stage.merge.and_then(|merge| stage.storage.table(merge.table));
                found.extend(
                    rebuilt.filter(|it| it.key == TreeKey::Rowid).map(|it| (version, it.id)),
                );
            }
        }
        Ok(found)
    }

    /// Tables and columns keep their ids through a rebuild, so their rows and values carry over.
    pub fn without_changes_to_rows(&self, left_out: &[Version]) -> Result<Self> {
        if left_out.is_empty() {
            return Ok(self.clone());
        }
        let kept = |version: &Arc<AppVersion>| {
            if !left_out.contains(&version.version) {
                return Ok(version.clone());
            }
            let plan = Plan { stages: Vec::new(), ..Plan::of(version)? }.encode();
            Ok(Arc::new(AppVersion { plan, ..AppVersion::clone(version) }))
        };
        self.unpacked_from(Version(1)).versions().iter().map(kept).collect()
    }
}
