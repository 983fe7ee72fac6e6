//! Export, fork and import. Each either finishes or leaves nothing behind.

use super::{at, path, report, source};
use crate::db::Create;
use crate::remote::{Remote, name};
use crate::table::list;
use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use reqwest::Method;
use reqwest::blocking::{RequestBuilder, Response};
use rusqlite::Connection;
use serde_json::{Value, json};
use std::path::Path;
use std::time::Duration;
use tidewater_client::{Failure, repeat, send};
use tidewater_model::Code;
use tidewater_model::sql::Statement;
use tidewater_transfer::{Batches, Origin};

/// The cluster gives up on an import that has been silent for longer than this.
const PATIENCE: Duration = Duration::from_secs(60);

pub fn export(remote: &Remote, source: &str, file: &Path, written_off: bool) -> Result<()> {
    let (db, moment) = database_and_moment(source)?;
    let shown = file.display();
    // SQLite would apply an earlier file's journal to the new one.
    for taken in ["", "-wal", "-journal"].map(|suffix| source::beside(file, suffix)) {
        let shown = taken.display();
        ensure!(!taken.exists(), "{shown} already exists: choose another name, or remove it");
    }
    let folder = file.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."));
    let mut part =
        tempfile::NamedTempFile::new_in(folder).with_context(|| format!("can't write {shown}"))?;

    let query = [("at", moment), ("written_off", written_off.to_string())];
    let response =
        remote.patiently(|| remote.request(Method::GET, &path(&db, "export", &query)))?;
    let position = response
        .headers()
        .get("tidewater-position")
        .and_then(|value| value.to_str().ok())
        .map(String::from);
    let progress = progress(remote, response.content_length());
    let bytes = std::io::copy(&mut progress.wrap_read(response), &mut part);
    progress.finish_and_clear();
    let bytes =
        bytes.with_context(|| format!("the export broke off, so {shown} was not written"))?;
    part.as_file().sync_all()?;
    part.persist_noclobber(file).with_context(|| format!("can't write {shown}"))?;
    let reply = json!({"file": shown.to_string(), "bytes": bytes, "position": position});
    remote.show(&reply, |_| format!("Wrote {shown} ({}).", ByteSize(bytes)))
}

/// `from` is a file if there is one of that name, and otherwise a database.
pub fn create_from(remote: &Remote, create: &Create, from: &str) -> Result<Value> {
    let is_database = name(from.split('@').next().unwrap_or_default()).is_ok();
    if Path::new(from).exists() || !is_database {
        ensure!(
            create.without_release.is_empty(),
            "a file passes through no release: leave out --without-release"
        );
        return import(remote, create, Path::new(from));
    }
    ensure!(create.app.is_none(), "a fork has the app of its source: leave out --app");
    let (source, moment) = database_and_moment(from)?;
    let body = json!({"name": create.db, "region": create.region, "at": moment, "without_releases": create.without_release});
    let reply = remote.post(&format!("/v1/history/{source}/fork"), body)?;
    report::fork(&reply).iter().for_each(|line| remote.remark(line));
    Ok(reply)
}

fn import(remote: &Remote, create: &Create, file: &Path) -> Result<Value> {
    let source = source::open(file).with_context(|| format!("can't import {}", file.display()))?;
    let begin = format!("/v1/history/{}/import", create.db);
    let begun = remote.post(&begin, json!({"region": create.region, "app": create.app}))?;
    let import = format!("{begin}/{}", begun["id"].as_str().unwrap_or_default());
    let sent = send_rows(remote, &source.connection, &begun, &import);
    let batches = source.check_unchanged().and(sent).map_err(|error| {
        // If this doesn't arrive, the cluster gives up by itself a minute later.
        _ = remote.call(Method::DELETE, &import, None);
        error.context(format!("{} was not imported", file.display()))
    })?;
    let finish = format!("{import}?batches={batches}");
    Ok(insist(remote, || remote.request(Method::PUT, &finish))?.json()?)
}

/// For the calls that are safe to repeat, so that an import outlasts a lake node.
fn insist(remote: &Remote, request: impl Fn() -> RequestBuilder) -> Result<Response> {
    until_known(PATIENCE, || send(request())).map_err(|failure| remote.explain(failure))
}

/// A repeat that is put off doesn't tell what became of an earlier attempt.
fn until_known<T>(time: Duration, call: impl FnMut() -> Result<T, Failure>) -> Result<T, Failure> {
    let mut unknown = None;
    let may_pass = |failure: &Failure| {
        let is_unknown = failure.is(Code::OutcomeUnknown);
        unknown = is_unknown.then(|| failure.clone()).or(unknown.take());
        is_unknown || failure.is_transient()
    };
    repeat(time, may_pass, call)
        .map_err(|last| unknown.filter(|_| last.is_transient()).unwrap_or(last))
}

/// Returns how many batches it has sent.
fn send_rows(remote: &Remote, file: &Connection, begun: &Value, import: &str) -> Result<u64> {
    // A temporary file, since it gets the rows too.
    let app = Connection::open("")?;
    let statements = |part: &str| list(&begun[part]).iter().filter_map(Value::as_str);
    statements("schema").try_for_each(|sql| app.execute_batch(sql))?;
    let [declared, reserved, retyped, late, refilled] =
        &["declared", "reserved", "retyped", "late", "refilled"]
            .map(|part| Vec::from_iter(statements(part).map(String::from)));
    let (progress, mut refusal, mut number) = (progress(remote, None), None, 0);
    let mut batches = Batches::new(|statements| {
        let body = postcard::to_stdvec(&statements).expect("writing to memory can't fail");
        progress.inc(body.len() as u64);
        number += 1;
        let path = format!("{import}?batch={number}");
        refusal = insist(remote, || remote.request(Method::POST, &path).body(body.clone())).err();
        refusal
            .as_ref()
            .map_or(Ok(()), |_| Err(Code::Unavailable.error("the cluster refused the rows")))
    });
    let sent = tidewater_transfer::fill(
        file,
        &app,
        Origin::Foreign { declared, reserved, retyped, late, refilled },
        &mut |it| batches.push(it),
    );
    let mut last = statements("last").map(|sql| Statement::new(sql, Vec::new()));
    let sent = sent.and_then(|()| last.try_for_each(|it| batches.push(it)));
    let sent = sent.and_then(|()| batches.flush());
    progress.finish_and_clear();
    sent.map(|()| number).map_err(|error| refusal.unwrap_or_else(|| error.into()))
}

fn database_and_moment(text: &str) -> Result<(String, String)> {
    let (db, moment) = text.split_once('@').map_or((text, None), |(db, moment)| (db, Some(moment)));
    Ok((name(db).map_err(|message| anyhow!(message))?, at(moment)?))
}

/// It shows only on a terminal.
fn progress(remote: &Remote, total_bytes: Option<u64>) -> ProgressBar {
    let (bar, template) = match total_bytes {
        _ if remote.json => return ProgressBar::hidden(),
        Some(total) => (ProgressBar::new(total), "{wide_bar} {bytes} of {total_bytes}"),
        None => (ProgressBar::no_length(), "{spinner} {bytes} sent, {bytes_per_sec}"),
    };
    bar.with_style(ProgressStyle::with_template(template).expect("a valid template"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outcome_stays_unknown_though_its_repeats_are_put_off() {
        let mut codes = ["OUTCOME_UNKNOWN"].into_iter().chain(std::iter::repeat("UNAVAILABLE"));
        let call = || Err::<(), _>(Failure::new(0, &json!({"code": codes.next()})));
        let failure = until_known(Duration::from_millis(250), call).unwrap_err();
        assert!(failure.is(Code::OutcomeUnknown), "{failure}");
    }
}
