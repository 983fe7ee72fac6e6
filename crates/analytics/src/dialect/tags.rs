//! DataFusion names an aggregate, a window or a group's key by its text, with no brackets and with one
//! word for any subquery, and refuses two of one name. Such a query is planned again, with an alias
//! on each part whose text would say too little.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan};
use std::hash::{DefaultHasher, Hash, Hasher};

/// Names in queries are in lower case, so none starts with this.
const TAG: &str = "PART ";

/// Whether planning failed for two expressions of one name.
pub fn is_clash(message: &str) -> bool {
    [
        "duplicate unqualified field name",
        "require unique expression names",
        "which would be ambiguous",
    ]
    .iter()
    .any(|it| message.contains(it))
}

/// Equal parts get equal tags, so a selected expression is still found among the keys.
pub fn with_tags(call: Expr) -> Result<Expr> {
    let tag_parts = |whole: Expr| {
        let chain = match &whole {
            Expr::Alias(_) => return Ok(Transformed::no(whole)),
            Expr::BinaryExpr(it) => Some(it.op).filter(|it| it.is_logic_operator()),
            _ => None,
        };
        whole.map_children(|part| match &part {
            Expr::BinaryExpr(it) if Some(it.op) == chain => Ok(Transformed::no(part)),
            Expr::BinaryExpr(_) | Expr::Not(_) | Expr::Between(_) => {
                Ok(Transformed::yes(tagged(part)))
            }
            _ if is_subquery(&part) => Ok(Transformed::yes(tagged(part))),
            _ => Ok(Transformed::no(part)),
        })
    };
    let call = call.transform_up(tag_parts).data()?;
    Ok(if is_subquery(&call) { tagged(call) } else { call })
}

fn is_subquery(part: &Expr) -> bool {
    matches!(
        part,
        Expr::Exists(_) | Expr::InSubquery(_) | Expr::ScalarSubquery(_) | Expr::SetComparison(_)
    )
}

fn tagged(part: Expr) -> Expr {
    let mut hasher = DefaultHasher::new();
    part.hash(&mut hasher);
    part.alias(format!("{TAG}{:x}", hasher.finish()))
}

/// The columns keep the names that the tags gave them.
pub fn without_tags(plan: LogicalPlan) -> Result<LogicalPlan> {
    crate::rewrite::expressions(plan, |expr, _| match expr {
        Expr::Alias(it) if is_tag(&it.name) => Ok(Transformed::yes(*it.expr)),
        other => Ok(Transformed::no(other)),
    })
}

fn is_tag(name: &str) -> bool {
    name.strip_prefix(TAG).is_some_and(|hash| u64::from_str_radix(hash, 16).is_ok())
}
