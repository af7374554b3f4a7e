//! A plan as a document for tools to read, in each of EXPLAIN's formats.

use tidepool_types::Json;

use crate::parse::with_room;

pub enum Field {
    Text(String),
    Number(String),
    One(Fields),
    /// Of plans.
    List(Vec<Fields>),
}

#[derive(Default)]
pub struct Fields(pub Vec<(&'static str, Field)>);

fn quoted(text: &str) -> String {
    Json::String(text.into()).to_string()
}

impl Fields {
    pub fn to_json(&self) -> String {
        let members = self.0.iter().map(|(label, field)| {
            let value = with_room(|| match field {
                Field::Text(text) => quoted(text),
                Field::Number(number) => number.clone(),
                Field::One(fields) => fields.to_json(),
                Field::List(list) => {
                    format!("[{}]", Vec::from_iter(list.iter().map(Fields::to_json)).join(", "))
                }
            });
            format!("\"{label}\": {value}")
        });
        format!("{{{}}}", Vec::from_iter(members).join(", "))
    }

    /// As an item of a list.
    pub fn to_yaml(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (label, field) in &self.0 {
            let (value, below) = with_room(|| match field {
                Field::Text(text) => (quoted(text), Vec::new()),
                Field::Number(number) => (number.clone(), Vec::new()),
                Field::One(fields) => {
                    let mut below = fields.to_yaml();
                    below.iter_mut().for_each(|line| drop(line.drain(..2)));
                    (String::new(), below)
                }
                Field::List(list) => {
                    (String::new(), list.iter().flat_map(Fields::to_yaml).collect())
                }
            });
            lines.push(format!("{} {label}: {value}", if lines.is_empty() { '-' } else { ' ' }));
            lines.extend(below.iter().map(|line| format!("    {line}")));
        }
        lines
    }

    pub fn to_xml(&self, tag: &str) -> String {
        let members = self.0.iter().map(|(label, field)| {
            let tag = label.replace(|it: char| !it.is_alphanumeric(), "-");
            let content = with_room(|| match field {
                Field::Text(text) | Field::Number(text) => {
                    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
                }
                Field::One(fields) => fields.to_xml(&tag),
                Field::List(list) => list.iter().map(|it| it.to_xml("Plan")).collect(),
            });
            if let Field::One(_) = field { content } else { format!("<{tag}>{content}</{tag}>\n") }
        });
        format!("<{tag}>\n{}</{tag}>\n", members.collect::<String>())
    }
}
