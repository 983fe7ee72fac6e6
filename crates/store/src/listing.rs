//! Keeps a listing from failing on a stranger's key.
//!
//! The library fails a whole listing that has a key which it can't name, such as one with `//`. The
//! bucket may be shared, and no such key is the lake's, so they are taken out of each page.

use crate::http::Http;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientOptions, Result, path::Path};
use std::sync::Arc;

#[derive(Debug)]
pub(crate) struct Connector(pub Arc<Http>);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> Result<HttpClient> {
        Ok(HttpClient::new(Service(self.0.clone())))
    }
}

#[derive(Debug)]
struct Service(Arc<Http>);

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let client = self.0.client().map_err(|it| HttpError::new(HttpErrorKind::Connect, it));
        let client = HttpClient::new(client?);
        if !request.uri().query().is_some_and(|query| query.contains("list-type=")) {
            return client.execute(request).await;
        }
        let (parts, body) = client.execute(request).await?.into_parts();
        let page = without_odd_keys(&String::from_utf8_lossy(&body.bytes().await?));
        Ok(HttpResponse::from_parts(parts, page.into()))
    }
}

/// A key's own `<` is escaped, so every tag that is found is one.
fn without_odd_keys(page: &str) -> String {
    let is_odd = |entry: &str| {
        let key = entry.split_once("<Key>").and_then(|(_, rest)| rest.split_once("</Key>"));
        key.is_some_and(|(key, _)| {
            !quick_xml::escape::unescape(key).is_ok_and(|key| Path::parse(key).is_ok())
        })
    };
    let pieces = page.split_inclusive("</Contents>").map(|piece| {
        let odd = piece.split_once("<Contents>").filter(|(_, entry)| is_odd(entry));
        odd.map_or(piece, |(before, _)| before)
    });
    pieces.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_keys_that_the_library_cannot_name_are_left_out() {
        let page = |keys: &[&str]| {
            let entry = |key| format!("<Contents><Key>{key}</Key><Size>1</Size></Contents>");
            format!("<List><Name>n</Name>{}</List>", keys.iter().map(entry).collect::<String>())
        };
        let all = ["a//b", "a/it&#39;s", "a/../b", "a/&#x1;", "a/b &amp; c", "a/./b"];
        assert_eq!(without_odd_keys(&page(&all)), page(&["a/it&#39;s", "a/b &amp; c"]));
    }
}
