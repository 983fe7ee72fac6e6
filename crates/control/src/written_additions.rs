//! Refuses a withdrawal that would drop what clients have written to the tables and columns that its
//! release added, unless those writes are abandoned.
//!
//! A withdrawal may be urgent, so it doesn't wait long for a group. The homes test their databases again
//! as they upgrade them.

use crate::Control;
use futures::future::join_all;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_catalog::Timeouts;
use tidewater_model::home::{GroupCall, GroupReply, GroupRoute};
use tidewater_model::{Code, Result, Version};
use tidewater_schema::App;

/// Each group looks at so many databases at most, the last to be written first.
const SAMPLE: u32 = 1000;
const PATIENCE: Timeouts = Timeouts { answer: Duration::from_secs(5), ..Timeouts::STATUS };

impl Control {
    /// The newest version of `made` withdraws the release.
    pub(crate) async fn check_drops_no_writes(
        &self,
        made: &App,
        release: Version,
        abandon_writes: &[String],
    ) -> Result<()> {
        let mut additions = made.additions(release);
        additions.retain(|it| !it.is_among(abandon_writes));
        if additions.is_empty() {
            return Ok(());
        }
        let (layout, withdrawal) = (self.layout().await?, crate::apps::newest(made));
        let ask = |route: &GroupRoute| {
            let call = GroupCall::Trial { versions: vec![withdrawal.clone()], sample: SAMPLE };
            self.router().call_group(route.group, call, PATIENCE)
        };
        let asked = Vec::from_iter(layout.homes().map(ask));
        let (mut names, mut databases) = (BTreeSet::new(), BTreeSet::new());
        for reply in join_all(asked).await {
            let Ok((GroupReply::Trials(trials), _)) = reply else { continue };
            for trial in trials.into_iter().flatten() {
                let written = trial.values.into_iter().map(|it| it.table);
                for name in written.filter(|name| additions.iter().any(|it| it.name == *name)) {
                    names.insert(name);
                    databases.insert(trial.database.clone());
                }
            }
        }
        let Some(database) = databases.first() else { return Ok(()) };
        let options = Vec::from_iter(names.iter().map(|it| format!("--abandon-writes {it}")));
        Err(Code::Conflict.error(format!(
            "version {release} can't be withdrawn: it added {}, and what clients have since written \
             there would be lost, as in the database {database}. Correct it in a new release, \
             or withdraw it with {}",
            Vec::from_iter(names).join(", "),
            options.join(" ")
        )))
    }
}
