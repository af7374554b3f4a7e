//! Compiles PL/pgSQL in one pass: blocks, declarations, branches and loops.

use std::rc::Rc;

use tidepool_catalog::{Collation, ObjectId};
use tidepool_query::{Environment, Expression, NodeEnum, ParserOptions, Precedence};
use tidepool_types::{Result, SqlError, SqlState, Type, bail, sql_error};

use super::program::{
    Address, Expr, Fragment, Handler, Instruction, Name, Namespace, Operation, Query, Routine,
    Slot, Sql, Target, Variable,
};
use super::tokens::Tokens;
use crate::rows::Scroll;
use crate::statement::Parsed;

const MAX_NESTING: usize = 200;

pub(super) struct Compiler<'a> {
    pub tokens: Tokens<'a>,
    pub environment: &'a Environment,
    pub routine: Routine,
    pub namespace: Namespace,
    /// The blocks and loops around the statement being compiled.
    enclosing: Vec<Enclosing>,
    /// How many controls there will be on the stack there.
    pub depth: usize,
    nesting: usize,
    fragment_count: std::cell::Cell<usize>,
    /// Of the statement being compiled.
    line: usize,
    pub kind: &'static str,
}

/// What EXIT and CONTINUE can aim at.
struct Enclosing {
    label: Option<String>,
    /// For a loop: where CONTINUE goes, and with how many controls.
    repeat: Option<(Address, usize)>,
    depth_outside: usize,
    /// Jumps to its end, which is not yet known.
    exits: Vec<Address>,
}

impl<'a> Compiler<'a> {
    pub fn new(body: &'a str, environment: &'a Environment, routine: Routine) -> Result<Self> {
        let routine = Routine { stamp: environment.viewer.catalog.stamp(), ..routine };
        let (tokens, enclosing) = (Tokens::new(body)?, Vec::new());
        let (namespace, depth, nesting, line, kind) = (None, 0, 0, 1, "");
        Ok(Compiler {
            tokens,
            environment,
            routine,
            namespace,
            enclosing,
            depth,
            nesting,
            fragment_count: Default::default(),
            line,
            kind,
        })
    }

    /// Compiles the body, after its parameters have been declared.
    pub fn body(&mut self) -> Result<()> {
        while self.tokens.skip("#") {
            match (self.tokens.name()?.as_str(), self.tokens.name()?.as_str()) {
                ("variable_conflict", "use_column") => self.routine.precedence = Precedence::Column,
                ("variable_conflict", "use_variable") => {
                    self.routine.precedence = Precedence::Variable
                }
                ("variable_conflict", "error") | ("print_strict_params" | "option", _) => {}
                (option, value) => {
                    return Err(SqlError::unsupported(format_args!("#{option} {value}")));
                }
            }
        }
        let label = self.label()?;
        self.block(label)?;
        self.tokens.skip(";");
        if !self.tokens.is_at_end() {
            return Err(self.tokens.unexpected());
        }
        self.kind = "";
        let Routine { result, returns_set, outputs, .. } = &self.routine;
        self.emit(match *result == Type::Void || *returns_set || !outputs.is_empty() {
            true => Operation::Return(None),
            false => Operation::Fail(
                SqlState::FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
                "control reached end of function without RETURN",
            ),
        });
        Ok(())
    }

    pub fn emit(&mut self, operation: Operation) -> Address {
        self.routine.instructions.push(Instruction { operation, line: self.line, kind: self.kind });
        self.here() - 1
    }

    pub fn set_line(&mut self, line: usize) {
        self.line = line;
    }

    fn here(&self) -> Address {
        self.routine.instructions.len()
    }

    /// A jump that [`Self::land`] will aim.
    fn jump(&mut self, depth: usize) -> Address {
        self.emit(Operation::Jump { to: 0, depth })
    }

    fn jump_unless(&mut self, condition: &str) -> Result<Address> {
        let condition = self.expression(condition, Some(Type::Bool))?;
        Ok(self.emit(Operation::JumpUnless { condition, to: 0 }))
    }

    fn land(&mut self, jump: Address) {
        let here = self.here();
        match &mut self.routine.instructions[jump].operation {
            Operation::Jump { to, .. }
            | Operation::JumpUnless { to, .. }
            | Operation::Next { done: to, .. } => *to = here,
            _ => unreachable!("only a jump lands"),
        }
    }

    pub fn declare(&mut self, name: &str, label: Option<&str>, data_type: Type) -> Slot {
        let (is_constant, is_not_null, cursor) = (false, false, None);
        let variable = Variable {
            name: name.to_owned(),
            data_type,
            relation: None,
            is_constant,
            is_not_null,
            cursor,
            domain: None,
            check: None,
            collation: None,
        };
        self.routine.variables.push(variable);
        self.name(name, label, self.routine.variables.len() - 1)
    }

    /// Makes every assignment to a variable check its domain, if it has one.
    pub fn restrict(&mut self, slot: Slot, domain: Option<ObjectId>) -> Result<()> {
        let (Some(domain), variable) = (domain, &mut self.routine.variables[slot]) else {
            return Ok(());
        };
        let check = Expression::for_domain(self.environment, &variable.data_type, domain)?;
        if check.needs_host() && variable.data_type.element().is_some() {
            return Err(SqlError::unsupported(
                "a PL/pgSQL variable of a domain over an array, whose check calls a function",
            ));
        }
        (variable.domain, variable.check) = (Some(domain), Some(check));
        Ok(())
    }

    fn name(&mut self, name: &str, label: Option<&str>, slot: Slot) -> Slot {
        let (name, label) = (name.to_owned(), label.map(str::to_owned));
        self.routine.names.push(Name { name, label, slot, outer: self.namespace });
        self.namespace = Some(self.routine.names.len() - 1);
        slot
    }

    /// An expression, which may also be a SELECT without its first word.
    pub fn expression(&self, text: &str, target: Option<Type>) -> Result<Expr> {
        tidepool_query::parse_as(text, ParserOptions::PLPGSQL_EXPR)?;
        let node = tidepool_query::parse_expression(text).or_else(|_| implied_subquery(text))?;
        // Rows are converted field by field, once their fields are known.
        let target = target.filter(|target| !matches!(target, Type::Record(_)));
        // PostgreSQL takes a bare literal for text, and casts it each time.
        Ok(Box::new(match matches!(node, NodeEnum::AConst(_)) {
            true => Fragment::new((node, target), self.namespace),
            false => self.fragment((node, target)),
        }))
    }

    pub fn expression_until(&mut self, ends: &[&str], target: Option<Type>) -> Result<Expr> {
        let text = self.tokens.until(ends)?;
        self.expression(text, target)
    }

    pub fn sql(&self, text: &str) -> Result<Rc<Sql>> {
        let Some(statement) = tidepool_query::parse(text)?.pop() else {
            return Err(self.tokens.unexpected());
        };
        let parsed = Parsed::new(text.into(), statement.span, Some(statement.node));
        Ok(Rc::new(self.fragment(parsed)))
    }

    pub fn fragment<Syntax, T>(&self, syntax: Syntax) -> Fragment<Syntax, T> {
        let number = self.fragment_count.replace(self.fragment_count.get() + 1);
        let identity = self.routine.identity.map(|routine| (routine, number));
        Fragment { identity, ..Fragment::new(syntax, self.namespace) }
    }

    fn label(&mut self) -> Result<Option<String>> {
        if !self.tokens.skip("<<") {
            return Ok(None);
        }
        let label = self.tokens.name()?;
        self.tokens.expect(">>").map(|()| Some(label))
    }

    fn statements(&mut self, ends: &[&str]) -> Result<()> {
        self.nesting += 1;
        if self.nesting > MAX_NESTING {
            bail!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
        }
        while !self.tokens.is_any(ends) {
            self.line = self.tokens.line();
            let label = self.label()?;
            match self.tokens.peek(0).to_ascii_lowercase().as_str() {
                "declare" | "begin" => self.block(label)?,
                "loop" | "while" | "for" | "foreach" => self.any_loop(label)?,
                _ if label.is_some() => return Err(self.tokens.unexpected()),
                "if" => self.conditional()?,
                "case" => self.case()?,
                _ if self.is_at_assignment() => self.assignment()?,
                "exit" | "continue" => self.exit()?,
                _ => self.simple_statement()?,
            }
            self.tokens.expect(";")?;
        }
        self.nesting -= 1;
        Ok(())
    }

    fn block(&mut self, label: Option<String>) -> Result<()> {
        let outer_namespace = self.namespace;
        self.enclose(label.clone(), None, self.depth);
        while self.tokens.is("declare") {
            while self.tokens.skip("declare") {}
            while !self.tokens.is_any(&["begin", "declare"]) {
                self.declaration(label.as_deref(), outer_namespace)?;
            }
        }
        self.tokens.expect("begin")?;
        if self.block_has_handlers() {
            self.guarded_statements(label.as_deref())?;
        } else {
            self.statements(&["end"])?;
        }
        self.tokens.expect("end")?;
        self.namespace = outer_namespace;
        self.close_enclosing()
    }

    /// Looks ahead for this block's EXCEPTION, since that decides how its statements are compiled.
    fn block_has_handlers(&self) -> bool {
        let (mut open, mut previous) = (0_usize, "begin");
        for ahead in 0.. {
            let token = self.tokens.peek(ahead);
            let is = |word: &str| token.eq_ignore_ascii_case(word);
            let follows = |words: &[&str]| words.iter().any(|it| it.eq_ignore_ascii_case(previous));
            // Within an expression or after RAISE, these words mean something else.
            if follows(&[";", "begin", "declare", "then", "else", "loop", ">>"]) {
                let next = self.tokens.peek(ahead + 1);
                let ends_other =
                    ["if", "loop", "case"].iter().any(|it| it.eq_ignore_ascii_case(next));
                let is_handling = is("exception") && follows(&[";", "begin"]);
                match (is("begin"), is("end") && !ends_other, is_handling) {
                    (true, ..) => open += 1,
                    (_, true, _) | (.., true) if open == 0 => return is_handling,
                    (_, true, _) => open -= 1,
                    _ => {}
                }
            }
            if token.is_empty() {
                break;
            }
            previous = token;
        }
        false
    }

    fn guarded_statements(&mut self, label: Option<&str>) -> Result<()> {
        let namespace = self.namespace;
        let sqlstate = self.declare("sqlstate", label, Type::Text);
        self.declare("sqlerrm", label, Type::Text);
        let handler_namespace = std::mem::replace(&mut self.namespace, namespace);
        let start = self.emit(Operation::Try { handlers: Vec::new(), sqlstate });
        self.depth += 1;
        self.statements(&["exception"])?;
        self.tokens.expect("exception when")?;
        self.namespace = handler_namespace;
        let (mut handlers, mut ends) = (Vec::new(), vec![self.jump(self.depth - 1)]);
        while handlers.is_empty() || self.tokens.skip("when") {
            let mut conditions = Vec::new();
            while conditions.is_empty() || self.tokens.skip("or") {
                if self.tokens.skip("others") {
                    conditions.push(None);
                } else {
                    let (state, name) = self.condition()?;
                    conditions.extend(SqlState::all_of_condition(&name).chain([state]).map(Some));
                }
            }
            self.tokens.expect("then")?;
            handlers.push(Handler { conditions, address: self.here() });
            self.statements(&["when", "end"])?;
            ends.push(self.jump(self.depth - 1));
        }
        self.depth -= 1;
        ends.into_iter().for_each(|end| self.land(end));
        self.routine.instructions[start].operation = Operation::Try { handlers, sqlstate };
        Ok(())
    }

    /// `unique_violation` or `SQLSTATE '23505'`.
    pub fn condition(&mut self) -> Result<(SqlState, String)> {
        if self.tokens.skip("sqlstate") {
            let code = self.tokens.string()?.ok_or_else(|| self.tokens.unexpected())?;
            let state = SqlState::parse(&code)
                .ok_or_else(|| sql_error!(SYNTAX_ERROR, "invalid SQLSTATE code"));
            return Ok((state?, code));
        }
        let name = self.tokens.name()?;
        Ok((condition_named(&name)?, name))
    }

    fn declaration(&mut self, label: Option<&str>, outer_namespace: Namespace) -> Result<()> {
        (self.line, self.kind) =
            (self.tokens.line(), "during statement block local variable initialization");
        let name = self.tokens.name()?;
        let known = |namespace| self.routine.look_up(namespace, None, &name);
        if known(self.namespace) != known(outer_namespace) {
            bail!(SYNTAX_ERROR, "duplicate declaration at or near \"{name}\"");
        }
        if self.tokens.skip("alias") {
            self.tokens.expect("for")?;
            let slot = self.variable().ok_or_else(|| {
                sql_error!(UNDEFINED_OBJECT, "variable \"{}\" does not exist", self.tokens.peek(0))
            })?;
            self.name(&name, label, slot);
        } else if self.tokens.is_any(&["cursor", "scroll", "no"]) {
            self.cursor_declaration(&name, label)?;
        } else {
            let is_constant = self.tokens.skip("constant");
            let (data_type, domain, mut collation) =
                self.data_type(&[";", "collate", "not", ":=", "=", "default"])?;
            if self.tokens.skip("collate") {
                if !data_type.element().unwrap_or(&data_type).is_string() {
                    bail!(DATATYPE_MISMATCH, "collations are not supported by type {data_type}");
                }
                let name = self.tokens.until(&[";", "not", ":=", "=", "default"])?;
                let name = tidepool_catalog::split_identifiers(name, '.').unwrap_or_default();
                let (viewer, mut parts) =
                    (&self.environment.viewer, name.iter().rev().map(String::as_str));
                let name = parts.next().unwrap_or_default();
                collation =
                    Some(viewer.catalog.resolve_collation(&viewer.path, parts.next(), name)?);
            }
            let is_not_null =
                self.tokens.skip("not") && self.tokens.expect("null").map(|()| true)?;
            // Unlike in an assignment, PostgreSQL reads a literal here before it looks at an interval's fields.
            let wanted = Some(data_type.clone()).filter(|it| !matches!(it, Type::Interval(_)));
            let value = match self.tokens.skip_any(&[":=", "=", "default"]) {
                Some(_) => Some(self.expression_until(&[";"], wanted)?),
                None if is_not_null => bail!(
                    NULL_VALUE_NOT_ALLOWED,
                    "variable \"{name}\" must have a default value, since it's declared NOT NULL"
                ),
                None => None,
            };
            let slot = self.declare(&name, label, data_type);
            self.restrict(slot, domain)?;
            let variable = &mut self.routine.variables[slot];
            (variable.is_constant, variable.is_not_null) = (is_constant, is_not_null);
            variable.collation = collation;
            if let Type::Record(Some(row)) = &variable.data_type {
                let relation = self.environment.viewer.catalog.relation(ObjectId(row.oid));
                variable.relation = relation.map(|it| (it.schema(), it.name().to_owned()));
            }
            // The frame starts out null, so only a block that is entered again need say so.
            if value.is_some()
                || domain.is_some()
                || self.enclosing.iter().any(|it| it.repeat.is_some())
            {
                self.emit(Operation::Assign { target: slot.into(), value });
            }
        }
        self.tokens.expect(";")
    }

    /// A cursor variable holds the name of a portal.
    fn cursor_declaration(&mut self, name: &str, label: Option<&str>) -> Result<()> {
        let (scroll, namespace) = (self.scroll()?, self.namespace);
        self.tokens.expect("cursor")?;
        let mut parameters = Vec::new();
        if self.tokens.skip("(") {
            while parameters.is_empty() || self.tokens.skip(",") {
                let (parameter, (data_type, domain, _)) =
                    (self.tokens.name()?, self.data_type(&[",", ")"])?);
                let slot = self.declare(&parameter, Some(name), data_type);
                self.restrict(slot, domain)?;
                parameters.push(slot);
            }
            self.tokens.expect(")")?;
        }
        self.tokens.skip_any(&["for", "is"]).ok_or_else(|| self.tokens.unexpected())?;
        let text = self.tokens.until(&[";"])?;
        let query = self.sql(text)?;
        self.namespace = namespace;
        let slot = self.declare(name, label, Type::RefCursor);
        self.routine.variables[slot].cursor = Some((query, parameters, scroll));
        let value =
            Some(self.expression(&tidepool_types::quote_literal(name), Some(Type::RefCursor))?);
        self.emit(Operation::Assign { target: slot.into(), value });
        Ok(())
    }

    pub fn scroll(&mut self) -> Result<Scroll> {
        if self.tokens.skip("no") {
            return self.tokens.expect("scroll").map(|()| Scroll::No);
        }
        Ok(if self.tokens.skip("scroll") { Scroll::Yes } else { Scroll::Unspecified })
    }

    /// With the domain, if it names one, and the collation of what `%TYPE` copies.
    fn data_type(&mut self, ends: &[&str]) -> Result<(Type, Option<ObjectId>, Option<Collation>)> {
        let text = self.tokens.until(&[ends, &["%"]].concat())?;
        let declared = || {
            tidepool_query::resolve_declared_type(
                self.environment,
                &tidepool_query::parse_type_name(text)?,
            )
            .map(|(of, domain)| (of, domain, None))
        };
        if !self.tokens.skip("%") {
            return declared();
        }
        let viewer = &self.environment.viewer;
        let row_of = |names: &[String]| {
            let (name, qualifiers) = names.split_last().ok_or_else(|| self.tokens.unexpected())?;
            let schema = qualifiers.last().map(String::as_str);
            super::row_type(
                &viewer.catalog,
                viewer.catalog.resolve_relation(&viewer.path, schema, name)?.id(),
            )
        };
        let names = tidepool_catalog::split_identifiers(text, '.').unwrap_or_default();
        let type_of = |name: &str| {
            let slot = self.routine.look_up(self.namespace, None, name)?;
            let Variable { data_type, domain, collation, .. } = &self.routine.variables[slot];
            Some((data_type.clone(), *domain, *collation))
        };
        let found = match (self.tokens.is("rowtype"), names.split_last()) {
            (true, _) => Some(match declared() {
                Ok(row @ (Type::Record(Some(_)), ..)) => row,
                _ => (row_of(&names)?, None, None),
            }),
            (false, Some((name, []))) => type_of(name),
            (false, Some((column, table))) => {
                let row = type_of(&table[0])
                    .map(|it| it.0)
                    .filter(|it| it.fields().is_some())
                    .map_or_else(|| row_of(table), Ok)?;
                let columns = viewer.catalog.columns_of_row(ObjectId(row.oid()));
                let stored = columns.iter().find(|it| !it.dropped && it.name == *column);
                row.fields().and_then(|all| all.iter().find(|it| it.0 == column)).map(|it| {
                    (
                        it.1.clone(),
                        stored.and_then(|it| it.domain),
                        stored.map(|it| it.collation.unwrap_or(Collation::DEFAULT)),
                    )
                })
            }
            (false, None) => None,
        };
        self.tokens.skip_any(&["type", "rowtype"]).ok_or_else(|| self.tokens.unexpected())?;
        found.ok_or_else(|| sql_error!(SYNTAX_ERROR, "invalid type name \"{text}%TYPE\""))
    }

    fn conditional(&mut self) -> Result<()> {
        let (mut ends, line) = (Vec::new(), self.line);
        while self
            .tokens
            .skip_any(if ends.is_empty() { &["if"] } else { &["elsif", "elseif"] })
            .is_some()
        {
            (self.line, self.kind) = (line, "IF");
            let condition = self.tokens.until(&["then"])?;
            ends.push(self.branch(condition, &["elsif", "elseif", "else", "end"])?);
        }
        if self.tokens.skip("else") {
            self.statements(&["end"])?;
        }
        ends.into_iter().for_each(|end| self.land(end));
        self.tokens.expect("end if")
    }

    /// THEN and its statements. Returns the jump that ends them.
    fn branch(&mut self, condition: &str, ends: &[&str]) -> Result<Address> {
        let skip = self.jump_unless(condition)?;
        self.tokens.expect("then")?;
        self.statements(ends)?;
        let end = self.jump(self.depth);
        self.land(skip);
        Ok(end)
    }

    fn case(&mut self) -> Result<()> {
        let (mut ends, line, namespace) = (Vec::new(), self.line, self.namespace);
        self.kind = "CASE";
        self.tokens.expect("case")?;
        let has_subject = !self.tokens.is("when");
        if has_subject {
            // It is evaluated once, into a record because its type is not known until then.
            let subject = self.tokens.until(&["when"])?;
            let value = Some(self.expression(&format!("ROW(({subject}))"), None)?);
            let target = self.declare("case subject", None, Type::RECORD).into();
            self.emit(Operation::Assign { target, value });
        }
        while self.tokens.skip("when") {
            (self.line, self.kind) = (line, "CASE");
            let condition = match self.tokens.until(&["then"])? {
                values if has_subject => format!("\"case subject\".f1 IN ({values})"),
                condition => condition.to_owned(),
            };
            ends.push(self.branch(&condition, &["when", "else", "end"])?);
        }
        if self.tokens.skip("else") {
            self.statements(&["end"])?;
        } else {
            (self.line, self.kind) = (line, "CASE");
            self.emit(Operation::Fail(SqlState::CASE_NOT_FOUND, "case not found"));
        }
        ends.into_iter().for_each(|end| self.land(end));
        self.namespace = namespace;
        self.tokens.expect("end case")
    }

    fn any_loop(&mut self, label: Option<String>) -> Result<()> {
        let (namespace, depth_outside) = (self.namespace, self.depth);
        let mut start = self.here();
        let test = if self.tokens.skip("while") {
            self.kind = "WHILE";
            let condition = self.tokens.until(&["loop"])?;
            Some(self.jump_unless(condition)?)
        } else if let Some(keyword) = self.tokens.skip_any(&["for", "foreach"]) {
            let targets = match keyword {
                "for" => self.for_header(label.as_deref())?,
                _ => self.foreach_header()?,
            };
            self.depth += 1;
            start = self.emit(Operation::Next { targets, done: 0 });
            Some(start)
        } else {
            None
        };
        self.tokens.expect("loop")?;
        self.enclose(label, Some((start, self.depth)), depth_outside);
        self.statements(&["end"])?;
        self.emit(Operation::Jump { to: start, depth: self.depth });
        if let Some(test) = test {
            self.land(test);
        }
        (self.namespace, self.depth) = (namespace, depth_outside);
        self.tokens.expect("end loop")?;
        self.close_enclosing()
    }

    /// Starts the loop, and returns what each round assigns to.
    fn for_header(&mut self, label: Option<&str>) -> Result<Vec<Target>> {
        let (targets_start, name) =
            (self.tokens.position, self.tokens.peek_name(0).unwrap_or_default());
        self.tokens.until(&["in"])?;
        self.tokens.expect("in")?;
        let source_start = self.tokens.position;
        let cursor = self.variable().filter(|&slot| self.routine.variables[slot].cursor.is_some());
        if let Some(cursor) = cursor {
            self.kind = "FOR over cursor";
            self.open_bound(cursor)?;
            self.emit(Operation::StartCursor(cursor));
            return Ok(vec![self.declare(&name, label, Type::RECORD).into()]);
        }
        self.tokens.position = source_start;
        self.tokens.until(&["..", "loop"])?;
        let is_range = self.tokens.is("..");
        self.tokens.position = source_start;
        if is_range {
            self.kind = "FOR with integer loop variable";
            let is_reverse = self.tokens.skip("reverse");
            let from = self.expression_until(&[".."], Some(Type::Int4))?;
            self.tokens.expect("..")?;
            let through = self.expression_until(&["by", "loop"], Some(Type::Int4))?;
            let step =
                self.tokens.skip("by").then(|| self.expression_until(&["loop"], Some(Type::Int4)));
            self.emit(Operation::StartRange { from, through, step: step.transpose()?, is_reverse });
            return Ok(vec![self.declare(&name, label, Type::Int4).into()]);
        }
        self.tokens.position = targets_start;
        let targets = self.targets()?;
        self.tokens.expect("in")?;
        self.kind = if self.tokens.is("execute") {
            "FOR over EXECUTE statement"
        } else {
            "FOR over SELECT rows"
        };
        let query = self.query("loop")?;
        self.emit(Operation::StartRows(query));
        Ok(targets)
    }

    fn foreach_header(&mut self) -> Result<Vec<Target>> {
        self.kind = "FOREACH over array";
        let targets = self.targets()?;
        if self.tokens.is("slice") {
            return Err(SqlError::unsupported("FOREACH with SLICE"));
        }
        self.tokens.expect("in array")?;
        let array = self.expression_until(&["loop"], None)?;
        self.emit(Operation::StartElements(array));
        Ok(targets)
    }

    /// A query up to `end`, or EXECUTE with its USING.
    pub fn query(&mut self, end: &str) -> Result<Query> {
        if !self.tokens.skip("execute") {
            let text = self.tokens.until(&[end])?;
            return Ok(Query::Static(self.sql(text)?));
        }
        let text = self.expression_until(&["using", end], Some(Type::Text))?;
        Ok(Query::Dynamic { text, using: self.using(&[",", end])? })
    }

    pub fn using(&mut self, ends: &[&str]) -> Result<Vec<Expr>> {
        let mut arguments = Vec::new();
        while self.tokens.skip(if arguments.is_empty() { "using" } else { "," }) {
            arguments.push(self.expression_until(ends, None)?);
        }
        Ok(arguments)
    }

    fn enclose(
        &mut self,
        label: Option<String>,
        repeat: Option<(Address, usize)>,
        depth_outside: usize,
    ) {
        self.enclosing.push(Enclosing { label, repeat, depth_outside, exits: Vec::new() });
    }

    fn close_enclosing(&mut self) -> Result<()> {
        let Enclosing { label, exits, .. } = self.enclosing.pop().expect("it was opened");
        exits.into_iter().for_each(|exit| self.land(exit));
        if let Some(end_label) = self.tokens.peek_name(0) {
            if label.as_ref() != Some(&end_label) {
                bail!(SYNTAX_ERROR, "end label \"{end_label}\" differs from block's label");
            }
            self.tokens.position += 1;
        }
        Ok(())
    }

    /// EXIT or CONTINUE.
    fn exit(&mut self) -> Result<()> {
        let is_exit = self.tokens.skip_any(&["exit", "continue"]) == Some("exit");
        self.kind = if is_exit { "EXIT" } else { "CONTINUE" };
        let label =
            (!self.tokens.is_any(&[";", "when"])).then(|| self.tokens.name()).transpose()?;
        let is_meant =
            |it: &Enclosing| if label.is_some() { it.label == label } else { it.repeat.is_some() };
        let Some(aim) = self.enclosing.iter().rposition(is_meant) else {
            match label {
                Some(label) => bail!(
                    SYNTAX_ERROR,
                    "there is no label \"{label}\" attached to any block or loop \
                     enclosing this statement"
                ),
                None => bail!(SYNTAX_ERROR, "{} cannot be used outside a loop", self.kind),
            }
        };
        let condition = self.tokens.skip("when").then(|| self.tokens.until(&[";"])).transpose()?;
        let skip = condition.map(|condition| self.jump_unless(condition)).transpose()?;
        match (is_exit, self.enclosing[aim].repeat) {
            (true, _) => {
                let jump = self.jump(self.enclosing[aim].depth_outside);
                self.enclosing[aim].exits.push(jump);
            }
            (false, Some((to, depth))) => _ = self.emit(Operation::Jump { to, depth }),
            (false, None) => bail!(SYNTAX_ERROR, "a block's label cannot be used in CONTINUE"),
        }
        if let Some(skip) = skip {
            self.land(skip);
        }
        Ok(())
    }
}

pub(super) fn condition_named(name: &str) -> Result<SqlState> {
    SqlState::of_condition(name)
        .ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "unrecognized exception condition \"{name}\""))
}

/// The parts of a reference such as `x` or `x.y`, which may name a variable.
pub(super) fn name_parts(node: &NodeEnum) -> Option<Vec<&str>> {
    let NodeEnum::ColumnRef(reference) = node else { return None };
    let parts = reference.fields.iter().map(|field| match &field.node {
        Some(NodeEnum::String(name)) => Some(name.sval.as_str()),
        _ => None,
    });
    parts.collect()
}

/// For an expression that has a FROM or the like. The subquery has no location, since no one wrote it.
fn implied_subquery(text: &str) -> Result<NodeEnum> {
    let mut node = tidepool_query::parse_expression(&format!("(SELECT {text})"))?;
    if let NodeEnum::SubLink(link) = &mut node {
        link.location = -1;
    }
    Ok(node)
}
