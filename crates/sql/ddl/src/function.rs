//! CREATE FUNCTION, CREATE PROCEDURE and ALTER FUNCTION.

use std::sync::Arc;

use tidepool_catalog::{
    Catalog, Function, Grantable, Language, Object, ObjectId, Parameter, ParameterMode, Returns,
};
use tidepool_query::meaning::Inputs;
use tidepool_query::{Expression, NodeEnum, Plan, ast};
use tidepool_types::{
    CastContext, Result, SqlError, Type, Volatility, bail, quote_identifier, sql_error,
};

use crate::context::Ddl;
use crate::settle::Form;
use crate::syntax::{
    self, Name, constant_text, each, inner, option_boolean, option_text, refuse, required, strings,
};

impl Ddl<'_> {
    pub async fn create_function(&mut self, statement: &ast::CreateFunctionStmt) -> Result<()> {
        let name = Name::from_parts(&strings(&statement.funcname))?;
        let options = syntax::options(&statement.options)?;
        let (language, body) = language_and_body(statement, &options)?;

        let mut function = Function {
            is_procedure: statement.is_procedure,
            returns_set: statement.return_type.as_ref().is_some_and(|result| result.setof),
            body_is_return: matches!(inner(&statement.sql_body), Some(NodeEnum::ReturnStmt(_))),
            body,
            ..self.new_function(name, language).await?
        };
        for written in each!(statement.parameters, FunctionParameter) {
            let parameter = self.parameter(written).await?;
            check_parameter(&function, &parameter)?;
            function.parameters.push(parameter);
        }
        function.returns = self.result_of(&function, statement.return_type.as_ref()).await?;
        function.result_domain =
            match (&statement.return_type, &function.outputs().collect::<Vec<_>>()[..]) {
                (_, [only]) if !function.is_procedure => only.domain,
                (Some(written), _) => self.resolve_type(written).await?.1,
                (None, _) => None,
            };
        refuse(
            function.returns_set && function.result_domain.is_some(),
            "a function that returns a set of a domain",
        )?;
        for option in options {
            self.apply_function_option(&mut function, option)?;
        }
        // Only an input of the same family settles a result, and only a range settles a range.
        let is_open = |of: &Type| {
            let settles = |input: &Type| {
                input.is_polymorphic()
                    && input.is_any_compatible() == of.is_any_compatible()
                    && (input.is_any_range() || !of.is_any_range())
            };
            of.is_polymorphic() && !function.inputs().any(|it| settles(&it.data_type))
        };
        if matches!(&function.returns, Returns::Value(of) if is_open(of))
            || function.outputs().any(|it| is_open(&it.data_type))
        {
            bail!(INVALID_FUNCTION_DEFINITION, "cannot determine result data type");
        }
        if statement.sql_body.is_some() {
            self.settle_body(&mut function).await?;
        }
        let written = each!(statement.parameters, FunctionParameter).flat_map(|it| &it.arg_type);
        let lost = self.domains_once_lost(written.chain(&statement.return_type));
        let function = self.store_function(function, statement.replace, &lost).await?;
        self.host.check_function(&function)
    }

    /// Releases before format 12 took `relation.column%TYPE` for its base type, unless the relation was a table.
    pub fn domains_once_lost<'t>(
        &self,
        types: impl Iterator<Item = &'t ast::TypeName>,
    ) -> Vec<ObjectId> {
        let catalog = self.catalog();
        let lost = |written: &ast::TypeName| {
            let [ref schema @ .., relation, _] = strings(&written.names)[..] else { return None };
            let relation =
                catalog.resolve_relation(&self.path, schema.last().copied(), relation).ok()?;
            let (_, domain) =
                tidepool_query::resolve_declared_type(&self.environment(), written).ok()?;
            domain.filter(|_| catalog.table(relation.id()).is_none())
        };
        types.filter(|it| it.pct_type).filter_map(lost).collect()
    }

    /// A function that has no id, parameters or body yet.
    pub async fn new_function(&self, name: Name<'_>, language: Language) -> Result<Function> {
        let schema = self.home_for(name).await?;
        Ok(Function {
            id: ObjectId::default(),
            schema,
            name: name.name.to_owned(),
            is_procedure: false,
            aggregation: None,
            instance: Vec::new(),
            collation: None,
            parameters: Vec::new(),
            returns: Returns::Void,
            result_domain: None,
            returns_set: false,
            language,
            body: String::new(),
            body_uses: None,
            body_is_return: false,
            caller: None,
            is_sealed: false,
            may_read: false,
            annotations: Default::default(),
            definition: String::new(),
            volatility: Volatility::Volatile,
            strict: false,
            security_definer: false,
            settings: Vec::new(),
            access: self.first_access(self.role, Grantable::Function, Some(schema)).await?,
            comment: None,
            has_only_new_calls: true,
            is_original: true,
        })
    }

    pub async fn store_function(
        &self,
        mut function: Function,
        replaces: bool,
        lost_domains: &[ObjectId],
    ) -> Result<Arc<Function>> {
        function.definition = self.catalog().function_definition(&function);
        let catalog = self.close_name(function.schema, &function.name).await?;
        let declared = Vec::from_iter(function.parameters.iter().map(|it| it.domain));
        let result_domain = function.result_domain;
        let as_written = |old: &Function| {
            let mut old = old.clone();
            if !old.has_only_new_calls {
                restore_domains(old.parameters.iter_mut(), declared.iter().copied(), lost_domains);
                if old.result_domain.is_none()
                    && result_domain.is_some_and(|it| lost_domains.contains(&it))
                    && let (Returns::Value(own), Returns::Value(new)) =
                        (&old.returns, &function.returns)
                    && own.same_as(new)
                {
                    (old.returns, old.result_domain) = (function.returns.clone(), result_domain);
                }
            }
            old
        };
        match catalog
            .functions_in(function.schema, &function.name)
            .into_iter()
            .find(|old| old.has_inputs_of(&function))
        {
            None => function.id = self.session.new_id().await?,
            Some(old) if !as_written(old).has_domains_of(&function) => {
                return Err(SqlError::unsupported("overloading a function by a domain"));
            }
            Some(old) if replaces => {
                let Object::Function(old) = self.close_own(old.id).await? else {
                    unreachable!("an id keeps its kind")
                };
                check_replacement(&catalog, &as_written(&old), &function)?;
                // The calls that definitions keep would no longer find it.
                let is_variadic =
                    |it: &Function| it.inputs().any(|it| it.mode == ParameterMode::Variadic);
                refuse(
                    is_variadic(&old) != is_variadic(&function)
                        && !self.dependencies().users_of(old.id)?.is_empty(),
                    "adding or removing VARIADIC in a function that a definition calls",
                )?;
                (function.id, function.access, function.comment) =
                    (old.id, old.access.clone(), old.comment.clone());
                function.is_original = old.is_original
                    && function.definition == old.definition
                    && function.uses().eq(old.uses());
            }
            Some(_) => bail!(
                DUPLICATE_FUNCTION,
                "function \"{}\" already exists with same argument types",
                function.name
            ),
        }
        let function = Arc::new(function);
        self.session.put(Object::Function(function.clone()));
        Ok(function)
    }

    /// The names in RETURN or BEGIN ATOMIC mean what they do now, whoever calls.
    async fn settle_body(&self, function: &mut Function) -> Result<()> {
        if function.is_polymorphic() {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "SQL function with unquoted function body cannot have polymorphic arguments"
            );
        }
        let types = Inputs(function).types();
        let resolve = |text: &str| {
            let (node, inputs) = (&tidepool_query::parse(text)?[0].node, Inputs(function));
            refuse(!Plan::accepts(node), "this statement in an unquoted SQL function body")?;
            Ok(Plan::new(node, &self.environment(), &types, Some(&inputs))?.resolution().clone())
        };
        let (mut texts, mut uses) = (Vec::new(), Vec::new());
        for statement in tidepool_query::parse(&function.body)? {
            let stored =
                self.settle(function.body[statement.span].trim(), Form::Statement, resolve).await?;
            texts.push(stored.text);
            uses.extend(stored.uses);
        }
        uses.sort_unstable();
        uses.dedup();
        (function.body, function.body_uses) = (texts.join(";\n"), Some(uses));
        Ok(())
    }

    pub async fn parameter(&self, written: &ast::FunctionParameter) -> Result<Parameter> {
        use ast::FunctionParameterMode::*;
        let mode = match written.mode() {
            FuncParamOut => ParameterMode::Out,
            FuncParamInout => ParameterMode::InOut,
            FuncParamVariadic => ParameterMode::Variadic,
            FuncParamTable => ParameterMode::Table,
            _ => ParameterMode::In,
        };
        let (data_type, domain) = self.resolve_type(required(&written.arg_type)?).await?;
        // A domain's modifier is part of it.
        let data_type = if domain.is_some() { data_type } else { data_type.without_typmod() };
        let mut default = None;
        if let Some(node) = inner(&written.defexpr) {
            let resolve = |text: &str| {
                let (node, target) = (
                    tidepool_query::parse_expression(text)?,
                    (&data_type, CastContext::Assignment),
                );
                Ok(Expression::new(
                    &node,
                    &self.environment(),
                    &[],
                    None,
                    Some(target).filter(|it| !it.0.is_polymorphic()),
                )?
                .resolution()
                .clone())
            };
            let mut text = tidepool_query::deparse_expression(node)?;
            // A call reads the text by itself, but for a domain over `interval day`, '3' is three days.
            if let NodeEnum::AConst(ast::AConst { val: Some(ast::a_const::Val::Sval(_)), .. }) =
                node
                && matches!(data_type, Type::Interval(_))
                && data_type != data_type.without_typmod()
            {
                text = format!("{text}::{}", self.catalog().full_type_name(&data_type));
            }
            default = Some(self.settle(&text, Form::Expression, resolve).await?);
        }
        Ok(Parameter { name: written.name.clone(), data_type, domain, mode, default })
    }

    async fn result_of(
        &self,
        function: &Function,
        written: Option<&ast::TypeName>,
    ) -> Result<Returns> {
        let implied = match function.outputs().collect::<Vec<_>>()[..] {
            [] => None,
            [only] if !function.is_procedure => Some(Returns::Value(only.data_type.clone())),
            _ => Some(Returns::Record),
        };
        let Some(written) = written else {
            let none = || {
                sql_error!(INVALID_FUNCTION_DEFINITION, "function result type must be specified")
            };
            return implied.or(function.is_procedure.then_some(Returns::Void)).ok_or_else(none);
        };
        let (declared, domain) =
            self.resolve_type(&ast::TypeName { setof: false, ..written.clone() }).await?;
        let declared = match declared {
            base if domain.is_some() => Returns::Value(base),
            Type::Void => Returns::Void,
            Type::Trigger => Returns::Trigger,
            Type::Record(None) => Returns::Record,
            Type::Record(Some(row)) if implied.is_none() && !row.is_composite() => {
                let relation = ObjectId(row.oid);
                self.rely_on(&[relation]).await?;
                Returns::RowOf(relation)
            }
            other => Returns::Value(other.without_typmod()),
        };
        if implied.is_some_and(|implied| implied != declared) {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "function result type must match its OUT parameters"
            );
        }
        if declared == Returns::Trigger && function.language == Language::Sql {
            bail!(INVALID_FUNCTION_DEFINITION, "SQL functions cannot return type trigger");
        }
        if declared == Returns::Trigger && !function.parameters.is_empty() {
            bail!(INVALID_FUNCTION_DEFINITION, "trigger functions cannot have declared arguments");
        }
        Ok(declared)
    }

    pub async fn alter_function(&mut self, statement: &ast::AlterFunctionStmt) -> Result<()> {
        let name = NodeEnum::ObjectWithArgs(required(&statement.func)?.clone());
        let Object::Function(old) =
            self.object(self.close_named(statement.objtype(), &name).await?.id)?
        else {
            return Ok(());
        };
        let mut function = Function::clone(&old);
        for option in syntax::options(&statement.actions)? {
            self.apply_function_option(&mut function, option)?;
        }
        function.is_original &= function.strict == old.strict && function.settings == old.settings;
        function.definition = self.catalog().function_definition(&function);
        self.session.put(function);
        Ok(())
    }

    fn apply_function_option(&self, function: &mut Function, option: &ast::DefElem) -> Result<()> {
        tidepool_types::check_interrupt()?;
        let name = option.defname.as_str();
        if function.is_procedure && !["as", "language", "security", "set"].contains(&name) {
            bail!(INVALID_FUNCTION_DEFINITION, "invalid attribute in procedure definition");
        }
        match (name, inner(&option.arg)) {
            ("leakproof", _)
                if option_boolean(option)? && !self.catalog().is_superuser(self.role) =>
            {
                bail!(INSUFFICIENT_PRIVILEGE, "only superuser can define a leakproof function")
            }
            ("as" | "language", _) => {}
            ("leakproof", _) => function.annotations.leakproof = option_boolean(option)?,
            ("parallel", _) => {
                function.annotations.parallel = match option_text(option)?.as_str() {
                    "unsafe" => None,
                    known @ ("safe" | "restricted") => Some(known.to_uppercase()),
                    _ => bail!(
                        SYNTAX_ERROR,
                        "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE"
                    ),
                }
            }
            ("cost" | "rows", _) => {
                let amount = option_text(option)?.parse().ok().filter(|it| *it > 0.0);
                match name {
                    _ if amount.is_none() => {
                        bail!(INVALID_PARAMETER_VALUE, "{} must be positive", name.to_uppercase())
                    }
                    "cost" => function.annotations.cost = amount,
                    _ if function.returns_set => function.annotations.rows = amount,
                    _ => bail!(
                        INVALID_PARAMETER_VALUE,
                        "ROWS is not applicable when function does not return a set"
                    ),
                }
            }
            ("strict", _) => function.strict = option_boolean(option)?,
            ("security", _) => function.security_definer = option_boolean(option)?,
            ("volatility", _) => {
                function.volatility = match option_text(option)?.as_str() {
                    "immutable" => Volatility::Immutable,
                    "stable" => Volatility::Stable,
                    _ => Volatility::Volatile,
                };
            }
            ("set", Some(NodeEnum::VariableSetStmt(set))) => {
                function.settings.retain(|(name, _)| {
                    *name != set.name && set.kind() != ast::VariableSetKind::VarResetAll
                });
                if set.kind() == ast::VariableSetKind::VarSetCurrent {
                    function
                        .settings
                        .push((set.name.clone(), self.host.current_setting(&set.name)?));
                }
                if set.kind() == ast::VariableSetKind::VarSetValue {
                    let values =
                        set.args.iter().filter_map(|value| constant_text(value.node.as_ref()?));
                    let quote = |value: String| {
                        if set.name == "search_path" {
                            quote_identifier(&value).into_owned()
                        } else {
                            value
                        }
                    };
                    function
                        .settings
                        .push((set.name.clone(), values.map(quote).collect::<Vec<_>>().join(", ")));
                }
                if let Some((name, value)) = function.settings.last().filter(|it| it.0 == set.name)
                {
                    self.host.check_setting(name, value)?;
                }
            }
            _ => {
                return Err(SqlError::unsupported(format_args!(
                    "the function option {}",
                    name.to_uppercase()
                )));
            }
        }
        Ok(())
    }
}

/// Gives an earlier release's parameters those of the `declared` domains that it has [lost](Ddl::domains_once_lost).
pub fn restore_domains<'p>(
    parameters: impl Iterator<Item = &'p mut Parameter>,
    declared: impl Iterator<Item = Option<ObjectId>>,
    lost: &[ObjectId],
) {
    for (parameter, domain) in parameters.zip(declared) {
        parameter.domain = parameter.domain.or(domain.filter(|it| lost.contains(it)));
    }
}

fn language_and_body(
    statement: &ast::CreateFunctionStmt,
    options: &[&ast::DefElem],
) -> Result<(Language, String)> {
    let find = |name: &str| options.iter().copied().find(|option| option.defname == name);
    let language = match find("language").map(option_text).transpose()?.as_deref() {
        Some("plpgsql") => Language::PlPgSql,
        Some("sql") => Language::Sql,
        None if statement.sql_body.is_some() => Language::Sql,
        None => bail!(INVALID_FUNCTION_DEFINITION, "no language specified"),
        Some(other @ ("c" | "internal")) => {
            return Err(SqlError::unsupported(format_args!("language \"{other}\"")));
        }
        Some(other) => bail!(UNDEFINED_OBJECT, "language \"{other}\" does not exist"),
    };
    let body = match (find("as"), inner(&statement.sql_body)) {
        (Some(text), None) => option_text(text)?,
        (None, Some(body)) if language == Language::Sql => statements_in(body)?.join(";\n"),
        (None, None) => bail!(INVALID_FUNCTION_DEFINITION, "no function body specified"),
        _ => bail!(
            INVALID_FUNCTION_DEFINITION,
            "inline SQL function body only valid for language SQL, without AS"
        ),
    };
    Ok((language, body))
}

/// The statements of a body that is written as RETURN or BEGIN ATOMIC.
fn statements_in(body: &NodeEnum) -> Result<Vec<String>> {
    match body {
        NodeEnum::List(list) => {
            let parts = list.items.iter().filter_map(|item| item.node.as_ref()).map(statements_in);
            Ok(parts.collect::<Result<Vec<_>>>()?.concat())
        }
        NodeEnum::ReturnStmt(result) => Ok(vec![format!(
            "SELECT {}",
            tidepool_query::deparse_expression(required(&inner(&result.returnval))?)?
        )]),
        statement => Ok(vec![tidepool_query::deparse(statement)?]),
    }
}

/// Checks the parameter that comes next.
fn check_parameter(function: &Function, next: &Parameter) -> Result<()> {
    let shares_side = |other: &Parameter| {
        (other.mode.is_input() && next.mode.is_input())
            || (other.mode.is_output() && next.mode.is_output())
    };
    if !next.name.is_empty()
        && function.parameters.iter().any(|other| other.name == next.name && shares_side(other))
    {
        bail!(INVALID_FUNCTION_DEFINITION, "parameter name \"{}\" used more than once", next.name);
    }
    let fault = match (next.mode.is_input(), &next.default) {
        (false, None)
            if function.is_procedure && function.inputs().any(|it| it.default.is_some()) =>
        {
            "procedure OUT parameters cannot appear after one with a default value"
        }
        (false, None)
            if function.is_procedure
                && function.inputs().any(|it| it.mode == ParameterMode::Variadic) =>
        {
            "VARIADIC parameter must be the last parameter"
        }
        (false, Some(_)) => "only input parameters can have default values",
        (true, None) if function.inputs().any(|input| input.default.is_some()) => {
            "input parameters after one with a default value must also have defaults"
        }
        (true, _) if function.inputs().any(|input| input.mode == ParameterMode::Variadic) => {
            "VARIADIC parameter must be the last input parameter"
        }
        _ if next.mode == ParameterMode::Variadic
            && next.data_type.element().is_none()
            && !matches!(next.data_type, Type::AnyArray | Type::AnyCompatibleArray) =>
        {
            "VARIADIC parameter must be an array"
        }
        _ => return Ok(()),
    };
    bail!(INVALID_FUNCTION_DEFINITION, "{fault}")
}

fn check_replacement(catalog: &Catalog, old: &Function, new: &Function) -> Result<()> {
    if (old.is_procedure, old.aggregation.is_some())
        != (new.is_procedure, new.aggregation.is_some())
    {
        bail!(WRONG_OBJECT_TYPE, "cannot change routine kind");
    }
    let outputs: Vec<_> = old.outputs().map(|it| (it.data_type.clone(), it.domain)).collect();
    let has_same_outputs = Parameter::are_of(new.outputs(), &outputs)
        && old.outputs().zip(new.outputs()).all(|(old, new)| old.name == new.name);
    let defaults =
        |function: &Function| function.inputs().filter(|input| input.default.is_some()).count();
    let renamed = old
        .inputs()
        .zip(new.inputs())
        .find(|(old, new)| !old.name.is_empty() && old.name != new.name);
    let fault = if (&old.returns, old.returns_set, old.result_domain)
        != (&new.returns, new.returns_set, new.result_domain)
        || (old.returns == Returns::Record && !has_same_outputs)
    {
        "cannot change return type of existing function".to_owned()
    } else if let Some((parameter, _)) = renamed {
        format!("cannot change name of input parameter \"{}\"", parameter.name)
    } else if defaults(new) < defaults(old) {
        "cannot remove parameter defaults from existing function".to_owned()
    } else {
        return Ok(());
    };
    let hint = format!("Use DROP FUNCTION {}({}) first.", old.name, catalog.input_list(old));
    Err(sql_error!(INVALID_FUNCTION_DEFINITION, "{fault}").with_hint(hint))
}
