//! Templates for numbers: digits, separators, signs and literals, as in `FM999,990.00`.

use super::{MAX_TEMPLATE_BYTES, take_any, take_literal};
use crate::{Numeric, Result, SqlError, bail};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Item {
    /// `9`, or `0`, from which on zeros are shown.
    Digit {
        zero: bool,
    },
    Point,
    Comma,
    /// `MI`, `SG` or a final `S`: where the sign goes, and what stands for plus.
    Sign(char),
    Currency,
    Literal(char),
}

#[derive(Default)]
struct Template {
    items: Vec<Item>,
    whole_digits: usize,
    decimals: usize,
    /// `FM`: no padding, and no zeros at the end that a `0` does not ask for.
    is_tight: bool,
    /// An `S` at the start: the sign clings to the number, and plus is shown too.
    shows_plus: bool,
    /// `PR`: negative numbers go in angle brackets.
    brackets: bool,
    /// An `S` at the end.
    ends_in_sign: bool,
}

pub(crate) fn write(number: &Numeric, template: &str) -> Result<String> {
    let template = Template::parse(template)?;
    if !number.is_finite() {
        return Err(SqlError::unsupported("to_char of NaN or infinity"));
    }
    Ok(template.fill(&number.round(template.decimals as i32)?.to_string()))
}

/// `digits` is how many the float's type is good for.
pub(crate) fn write_float(number: f64, digits: u32, template: &str) -> Result<String> {
    let template = Template::parse(template)?;
    if !number.is_finite()
        || format!("{:.0}", number.abs()).len() + template.decimals > digits as usize
    {
        return Err(SqlError::unsupported("to_char of a float with more digits than it holds"));
    }
    Ok(template.fill(&format!("{number:.*}", template.decimals)))
}

/// `to_number`. Each item takes about one character, whether it fits or not, as in PostgreSQL.
pub(crate) fn read(text: &str, template: &str) -> Result<Option<Numeric>> {
    if template.is_empty() {
        return Ok(None);
    }
    if !text.is_ascii() {
        return Err(SqlError::unsupported("to_number of text beyond ASCII"));
    }
    let template = Template::parse(template)?;
    let mut reader = Reader { rest: text, sign: None, digits: String::new() };
    for item in &template.items {
        let Some(next) = reader.next() else { break };
        let is_taken = match *item {
            Item::Digit { .. } | Item::Point => {
                reader.read_digit(&template, *item == Item::Point);
                true
            }
            Item::Comma => next == ',' && !template.is_tight,
            Item::Sign(_) if template.ends_in_sign => false,
            Item::Sign(plus) if next == '-' || next == '+' && plus == '+' => {
                reader.sign = Some(next);
                true
            }
            Item::Sign(_) | Item::Currency => !"0123456789.,+-".contains(next),
            Item::Literal(_) => true,
        };
        if is_taken {
            reader.skip();
        }
    }
    let digits = reader.digits.trim_end_matches('.');
    let number = Numeric::parse(&format!("{}{digits}", reader.sign.unwrap_or(' ')))?;
    if digits.trim_start_matches('0').bytes().take_while(u8::is_ascii_digit).count()
        > template.whole_digits
    {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow");
    }
    Ok(Some(number))
}

struct Reader<'text> {
    rest: &'text str,
    sign: Option<char>,
    /// With the point, once that has been read.
    digits: String,
}

impl Reader<'_> {
    fn next(&self) -> Option<char> {
        self.rest.chars().next()
    }

    fn skip(&mut self) {
        self.rest = self.rest.get(1..).unwrap_or_default();
    }

    fn lacks_sign(&self, is_after_digits: bool) -> bool {
        self.sign.is_none() && self.digits.contains(char::is_numeric) == is_after_digits
    }

    /// Reads a digit or the point, and any sign beside it. Stops at the last character that it
    /// used.
    fn read_digit(&mut self, template: &Template, is_point: bool) {
        let as_sign = |character: Option<char>| character.filter(|it| "+-".contains(*it));
        if self.next() == Some(' ') {
            self.skip();
        }
        if !is_point && self.lacks_sign(false) {
            let bracket = (template.brackets && self.next() == Some('<')).then_some('-');
            self.sign = as_sign(self.next()).or(bracket);
            if self.sign.is_some() {
                self.skip();
            }
        }
        let Some(next) = self.next() else { return };
        let decimals = self.digits.split_once('.').map(|(_, decimals)| decimals.len());
        if next.is_ascii_digit() && decimals == Some(template.decimals) {
            return;
        }
        let is_read =
            next.is_ascii_digit() || next == '.' && template.decimals > 0 && decimals.is_none();
        self.digits.extend(is_read.then_some(next));
        if !self.lacks_sign(true) {
            return;
        }
        if template.shows_plus || template.ends_in_sign {
            self.sign = as_sign(self.rest.chars().nth(1)).filter(|_| is_read);
            if self.sign.is_some() {
                self.skip();
            }
        } else if template.items.iter().any(|item| matches!(item, Item::Sign(_))) {
            self.sign = as_sign(Some(next));
        }
    }
}

impl Template {
    fn parse(mut rest: &str) -> Result<Template> {
        let unsupported =
            |what: &str| SqlError::unsupported(format_args!("{what} in a number's template"));
        if rest.len() > MAX_TEMPLATE_BYTES / 64 {
            return Err(unsupported("more than 1024 characters"));
        }
        let mut template = Template::default();
        while !rest.is_empty() {
            let has_point = template.items.contains(&Item::Point);
            let has_sign = template.shows_plus
                || template.brackets
                || template.items.iter().any(|item| matches!(item, Item::Sign(_)));
            let keywords = [
                "9", "0", ".", ",", "D", "d", "G", "g", "FM", "fm", "L", "l", "MI", "mi", "PR",
                "pr", "SG", "sg", "SP", "sp", "S", "s", "B", "b", "C", "c", "EEEE", "eeee", "PL",
                "pl", "RN", "rn", "TH", "th", "V", "v",
            ];
            let Some(keyword) = take_any(&mut rest, &keywords) else {
                take_literal(&mut rest, |character, _| {
                    template.items.push(Item::Literal(character))
                });
                continue;
            };
            let (is_first, is_last) = (
                template.whole_digits == 0 && !has_point,
                !rest.contains(['9', '0', '.', 'D', 'd']),
            );
            match keyword.to_ascii_uppercase().as_str() {
                digit @ ("9" | "0") => {
                    *(if has_point {
                        &mut template.decimals
                    } else {
                        &mut template.whole_digits
                    }) += 1;
                    template.items.push(Item::Digit { zero: digit == "0" });
                }
                "." | "D" if has_point => bail!(SYNTAX_ERROR, "multiple decimal points"),
                "." | "D" => template.items.push(Item::Point),
                "," | "G" => template.items.push(Item::Comma),
                "FM" => template.is_tight = true,
                "L" => template.items.push(Item::Currency),
                "S" if is_first && !has_sign => template.shows_plus = true,
                "S" if rest.is_empty() && !has_sign => {
                    template.ends_in_sign = true;
                    template.items.push(Item::Sign('+'));
                }
                "SG" if !has_sign && (is_first || is_last) => template.items.push(Item::Sign('+')),
                "MI" if !has_sign && (is_first || is_last) => template.items.push(Item::Sign(' ')),
                "PR" if rest.is_empty() && !has_sign => template.brackets = true,
                _ => return Err(unsupported(&format!("\"{keyword}\" at that place"))),
            }
        }
        if template.items.is_empty()
            || template.whole_digits > 0
                && (template.decimals > 0 || !template.items.contains(&Item::Point))
        {
            return Ok(template);
        }
        Err(unsupported("a side of the point without digits"))
    }

    /// `number` has exactly the template's decimals.
    fn fill(&self, number: &str) -> String {
        let (negative, magnitude) = crate::integer::split_sign(number);
        let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
        let overflows = whole.len() > self.whole_digits;
        let mut digits: Vec<char> =
            format!("{whole:0>0$}{fraction}", self.whole_digits).chars().collect();
        if overflows {
            digits = vec!['#'; self.whole_digits + self.decimals];
        }
        // The digits from `first` up to `end` are shown.
        let zeros: Vec<bool> = self
            .items
            .iter()
            .filter_map(|item| if let Item::Digit { zero } = item { Some(*zero) } else { None })
            .collect();
        let is_wanted = |index: &usize| digits[*index] != '0' || zeros[*index];
        let end = match self.is_tight {
            true => (self.whole_digits..digits.len())
                .rfind(is_wanted)
                .map_or(self.whole_digits, |last| last + 1),
            false => digits.len(),
        };
        // Below one there is no zero before the point, unless nothing else would be shown.
        let first = (0..self.whole_digits)
            .find(is_wanted)
            .unwrap_or(self.whole_digits.saturating_sub(usize::from(end == self.whole_digits)));
        let padding = if self.is_tight { "" } else { " " };
        let sign = match negative {
            _ if self.items.iter().any(|item| matches!(item, Item::Sign(_))) => "",
            true if self.brackets => "<",
            true => "-",
            false if self.shows_plus => "+",
            false => padding,
        };
        let (mut output, mut index) = (String::new(), 0);
        for item in &self.items {
            if index == first
                && (*item == Item::Point
                    || matches!(item, Item::Digit { .. }) && first < self.whole_digits)
            {
                output += sign;
            }
            match *item {
                Item::Digit { .. } if (first..end).contains(&index) => output.push(digits[index]),
                Item::Digit { .. } => output += padding,
                Item::Point => output.push('.'),
                Item::Currency => output.push(' '),
                Item::Comma if index > first => output.push(','),
                Item::Sign(_) if negative => output.push('-'),
                Item::Comma | Item::Sign(' ') => output += padding,
                Item::Sign(character) | Item::Literal(character) => output.push(character),
            }
            index += usize::from(matches!(item, Item::Digit { .. }));
        }
        if self.brackets {
            output += if negative { ">" } else { padding };
        }
        output
    }
}
