//! Checks that this build still reads what the last release wrote.
//!
//! Postcard's encoding names no field and no variant. So a change that looks harmless, such as a new
//! field, makes two releases misread each other, and no test with one binary can notice. `recorded/` has
//! values as the last release encoded them: one line for each name that the type has, with a value
//! in which that name occurs.

use std::collections::BTreeMap;
use std::fmt::{Debug, Write};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidepool_base::Format;

use crate::mutate;

const ROUNDS: usize = 1_000_000;
const HEADING: &str = "format ";
const ADVICE: &str = "\
    Two releases would misread each other. Leave what there is as it is, and add a variant at the end of an enum \
    instead (see `Format`). If only a name has changed, change it in that file. To give up a rolling upgrade \
    instead, raise `Format::OLDEST` past the format in its first line. Then, as for a release, run \
    `TIDEPOOL_RECORD_FORMAT=1 cargo test --workspace --lib the_last_release`.";

/// Panics unless every value in `recorded/{name}.txt` still means what it did.
pub fn recorded<T: Serialize + DeserializeOwned + Debug>(name: &str) {
    recorded_and_padded::<T>(name, &[]);
}

/// For a type whose reader appends `padding`, so that it may gain fields at its end.
pub fn recorded_and_padded<T: Serialize + DeserializeOwned + Debug>(name: &str, padding: &[u8]) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("recorded/{name}.txt"));
    let is_recording = std::env::var_os("TIDEPOOL_RECORD_FORMAT").is_some();
    let text =
        std::fs::read_to_string(&path).or_else(|error| is_recording.then(String::new).ok_or(error));
    let text = text.expect("there is a recording");
    let changed = changes::<T>(&text, padding, is_recording.then_some(Format::OLDEST));
    assert!(changed.is_empty(), "These of {} have changed: {changed:#?}\n{ADVICE}", path.display());
    if is_recording {
        let mut text = format!("{HEADING}{}\n", Format::NEWEST);
        for (word, bytes) in examples::<T>() {
            writeln!(text, "{word} {}", hex::encode(bytes)).expect("a string takes all");
        }
        std::fs::write(&path, text).expect("the recording can be written");
    }
}

/// Some lines that no longer mean the same. That is no matter to a build that records them anew, if its
/// `oldest` format turns away the release that made the recording.
fn changes<'a, T: Serialize + DeserializeOwned + Debug>(
    recording: &'a str,
    padding: &[u8],
    oldest: Option<Format>,
) -> Vec<&'a str> {
    let mut lines = recording.lines().peekable();
    let heading = lines.next_if(|line| line.starts_with(HEADING));
    let newest = heading.map(|it| Format(it[HEADING.len()..].parse().expect("a number")));
    if oldest > newest {
        return Vec::new();
    }
    let is_changed = |line: &&str| {
        let (word, bytes) = line.split_once(' ').expect("a name and a value");
        !is_read_as::<T>(word, &hex::decode(bytes).expect("hexadecimal digits"), padding)
    };
    lines.filter(is_changed).take(10).collect()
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
fn examples<T: Serialize + DeserializeOwned + Debug>() -> BTreeMap<String, Vec<u8>> {
    let (mut random, mut found) = (fastrand::Rng::with_seed(0), BTreeMap::<String, Vec<u8>>::new());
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

    #[test]
    fn a_change_is_recorded_only_if_the_last_release_is_turned_away() {
        let (recording, oldest) = ("format 5\n.Pong 01\n", |it| Some(Format(it)));
        assert_eq!(changes::<swapped::Message>(recording, &[], None), [".Pong 01"]);
        assert_eq!(changes::<swapped::Message>(recording, &[], oldest(5)), [".Pong 01"]);
        assert_eq!(changes::<swapped::Message>(recording, &[], oldest(6)), [""; 0]);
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
