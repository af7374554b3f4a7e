//! TABLESAMPLE. Both methods draw row by row, since rows are not kept in blocks.

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_types::{Result, SqlError, Type, Value, bail};

use super::syntax::{self, required};
use super::{Binder, Clause};
use crate::expr::Expr;
use crate::node::{Kind, Node};

impl Binder<'_> {
    pub(super) fn sample(&mut self, sample: &ast::RangeTableSample) -> Result<Node> {
        let (NodeEnum::RangeVar(name), [share]) = (required(&sample.relation)?, &sample.args[..])
        else {
            return Err(SqlError::unsupported("this TABLESAMPLE"));
        };
        let method = syntax::qualified_name(&sample.method)?.1;
        if !["bernoulli", "system"].contains(&method) {
            bail!(UNDEFINED_OBJECT, "tablesample method {method} does not exist");
        }
        let share = self.in_clause(Clause::Plain("functions in FROM"), |it| {
            it.expression(syntax::inner(share)?)
        })?;
        let percent = match (&share.expr, &sample.repeatable) {
            (Expr::Constant(percent), None) => percent
                .to_text(&Default::default())
                .parse()
                .ok()
                .filter(|it: &f64| (0.0..=100.0).contains(it)),
            _ => {
                return Err(SqlError::unsupported(
                    "TABLESAMPLE with REPEATABLE, or a share that is not a constant,",
                ));
            }
        };
        let Some(percent) = percent else {
            bail!(INVALID_TABLESAMPLE_ARGUMENT, "sample percentage must be between 0 and 100");
        };
        let tables = self.level().tables.len();
        let rows = self.relation(name)?;
        if self.level().tables.len() == tables {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "TABLESAMPLE clause can only be applied to tables and materialized views"
            );
        }
        let (draw, limit) = (
            self.call_named("random", Vec::new())?,
            Expr::Constant(Value::from(percent / 100.0)).typed(Type::Float8),
        );
        Ok(Kind::Filter(vec![self.call_named("<", vec![draw, limit])?.expr]).over([rows]))
    }
}
