//! [`Cell`]: one entry of each axis, and the SQL that they make together.

use std::collections::HashSet;
use std::fmt;

use rand::prelude::*;

use super::axis::{DDL, Entry, TABLES, THRESHOLDS, WRITES, entries};

const COMMON: &str = include_str!("../../cross/common.sql");
const COLUMNS: &str = "id int, account int, amount bigint, note text";
const ACCOUNTS: &str = "CREATE TABLE accounts (id int PRIMARY KEY, note text);
    INSERT INTO accounts SELECT account, note FROM source;";
const OLD_ROWS: &str = "INSERT INTO t SELECT id + 1, account, amount, note FROM source;";
const NARROW_BYTES: usize = 12;

#[derive(Clone, Copy)]
pub struct Cell {
    /// Its place in the whole, which names its schema.
    number: Option<usize>,
    write: Entry,
    table: Entry,
    size: Size,
    workers: Workers,
    ddl: Option<Entry>,
}

/// One side of a threshold.
#[derive(Clone, Copy)]
struct Size {
    threshold: Entry,
    rows: usize,
    width: usize,
    /// Of the last row but one.
    widest: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Workers {
    Off,
    Allowed,
    Forced,
}

impl Size {
    fn around(threshold: Entry) -> Vec<Size> {
        let mut sizes = Vec::new();
        for rows in threshold.numbers("rows").unwrap_or_default() {
            for width in threshold.numbers("width").unwrap_or(vec![NARROW_BYTES]) {
                let widest = threshold.numbers("widest").unwrap_or(vec![width]);
                sizes.extend(widest.iter().map(|&widest| Size { threshold, rows, width, widest }));
            }
        }
        sizes
    }
}

impl Cell {
    /// Where a threshold takes only one pair of a write and a table in so many, the seed says which.
    pub fn whole(seed: u64) -> Vec<Cell> {
        let (writes, tables, mut cells) = (entries(WRITES), entries(TABLES), Vec::new());
        let random = &mut StdRng::seed_from_u64(seed);
        for threshold in entries(THRESHOLDS) {
            let ddls = match threshold.has("ddl") {
                true => entries(DDL).into_iter().map(Some).collect(),
                false => vec![None],
            };
            for ddl in ddls {
                let one_in = threshold.numbers("one-in").map_or(1, |it| it[0]);
                // Few tables suit these.
                let one_in = if ddl.is_some_and(|it| it.has("overtakes")) { 2 } else { one_in };
                let first = random.random_range(0..one_in);
                for (place, &write) in writes.iter().enumerate() {
                    for &table in tables.iter().skip((first + place) % one_in).step_by(one_in) {
                        for size in Size::around(threshold) {
                            for workers in [Workers::Off, Workers::Allowed, Workers::Forced] {
                                let number = Some(cells.len());
                                let cell = Cell { number, write, table, size, workers, ddl };
                                cells.extend(Some(cell).filter(Cell::makes_sense));
                            }
                        }
                    }
                }
            }
        }
        cells
    }

    /// A few cells that have both sides of every threshold, and every write, table and DDL in a large statement with each
    /// setting of workers.
    pub fn part(seed: u64) -> Vec<Cell> {
        let (mut cells, mut seen) = (Cell::whole(seed), HashSet::new());
        cells.shuffle(&mut StdRng::seed_from_u64(seed));
        let mut part = Vec::new();
        for least_new in [3, 2, 1] {
            for cell in &cells {
                let traits = cell.traits();
                if traits.iter().filter(|it| !seen.contains(*it)).count() >= least_new {
                    seen.extend(traits);
                    part.push(*cell);
                }
            }
        }
        part
    }

    fn traits(&self) -> Vec<String> {
        let mut traits = vec![self.size.to_string()];
        if (2305..=5000).contains(&self.size.rows) && !self.has("wide") {
            let axes = [Some(self.write), Some(self.table), self.ddl].into_iter().flatten();
            let named = |(axis, it): (_, Entry)| format!("{axis} {} {:?}", it.name, self.workers);
            traits.extend(axes.enumerate().map(named));
        }
        traits
    }

    fn entries(&self) -> impl Iterator<Item = Entry> {
        [self.write, self.table, self.size.threshold].into_iter().chain(self.ddl)
    }

    fn makes_sense(&self) -> bool {
        (self.workers != Workers::Allowed || self.has("hiring"))
            && self.entries().all(|entry| entry.fits(|tag| self.has(tag)))
    }

    pub(super) fn has(&self, tag: &str) -> bool {
        self.entries().any(|entry| entry.has(tag))
    }

    /// While there is a slot, a table's old trees stay, and a write to one gets no error.
    pub(super) fn needs_slot(&self) -> bool {
        self.has("slot") || self.has("overtakes")
    }

    /// Only nodes that have done next to nothing agree on the numbers that each counts for itself.
    pub(super) fn needs_new_cluster(&self) -> bool {
        self.has("overtakes") && self.has("copy") && self.workers != Workers::Off
    }

    /// Whether PostgreSQL's outcome for the one holds for the other.
    pub(super) fn differs_only_in_workers(&self, other: &Cell) -> bool {
        Cell { workers: other.workers, ..*self }.to_string() == other.to_string()
    }

    pub(super) fn schema(&self) -> String {
        self.number.map_or("public".into(), |number| format!("cell_{number:06}"))
    }

    pub(super) fn in_public(&self) -> Cell {
        Cell { number: None, ..*self }
    }

    /// For every connection.
    pub(super) fn session(&self) -> String {
        let schema = self.schema();
        format!("RESET ROLE; RESET ALL; SET search_path = {schema}; SET app.branch = north")
    }

    pub(super) fn setup(&self) -> String {
        let (before, after) =
            self.table.body.split_once("{old rows}").unwrap_or((self.table.body, ""));
        let old_rows = if self.has("empty") { "" } else { OLD_ROWS };
        self.fill(
            &["CREATE SCHEMA IF NOT EXISTS {schema};", COMMON, before, old_rows, after].join("\n"),
        )
    }

    /// For tidepool's writer only.
    pub(super) fn settings(&self) -> String {
        let workers = match self.workers {
            Workers::Off => "SET max_parallel_workers = 0;",
            Workers::Allowed => "",
            Workers::Forced => "SET debug_parallel_query = on; SET parallel_setup_cost = 0;",
        };
        let memory = self.size.threshold.value("memory");
        let memory = memory.map(|it| format!("SET tidepool.transaction_memory = '{it}'"));
        [workers, &memory.unwrap_or_default()].concat()
    }

    pub(super) fn write(&self) -> String {
        self.fill(self.write.body)
    }

    pub(super) fn ddl(&self) -> Option<String> {
        self.ddl.map(|it| self.fill(it.body))
    }

    /// The row at which the write is kept until the DDL has run, or waits.
    pub(super) fn held_at(&self) -> usize {
        self.size.threshold.numbers("held-at").map_or(0, |it| it[0])
    }

    /// What a COPY is sent.
    pub(super) fn lines(&self) -> Vec<String> {
        let rows = if self.has("copy") { self.size.rows } else { 0 };
        (1..=rows).map(|i| self.source_row(i).join("\t") + "\n").collect()
    }

    /// As the view `source` has it.
    fn source_row(&self, i: usize) -> [String; 4] {
        let width = if i + 1 == self.size.rows { self.size.widest } else { self.size.width };
        let [id, account, amount] = [2 * i - 1, i, i % 97 + 1].map(|it| it.to_string());
        let note = account.clone() + &"x".repeat(width - account.len());
        [id, account, amount, note]
    }

    fn fill(&self, template: &str) -> String {
        let Size { rows, width, widest, .. } = self.size;
        let list = |item: &dyn Fn(usize) -> String| Vec::from_iter((1..=rows).map(item)).join(", ");
        let value = |name| match name {
            "schema" => self.schema(),
            "columns" => COLUMNS.into(),
            "accounts" => ACCOUNTS.into(),
            "rows" => rows.to_string(),
            "width" => width.to_string(),
            "widest" => widest.to_string(),
            "keys" => list(&|i| (2 * i).to_string()),
            "values" => list(&|i| format!("('{}')", self.source_row(i).join("', '"))),
            _ => panic!("there is no {{{name}}}"),
        };
        let parts = template.split(['{', '}']).enumerate();
        parts.map(|(place, it)| if place % 2 == 0 { it.into() } else { value(it) }).collect()
    }
}

impl fmt::Display for Size {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Size { threshold, rows, widest, .. } = self;
        write!(formatter, "{rows} rows of {widest} bytes ({})", threshold.name)
    }
}

impl fmt::Display for Cell {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Cell { write, table, size, workers, ddl, .. } = self;
        write!(formatter, "{} / {} / {size} / workers {workers:?}", write.name, table.name)?;
        ddl.iter().try_for_each(|ddl| write!(formatter, " / {}", ddl.name))
    }
}
