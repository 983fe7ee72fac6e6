//! Parameters as the offsets of a window's frame, which DataFusion reads as they are written.

use crate::walk;
use datafusion::common::ParamValues;
use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;
use tidewater_model::{Code, Result};

/// Writes each out, as 1 if there are no values yet, and gives their names.
pub fn bind_offsets(
    statement: &mut Statement,
    values: Option<&ParamValues>,
) -> Result<Vec<String>> {
    let mut names = Vec::new();
    let bound = walk::visit_expressions_mut(statement, |expr| {
        for offset in offsets_of(expr) {
            let Expr::Value(ValueWithSpan { value: Value::Placeholder(name), .. }) = offset else {
                continue;
            };
            let Some(count) = values.map_or(Some(1), |it| whole_number(it, name)) else {
                let message =
                    format!("{name} is the offset of a frame: give a whole number from 0");
                return ControlFlow::Break(Code::BadRequest.error(message));
            };
            names.push(name.clone());
            *offset = Expr::value(Value::Number(count.to_string(), false));
        }
        ControlFlow::Continue(())
    });
    bound.break_value().map_or(Ok(names), Err)
}

fn whole_number(values: &ParamValues, name: &str) -> Option<u64> {
    values.get_placeholders_with_values(name).ok()?.into_inner().0.to_string().parse().ok()
}

fn offsets_of(call: &mut Expr) -> Vec<&mut Expr> {
    let Expr::Function(Function { over: Some(WindowType::WindowSpec(window)), .. }) = call else {
        return Vec::new();
    };
    let Some(frame) = &mut window.window_frame else { return Vec::new() };
    let bounds = [&mut frame.start_bound].into_iter().chain(&mut frame.end_bound);
    let offsets = bounds.filter_map(|bound| match bound {
        WindowFrameBound::Preceding(it) | WindowFrameBound::Following(it) => it.as_deref_mut(),
        WindowFrameBound::CurrentRow => None,
    });
    offsets.collect()
}
