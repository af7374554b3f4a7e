//! Running a table's expressions as its owner, for a writer that does not trust them.
//!
//! As in PostgreSQL, a check, a default or an index's expression ordinarily runs as whoever writes the
//! row. An import writes as a superuser to tables that anyone may have defined, so it asks for this.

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
    if !host.confines_code() || !expr.may_wait() {
        return evaluate_alone(expr, row, &[], host).await;
    }
    require_rights(&host.catalog_session().last_seen(), owner, expr)?;
    host.act_as(owner, Acting::Restricted);
    let value = Box::pin(evaluate_alone(expr, row, &[], host)).await;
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
