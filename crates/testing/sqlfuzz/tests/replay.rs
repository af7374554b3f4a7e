//! A few seconds of the fuzzer's work, without its guidance.

use tidepool_base::switches::Planted;
use tidepool_sqlfuzz::{Mutator, findings, play, seeds};

fn play_on_a_large_stack(name: String, script: String) {
    let thread = std::thread::Builder::new().name(name).stack_size(8 << 20);
    thread.spawn(move || play(&script)).unwrap().join().unwrap();
}

#[test]
fn what_once_found_a_bug_no_longer_does() {
    findings().into_iter().for_each(|(name, script)| play_on_a_large_stack(name, script));
}

#[test]
#[should_panic(expected = "index out of bounds: the len is 0 but the index is 0")]
fn but_it_does_with_the_bug_planted_again() {
    let _bug = Planted::new("execute_takes_parameters");
    play(include_str!("../findings/parameter-of-execute.sql"));
}

#[test]
fn a_mutation_of_each_seed_finds_none() {
    let seeds = seeds();
    let mutator = Mutator::new(&seeds);
    for (number, seed) in seeds.iter().enumerate() {
        play_on_a_large_stack(format!("seed {number}"), mutator.mutate(seed, number as u64));
    }
}

#[test]
fn nor_do_the_first_scripts_of_the_grammar() {
    let mutator = Mutator::new(&seeds());
    (0..100).for_each(|seed| play_on_a_large_stack(format!("script {seed}"), mutator.invent(seed)));
}
