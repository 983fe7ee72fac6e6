//! Numbers a folder's migrations for an app that has withdrawn some of its versions.
//!
//! A withdrawal uses up two numbers. The folder may keep the withdrawn file, or have it corrected or
//! deleted. It needs no file for the version that withdrew it, but may have one with no statements.

use crate::migrations::Migration;
use anyhow::{Result, bail};
use std::path::PathBuf;
use tidewater_schema::same_text;
use tidewater_schema::sql::Tokens;

/// A version that the app has.
pub struct Published {
    pub sql: String,
    /// The release that it takes back, with all versions since.
    pub withdraws: Option<usize>,
    /// The [name](Migration::name) that it was published under, if the cluster knows that.
    pub name: Option<String>,
}

/// One migration for each version, as far as the files go, and the files that were withdrawn.
pub fn renumber(
    files: Vec<Migration>,
    published: &[Published],
) -> Result<(Vec<Migration>, Vec<PathBuf>)> {
    let (mut all, mut passed_over, mut spent) = (Vec::new(), Vec::new(), Vec::new());
    // The withdrawn versions whose files are not in their places.
    let mut displaced = Vec::new();
    for file in files {
        let next = published.get(all.len()).filter(|next| same_text(&next.sql, &file.sql));
        let stands_for = |place: &usize| match &published[*place] {
            it if it.withdraws.is_some() => {
                file.version as usize == place + 1 && Tokens::new(&file.sql).all().is_empty()
            }
            it => same_text(&it.sql, &file.sql),
        };
        let alike = (0..spent.len()).filter(|at| next.is_none() && stands_for(&spent[*at]));
        // Its own name is the best match, and another file's the worst.
        let distance = |at: &usize| match &published[spent[*at]].name {
            Some(name) if *name == file.name() => 0,
            None => 1,
            Some(_) => 2,
        };
        if let Some(at) = alike.min_by_key(distance) {
            let place = spent.remove(at);
            let Published { withdraws, name, .. } = &published[place];
            // It may have been generated again, or only been renamed.
            if let Some(name) =
                name.as_ref().filter(|it| withdraws.is_none() && **it != file.name())
            {
                bail!(
                    "{} has the SQL of {name}, which was withdrawn as version {}: edit it to try \
                     again, or delete it. A new comment will do",
                    file.file.display(),
                    place + 1
                );
            }
            passed_over.extend(withdraws.is_none().then_some(file.file));
            continue;
        }
        // It may be meant to run again, or a merge may only have put another file before it.
        let would_run = all.len() >= published.len() && !Tokens::new(&file.sql).all().is_empty();
        if let Some(place) = displaced.iter().copied().find(stands_for).filter(|_| would_run) {
            bail!(
                "{} was withdrawn as version {}, and would run again now that another migration \
                 comes before it: delete it, or edit it to try again. A new comment will do",
                file.file.display(),
                place + 1
            );
        }
        displaced.extend(spent.extract_if(.., |place| !stands_for(place)));
        all.push(Migration { version: all.len() as u32 + 1, ..file });
        let is_spent = |place| {
            published.iter().skip(place).filter_map(|it| it.withdraws).any(|it| it <= place + 1)
        };
        while is_spent(all.len()) {
            let (version, sql) = (all.len() as u32 + 1, published[all.len()].sql.clone());
            spent.push(all.len());
            all.push(Migration { version, file: format!("version {version}").into(), sql });
        }
    }
    Ok((all, passed_over))
}

#[test]
fn a_withdrawn_file_may_be_kept_corrected_or_deleted() {
    let numbered = |files: &str, published: &str| {
        let file =
            |(version, sql): (u32, &str)| Migration { version, file: sql.into(), sql: sql.into() };
        let version = |(place, sql): (usize, &str)| {
            let withdraws = sql.strip_prefix("back").map(|it| it.parse().unwrap_or(place));
            Published { sql: sql.into(), withdraws, name: None }
        };
        let published = Vec::from_iter(published.split(' ').enumerate().map(version));
        let files = (1..).zip(files.split(' ')).map(file).collect();
        let Ok((all, _)) = renumber(files, &published) else { return "refused".into() };
        assert!((1..).zip(&all).all(|(version, it)| it.version == version));
        Vec::from_iter(all.into_iter().map(|it| it.sql)).join(" ")
    };
    for files in ["a bad good", "a good", "a bad --note good"] {
        assert_eq!(numbered(files, "a bad back"), "a bad back good");
        assert_eq!(numbered(files, "a bad back good"), "a bad back good");
    }
    for files in ["a bad more z", "a more z", "a bad z", "a z"] {
        assert_eq!(numbered(files, "a bad more back back2"), "a bad more back back2 z");
    }
    assert_eq!(numbered("a", "a bad back"), "a bad back");
    assert_eq!(numbered("a bad", "a bad back"), "a bad back");
    assert_eq!(numbered("a bad bad", "a bad back"), "a bad back bad");
    assert_eq!(numbered("a bad bad z", "a bad back bad"), "a bad back bad z");
    assert_eq!(numbered("a bad z", "a bad back bad"), "a bad back bad z");
    assert_eq!(numbered("a first bad", "a bad back"), "refused");
    assert_eq!(numbered("a first bad", "a bad back first"), "refused");
    assert_eq!(numbered("a good worse", "a bad back worse back"), "refused");
    assert_eq!(numbered("a bad first bad", "a bad back"), "a bad back first bad");
    assert_eq!(numbered("a first bad z", "a bad back first bad"), "a bad back first bad z");
    assert_eq!(numbered("a worse z", "a bad back worse back"), "a bad back worse back z");
    assert_eq!(numbered("a edited", "a b c"), "a edited");
}
