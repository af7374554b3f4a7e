//! A standby that is far behind has many turns under way at once.

use std::sync::atomic::{AtomicBool, Ordering};

use tidepool_testbed::{Background, eventually, rows, succeed};

use crate::backups::{follow, wait_for_the_archive};
use crate::start;

const ROUNDS: usize = 28;
/// Each round is one commit, and its ballast makes that a turn. The journal's ids rise, but for some that come a round late.
/// The rows of `odd` are added to, set, deleted and inserted by turns, and one is added to at the ends of its range.
const BOOKS: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL, round int NOT NULL);
    CREATE TABLE journal (id int PRIMARY KEY, round int NOT NULL);
    CREATE TABLE odd (id int PRIMARY KEY, n bigint);
    CREATE TABLE ballast (round int PRIMARY KEY, padding text);
    INSERT INTO accounts SELECT generate_series(1, 20), 0, 0;
    INSERT INTO odd VALUES (1, 0), (2, 0), (3, 0);
    CREATE PROCEDURE post(r int) LANGUAGE plpgsql AS $$ BEGIN
        FOR a IN 1..20 LOOP
            UPDATE accounts SET balance = balance + a, round = r WHERE id = a;
        END LOOP;
        INSERT INTO journal SELECT 1000 * r + 2 * n, r FROM generate_series(1, 490) n;
        INSERT INTO journal SELECT 1000 * (r - 1) + 2 * n + 1, r FROM generate_series(1, 10) n;
        CASE r % 4
            WHEN 1 THEN UPDATE odd SET n = NULL WHERE id = 1; DELETE FROM odd WHERE id = 2;
            WHEN 2 THEN UPDATE odd SET n = 0 WHERE id = 1; INSERT INTO odd VALUES (2, 0);
            ELSE UPDATE odd SET n = n + 1 WHERE id = 1; UPDATE odd SET n = n + 1 WHERE id = 2;
        END CASE;
        UPDATE odd SET n = n + (r % 2 * 2 - 1) * 9000000000000000000 WHERE id = 3;
        INSERT INTO ballast VALUES (r, repeat('x', 4300000));
    END $$";
/// How many rounds a snapshot has, and whether it has just those.
const AUDIT: &str = "
    SELECT r, (SELECT count(*) FROM journal) = 500 * r
        AND (SELECT count(*) FROM accounts WHERE balance = id * r AND round = r) = 20
        AND (SELECT string_agg(coalesce(n::text, '-'), ' ' ORDER BY id) FROM odd) = CASE
            WHEN r = 0 THEN '0 0 0'
            ELSE (ARRAY['2 2 0', '- 9000000000000000000', '0 0 0', '1 1 9000000000000000000'])[r % 4 + 1]
        END
    FROM (SELECT coalesce(max(round), 0) AS r FROM journal) latest";

#[test]
fn readers_see_only_whole_commits_in_order_while_a_standby_catches_up_through_kills() {
    let (first, second) = (start("--nodes 1"), start("--nodes 3"));
    let (archive, teller) = (tempfile::tempdir().unwrap(), &mut first.connect(0));
    rows(teller, BOOKS);
    let mut backup = follow(&first, archive.path());
    backup.output_line();
    let stand_by =
        || Background::start(second.tidepool(&["standby", "--from"]).arg(archive.path()));
    stand_by().output_line();
    (1..=ROUNDS).for_each(|round| _ = rows(teller, &format!("CALL post({round})")));
    assert_eq!(rows(teller, AUDIT), [format!("{ROUNDS}|t")]);
    wait_for_the_archive(archive.path());
    drop(backup);

    // The rounds that a snapshot has, unless a kill has cut the query short.
    let audit = |client: &mut tidepool_testbed::Client| {
        let row = client.query_one(AUDIT, &[]).ok()?;
        assert_eq!(row.get::<_, Option<bool>>(1), Some(true), "round {}", row.get::<_, i32>(0));
        Some(row.get::<_, i32>(0) as usize)
    };
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let (mut reader, is_over) = (second.connect(1), &is_over);
        scope.spawn(move || {
            let mut seen = 0;
            while !is_over.load(Ordering::Relaxed) && !reader.is_closed() {
                let rounds = audit(&mut reader).unwrap_or(seen);
                assert!(rounds >= std::mem::replace(&mut seen, rounds));
            }
        });
        let killing = scope.spawn(|| {
            let watcher = &mut second.connect(0);
            let mut reach = |goal| eventually("the rounds come", || audit(watcher) >= Some(goal));
            for goal in [3, 9] {
                let _killed_afterwards = stand_by();
                reach(goal);
            }
            let standby = stand_by();
            reach(15);
            second.kill("node2");
            reach(20);
            drop(standby);
            succeed(second.tidepool(&["promote", "--from"]).arg(archive.path()));
        });
        let outcome = killing.join();
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
    assert_eq!(audit(&mut second.connect(0)), Some(ROUNDS));
    second.up();
    succeed(&mut second.tidepool(&["check"]));
}
