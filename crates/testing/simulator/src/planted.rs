//! The list of planted bugs, and the search for a seed that catches each.

use std::ops::Range;
use std::sync::Mutex;

use crate::{Shape, Violation, run, sweep};

pub const LIST_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/planted-bugs.txt");
const LIST: &str = include_str!("../planted-bugs.txt");
const MOST_SEEDS: usize = 4;

/// A line of the list.
#[derive(Clone, Debug)]
pub struct Bug {
    pub name: &'static str,
    mode: &'static str,
    seeds: Vec<u64>,
    description: &'static str,
}

/// A seed that fails with the bug and passes without it.
pub struct Catch {
    pub seed: u64,
    pub violation: Violation,
}

impl Bug {
    pub fn all() -> impl Iterator<Item = Bug> {
        let lines = LIST.lines().filter(|line| !line.starts_with('#'));
        lines.map(|line| Bug::parse(line).unwrap_or_else(|| panic!("a malformed line: {line}")))
    }

    pub fn named(name: &str) -> Result<Bug, String> {
        Bug::all().find(|bug| bug.name == name).ok_or_else(|| format!("it is not in {LIST_PATH}"))
    }

    fn parse(line: &'static str) -> Option<Bug> {
        let mut fields = line.splitn(4, '|').map(str::trim);
        let (name, mode) = (fields.next()?, fields.next()?);
        let seeds = fields.next()?.split_whitespace().map(|seed| seed.parse().ok());
        let (seeds, description) = (seeds.collect::<Option<_>>()?, fields.next()?);
        let is_mode = ["engine", "chains", "sql", "spills", "fuzzer", "stores"].contains(&mode);
        (is_mode && !description.is_empty()).then_some(Bug { name, mode, seeds, description })
    }

    /// The others are caught by the SQL fuzzer, or by the stores' own tests.
    pub fn is_for_simulator(&self) -> bool {
        !matches!(self.mode, "fuzzer" | "stores")
    }

    /// Gives a shape the bug, and the clients among which it shows.
    pub fn plant(&self, shape: Shape) -> Shape {
        let mut shape = match self.mode {
            "chains" => shape.with_chains(),
            "sql" => shape.with_sql(),
            "spills" => shape.with_spills(),
            _ => shape,
        };
        shape.planted = Some(self.name);
        shape
    }

    /// Tries the seeds that caught it before. A seed keeps its shape when the system changes, so
    /// they often do again.
    fn try_remembered(&self) -> Option<Catch> {
        self.seeds.iter().find_map(|&seed| self.search(seed..seed + 1, 1))
    }

    fn search(&self, seeds: Range<u64>, threads: usize) -> Option<Catch> {
        let mut catch = None;
        let shape_of = |seed| self.plant(Shape::draw(seed, None));
        sweep(seeds, threads, shape_of, |shape, violation| {
            let mut sound = shape.clone();
            sound.planted = None;
            if catch.is_none() && run(&sound, false).is_ok() {
                catch = Some(Catch { seed: shape.seed, violation });
            }
            catch.is_none()
        });
        catch
    }

    /// The list, with `seed` first among this bug's.
    pub fn remember(&self, seed: u64, list: &str) -> String {
        let others = self.seeds.iter().filter(|&&other| other != seed);
        let seeds = [&seed].into_iter().chain(others).take(MOST_SEEDS).map(u64::to_string);
        let Bug { name, mode, description, .. } = self;
        let new = format!("{name} | {mode} | {} | {description}", Vec::from_iter(seeds).join(" "));
        let is_mine = |line: &str| line.split('|').next().map(str::trim) == Some(name);
        list.lines().flat_map(|line| [if is_mine(line) { &new } else { line }, "\n"]).collect()
    }
}

/// Looks for a catch of each bug: among its remembered seeds, and then among `seeds`.
pub fn hunt(
    bugs: &[Bug],
    seeds: Range<u64>,
    threads: usize,
    report: impl FnMut(&Bug, Option<Catch>) + Send,
) {
    let shared = Mutex::new((bugs.iter(), Vec::new(), report));
    let lock = || shared.lock().expect("runs catch their own panics");
    let next_bug = || lock().0.next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(bug) = next_bug() {
                    match bug.try_remembered() {
                        Some(catch) => lock().2(bug, Some(catch)),
                        None => lock().1.push(bug),
                    }
                }
            });
        }
    });
    let (_, escaped, report) = &mut *lock();
    for bug in escaped {
        report(bug, bug.search(seeds.clone(), threads));
    }
}
