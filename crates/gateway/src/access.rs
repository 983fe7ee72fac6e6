//! The one table from a route to the token that it needs. A route that isn't in it needs an
//! admin's. `/db/` is apart, because what it needs depends on the database.

use crate::headers::Headers;
use hyper::{HeaderMap, Method};
use tidewater_auth::Grant;
use tidewater_model::Result;

pub type Check = fn(&Grant) -> Result<()>;

const SUPPORT_READS: [&str; 8] = [
    "/v1/apps",
    "/v1/audit",
    "/v1/cluster",
    "/v1/databases",
    "/v1/history",
    "/v1/regions",
    "/v1/status",
    "/v1/top",
];

/// `None` for a route that is open to all, and so must tell nothing about the data.
pub fn need(method: &Method, path: &str) -> Option<Check> {
    let reads = matches!(*method, Method::GET | Method::HEAD);
    match path {
        "/" | "/health" | "/ready" if reads => None,
        _ if reads && is_under(path, "/console") => None,
        "/metrics" => Some(Grant::check_metrics),
        "/v1/lake" if reads => Some(|grant| grant.check_support().or(grant.check_any_lake())),
        _ if is_stream(path) => Some(Grant::check_any_lake),
        _ if reads && is_for_managers(&Method::GET, path) => Some(|grant| {
            grant.check_any_manager().or_else(|refusal| match grant.only_app() {
                Some(_) => Err(refusal),
                None => grant.check_support(),
            })
        }),
        _ if is_for_managers(method, path) => Some(Grant::check_any_manager),
        _ if reads && SUPPORT_READS.iter().any(|root| is_under(path, root)) => {
            Some(Grant::check_support)
        }
        _ if is_restore(path) => Some(Grant::check_support),
        // These name their app further in, where the handler checks it.
        "/v1/lake/query" => Some(Grant::check_any_lake),
        "/v1/tokens" | "/v1/databases" if method == Method::POST => Some(Grant::check_any_app),
        _ if method == Method::PUT && is_database(path) => Some(Grant::check_any_app),
        _ if is_under(path, "/iceberg") => Some(Grant::check_any_lake),
        _ => Some(Grant::check_admin),
    }
}

/// The calls that an app's managing token may make. Each of their handlers keeps it to that app.
fn is_for_managers(method: &Method, path: &str) -> bool {
    let Some(rest) = path.strip_prefix("/v1/") else { return false };
    matches!(
        (method.as_str(), &Vec::from_iter(rest.split('/'))[..]),
        ("GET", ["databases"] | ["history", _, "export"])
            | ("GET" | "DELETE", ["databases", _])
            | ("POST", ["databases", _, "move"] | ["tokens", "revoke"])
    )
}

/// Whether only lake nodes have this route.
pub fn is_for_lake(path: &str) -> bool {
    ["/v1/lake", "/v1/history", "/iceberg"].iter().any(|root| is_under(path, root))
        || is_stream(path)
        || path.strip_suffix("/erase").is_some_and(is_database)
}

/// What an edge asks of a token while it has no lease, and so can't tell which are revoked.
pub enum WithoutLease {
    Refused,
    /// The token must be younger than a lease, and then so is any revocation of it. These routes show the lack.
    NewToken,
    /// The route also takes a proof that the caller has the cluster's keys. It mends the lack.
    NewTokenOrProof,
    /// A lake node checks the token for itself.
    PassedOn,
}

pub fn without_lease(path: &str) -> WithoutLease {
    match path {
        "/metrics" | "/v1/status" => WithoutLease::NewToken,
        "/v1/cluster/vouch" => WithoutLease::NewTokenOrProof,
        _ if is_for_lake(path) => WithoutLease::PassedOn,
        _ => WithoutLease::Refused,
    }
}

/// An app's changes.
pub fn is_stream(path: &str) -> bool {
    let rest = path.strip_prefix("/v1/apps/").and_then(|rest| rest.split_once('/'));
    rest.is_some_and(|(_, route)| route == "changes")
}

/// Iceberg readers fetch files with an S3 client, which carries our token as its session token.
pub fn token<'a>(path: &str, headers: &'a HeaderMap) -> Option<&'a str> {
    let session_token = || headers.get("x-amz-security-token")?.to_str().ok();
    Headers::from(headers)
        .bearer()
        .or_else(|| session_token().filter(|_| is_under(path, "/iceberg/files")))
}

fn is_database(path: &str) -> bool {
    path.strip_prefix("/v1/databases/").is_some_and(|name| !name.contains('/'))
}

fn is_restore(path: &str) -> bool {
    let rest = path.strip_prefix("/v1/history/").and_then(|rest| rest.split_once('/'));
    rest.is_some_and(|(_, route)| is_under(route, "restore"))
}

fn is_under(path: &str, root: &str) -> bool {
    path.strip_prefix(root).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_auth::Scope;
    use tidewater_model::DbId;

    /// Which of: nobody, a database's token, a lake's, a scraper's and an admin's.
    fn admitted(method: Method, path: &str) -> [bool; 5] {
        let Some(check) = need(&method, path) else { return [true; 5] };
        let database =
            Scope::Database { db: DbId(7), name: "acme".into(), read_only: false, history: true };
        let [a, b, c, d] = [
            database,
            Scope::Lake { app: "app".into(), without_erased: false },
            Scope::Metrics,
            Scope::Admin,
        ]
        .map(|scope| check(&Grant { scope, ..Grant::UNCHECKED }).is_ok());
        [false, a, b, c, d]
    }

    #[test]
    fn only_listed_routes_open_to_less_than_an_admin() {
        let admin_only = [false, false, false, false, true];
        for path in ["/v1/tokens", "/v1/lake/compact", "/v1/new", "/consoles", "/icebergs", "//"] {
            assert_eq!(admitted(Method::GET, path), admin_only, "{path}");
            assert_eq!(admitted(Method::POST, path), admin_only, "{path}");
        }
        assert_eq!(admitted(Method::POST, "/console/x"), admin_only);
        assert_eq!(admitted(Method::GET, "/console/x"), [true; 5]);
        assert_eq!(admitted(Method::GET, "/metrics"), [false, false, false, true, true]);
        assert_eq!(admitted(Method::POST, "/v1/lake/query"), [false, false, true, false, true]);
    }

    #[test]
    fn support_may_look_and_restore_and_change_nothing_else() {
        let support = Grant { scope: Scope::Support, ..Grant::UNCHECKED };
        let may = |method, path| need(&method, path).unwrap()(&support).is_ok();
        assert!(
            may(Method::GET, "/v1/history/a/diff") && may(Method::POST, "/v1/history/a/restore")
        );
        for path in [
            "/v1/history/a/fork",
            "/v1/history/a/import/restore",
            "/v1/databases/restore",
            "/v1/tokens",
            "/v1/lake/query",
        ] {
            assert!(!may(Method::POST, path) && !may(Method::DELETE, path), "{path}");
        }
    }
}
