//! Under the [first rules](crate::declared::Rules::First), a retyped column gives its values as they were
//! written. Where an operation can't take them so, they are converted to the column's declared type.

use super::binder::{Call, Value};
use super::overloads;
use super::types::{Role, SPELLING_COST, Type};
use crate::declared::{self, Declaration};
use datafusion::common::Result;

impl Value {
    /// The declaration of the retyped column that it is.
    pub fn retyped(&self) -> Option<Declaration> {
        match self.role? {
            Role::Retyped(declaration) => Some(declaration),
            _ => None,
        }
    }
}

impl Call<'_> {
    pub fn as_declared(&self, value: Value) -> Result<Value> {
        match value.retyped() {
            Some(to) => self.value(declared::as_declared(value.expr, to)),
            None => Ok(value),
        }
    }

    /// For an operation on numbers, which can take neither text nor a mixed value.
    pub fn as_number_if_retyped(&self, value: Value) -> Result<Value> {
        let is_number = value.retyped().is_some_and(|it| it.of.is_number());
        match is_number && matches!(value.of, Type::Text | Type::Mixed) {
            true => self.as_declared(value),
            false => Ok(value),
        }
    }

    pub fn as_time_if_retyped(&self, value: Value) -> Result<Value> {
        match value.retyped().is_some_and(|it| it.of.is_time()) {
            true => self.as_declared(value),
            false => Ok(value),
        }
    }

    /// The arguments of a call that takes them only in their declared types. A function of text never
    /// gets a converted number, since `'007'` would have lost its zeros.
    pub fn converted_for(&self, name: &str, arguments: &[Value]) -> Result<Option<Vec<Value>>> {
        if arguments.iter().all(|it| it.retyped().is_none()) {
            return Ok(None);
        }
        let converted = arguments.iter().map(|it| self.as_declared(it.clone()));
        let converted = converted.collect::<Result<Vec<_>>>()?;
        let mut costs = overloads::named(name).iter().filter_map(|it| it.cost(&converted));
        Ok(costs.any(|it| it < SPELLING_COST).then_some(converted))
    }
}
