//! Names the releases that an earlier version of Tidewater published, and that publishing would now refuse for what
//! they do to a live version's writes. The trials can flag a sound release, so nothing is refused for this.

use super::{Migration, formulas, in_step};
use crate::App;
use crate::keys::may_drop;
use crate::lone_lock::LoneLock;
use crate::plan::{KEEPS_IN_STEP, published_under};
use crate::sql::mentions;
use serde::Serialize;
use std::collections::BTreeMap;
use tidewater_model::Version;
use tidewater_model::versions::StoredVersion;

const KEPT_VERDICTS: usize = 4096;

/// By each version's digest, since a trial takes long and a status is asked for often.
static VERDICTS: LoneLock<BTreeMap<u64, Option<String>>> = LoneLock::new(BTreeMap::new());

#[derive(Clone, Debug, Serialize)]
pub struct SuspectRelease {
    pub app: String,
    pub version: Version,
    pub cause: String,
}

impl App {
    /// It may take seconds at first, so call it where blocking is allowed.
    pub fn suspect_releases(&self) -> Vec<SuspectRelease> {
        let releases = self.stored_from(self.oldest_live().next());
        let releases = releases.filter(|it| !it.withdraws && !self.is_withdrawn(it.version));
        let judged = releases.filter_map(|it| {
            let known = VERDICTS.lock().get(&it.digest).cloned();
            let verdict = known.unwrap_or_else(|| self.verdict(it));
            let mut verdicts = VERDICTS.lock();
            if verdicts.len() >= KEPT_VERDICTS {
                verdicts.pop_first();
            }
            verdicts.insert(it.digest, verdict.clone());
            Some(SuspectRelease { app: it.app_name.clone(), version: it.version, cause: verdict? })
        });
        judged.collect()
    }

    fn verdict(&self, release: &StoredVersion) -> Option<String> {
        (may_drop(release) || mentions(&release.sql(), "TRIGGER")).then_some(())?;
        let under = published_under(&*self.version(release.version)?).ok()?;
        (under < KEEPS_IN_STEP).then_some(())?;
        let app = self.up_to(release.version);
        let migration = Migration { cluster_version: KEEPS_IN_STEP, ..Migration::default() };
        let judged = in_step::abandoned(&app, &migration)
            .and_then(|_| formulas::abandoned(&app, &migration));
        judged.err().map(|it| it.cause)
    }
}
