//! Reading a JSON path, by recursive descent.

use super::{COMPARISONS, Node, Path, Predicate, Step};
use crate::json::parse::unescape;
use crate::{Json, Numeric, Result, SqlError, Text, bail, sql_error};

/// Everything that walks a path recurses, and must fit a small stack. Chains nest too.
const MAX_DEPTH: usize = 200;
const METHODS: [&str; 8] =
    ["abs", "ceiling", "datetime", "double", "floor", "keyvalue", "size", "type"];

struct Parser<'text> {
    rest: &'text str,
    depth: usize,
    /// How many filters and subscripts are open.
    filters: usize,
    subscripts: usize,
}

impl Path {
    pub fn parse(text: &str) -> Result<Path> {
        if text.trim().is_empty() {
            bail!(
                INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type jsonpath: \"{text}\""
            );
        }
        let mut parser = Parser { rest: text.trim_start(), depth: 0, filters: 0, subscripts: 0 };
        let is_strict = parser.keyword("strict");
        _ = is_strict || parser.keyword("lax");
        let root = parser.disjunction()?;
        if parser.rest.is_empty() { Ok(Path { is_strict, root }) } else { Err(parser.error()) }
    }
}

fn test(predicate: Predicate) -> Node {
    Node::Test(Box::new(predicate))
}

impl<'text> Parser<'text> {
    fn error(&self) -> SqlError {
        match self.rest.split_whitespace().next() {
            Some(next) => {
                sql_error!(SYNTAX_ERROR, "syntax error at or near \"{next}\" of jsonpath input")
            }
            None => sql_error!(SYNTAX_ERROR, "syntax error at end of jsonpath input"),
        }
    }

    fn take(&mut self, length: usize) -> &'text str {
        let (taken, rest) = self.rest.split_at(length);
        self.rest = rest.trim_start();
        taken
    }

    fn symbol(&mut self, symbol: &str) -> bool {
        self.rest.starts_with(symbol) && !self.take(symbol.len()).is_empty()
    }

    fn expect(&mut self, symbol: &str) -> Result<()> {
        if self.symbol(symbol) { Ok(()) } else { Err(self.error()) }
    }

    fn next_word(&self) -> &'text str {
        let ends = |letter: char| {
            letter.is_whitespace() || "?%$.[]{}()|&!=<>@#,*:-+/\\\"".contains(letter)
        };
        &self.rest[..self.rest.find(ends).unwrap_or(self.rest.len())]
    }

    fn keyword(&mut self, word: &str) -> bool {
        self.next_word().eq_ignore_ascii_case(word) && !self.take(word.len()).is_empty()
    }

    fn string(&mut self) -> Result<Text> {
        let mut is_escaped = false;
        let closes = |letter: char| {
            let was_escaped = std::mem::replace(&mut is_escaped, false);
            is_escaped = letter == '\\' && !was_escaped;
            letter == '"' && !was_escaped
        };
        let length = self
            .rest
            .strip_prefix('"')
            .and_then(|inside| inside.find(closes))
            .ok_or_else(|| self.error())?;
        let quoted = self.take(length + 2);
        if !quoted.contains('\\') {
            return Ok(quoted[1..=length].into());
        }
        Json::parse(quoted)
            .and_then(|_| unescape(quoted))
            .map_err(|_| SqlError::unsupported("this escape in a JSON path"))
    }

    /// A key or a variable's name, quoted or not.
    fn name(&mut self) -> Result<Text> {
        match self.next_word() {
            "" => self.string(),
            word => Ok(self.take(word.len()).into()),
        }
    }

    /// Counts one more level, until [`Self::disjunction`] returns.
    fn deepen(&mut self) -> Result<()> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            bail!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
        }
        Ok(())
    }

    fn predicate(&self, node: Node) -> Result<Box<Predicate>> {
        if let Node::Test(predicate) = node { Ok(predicate) } else { Err(self.error()) }
    }

    fn value(&self, node: Node) -> Result<Node> {
        if let Node::Test(_) = node { Err(self.error()) } else { Ok(node) }
    }

    fn disjunction(&mut self) -> Result<Node> {
        let depth = self.depth;
        self.deepen()?;
        let mut left = self.conjunction()?;
        while self.symbol("||") {
            self.deepen()?;
            let right = self.conjunction()?;
            left = test(Predicate::Or(self.predicate(left)?, self.predicate(right)?));
        }
        self.depth = depth;
        Ok(left)
    }

    fn conjunction(&mut self) -> Result<Node> {
        let mut left = self.comparison()?;
        while self.symbol("&&") {
            self.deepen()?;
            let right = self.comparison()?;
            left = test(Predicate::And(self.predicate(left)?, self.predicate(right)?));
        }
        Ok(left)
    }

    fn comparison(&mut self) -> Result<Node> {
        let depth = self.depth;
        let left = self.sum()?;
        let node = if let Some((_, comparison)) = COMPARISONS.iter().find(|it| self.symbol(it.0)) {
            let right = self.sum()?;
            test(Predicate::Compare(*comparison, self.value(left)?, self.value(right)?))
        } else if self.keyword("starts") && self.keyword("with") {
            let start = if self.symbol("$") {
                Node::Variable(self.name()?)
            } else {
                Node::Literal(Json::String(self.string()?))
            };
            test(Predicate::StartsWith(self.value(left)?, start))
        } else if self.keyword("like_regex") {
            let pattern = self.string()?;
            let flags = if self.keyword("flag") { self.string()? } else { Text::default() };
            if flags.contains(|flag| !"ismxq".contains(flag)) {
                bail!(SYNTAX_ERROR, "invalid input syntax for type jsonpath");
            }
            let flags: Text = "ismxq".chars().filter(|flag| flags.contains(*flag)).collect();
            crate::pattern::check_syntax(&pattern, &super::evaluate::regex_flags(&flags)?)?;
            test(Predicate::LikeRegex(self.value(left)?, pattern, flags))
        } else {
            left
        };
        self.depth = depth;
        Ok(node)
    }

    fn sum(&mut self) -> Result<Node> {
        self.chain(&['+', '-'], |parser| parser.chain(&['*', '/', '%'], Parser::signed))
    }

    fn chain(
        &mut self,
        operators: &[char],
        operand: impl Fn(&mut Self) -> Result<Node>,
    ) -> Result<Node> {
        let mut left = operand(self)?;
        while let Some(operator) = self.rest.chars().next().filter(|next| operators.contains(next))
        {
            self.take(1);
            self.deepen()?;
            let right = operand(self)?;
            left = Node::Arithmetic(operator, self.value(left)?.into(), self.value(right)?.into());
        }
        Ok(left)
    }

    fn signed(&mut self) -> Result<Node> {
        let Some(sign @ ('+' | '-' | '!')) = self.rest.chars().next() else {
            return self.accessed();
        };
        self.take(1);
        self.deepen()?;
        Ok(match (sign, self.signed()?) {
            ('!', operand) => test(Predicate::Not(self.predicate(operand)?)),
            ('-', Node::Literal(Json::Number(number))) => {
                Node::Literal(Json::Number(number.negated()))
            }
            (_, number @ Node::Literal(Json::Number(_))) => number,
            (_, operand) => Node::Sign(sign, self.value(operand)?.into()),
        })
    }

    fn accessed(&mut self) -> Result<Node> {
        let mut node = self.primary()?;
        while let Some(step) = self.step()? {
            self.deepen()?;
            node = Node::Access(node.into(), step);
        }
        Ok(node)
    }

    fn bracketed(&mut self) -> Result<Node> {
        self.expect("(")?;
        let inner = self.disjunction()?;
        self.expect(")").map(|()| inner)
    }

    fn primary(&mut self) -> Result<Node> {
        let after = |length: usize| {
            self.rest.get(length..).and_then(|rest| rest.chars().next()).unwrap_or(' ')
        };
        Ok(match (after(0), after(1)) {
            ('(', _) => match self.bracketed()? {
                Node::Test(inner) if self.keyword("is") && self.keyword("unknown") => {
                    test(Predicate::IsUnknown(inner))
                }
                inner => inner,
            },
            ('"', _) => Node::Literal(Json::String(self.string()?)),
            ('0'..='9', _) | ('.', '0'..='9') => Node::Literal(Json::Number(self.number()?)),
            ('$', next) if next.is_alphanumeric() || "_\"".contains(next) => {
                self.expect("$").and_then(|()| self.name()).map(Node::Variable)?
            }
            ('$', _) => self.expect("$").map(|()| Node::Document)?,
            ('@', _) if self.filters == 0 => {
                bail!(SYNTAX_ERROR, "@ is not allowed in root expressions")
            }
            ('@', _) => self.expect("@").map(|()| Node::Current)?,
            _ if self.keyword("last") => match self.subscripts {
                0 => bail!(SYNTAX_ERROR, "LAST is allowed only in array subscripts"),
                _ => Node::Last,
            },
            _ if self.keyword("exists") => {
                test(Predicate::Exists(self.bracketed().and_then(|inner| self.value(inner))?))
            }
            _ => match self.next_word() {
                word @ ("true" | "false" | "null") => {
                    Node::Literal(Json::parse(self.take(word.len()))?)
                }
                _ => return Err(self.error()),
            },
        })
    }

    fn number(&mut self) -> Result<Numeric> {
        let digits =
            |from: usize| from + self.rest[from..].bytes().take_while(u8::is_ascii_digit).count();
        let mut end = digits(0);
        if self.rest[end..].starts_with('.') {
            end = digits(end + 1);
        }
        if let Some(exponent) = self.rest[end..].strip_prefix(['e', 'E']) {
            end = digits(end + 1 + usize::from(exponent.starts_with(['+', '-'])));
        }
        let has_leading_zero = self.rest.starts_with('0') && digits(0) > 1;
        if has_leading_zero || self.rest[end..].starts_with(char::is_alphabetic) {
            return Err(self.error());
        }
        Numeric::parse(self.take(end)).map_err(|_| self.error())
    }

    fn step(&mut self) -> Result<Option<Step>> {
        Ok(Some(if self.symbol("?") {
            self.filters += 1;
            let inner = self.bracketed()?;
            self.filters -= 1;
            Step::Filter(self.predicate(inner)?)
        } else if self.symbol("[") {
            let step = if self.symbol("*") { Step::EveryElement } else { self.subscripts()? };
            self.expect("]").map(|()| step)?
        } else if !self.symbol(".") {
            return Ok(None);
        } else if self.symbol("**") {
            self.levels()?
        } else if self.symbol("*") {
            Step::EveryMember
        } else {
            let name = self.name()?;
            match METHODS.iter().find(|method| method.eq_ignore_ascii_case(&name)) {
                Some(&"datetime") if self.symbol("(") => {
                    return Err(SqlError::unsupported("datetime() in a JSON path"));
                }
                Some(method) if self.symbol("(") => {
                    self.expect(")").map(|()| Step::Method(method))?
                }
                _ => Step::Member(name),
            }
        }))
    }

    fn subscripts(&mut self) -> Result<Step> {
        self.subscripts += 1;
        let mut ranges = Vec::new();
        let bound = |parser: &mut Self| parser.disjunction().and_then(|node| parser.value(node));
        while ranges.is_empty() || self.symbol(",") {
            let from = bound(self)?;
            ranges.push((from, self.keyword("to").then(|| bound(self)).transpose()?));
        }
        self.subscripts -= 1;
        Ok(Step::Elements(ranges))
    }

    fn levels(&mut self) -> Result<Step> {
        if !self.symbol("{") {
            return Ok(Step::Descendants(0, u32::MAX));
        }
        let level = |parser: &mut Self| match parser.keyword("last") {
            true => Ok(u32::MAX),
            false => parser.name()?.parse().map_err(|_| parser.error()),
        };
        let from = level(self)?;
        let through = if self.keyword("to") { level(self)? } else { from };
        self.expect("}").map(|()| Step::Descendants(from, through))
    }
}
