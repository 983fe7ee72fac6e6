//! What a value means: its fields and variants by name, as JSON.

use serde::Serialize;
use serde_json::Value;
use std::collections::BTreeSet;

/// The fields and variants that a value fills, each with the name of what holds it.
pub type Features = BTreeSet<String>;

/// It goes by way of MessagePack, since JSON has neither bytes nor keys other than text.
pub fn meaning(value: &impl Serialize) -> Value {
    let named = rmp_serde::to_vec_named(value).unwrap();
    json(&rmpv::decode::read_value(&mut &named[..]).unwrap())
}

fn json(value: &rmpv::Value) -> Value {
    match value {
        rmpv::Value::Binary(bytes) => format!("0x{}", hex::encode(bytes)).into(),
        rmpv::Value::String(text) => text.as_str().into(),
        rmpv::Value::Array(items) => items.iter().map(json).collect(),
        rmpv::Value::Map(pairs) => {
            let key = |key: &rmpv::Value| key.as_str().map_or(json(key).to_string(), String::from);
            Value::Object(pairs.iter().map(|(name, value)| (key(name), json(value))).collect())
        }
        plain if plain.is_nil() => Value::Null,
        plain => plain.to_string().parse().unwrap(),
    }
}

/// Where `found` lacks something of `golden`. It may have more fields.
pub fn difference(golden: &Value, found: &Value) -> Option<String> {
    match (golden, found) {
        (Value::Object(golden), Value::Object(found)) => golden.iter().find_map(|(name, value)| {
            let why = found.get(name).map_or(Some("it is gone".into()), |it| difference(value, it));
            Some(format!("{name}: {}", why?))
        }),
        (Value::Array(golden), Value::Array(found)) if golden.len() == found.len() => {
            golden.iter().zip(found).find_map(|(golden, found)| difference(golden, found))
        }
        _ => (golden != found).then(|| format!("it was {golden}, and is now {found}")),
    }
}

pub fn features(value: &Value) -> Features {
    let mut features = Features::from([String::new()]);
    add_features("", value, &mut features);
    features
}

/// Made-up text and bytes start with a digit, as no name does.
fn is_name(text: &str) -> bool {
    text.starts_with(char::is_alphabetic)
}

fn add_features(holder: &str, value: &Value, features: &mut Features) {
    match value {
        Value::Object(fields) => fields.iter().for_each(|(name, value)| {
            if !is_name(name) {
                return add_features(holder, value, features);
            }
            let last = holder.rsplit('.').next().unwrap_or_default();
            features.insert(format!("{last}:{name}"));
            add_features(&format!("{last}.{name}"), value, features);
        }),
        Value::Array(items) => items.iter().for_each(|item| add_features(holder, item, features)),
        Value::String(variant) if is_name(variant) => {
            features.insert(format!("{holder}:{variant}"));
        }
        Value::Null => {}
        _ => _ = features.insert(holder.into()),
    }
}
