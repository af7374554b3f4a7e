//! The functions and operators of full text search.

use std::collections::BTreeSet;

use super::array::elements;
use super::{Builtin, missing, rows, scalar, set, value};
use crate::search::query::{Joint, Query, Word};
use crate::search::rank::{DEFAULT_WEIGHTS, Ranking};
use crate::search::syntax::{Dialect, check_distance};
use crate::search::vector::Vector;
use crate::search::{Configuration, headline, weight_of};
use crate::{Json, Oid, RecordType, Result, Rows, Type, Value, bail};

const QUERIES: &str = "tsquery, tsquery -> tsquery";
const RANK: &str = "tsvector, tsquery -> float4; tsvector, tsquery, int4 -> float4; \
    float4[], tsvector, tsquery -> float4; float4[], tsvector, tsquery, int4 -> float4";

/// Declares functions that take a configuration, and stable twins that use the default one.
macro_rules! configured {
    ($($name:literal, $($signature:literal)|+, $body:expr;)* [$($others:expr),* $(,)?]) => {
        &[$($(
            scalar($name, concat!("regconfig, ", $signature), |args, _| {
                $body(Configuration::numbered(args[0].as_int()? as Oid)?, &args[1..])
            }),
            scalar($name, $signature, |args, _| $body(Configuration::English, args)).stable(),
        )+)* $($others),*]
    };
}

pub(super) const TABLE: &[Builtin] = configured! {
    "to_tsvector", "text -> tsvector" | "jsonb -> tsvector", to_vector;
    "jsonb_to_tsvector", "jsonb, jsonb -> tsvector", to_vector;
    "to_tsquery", "text -> tsquery", |it, args| parse(it, args, Dialect::Query);
    "websearch_to_tsquery", "text -> tsquery", |it, args| parse(it, args, Dialect::Web);
    "plainto_tsquery", "text -> tsquery", |it, args| join_words(it, args, Joint::And);
    "phraseto_tsquery", "text -> tsquery", |it, args| join_words(it, args, Joint::Phrase(1));
    "ts_headline", "text, tsquery -> text" | "text, tsquery, text -> text", show;
    [
    missing("to_tsvector", "json -> tsvector; regconfig, json -> tsvector"),
    missing("ts_headline", "json, tsquery -> json; jsonb, tsquery -> jsonb; json, tsquery, text -> json; \
        jsonb, tsquery, text -> jsonb; regconfig, json, tsquery -> json; regconfig, jsonb, tsquery -> jsonb; \
        regconfig, json, tsquery, text -> json; regconfig, jsonb, tsquery, text -> jsonb"),
    scalar("@@ @@@ ts_match_vq", "tsvector, tsquery -> bool", |args, _| finds(&args[1], &args[0])),
    scalar("@@ @@@ ts_match_qv", "tsquery, tsvector -> bool", |args, _| finds(&args[0], &args[1])),
    scalar("@@", "text, tsquery -> bool", |args, _| finds(&args[1], &to_vector(Configuration::English, &args[..1])?)).stable(),
    scalar("@@", "text, text -> bool", |args, _| {
        let query = join_words(Configuration::English, &args[1..], Joint::And)?;
        finds(&query, &to_vector(Configuration::English, &args[..1])?)
    }).stable(),
    scalar("ts_rank", RANK, |args, _| value(ranking(args)?.by_frequency()?)),
    scalar("ts_rank_cd", RANK, |args, _| value(ranking(args)?.by_cover_density()?)),

    scalar("&& tsquery_and", QUERIES, |args, _| join(Joint::And, args)),
    scalar("|| tsquery_or", QUERIES, |args, _| join(Joint::Or, args)),
    scalar("<-> tsquery_phrase", QUERIES, |args, _| join(Joint::Phrase(1), args)),
    scalar("tsquery_phrase", "tsquery, tsquery, int4 -> tsquery", |args, _| join(check_distance(args[2].as_int()?)?, args)),
    scalar("!! tsquery_not", "tsquery -> tsquery", |args, _| Query::Not(args[0].as_query()?.clone().into()).into_value()),
    scalar("numnode", "tsquery -> int4", |args, _| value(args[0].as_query()?.nodes().len() as i64)),
    scalar("@>", "tsquery, tsquery -> bool", |args, _| has_words(&args[0], &args[1])),
    scalar("<@", "tsquery, tsquery -> bool", |args, _| has_words(&args[1], &args[0])),

    scalar("|| tsvector_concat", "tsvector, tsvector -> tsvector", |args, _| {
        args[0].as_vector()?.clone().followed_by(args[1].as_vector()?).into_value()
    }),
    scalar("length", "tsvector -> int4", |args, _| value(args[0].as_vector()?.0.len() as i64)),
    scalar("strip", "tsvector -> tsvector", |args, _| stripped(args[0].as_vector()?.0.keys().cloned())),
    scalar("setweight", "tsvector, char -> tsvector; tsvector, char, text[] -> tsvector", |args, _| {
        let (mut vector, weight) = (args[0].as_vector()?.clone(), weight(&args[1])?);
        let named = args.get(2).map(lexemes_in);
        let chosen = vector.0.iter_mut().filter(|it| named.as_ref().is_none_or(|named| named.contains(&**it.0)));
        chosen.flat_map(|it| it.1).for_each(|place| place.weight = weight);
        vector.into_value()
    }),
    scalar("ts_delete", "tsvector, text -> tsvector; tsvector, text[] -> tsvector", |args, _| {
        let (mut vector, named) = (args[0].as_vector()?.clone(), lexemes_in(&args[1]));
        vector.0.retain(|lexeme, _| !named.contains(&**lexeme));
        vector.into_value()
    }),
    scalar("ts_filter", "tsvector, char[] -> tsvector", |args, _| {
        let kept = without_nulls(&args[1], "weight")?.iter().map(weight).collect::<Result<BTreeSet<_>>>()?;
        let mut vector = args[0].as_vector()?.clone();
        vector.0.values_mut().for_each(|places| places.retain(|it| kept.contains(&it.weight)));
        vector.0.retain(|_, places| !places.is_empty());
        vector.into_value()
    }),
    scalar("tsvector_to_array", "tsvector -> text[]", |args, _| {
        Ok(Value::array(args[0].as_vector()?.0.keys().map(Value::from).collect()))
    }),
    scalar("array_to_tsvector", "text[] -> tsvector", |args, _| {
        let lexemes = without_nulls(&args[0], "lexeme")?.iter().map(|it| Ok(it.as_str()?.to_owned())).collect::<Result<Vec<_>>>()?;
        if lexemes.iter().any(String::is_empty) {
            bail!(ZERO_LENGTH_CHARACTER_STRING, "lexeme array may not contain empty strings");
        }
        stripped(lexemes)
    }),
    set("unnest", "tsvector -> (lexeme text, positions int2[], weights text[])", |args, _| list(args[0].as_vector()?)),
    ]
};

fn to_vector(configuration: Configuration, args: &[Value]) -> Result<Value> {
    let mut texts = Vec::new();
    match &args[0] {
        Value::Jsonb(document) => gather(document, &wanted_kinds(args.get(1))?, &mut texts),
        text => texts.push(text.as_str()?.to_owned()),
    }
    let lexemes =
        texts.iter().map(|text| configuration.lexemes(text)).collect::<Result<Vec<_>>>()?;
    Vector::of_texts(lexemes).into_value()
}

fn wanted_kinds(given: Option<&Value>) -> Result<BTreeSet<&'static str>> {
    const KINDS: [&str; 5] = ["string", "numeric", "boolean", "key", "all"];
    let Some(Value::Jsonb(given)) = given else { return Ok(["string"].into()) };
    let flags =
        if let Json::Array(flags) = &**given { &flags[..] } else { std::slice::from_ref(&**given) };
    let kind = |flag: &Json| match flag {
        Json::String(name)
            if let Some(kind) = KINDS.iter().find(|it| it.eq_ignore_ascii_case(name)) =>
        {
            Ok(*kind)
        }
        Json::Array(_) | Json::Object(_) => {
            Err(crate::SqlError::unsupported("a flag that is not a string"))
        }
        _ => bail!(INVALID_PARAMETER_VALUE, "a flag must be one of {}", KINDS.join(", ")),
    };
    flags.iter().map(kind).collect()
}

fn gather(document: &Json, kinds: &BTreeSet<&str>, texts: &mut Vec<String>) {
    let wants = |kind| kinds.contains(kind) || kinds.contains("all");
    match document {
        Json::Array(elements) => elements.iter().for_each(|it| gather(it, kinds, texts)),
        Json::Object(members) => {
            for (key, member) in members.iter() {
                texts.extend(wants("key").then(|| key.to_string()));
                gather(member, kinds, texts);
            }
        }
        Json::String(text) if wants("string") => texts.push(text.to_string()),
        Json::Number(number) if wants("numeric") => texts.push(number.to_string()),
        Json::Bool(truth) if wants("boolean") => texts.push(truth.to_string()),
        _ => {}
    }
}

fn parse(configuration: Configuration, args: &[Value], dialect: Dialect) -> Result<Value> {
    Query::parse(args[0].as_str()?, Some(configuration), dialect)?.into_value()
}

fn join_words(configuration: Configuration, args: &[Value], joint: Joint) -> Result<Value> {
    let model = Word { lexeme: String::new(), weights: 0, is_prefix: false };
    Query::of_text(args[0].as_str()?, configuration, joint, &model)?.into_value()
}

fn show(configuration: Configuration, args: &[Value]) -> Result<Value> {
    let options = args.get(2).map_or(Ok(""), Value::as_str)?;
    value(headline::headline(configuration, args[0].as_str()?, args[1].as_query()?, options)?)
}

fn finds(query: &Value, document: &Value) -> Result<Value> {
    value(query.as_query()?.finds(document.as_vector()?)?)
}

fn join(joint: Joint, args: &[Value]) -> Result<Value> {
    joint.of(args[0].as_query()?.clone(), args[1].as_query()?.clone()).into_value()
}

fn has_words(whole: &Value, part: &Value) -> Result<Value> {
    let known: BTreeSet<_> = whole.as_query()?.words().map(|word| &word.lexeme).collect();
    value(part.as_query()?.words().all(|word| known.contains(&&word.lexeme)))
}

fn ranking(mut args: &[Value]) -> Result<Ranking<'_>> {
    let mut weights = DEFAULT_WEIGHTS;
    if let [given @ Value::Array(_), rest @ ..] = args {
        if elements(given).len() < weights.len() {
            bail!(ARRAY_SUBSCRIPT_ERROR, "array of weight is too short");
        }
        for (weight, given) in weights.iter_mut().zip(without_nulls(given, "weight")?) {
            match given.as_float()? as f32 {
                given if given > 1.0 => bail!(INVALID_PARAMETER_VALUE, "weight out of range"),
                given if given >= 0.0 => *weight = given,
                _ => {}
            }
        }
        args = rest;
    }
    let method = args.get(2).map_or(Ok(0), Value::as_int)?;
    Ok(Ranking { document: args[0].as_vector()?, query: args[1].as_query()?, weights, method })
}

fn stripped(lexemes: impl IntoIterator<Item = String>) -> Result<Value> {
    Vector(lexemes.into_iter().map(|lexeme| (lexeme, Vec::new())).collect()).into_value()
}

fn weight(letter: &Value) -> Result<u8> {
    let letter = letter.as_str()?;
    letter.chars().next().and_then(weight_of).ok_or_else(|| {
        crate::sql_error!(INVALID_PARAMETER_VALUE, "unrecognized weight: \"{letter}\"")
    })
}

/// Of a text, or an array of them.
fn lexemes_in(given: &Value) -> BTreeSet<&str> {
    let all = given.as_array().map_or(std::slice::from_ref(given), |array| &array.elements);
    all.iter().filter_map(|it| it.as_str().ok()).collect()
}

fn without_nulls<'a>(array: &'a Value, what: &str) -> Result<&'a [Value]> {
    if elements(array).iter().any(Value::is_null) {
        bail!(NULL_VALUE_NOT_ALLOWED, "{what} array may not contain nulls");
    }
    Ok(elements(array))
}

fn list(vector: &Vector) -> Result<Rows> {
    let fields = [
        ("lexeme", Type::Text),
        ("positions", Type::Int2.array()),
        ("weights", Type::Text.array()),
    ];
    let of = RecordType::anonymous(fields.map(|(name, of)| (name.into(), of)).into());
    let array = |all: Vec<Value>| if all.is_empty() { Value::Null } else { Value::array(all) };
    let each = vector.0.iter().map(|(lexeme, places)| {
        let split = places.iter().map(|it| {
            (i32::from(it.at).into(), ["D", "C", "B", "A"][usize::from(it.weight)].into())
        });
        let (positions, weights): (Vec<Value>, Vec<Value>) = split.unzip();
        Value::record(of.clone(), vec![lexeme.into(), array(positions), array(weights)])
    });
    rows(each.collect())
}
