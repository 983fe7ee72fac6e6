//! Integer arithmetic that fails on overflow. DataFusion's own wraps round. That of doubles
//! gives only one NaN.

use super::reals::ONE_NAN;
use datafusion::arrow::compute::kernels::numeric;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::*;
use datafusion::physical_expr_common::datum::apply;

const OPERATORS: [Operator; 3] = [Operator::Plus, Operator::Minus, Operator::Multiply];

pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    OPERATORS.into_iter().map(checked)
}

pub fn arithmetic(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let integer_type = |operand: &Expr| operand.get_type(schema).ok().filter(DataType::is_integer);
    let is_real = |it: &Expr| it.get_type(schema).is_ok_and(|it| it == DataType::Float64);
    Ok(match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if OPERATORS.contains(&op)
                && integer_type(&right).is_some_and(|t| integer_type(&left) == Some(t)) =>
        {
            Transformed::yes(checked(op).call(vec![*left, *right]))
        }
        Expr::Negative(operand) if integer_type(&operand).is_some() => {
            let zero = ScalarValue::new_zero(&operand.get_type(schema)?)?;
            Transformed::yes(checked(Operator::Minus).call(vec![lit(zero), *operand]))
        }
        Expr::BinaryExpr(BinaryExpr { op, .. })
            if op.is_numerical_operators() && is_real(&expr) =>
        {
            Transformed::yes(ONE_NAN.call(vec![expr]))
        }
        Expr::Negative(_) if is_real(&expr) => Transformed::yes(ONE_NAN.call(vec![expr])),
        other => Transformed::no(other),
    })
}

fn checked(operator: Operator) -> ScalarUDF {
    Checked { operator, signature: Signature::any(2, Volatility::Immutable) }.into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Checked {
    operator: Operator,
    signature: Signature,
}

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        match self.operator {
            Operator::Plus => "checked_add",
            Operator::Minus => "checked_subtract",
            _ => "checked_multiply",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let nullable = args.arg_fields.iter().any(|field| field.is_nullable());
        Ok(Field::new(self.name(), args.arg_fields[0].data_type().clone(), nullable).into())
    }

    fn invoke_with_args(&self, args: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let kernel = match self.operator {
            Operator::Plus => numeric::add,
            Operator::Minus => numeric::sub,
            _ => numeric::mul,
        };
        apply(&args.args[0], &args.args[1], kernel)
    }
}
