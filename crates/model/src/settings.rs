//! The settings that running nodes take from their files, and that the whole cluster must agree on.

use crate::Timestamp;
use crate::config::ClusterConfig;
use crate::jurisdictions::Jurisdictions;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use std::collections::BTreeSet;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    pub retention: jiff::Span,
    pub grace_seconds: u64,
    pub spanning_regions: BTreeSet<String>,
    #[serde(default)]
    pub jurisdictions: Jurisdictions,
}

/// `now` less the retention, by the calendar in UTC. Out of the calendar's range, all is kept.
pub fn oldest_retained(retention: jiff::Span, now: Timestamp) -> Timestamp {
    let now =
        jiff::Timestamp::from_microsecond(now.0).map(|it| it.to_zoned(jiff::tz::TimeZone::UTC));
    let oldest = now.and_then(|now| now.checked_sub(retention.abs()));
    oldest.map_or(Timestamp(i64::MIN), |oldest| Timestamp(oldest.timestamp().as_microsecond()))
}

impl Settings {
    /// The value of each that keeps the most.
    pub fn or_safer(mut self, other: &Self, now: Timestamp) -> Self {
        if oldest_retained(other.retention, now) < oldest_retained(self.retention, now) {
            self.retention = other.retention;
        }
        self.grace_seconds = self.grace_seconds.max(other.grace_seconds);
        self.spanning_regions.extend(other.spanning_regions.iter().cloned());
        self.jurisdictions = self.jurisdictions.and(&other.jurisdictions);
        self
    }

    /// Each one's name in the file, and its value in words.
    pub fn described(&self) -> [(&'static str, String); 4] {
        [
            ("lake.retention", format!("{:#}", self.retention)),
            ("lake.grace_seconds", self.grace_seconds.to_string()),
            ("spanning_regions", format!("{:?}", Vec::from_iter(&self.spanning_regions))),
            ("jurisdictions", self.jurisdictions.to_string()),
        ]
    }
}

impl ClusterConfig {
    pub fn settings(&self) -> Settings {
        Settings {
            retention: self.lake.retention,
            grace_seconds: self.lake.grace_seconds,
            spanning_regions: self.spanning_regions.iter().cloned().collect(),
            jurisdictions: self.jurisdictions.clone(),
        }
    }

    pub fn take_settings(&mut self, settings: Settings) {
        self.lake.retention = settings.retention;
        self.lake.grace_seconds = settings.grace_seconds;
        self.spanning_regions = settings.spanning_regions.into_iter().collect();
        self.jurisdictions = settings.jurisdictions;
    }

    /// Names what `file` says otherwise than this, and that only a restart takes.
    pub fn edits_that_wait(&self, file: &Self) -> Vec<String> {
        let fixed = |config: &Self| {
            let mut config = Self { nodes: Vec::new(), ..config.clone() };
            config.take_settings(self.settings());
            // A link on the way to them may be swapped, which nodes follow.
            config.keys = config.keys_as_written.take().map_or(config.keys, |(_, keys)| keys);
            serde_json::to_value(config).unwrap_or_default()
        };
        let mut edits = differences("", &fixed(self), &fixed(file));
        for node in &file.nodes {
            let Some(known) = self.node(node.id) else { continue };
            let [known, new] = [known, node].map(|it| serde_json::to_value(it).unwrap_or_default());
            // Another node's folder is no concern of this one's, and each file has its own root.
            let keys = differences("", &known, &new).into_iter().filter(|key| key != "`dir`");
            edits.extend(keys.map(|key| format!("{key} of {}", node.name)));
        }
        edits
    }
}

fn differences(path: &str, old: &Json, new: &Json) -> Vec<String> {
    let (Json::Object(old_keys), Json::Object(new_keys)) = (old, new) else {
        return (old != new)
            .then(|| format!("`{}`", &path[path.len().min(1)..]))
            .into_iter()
            .collect();
    };
    let keys: BTreeSet<_> = old_keys.keys().chain(new_keys.keys()).collect();
    keys.into_iter()
        .flat_map(|it| differences(&format!("{path}.{it}"), &old[it], &new[it]))
        .collect()
}
