//! Lets a live version take a retired one's push only if that means no other table or column there.

use crate::notes::{is_note, refused};
use crate::pushed::forms;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_catalog::{Router, Timeouts};
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::mend::{Mend, Mended};
use tidewater_model::schema::{Schema, Table};
use tidewater_model::sql::Step;
use tidewater_model::{Result, Version};
use tidewater_schema::App;

/// The tables that a push changes, each with the columns that it names.
#[derive(Default)]
pub struct Names(BTreeMap<String, BTreeSet<String>>);

impl Names {
    pub(crate) fn of(steps: &[Step]) -> Self {
        let (mut names, mut seen) = (Self::default(), BTreeSet::new());
        for form in forms(steps).iter().flatten() {
            if seen.insert(std::rc::Rc::as_ptr(form)) && !is_note(form) {
                let columns = form.columns.iter().chain(&form.key).cloned();
                names.0.entry(form.table.clone()).or_default().extend(columns);
            }
        }
        names
    }

    /// Fails if a name of the `file`'s version has passed to another table or column in the `url`'s.
    pub async fn check(
        &self,
        router: &Router,
        database: &str,
        file: Version,
        url: Option<Version>,
    ) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let (app, served) = app_of(router, database).await?;
        let versions = app.version(file).zip(app.version(url.unwrap_or(served)));
        let Some(name) = versions.and_then(|(old, new)| self.reused(&old.schema, &new.schema))
        else {
            return Ok(());
        };
        Err(refused(&format!(
            "this file's schema version {file} is no longer served, and a later one has renamed \
             {name} and used that name again: publish a version that gives it its former name and \
             push there, or carry the unpushed rows over to a new file"
        )))
    }

    /// The same question, for a file that may be at any version from `former` on.
    pub(crate) async fn are_reused_since(
        &self,
        router: &Router,
        database: &str,
        former: Version,
        url: Option<Version>,
    ) -> Result<bool> {
        let (app, served) = app_of(router, database).await?;
        let Some(new) = app.version(url.unwrap_or(served)) else { return Ok(false) };
        let mut olds = (former.0..=app.newest().0).filter_map(|it| app.version(Version(it)));
        Ok(olds.any(|old| self.reused(&old.schema, &new.schema).is_some()))
    }

    /// One that was dropped and made again counts as the same.
    fn reused(&self, old: &Schema, new: &Schema) -> Option<String> {
        self.0.iter().find_map(|(table, columns)| {
            let (meant, met) = (old.table_named(table)?, new.table_named(table)?);
            if meant.id != met.id {
                return new.tables.iter().any(|it| it.id == meant.id).then(|| table.clone());
            }
            columns.iter().find_map(|column| {
                let id = |of: &Table| {
                    Some(of.columns.iter().find(|it| it.name.eq_ignore_ascii_case(column))?.id)
                };
                let meant = id(meant)?;
                (meant != id(met)? && met.columns.iter().any(|it| it.id == meant))
                    .then(|| format!("{table}.{column}"))
            })
        })
    }
}

/// A database's app as its home has it, and the version of a request that names none.
pub(crate) async fn app_of(router: &Router, database: &str) -> Result<(App, Version)> {
    let mut home = match router.find_nearby(database).await {
        Ok(Some(home)) => home,
        _ => router.find_fresh(database).await?,
    };
    let describe = GroupCall::Describe(home.db);
    let (GroupReply::Databases(found), _) =
        router.call_home(&mut home, describe, Timeouts::COMMIT).await?
    else {
        unreachable!("Describe is answered with a database")
    };
    let (mut versions, mut next) = (Vec::new(), Version(1));
    while let Some(app) = found[0].app
        && let call = GroupCall::Mend(Mend::Versions(app, next))
        && let (GroupReply::Mended(Mended::Versions(page)), _) =
            router.call_home(&mut home, call, Timeouts::COMMIT).await?
        && let Some(last) = page.last()
    {
        next = last.version.next();
        versions.extend(page);
    }
    let app = App::from_iter(versions);
    let served = if app.rollout().is_some() { found[0].version } else { app.newest() };
    Ok((app, served))
}
