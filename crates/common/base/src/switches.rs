//! Planted bugs and coverage marks, with which tests show that they can fail and what they reached.
//!
//! Both exist only with debug assertions: in a release build [`planted!`](crate::planted) is the
//! constant `false` and [`mark!`](crate::mark) is nothing. A Cargo feature would not do, since a
//! build of the whole workspace would turn it on for the product too. Their state belongs to a
//! thread, and a simulated cluster runs in one, so parallel seeds and tests don't meet.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

/// Whether a test has planted this bug on this thread: `if is_fenced && !planted!(no_fence)`.
/// Each name has a line in `crates/testing/simulator/planted-bugs.txt`.
#[macro_export]
macro_rules! planted {
    ($name:ident) => {
        (cfg!(debug_assertions) && $crate::switches::is_planted(stringify!($name)))
    };
}

/// Counts that this place was reached: `mark!(split_meets_lock)`, or only if a condition holds:
/// `mark!(split_meets_lock, !locks.is_empty())`. The condition must have no effects, since it is
/// evaluated only while a test counts.
#[macro_export]
macro_rules! mark {
    ($name:ident) => {
        $crate::mark!($name, true)
    };
    ($name:ident, $condition:expr) => {
        if cfg!(debug_assertions) && $crate::switches::is_counting() && $condition {
            $crate::switches::count(stringify!($name));
        }
    };
}

thread_local! {
    static PLANTED: Cell<Option<&'static str>> = const { Cell::new(None) };
    static COUNTS: RefCell<Option<BTreeMap<&'static str, u64>>> = const { RefCell::new(None) };
}

/// Keeps a bug planted on this thread until it is dropped.
#[must_use]
pub struct Planted {
    previous: Option<&'static str>,
}

impl Planted {
    pub fn new(name: &'static str) -> Planted {
        if !cfg!(debug_assertions) {
            panic!("a build without debug assertions has no planted bugs");
        }
        Planted { previous: PLANTED.replace(Some(name)) }
    }
}

impl Drop for Planted {
    fn drop(&mut self) {
        PLANTED.set(self.previous);
    }
}

/// Counts the marks that this thread reaches until it is dropped.
#[must_use]
pub struct Marks {
    previous: Option<BTreeMap<&'static str, u64>>,
}

impl Marks {
    pub fn start() -> Marks {
        Marks { previous: COUNTS.replace(Some(BTreeMap::new())) }
    }

    pub fn count(&self, name: &str) -> u64 {
        self.counts().get(name).copied().unwrap_or(0)
    }

    pub fn counts(&self) -> BTreeMap<&'static str, u64> {
        COUNTS.with_borrow(Clone::clone).unwrap_or_default()
    }
}

impl Drop for Marks {
    fn drop(&mut self) {
        COUNTS.set(self.previous.take());
    }
}

#[doc(hidden)]
#[inline]
pub fn is_planted(name: &str) -> bool {
    PLANTED.get() == Some(name)
}

#[doc(hidden)]
#[inline]
pub fn is_counting() -> bool {
    COUNTS.with_borrow(Option::is_some)
}

#[doc(hidden)]
#[inline]
pub fn count(name: &'static str) {
    COUNTS.with_borrow_mut(|counts| {
        if let Some(counts) = counts {
            *counts.entry(name).or_default() += 1;
        }
    });
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;

    #[test]
    fn a_bug_is_planted_on_one_thread_and_for_a_while() {
        let bug = Planted::new("example");
        assert!(planted!(example) && !planted!(another));
        assert!(!std::thread::spawn(|| planted!(example)).join().unwrap());
        drop(bug);
        assert!(!planted!(example));
    }

    #[test]
    fn marks_are_counted_only_while_a_test_counts() {
        mark!(example);
        let marks = Marks::start();
        (0..5).for_each(|number| mark!(example, number < 2));
        assert_eq!((marks.count("example"), marks.count("another")), (2, 0));
    }
}
