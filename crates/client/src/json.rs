//! Reads JSON whose numbers may be infinite.
//!
//! Rows spell infinity as a number such as `1e999`, which a [`Value`] can't hold. It becomes
//! `{"real": "inf"}`, as in the replies about history.

use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// No reply nests this deep, and each level reads its text again.
const DEPTH: u32 = 32;

pub fn parse(text: &str) -> serde_json::Result<Value> {
    serde_json::from_str(text).or_else(|_| serde_json::from_str(spell_infinities(text)?.get()))
}

/// The same text with each infinity spelled as an object. Every other number keeps all its digits.
pub fn spell_infinities(text: &str) -> serde_json::Result<Box<RawValue>> {
    spell_within(text, DEPTH)
}

fn spell_within(text: &str, depth: u32) -> serde_json::Result<Box<RawValue>> {
    let Err(error) = serde_json::from_str::<Value>(text) else { return serde_json::from_str(text) };
    let inner = |raw: &RawValue| spell_within(raw.get(), depth - 1);
    match text.trim_start().as_bytes().first() {
        Some(b'[') if depth > 0 => {
            let items = serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter().map(inner);
            to_raw_value(&items.collect::<Result<Vec<_>, _>>()?)
        }
        Some(b'{') if depth > 0 => {
            let fields: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
            let fields = fields.into_iter().map(|(key, value)| Ok((key, inner(value)?)));
            to_raw_value(&fields.collect::<serde_json::Result<BTreeMap<_, _>>>()?)
        }
        _ => to_raw_value(&real(
            serde_json::from_str::<&RawValue>(text)?.get().parse().or(Err(error))?,
        )),
    }
}

pub(crate) fn real(real: f64) -> Value {
    if real.is_finite() { json!(real) } else { json!({"real": real.to_string()}) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_too_large_to_hold_is_infinite_and_other_faults_stay_faults() {
        let expected = json!({"rows": [[{"real": "inf"}, {"real": "-inf"}, "1e999", 5e-324, 7]]});
        assert_eq!(parse(r#"{"rows": [[1e999, -9e999, "1e999", 5e-324, 7]]}"#).unwrap(), expected);
        let spelled = spell_infinities("[12345678901234567890.12, 9e999]").unwrap();
        assert_eq!(spelled.get(), r#"[12345678901234567890.12,{"real":"inf"}]"#);
        let deep = format!("{}1e999{}", "[".repeat(100_000), "]".repeat(100_000));
        for wrong in ["inf", "NaN", "[1e999", "", &deep] {
            parse(wrong).unwrap_err();
        }
    }
}
