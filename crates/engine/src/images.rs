//! Publishes a version together with its image, which is a new database at that version.
//!
//! Each image is the one before, upgraded by one version. So neither publishing nor creating replays
//! an app's migrations.

use crate::header::Header;
use crate::sqlite::File;
use crate::{Allowance, App, Context, Delta, Engine, MemoryPages};
use std::time::Duration;
use tidewater_model::updates::ClusterVersion;
use tidewater_model::versions::Image;
use tidewater_model::{Code, Result, Timestamp, Version};
use tidewater_schema::{Inputs, Migration, Sample, compile, withdraw};

/// A version whose migrations leave more than this has no image, as it must fit in a row.
const IMAGE_BYTES: usize = 2 << 20;
/// A migration that takes longer is first given to the trial that stops those which run away.
const FIRST_TRY: Duration = Duration::from_secs(2);

impl Engine {
    /// The app with its next version. It takes milliseconds of CPU or more.
    pub fn publish(&self, earlier: &App, migration: &Migration) -> Result<App> {
        let compiled = compile(earlier, migration)?;
        let before = earlier.image(earlier.newest());
        let can_step = before.is_some() || earlier.newest() == Version(0);
        let step = |app: &App, least_time| {
            can_step.then(|| self.next_image(app, before.as_ref(), least_time).ok()).flatten()
        };
        let image = step(compiled.app(), FIRST_TRY);
        // Given the earlier image, the trial runs the migration itself, and says what is wrong with it.
        let mut app =
            compiled.try_out(image.as_ref().or(before.as_ref()).map(sample).transpose()?)?;
        let time = Allowance::default().least_time;
        let replay = |app: &App| self.next_image(app, None, time);
        match image.or_else(|| step(&app, time)).map_or_else(|| replay(&app), Ok) {
            Ok(it) if is_small(&it) => app.add_image(&it),
            Err(error) if error.code.is_transient() => return Err(error),
            // An app whose earlier versions fail too isn't refused for that.
            Err(error) if can_step || replay(earlier).is_ok() => {
                let message = format!("no database could be made with it: {}", error.message);
                return Err(Code::BadRequest.error(message));
            }
            _ => {}
        }
        Ok(app)
    }

    /// The app with a further version, which withdraws its newest release that stands.
    pub fn withdraw(
        &self,
        earlier: &App,
        published_at: Timestamp,
        abandon_writes: &[String],
        in_force: ClusterVersion,
    ) -> Result<App> {
        let release = earlier.last_standing_release();
        let mut app = withdraw(earlier, published_at, abandon_writes, in_force).map_err(|why| {
            Code::Conflict.error(format!("version {release} can't be withdrawn: {why}"))
        })?;
        if let Some(before) = app.image(app.last_standing(earlier.newest())) {
            let image = self.next_image(&app, Some(&before), Allowance::default().least_time)?;
            if is_small(&image) {
                app.add_image(&image);
            }
        }
        Ok(app)
    }

    fn next_image(&self, app: &App, before: Option<&Image>, least_time: Duration) -> Result<Image> {
        let from = app.last_standing(Version(before.map_or(0, |_| app.newest().0 - 1)));
        let mut pages = before.map(pages_of).unwrap_or_default();
        let inputs = Inputs { earlier_rows: before.map(|it| it.rows.clone()), ..Inputs::default() };
        let allowance = Allowance { least_time, ..Allowance::default() };
        let context = Context::new(&mut pages, Some(app));
        let created = self.run_migrations(context, app.newest(), &allowance, &inputs)?;
        pages.apply(&created.commit.delta);
        let before = before.cloned().unwrap_or_default();
        let mut image = Image {
            pages: pages.to_delta().0,
            rows: created.commit.changes,
            has_drawn: before.has_drawn || created.is_unique,
            ..before
        };
        let is_idle = !created.is_unique && image.rows == before.rows;
        note_replays(&mut image, app, from, is_idle).map(|()| image)
    }
}

/// A migration that was idle in the image is so in every new database, unless it uses a table in which
/// those may differ.
fn note_replays(image: &mut Image, app: &App, from: Version, was_idle: bool) -> Result<()> {
    let is_one_step = from.next() == app.newest();
    if !app.changes_data(from) || was_idle && is_one_step && app.leaves_alone(&image.filled)? {
        return Ok(());
    }
    image.replayed.extend(app.changing_rows(from));
    image.filled.extend(image.rows.iter().map(|row| row.table));
    if image.has_drawn {
        image.filled.extend(app.pending(from)?.inserts);
    }
    Ok(())
}

fn is_small(image: &Image) -> bool {
    image.pages.len() + image.rows.0.len() <= IMAGE_BYTES
}

fn pages_of(image: &Image) -> MemoryPages {
    let mut pages = MemoryPages::default();
    pages.apply(&Delta(image.pages.clone()));
    pages
}

fn sample(image: &Image) -> Result<Sample> {
    let MemoryPages(pages) = pages_of(image);
    let header = Header::decode(&pages[0])?;
    let places = (0..header.pages_in(File::Main)).map(|number| header.locate(File::Main, number));
    let file = Vec::from_iter(places.map(|place| pages[place as usize])).into_flattened();
    Ok(Sample { version: header.version, file })
}
