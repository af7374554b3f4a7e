//! Compiles the statements of PL/pgSQL that hold no others.

use tidepool_query::NodeEnum;
use tidepool_query::ast::FetchDirection::{
    FetchAbsolute, FetchBackward, FetchForward, FetchRelative,
};
use tidepool_types::{Result, SqlError, Type, bail, sql_error};

use super::compiler::{Compiler, name_parts};
use super::program::{Count, Operation, Query, Raise, Slot, Target};
use crate::Severity;

const RAISE_OPTIONS: &[&str] = &[
    "errcode",
    "message",
    "detail",
    "hint",
    "column",
    "constraint",
    "datatype",
    "table",
    "schema",
];
const CURRENT_DIAGNOSTICS: &[&str] = &["row_count", "pg_context"];
const STACKED_DIAGNOSTICS: &[&str] = &[
    "returned_sqlstate",
    "message_text",
    "pg_exception_detail",
    "pg_exception_hint",
    "pg_exception_context",
    "column_name",
    "constraint_name",
    "pg_datatype_name",
    "table_name",
    "schema_name",
];

impl Compiler<'_> {
    /// Takes `name`, `label.name` or `$1`, if that is a variable.
    pub(super) fn variable(&mut self) -> Option<Slot> {
        let tokens = &self.tokens;
        let look_up =
            |label, name: Option<String>| self.routine.look_up(self.namespace, label, &name?);
        let first = tokens.peek_name(0);
        let (slot, length) = if let Some(number) = tokens.peek(0).strip_prefix('$') {
            (
                number
                    .parse::<usize>()
                    .ok()?
                    .checked_sub(1)
                    .filter(|&it| it < self.routine.found)?,
                1,
            )
        } else if let (".", Some(slot)) =
            (tokens.peek(1), look_up(Some(first.as_deref()?), tokens.peek_name(2)))
        {
            (slot, 3)
        } else {
            (look_up(None, first.clone())?, 1)
        };
        self.tokens.position += length;
        Some(slot)
    }

    fn known_variable(&mut self) -> Result<Slot> {
        self.variable().ok_or_else(|| match self.tokens.peek_name(0) {
            Some(name) => sql_error!(SYNTAX_ERROR, "\"{name}\" is not a known variable"),
            None => self.tokens.unexpected(),
        })
    }

    fn target(&mut self) -> Result<Target> {
        let slot = self.known_variable()?;
        let variable = &self.routine.variables[slot];
        if variable.is_constant {
            bail!(ERROR_IN_ASSIGNMENT, "variable \"{}\" is declared CONSTANT", variable.name);
        }
        let field = self.tokens.skip(".").then(|| self.tokens.name()).transpose()?;
        let subscript =
            self.tokens.skip("[").then(|| self.expression_until(&["]", ":"], Some(Type::Int4)));
        let subscript = subscript.transpose()?;
        if subscript.is_some() && !self.tokens.skip("]") || self.tokens.is_any(&[".", "["]) {
            return Err(SqlError::unsupported("assigning to a slice or to a part of a part"));
        }
        Ok(Target { slot, field, subscript })
    }

    pub(super) fn targets(&mut self) -> Result<Vec<Target>> {
        let mut targets = vec![self.target()?];
        while self.tokens.skip(",") {
            targets.push(self.target()?);
        }
        Ok(targets)
    }

    pub(super) fn is_at_assignment(&self) -> bool {
        matches!(self.tokens.peek(1), ":=" | "=" | "." | "[")
    }

    pub(super) fn assignment(&mut self) -> Result<()> {
        self.kind = "assignment";
        let target = self.target()?;
        self.tokens.skip_any(&[":=", "="]).ok_or_else(|| self.tokens.unexpected())?;
        let is_whole = target.field.is_none() && target.subscript.is_none();
        let data_type = is_whole.then(|| self.routine.variables[target.slot].data_type.clone());
        let syntax = self.expression_until(&[";"], data_type)?.syntax;
        // Here even a bare literal is read only once.
        let value = Some(Box::new(self.fragment(syntax)));
        self.emit(Operation::Assign { target, value });
        Ok(())
    }

    /// Compiles a statement up to its semicolon.
    pub(super) fn simple_statement(&mut self) -> Result<()> {
        const KEYWORDS: &[&str] = &[
            "RETURN", "RAISE", "ASSERT", "PERFORM", "EXECUTE", "GET", "NULL", "COMMIT", "ROLLBACK",
            "OPEN", "FETCH", "MOVE", "CLOSE",
        ];
        self.kind = self.tokens.skip_any(KEYWORDS).unwrap_or("SQL statement");
        let operation = match self.kind {
            "RETURN" => self.return_statement()?,
            "RAISE" if self.tokens.is(";") => Operation::Reraise,
            "RAISE" => Operation::Raise(Box::new(self.raise()?)),
            "ASSERT" => {
                let condition = self.expression_until(&[",", ";"], Some(Type::Bool))?;
                let message = self.tokens.skip(",").then(|| self.expression_until(&[";"], None));
                Operation::Assert { condition, message: message.transpose()? }
            }
            "PERFORM" => {
                let text = self.tokens.until(&[";"])?;
                Operation::Perform(self.sql(&format!("SELECT {text}"))?)
            }
            "EXECUTE" => self.execute()?,
            "GET" => return self.diagnostics(),
            "NULL" => return Ok(()),
            "COMMIT" | "ROLLBACK" => {
                let chains = self.tokens.skip("and") && !self.tokens.skip("no");
                self.tokens.skip("chain");
                Operation::EndTransaction { commits: self.kind == "COMMIT", chains }
            }
            "OPEN" => return self.open(),
            "FETCH" | "MOVE" => self.fetch()?,
            "CLOSE" => Operation::Close { cursor: self.known_variable()? },
            _ => self.sql_statement()?,
        };
        self.emit(operation);
        Ok(())
    }

    fn return_statement(&mut self) -> Result<Operation> {
        let (returns_set, result) = (self.routine.returns_set, self.routine.result.clone());
        self.kind = match self.tokens.skip_any(&["next", "query"]) {
            Some("next") => "RETURN NEXT",
            Some(_) => "RETURN QUERY",
            None => "RETURN",
        };
        if self.kind != "RETURN" && !returns_set {
            bail!(DATATYPE_MISMATCH, "cannot use {} in a non-SETOF function", self.kind);
        }
        if self.kind == "RETURN QUERY" {
            return self.query(";").map(Operation::ReturnQuery);
        }
        let reason_for_no_value = match () {
            () if self.kind == "RETURN" && returns_set => Some("returning set"),
            () if !self.routine.outputs.is_empty() => Some("with OUT parameters"),
            () => (result == Type::Void).then_some("returning void"),
        };
        let value = match reason_for_no_value {
            Some(_) if self.tokens.is(";") => None,
            Some(reason) => bail!(
                DATATYPE_MISMATCH,
                "{} cannot have a parameter in function {reason}",
                self.kind
            ),
            // RETURN casts its value only after it has left its blocks.
            None if self.kind == "RETURN" => Some(self.expression_until(&[";"], None)?),
            None => Some(self.expression_until(&[";"], Some(result))?),
        };
        Ok(if self.kind == "RETURN" {
            Operation::Return(value)
        } else {
            Operation::ReturnNext(value)
        })
    }

    fn raise(&mut self) -> Result<Raise> {
        let level =
            self.tokens.skip_any(&["debug", "log", "info", "notice", "warning", "exception"]);
        let format = self.tokens.string()?;
        let has_condition = format.is_none() && !self.tokens.is("using");
        let condition = has_condition.then(|| self.condition()).transpose()?;
        let (mut arguments, mut options) = (Vec::new(), Vec::new());
        while format.is_some() && self.tokens.skip(",") {
            arguments.push(self.expression_until(&[",", ";", "using"], None)?);
        }
        let wanted =
            format.as_ref().map_or(0, |format| format.replace("%%", "").matches('%').count());
        if arguments.len() != wanted {
            let amount = if arguments.len() < wanted { "few" } else { "many" };
            bail!(SYNTAX_ERROR, "too {amount} parameters specified for RAISE");
        }
        while self.tokens.skip(if options.is_empty() { "using" } else { "," }) {
            let name =
                self.tokens.skip_any(RAISE_OPTIONS).ok_or_else(|| self.tokens.unexpected())?;
            self.tokens.skip_any(&["=", ":="]).ok_or_else(|| self.tokens.unexpected())?;
            options.push((name.to_owned(), self.expression_until(&[",", ";"], None)?));
        }
        Ok(Raise {
            severity: level.and_then(Severity::named),
            condition,
            format,
            arguments,
            options,
        })
    }

    fn execute(&mut self) -> Result<Operation> {
        let text = self.expression_until(&["into", "using", ";"], Some(Type::Text))?;
        let mut into = self.destination()?;
        let using = self.using(&[",", "into", ";"])?;
        if into.is_none() {
            into = self.destination()?;
        }
        let (into, is_strict) = into.unwrap_or_default();
        Ok(Operation::Run { query: Query::Dynamic { text, using }, into, is_strict })
    }

    /// The targets, and whether exactly one row is required.
    fn destination(&mut self) -> Result<Option<(Vec<Target>, bool)>> {
        if !self.tokens.skip("into") {
            return Ok(None);
        }
        let is_strict = self.tokens.skip("strict");
        Ok(Some((self.targets()?, is_strict)))
    }

    /// Any other statement is SQL, but for an INTO clause anywhere in it.
    fn sql_statement(&mut self) -> Result<Operation> {
        let (mut text, mut into, mut start) = (String::new(), None, self.tokens.offset());
        while !self.tokens.is(";") {
            if self.tokens.is_at_end() {
                return Err(self.tokens.unexpected());
            } else if self.tokens.skip_any(&["insert", "merge"]).is_some() {
                self.tokens.skip("into");
            } else if self.tokens.is("into") && into.is_none() {
                text.push_str(&self.tokens.body[start..self.tokens.offset()]);
                into = self.destination()?;
                start = self.tokens.offset();
            } else {
                self.tokens.position += 1;
            }
        }
        text.push_str(&self.tokens.body[start..self.tokens.offset()]);
        let sql = self.sql(&text)?;
        if let Some(NodeEnum::CallStmt(statement)) = &sql.syntax.node {
            let look_up = |node: &NodeEnum| self.writable(node);
            let arguments =
                statement.funccall.iter().flat_map(|call| &call.args).map(|it| match &it.node {
                    Some(NodeEnum::NamedArgExpr(named)) => (
                        Some(named.name.clone()),
                        named.arg.as_ref().and_then(|it| look_up(it.node.as_ref()?)),
                    ),
                    other => (None, other.as_ref().and_then(look_up)),
                });
            let arguments = arguments.collect();
            self.kind = "CALL";
            return Ok(Operation::Call { arguments, call: sql });
        }
        let (into, is_strict) = into.unwrap_or_default();
        Ok(Operation::Run { query: Query::Static(sql), into, is_strict })
    }

    /// The variable, or field of one, that an argument of CALL names.
    fn writable(&self, argument: &NodeEnum) -> Option<Target> {
        let look_up = |label, name| self.routine.look_up(self.namespace, label, name);
        match name_parts(argument)?[..] {
            [name] => look_up(None, name).map(Target::from),
            [label, name] if let Some(slot) = look_up(Some(label), name) => Some(slot.into()),
            [row, field] => {
                Some(Target { field: Some(field.to_owned()), ..look_up(None, row)?.into() })
            }
            _ => None,
        }
    }

    fn diagnostics(&mut self) -> Result<()> {
        let is_stacked = self.tokens.skip_any(&["current", "stacked"]) == Some("stacked");
        self.kind = if is_stacked { "GET STACKED DIAGNOSTICS" } else { "GET DIAGNOSTICS" };
        self.tokens.expect("diagnostics")?;
        loop {
            let target = self.target()?;
            let variable = &self.routine.variables[target.slot];
            if target.field.is_none() && matches!(variable.data_type, Type::Record(_)) {
                bail!(SYNTAX_ERROR, "\"{}\" is not a scalar variable", variable.name);
            }
            self.tokens.skip_any(&["=", ":="]).ok_or_else(|| self.tokens.unexpected())?;
            let items = if is_stacked { STACKED_DIAGNOSTICS } else { CURRENT_DIAGNOSTICS };
            let item =
                self.tokens.skip_any(items).ok_or_else(|| self.tokens.unexpected())?.to_owned();
            self.emit(Operation::Diagnose { target, item, is_stacked });
            if !self.tokens.skip(",") {
                return Ok(());
            }
        }
    }

    fn open(&mut self) -> Result<()> {
        let cursor = self.known_variable()?;
        if self.routine.variables[cursor].cursor.is_some() {
            return self.open_bound(cursor);
        }
        let scroll = self.scroll()?;
        self.tokens.expect("for")?;
        let query = self.query(";")?;
        self.emit(Operation::Open { cursor, query, scroll });
        Ok(())
    }

    /// Assigns a bound cursor's arguments, and opens it.
    pub(super) fn open_bound(&mut self, cursor: Slot) -> Result<()> {
        let (query, parameters, scroll) =
            self.routine.variables[cursor].cursor.clone().expect("it is bound");
        let mut given = Vec::new();
        for (position, &next) in parameters.iter().enumerate() {
            self.tokens.expect(if position == 0 { "(" } else { "," })?;
            let mut slot = next;
            if matches!(self.tokens.peek(1), ":=" | "=>") {
                let name = self.tokens.name()?;
                let named = parameters.iter().find(|&&it| self.routine.variables[it].name == name);
                slot = *named.ok_or_else(|| {
                    sql_error!(SYNTAX_ERROR, "cursor has no argument named \"{name}\"")
                })?;
                self.tokens.position += 1;
            }
            if given.iter().any(|(earlier, _)| *earlier == slot) {
                bail!(
                    SYNTAX_ERROR,
                    "value for parameter \"{}\" specified more than once",
                    self.routine.variables[slot].name
                );
            }
            let data_type = self.routine.variables[slot].data_type.clone();
            given.push((slot, self.expression_until(&[",", ")"], Some(data_type))?));
        }
        if !parameters.is_empty() {
            self.tokens.expect(")")?;
            // As in PostgreSQL, those that are named are evaluated in the order of the parameters.
            given.sort_by_key(|(slot, _)| *slot);
            self.emit(Operation::AssignArguments(given));
        }
        self.emit(Operation::Open { cursor, query: Query::Static(query), scroll });
        Ok(())
    }

    fn fetch(&mut self) -> Result<Operation> {
        const WORDS: &[&str] =
            &["next", "prior", "first", "last", "absolute", "relative", "forward", "backward"];
        let (direction, mut count) = match self.tokens.skip_any(WORDS) {
            Some("prior" | "backward") => (FetchBackward, Count::Fixed(1)),
            Some("first" | "absolute") => (FetchAbsolute, Count::Fixed(1)),
            Some("last") => (FetchAbsolute, Count::Fixed(-1)),
            Some("relative") => (FetchRelative, Count::Fixed(1)),
            _ => (FetchForward, Count::Fixed(1)),
        };
        let is_at_cursor =
            [";", "into"].iter().any(|it| it.eq_ignore_ascii_case(self.tokens.peek(1)));
        if !is_at_cursor && !self.tokens.is_any(&["from", "in"]) {
            if self.kind == "FETCH" && matches!(direction, FetchForward | FetchBackward) {
                bail!(FEATURE_NOT_SUPPORTED, "FETCH statement cannot return multiple rows");
            }
            count = match self.tokens.skip("all") {
                true => Count::Fixed(i64::MAX),
                false => Count::Computed(self.expression_until(&["from", "in"], Some(Type::Int8))?),
            };
        }
        self.tokens.skip_any(&["from", "in"]);
        let (cursor, mut into) = (self.known_variable()?, Vec::new());
        if self.kind == "FETCH" {
            self.tokens.expect("into")?;
            into = self.targets()?;
        }
        Ok(Operation::Fetch { cursor, direction, count, into })
    }
}
