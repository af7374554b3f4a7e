//! SET, RESET and SHOW.

use tidepool_query::ast::{self, VariableSetKind, a_const::Val};
use tidepool_query::{Host, NodeEnum};
use tidepool_txn::Source;
use tidepool_types::{Result, SqlError, Value, bail, quote_identifier};

use super::{columns_of, definitions};
use crate::block::outside_block;
use crate::rows::Sink;
use crate::{Outcome, Session, Severity};

impl Session {
    pub(crate) async fn run_set(&mut self, set: &ast::VariableSetStmt) -> Result<Outcome> {
        let is_wide =
            set.kind() == VariableSetKind::VarResetAll || set.name == "TRANSACTION SNAPSHOT";
        if is_wide || !self.may_set_within_attempt(&set.name) {
            self.make_final().await?;
        } else if let Some(transaction) = &self.transaction {
            transaction.observe(Source::Definitions).await?;
        }
        // It has no plan, so nothing else has looked for news of roles since it was prepared.
        self.catalog_session().current().await?;
        let command = match set.name.as_str() {
            "TRANSACTION" => Some("SET TRANSACTION"),
            _ => set.is_local.then_some("SET LOCAL"),
        };
        if let Some(command) =
            command.filter(|_| !self.block.is_in_block() && self.calls.routine_depth == 0)
        {
            self.notice(Severity::Warning, &outside_block(command));
        }
        match (set.kind(), set.name.as_str()) {
            (VariableSetKind::VarResetAll, _) => self.reset_settings(),
            (VariableSetKind::VarSetMulti, "TRANSACTION") => self.set_modes(&set.args)?,
            (VariableSetKind::VarSetMulti, "SESSION CHARACTERISTICS") => {
                self.set_each_mode("default_", &set.args, set.is_local)?;
            }
            (VariableSetKind::VarSetMulti, "TRANSACTION SNAPSHOT") => {
                self.import_snapshot(
                    &set.args.first().map(constant).transpose()?.unwrap_or_default(),
                )
                .await?;
            }
            (VariableSetKind::VarSetMulti, other) => {
                return Err(SqlError::unsupported(format_args!("SET {other}")));
            }
            (_, name) => self.set(name, self.value_of(set)?.as_deref(), set.is_local)?,
        }
        let is_reset =
            matches!(set.kind(), VariableSetKind::VarReset | VariableSetKind::VarResetAll);
        Ok(Outcome::done(if is_reset { "RESET" } else { "SET" }))
    }

    /// Applies the options of BEGIN or SET TRANSACTION.
    pub(crate) fn set_modes(&mut self, options: &[ast::Node]) -> Result<()> {
        self.set_each_mode("", options, true)
    }

    fn set_each_mode(&mut self, prefix: &str, options: &[ast::Node], is_local: bool) -> Result<()> {
        for option in options {
            if let Some(NodeEnum::DefElem(option)) = &option.node {
                let value = option.arg.as_deref().map(constant).transpose()?;
                self.set(&format!("{prefix}{}", option.defname), value.as_deref(), is_local)?;
            }
        }
        Ok(())
    }

    /// The value that a SET gives, as one text. `None` for the default.
    pub(super) fn value_of(&self, set: &ast::VariableSetStmt) -> Result<Option<String>> {
        match set.kind() {
            VariableSetKind::VarSetValue => {}
            VariableSetKind::VarSetCurrent => return Ok(Some(self.setting(&set.name)?.1)),
            _ => return Ok(None),
        }
        let definition = definitions::find(&set.name)?;
        if set.args.len() > 1 && !definition.is_some_and(|it| it.takes_list()) {
            bail!(INVALID_PARAMETER_VALUE, "SET {} takes only one argument", set.name);
        }
        let mut items = set.args.iter().map(constant).collect::<Result<Vec<_>>>()?;
        if definition.is_some_and(|it| it.takes_names()) {
            items.iter_mut().for_each(|item| *item = quote_identifier(item).into_owned());
        }
        Ok(Some(items.join(", ")))
    }

    pub(crate) async fn show(&mut self, name: &str, sink: &mut Sink<'_>) -> Result<Outcome> {
        let mut rows: Vec<Vec<Value>> = Vec::new();
        if name == "all" {
            for name in definitions::in_order().map(|it| it.name) {
                rows.push(vec![name.into(), self.setting(name)?.1.into(), "".into()]);
            }
        } else if super::login_rules::is_named(name) {
            rows.push(vec![self.login_rules().await?.into()]);
        } else {
            rows.push(vec![self.setting(name)?.1.into()]);
        }
        let columns = columns_of(name);
        self.start_rows(sink, &columns);
        for row in &rows {
            self.emit(sink, &columns, row).await?;
        }
        Ok(Outcome::done("SHOW"))
    }
}

pub(super) fn constant(node: &ast::Node) -> Result<String> {
    match &node.node {
        Some(NodeEnum::AConst(ast::AConst { val: Some(value), .. })) => match value {
            Val::Ival(number) => Ok(number.ival.to_string()),
            Val::Fval(number) => Ok(number.fval.clone()),
            Val::Sval(text) => Ok(text.sval.clone()),
            Val::Boolval(truth) => Ok(truth.boolval.to_string()),
            Val::Bsval(_) => Err(SqlError::unsupported("a bit string")),
        },
        Some(NodeEnum::TypeCast(interval)) => hours_in(interval)
            .map(|hours| hours.to_string())
            .ok_or_else(|| SqlError::unsupported("a time zone given as this interval")),
        _ => bail!(SYNTAX_ERROR, "a setting's value must be a constant"),
    }
}

/// Reads `INTERVAL '+02:00' HOUR TO MINUTE`, which Sequelize sends on each connection.
fn hours_in(interval: &ast::TypeCast) -> Option<f64> {
    const HOUR_TO_MINUTE: &str = "3072";
    let fields = &interval.type_name.as_ref()?.typmods;
    let text = constant(interval.arg.as_ref()?).ok()?;
    let (hours, minutes) = text.strip_prefix(['+', '-']).unwrap_or(&text).split_once(':')?;
    let (hours, minutes) = (hours.parse::<u8>().ok()?, minutes.parse::<u8>().ok()?);
    // Quarters of an hour are exact as floats.
    let is_plain = hours < 24
        && [0, 15, 30, 45].contains(&minutes)
        && fields.iter().all(|it| constant(it).is_ok_and(|it| it == HOUR_TO_MINUTE));
    let hours = f64::from(hours) + f64::from(minutes) / 60.0;
    is_plain.then_some(if text.starts_with('-') { -hours } else { hours })
}
