//! Writes each named window out where it is used. DataFusion drops all that a name defines once it
//! is in brackets, and looks names up only in the select list.

use super::names::{each_own_expr, selects};
use datafusion::sql::sqlparser::ast::*;
use std::collections::HashMap;
use tidewater_model::{Code, Result};

type Named = HashMap<String, WindowSpec>;

pub fn spell_out(query: &mut Query) -> Result<()> {
    let mut order_by =
        query.order_by.as_mut().filter(|_| matches!(*query.body, SetExpr::Select(_)));
    for select in selects(&mut query.body) {
        let mut named = Named::new();
        for NamedWindowDefinition(name, definition) in &select.named_window {
            let window = match definition.clone() {
                NamedWindowExpr::NamedWindow(name) => WindowType::NamedWindow(name),
                NamedWindowExpr::WindowSpec(spec) => WindowType::WindowSpec(spec),
            };
            if named.insert(name.value.clone(), spelled(window, &named)?).is_some() {
                return Err(Code::BadRequest.error(format!("there are two windows named {name}")));
            }
        }
        let mut outcome = Ok(());
        let mut spell = |expr: &mut Expr| {
            if let Expr::Function(Function { over: Some(window), .. }) = expr {
                match spelled(window.clone(), &named) {
                    Ok(spec) => *window = WindowType::WindowSpec(spec),
                    Err(error) => outcome = Err(error),
                }
            }
        };
        each_own_expr(&mut select.projection, &mut spell);
        each_own_expr(&mut select.qualify, &mut spell);
        each_own_expr(&mut select.distinct, &mut spell);
        order_by.iter_mut().for_each(|it| each_own_expr(*it, &mut spell));
        outcome?;
    }
    Ok(())
}

fn spelled(window: WindowType, named: &Named) -> Result<WindowSpec> {
    let find = |name: &Ident| {
        let missing = || Code::BadRequest.error(format!("no window named {name} has been defined"));
        named.get(&name.value).cloned().ok_or_else(missing)
    };
    let (own, name) = match window {
        WindowType::NamedWindow(name) => return find(&name),
        WindowType::WindowSpec(own) => match own.window_name.clone() {
            Some(name) => (own, name),
            None => return Ok(own),
        },
    };
    let base = find(&name)?;
    let sorts_twice = !base.order_by.is_empty() && !own.order_by.is_empty();
    if !own.partition_by.is_empty() || sorts_twice || base.window_frame.is_some() {
        return Err(Code::BadRequest.error(format!(
            "({name} …) may only add an ORDER BY or a frame, to a window that has no frame: write the window out"
        )));
    }
    Ok(WindowSpec {
        order_by: [base.order_by, own.order_by].concat(),
        window_frame: own.window_frame,
        ..base
    })
}
