//! Serves a publication's files as S3 would: `GET` and `HEAD`, whole or by range.
//!
//! The gateway has checked the caller's token, which S3 clients send as their session token. Their
//! signatures are ignored. No byte is served before it has passed its checksum.

use super::Catalog;
use super::appendices::gone;
use super::publish::{Folder, INDEX_FILE, Index, MANIFEST_LIST, Wrapped, is_public};
use axum::body::Body;
use axum::extract::{Extension, Path, State};
use axum::http::header::*;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use object_store::GetRange;
use tidewater_auth::Grant;
use tidewater_model::{Code, Error, Result, check_name};

pub async fn read(
    State(catalog): State<Catalog>,
    Extension(grant): Extension<Grant>,
    Path((app, publication, file)): Path<(String, String, String)>,
    method: Method,
    headers: HeaderMap,
) -> Result<Response> {
    grant.check_lake(&app)?;
    // Neither can then hold a dot or a slash, and the file's name can't leave their folder.
    check_name("app", &app).and(check_name("publication", &publication))?;
    if file.contains('/') || !is_public(&file) {
        return Err(Code::NotFound.error("the table has no such file"));
    }
    let (folder, file) = match super::shown::EarlierList::named_by(&publication, &file) {
        Some(list) => {
            let then = catalog.published_at(&grant, &app, (list.snapshot, list.table)).await?;
            list.check_fields(&then)?;
            (then.folder.clone(), MANIFEST_LIST.into())
        }
        None => (Folder(format!("{app}/{publication}")), file),
    };
    let lake = &catalog.engine.reader().lake;
    // Later publications must not go on naming a file that is damaged.
    let start_afresh = |_: &Error| catalog.editions.invalidate_all();
    let index = lake.object::<Index>(folder.path(INDEX_FILE)).await;
    let index = index.inspect_err(start_afresh)?.ok_or_else(gone)?;
    if !file.ends_with(".parquet") {
        catalog.check_still_current(&index).await?;
    }

    let head = method == Method::HEAD;
    let asked = headers.get(RANGE).filter(|_| !head).map(parse_range).transpose()?;
    let partial = asked.is_some();
    let range_of = |size| match asked {
        None if head => Ok(0..0),
        None => Ok(0..size),
        Some(asked) => asked.as_range(size).map_err(|it| Code::BadRequest.error(it.to_string())),
    };
    let (size, range, body) = match index.data_file(&file) {
        Some((shard, file, appendix)) => {
            let size = file.bytes + appendix.map_or(0, |it| it.bytes);
            let range = range_of(size)?;
            let own = range.start.min(file.bytes)..range.end.min(file.bytes);
            let bytes = lake.file_bytes(shard, file, own).await?.ok_or_else(gone)?;
            let mut rest = None;
            if let Some(appendix) = appendix.filter(|_| range.end > file.bytes) {
                let [start, end] = [range.start, range.end].map(|it| it.saturating_sub(file.bytes));
                let part = start as usize..end as usize;
                rest = Some(catalog.appendix_bytes((shard, file), appendix, &index, part).await?);
            }
            (size, range, Body::from_stream(bytes.chain(stream::iter(rest).flatten())))
        }
        None => {
            let object = match super::sweep::has_rows(&file) {
                true => lake.object_with_rows(folder.path(&file)).await,
                false => lake.object(folder.path(&file)).await,
            };
            let object = object.inspect_err(start_afresh)?;
            let Wrapped(bytes) = &*object.ok_or_else(gone)?;
            let range = range_of(bytes.len() as u64)?;
            let body = bytes.slice(range.start as usize..range.end as usize);
            (bytes.len() as u64, range, body.into())
        }
    };
    let modified = jiff::Timestamp::from_microsecond(index.time.0).unwrap_or_default();
    let headers = [
        (CONTENT_LENGTH, if partial { range.end - range.start } else { size }.to_string()),
        (CONTENT_TYPE, "application/octet-stream".into()),
        (ACCEPT_RANGES, "bytes".into()),
        (ETAG, format!("\"{publication}-{size}\"")),
        (LAST_MODIFIED, modified.strftime("%a, %d %b %Y %T GMT").to_string()),
    ];
    if !partial {
        return Ok((headers, body).into_response());
    }
    let place = [(CONTENT_RANGE, format!("bytes {}-{}/{size}", range.start, range.end - 1))];
    Ok((StatusCode::PARTIAL_CONTENT, headers, place, body).into_response())
}

fn parse_range(header: &HeaderValue) -> Result<GetRange> {
    let bounds = header.to_str().ok().and_then(|text| text.strip_prefix("bytes=")?.split_once('-'));
    let range = bounds.and_then(|bounds| match bounds {
        ("", length) => length.parse().ok().filter(|length| *length > 0).map(GetRange::Suffix),
        (first, "") => first.parse().ok().map(GetRange::Offset),
        (first, last) => {
            let range = first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?;
            (!range.is_empty()).then_some(GetRange::Bounded(range))
        }
    });
    range.ok_or_else(|| Code::BadRequest.error("ask for one range, such as bytes=0-99"))
}
