//! The list of planted bugs agrees with the source. `simulator --hunt` shows that they are caught.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use tidepool_simulator::planted::Bug;

fn find_switches(path: &Path, names: &mut BTreeSet<String>) {
    if path.is_dir() {
        fs::read_dir(path).unwrap().for_each(|entry| find_switches(&entry.unwrap().path(), names));
    } else if path.extension().is_some_and(|it| it == "rs")
        && !path.ends_with("base/src/switches.rs")
    {
        let source = fs::read_to_string(path).unwrap();
        let code: String = source.lines().filter(|it| !it.trim().starts_with("//")).collect();
        let uses = code.split(concat!("planted", "!(")).skip(1);
        names.extend(uses.map(|rest| rest.split_once(')').unwrap().0.trim().to_owned()));
    }
}

#[test]
fn the_list_of_planted_bugs_agrees_with_the_source() {
    let mut in_source = BTreeSet::new();
    find_switches(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."), &mut in_source);
    let listed: BTreeSet<_> = Bug::all().map(|bug| bug.name.to_owned()).collect();
    assert_eq!(listed.len(), Bug::all().count(), "a name is listed twice");
    let unlisted = Vec::from_iter(in_source.difference(&listed));
    assert!(unlisted.is_empty(), "add these to planted-bugs.txt: {unlisted:?}");
    let gone = Vec::from_iter(listed.difference(&in_source));
    assert!(
        gone.is_empty(),
        "plant these again, or delete their lines if their mechanism is gone: {gone:?}"
    );
}
