//! A prepared statement allocates only what its transaction does for it.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use tidepool_base::{Shortcut, Shortcuts};
use tidepool_catalog::{ObjectId, Table};
use tidepool_query::{Execution, Host};
use tidepool_txn::{Isolation, LockMode, RowKey};
use tidepool_types::Value;

use crate::connection::{Connection, Database, block_on};

thread_local!(static ALLOCATIONS: Cell<usize> = const { Cell::new(0) });

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it passes every call on as it is.
#[allow(unsafe_code, reason = "an allocator can't be written without it")]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { System.realloc(pointer, layout, bytes) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The fewest of some runs, each in a new transaction.
fn allocations(connection: &mut Connection, work: impl AsyncFn(&mut Connection)) -> usize {
    let once = |_| {
        connection.begin(Isolation::ReadCommitted);
        let before = ALLOCATIONS.get();
        block_on(work(connection));
        ALLOCATIONS.get() - before
    };
    (0..20).map(once).min().unwrap()
}

fn of_statement(connection: &mut Connection, sql: &str) -> usize {
    connection.begin(Isolation::ReadCommitted);
    let plan = block_on(connection.plan(&tidepool_query::parse(sql).unwrap()[0].node)).unwrap();
    allocations(connection, async |connection| {
        let mut execution = Execution::new(plan.clone(), [Value::Int(1)]);
        while execution.next(connection).await.unwrap().is_some() {}
        assert_eq!(execution.row_count(), 1);
    })
}

#[test]
fn a_flat_program_allocates_only_the_rows_that_it_writes() {
    let _switches = Shortcuts::current().with(Shortcut::FlatPrograms, true).set_for_thread();
    let connection = &mut Database::new().connect();
    connection.rows("CREATE TABLE t (id int PRIMARY KEY, n numeric(9, 2) CHECK (n > 0))");
    connection.rows("INSERT INTO t VALUES (1, 2.5)");
    let id = ObjectId(connection.rows("SELECT 't'::regclass::oid")[0][0].parse().unwrap());
    connection.begin(Isolation::ReadCommitted);
    let table = connection.environment().viewer.catalog.table(id).unwrap().clone();
    let row = |id| RowKey { tree: table.tree, key: Table::key_from([&Value::Int(id)]) };
    let values = &[Value::Int(1), Value::Numeric(3.into())];
    let followed = async |it: &mut Connection| {
        drop(it.catalog_session().followed(it.transaction(), &table).await);
    };
    let read =
        allocations(connection, async |it| drop(it.transaction().view().get_alone(&row(1)).await));
    let update = allocations(connection, async |it| {
        drop(it.transaction().view().lock_incumbent(&row(1), LockMode::NoKeyUpdate, None).await);
        it.transaction().put(&row(1), table.encode_row(values).unwrap()).unwrap();
        it.transaction().note_update(&row(1));
        followed(it).await;
    });
    let insert = allocations(connection, async |it| {
        it.transaction().insert(&row(2), table.encode_row(values).unwrap()).await.unwrap();
        followed(it).await;
    });
    for (sql, most) in [
        ("SELECT n + 1 FROM t WHERE id = $1", read),
        ("UPDATE t SET n = n * 2 WHERE id = $1", update),
        ("INSERT INTO t VALUES ($1 + 1, 3) RETURNING n", insert),
    ] {
        connection.begin(Isolation::ReadCommitted);
        let plan = block_on(connection.plan(&tidepool_query::parse(sql).unwrap()[0].node)).unwrap();
        let count = allocations(connection, async |it| {
            assert_eq!(plan.run(it, &[Value::Int(1)]).await.unwrap(), 1);
        });
        assert!(plan.has_one_row_at_most() && count <= most, "{sql}: {count} for {most}");
    }
}

#[test]
fn the_operators_of_a_short_statement_allocate_nothing() {
    let connection = &mut Database::new().connect();
    connection.rows("CREATE TABLE t (id int PRIMARY KEY, n numeric, note text)");
    connection.rows("INSERT INTO t VALUES (1, 2.5, repeat('x', 99))");
    let id = ObjectId(connection.rows("SELECT 't'::regclass::oid")[0][0].parse().unwrap());
    connection.begin(Isolation::ReadCommitted);
    let tree = connection.environment().viewer.catalog.table(id).unwrap().tree;
    let row = &RowKey { tree, key: Table::key_from([&Value::Int(1)]) };

    let view = allocations(connection, async |it| drop(it.transaction().view()));
    let computed = "SELECT sum(a), (SELECT b + $1) FROM (VALUES (1, 2), (3, 4)) v (a, b) GROUP BY b ORDER BY 1 LIMIT 1";
    assert_eq!(of_statement(connection, computed), view);

    let read =
        allocations(connection, async |it| drop(it.transaction().view().get_alone(row).await));
    assert_eq!(of_statement(connection, "SELECT n + 1 FROM t WHERE id = $1"), read);

    let lock = allocations(connection, async |it| {
        drop(it.transaction().view().lock_incumbent(row, LockMode::Update, None).await);
    });
    assert!(of_statement(connection, "SELECT n FROM t WHERE id = $1 FOR UPDATE") <= lock);
}
