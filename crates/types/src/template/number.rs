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

/// `to_number`, for text that plainly fits its template: an optional minus, digits with commas
/// only where the template has them, and decimals. How PostgreSQL reads anything else follows
/// from its code more than from any rule.
pub(crate) fn read(text: &str, template: &str) -> Result<Option<Numeric>> {
    if template.is_empty() {
        return Ok(None);
    }
    let template = Template::parse(template)?;
    let (negative, magnitude) = text.strip_prefix('-').map_or((false, text), |rest| (true, rest));
    let (mut rest, mut number) = (magnitude, String::from(if negative { "-" } else { "" }));
    let mut is_plain = !template.brackets && !template.shows_plus;
    for item in &template.items {
        let next = rest.chars().next();
        let fits = match item {
            Item::Digit { .. } => next.is_some_and(|next| next.is_ascii_digit()),
            Item::Point => next == Some('.'),
            Item::Comma => next == Some(','),
            Item::Sign(_) | Item::Literal(_) => false,
        };
        // The whole part may be shorter than the template's, and a comma may be absent.
        let is_skipped = *item == Item::Comma
            || matches!(item, Item::Digit { .. }) && next == Some('.') && !number.contains('.');
        is_plain &= fits || is_skipped || next.is_none() && !matches!(item, Item::Sign(_));
        if fits {
            number.extend(next.filter(|next| *next != ','));
            rest = &rest[1..];
        }
    }
    if !is_plain || !rest.is_empty() || !number.contains(char::is_numeric) {
        return Err(SqlError::unsupported(
            "to_number of text that does not plainly fit the template",
        ));
    }
    Numeric::parse(&number).map(Some)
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
                "L" => template.items.push(Item::Literal(' ')),
                "S" if is_first && !has_sign => template.shows_plus = true,
                "S" if rest.is_empty() && !has_sign => template.items.push(Item::Sign('+')),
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
