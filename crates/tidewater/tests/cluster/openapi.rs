//! The OpenAPI description says what the nodes do.

use crate::support::{cluster, repository};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::path::Path;

/// Every `/v1` path that a source file routes. The Iceberg catalog's own `/v1` is under `/iceberg`.
fn routed(folder: &Path, paths: &mut BTreeSet<String>) {
    for entry in std::fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() && !path.ends_with("iceberg") && !path.ends_with("tests") {
            routed(&path, paths);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let text = std::fs::read_to_string(path).unwrap();
            let firsts = text.split(".route(").skip(1).filter_map(|call| call.split('"').nth(1));
            paths.extend(firsts.filter(|path| path.starts_with("/v1/")).map(String::from));
        }
    }
}

fn check_shape(api: &Value, schema: &Value, value: &Value, place: &str) {
    if let Some(name) = schema["$ref"].as_str() {
        return check_shape(api, api.pointer(&name[1..]).unwrap(), value, place);
    }
    let kinds: &[&str] = match value {
        Value::Null => &["null"],
        Value::Bool(_) => &["boolean"],
        Value::Number(number) if number.is_f64() => &["number"],
        Value::Number(_) => &["integer", "number"],
        Value::String(_) => &["string"],
        Value::Array(_) => &["array"],
        Value::Object(_) => &["object"],
    };
    let allowed = schema["type"].to_string();
    assert!(kinds.iter().any(|kind| allowed.contains(kind)), "{place}: {value} isn't {allowed}");
    for key in schema["required"].as_array().into_iter().flatten() {
        assert!(value.get(key.as_str().unwrap()).is_some(), "{place} lacks {key}");
    }
    for (key, schema) in schema["properties"].as_object().into_iter().flatten() {
        value.get(key).inspect(|field| check_shape(api, schema, field, &format!("{place}.{key}")));
    }
    for item in value.as_array().into_iter().flatten() {
        check_shape(api, &schema["items"], item, place);
    }
}

#[test]
fn every_route_is_described_and_every_description_is_served() {
    let cluster = cluster(1);
    let client = cluster.client();
    let api = client.get("/v1/openapi.json").unwrap();
    let (mut described, mut paths) = (api["paths"].as_object().unwrap().clone(), BTreeSet::new());
    // The gateway serves a database's own paths without a table of routes.
    let of_sync = Vec::from_iter(described.keys().filter(|it| it.starts_with("/db/")).cloned());
    described.retain(|path, _| !of_sync.contains(path));
    assert!(described.remove(tidewater_direct::PATH).is_some());
    assert_eq!(client.get(tidewater_direct::PATH).unwrap_err().status, 400);
    routed(&repository().join("crates"), &mut paths);
    assert_eq!(described.keys().cloned().collect::<BTreeSet<_>>(), paths);

    client.publish("field", 1, "CREATE TABLE jobs (title TEXT)").unwrap();
    client.create("acme", "us-east", Some("field")).unwrap();
    let known = [("app", "field"), ("db", "acme"), ("region", "us-east"), ("version", "1")];
    assert_eq!(of_sync.len(), 3);
    for path in of_sync {
        let post = |path: &str| client.post(&path.replace("{db}", "acme"), json!([])).unwrap_err();
        assert_eq!((post(&path).status, post(&format!("{path}s")).status), (400, 404), "{path}");
    }
    for (template, item) in &described {
        let fill =
            |path: String, (key, name): &(&str, &str)| path.replace(&format!("{{{key}}}"), name);
        let path = known.iter().fold(template.clone(), fill);
        // A stream must end, for its reply to be read.
        let path = path.replace("/changes", "/changes?until=now");
        for method in ["GET", "PUT", "POST"] {
            // No call takes this body, so nothing changes.
            let body = (method != "GET").then(|| json!({"unknown": true}));
            let reply = client.request(method.parse().unwrap(), &path, body.as_ref());
            let unrouted = reply.as_ref().is_err_and(|failure| {
                failure.message.starts_with(&format!("there is no {method} /"))
            });
            let operation = &item[method.to_lowercase()];
            assert_eq!(unrouted, operation.is_null(), "{method} {path}");
            let schema = &operation["responses"]["200"]["content"]["application/json"]["schema"];
            if let Ok(reply) = reply.as_ref().map(|reply| &reply.body)
                && !schema.is_null()
            {
                check_shape(&api, schema, reply, &format!("{method} {path}"));
            }
        }
    }
}
