//! Serves a publication's files as S3 would: `GET` and `HEAD`, whole or by range.
//!
//! The gateway has checked the caller's token, which S3 clients send as their session token. Their
//! signatures are ignored.

use super::publish::{Folder, Index, is_public};
use super::{Catalog, store_error};
use axum::body::Body;
use axum::extract::{Extension, Path, State};
use axum::http::header::*;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use object_store::{GetOptions, GetRange};
use std::sync::Arc;
use tidewater_auth::Grant;
use tidewater_model::{Code, Result, check_name};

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
    let folder = Folder(format!("{app}/{publication}"));
    let reading = async { Index::read(catalog.store(), &folder).await.map(Arc::new) };
    let index = catalog.indexes.try_get_with_by_ref(&folder.0, reading).await;
    let path = index.map_err(Arc::unwrap_or_clone)?.data_path(&file).unwrap_or(folder.path(&file));

    let head = method == Method::HEAD;
    let range = headers.get(RANGE).filter(|_| !head).map(parse_range).transpose()?;
    let partial = range.is_some();
    let options = GetOptions::new().with_range(range).with_head(head);
    let object = catalog.store().get_opts(&path, options).await.map_err(store_error)?;

    let (size, range) = (object.meta.size, object.range.clone());
    let headers = [
        (CONTENT_LENGTH, if partial { range.end - range.start } else { size }.to_string()),
        (CONTENT_TYPE, "application/octet-stream".into()),
        (ACCEPT_RANGES, "bytes".into()),
        (ETAG, format!("\"{publication}-{size}\"")),
        (LAST_MODIFIED, object.meta.last_modified.format("%a, %d %b %Y %T GMT").to_string()),
    ];
    let body = Body::from_stream(object.into_stream());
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
