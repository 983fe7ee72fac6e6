//! Matches a client's arguments to a statement's parameters.

use crate::syntax::error;
use std::collections::HashMap;
use tidewater_model::Value;
use tidewater_model::sql::SqlError;

/// The values for the parameters that follow the positional arguments, found by name.
///
/// Each parameter needs a value, and each value a parameter. A name may leave out its prefix.
pub fn named_values<'a>(
    parameters: &[Option<String>],
    positional: &[Value],
    named: &'a [(String, Value)],
) -> Result<Vec<&'a Value>, SqlError> {
    let Some(rest) = parameters.get(positional.len()..) else {
        let (wanted, given) = (parameters.len(), positional.len());
        return Err(invalid(format!("the statement takes {wanted} arguments, but got {given}")));
    };
    if rest.is_empty() && named.is_empty() {
        return Ok(Vec::new());
    }
    let mut given: HashMap<_, _> =
        named.iter().map(|(name, value)| (name.as_str(), (value, false))).collect();
    let mut values = Vec::new();
    for (number, name) in (positional.len() + 1..).zip(rest) {
        let name = name.as_deref().unwrap_or("?");
        let spelling = if given.contains_key(name) { name } else { &name[1..] };
        let Some((value, used)) = given.get_mut(spelling) else {
            return Err(invalid(format!("parameter {number} ({name}) has no argument")));
        };
        *used = true;
        values.push(*value);
    }
    match named.iter().find(|(name, _)| !given[name.as_str()].1) {
        Some((name, _)) => {
            Err(invalid(format!("the statement has no free parameter named {name}")))
        }
        None => Ok(values),
    }
}

fn invalid(message: String) -> SqlError {
    error("ARGS_INVALID", message)
}
