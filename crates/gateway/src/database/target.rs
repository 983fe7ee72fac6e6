//! Reads a database's URL: `/db/NAME/[at/MOMENT/][schema/N/]`, and then Hrana's own path.

use super::root;
use crate::headers::Headers;
use percent_encoding::percent_decode_str;
use std::borrow::Cow;
use std::fmt;
use tidewater_hrana::Mark;
use tidewater_hrana::http::Endpoint;
use tidewater_model::{Code, Error, Moment, Result, Version, check_name};

#[derive(Clone, Debug, PartialEq)]
pub struct Target<'a> {
    pub name: Cow<'a, str>,
    pub moment: Option<Moment>,
    pub version: Option<Version>,
    /// Says where a stream stands, not which database it is of.
    pub mark: Option<Mark>,
    /// The [`root::checksum`] of the URL that a redirect has had the client try.
    pub tried: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Resource {
    /// The URL itself, where a WebSocket connects.
    Root,
    /// Asks whether a version of Hrana is spoken.
    Probe,
    /// Lists the cluster's edges, for a client that picks among them.
    Edges,
    /// The stream of its committed transactions.
    Changes,
    Call(Endpoint),
    Phone(PhonePath),
    Sync(SyncPath),
    TursoPull,
}

/// The calls of `@tidewater/sync`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PhonePath {
    Pull,
    Push,
    TursoCursor,
}

/// The paths from which libSQL's replicas download.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SyncPath {
    Info,
    Export,
    Frames { generation: u32, first: u32 },
}

/// Whether it is a [`PhonePath`]. Every other `POST` is Hrana.
pub fn is_of_sync(path: &str) -> bool {
    let mut segments = path.rsplit('/').filter(|it| !it.is_empty());
    matches!(
        [segments.next(), segments.next()],
        [Some("pull" | "push" | "turso-cursor"), Some("sync")]
    )
}

impl<'a> Target<'a> {
    pub fn parse(path: &'a str, headers: &Headers<'_>) -> Result<(Self, Resource)> {
        let mut segments = path.split('/').filter(|segment| !segment.is_empty()).skip(1).peekable();
        let name = argument(segments.next())?;
        check_name("database", &name)?;
        let mut target = Self { name, moment: None, version: None, mark: None, tried: None };
        if segments.next_if_eq(&"at").is_some() {
            target.moment = Some(argument(segments.next())?.parse()?);
        }
        if segments.next_if_eq(&"schema").is_some() {
            target.version = Some(version(&argument(segments.next())?)?);
        }
        if segments.next_if_eq(&Mark::SEGMENT).is_some() {
            target.mark = Some(argument(segments.next())?.parse()?);
        } else if segments.next_if_eq(&root::TRIAL).is_some() {
            target.tried = Some(argument(segments.next())?.into());
        }
        if let Some(header) = headers.schema {
            let named = version(&String::from_utf8_lossy(header))?;
            if target.version.replace(named).is_some_and(|in_path| in_path != named) {
                return Err(Code::BadRequest
                    .error("the URL and Tidewater-Schema name different versions: give one"));
            }
        }
        let resource = match [segments.next(), segments.next(), segments.next()] {
            [Some("v2" | "v3"), Some("pipeline"), None] => Resource::Call(Endpoint::Pipeline),
            [Some("v3"), Some("cursor"), None] => Resource::Call(Endpoint::Cursor),
            [Some("v1"), Some("execute"), None] => Resource::Call(Endpoint::Execute),
            [Some("v1"), Some("batch"), None] => Resource::Call(Endpoint::Batch),
            [Some("v1" | "v2" | "v3"), None, _] => Resource::Probe,
            [Some("edges"), None, _] => Resource::Edges,
            [Some("changes"), None, _] => Resource::Changes,
            [Some("pull-updates"), None, _] => Resource::TursoPull,
            [Some("sync"), Some("pull"), None] => Resource::Phone(PhonePath::Pull),
            [Some("sync"), Some("push"), None] => Resource::Phone(PhonePath::Push),
            [Some("sync"), Some("turso-cursor"), None] => Resource::Phone(PhonePath::TursoCursor),
            [Some("info"), None, _] => Resource::Sync(SyncPath::Info),
            [Some("export"), Some(_), None] => Resource::Sync(SyncPath::Export),
            [Some("sync"), Some(generation), Some(first)] => {
                let numbers = generation.parse().ok().zip(first.parse().ok());
                let (generation, first) = numbers.ok_or_else(no_such_path)?;
                Resource::Sync(SyncPath::Frames { generation, first })
            }
            [None, ..] => Resource::Root,
            _ => return Err(no_such_path()),
        };
        Ok((target, resource))
    }

    /// Whether an earlier reply gave the client this URL.
    pub fn was_sent_here(&self) -> bool {
        self.mark.is_some() || self.tried.is_some()
    }

    pub fn into_owned(self) -> Target<'static> {
        Target { name: self.name.into_owned().into(), ..self }
    }
}

/// The one spelling of its path, with the closing slash.
impl fmt::Display for Target<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "/db/{}/", self.name)?;
        self.moment.iter().try_for_each(|moment| write!(f, "at/{moment}/"))?;
        self.version.iter().try_for_each(|version| write!(f, "schema/{version}/"))
    }
}

/// A client that is given a URL with no closing slash puts its own path in the last segment's place.
fn argument(segment: Option<&str>) -> Result<Cow<'_, str>> {
    match segment {
        Some("v2" | "v3") => Err(Code::BadRequest.error(
            "the database's URL lost its last segment: \
             add a closing slash to it, as in http://HOST/db/NAME/",
        )),
        Some(segment) => Ok(percent_decode_str(segment).decode_utf8_lossy()),
        None => Err(no_such_path()),
    }
}

fn version(text: &str) -> Result<Version> {
    text.parse().ok().filter(|number| *number > 0).map(Version).ok_or_else(|| {
        let text: String = text.chars().take(40).collect();
        Code::BadRequest.error(format!("{text:?} is not a schema version: give a number from 1 up"))
    })
}

pub fn no_such_path() -> Error {
    Code::NotFound.error(
        "nothing is at this path: give a libSQL client the URL /db/NAME/, optionally followed by \
         at/MOMENT/ and then schema/N/, or POST Hrana's JSON to v2/pipeline under it",
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn parse(path: &str) -> Result<(String, Resource)> {
        Target::parse(path, &Headers::default()).map(|(target, rest)| (target.to_string(), rest))
    }

    #[test]
    fn reads_each_form_however_clients_spell_it() {
        let pipeline = Resource::Call(Endpoint::Pipeline);
        let past = "/db/acme/at/2027-01-05T14:03:00Z/schema/7/";
        for (path, target, resource) in [
            ("/db/acme", "/db/acme/", Resource::Root),
            ("/db/acme//v3/pipeline", "/db/acme/", pipeline),
            ("/db/acme/at/r118/v2/pipeline", "/db/acme/at/r118/", pipeline),
            ("/db/at/at/4182/v2", "/db/at/at/4182/", Resource::Probe),
            ("/db/acme/at/2027-01-05T15%3A03%3A00+01:00/schema/7/v2/pipeline", past, pipeline),
        ] {
            assert_eq!(parse(path), Ok((target.into(), resource)), "{path}");
        }
    }

    #[test]
    fn a_url_without_its_closing_slash_never_reaches_another_database_or_moment() {
        for left in ["/db", "/db/acme/at", "/db/acme/schema", "/db/acme/at/7/schema"] {
            let error = parse(&format!("{left}/v2/pipeline")).unwrap_err();
            assert!(error.message.contains("closing slash"), "{left}: {error}");
        }
    }

    #[test]
    fn the_header_and_the_path_must_agree() {
        let headers = Headers { schema: Some(b"7"), ..Headers::default() };
        let version = |path| Target::parse(path, &headers).map(|(target, _)| target.version);
        assert_eq!(version("/db/a/"), Ok(Some(Version(7))));
        assert_eq!(version("/db/a/schema/7/"), Ok(Some(Version(7))));
        assert_eq!(version("/db/a/schema/8/").unwrap_err().code, Code::BadRequest);
    }

    proptest! {
        #[test]
        fn whatever_is_accepted_reads_back_from_its_own_spelling(
            path in "/db(/(a|at|schema|v2|v3|pipeline|[0-9]{1,21}|%[0-9a-f]{2}|\\PC{0,3})){0,7}"
        ) {
            if let Ok((spelled, _)) = parse(&path) {
                prop_assert_eq!(parse(&spelled), Ok((spelled.clone(), Resource::Root)));
            }
        }
    }
}
