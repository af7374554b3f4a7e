use std::fmt::Debug;

pub fn expect_violation(without: impl Debug, found: Option<(&str, Vec<impl Debug>)>) {
    let (property, steps) = found.unwrap_or_else(|| panic!("nothing fails without {without:?}"));
    println!("without {without:?}, \"{property}\" fails in {} steps: {steps:?}", steps.len());
}
