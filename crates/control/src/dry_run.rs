//! Says what publishing would do, and publishes nothing.
//!
//! The migrations are compiled as they would be. Homes then upgrade a sample of real databases on
//! pages that they throw away.

use crate::Control;
use crate::apps::Publication;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_catalog::Timeouts;
use tidewater_model::home::{GroupCall, GroupReply, GroupRoute, Trial, Untried};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{Code, Result, Version};
use tidewater_schema::{Outlook, outlooks};

const MOST_SAMPLED: u32 = 10_000;
/// Values are shown of so many databases. They are customers' data, so only an admin may ask.
const MOST_SHOWN: usize = 3;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Proposal {
    /// All of the app's migrations from the first, published or not.
    versions: Vec<Publication>,
    /// About how many databases to try.
    sample: Option<u32>,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Forecast {
    /// The first version that would be refused. If there is one, nothing else is filled in.
    refused: Option<Refused>,
    would_publish: Vec<Version>,
    versions: Vec<Outlook>,
    sample: Vec<Trial>,
    not_tried: Vec<Untried>,
    groups_not_answering: Vec<String>,
}

#[derive(Debug, Serialize)]
struct Refused {
    version: Version,
    code: Code,
    message: String,
}

impl Control {
    pub(crate) async fn dry_run(&self, name: &str, proposal: Proposal) -> Result<Forecast> {
        let sample = proposal.sample.unwrap_or(100);
        if sample > MOST_SAMPLED {
            return Err(
                Code::TooLarge.error(format!("a sample has {MOST_SAMPLED} databases at most"))
            );
        }
        let mut app = self.app(name).await?;
        let published = app.versions.newest();
        let oldest = app.versions.last().map_or(Version(1), |last| last.oldest_live);
        for (version, publication) in (1..).map(Version).zip(proposal.versions) {
            let outcome = match app.versions.stored(version) {
                Some(known) => crate::apps::check_same(known, &publication),
                None => self
                    .compile(name, &app, version, publication)
                    .await
                    .map(|made| app.versions = made),
            };
            match outcome {
                Ok(()) => {}
                Err(error) if error.code.is_transient() => return Err(error),
                Err(error) => {
                    let refused = Refused { version, code: error.code, message: error.message };
                    return Ok(Forecast { refused: Some(refused), ..Forecast::default() });
                }
            }
        }
        let proposed = &Vec::from_iter(app.versions.stored_from(published.next()).cloned());
        let mut forecast = Forecast {
            would_publish: proposed.iter().map(|version| version.version).collect(),
            versions: outlooks(&app.versions, oldest)?,
            ..Forecast::default()
        };
        if published > Version(0) && !proposed.is_empty() && sample > 0 {
            self.try_on_sample(proposed, sample, &mut forecast).await?;
        }
        Ok(forecast)
    }

    async fn try_on_sample(
        &self,
        versions: &[Arc<StoredVersion>],
        sample: u32,
        forecast: &mut Forecast,
    ) -> Result<()> {
        let layout = self.layout().await?;
        let groups: Vec<_> = layout.homes().collect();
        // A floor, since a small app may have all of its databases in a few groups.
        let sample = sample.div_ceil(groups.len().max(1) as u32).max(sample.min(10));
        let ask = |route: &GroupRoute| {
            let call = GroupCall::Trial { versions: versions.to_vec(), sample };
            self.router().call_group(route.group, call, Timeouts::SQL)
        };
        let asked: Vec<_> = groups.iter().map(|route| ask(route)).collect();
        for (route, reply) in groups.iter().zip(join_all(asked).await) {
            match reply {
                Ok((GroupReply::Trials(trials), _)) => {
                    for trial in trials {
                        match trial {
                            Ok(trial) => forecast.sample.push(trial),
                            Err(untried) => forecast.not_tried.push(untried),
                        }
                    }
                }
                _ => forecast
                    .groups_not_answering
                    .push(format!("{} in {}", route.group, route.region)),
            }
        }
        forecast.sample.sort_by(|a, b| a.database.cmp(&b.database));
        let with_values = forecast.sample.iter_mut().filter(|it| !it.values.is_empty());
        with_values.skip(MOST_SHOWN).for_each(|it| it.values.clear());
        Ok(())
    }
}
