# Changed tests: a further reading

[The first list](changed-tests.md) leaves out the later changes since `0f2cabe1`, and those that its own reader made. These were read by someone who wrote
none of them, and were not run for it. Changes that only add cases or follow a signature are left out.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `meanings.rs`: 2BP01 for a temporary object's type or owner | It expected the defect. | Yes, with the 55000 restored. It also demands that a dead connection's objects stop counting. |
| `object_ids.rs` | It was an expected failure. | Stricter: exact ids over three laps, and a lapped transaction gets 40001. |
| `type_links.rs`: the same twelve types, with ids out of order | No. | Stricter. Half of them are still in order. |
| `partitions.sql`: a NOT VALID foreign key on a partitioned table is gone | It compared with a refusal that PostgreSQL 18 no longer makes. | Yes. `instant-changes.txt` has the statement, and checks that the key is enforced and validated. That answer is written down, and not compared. |
| `interleavings.rs`: two admissions become one | They excused waits that are gone. | Stricter for waits. It newly excuses *not* waiting behind a DETACH, as `connections.md` says, for any statement that names `ledger`. That includes those that reach the detached partition, which must wait, so **it is wider than its quotation.** |
| `standby.rs`: a reader also outlives an index build, ANALYZE, COMMENT and GRANT | No. | Stricter. |
| Cluster `reruns.rs` and pgwire's `reruns/cases.rs`: a rewrite for CREATE INDEX, and LOCK for LOCK IN SHARE MODE | Yes. They needed a reader to wait where PostgreSQL lets it go on. | Yes. The waits, limits and answers are the same. |
| pgwire's `reruns/mod.rs`: a pause in half of the cases of a new definition, and digits are ignored after a second run that kept its locks and drew | Yes. It failed under load on a gap in a sequence, which is allowed. | It was not: it dropped every digit of every row, so an amount that was added twice would have passed. **Restored** for the balances. Digits are still ignored in those cases' answers and in `log`. The test is new since `0f2cabe1`. |
| `vanishing.rs`: an exited client's statement runs to its end | Yes. PostgreSQL and `0f2cabe1` finish it. | Yes. It demands both commits, and that the third client's locks go. The vanished clients keep their limit. |
| `audit.rs`: the shape comes from defaults | No. | The same load, seed and faults. |
| The planted `sql_index_build_hides_deadlock` is removed | The step that it changed is gone. | Nearly. Its guard lives on in `Ddl::step`, with no planted bug. `schema.rs` still demands the 40P01 of that very deadlock. |
| The planted `leaver_waits_for_reports` is removed | A leaver no longer waits for acknowledgments. | Yes. The mechanism is gone, and the checker of waits is unchanged. No other planted bug of `0f2cabe1` is missing. |
| `write_off.rs`: not yet at 4 s and done at 6.5 s, for 20 s and 35 s | The limit went from 30 s to 5 s, which the changelog says. | Yes. Both bounds are closer to the limit. |
| `space.rs`: two expected failures now pass | No. | Yes. The loads are the same, a DROP must also fit, and each fails with its planted bug. The first waits 1.1 s for 2 s, which is harder. The second gives the boot a fixed 10 s. |
| The stores' test cluster drops frames for a store that it lacks | No. | The same: as a network would. |
| `cold_routes.rs`: the first size of cluster in which two pages have different owners | It took five nodes for that. | Yes. The limit on hops is the same. |
| Simulator: 3 seeds in 13 have watchers, 1 in 23 has short epochs, and there are two more ambushes | No. | Stricter. Most seeds still wait for the lease. Old seeds take other courses. |
| Simulator: `real_time.rs` leaves out rewound snapshots | They are new. | Yes. `reads.rs` demands that one has every commit known at its guess, and agrees with what was read. It is not compared with what *other readers* had seen by then, as a real snapshot is. |
| Simulator: the job that guesses goes on to settle | No. | Stricter, except that its scans read one batch, where they went on to the third row. |
| Simulator: `ownership.rs` also checks siblings' copies; `claims.rs`, `errors.rs` and `reads.rs` name premises | No. | Stricter; the same, but for `TurnedAway`, which the first list has. |
| The mailbox's test of many senders is now `bell.rs`'s | No. | For wake-ups, yes, with the same four senders of 20,000. **Not for order:** it no longer checks that each sender's mail arrives whole and in order. `switch.rs` checks order on one thread only. |
| `threads.rs`: hundreds of shards is new, failed on four cores, and is ignored | | It is unchanged, and a known issue. Unlike the other known issues, CI does not run it. |
| `survivors.rs`: a test of a forgotten deletion came and went | Yes. It passed without its fix, which was taken back. | Nothing is lost, but the needless 40001 that it aimed at has no test. |
| `open_transactions.rs`: a cursor gives its rows after CREATE INDEX | It expected a refusal that is no longer needed. | Yes. It demands the right count, which the new index would not give, and the 40001 after a rewrite. |
