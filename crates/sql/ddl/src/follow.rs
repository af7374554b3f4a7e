//! Keeps every definition meaning what it meant, whatever DDL does to the things that it names.
//!
//! Views, policies, function bodies, defaults, checks, indexes and triggers are all kept as text.
//! After each step of DDL, every text that rests on something with a new name or other columns is
//! bound twice: in the catalog before the step, and in the one after it. If any name resolves
//! otherwise, the text is respelled until none does. If no spelling does that, the step is refused.
//! So a text is always right for the present catalog, and a dump can print it as it is.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidepool_catalog::{Catalog, Object, ObjectId, Place};
use tidepool_query::Environment;
use tidepool_query::meaning::{Meaning, Star};
use tidepool_types::{Result, SqlError, quote_identifier};

use crate::context::Ddl;
use crate::respell::{Respelling, Style};
use crate::text::{self, Edit, dotted};
use crate::tokens::Tokens;

/// A place in an object, and the catalog in which a text there is read.
pub struct Setting<'a> {
    pub holder: &'a Object,
    pub place: Place,
    pub environment: &'a Environment,
}

impl Ddl<'_> {
    /// Brings all texts into line with the steps that the statement has taken since the last call.
    pub async fn follow(&mut self) -> Result<()> {
        let changed = self.session.respelled_since(self.followed);
        if !changed.is_empty() {
            // Two changes may each leave a text's meaning alone, and still not do so together.
            let mut closed = BTreeSet::new();
            loop {
                let mut open = resting_on(&self.catalog(), &changed);
                open.retain(|&id| closed.insert(id));
                if open.is_empty() {
                    break;
                }
                for id in open {
                    self.session.close_definition(&self.transaction, id).await?;
                }
            }
            let before = self.environment_with(self.session.as_of_step(self.followed));
            let after = self.trusted_environment();
            for id in closed {
                let (old, new) =
                    (before.viewer.catalog.object(id), after.viewer.catalog.object(id));
                if let Some((old, new)) = old.zip(new) {
                    let followed = followed(old, &before, new, &after)?;
                    (followed != *new).then(|| self.session.put(followed));
                }
            }
        }
        self.followed = self.session.step_count();
        Ok(())
    }

    fn environment_with(&self, catalog: Arc<Catalog>) -> Environment {
        let mut environment = self.trusted_environment();
        environment.viewer.catalog = catalog;
        environment
    }
}

/// The objects that keep a text whose meaning may depend on one of these.
pub fn resting_on(catalog: &Catalog, changed: &BTreeSet<ObjectId>) -> Vec<ObjectId> {
    // Every function keeps its CREATE statement.
    let keeps_text = |it: &&Object| matches!(it, Object::Function(_)) || !it.texts().is_empty();
    let rests_on_them = |it: &&Object| !catalog.grounds_of_texts(it).is_disjoint(changed);
    catalog.objects().filter(keeps_text).filter(rests_on_them).map(Object::id).collect()
}

/// `new`, with each text that it still has from `old` respelled as need be.
pub fn followed(
    old: &Object,
    before: &Environment,
    new: &Object,
    after: &Environment,
) -> Result<Object> {
    let (catalog, old_texts, mut edited) = (&after.viewer.catalog, old.texts(), new.clone());
    // A dump has no way to hide a table's later columns from a view.
    let mut widened = new.clone();
    widened
        .query_mut()
        .into_iter()
        .for_each(|view| view.widths = widths_of(catalog, &view.depends_on));
    let mut has_new_query = false;
    for (place, text, _) in edited.texts_mut() {
        if old_texts.iter().any(|it| it.0 == place && it.1 == text) {
            let then = Setting { holder: old, place, environment: before };
            let respelled =
                then.respell(text, &Setting { holder: &widened, place, environment: after })?;
            has_new_query |= place == Place::Query && respelled != *text;
            *text = respelled;
        }
    }
    if let Some(view) = edited.query_mut().filter(|_| has_new_query) {
        view.widths = widths_of(catalog, &view.depends_on);
    }
    if let Object::Function(function) = &mut edited {
        Arc::make_mut(function).definition = catalog.function_definition(function);
    }
    Ok(edited)
}

pub fn widths_of(catalog: &Catalog, uses: &[ObjectId]) -> Vec<(ObjectId, u16)> {
    let relations = uses.iter().filter_map(|&id| catalog.object(id));
    let relations = relations.filter(|it| matches!(it, Object::Table(_) | Object::View(_)));
    relations.map(|it| (it.id(), it.columns().len() as u16)).collect()
}

impl Setting<'_> {
    /// `None` if the text is at fault, and not the moment.
    pub fn meaning_of(&self, text: &str) -> Result<Option<Meaning>> {
        unless_faulty(Meaning::of(text, self.holder, self.place, self.environment))
    }

    /// The same, if it could call any of `uses`.
    pub fn meaning_among(&self, text: &str, uses: &[ObjectId]) -> Result<Option<Meaning>> {
        unless_faulty(Meaning::among(text, uses, self.holder, self.place, self.environment))
    }

    /// A text that means in `later` what this one means here.
    fn respell(&self, text: &str, later: &Setting<'_>) -> Result<String> {
        let means = |text: &str, wanted: &Meaning| {
            Ok::<_, SqlError>(later.meaning_of(text)?.is_some_and(|it| it.agrees_with(wanted)))
        };
        // One that can't be bound has no meaning to keep.
        match self.meaning_of(text)? {
            Some(meaning) if !means(text, &meaning)? => {}
            _ => return Ok(text.to_owned()),
        }
        let text = &self.without_stars(text)?;
        let meaning = &Meaning::of(text, self.holder, self.place, self.environment)?;
        let (before, after) = (&self.environment.viewer.catalog, &later.environment.viewer);
        let respelling = Respelling {
            text,
            holder: self.holder.id(),
            place: self.place,
            meaning,
            before,
            after,
        };
        let literals = respelling.literal_edits(|text| self.meaning_of(text))?;
        for style in Style::EACH {
            let proposal = respelling.propose(style, &literals)?;
            if means(&proposal, meaning)? {
                return Ok(proposal);
            }
        }
        let (kind, name) = (self.holder.kind(), self.holder.name());
        let error = SqlError::unsupported(format_args!(
            "changing what the definition of {kind} {name} relies on in this way"
        ));
        Err(error
            .with_detail(format!("This would no longer mean the same: {text}"))
            .with_hint("Drop that definition, and write it again afterwards."))
    }

    /// The text with its stars spelled out, as far as their columns can be named.
    pub fn without_stars(&self, text: &str) -> Result<String> {
        let mut text = text.to_owned();
        for (is_of_fields, qualifies) in [(false, false), (false, true), (true, false)] {
            let Some(meaning) = self.meaning_of(&text)?.filter(|it| !it.stars.is_empty()) else {
                break;
            };
            let tokens = Tokens::of(&text)?;
            let stars =
                meaning.stars.iter().filter(|it| matches!(it, Star::Fields(..)) == is_of_fields);
            let edits = stars.filter_map(|star| spell_out(star, &meaning, &tokens, qualifies));
            let proposal = text::apply(&text, edits.collect());
            // Each field repeats the expression of its row, with all the names in that.
            let agrees = |new: Meaning| {
                new.columns == meaning.columns && (is_of_fields || new.agrees_with(&meaning))
            };
            if proposal != text && self.meaning_of(&proposal)?.is_some_and(agrees) {
                text = proposal;
            }
        }
        Ok(text)
    }
}

fn unless_faulty(meaning: Result<Meaning>) -> Result<Option<Meaning>> {
    match meaning {
        Ok(meaning) => Ok(Some(meaning)),
        Err(error) if ["0A", "22", "3F", "42", "55"].contains(&&error.state.as_str()[..2]) => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

fn spell_out(star: &Star, meaning: &Meaning, tokens: &Tokens<'_>, qualifies: bool) -> Option<Edit> {
    let (Star::Columns(location, _) | Star::Fields(location, _)) = star;
    let first = tokens.at(*location)?;
    let last = match star {
        Star::Columns(..) => tokens.end_of_name(first),
        Star::Fields(..) => tokens.end_of_entry(first),
    };
    let prefix = tokens.text(first, last).strip_suffix('*')?;
    let with_prefix = |name: &str| format!("{prefix}{}", quote_identifier(name));
    let names: Vec<String> = match star {
        Star::Fields(_, names) => names.iter().map(|name| with_prefix(name)).collect(),
        Star::Columns(_, columns) => (columns.iter())
            .map(|column| match column.via.filter(|_| qualifies && prefix.is_empty()) {
                Some(via) => dotted([&*meaning.items[via].name, &column.name]),
                None => with_prefix(&column.name),
            })
            .collect(),
    };
    // Two columns of one name can't be told apart, and keep their star.
    let are_distinct = !names.is_empty() && BTreeSet::from_iter(&names).len() == names.len();
    are_distinct.then(|| (tokens.span(first, last), names.join(", ")))
}
