//! The list of planted bugs, and the search for a seed that catches each.

use std::ops::Range;
use std::sync::Mutex;

use tidepool_base::Shortcuts;

use crate::{Shape, Violation, run, sweep};

pub const LIST_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/planted-bugs.txt");
const LIST: &str = include_str!("../planted-bugs.txt");
const MOST_SEEDS: usize = 4;
/// How many other courses of a remembered seed's shape are tried.
const COURSES: u64 = 300;

/// Written `7`, or `7/1093` for `--seed 7 --like 1093`.
#[derive(Clone, Copy, Debug)]
pub struct Seed {
    course: u64,
    shape: u64,
}

impl Seed {
    fn parse(text: &str) -> Option<Seed> {
        let (course, shape) = text.split_once('/').unwrap_or((text, text));
        Some(Seed { course: course.parse().ok()?, shape: shape.parse().ok()? })
    }
}

impl std::fmt::Display for Seed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.course == self.shape {
            true => write!(f, "{}", self.course),
            false => write!(f, "{}/{}", self.course, self.shape),
        }
    }
}

/// A line of the list.
#[derive(Clone, Debug)]
pub struct Bug {
    pub name: &'static str,
    /// Its kind of clients, and after a space any changes to the shortcuts that it needs.
    mode: &'static str,
    seeds: Vec<Seed>,
    description: &'static str,
}

/// A seed that fails with the bug and passes without it.
pub struct Catch {
    pub seed: Seed,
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
        let seeds = fields.next()?.split_whitespace().map(Seed::parse);
        let (seeds, description) = (seeds.collect::<Option<_>>()?, fields.next()?);
        let bug = Bug { name, mode, seeds, description };
        let (clients, shortcuts) = bug.clients_and_shortcuts();
        let is_mode = [
            "engine",
            "chains",
            "sql",
            "spills",
            "steady",
            "payday",
            "ranks",
            "outages",
            "turns",
            "fuzzer",
            "stores",
            "scenarios",
        ]
        .contains(&clients)
            && Shortcuts::DEFAULT.changed(shortcuts).is_ok();
        (is_mode && !description.is_empty()).then_some(bug)
    }

    fn clients_and_shortcuts(&self) -> (&str, &str) {
        self.mode.split_once(' ').unwrap_or((self.mode, ""))
    }

    /// The others are caught by the SQL fuzzer, the stores' own tests, or the node's scenarios.
    pub fn is_for_simulator(&self) -> bool {
        !matches!(self.mode, "fuzzer" | "stores" | "scenarios")
    }

    /// Gives a shape the bug, and the clients among which it shows.
    pub fn plant(&self, shape: Shape) -> Shape {
        let (clients, shortcuts) = self.clients_and_shortcuts();
        let mut shape = match clients {
            "chains" => shape.with_chains(),
            "sql" => shape.with_sql(),
            "spills" => shape.with_spills(),
            "steady" => shape.with_steady_load(),
            "payday" => shape.with_payday(),
            "turns" => shape.with_turns(),
            "ranks" => shape.with_ranks(),
            "outages" => shape.with_outages(),
            _ => shape,
        };
        shape.planted = Some(self.name);
        shape.with_shortcuts(shortcuts).expect("its line was checked")
    }

    /// Tries the seeds that caught it before.
    fn try_remembered(&self) -> Option<Catch> {
        self.seeds.iter().find_map(|&seed| self.search(0..1, 1, |_| seed))
    }

    /// A change to the system gives a seed another course, but leaves its shape. A rare bug shows far sooner there than elsewhere.
    fn try_remembered_shapes(&self, threads: usize) -> Option<Catch> {
        let count = self.seeds.len() as u64;
        let seed_of =
            |turn: u64| Seed { course: turn / count, ..self.seeds[(turn % count) as usize] };
        self.search(0..COURSES * count, threads, seed_of)
    }

    fn search(
        &self,
        turns: Range<u64>,
        threads: usize,
        seed_of: impl Fn(u64) -> Seed + Sync,
    ) -> Option<Catch> {
        let mut catch = None;
        let shape_of = |turn| {
            let seed = seed_of(turn);
            let mut shape = self.plant(Shape::draw(seed.shape, None));
            shape.seed = seed.course;
            shape
        };
        sweep(turns, threads, shape_of, |shape, violation| {
            let mut sound = shape.clone();
            sound.planted = None;
            if catch.is_none() && run(&sound, false).is_ok() {
                let seed = Seed { course: shape.seed, shape: shape.drawn_from };
                catch = Some(Catch { seed, violation });
            }
            catch.is_none()
        });
        catch
    }

    /// The list, with `seed` first among this bug's.
    pub fn remember(&self, seed: Seed, list: &str) -> String {
        let others = self.seeds.iter().filter(|other| other.shape != seed.shape);
        let seeds = [&seed].into_iter().chain(others).take(MOST_SEEDS).map(Seed::to_string);
        let Bug { name, mode, description, .. } = self;
        let new = format!("{name} | {mode} | {} | {description}", Vec::from_iter(seeds).join(" "));
        let is_mine = |line: &str| line.split('|').next().map(str::trim) == Some(name);
        list.lines().flat_map(|line| [if is_mine(line) { &new } else { line }, "\n"]).collect()
    }
}

/// Looks for a catch of each bug: among its remembered seeds, in their shapes, and then among `seeds`.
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
        let anywhere = || bug.search(seeds.clone(), threads, |it| Seed { course: it, shape: it });
        report(bug, bug.try_remembered_shapes(threads).or_else(anywhere));
    }
}
