//! Checks that XML is well formed. It is kept as it was written, and never taken apart.

use crate::{Result, SqlError, SqlState, check_interrupt};

fn take_name<'a>(rest: &mut &'a str) -> Option<&'a str> {
    let is_part = |it: char| it.is_alphanumeric() || "_:-.".contains(it);
    let name;
    (name, *rest) = rest.split_at(rest.find(|it| !is_part(it)).unwrap_or(rest.len()));
    name.starts_with(|it: char| it.is_alphabetic() || "_:".contains(it)).then_some(name)
}

fn is_text(text: &str) -> bool {
    let is_character = |code: Option<u32>| {
        code.and_then(char::from_u32).is_some_and(|it| it >= ' ' || "\t\n\r".contains(it))
    };
    let is_entity = |name: &str| match name.strip_prefix('#') {
        Some(digits) if let Some(digits) = digits.strip_prefix('x') => {
            is_character(u32::from_str_radix(digits, 16).ok())
        }
        Some(digits) => is_character(digits.parse().ok()),
        None => ["amp", "lt", "gt", "quot", "apos"].contains(&name),
    };
    text.chars().all(|it| it != '<' && is_character(Some(it.into())))
        && text
            .split('&')
            .skip(1)
            .all(|after| after.split_once(';').is_some_and(|it| is_entity(it.0)))
}

fn take_attributes<'a>(rest: &mut &'a str) -> Option<Vec<(&'a str, &'a str)>> {
    let mut all: Vec<(&str, &str)> = Vec::new();
    loop {
        let is_apart = rest.starts_with(char::is_whitespace);
        *rest = rest.trim_start();
        if rest.starts_with(['>', '/', '?']) {
            return Some(all);
        }
        let name = take_name(rest)
            .filter(|name| is_apart && all.len() < 1000 && all.iter().all(|it| it.0 != *name))?;
        let quoted = rest.trim_start().strip_prefix('=')?.trim_start();
        let value;
        (value, *rest) = quoted
            .strip_prefix(['"', '\''])?
            .split_once(&quoted[..1])
            .filter(|it| is_text(it.0))?;
        all.push((name, value));
    }
}

/// A document has one element, and no text outside it. It also gives up if the statement is interrupted.
fn check_content(mut rest: &str, is_document: bool) -> Option<()> {
    let (mut open, mut roots) = (Vec::new(), 0);
    while !rest.is_empty() {
        check_interrupt().ok()?;
        let may_have_text = !is_document || !open.is_empty();
        rest = if let Some(comment) = rest.strip_prefix("<!--") {
            comment.split_once("--")?.1.strip_prefix('>')?
        } else if let Some(data) = rest.strip_prefix("<![CDATA[") {
            data.split_once("]]>").filter(|_| may_have_text)?.1
        } else if let Some(mut instruction) = rest.strip_prefix("<?") {
            take_name(&mut instruction).filter(|name| !name.eq_ignore_ascii_case("xml"))?;
            instruction.split_once("?>")?.1
        } else if let Some(mut tag) = rest.strip_prefix("</") {
            take_name(&mut tag).filter(|name| open.pop() == Some(*name))?;
            tag.trim_start().strip_prefix('>')?
        } else if let Some(mut tag) = rest.strip_prefix('<') {
            let name = take_name(&mut tag)?;
            take_attributes(&mut tag)?;
            roots += usize::from(open.is_empty());
            open.extend(tag.starts_with('>').then_some(name));
            tag.strip_prefix('/').unwrap_or(tag).strip_prefix('>')?
        } else {
            let (text, after) = rest.split_at(rest.find('<').unwrap_or(rest.len()));
            (is_text(text) && !text.contains("]]>") && (may_have_text || text.trim().is_empty()))
                .then_some(after)?
        };
    }
    (open.is_empty() && (!is_document || roots == 1)).then_some(())
}

pub(crate) fn check(text: &str, is_document: bool) -> Result<()> {
    if text.contains("<!DOCTYPE") {
        return Err(SqlError::unsupported("XML with a DOCTYPE"));
    }
    let content = declaration(text).map_or(text, |it| it.2);
    if check_content(content, is_document).is_none() {
        check_interrupt()?;
        return Err(SqlError::new(SqlState::INVALID_XML_CONTENT, "invalid XML content"));
    }
    Ok(())
}

/// The version, whether it stands alone, and what follows.
fn declaration(text: &str) -> Option<(&str, Option<&str>, &str)> {
    let mut rest = text.strip_prefix("<?xml")?;
    let (version, standalone) = match take_attributes(&mut rest)?[..] {
        [("version", version)] | [("version", version), ("encoding", _)] => (version, None),
        [("version", version), ("standalone", it @ ("yes" | "no"))]
        | [("version", version), ("encoding", _), ("standalone", it @ ("yes" | "no"))] => {
            (version, Some(it))
        }
        _ => return None,
    };
    Some((version, standalone, rest.strip_prefix("?>")?))
}

/// The text as PostgreSQL shows it, without a declaration that says nothing unusual.
pub(crate) fn shown(text: &str) -> String {
    match declaration(text).unwrap_or(("1.0", None, text)) {
        ("1.0", None, content) => content.strip_prefix('\n').unwrap_or(content).to_owned(),
        (version, None, content) => format!("<?xml version=\"{version}\"?>{content}"),
        (version, Some(it), content) => {
            format!("<?xml version=\"{version}\" standalone=\"{it}\"?>{content}")
        }
    }
}
