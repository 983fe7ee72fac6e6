//! The list of functions, operators and casts, and the choice of one for a call.

use super::binder::{Call, Value};
use super::kernel::{Batch, Kernel, held_as};
use super::types::{Type, scale_of};
use super::{casts, functions};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::*;
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

static BY_NAME: LazyLock<BTreeMap<&str, Vec<Overload>>> = LazyLock::new(|| {
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for overload in functions::all().into_iter().chain(casts::all()) {
        by_name.entry(overload.name).or_default().push(overload);
    }
    by_name
});

pub fn all() -> impl Iterator<Item = &'static Overload> {
    BY_NAME.values().flatten()
}

pub fn named(name: &str) -> &'static [Overload] {
    BY_NAME.get(name).map_or(&[], Vec::as_slice)
}

/// Makes a call's expression out of other calls, or out of DataFusion's.
pub type Builder = fn(&Call, Vec<Value>) -> Result<Expr>;

#[derive(Clone, Debug)]
pub struct Overload {
    /// An operator's is its sign. One that has capitals can't be called as a function.
    pub name: &'static str,
    pub signature: String,
    pub takes: Vec<Type>,
    /// Whether the last parameter may be repeated.
    repeats: bool,
    pub body: Body,
}

#[derive(Clone, Copy, Debug)]
pub enum Body {
    Computed { gives: Type, kernel: Kernel },
    Built(Builder),
}

impl Overload {
    fn new(name: &'static str, takes: &[Type], repeats: bool, body: Body) -> Self {
        let types: Vec<_> = takes.iter().map(Type::to_string).collect();
        let signature = format!("{name}({}{})", types.join(", "), if repeats { "…" } else { "" });
        Self { name, signature, takes: takes.into(), repeats, body }
    }

    pub fn computed(name: &'static str, takes: &[Type], gives: Type, kernel: Kernel) -> Self {
        Self::new(name, takes, false, Body::Computed { gives, kernel })
    }

    pub fn built(name: &'static str, takes: &[Type], builder: Builder) -> Self {
        Self::new(name, takes, false, Body::Built(builder))
    }

    pub fn repeating(self) -> Self {
        Self::new(self.name, &self.takes, true, self.body)
    }

    /// Itself, and the same for `timestamptz`. The two differ in nothing else, as times are in UTC.
    pub fn and_with_zone(self) -> [Self; 2] {
        let zoned = |of: &Type| if *of == Type::Timestamp { Type::Timestamptz } else { *of };
        let body = match self.body {
            Body::Computed { gives, kernel } => Body::Computed { gives: zoned(&gives), kernel },
            built => built,
        };
        let takes: Vec<_> = self.takes.iter().map(zoned).collect();
        [Self::new(self.name, &takes, self.repeats, body), self]
    }

    pub fn parameters(&self) -> impl Iterator<Item = Type> {
        let again = self.takes.last().filter(|_| self.repeats);
        self.takes.iter().chain(again.into_iter().cycle()).copied()
    }

    /// What passing these arguments costs, if it takes them.
    pub fn cost(&self, arguments: &[Value]) -> Option<u32> {
        let count = arguments.len();
        if count < self.takes.len() || (count > self.takes.len() && !self.repeats) {
            return None;
        }
        let is_operator = !self.name.starts_with(char::is_alphabetic);
        let cost = |(value, wanted): (&Value, Type)| match (value.of, wanted) {
            // As in PostgreSQL, a literal is first taken for the type of the other operand.
            (Type::Unknown, _) if is_operator && arguments.iter().any(|it| it.of == wanted) => {
                Some(0)
            }
            // `extract` gives a numeric, and its whole fields go into `make_date` and the like.
            (Type::Numeric, Type::Bigint) if scale_of(&value.data_type) == Some(0) => Some(15),
            (has, _) => has.cost_as(wanted),
        };
        arguments.iter().zip(self.parameters()).map(cost).sum()
    }

    pub fn function(&'static self) -> Option<ScalarUDF> {
        let Body::Computed { gives, kernel } = self.body else { return None };
        let signature = Signature::any(self.takes.len(), Volatility::Immutable);
        Some(KernelFunction { overload: self, gives, kernel, signature }.into())
    }
}

#[derive(Debug)]
struct KernelFunction {
    overload: &'static Overload,
    gives: Type,
    kernel: Kernel,
    signature: Signature,
}

impl PartialEq for KernelFunction {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name()
    }
}

impl Eq for KernelFunction {}

impl Hash for KernelFunction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name().hash(state);
    }
}

impl ScalarUDFImpl for KernelFunction {
    fn name(&self) -> &str {
        &self.overload.signature
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.gives.data_type())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let batch = Batch::new(&call.args, &self.overload.takes, call.number_rows)?;
        Ok(held_as(&(self.kernel)(&batch)?, &self.gives.data_type())?.into())
    }
}
