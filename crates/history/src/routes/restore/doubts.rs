//! The gate that every restore passes before it writes.
//!
//! A doubt is a recorded fact that keeps a plan from being proven right. A preview lists the doubts.
//! A real run changes nothing unless the request accepts each one by its name.

use itertools::Itertools;
use serde::Serialize;
use tidewater_lake::Database;
use tidewater_model::{Code, Result};

/// A name is one of these. Some are followed by a colon and a version or a table.
const KINDS: [&str; 7] = ["later", "partly", "saved", "reseed", "follows", "rekeyed", "undone"];

#[derive(Clone, PartialEq, Eq, Hash, Serialize)]
pub struct Doubt {
    pub name: String,
    pub table: String,
    /// Sentences that say what may be wrong, and what an accepted restore does.
    pub reason: String,
    pub accepted: bool,
}

impl Doubt {
    pub fn new(name: impl Into<String>, table: &str, reason: String) -> Self {
        Self { name: name.into(), table: table.into(), reason, accepted: false }
    }
}

/// A name that no doubt has is allowed, so that one command can serve all of an app's databases.
pub fn check_names(accept: &[String]) -> Result<()> {
    let is_known = |name: &&String| KINDS.contains(&name.split(':').next().unwrap_or_default());
    let Some(name) = accept.iter().find(|it| !is_known(it)) else { return Ok(()) };
    Err(Code::BadRequest.error(format!("no doubt is called {name}: a preview lists the names")))
}

pub fn mark_accepted(doubts: Vec<Doubt>, accept: &[String]) -> Vec<Doubt> {
    let mut doubts = Vec::from_iter(doubts.into_iter().unique());
    for doubt in &mut doubts {
        doubt.accepted = accept.iter().any(|it| it.eq_ignore_ascii_case(&doubt.name));
    }
    doubts
}

pub fn check(past: &Database, doubts: &[Doubt]) -> Result<()> {
    let open = Vec::from_iter(doubts.iter().filter(|it| !it.accepted));
    if open.is_empty() {
        return Ok(());
    }
    let option = |name: &str| match name.chars().all(|it| it.is_alphanumeric() || "_:".contains(it))
    {
        true => format!("--accept {name}"),
        false => format!("--accept '{}'", name.replace('\'', r"'\''")),
    };
    Err(Code::Conflict.error(format!(
        "this restore can't be proven right, so {} is unchanged. {}. To go ahead anyway, add `{}`. \
         Or take the rows from a copy, made with {}",
        past.name,
        open.iter().map(|it| &it.reason).join(". "),
        open.iter().map(|it| option(&it.name)).unique().join(" "),
        super::fork_command(past)
    )))
}
