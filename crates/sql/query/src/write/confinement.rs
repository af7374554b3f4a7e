//! Running a table's expressions as its owner, for a writer that does not trust them.
//!
//! These are bound as their writer would have written them, so that a query's expression can match an index's. So unlike the
//! code in a plan (`bind/authors.rs`), they are confined as a whole.

use tidepool_catalog::{Catalog, ObjectId, Privileges};
use tidepool_types::{Result, Value};

use crate::execute::evaluate_alone;
use crate::expr::{Deferred, Expr, Operation};
use crate::{Acting, Host};

/// Evaluates an expression of `owner`'s over a row.
pub(crate) async fn evaluate_for(
    owner: ObjectId,
    expr: &Expr,
    row: &[Value],
    host: &mut dyn Host,
) -> Result<Value> {
    if !(host.confines_code() && expr.may_wait()) {
        return evaluate_alone(expr, row, &[], host).await;
    }
    if !host.confine(owner) {
        // Even a trusted owner may have copied another's expression, as a dump does.
        let caller = host.environment().viewer.role;
        host.act_as(caller, Acting::Restricted);
    }
    let viewer = host.environment().viewer;
    let value = match require_rights(&viewer.catalog, viewer.role, expr) {
        Ok(()) => Box::pin(evaluate_alone(expr, row, &[], host)).await,
        Err(denial) => Err(denial),
    };
    host.resume_own_role();
    value
}

/// The expression was bound with the writer's rights.
fn require_rights(catalog: &Catalog, owner: ObjectId, expr: &Expr) -> Result<()> {
    let mut denied = None;
    expr.any(&mut |part| {
        let (object, sufficient) = match part {
            Expr::Apply(Operation::Deferred(Deferred::Function(function)), _) => {
                (function.id, Privileges::EXECUTE)
            }
            Expr::Apply(Operation::Deferred(Deferred::NextValue(sequence)), _) => {
                (sequence.id, Privileges::USAGE | Privileges::UPDATE)
            }
            _ => return false,
        };
        denied = (!catalog.privileges(owner, object).intersects(sufficient)).then_some(object);
        denied.is_some()
    });
    denied.map_or(Ok(()), |object| Err(catalog.permission_denied(object)))
}
