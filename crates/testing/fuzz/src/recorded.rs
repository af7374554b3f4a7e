//! Checks that this build and the last release read each other's messages and stored forms.
//!
//! Postcard's encoding names no field and no variant. So a change that looks harmless, such as a new
//! field, makes two releases misread each other, and no test with one binary can notice. `recorded/` has
//! values as an earlier build encoded them: one line for each name that the type has, with a value
//! in which that name occurs.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Debug, Write};
use std::ops::RangeInclusive;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidepool_base::Format;

use crate::mutate;

const ROUNDS: usize = 1_000_000;
/// Enough for the fields of a new variant, and for all that follows it.
const FILLING: usize = 400;
const MOST_SHOWN: usize = 10;
const HEADING: &str = "format ";
/// The newest format of the last release. Nothing that was recorded in a later one has reached a user.
const RELEASED: Format = Format(16);
const RECORDING: &str = "TIDEPOOL_RECORD_FORMAT=1 cargo test --workspace --lib _understood";

/// For each name, a value that has it.
type Examples = BTreeMap<String, Vec<u8>>;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Stored,
    Message,
}

/// What this build makes of a recording.
#[derive(Debug, Default, PartialEq)]
struct Differences {
    /// Lines that no longer mean the same.
    changed: Vec<String>,
    /// Names that a build which knows the same formats could not read.
    added: Vec<String>,
}

/// For a stored form. Panics unless every value in `recorded/{name}.txt` still means what it did, and
/// every new variant comes with a new format.
pub fn recorded<T: Serialize + DeserializeOwned + Debug>(name: &str) {
    check::<T>(name, Kind::Stored, &[]);
}

/// For a stored form whose reader appends `padding`, so that it may gain fields at its end.
pub fn recorded_and_padded<T: Serialize + DeserializeOwned + Debug>(name: &str, padding: &[u8]) {
    check::<T>(name, Kind::Stored, padding);
}

/// For a message, which is free to change once the handshake turns its recorder away.
pub fn recorded_message<T: Serialize + DeserializeOwned + Debug>(name: &str) {
    check::<T>(name, Kind::Message, &[]);
}

fn check<T: Serialize + DeserializeOwned + Debug>(name: &str, kind: Kind, padding: &[u8]) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("recorded/{name}.txt"));
    let is_recording = std::env::var_os("TIDEPOOL_RECORD_FORMAT").is_some();
    let text = std::fs::read_to_string(&path).expect("there is a recording, if only an empty one");
    let (format, lines) = parse(&text);
    let formats = Format::OLDEST..=Format::NEWEST;
    let may_be_dropped = is_recording && format > RELEASED;
    let Differences { changed, added } = differences::<T>(kind, format, &formats, &lines, padding);
    assert!(
        changed.is_empty() || may_be_dropped && kind == Kind::Message,
        "These of {} have changed, so two releases would misread each other: {changed:#?}\n\
         Add a variant at the end of an enum instead (see `Format`). If only a name has changed, change it in that file. \
         A message whose format is unreleased may be recorded anew: {RECORDING}",
        path.display()
    );
    assert!(
        added.is_empty() || may_be_dropped,
        "These are new to {}, so a release that knows only format {format} could not read them: {added:#?}\n\
         Raise `Format::NEWEST`, and make them only once the cluster is in that format. \
         If format {format} is unreleased, record them instead: {RECORDING}",
        path.display()
    );
    if is_recording {
        let mut text = format!("{HEADING}{}\n", Format::NEWEST);
        // The next release will look for values near these, and must find no name that this one has.
        let mut all = if kind == Kind::Stored { lines } else { Examples::new() };
        examples::<T>().into_iter().for_each(|(word, bytes)| _ = all.entry(word).or_insert(bytes));
        while let more = unknown_neighbours::<T>(&all)
            && !more.is_empty()
        {
            all.extend(more);
        }
        for (word, bytes) in all {
            writeln!(text, "{word} {}", hex::encode(bytes)).expect("a string takes all");
        }
        std::fs::write(&path, text).expect("the recording can be written");
    }
}

fn parse(recording: &str) -> (Format, Examples) {
    let mut lines = recording.lines();
    let heading = lines.next().and_then(|line| line.strip_prefix(HEADING)).expect("a heading");
    let example = |line: &str| {
        let (word, bytes) = line.split_once(' ').expect("a name and a value");
        (word.to_owned(), hex::decode(bytes).expect("hexadecimal digits"))
    };
    (Format(heading.parse().expect("a number")), lines.map(example).collect())
}

/// Between a recording of `format` and a build that writes `formats`.
fn differences<T: Serialize + DeserializeOwned + Debug>(
    kind: Kind,
    format: Format,
    formats: &RangeInclusive<Format>,
    lines: &Examples,
    padding: &[u8],
) -> Differences {
    let mut found = Differences::default();
    if kind == Kind::Stored || format >= *formats.start() {
        let changed = lines.iter().filter(|(word, bytes)| !is_read_as::<T>(word, bytes, padding));
        found.changed.extend(changed.take(MOST_SHOWN).map(|(word, _)| word.clone()));
    }
    if format == *formats.end() {
        found.added.extend(unknown_neighbours::<T>(lines).into_keys().take(MOST_SHOWN));
    }
    found
}

/// Values with names that `known` lacks. A new variant follows the last one of its enum, so raising one byte leads to it.
fn unknown_neighbours<T: Serialize + DeserializeOwned + Debug>(known: &Examples) -> Examples {
    let mut found = Examples::new();
    for bytes in known.values().collect::<BTreeSet<_>>() {
        for (position, byte) in bytes.iter().enumerate() {
            for filler in [0, 1] {
                let input = [
                    &bytes[..position],
                    &[byte.wrapping_add(1)],
                    &[filler; FILLING],
                    &[0; FILLING],
                ];
                let Ok(value) = postcard::from_bytes::<T>(&input.concat()) else { continue };
                let bytes = postcard::to_stdvec(&value).expect("what was decoded can be encoded");
                for word in names_in(&value) {
                    if !known.contains_key(&word) && is_read_as::<T>(&word, &bytes, &[]) {
                        found.entry(word).or_insert_with(|| bytes.clone());
                    }
                }
            }
        }
    }
    found
}

fn is_read_as<T: Serialize + DeserializeOwned + Debug>(
    word: &str,
    bytes: &[u8],
    padding: &[u8],
) -> bool {
    let padded = [bytes, padding].concat();
    postcard::from_bytes::<T>(&padded).is_ok_and(|value| {
        let again = postcard::to_stdvec(&value).expect("what was decoded can be encoded");
        again.starts_with(bytes)
            && padded.starts_with(&again)
            && names_in(&value).iter().any(|it| it == word)
    })
}

/// The shortest encoding found for each name. Those are also the ones that are changed further.
fn examples<T: Serialize + DeserializeOwned + Debug>() -> Examples {
    let (mut random, mut found) = (fastrand::Rng::with_seed(0), Examples::new());
    let mut kept = vec![Vec::new()];
    for _ in 0..ROUNDS {
        let mut input = kept[random.usize(..kept.len())].clone();
        mutate(&mut input, &mut random);
        let Ok(value) = postcard::from_bytes::<T>(&input) else { continue };
        let bytes = postcard::to_stdvec(&value).expect("what was decoded can be encoded");
        for word in names_in(&value) {
            let is_better = found.get(&word).is_none_or(|known| bytes.len() < known.len());
            if is_better && is_read_as::<T>(&word, &bytes, &[]) {
                kept.push(bytes.clone());
                found.insert(word, bytes.clone());
            }
        }
    }
    found
}

/// Of its types and variants, each with the last field before it, as in `want.Share`.
fn names_in(value: &impl Debug) -> Vec<String> {
    let unquoted = without_quotations(&format!("{value:?}"));
    let (mut names, mut field) = (Vec::new(), "");
    for word in
        unquoted.split_inclusive(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_')
    {
        let name = word.trim_end_matches(|letter: char| !letter.is_ascii_alphanumeric());
        match name.as_bytes() {
            // A key, which is printed in hexadecimal.
            [b'x', digits @ ..] if digits.iter().all(u8::is_ascii_hexdigit) => {}
            [b'a'..=b'z', _, ..] if word.ends_with(':') => field = name,
            [b'A'..=b'Z', b'a'..=b'z', _, ..] => names.push(format!("{field}.{name}")),
            _ => {}
        }
    }
    names
}

fn without_quotations(text: &str) -> String {
    let (mut rest, mut outside) = (text.chars(), String::new());
    while let Some(letter) = rest.next() {
        if letter != '"' && letter != '\'' {
            outside.push(letter);
            continue;
        }
        while rest.find(|&it| it == letter || it == '\\') == Some('\\') {
            rest.next();
        }
    }
    outside
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    macro_rules! release {
        ($name:ident: $($variants:tt)*) => {
            mod $name {
                #[derive(Debug, super::Serialize, super::Deserialize)]
                pub enum Message { $($variants)* }
            }
        };
    }
    release!(old: Ping, Pong, Lock { key: u64 });
    release!(appended: Ping, Pong, Lock { key: u64 }, Relock { key: u64, twice: bool });
    release!(swapped: Pong, Ping, Lock { key: u64 });
    release!(widened: Ping, Pong, Lock { key: u64, twice: bool });
    release!(narrowed: Ping, Pong, Lock);

    /// Against what `old` recorded in format 5.
    fn against_old<T: Serialize + DeserializeOwned + Debug>(
        kind: Kind,
        formats: [u8; 2],
    ) -> Differences {
        let (format, lines) = parse("format 5\n.Lock 0200\n.Ping 00\n.Pong 01\n");
        differences::<T>(kind, format, &(Format(formats[0])..=Format(formats[1])), &lines, &[])
    }

    #[test]
    fn only_a_message_may_change_and_only_once_its_recorder_is_turned_away() {
        let changed = |kind, formats| against_old::<swapped::Message>(kind, formats).changed;
        assert_eq!(changed(Kind::Message, [5, 6]), [".Ping", ".Pong"]);
        assert_eq!(changed(Kind::Message, [6, 6]), [""; 0]);
        assert_eq!(changed(Kind::Stored, [6, 6]), [".Ping", ".Pong"]);
    }

    #[test]
    fn a_new_variant_needs_a_new_format() {
        assert_eq!(against_old::<old::Message>(Kind::Stored, [5, 5]), Differences::default());
        assert_eq!(against_old::<appended::Message>(Kind::Stored, [5, 5]).added, [".Relock"]);
        assert_eq!(against_old::<appended::Message>(Kind::Stored, [5, 6]), Differences::default());
    }

    #[test]
    fn only_a_variant_at_the_end_may_be_added() {
        fn reads<T: Serialize + DeserializeOwned + Debug>(all: &BTreeMap<String, Vec<u8>>) -> bool {
            all.iter().all(|(word, bytes)| is_read_as::<T>(word, bytes, &[]))
        }
        let all = &examples::<old::Message>();
        assert!(reads::<old::Message>(all) && reads::<appended::Message>(all));
        assert!(!reads::<swapped::Message>(all));
        assert!(!reads::<widened::Message>(all) && !reads::<narrowed::Message>(all));
    }
}
