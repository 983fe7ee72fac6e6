//! The functions by which a plan refuses misfits, asks about them, and converts a retyped column.

use super::Declaration;
use crate::cells::Cells;
use crate::errors::from_lake;
use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err, internal_err};
use datafusion::logical_expr::*;
use tidewater_model::Code;

pub const FITS: &str = "fits";
const CHECKED: &str = "unless_misfit";
pub(super) const AS_DECLARED: &str = "as_declared";

pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    [FITS, CHECKED, AS_DECLARED].into_iter().map(function)
}

fn function(name: &'static str) -> ScalarUDF {
    Function { name, signature: Signature::variadic_any(Volatility::Immutable) }.into()
}

/// Whether a value fits its type. A retyped column's is tested against its `declaration`. Any other
/// fits unless its twin says otherwise, which [`super::guard_misfits`] puts in this call's place.
pub fn fits(value: Expr, declaration: Option<Declaration>) -> Expr {
    function(FITS).call([value].into_iter().chain(declaration.map(spelled)).collect())
}

/// A retyped column's value in its declared type.
pub fn as_declared(value: Expr, declaration: Declaration) -> Expr {
    function(AS_DECLARED).call(vec![value, spelled(declaration)])
}

/// The value. It fails, in the words of `twin`, for a row in which that isn't NULL.
pub(super) fn checked(value: Expr, twin: Expr) -> Expr {
    function(CHECKED).call(vec![value, twin])
}

pub fn is_check(function: &str) -> bool {
    [CHECKED, AS_DECLARED].contains(&function)
}

/// Fails with the first of a twin's refusals.
pub(super) fn check(twin: &ArrayRef) -> Result<()> {
    if twin.logical_null_count() == twin.len() {
        return Ok(());
    }
    let first = twin.as_string_view().iter().flatten().next();
    Err(from_lake(Code::BadRequest.error(first.unwrap_or_default())))
}

fn spelled(declaration: Declaration) -> Expr {
    lit(serde_json::to_string(&declaration).expect("it has only plain values"))
}

fn declaration_in(argument: Option<&ScalarValue>) -> Result<Declaration> {
    let text = argument.and_then(|it| it.try_as_str().flatten()).unwrap_or_default();
    serde_json::from_str(text).map_err(|_| internal_datafusion_err!("{text} is no declaration"))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Function {
    name: &'static str,
    signature: Signature,
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type of {} depends on its arguments", self.name)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let data_type = match self.name {
            CHECKED => return Ok(call.arg_fields[0].clone()),
            AS_DECLARED => declaration_in(call.scalar_arguments[1])?.of.data_type(),
            _ => DataType::Boolean,
        };
        Ok(Field::new(self.name, data_type, true).into())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let array = |place: usize| call.args[place].to_array(call.number_rows);
        let declaration = match (self.name, call.args.get(1)) {
            (CHECKED, _) => return check(&array(1)?).map(|()| call.args[0].clone()),
            (_, Some(ColumnarValue::Scalar(spelled))) => declaration_in(Some(spelled))?,
            _ => return Ok(ColumnarValue::Scalar(true.into())),
        };
        let values = Cells::of(&array(0)?)?;
        let (typed, fitting) = declaration.fitting(&values);
        if self.name == FITS {
            return Ok(ColumnarValue::Array(std::sync::Arc::new(fitting)));
        }
        match values.iter().zip(fitting.values()).find(|(_, fits)| !fits) {
            None => Ok(typed.into()),
            Some((misfit, _)) => Err(from_lake(
                Code::BadRequest
                    .error(format!("a retyped column holds {}", declaration.misfit(misfit, "c"))),
            )),
        }
    }
}
