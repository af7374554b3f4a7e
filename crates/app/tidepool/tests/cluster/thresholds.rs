//! A statement has the same outcome on both sides of each size at which it changes its way.

use tidepool_testbed::{rows, sqlstate};

use crate::start;

#[test]
fn a_statement_may_not_take_away_the_parents_of_its_own_rows() {
    let cluster = start("--nodes 1 --threads 2");
    let client = &mut cluster.connect(0);
    let close_and_charge = "WITH closed AS (DELETE FROM accounts WHERE id = 1) INSERT INTO fees SELECT id FROM accounts";
    let put_back = "WITH gone AS (DELETE FROM accounts RETURNING id),
                    back AS (INSERT INTO accounts SELECT id FROM gone ORDER BY id RETURNING id)
                    INSERT INTO fees SELECT min(id) FROM back";
    let renumber = "UPDATE accounts SET account = CASE WHEN id = 1 THEN last WHEN id < last THEN id - 1 END,
                    id = CASE id WHEN last THEN -1 ELSE id END FROM (SELECT max(id) FROM accounts) it (last)";
    for (child, action, statement, state) in [
        ("fees", "DELETE CASCADE", close_and_charge, "23503"),
        ("fees", "DELETE SET NULL", close_and_charge, "23503"),
        ("fees", "DELETE RESTRICT", put_back, "23503"),
        ("accounts", "UPDATE SET NULL", renumber, "23503"),
    ] {
        for count in [10, 4200] {
            let schema = format!(
                "BEGIN; CREATE TABLE accounts (id int PRIMARY KEY, account int); CREATE TABLE fees (account int);
                 CREATE INDEX ON {child} (account); ALTER TABLE {child} ADD FOREIGN KEY (account) REFERENCES accounts ON {action};
                 INSERT INTO accounts SELECT generate_series(1, {count})"
            );
            rows(client, &schema);
            assert_eq!(sqlstate(client, statement), state, "ON {action} with {count} rows");
            rows(client, "ROLLBACK");
        }
    }
}
