//! Definitions as SQL, in the forms that PostgreSQL prints and that tools parse.

use std::fmt::Write;

use tidepool_types::{Context, Type, Value, Volatility, quote_identifier, quote_literal};

use crate::brackets::shown;
use crate::{
    Catalog, Collation, Column, ColumnDefault, Deferrable, ForeignKey, Function, Index,
    IndexSource, Language, ObjectId, ParameterMode, ReferentialAction, Returns, SearchPath, Table,
    Trigger, Viewer,
};

fn list(items: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    items.into_iter().map(|item| item.as_ref().to_owned()).collect::<Vec<_>>().join(", ")
}

/// Values as an error's detail shows them.
pub fn value_list(values: &[Value], context: &Context) -> String {
    list(
        values
            .iter()
            .map(|value| if value.is_null() { "null".to_owned() } else { value.to_text(context) }),
    )
}

impl Table {
    pub fn column_list(&self, columns: &[u16]) -> String {
        list(columns.iter().map(|&position| quote_identifier(&self.column(position).name)))
    }
}

/// Whether the bracket that was opened just before `rest` closes at its last letter.
fn closes_at_end(rest: &str) -> bool {
    let mut depth = 1;
    let end = rest.find(|letter| {
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        depth == 0
    });
    end.is_some_and(|end| end + 1 == rest.len())
}

/// The function that an expression calls, if it is just a call.
fn function_called(expression: &str) -> Option<&str> {
    let (name, rest) = expression.split_once('(')?;
    let is_name =
        !name.is_empty() && name.chars().all(|it| it.is_alphanumeric() || "_.".contains(it));
    name.rsplit('.').next().filter(|_| is_name && closes_at_end(rest))
}

impl Index {
    /// What the index's own columns are called.
    pub fn column_names(&self, table: &Table) -> Vec<String> {
        let parts = self.parts.iter().map(|part| match &part.source {
            _ if let Some(at) = part.written_column(table) => table.column(at).name.clone(),
            IndexSource::Expression(text) if let Some(name) = function_called(text) => {
                name.to_lowercase()
            }
            _ => "expr".to_owned(),
        });
        let included = self.included.iter().map(|&position| table.column(position).name.clone());
        let mut names: Vec<String> = Vec::new();
        for name in parts.chain(included) {
            let numbered = (1..).map(|number| format!("{name}{number}"));
            let mut choices = std::iter::once(name.clone()).chain(numbered);
            names.extend(choices.find(|it| !names.contains(it)));
        }
        names
    }

    pub fn part_text(&self, table: &Table, part: usize) -> Option<String> {
        let part = self.parts.get(part)?;
        Some(match &part.source {
            IndexSource::Column(position) => table.column_list(&[*position]),
            IndexSource::Expression(text)
                if function_called(text).is_some() || part.written_column(table).is_some() =>
            {
                text.to_string()
            }
            IndexSource::Expression(text) => format!("({text})"),
        })
    }

    pub fn part_texts(&self, table: &Table) -> String {
        list((0..self.parts.len()).filter_map(|part| self.part_text(table, part)))
    }
}

impl Function {
    /// The body, if it was written with RETURN or BEGIN ATOMIC.
    pub(crate) fn standard_body(&self) -> Option<String> {
        self.body_uses.as_ref().map(|_| {
            match self.body.strip_prefix("SELECT").filter(|_| self.body_is_return) {
                Some(expression) => format!("RETURN{expression}"),
                None => format!("BEGIN ATOMIC\n {};\nEND", self.body),
            }
        })
    }
}

impl Catalog {
    /// The types of a function's inputs, as DDL would name them under the default path.
    pub fn input_list(&self, function: &Function) -> String {
        Describer { catalog: self, path: &SearchPath::default() }.input_list(function)
    }

    /// A type's name, which means the same under any search path.
    pub fn full_type_name(&self, of: &Type) -> String {
        Describer { catalog: self, path: &SearchPath::stored() }.data_type(of)
    }

    /// The CREATE statement of a function, which means the same under any search path.
    pub fn function_definition(&self, function: &Function) -> String {
        let describer = Describer { catalog: self, path: &SearchPath::stored() };
        let kind = if function.is_procedure { "PROCEDURE" } else { "FUNCTION" };
        let name = describer.qualified(function.schema, &function.name);
        let mut text =
            format!("CREATE OR REPLACE {kind} {name}({})\n", describer.arguments(function, true));
        if let Some(result) = describer.result(function) {
            _ = writeln!(text, " RETURNS {result}");
        }
        _ = writeln!(text, " LANGUAGE {}", function.language.name());
        let traits = [
            (function.volatility == Volatility::Immutable, " IMMUTABLE"),
            (function.volatility == Volatility::Stable, " STABLE"),
            (function.strict, " STRICT"),
            (function.security_definer, " SECURITY DEFINER"),
        ];
        let traits: String = traits.iter().filter(|it| it.0).map(|it| it.1).collect();
        let traits = traits + &function.annotations.clauses();
        if !traits.is_empty() {
            _ = writeln!(text, "{traits}");
        }
        for (name, value) in &function.settings {
            let items =
                (name == "search_path").then(|| crate::split_identifiers(value, ',')).flatten();
            let value = list(
                items.unwrap_or_else(|| vec![value.clone()]).iter().map(|item| quote_literal(item)),
            );
            _ = writeln!(text, " SET {name} TO {value}");
        }
        if let Some(body) = function.standard_body() {
            return format!("{text}{body}\n");
        }
        let mut tag = format!("${}", kind.to_lowercase());
        while function.body.contains(&tag) {
            tag.push('x');
        }
        format!("{text}AS {tag}${}{tag}$\n", function.body)
    }
}

impl Language {
    pub fn name(self) -> &'static str {
        match self {
            Language::Sql => "sql",
            Language::PlPgSql => "plpgsql",
        }
    }
}

impl ReferentialAction {
    pub fn name(self) -> &'static str {
        match self {
            ReferentialAction::NoAction => "NO ACTION",
            ReferentialAction::Restrict => "RESTRICT",
            ReferentialAction::Cascade => "CASCADE",
            ReferentialAction::SetNull => "SET NULL",
            ReferentialAction::SetDefault => "SET DEFAULT",
        }
    }
}

impl Trigger {
    pub fn events(&self) -> impl Iterator<Item = &'static str> {
        let events = [self.on_insert, self.on_delete, self.on_update, self.on_truncate].into_iter();
        events.zip(["INSERT", "DELETE", "UPDATE", "TRUNCATE"]).filter(|it| it.0).map(|it| it.1)
    }
}

/// Prints a name with its schema only if the search path would not find it.
#[derive(Clone, Copy)]
pub(crate) struct Describer<'a> {
    pub catalog: &'a Catalog,
    pub path: &'a SearchPath,
}

impl Viewer {
    /// See [`Describer::shortened`].
    pub fn shortened(&self, expression: &str) -> String {
        self.describer().shortened(expression)
    }

    pub(crate) fn describer(&self) -> Describer<'_> {
        Describer { catalog: &self.catalog, path: &self.path }
    }
}

impl Describer<'_> {
    pub fn qualified(self, schema: ObjectId, name: &str) -> String {
        format!("{}.{}", quote_identifier(self.catalog.name_of(schema)), quote_identifier(name))
    }

    fn name(self, schema: ObjectId, name: &str, is_visible: bool) -> String {
        if is_visible { quote_identifier(name).into_owned() } else { self.qualified(schema, name) }
    }

    pub fn is_relation_visible(self, id: ObjectId) -> Option<bool> {
        if self.catalog.composite(id).is_some() {
            return self.is_defined_type_visible(id);
        }
        let found = self.catalog.find_relation(self.path, None, self.catalog.relation(id)?.name());
        Some(found.is_some_and(|found| found.id() == id))
    }

    pub fn relation(self, id: ObjectId) -> Option<String> {
        let Some(relation) = self.catalog.relation(id) else {
            return self.defined_type(self.catalog.composite(id)?.id);
        };
        Some(self.name(relation.schema(), relation.name(), self.is_relation_visible(id)?))
    }

    pub fn is_function_visible(self, function: &Function) -> bool {
        self.catalog
            .find_functions(self.path, None, &function.name)
            .is_ok_and(|all| all.iter().any(|it| it.id == function.id))
    }

    pub fn function(self, function: &Function) -> String {
        self.name(function.schema, &function.name, self.is_function_visible(function))
    }

    /// The types by which DDL and `regprocedure` name it.
    pub fn input_list(self, function: &Function) -> String {
        let names = function.inputs().map(|input| {
            let of = &input.data_type;
            match input.domain.is_some()
                || ObjectId(of.element().unwrap_or(of).oid()) >= ObjectId::FIRST_UNRESERVED
            {
                true => self.declared_type(of, input.domain),
                false => of.to_string(),
            }
        });
        names.collect::<Vec<_>>().join(",")
    }

    pub fn is_type_visible(self, data_type: &Type) -> bool {
        match data_type.element().unwrap_or(data_type) {
            of if let Some(visible) = self.is_defined_type_visible(ObjectId(of.oid())) => visible,
            Type::Record(Some(row)) => self.is_relation_visible(ObjectId(row.oid)).unwrap_or(true),
            of if self.catalog.definition_of(of).is_some() => {
                self.type_named(&of.name()).is_some_and(|found| found.data_type == *of)
            }
            _ => true,
        }
    }

    /// `None` unless it is an enum, a domain or a composite type.
    pub fn is_defined_type_visible(self, id: ObjectId) -> Option<bool> {
        let object = self.catalog.object(id).filter(|it| it.data_type().is_some())?;
        Some(self.type_named(object.name()).is_some_and(|it| it.object == Some(id)))
    }

    fn type_named(self, name: &str) -> Option<crate::FoundType> {
        self.catalog.find_type(self.path, None, name).ok()?
    }

    pub fn defined_type(self, id: ObjectId) -> Option<String> {
        let object = self.catalog.object(id)?;
        Some(self.name(object.schema()?, object.name(), self.is_defined_type_visible(id)?))
    }

    fn declared_type(self, data_type: &Type, domain: Option<ObjectId>) -> String {
        domain.and_then(|id| self.defined_type(id)).unwrap_or_else(|| self.data_type(data_type))
    }

    pub fn data_type(self, data_type: &Type) -> String {
        match data_type {
            Type::Array(element) => format!("{}[]", self.data_type(element)),
            _ if let Some(name) = self.defined_type(ObjectId(data_type.oid())) => name,
            Type::Record(Some(row)) => {
                self.relation(ObjectId(row.oid)).unwrap_or_else(|| data_type.to_sql())
            }
            _ if let Some((_, schema)) =
                self.catalog.implied_types().find(|it| it.0 == *data_type) =>
            {
                self.name(schema, &data_type.name(), self.is_type_visible(data_type))
            }
            _ => data_type.to_sql(),
        }
    }

    fn collation(self, collation: Collation) -> String {
        let name = self.catalog.collation_name(collation);
        let schema =
            self.catalog.collation(collation.id()).map_or(ObjectId::SYSTEM_SCHEMA, |it| it.schema);
        self.name(
            schema,
            &name,
            self.catalog.find_collation(self.path, None, &name) == Some(collation),
        )
    }

    fn operator_class(self, name: &str) -> String {
        let extension =
            self.catalog.extension_named("pg_trgm").filter(|_| name.ends_with("_trgm_ops"));
        let schema = extension.map_or(ObjectId::SYSTEM_SCHEMA, |it| it.schema);
        self.name(schema, name, self.catalog.schemas_to_search(self.path, None).contains(&schema))
    }

    /// A kept expression, less the schemas of those functions and types that the path finds.
    pub fn shortened(self, expression: &str) -> String {
        let is_in_name = |letter: char| letter.is_alphanumeric() || "_$.\"".contains(letter);
        let (mut short, mut is_quoted) = (String::new(), false);
        for piece in expression.split_inclusive(|letter| !is_in_name(letter)) {
            let word = piece.trim_end_matches(|letter| !is_in_name(letter));
            let is_visible = |&(schema, name): &(&str, &str)| {
                let found = if short.ends_with("::") {
                    self.type_named(name).map(|it| it.schema)
                } else if piece.ends_with('(') && !tidepool_types::Function::exists(name) {
                    let extension =
                        self.catalog.find_extension(self.path, None, name).map(|it| it.schema);
                    self.catalog
                        .find_functions(self.path, None, name)
                        .ok()
                        .as_deref()
                        .and_then(<[_]>::first)
                        .map(|it| it.schema)
                        .or(extension)
                } else {
                    None
                };
                found.is_some_and(|found| self.catalog.name_of(found) == schema)
            };
            let prefix = word.split_once('.').filter(|it| !is_quoted && is_visible(it));
            short.push_str(&piece[prefix.map_or(0, |(schema, _)| schema.len() + 1)..]);
            is_quoted ^= piece.ends_with('\'');
        }
        short
    }

    /// A column's default or generation expression.
    pub fn default(self, column: &Column) -> Option<String> {
        Some(match column.default.as_ref()? {
            ColumnDefault::Identity { .. } => return None,
            ColumnDefault::Sequence(id) => {
                format!("nextval({}::regclass)", quote_literal(&self.relation(*id)?))
            }
            ColumnDefault::Expression(text) if is_string_constant(text) => {
                let of = if let Type::Bpchar(_) = column.data_type {
                    "bpchar".to_owned()
                } else {
                    self.data_type(&column.data_type.without_typmod())
                };
                format!("{text}::{of}")
            }
            ColumnDefault::Expression(text) if has_bare_keyword_operator(text) => {
                format!("({})", self.shortened(text))
            }
            ColumnDefault::Expression(text) | ColumnDefault::Generated(text) => {
                self.shortened(text)
            }
        })
    }

    pub fn part(self, table: &Table, index: &Index, at: usize, is_pretty: bool) -> Option<String> {
        let text = self.shortened(&index.part_text(table, at)?);
        Some(match text.strip_prefix('(').and_then(|it| it.strip_suffix(')')) {
            Some(expression) => format!("({})", shown(expression, is_pretty)),
            None => shown(&text, is_pretty),
        })
    }

    pub fn index(self, table: &Table, index: &Index, is_pretty: bool) -> String {
        let parts = index.parts.iter().enumerate().map(|(position, part)| {
            let order = match (part.descending, part.nulls_first) {
                (false, false) => "",
                (false, true) => " NULLS FIRST",
                (true, true) => " DESC",
                (true, false) => " DESC NULLS LAST",
            };
            let mut text = self.part(table, index, position, is_pretty).unwrap_or_default();
            if let Some(collation) = part.collation {
                _ = write!(text, " COLLATE {}", self.collation(collation));
            }
            if let Some(class) = &part.operator_class {
                _ = write!(text, " {}", self.operator_class(class));
            }
            text + order
        });
        let (unique, name) = (
            if index.is_declared_unique() { "UNIQUE " } else { "" },
            quote_identifier(&index.name),
        );
        let only = if table.partitioning.is_some() { "ONLY " } else { "" };
        let mut text = format!(
            "CREATE {unique}INDEX {name} ON {only}{} USING {} ({})",
            self.table(table, is_pretty),
            index.method.name(),
            list(parts)
        );
        if !index.included.is_empty() {
            _ = write!(text, " INCLUDE ({})", table.column_list(&index.included));
        }
        if !index.nulls_distinct {
            text.push_str(" NULLS NOT DISTINCT");
        }
        if !index.options.is_empty() {
            let pairs = index.options.iter().filter_map(|option| option.split_once('='));
            let quoted = |(name, value)| match quote_identifier(value) == value {
                true => format!("{name}={value}"),
                false => format!("{name}={}", quote_literal(value)),
            };
            _ = write!(text, " WITH ({})", list(pairs.map(quoted)));
        }
        if let Some(predicate) = &index.predicate {
            _ = write!(text, " WHERE {}", shown(&self.shortened(predicate), is_pretty));
        }
        text
    }

    fn table(self, table: &Table, is_pretty: bool) -> String {
        self.relation(table.id)
            .filter(|_| is_pretty)
            .unwrap_or_else(|| self.qualified(table.schema, &table.name))
    }

    pub fn constraint(self, table: &Table, id: ObjectId, is_pretty: bool) -> Option<String> {
        let validity = |validated| if validated { "" } else { " NOT VALID" };
        if let Some(key) = table.primary_key.as_ref().filter(|key| key.id == id) {
            let mut text = format!("PRIMARY KEY ({})", table.column_list(&key.columns));
            if !key.included.is_empty() {
                _ = write!(text, " INCLUDE ({})", table.column_list(&key.included));
            }
            return Some(text);
        }
        if let Some((index, operators)) = table.index(id).zip(table.exclusion(id)) {
            let part = |(at, operator)| {
                Some(format!("{} WITH {operator}", self.part(table, index, at, is_pretty)?))
            };
            let mut text = format!(
                "EXCLUDE USING {} ({})",
                index.method.name(),
                list(operators.iter().enumerate().filter_map(part))
            );
            if !index.included.is_empty() {
                _ = write!(text, " INCLUDE ({})", table.column_list(&index.included));
            }
            if let Some(predicate) = &index.predicate {
                _ = write!(text, " WHERE ({})", shown(&self.shortened(predicate), is_pretty));
            }
            return Some(text);
        }
        if let Some(index) = table.index(id) {
            let nulls = if index.nulls_distinct { "" } else { "NULLS NOT DISTINCT " };
            let mut text = format!("UNIQUE {nulls}({})", index.part_texts(table));
            if !index.included.is_empty() {
                _ = write!(text, " INCLUDE ({})", table.column_list(&index.included));
            }
            return Some(text + deferral(index.deferrable));
        }
        if let Some(trigger) = table.triggers.iter().find(|it| it.id == id) {
            return Some(format!("TRIGGER{}", deferral(trigger.deferrable)));
        }
        if let Some(check) = table.checks.iter().find(|check| check.id == id) {
            return Some(format!(
                "CHECK ({}){}",
                shown(&self.shortened(&check.expression), is_pretty),
                validity(check.validated)
            ));
        }
        let key = table.foreign_keys.iter().find(|key| key.id == id)?;
        Some(self.foreign_key(table, key)? + validity(key.validated))
    }

    fn foreign_key(self, table: &Table, key: &ForeignKey) -> Option<String> {
        let (columns, parent) = (table.column_list(&key.columns), self.relation(key.parent)?);
        let parent_columns = self.catalog.table(key.parent)?.column_list(&key.parent_columns);
        let mut text = format!("FOREIGN KEY ({columns}) REFERENCES {parent}({parent_columns})");
        if key.match_full {
            text.push_str(" MATCH FULL");
        }
        for (event, action) in [("UPDATE", key.on_update), ("DELETE", key.on_delete)] {
            if action != ReferentialAction::NoAction {
                _ = write!(text, " ON {event} {}", action.name());
            }
        }
        Some(text + deferral(key.deferrability()))
    }

    pub fn trigger(self, table: &Table, trigger: &Trigger, is_pretty: bool) -> Option<String> {
        let events = trigger.events().map(|event| match event {
            "UPDATE" if !trigger.update_columns.is_empty() => {
                format!("UPDATE OF {}", table.column_list(&trigger.update_columns))
            }
            _ => event.to_owned(),
        });
        let condition = trigger
            .condition
            .as_ref()
            .map(|text| format!("WHEN ({}) ", shown(&self.shortened(text), is_pretty)));
        let names = table
            .transition(trigger.id)
            .into_iter()
            .flat_map(|it| [("OLD", &it.old), ("NEW", &it.new)]);
        let names = names.filter_map(|(age, name)| {
            Some(format!(" {age} TABLE AS {}", quote_identifier(name.as_ref()?)))
        });
        let referencing = names
            .reduce(|old, new| old + &new)
            .map(|names| format!(" REFERENCING{names}"))
            .unwrap_or_default();
        let (kind, timing) = match trigger.deferrable {
            _ if !trigger.is_constraint => ("", ""),
            None => ("CONSTRAINT ", " NOT DEFERRABLE INITIALLY IMMEDIATE"),
            Some(Deferrable::InitiallyImmediate) => {
                ("CONSTRAINT ", " DEFERRABLE INITIALLY IMMEDIATE")
            }
            deferred => ("CONSTRAINT ", deferral(deferred)),
        };
        Some(format!(
            "CREATE {kind}TRIGGER {} {} {} ON {}{timing}{referencing} FOR EACH {} {}{}",
            quote_identifier(&trigger.name),
            self.catalog.timing_of(table, trigger),
            events.collect::<Vec<_>>().join(" OR "),
            self.table(table, is_pretty),
            if trigger.for_each_row { "ROW" } else { "STATEMENT" },
            condition.unwrap_or_default(),
            self.trigger_action(trigger)?,
        ))
    }

    pub fn trigger_action(self, trigger: &Trigger) -> Option<String> {
        let arguments = list(trigger.arguments.iter().map(|argument| quote_literal(argument)));
        Some(format!(
            "EXECUTE FUNCTION {}({arguments})",
            self.function(self.catalog.function(trigger.function)?)
        ))
    }

    pub fn arguments(self, function: &Function, with_defaults: bool) -> String {
        list(function.parameters.iter().filter_map(|parameter| {
            let mut text = match parameter.mode {
                ParameterMode::In if function.is_procedure => "IN ",
                ParameterMode::In => "",
                ParameterMode::Out => "OUT ",
                ParameterMode::InOut => "INOUT ",
                ParameterMode::Variadic => "VARIADIC ",
                ParameterMode::Table => return None,
            }
            .to_owned();
            if !parameter.name.is_empty() {
                _ = write!(text, "{} ", quote_identifier(&parameter.name));
            }
            text.push_str(&self.declared_type(&parameter.data_type, parameter.domain));
            if let Some(default) = parameter.default.as_ref().filter(|_| with_defaults) {
                _ = write!(text, " DEFAULT {default}");
            }
            Some(text)
        }))
    }

    pub fn result(self, function: &Function) -> Option<String> {
        let columns =
            function.parameters.iter().filter(|parameter| parameter.mode == ParameterMode::Table);
        let columns = list(columns.map(|it| {
            format!(
                "{} {}",
                quote_identifier(&it.name),
                self.declared_type(&it.data_type, it.domain)
            )
        }));
        let result = match &function.returns {
            _ if function.is_procedure => return None,
            _ if !columns.is_empty() => return Some(format!("TABLE({columns})")),
            Returns::RowOf(relation) => self.relation(*relation)?,
            Returns::Value(result) => self.declared_type(result, function.result_domain),
            Returns::Void => "void".to_owned(),
            Returns::Record => "record".to_owned(),
            Returns::Trigger => "trigger".to_owned(),
        };
        Some(if function.returns_set { format!("SETOF {result}") } else { result })
    }
}

fn deferral(deferrable: Option<Deferrable>) -> &'static str {
    match deferrable {
        None => "",
        Some(Deferrable::InitiallyImmediate) => " DEFERRABLE",
        Some(Deferrable::InitiallyDeferred) => " DEFERRABLE INITIALLY DEFERRED",
    }
}

/// A domain's check, with `VALUE` as PostgreSQL writes it.
pub(crate) fn domain_check(expression: &str, is_pretty: bool) -> String {
    let mut is_quoted = false;
    let is_boundary = |it: char| !it.is_alphanumeric() && it != '_';
    let words = expression.split_inclusive(is_boundary).map(|piece| {
        let is_value = !is_quoted && piece.trim_end_matches(is_boundary) == "value";
        is_quoted ^= piece.ends_with(['\'', '"']);
        if is_value { piece.to_uppercase() } else { piece.to_owned() }
    });
    shown(&words.collect::<String>(), is_pretty)
}

fn is_string_constant(text: &str) -> bool {
    let inside = text.strip_prefix('\'').and_then(|rest| rest.strip_suffix('\''));
    inside.is_some_and(|inside| !inside.replace("''", "").contains('\''))
}

/// A column's DEFAULT can't be followed by such an expression unless it is in brackets.
fn has_bare_keyword_operator(text: &str) -> bool {
    const KEYWORDS: &str =
        "ALL AND ANY AT BETWEEN COLLATE ILIKE IN IS LIKE NOT OR OVERLAPS SIMILAR";
    let (mut depth, mut quote) = (0, None);
    let is_bare = |&letter: &char| {
        match (quote, letter) {
            (Some(open), _) => quote = (letter != open).then_some(open),
            (None, '\'' | '"') => quote = Some(letter),
            (None, '(' | '[') => depth += 1,
            (None, ')' | ']') => depth -= 1,
            _ => return depth == 0,
        }
        false
    };
    let bare: String = text.chars().filter(is_bare).collect();
    bare.split(' ').any(|word| KEYWORDS.split(' ').any(|keyword| keyword == word))
}
