//! Works out a database's URL as a request's client knows it.
//!
//! A client that is sent to a wrong URL stays there. So one that the operator has not named is only
//! guessed from the headers, and first tried with a redirect. If it is wrong, only that request fails,
//! and `fetch` has sent no token to another origin.

use crate::headers::Headers;
use crate::origin::check_local;
use hyper::Uri;
use tidewater_model::config::ClusterConfig;
use tidewater_model::{Code, Error};

/// The segment of a database's URL under which a guess is tried. The guess's [`checksum`] follows.
pub const TRIAL: &str = "via";

/// With no closing slash.
#[derive(Debug, PartialEq)]
pub enum Root {
    Known(String),
    Guessed(String),
}

impl Root {
    /// `path` ends in `extra` segments that are no part of it.
    pub fn of(
        config: &ClusterConfig,
        headers: &Headers<'_>,
        path: &str,
        extra: usize,
    ) -> Option<Self> {
        let host = str::from_utf8(headers.host?).ok()?;
        let segments: Vec<_> = path.split('/').filter(|segment| !segment.is_empty()).collect();
        let path = segments[..segments.len() - extra].join("/");
        let local = config.dev.as_ref().filter(|_| check_local(headers).is_ok());
        let known = config.nodes.iter().map(|node| config.url(node));
        let known = origin(known.chain(local.map(|_| format!("http://{host}"))), host, headers);
        let prefix = first_of(headers.first_prefix).unwrap_or_default().trim_end_matches('/');
        if let Some(origin) = known.filter(|_| prefix.is_empty()) {
            return Some(Self::Known(format!("{origin}/{path}")));
        }
        let origin = guessed_origin(host, headers, config.dev.is_none())?;
        let url = format!("{origin}{prefix}/{path}");
        let is_url = url.is_ascii() && url.parse::<Uri>().is_ok() && !url.contains(['?', '#']);
        (is_url && (prefix.is_empty() || prefix.starts_with('/'))).then_some(Self::Guessed(url))
    }

    pub fn into_url(self) -> String {
        let (Self::Known(url) | Self::Guessed(url)) = self;
        url
    }
}

pub fn checksum(url: &str) -> String {
    format!("{:08x}", crc32fast::hash(url.as_bytes()))
}

pub fn unknown() -> Error {
    Code::BadRequest.error(
        "this was not run, as a proxy hides the URL that this driver uses, and without it an error \
         would silently end its transaction or undo its pragma: have the proxy pass Host on or send \
         X-Forwarded-Host, or use `batch()`",
    )
}

/// Each proxy on the way may add a value.
fn first_of(header: Option<&[u8]>) -> Option<&str> {
    Some(str::from_utf8(header?).ok()?.split(',').next()?.trim())
}

fn guessed_origin(host: &str, headers: &Headers<'_>, has_tls: bool) -> Option<String> {
    let (said_host, said_scheme) = (first_of(headers.first_host), first_of(headers.first_scheme));
    // A bare word is a proxy's own name for its backends, as nginx sends by default.
    let host = said_host.or((host.contains(['.', ':']) || host == "localhost").then_some(host))?;
    let has_tls = said_scheme.map_or(has_tls, |it| !it.eq_ignore_ascii_case("http"));
    Some(format!("{}://{host}", if has_tls { "https" } else { "http" }))
}

/// The one of `known` that the client used, unless a proxy says that it used another.
fn origin(
    mut known: impl Iterator<Item = String>,
    host: &str,
    headers: &Headers<'_>,
) -> Option<String> {
    let agrees = |said: Option<&[u8]>, ours: &str| {
        said.is_none_or(|said| said.eq_ignore_ascii_case(ours.as_bytes()))
    };
    known.find(|url| {
        url.split_once("://").is_some_and(|(scheme, authority)| {
            let usual_port = if scheme == "https" { ":443" } else { ":80" };
            let [ours, asked] = [authority, host].map(|it| it.trim_end_matches(usual_port));
            ours.eq_ignore_ascii_case(asked)
                && agrees(headers.first_host, host)
                && agrees(headers.first_scheme, scheme)
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_url_that_the_operator_gave_and_the_client_used_counts() {
        let known = ["https://e1:7700", "https://db.example:443"];
        let found = |host, headers| origin(known.into_iter().map(String::from), host, &headers);
        let plain = Headers::default();
        assert_eq!(found("DB.example", plain).as_deref(), Some(known[1]));
        assert_eq!(found("e1:7700", plain).as_deref(), Some(known[0]));
        assert_eq!(found("e1", plain), None);
        assert_eq!(found("e1:7700", Headers { first_host: Some(b"other"), ..plain }), None);
        assert_eq!(found("db.example", Headers { first_scheme: Some(b"http"), ..plain }), None);
    }

    #[test]
    fn a_guess_goes_by_what_the_first_proxy_says() {
        let (plain, guess) = (Headers::default(), |host, it| guessed_origin(host, &it, true));
        assert_eq!(guess("db.example", plain).unwrap(), "https://db.example");
        assert_eq!(guess("edges", plain), None);
        let (first_host, first_scheme) = (Some(&b"db:80, inner"[..]), Some(&b"HTTP, https"[..]));
        let said = Headers { first_host, first_scheme, ..plain };
        assert_eq!(guess("edges", said).unwrap(), "http://db:80");
    }
}
