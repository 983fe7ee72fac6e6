//! An app as it would be if some of its releases had changed only the schema.

use crate::App;
use crate::plan::Plan;
use std::sync::Arc;
use tidewater_model::schema::AppVersion;
use tidewater_model::{Result, Version};

impl App {
    /// The versions after this one whose migrations may change rows. None of them may be packed.
    pub fn changing_rows(&self, after: Version) -> impl Iterator<Item = Version> {
        let later = self.versions().iter().filter(move |version| version.version > after);
        later.filter(|version| Plan::has_stages(version)).map(|version| version.version)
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
