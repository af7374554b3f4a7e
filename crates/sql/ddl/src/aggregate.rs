//! CREATE AGGREGATE.

use tidepool_catalog::{
    Aggregation, Callee, Function, Language, Parameter, ParameterMode, Returns,
};
use tidepool_query::{Expression, NodeEnum, ast};
use tidepool_types::{Result, SqlError, Type, Value, Volatility, bail, quote_identifier};

use crate::context::Ddl;
use crate::syntax::{self, Name, each, inner, name_parts, option_text, refuse, strings};

/// Stands for a polymorphic type while an aggregate's functions are looked up. Nothing is
/// overloaded for it.
const SAMPLE: Type = Type::AclItem;

impl Ddl<'_> {
    pub async fn create_aggregate(&mut self, statement: &ast::DefineStmt) -> Result<()> {
        let name = Name::from_parts(&strings(&statement.defnames))?;
        let mut function = self.new_function(name, Language::Sql).await?;
        let options = syntax::options(&statement.definition)?;
        let find = |name: &str| {
            options.iter().copied().find(|it| it.defname.trim_end_matches('1') == name)
        };
        for option in &options {
            match option.defname.trim_end_matches('1') {
                "sfunc" | "stype" | "initcond" | "finalfunc" | "basetype" => {}
                "parallel"
                    if !["safe", "restricted", "unsafe"].contains(&&*option_text(option)?) =>
                {
                    bail!(
                        SYNTAX_ERROR,
                        "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE"
                    )
                }
                // These only offer other ways to the same result.
                "parallel" | "sspace" | "combinefunc" | "serialfunc" | "deserialfunc"
                | "sortop" | "finalfunc_modify" => {}
                "msfunc" | "minvfunc" | "mstype" | "msspace" | "mfinalfunc" | "minitcond"
                | "mfinalfunc_modify" => refuse(true, "a moving aggregate")?,
                other => refuse(true, format_args!("the aggregate attribute {other}"))?,
            }
        }
        let (Some(state), Some(transition)) = (find("stype"), find("sfunc")) else {
            let missing = if find("stype").is_none() { "stype" } else { "sfunc" };
            bail!(INVALID_FUNCTION_DEFINITION, "aggregate {missing} must be specified");
        };
        function.parameters = self.aggregate_inputs(statement, find("basetype")).await?;
        let state = self.type_in_option(state).await?;
        if state.is_polymorphic() && !function.is_polymorphic() {
            bail!(INVALID_FUNCTION_DEFINITION, "cannot determine transition data type");
        }
        let inputs = Vec::from_iter(
            [&state].into_iter().chain(function.inputs().map(|it| &it.data_type)).cloned(),
        );
        let (transition, next) = self.callee(transition, &inputs).await?;
        if !next.same_as(&sampled(&state)) {
            bail!(DATATYPE_MISMATCH, "return type of transition function is not {state}");
        }
        if let Callee::Defined(id) = &transition
            && let Some(callee) = self.catalog().function(*id)
            && callee.inputs().zip(&inputs).any(|(wanted, given)| match wanted.data_type {
                Type::AnyCompatible => is_widened(given, &next),
                ref wanted => is_widened(given, wanted),
            })
        {
            bail!(DATATYPE_MISMATCH, "function {} requires run-time type coercion", callee.name);
        }
        let initial = find("initcond").map(option_text).transpose()?;
        match (&initial, &transition) {
            (Some(literal), _) if !state.is_polymorphic() => {
                _ = Value::parse(literal, &state, self.host.context())?
            }
            (None, Callee::Defined(id))
                if self.catalog().function(*id).is_some_and(|it| it.strict)
                    && inputs.get(1) != Some(&state) =>
            {
                bail!(
                    INVALID_FUNCTION_DEFINITION,
                    "must not omit initial value when transition function is strict and transition type is not compatible with input type"
                )
            }
            _ => {}
        }
        let (finish, result) = match find("finalfunc") {
            Some(finish) => {
                let (finish, result) = self.callee(finish, &inputs[..1]).await?;
                (Some(finish), unsampled(result, &function))
            }
            None => (None, state.clone()),
        };
        (function.returns, function.volatility) = (Returns::Value(result), Volatility::Immutable);
        function.aggregation = Some(Aggregation { state, initial, transition, finish });
        self.store_function(function, statement.replace, &[]).await.map(drop)
    }

    async fn aggregate_inputs(
        &self,
        statement: &ast::DefineStmt,
        base_type: Option<&ast::DefElem>,
    ) -> Result<Vec<Parameter>> {
        let mut inputs = Vec::new();
        if let Some(base_type) = base_type {
            let data_type = self.type_in_option(base_type).await?;
            inputs.push(Parameter {
                name: String::new(),
                data_type,
                domain: None,
                mode: ParameterMode::In,
                default: None,
            });
        }
        refuse(
            each!(statement.args, Integer).any(|direct| direct.ival >= 0),
            "an ordered-set aggregate",
        )?;
        for list in each!(statement.args, List) {
            for written in each!(list.items, FunctionParameter) {
                inputs.push(self.parameter(written).await?);
            }
        }
        Ok(inputs)
    }

    async fn type_in_option(&self, option: &ast::DefElem) -> Result<Type> {
        let name = match inner(&option.arg) {
            Some(NodeEnum::TypeName(name)) => name.clone(),
            _ => tidepool_query::parse_type_name(&option_text(option)?)?,
        };
        let (of, domain) = self.resolve_type(&name).await?;
        refuse(domain.is_some(), "a domain in an aggregate")?;
        Ok(of.without_typmod())
    }

    /// The function that an option names, given the types that it will get, and its result's type.
    async fn callee(&self, option: &ast::DefElem, inputs: &[Type]) -> Result<(Callee, Type)> {
        let parts = inner(&option.arg).map(name_parts).unwrap_or_default();
        let name = Vec::from_iter(parts.iter().map(|part| quote_identifier(part))).join(".");
        let arguments =
            Vec::from_iter((1..=inputs.len()).map(|number| format!("${number}"))).join(", ");
        let node = tidepool_query::parse_expression(&format!("{name}({arguments})"))?;
        let types: Vec<_> = inputs.iter().map(sampled).collect();
        let call = Expression::new(&node, &self.environment(), &types, None, None).map_err(
            |mut error: SqlError| {
                error.position = None;
                error
            },
        )?;
        self.rely_on(&call.resolution().dependencies).await?;
        let callee = match call.resolution().calls.first() {
            Some(call) if self.catalog().function(call.object).is_some() => {
                Callee::Defined(call.object)
            }
            Some(_) => return Err(SqlError::unsupported(format_args!("{name} in an aggregate"))),
            None => Callee::BuiltIn(Name::from_parts(&parts)?.name.to_owned()),
        };
        Ok((callee, call.data_type().clone()))
    }
}

/// Whether a number would have to be converted on its way to a transition function.
fn is_widened(given: &Type, wanted: &Type) -> bool {
    let is_number = |of: &Type| {
        matches!(
            of,
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8 | Type::Numeric(..)
        )
    };
    is_number(given) && is_number(wanted) && !given.same_as(wanted)
}

fn sampled(of: &Type) -> Type {
    match of {
        Type::AnyArray | Type::AnyCompatibleArray => SAMPLE.array(),
        _ if of.is_polymorphic() => SAMPLE,
        _ => of.clone(),
    }
}

fn unsampled(of: Type, function: &Function) -> Type {
    let is_compatible = function
        .inputs()
        .any(|it| matches!(it.data_type, Type::AnyCompatible | Type::AnyCompatibleArray));
    match (of == SAMPLE, of == SAMPLE.array(), is_compatible) {
        _ if !function.is_polymorphic() => of,
        (true, _, false) => Type::AnyElement,
        (true, _, true) => Type::AnyCompatible,
        (_, true, false) => Type::AnyArray,
        (_, true, true) => Type::AnyCompatibleArray,
        _ => of,
    }
}
