//! `pg_input_is_valid`.

use tidepool_query::{Expression, Host, NodeEnum};
use tidepool_types::{Result, SqlError, Value, bail};

use crate::Session;

impl Session {
    /// What reading `text` as the named type would fail with, if the fault is the text's.
    pub(crate) async fn input_error(&mut self, text: &str, name: &str) -> Result<Option<SqlError>> {
        let environment = self.environment();
        let declared =
            tidepool_query::parse_expression(&format!("NULL::{name}")).and_then(|cast| {
                if let NodeEnum::TypeCast(cast) = &cast
                    && let (Some(operand), Some(name)) = (&cast.arg, &cast.type_name)
                    && matches!(operand.node, Some(NodeEnum::AConst(_)))
                {
                    return tidepool_query::resolve_declared_type(&environment, name);
                }
                bail!(SYNTAX_ERROR, "invalid type name \"{name}\"")
            });
        let (of, domain) = declared.map_err(crate::routine::without_position)?;
        let mut read = Value::parse(text, &of, &self.context);
        if let (Ok(value), Some(domain)) = (&read, domain) {
            let check = Expression::for_domain(&environment, &of, domain)?;
            read = check.evaluate(self, std::slice::from_ref(value)).await;
        }
        match read {
            Ok(_) => Ok(None),
            // Bad data, a domain's constraint, or a name that a `regclass` and its kin can't find.
            Err(error) if matches!(&error.state.as_str()[..2], "22" | "23" | "3F" | "42") => {
                Ok(Some(error))
            }
            Err(error) => Err(error),
        }
    }
}
