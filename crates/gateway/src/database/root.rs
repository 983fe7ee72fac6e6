//! Works out a database's URL as a request's client knows it.
//!
//! A client that is sent to a wrong URL stays there, so this goes by what the operator has said and
//! guesses nothing.

use crate::headers::Headers;
use crate::origin::check_local;
use tidewater_model::config::ClusterConfig;

/// With no closing slash. `path` ends in `extra` segments that are no part of it.
pub fn url(
    config: &ClusterConfig,
    headers: &Headers<'_>,
    path: &str,
    extra: usize,
) -> Option<String> {
    let host = str::from_utf8(headers.host?).ok()?;
    let local = config.dev.as_ref().filter(|_| check_local(headers).is_ok());
    let known = config.nodes.iter().map(|node| config.url(node));
    let origin = origin(known.chain(local.map(|_| format!("http://{host}"))), host, headers)?;
    let segments: Vec<_> = path.split('/').filter(|segment| !segment.is_empty()).collect();
    Some(format!("{origin}/{}", segments[..segments.len() - extra].join("/")))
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
}
