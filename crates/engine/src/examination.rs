//! Has a home look once for what earlier versions of Tidewater may have done to its database,
//! before it serves it.
//!
//! That runs as an upgrade to the version that the database has, so it is a record like any other,
//! and works at every size. The header remembers it.

use crate::header::Header;
use crate::meter::Stop;
use crate::shape::Shape;
use crate::upgrade::{Attempt, Job};
use crate::{Allowance, App, Context, Engine, Upgraded};
use tidewater_model::Version;

pub fn is_due(header: &Header, app: Option<&App>, shape: &Shape) -> bool {
    let may_have_heirs = || app.is_some_and(|app| app.may_have_heirs(header.version));
    !header.is_examined && (shape.may_have_lost_words || may_have_heirs())
        || !header.has_checked_entries && shape.has_suspect_index
        || !header.has_logged_defaults
            && app.is_some_and(|app| app.misses_defaults(Version(0), header.version))
}

impl Engine {
    /// `failure` is that of the upgrade which has just left the database as it was.
    pub(crate) fn examine(
        &self,
        context: Context<'_>,
        allowance: &Allowance,
        failure: Option<(Version, String)>,
    ) -> Upgraded {
        let (inputs, mut spills, mut job) =
            (allowance.inputs(&context), allowance.is_large, Job::CheckSearches);
        loop {
            let (pages, writes) = (&mut *context.pages, context.writes.clone());
            let context = Context { pages, writes, ..context };
            let (db, scratch) = (context.db, allowance.scratch.clone().filter(|_| spills));
            let cause = match self.attempt(context, job, (allowance, &inputs), scratch) {
                Ok(Attempt::Done(commit)) => return Upgraded::Done { commit, failure },
                Ok(Attempt::Rewritten(rewrite)) => return Upgraded::Rewritten { rewrite, failure },
                Ok(Attempt::Checked { is_stale }) => {
                    job = Job::Examine { repairs: true, is_stale };
                    continue;
                }
                Err(Stop::OverBudget) => return Upgraded::OverBudget,
                Err(stop) => return Upgraded::Refused(stop.into_error()),
                Ok(Attempt::Exceeded(_)) if allowance.scratch.is_none() => {
                    return Upgraded::TooLarge;
                }
                Ok(Attempt::Exceeded(_)) if !spills => {
                    spills = true;
                    continue;
                }
                Ok(Attempt::Exceeded(error)) => error.message,
                Ok(Attempt::Failed(failure)) => failure.cause,
                Ok(Attempt::Overdue(time)) => format!("it ran for over {time:?}"),
            };
            job = match job {
                Job::Examine { repairs: false, .. } => {
                    return Upgraded::Refused(tidewater_model::Code::Unavailable.error(cause));
                }
                // The database has been served as it is until now, and must go on.
                Job::Examine { is_stale, .. } => Job::Examine { repairs: false, is_stale },
                _ => Job::Examine { repairs: true, is_stale: true },
            };
            tracing::error!(%db, cause, "what an earlier version of Tidewater did can't be repaired");
        }
    }
}
