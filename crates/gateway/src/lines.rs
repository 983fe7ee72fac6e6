//! Small files of lines that are only added to. A crash may tear a line, which readers then skip.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::path::Path;
use tidewater_model::{Code, Result};
use tidewater_threads::workers::{self, Priority};

/// Returns once the lines are on disk.
pub async fn append(path: &Path, lines: &[String]) -> Result<()> {
    if lines.is_empty() {
        return Ok(());
    }
    // The first break keeps these apart from a torn line.
    let (text, owned) = (format!("\n{}\n", lines.join("\n")), path.to_owned());
    let write = move || {
        let mut file = OpenOptions::new().create(true).append(true).open(&owned)?;
        let is_new = file.metadata()?.len() == 0;
        file.write_all(text.as_bytes())?;
        file.sync_data()?;
        owned.parent().filter(|_| is_new).map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    };
    let written = workers::run(Priority::Node, write).await;
    written.map_err(|error| {
        Code::Unavailable.error(format!("can't write {}: {error}", path.display()))
    })
}
