//! Calls of functions: built-in, the host's and the catalog's.

use std::sync::Arc;

use pg_query::NodeEnum;
use pg_query::protobuf as ast;
use tidepool_base::planted;
use tidepool_catalog::{self as catalog, ParameterMode, Privileges, Returns};
use tidepool_types::{
    CastContext, Function, RecordType, Result, Signature, SqlError, SqlState, Text, Type, Value,
    bail, choose, sql_error,
};

use super::coerce::row_type_of;
use super::domain::domain_standing_for;
use super::overloads::Overload;
use super::syntax::{self, inner, required};
use super::{ArgumentCasts, Binder, Clause, ResolvedCall, Typed};
use crate::expr::{Deferred, Expr, Fold, Operation};
use crate::node::SetCall;
use crate::parse_expression;

const MAX_ARGUMENTS: usize = 100;

pub(super) const SEQUENCE_FUNCTIONS: [(&str, &str); 5] = [
    ("nextval", "regclass -> int8"),
    ("currval", "regclass -> int8"),
    ("lastval", " -> int8"),
    ("setval", "regclass, int8 -> int8"),
    ("setval", "regclass, int8, bool -> int8"),
];

/// The functions that only count a `ctid` or pass it on.
const TAKE_TIDS: [&str; 12] = [
    "min",
    "max",
    "count",
    "array_agg",
    "unnest",
    "cardinality",
    "array_length",
    "first_value",
    "last_value",
    "nth_value",
    "lag",
    "lead",
];

/// The built-ins whose parameters have names, by how their own names start, with any defaults.
pub(super) const PARAMETER_NAMES: &[(&str, &str)] = &[
    ("make_interval", "years=0 months=0 weeks=0 days=0 hours=0 mins=0 secs=0"),
    ("make_date", "year month day"),
    ("make_timestamp", "year month mday hour min sec timezone"),
    ("make_time", "hour min sec"),
    ("jsonb_path_", "target path vars={} silent=false"),
    (
        "jsonb_set_lax",
        "jsonb_in path replacement create_if_missing=true null_value_treatment=use_json_null",
    ),
    ("jsonb_set", "jsonb_in path replacement create_if_missing=true"),
    ("jsonb_insert", "jsonb_in path replacement insert_after=false"),
    (
        "pg_create_logical_replication_slot",
        "slot_name plugin temporary=false twophase=false failover=false",
    ),
    ("pg_logical_emit_message", "transactional prefix message flush"),
    ("pg_logical_slot_", "slot_name upto_lsn upto_nchanges"),
    ("pg_replication_slot_advance", "slot_name upto_lsn"),
    ("pg_terminate_backend", "pid timeout"),
];

/// Whether a call of this name needs nothing of the catalog.
pub fn is_built_in(name: &str, host_functions: &[crate::HostFunction]) -> bool {
    const OWN: &str = "pg_typeof enum_first enum_last enum_range json_populate_record jsonb_populate_record \
        percentile_cont percentile_disc mode";
    Function::exists(name)
        || host_functions.iter().any(|known| known.name == name)
        || SEQUENCE_FUNCTIONS.iter().any(|known| known.0 == name)
        || super::window::is_window_function(name)
        || OWN.split(' ').any(|known| known == name)
        || matches!(Type::from_name(name), Ok(Some(_)))
}

/// A call whose function has been chosen, and whose arguments are cast for it.
pub struct Call {
    pub value: Typed,
    pub returns_set: bool,
}

/// What is left to do with the value of a built-in aggregate.
pub struct Finish(pub Option<(Operation, Type)>);

impl Finish {
    pub fn apply(self, value: Typed) -> Typed {
        match self.0 {
            Some((fold, result)) => fold.of([value.expr]).typed(result),
            None => value,
        }
    }
}

pub(super) struct Arguments<'n> {
    values: Vec<Typed>,
    /// For each of those that is of one.
    domains: Vec<Option<catalog::ObjectId>>,
    /// Of the last few.
    pub names: Vec<&'n str>,
    /// The last is written VARIADIC, and is the whole array.
    pub spread: bool,
    /// Where the call starts in the text.
    location: i32,
}

impl Arguments<'_> {
    /// Of a call that is not in the text.
    fn implied(values: Vec<Typed>) -> Self {
        Arguments {
            domains: vec![None; values.len()],
            values,
            names: Vec::new(),
            spread: false,
            location: -1,
        }
    }

    /// As [`choose`], but one that declares just the arguments' domains wins at once.
    pub fn choose(&self, name: &str, signatures: &[&Signature]) -> Result<usize> {
        let (types, domains) =
            (self.types(), Vec::from_iter(self.domains.iter().map(|it| it.map(|id| id.0))));
        let exact = signatures.iter().position(|it| it.declares(&types, &domains));
        let Some(exact) = exact.filter(|_| domains.iter().any(Option::is_some)) else {
            return Ok(choose(name, signatures.iter().copied(), &types)?.index);
        };
        // Defaults and VARIADIC can make several alike.
        let is_alike = |at: &usize| signatures[*at].wants_the_same(signatures[exact], types.len());
        let alike = Vec::from_iter((0..signatures.len()).filter(is_alike));
        Ok(alike[choose(name, alike.iter().map(|&at| signatures[at]), &types)?.index])
    }

    pub fn types(&self) -> Vec<Type> {
        self.values.iter().map(|value| value.data_type.clone()).collect()
    }
}

impl Call {
    /// The function and its arguments, if it is an aggregate. One of the catalog is `array_agg` of its
    /// arguments, with what folds that array into the result.
    pub fn into_aggregate(self) -> Result<(Function, Vec<Expr>, Finish), Call> {
        let result = self.value.data_type.clone();
        match self.value.expr {
            Expr::Apply(Operation::Function(function), arguments) if function.is_aggregate() => {
                Ok((*function, arguments, Finish(None)))
            }
            Expr::Apply(fold @ Operation::Deferred(Deferred::Fold(_)), mut gathering) => {
                let Some(Expr::Apply(Operation::Function(function), arguments)) = gathering.pop()
                else {
                    unreachable!("it was bound so")
                };
                Ok((*function, arguments, Finish(Some((fold, result)))))
            }
            expr => Err(Call { value: Typed { expr, ..self.value }, ..self }),
        }
    }
}

impl<'a> Binder<'a> {
    pub(super) fn call(&mut self, call: &ast::FuncCall) -> Result<Typed> {
        let name = syntax::qualified_name(&call.funcname)?.1;
        if name == "timezone"
            && call.args.len() == 1
            && call.funcformat() == ast::CoercionForm::CoerceSqlSyntax
        {
            bail!(SYNTAX_ERROR, "syntax error at or near \"LOCAL\"");
        }
        let built_in = syntax::built_in_name(call);
        if let (Some("pg_typeof"), [argument]) = (built_in, &call.args[..])
            && let Some(domain) = self.domain_of(inner(argument)?)?
        {
            return Ok(domain);
        }
        if call.agg_within_group {
            return self.ordered_set_aggregate(built_in.unwrap_or("of the catalog"), call);
        }
        if let Some(window) = &call.over {
            return self.window_call(name, call, window);
        }
        if built_in.is_some_and(super::window::is_window_function)
            && self.functions_named(None, name)?.is_empty()
        {
            bail!(WRONG_OBJECT_TYPE, "window function {name} requires an OVER clause");
        }
        let before = self.gathered();
        let resolved = match self.resolve_call(call)?.into_aggregate() {
            Ok((function, arguments, finish)) => {
                return Ok(finish.apply(self.aggregate(call, function, arguments, before)?));
            }
            Err(resolved) => resolved,
        };
        let decorations = [
            (call.agg_star, "*"),
            (call.agg_distinct, "DISTINCT"),
            (!call.agg_order.is_empty(), "ORDER BY"),
            (call.agg_filter.is_some(), "FILTER"),
        ];
        if let Some((_, word)) = decorations.iter().find(|decoration| decoration.0) {
            bail!(WRONG_OBJECT_TYPE, "{word} specified, but {name} is not an aggregate function");
        }
        if !resolved.returns_set {
            return Ok(resolved.value);
        }
        let clause = self.level().clause;
        if clause != Clause::Select {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "set-returning functions are not allowed in {}",
                clause.name()
            );
        }
        let Typed { expr: call, data_type, .. } = resolved.value;
        let may_share = !call.is_volatile() || self.level().repeats_sets;
        let same = self.level().set_calls.iter().find(|known| known.call == call);
        if let Some(known) = same.filter(|_| may_share) {
            return Ok(Expr::Slot(known.outputs[0]).typed(data_type));
        }
        let output = self.new_slot(name);
        let call = SetCall {
            call,
            returns_set: true,
            is_in_select_list: true,
            spreads: false,
            declared: None,
            outputs: vec![output],
        };
        self.level().set_calls.push(call);
        Ok(Expr::Slot(output).typed(data_type))
    }

    /// The catalog's functions that a call may mean. Stored SQL calls those that it always has.
    pub(super) fn functions_named(
        &self,
        schema: Option<&str>,
        name: &str,
    ) -> Result<Vec<&'a Arc<catalog::Function>>> {
        let mut found = self.catalog.find_functions(self.path(), schema, name)?;
        if !planted!(sql_overload_defeats_check) {
            found.retain(|it| self.stored_uses.as_ref().is_none_or(|uses| uses.contains(&it.id)));
        }
        Ok(found)
    }

    fn note_call(&mut self, location: i32, object: catalog::ObjectId, casts: Vec<ArgumentCasts>) {
        self.depend_on(object);
        if self.barrier.is_none() {
            self.needs.resolution.calls.push(ResolvedCall { location, object, casts });
        }
    }

    /// A function of `pg_catalog`.
    pub(super) fn call_named(&mut self, name: &str, values: Vec<Typed>) -> Result<Typed> {
        let arguments = Arguments::implied(values);
        Ok(self.built_in_call(Some("pg_catalog"), name, arguments)?.value)
    }

    pub(super) fn resolve_call(&mut self, call: &ast::FuncCall) -> Result<Call> {
        let (schema, name) = self.catalog.split_name(&syntax::strings(&call.funcname))?;
        let mut arguments = self.arguments(call)?;
        if !TAKE_TIDS.contains(&name) {
            arguments.values.iter().try_for_each(|it| it.data_type.refuse_tid())?;
        }
        self.order_arguments(call, &mut arguments.values)?;
        self.lift_rows(&self.functions_named(schema, name)?, &mut arguments, false)?;
        self.resolve(schema, name, arguments)
    }

    /// Makes a partition's row one of a table above it, if that is all that these functions take in its place.
    fn lift_rows(
        &mut self,
        functions: &[&Arc<catalog::Function>],
        arguments: &mut Arguments<'_>,
        is_call: bool,
    ) -> Result<()> {
        for at in 0..arguments.values.len() {
            let row = &arguments.values[at];
            let of @ Type::Record(_) = &row.data_type else { continue };
            let fitted = functions.iter().filter_map(|it| Candidate::fit(it, arguments, is_call));
            let wanted = Vec::from_iter(fitted.map(|it| it.places[at].1.clone()));
            if !wanted.iter().any(|it| it.same_as(of) || it.is_polymorphic() || *it == Type::RECORD)
                && let Some(parent) = wanted.iter().find(|it| self.is_row_of_partition(of, it))
            {
                arguments.values[at] = self.cast(row.clone(), parent, CastContext::Implicit)?;
            }
        }
        Ok(())
    }

    fn arguments<'n>(&mut self, call: &'n ast::FuncCall) -> Result<Arguments<'n>> {
        if call.args.len() > MAX_ARGUMENTS {
            bail!(TOO_MANY_ARGUMENTS, "cannot pass more than 100 arguments to a function");
        }
        let (mut values, mut domains, mut names) = (Vec::new(), Vec::new(), Vec::new());
        for argument in &call.args {
            let node = match inner(argument)? {
                NodeEnum::NamedArgExpr(named) if names.contains(&named.name.as_str()) => {
                    bail!(SYNTAX_ERROR, "argument name \"{}\" used more than once", named.name)
                }
                NodeEnum::NamedArgExpr(named) => {
                    names.push(named.name.as_str());
                    required(&named.arg)?
                }
                _ if !names.is_empty() => {
                    bail!(SYNTAX_ERROR, "positional argument cannot follow named argument")
                }
                positional => positional,
            };
            let value = self.expression(node)?;
            // JDBC passes a void parameter in the place of each OUT argument.
            if !(matches!(node, NodeEnum::ParamRef(_))
                && value.data_type == Type::Void
                && names.is_empty())
            {
                values.push(value);
                domains.push(self.domain_of_node(node));
            }
        }
        Ok(Arguments {
            values,
            domains,
            names,
            spread: call.func_variadic,
            location: call.location,
        })
    }

    fn resolve(
        &mut self,
        schema: Option<&str>,
        name: &str,
        arguments: Arguments<'_>,
    ) -> Result<Call> {
        if let Some(schema) = schema.filter(|it| self.catalog.schema_named(it).is_none()) {
            bail!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist");
        }
        match self.choose_overload(schema, name, &arguments) {
            Ok(Overload::BuiltIn) => self.built_in_call(schema, name, arguments),
            Ok(Overload::Defined(function)) => {
                let chosen = self.choose_defined(name, &[function], &arguments, false)?;
                self.defined_call(chosen, arguments)
            }
            Ok(Overload::Extension(extension)) => self.extension_call(extension, name, arguments),
            Ok(Overload::Constructor(of)) => {
                if let Some(defined) = self.catalog.definition_of(&of) {
                    self.note_call(arguments.location, defined, Vec::new());
                }
                Ok(Call { value: self.construct_range(&of, arguments.values)?, returns_set: false })
            }
            Err(error) if error.state == SqlState::UNDEFINED_FUNCTION => {
                self.cast_by_call(schema, name, arguments.values, arguments.location, error)
            }
            Err(error) => Err(error),
        }
    }

    fn built_in_call(
        &mut self,
        schema: Option<&str>,
        name: &str,
        arguments: Arguments<'_>,
    ) -> Result<Call> {
        let (types, location) = (arguments.types(), arguments.location);
        let is_hosted = || self.environment.host_functions.iter().any(|known| known.name == name);
        let is_of_sequences = || SEQUENCE_FUNCTIONS.iter().any(|known| known.0 == name);
        if !arguments.names.is_empty()
            && (Function::exists(name) || is_hosted() || is_of_sequences())
        {
            return self.call_with_names(name, arguments);
        }
        if Function::exists(name) && arguments.spread {
            return Ok(Call {
                value: self.spread_call(name, arguments.values)?,
                returns_set: false,
            });
        }
        if let Some(Typed { expr: answer, data_type, .. }) = about_type(name, &types)? {
            self.has_folded_call = true;
            // The argument still runs, for its errors and effects.
            let tests = arguments.values.into_iter().map(|value| value.expr.null_test());
            let arms: Vec<_> = tests.chain([answer.clone(), answer]).collect();
            let value = Operation::Case.of(arms).typed(data_type);
            return Ok(Call { value, returns_set: false });
        }
        if let ("json_populate_record" | "jsonb_populate_record", [base, document]) =
            (name, &arguments.values[..])
        {
            let value = self.populated_record(name, base.clone(), document.clone())?;
            return Ok(Call { value, returns_set: false });
        }
        if let Some(call) = self.deferred_call(name, &arguments)? {
            let returns_set = matches!(&call.expr, Expr::Apply(Operation::Deferred(Deferred::Host(it)), _) if it.signature.contains("setof"));
            return Ok(Call { value: call, returns_set });
        }
        let Arguments { values, .. } = arguments;
        let function = match Function::resolve(name, &types) {
            Ok(function) => function,
            Err(error) => return self.cast_by_call(schema, name, values, location, error),
        };
        self.note_extension(location, || function.extension());
        self.check_collation(&function, &values)?;
        if let Some(value) = self.cased(name, &values)? {
            return Ok(Call { value, returns_set: false });
        }
        let mut values = values;
        if function.arguments.get(1) == Some(&Type::Text) {
            self.mark_pattern(name, &mut values)?;
        }
        let values = self.coerce_all(values, &function.arguments)?;
        let (result, returns_set) = (function.result.clone(), function.returns_set());
        Ok(Call {
            value: Operation::Function(Box::new(function)).of(values).typed(result),
            returns_set,
        })
    }

    /// A type's name, called as a function, is a cast. Anything else fails with `error`.
    fn cast_by_call(
        &mut self,
        schema: Option<&str>,
        name: &str,
        mut values: Vec<Typed>,
        location: i32,
        error: SqlError,
    ) -> Result<Call> {
        if let [only] = &values[..]
            && only.data_type.fields().is_some_and(|all| all.iter().any(|it| it.0 == name))
        {
            let error = SqlError::unsupported("a field that is written as a call");
            return Err(error.with_hint(format!("Write (row).{name}.")));
        }
        match (values.pop(), self.catalog.find_called_type(self.path(), schema, name)) {
            (Some(value), Some(catalog::FoundType { data_type: to, domain, .. }))
                if values.is_empty()
                    && to.fields().is_none()
                    && !matches!(value.data_type, Type::Record(_))
                    && (domain.is_none()
                        || value.data_type == Type::Unknown
                        || value.data_type.same_as(&to)) =>
            {
                self.infer_domain(&value.expr, domain);
                let value = self.try_cast(value, &to, CastContext::Explicit)?.ok_or(error)?;
                if let Some(defined) = domain.or(self.catalog.definition_of(&to)) {
                    self.note_call(location, defined, Vec::new());
                }
                Ok(Call { value: self.admitted(value, domain)?, returns_set: false })
            }
            _ => Err(error),
        }
    }

    fn extension_call(
        &mut self,
        extension: &catalog::Extension,
        name: &str,
        arguments: Arguments<'_>,
    ) -> Result<Call> {
        let full_name = format!("{}.{name}", extension.name);
        if !Function::exists(&full_name) || arguments.spread || !arguments.names.is_empty() {
            return Err(SqlError::unsupported(format_args!(
                "this call of {name} in {}",
                extension.name
            )));
        }

        self.note_call(arguments.location, extension.id, Vec::new());
        let function = Function::resolve(&full_name, &arguments.types())?;
        let (values, result) =
            (self.coerce_all(arguments.values, &function.arguments)?, function.result.clone());
        Ok(Call {
            returns_set: function.returns_set(),
            value: Operation::Function(Box::new(function)).of(values).typed(result),
        })
    }

    fn call_with_names(&mut self, function: &str, arguments: Arguments<'_>) -> Result<Call> {
        let Arguments { mut values, names, .. } = arguments;
        let Some((_, parameters)) = PARAMETER_NAMES.iter().find(|it| function.starts_with(it.0))
        else {
            return Err(SqlError::unsupported(format_args!("a named argument of {function}")));
        };
        let mut named: Vec<_> =
            names.iter().zip(values.split_off(values.len() - names.len())).collect();
        for parameter in parameters.split(' ').skip(values.len()) {
            let (name, default) =
                parameter.split_once('=').map_or((parameter, None), |it| (it.0, Some(it.1)));
            let given = named.extract_if(.., |it| *it.0 == name).next().map(|it| it.1);
            let default = default.map(|text| Expr::Constant(text.into()).typed(Type::Unknown));
            let Some(value) = given.or(default) else { break };
            values.push(value);
        }
        if let Some((name, _)) = named.first() {
            bail!(UNDEFINED_FUNCTION, "{function} has no free parameter \"{name}\"");
        }
        let arguments = Arguments::implied(values);
        self.built_in_call(Some("pg_catalog"), function, arguments)
    }

    /// A function of the host or of sequences, if there is one of this name.
    fn deferred_call(&mut self, name: &str, arguments: &Arguments<'_>) -> Result<Option<Typed>> {
        let hosted = self.environment.host_functions.iter().filter(|known| known.name == name);
        let hosted = hosted.map(|known| {
            let author = self.author_of_call();
            (Deferred::Host(Box::new(crate::HostFunction { author, ..*known })), known.signature)
        });
        let sequences = SEQUENCE_FUNCTIONS.iter().filter(|known| known.0 == name);
        let sequences =
            sequences.map(|&(name, signature)| (Deferred::Sequence(name, self.author), signature));
        let (mut operations, signatures): (Vec<_>, Vec<_>) =
            hosted.chain(sequences).map(|(it, text)| (it, Signature::declare(text))).unzip();
        if operations.is_empty() {
            return Ok(None);
        }
        let chosen = choose(name, &signatures, &arguments.types())?;
        let values = self.coerce_all(arguments.values.clone(), &chosen.arguments)?;
        if let ("nextval", [Expr::Constant(Value::Object(named))]) = (name, &values[..])
            && let Some(sequence) = self.catalog.sequence(catalog::ObjectId(named.oid))
        {
            return Ok(Some(self.next_value(sequence, true)?.typed(Type::Int8)));
        }
        let deferred = operations.swap_remove(chosen.index);
        if !matches!(&deferred, Deferred::Host(function) if function.only_reads()) {
            self.require_unsealed(name)?;
        }
        let operation = Operation::Deferred(deferred);
        Ok(Some(operation.of(values).typed(chosen.result)))
    }

    pub(super) fn next_value(
        &self,
        sequence: &Arc<catalog::Sequence>,
        checked: bool,
    ) -> Result<Expr> {
        self.require_unsealed("nextval")?;
        let granted = self.catalog.privileges(self.invoker(), sequence.id);
        if checked && !granted.intersects(Privileges::USAGE | Privileges::UPDATE) {
            return Err(self.catalog.permission_denied(sequence.id));
        }
        Ok(Operation::Deferred(Deferred::NextValue(sequence.clone())).of([]))
    }

    pub fn procedure_call(
        &mut self,
        call: &ast::FuncCall,
    ) -> Result<(Arc<catalog::Function>, Vec<Typed>)> {
        let (schema, name) = self.catalog.split_name(&syntax::strings(&call.funcname))?;
        // A procedure's OUT arguments count, so JDBC's void parameters for them are kept, and take their types.
        for argument in &call.args {
            let node = match inner(argument)? {
                NodeEnum::NamedArgExpr(named) => required(&named.arg)?,
                positional => positional,
            };
            if let NodeEnum::ParamRef(it) = node
                && let Some(of @ Type::Void) =
                    self.parameters.get_mut((it.number as usize).wrapping_sub(1))
            {
                *of = Type::Unknown;
            }
        }
        self.in_level(|binder| {
            let clause = Clause::Plain("CALL arguments");
            let mut arguments = binder.in_clause(clause, |binder| binder.arguments(call))?;
            if arguments.values.iter().any(|value| value.expr.has_subquery()) {
                bail!(FEATURE_NOT_SUPPORTED, "cannot use subquery in CALL argument");
            }
            let defined = binder.functions_named(schema, name)?;
            binder.lift_rows(&defined, &mut arguments, true)?;
            let chosen =
                binder.choose_defined(name, &defined, &arguments, true).map_err(|mut error| {
                    error.message = error.message.replacen("function", "procedure", 1);
                    error
                })?;
            if !chosen.function.is_procedure {
                let error = sql_error!(WRONG_OBJECT_TYPE, "{name} is not a procedure");
                return Err(error.with_hint("To call a function, use SELECT."));
            }
            Ok((chosen.function.clone(), binder.arrange(&chosen, arguments)?))
        })
    }

    fn choose_defined(
        &mut self,
        name: &str,
        defined: &[&Arc<catalog::Function>],
        arguments: &Arguments<'_>,
        is_call: bool,
    ) -> Result<Candidate> {
        let mut candidates: Vec<_> = defined
            .iter()
            .filter_map(|function| Candidate::fit(function, arguments, is_call))
            .collect();
        let chosen =
            arguments.choose(name, &Vec::from_iter(candidates.iter().map(|it| &it.signature)))?;
        let mut candidate = candidates.swap_remove(chosen);
        if candidate.function.is_polymorphic() {
            self.instantiate(&mut candidate, arguments)?;
        }
        // An argument takes on the collation of its parameter's domain, unless it says COLLATE.
        let mut common = super::Derivation::Default;
        for (value, (position, _)) in arguments.values.iter().zip(&candidate.places) {
            let domain = candidate.function.parameters[*position].domain;
            let declared = domain.and_then(|id| self.catalog.domain(id)?.collation);
            common = common.merged(match (value.collation, declared) {
                (own @ super::Derivation::Explicit(_), _) | (own, None) => own,
                (_, declared) => super::Derivation::of_column(declared),
            })?;
        }
        if let Some(collation) = common.collation() {
            Arc::make_mut(&mut candidate.function).collation = Some(collation);
        }
        Ok(candidate)
    }

    /// Settles the polymorphic types, by the arguments that are given and by the defaults of the others.
    fn instantiate(&mut self, candidate: &mut Candidate, arguments: &Arguments<'_>) -> Result<()> {
        let (mut given, catalog) = (arguments.types(), self.catalog);
        let Candidate { function, places, .. } = candidate;
        let mut declared: Vec<_> = places.iter().map(|place| place.1.clone()).collect();
        for (position, parameter) in function.parameters.iter().enumerate() {
            if let Some(default) = &parameter.default
                && parameter.data_type.is_polymorphic()
                && places.iter().all(|place| place.0 != position)
            {
                declared.push(parameter.data_type.clone());
                given.push(self.default_argument(function, default)?.data_type);
            }
        }
        let signature = Signature::new(declared.clone(), Type::Void);
        let actual = match choose(&function.name, [&signature], &given) {
            Err(error) if error.state == SqlState::UNDEFINED_FUNCTION => bail!(
                DATATYPE_MISMATCH,
                "the polymorphic arguments of {} do not agree with its defaults",
                function.name
            ),
            chosen => chosen?.arguments,
        };
        let mut instance = function.instantiated(declared.iter().zip(&actual));
        // An aggregate's state has no domain.
        if function.aggregation.is_none() {
            instance.take_on_domains(function, |wanted| {
                let domain = domain_standing_for(wanted, &declared, &given, &arguments.domains)?;
                catalog.domain(domain).map(|it| &**it)
            });
        }
        *function = Arc::new(instance);
        places.iter_mut().zip(actual).for_each(|(place, actual)| place.1 = actual);
        Ok(())
    }

    /// `array_agg` of the arguments' records, under the operation that folds them.
    fn defined_aggregate(
        &mut self,
        function: &catalog::Function,
        aggregation: &catalog::Aggregation,
        values: Vec<Typed>,
    ) -> Result<Expr> {
        let types =
            std::iter::once(&aggregation.state).chain(values.iter().map(|it| &it.data_type));
        let collation = super::Derivation::of_column(function.collation);
        let input = |(at, of): (usize, &Type)| Typed {
            collation: if super::collation::is_collatable(of) {
                collation
            } else {
                Default::default()
            },
            ..Expr::Parameter(at).typed(of.clone())
        };
        let inputs: Vec<_> = types.enumerate().map(input).collect();
        let fold = self.behind_barrier(self.role, Some(function.access.owner), &[], |binder| {
            let initial = Expr::Constant(aggregation.initial.as_ref().into()).typed(Type::Unknown);
            let (transition, is_strict) = binder.step(&aggregation.transition, inputs.clone())?;
            Ok(Fold {
                name: function.name.clone(),
                initial: binder.coerce(initial, &aggregation.state)?,
                transition: binder.coerce(transition, &aggregation.state)?,
                is_strict,
                finish: match &aggregation.finish {
                    Some(finish) => binder.step(finish, inputs[..1].to_vec())?.0.expr,
                    None => Expr::Parameter(0),
                },
            })
        })?;
        let of = RecordType::anonymous(
            values.iter().map(|it| (Text::default(), it.data_type.clone())).collect(),
        );
        let row =
            Operation::Row(of.clone()).of(Vec::from_iter(values.into_iter().map(|it| it.expr)));
        let rows = self.call_named("array_agg", vec![row.typed(Type::Record(Some(of)))])?;
        Ok(Operation::Deferred(Deferred::Fold(Box::new(fold))).of([rows.expr]))
    }

    /// A call of one of an aggregate's functions, and whether that is strict.
    fn step(&mut self, callee: &catalog::Callee, values: Vec<Typed>) -> Result<(Typed, bool)> {
        match callee {
            catalog::Callee::BuiltIn(name) => {
                let call = self.call_named(name, values)?;
                let is_strict =
                    matches!(&call.expr, Expr::Apply(operation, _) if operation.is_strict());
                Ok((call, is_strict))
            }
            catalog::Callee::Defined(id) => {
                let function = self.catalog.function(*id).ok_or_else(syntax::malformed)?;
                let arguments = Arguments::implied(values);
                let chosen = self.choose_defined(&function.name, &[function], &arguments, false)?;
                Ok((self.defined_call(chosen, arguments)?.value, function.strict))
            }
        }
    }

    fn defined_call(&mut self, mut chosen: Candidate, arguments: Arguments<'_>) -> Result<Call> {
        if chosen.function.volatility == tidepool_types::Volatility::Immutable
            && super::readers::may_read(self.catalog, &chosen.function)
        {
            Arc::make_mut(&mut chosen.function).may_read = true;
        }
        let function = &chosen.function;
        if function.is_procedure {
            let error = sql_error!(WRONG_OBJECT_TYPE, "{} is a procedure", function.name);
            return Err(error.with_hint("To call a procedure, use CALL."));
        }
        let result = match &function.returns {
            Returns::Void => Type::Void,
            Returns::Value(_)
                if let Some(domain) =
                    function.result_domain.and_then(|id| self.catalog.domain(id)) =>
            {
                domain.base.clone()
            }
            Returns::Value(of) => of.without_typmod(),
            Returns::RowOf(relation) => {
                row_type_of(self.catalog, *relation).unwrap_or(Type::RECORD)
            }
            Returns::Record if function.outputs().next().is_none() => Type::RECORD,
            Returns::Record => {
                let field = |(index, output): (usize, &catalog::Parameter)| match &output.name[..] {
                    "" => (Text::from(format!("column{}", index + 1)), output.data_type.clone()),
                    name => (name.into(), output.data_type.clone()),
                };
                let fields = function.outputs().enumerate().map(field).collect();
                let domains = function.outputs().map(|it| it.domain.map(|id| id.0)).collect();
                Type::Record(Some(RecordType::anonymous(fields).with_domains(domains)))
            }
            Returns::Trigger => {
                bail!(FEATURE_NOT_SUPPORTED, "trigger functions can only be called as triggers")
            }
        };
        let values = self.arrange(&chosen, arguments)?;
        if let Some(aggregation) = &function.aggregation {
            let value = self.defined_aggregate(function, aggregation, values)?.typed(result);
            return Ok(Call { value, returns_set: false });
        }
        let values: Vec<_> = values.into_iter().map(|value| value.expr).collect();
        let called = self.mark_for_inlining(function, &values).unwrap_or_else(|| {
            let mut called = function.clone();
            // The call must give the columns that this plan reads, even if the table has others by then.
            if let Returns::RowOf(_) = function.returns {
                Arc::make_mut(&mut called).returns = Returns::Value(result.clone());
            }
            if self.is_sealed() {
                Arc::make_mut(&mut called).is_sealed = true;
            } else if self.author.is_some() {
                Arc::make_mut(&mut called).caller = self.author;
            }
            called
        });
        let call = Operation::Deferred(Deferred::Function(called)).of(values);
        Ok(Call {
            value: self.of_domain(call.typed(result), function.result_domain),
            returns_set: function.returns_set,
        })
    }

    fn default_argument(
        &mut self,
        function: &catalog::Function,
        default: &catalog::StoredSql,
    ) -> Result<Typed> {
        let (node, clause) =
            (parse_expression(default)?, Clause::Definition("DEFAULT expressions"));
        self.behind_barrier(self.role, Some(function.access.owner), &default.uses, |it| {
            it.standalone(&node, clause)
        })
    }

    fn casts_of_argument(
        &self,
        function: &catalog::Function,
        position: usize,
        (from, had): (&Type, Option<catalog::ObjectId>),
        to: &Type,
        is_spread: bool,
    ) -> ArgumentCasts {
        let is_pseudo = |of: &Type| of.category() == tidepool_types::Category::Pseudo;
        let to_type = (!from.same_as(to) && !is_pseudo(to)).then(|| to.clone());
        let parameter = &function.parameters[position];
        let changes_domain = had != parameter.domain
            && !is_pseudo(&parameter.data_type)
            && !parameter.data_type.is_polymorphic();
        // A written cast would cut a value that the call turns down as too long, or override a COLLATE.
        let would_differ = |domain: &catalog::Domain| {
            let base = domain.base.element().unwrap_or(&domain.base);
            let has_length =
                matches!(base, Type::Varchar(_) | Type::Bpchar(_) | Type::Bit(_) | Type::VarBit(_));
            has_length && *base != base.without_typmod() || domain.collation.is_some()
        };
        let domain = parameter.domain.and_then(|id| self.catalog.domain(id));
        ArgumentCasts {
            to_base: (changes_domain && domain.is_none() && to_type.is_none())
                .then(|| to.without_typmod()),
            to_domain: domain.filter(|_| changes_domain).map(|it| it.id),
            // An aggregate with DISTINCT must be spelled like its ORDER BY.
            may_differ: function.aggregation.is_some() || domain.is_some_and(|it| would_differ(it)),
            is_gathered: parameter.mode == ParameterMode::Variadic && !is_spread,
            to_type,
        }
    }

    /// One value for each input of the function, in order.
    fn arrange(&mut self, chosen: &Candidate, arguments: Arguments<'_>) -> Result<Vec<Typed>> {
        let function = &chosen.function;
        self.catalog.require_fresh(function.id)?;
        self.catalog.require(self.invoker(), function.id, Privileges::EXECUTE)?;

        let mut places = chosen.places.clone();
        for ((position, to), value) in places.iter_mut().zip(&arguments.values) {
            // For an `interval day`, '3' is three days. No other type's modifier bears on how a literal is read.
            let domain =
                function.parameters[*position].domain.and_then(|id| self.catalog.domain(id));
            if let Some(base @ Type::Interval(_)) = domain.map(|it| &it.base)
                && value.data_type == Type::Unknown
                && value.expr.as_constant().is_some()
            {
                *to = base.clone();
            }
        }
        let given = arguments.values.iter().zip(&arguments.domains).zip(&places);
        let casts = given.map(|((value, &had), (position, to))| {
            self.casts_of_argument(
                function,
                *position,
                (&value.data_type, had),
                to,
                arguments.spread,
            )
        });
        let casts = casts.collect();
        self.note_call(arguments.location, function.id, casts);
        let mut given = vec![Vec::new(); function.parameters.len()];
        let mut domains = vec![None; function.parameters.len()];
        for ((value, domain), (position, to)) in
            arguments.values.into_iter().zip(arguments.domains).zip(&places)
        {
            domains[*position] = domain;
            self.infer_domain(&value.expr, function.parameters[*position].domain);
            given[*position].push(self.coerce(value, to)?);
        }
        let mut values = Vec::new();
        for ((parameter, mut given), had) in function.parameters.iter().zip(given).zip(domains) {
            let of = parameter.data_type.without_typmod();
            let expr = match (parameter.mode, &parameter.default) {
                (mode, _) if !mode.is_input() => continue,
                (_, Some(default)) if given.is_empty() && !self.is_shallow() => {
                    let value = self.default_argument(function, default)?;
                    self.cast(value, &of, CastContext::Assignment)?.expr
                }
                (ParameterMode::Variadic, _) if !arguments.spread => Operation::Array.of(given),
                _ => given.pop().unwrap_or_default(),
            };
            values.push(match parameter.domain.and_then(|id| self.catalog.domain(id)) {
                Some(_) if had == parameter.domain => self.of_domain(expr.typed(of), had),
                Some(domain) => {
                    let fitted =
                        self.cast(expr.typed(of), &domain.base, CastContext::Assignment)?;
                    self.admitted(fitted, parameter.domain)?
                }
                None => expr.typed(of),
            });
        }
        Ok(values)
    }
}

/// The functions that look only at the type of their argument.
fn about_type(name: &str, arguments: &[Type]) -> Result<Option<Typed>> {
    let [of] = arguments else { return Ok(None) };
    let labels = if let Type::Enum(definition) = of { Some(&definition.labels) } else { None };
    let labels = labels.map(|labels| labels.iter().map(|label| label.to_value()));
    let (value, result) = match (name, labels) {
        ("pg_typeof", _) => (Value::object(of.oid(), of.to_string()), Type::RegType),
        ("enum_first", Some(mut labels)) => (labels.next().transpose()?.into(), of.clone()),
        ("enum_last", Some(mut labels)) => (labels.next_back().transpose()?.into(), of.clone()),
        ("enum_range", Some(labels)) => {
            (Value::array(labels.collect::<Result<_>>()?), of.clone().array())
        }
        _ => return Ok(None),
    };
    Ok(Some(Expr::Constant(value).typed(result)))
}

/// A function of the catalog, as one call would use it.
pub(super) struct Candidate {
    function: Arc<catalog::Function>,
    /// For each argument, the position of its parameter and the type that it needs.
    places: Vec<(usize, Type)>,
    pub signature: Signature,
}

impl Candidate {
    /// A CALL has arguments for the output parameters too.
    pub fn fit(
        function: &Arc<catalog::Function>,
        arguments: &Arguments<'_>,
        is_call: bool,
    ) -> Option<Candidate> {
        let parameters = function.parameters.iter().enumerate();
        let parameters: Vec<_> = parameters.filter(|it| it.1.mode.is_input() || is_call).collect();
        let positional = arguments.values.len() - arguments.names.len();
        let variadic = parameters.last().filter(|last| last.1.mode == ParameterMode::Variadic);
        if variadic.is_some() && !arguments.spread && !arguments.names.is_empty() {
            return None;
        }
        let mut places = Vec::new();
        for index in 0..positional {
            let (position, parameter) = parameters.get(index).or(variadic)?;
            let is_element = parameter.mode == ParameterMode::Variadic && !arguments.spread;
            places.push((
                *position,
                match &parameter.data_type {
                    Type::AnyArray if is_element => Type::AnyElement,
                    Type::AnyCompatibleArray if is_element => Type::AnyCompatible,
                    of if is_element => of.element()?.without_typmod(),
                    of => of.without_typmod(),
                },
            ));
        }
        for name in &arguments.names {
            let mut free = parameters.iter().skip(positional);
            let (position, parameter) = free.find(|free| free.1.name == *name)?;
            places.push((*position, parameter.data_type.without_typmod()));
        }
        let is_given = |position: usize| places.iter().any(|place| place.0 == position);
        if !parameters.iter().all(|it| is_given(it.0) || it.1.default.is_some()) {
            return None;
        }
        let mut signature = Signature::new(places.iter().map(|place| place.1.clone()), Type::Void);
        signature.variadic = variadic.is_some();
        for (declared, (position, of)) in signature.parameters.iter_mut().zip(&places) {
            if let Some(domain) = function.parameters[*position].domain {
                *declared = tidepool_types::Parameter::Domain(domain.0, of.clone());
            }
        }
        Some(Candidate { function: function.clone(), places, signature })
    }
}
