//! Files are loaded with COPY, into a plain table and a partitioned one, while indexes and columns
//! come and go and the tables are rewritten.

use super::client::{Client, role};
use super::judge::{Judge, demand};
use super::{Load, Request, Workload};

const LINES: i64 = 50;
const TABLES: [&str; 2] = ["imports", "parted_imports"];

pub const WORKLOAD: Workload = Workload {
    kinds: &["Import", "Imported", "Migrate"],
    schema,
    roles: |_| {
        vec![
            role("import", import, 2, 500),
            role("imported", count_lines, 1, 300),
            role("migrate", migrate, 1, 1000),
        ]
    },
    books: &[
        (
            "imports",
            "select file, count(*), coalesce(sum(amount), 0)::bigint, count(*) filter (where note = 'new') \
            from imports group by 1",
        ),
        (
            "parted_imports",
            "select file, count(*), coalesce(sum(amount), 0)::bigint, count(*) filter (where note = 'new') \
            from parted_imports group by 1",
        ),
    ],
    check_books,
    check_reads,
};

/// Each may be repeated after an unknown outcome.
const MIGRATIONS: [&str; 9] = [
    "create index if not exists {table}_amount on {table} (amount)",
    "create unique index if not exists {table}_line on {table} (line, file)",
    "drop index if exists {table}_amount",
    "drop index if exists {table}_line",
    "alter table {table} add column if not exists extra int default 7",
    "alter table {table} drop column if exists extra",
    "alter table {table} alter amount type bigint",
    "alter table {table} alter amount type int",
    "begin; alter table {table} drop column note; rollback",
];

fn schema(_: &Load) -> String {
    let columns = "(file bigint, line int, amount int not null, note text default 'new', primary key (file, line))";
    format!(
        "create table imports {columns};
        create table parted_imports {columns} partition by range (line);
        create table early_lines partition of parted_imports for values from (0) to (20);
        create table late_lines partition of parted_imports default"
    )
}

fn import(client: &mut Client) {
    let table = client.rng.usize(..TABLES.len());
    client.operation(Request::Import { table }, |connection, id, _| {
        let lines = (0..LINES).map(|line| format!("{id}\t{line}\t1\n")).collect();
        connection.copy_when_asked(
            &format!("copy {} (file, line, amount) from stdin", TABLES[table]),
            lines,
        )
    });
}

fn count_lines(client: &mut Client) {
    let table = client.rng.usize(..TABLES.len());
    let count = format!("select count(*) from {}", TABLES[table]);
    let sql = format!("select ({count} where line = {}), ({count} where amount = 1)", LINES - 1);
    client.ask(Request::Imported { table }, &sql);
}

fn migrate(client: &mut Client) {
    let (table, variant) = (client.rng.usize(..TABLES.len()), client.rng.usize(..MIGRATIONS.len()));
    client.ask(
        Request::Migrate { table, variant },
        &MIGRATIONS[variant].replace("{table}", TABLES[table]),
    );
}

fn check_books(judge: &mut Judge) {
    for (table, name) in TABLES.into_iter().enumerate() {
        judge.check_outcomes(
            judge.all_where("Import", |it| it == Request::Import { table }),
            judge.column(name, 0),
        );
        for [file, counts @ ..] in judge.table::<4>(name) {
            demand!(
                judge,
                counts == [LINES; 3],
                Atomic,
                "file {file} of {name} has the lines, amounts and defaults {counts:?}"
            );
        }
    }
}

fn check_reads(judge: &mut Judge) {
    let reads = judge.answers::<2>("Imported");
    for (table, name) in TABLES.into_iter().enumerate() {
        let of_table = reads.iter().filter(|it| it.1 == Request::Imported { table });
        let writes = judge.all_where("Import", |it| it == Request::Import { table });
        judge.check_count(
            of_table.map(|it| (it.0, it.2[0])).collect(),
            writes,
            judge.column(name, 0),
        );
    }
    for (read, _, [files, lines]) in reads {
        demand!(judge, lines == files * LINES, Consistent, "{read:?} saw part of a file");
    }
}
