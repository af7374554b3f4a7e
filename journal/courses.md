# A request tells its own course

See `crates/compute/txn/src/transaction/course.rs`.
