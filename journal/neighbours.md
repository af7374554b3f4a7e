# Neighbours of the tuned transfer

**Problem.** Each cliff beside the tuned transfer had been found by someone who happened to write that spelling. So we wrote [a generator](../benchmarks/README.md#neighbours-of-the-tuned-transfer) of spellings, with an audit.
On `8571ec1e` it tried each of about 100 traits by itself, after a gentle start. 60 of 107 pipelines met the goals, and 62 of 101 functions. Most of the others had between 1 and 10% of their twin's rate. No audit failed.

All figures are from 3x1, 60 clients and round trips of 20 ms, for clients too. Each is one run of 1.5 or 2 s on four cores of a very busy machine, where the twin gave 560 to 680 a second. Few figures lie between 10% and 50%, so that noise hides little.

## What each change gains

| Change | Spelling | A second, before | After |
|---|---|---|---|
| [Templates in the extended protocol](bugs/traced-transfers-never-share-a-hot-row.md) | `pipeline+literals`, `+comment-last` | 106, 29 | 594, 713 |
| Early reads | `pipeline+tariff-after-the-fee`, `+rare-tariff-after-the-fee` | 25, 43 | 461, 617 |
| | `pipeline+record-by-select`, `+deferred-trigger` | 16, 24 | 596, 586 |
| The UPDATEs of a WITH are increments | `with` | 8 | 778 |
| A second run assumes the conflict of DO NOTHING | `pipeline+repeated-keys`, `+repeated-keys-last` | 335, 19 | 581, 460 |
| A handler may catch an assumed duplicate | `function+caught-duplicates-last` | 25 | 598 |
| A missing entry of an index is assumed to stay so | `pipeline+missing-numbers` | 316 | 629 |
| A second run looks at its suspects before it draws | `pipeline+overdrafts-last` | 181 | 543 |
| An increment's subquery reads early | `pipeline+fee-from-tariff` | 11 | 572 |
| A list of keys is an increment of each | `pipeline+two-hot-in-a-list` | 13 | 231 |

The early reads and the overdrafts were measured on top of dry runs, and gained nothing without them: the old habit never tried a rank again once its transactions had read. The overdrafts even fell to 31 then.

## A read after the increment

A program may use its hot row as a mutex, so a read after the increment must see all that the row's earlier holders wrote. The read therefore made a lock of the increment, and waited for its predecessor's commit.

| Option | Verdict |
|---|---|
| Move the read before the increment | It would miss what the last holder wrote. Reasoned. |
| Glance at the row, and claim it unchanged with the commit's other claims | It keeps the early timestamp, and so takes a trip or two less. But it serves only rows that are read by their keys, and needs a new premise at the owners. Reasoned. |
| **Read at a guess, and have the commit validate the ranges** (`early_reads.rs`) | Built. SERIALIZABLE's check serves as it is, for scans too. All that was read holds from the guess to the commit, so it fits whatever the transaction goes on to do. |

Such a commit takes its timestamp after its claims, and then validates. Where no one else wants the row, a lock is quicker. So only a transaction that has added to a crowded row reads early.
One that can't go on so runs again with locks, and those like it don't try for half a second. That is a time and no count, since a count is paid off at the collapsed rate.

## The parts of a WITH

They lock their rows warily, and take a snapshot as soon as one is busy. At a hot row that was each time, and they never joined its chain. Each UPDATE is now planned as a statement by itself, and is an increment if all that have yet to lock their rows can be.
We first thought of keeping the statement wary. But its premises would then be refused at any busy row, and each second run would make the row busy for the next. So it is sent back from a wait, as a pipeline is.

A list of primary keys is made of such parts too, if one of its rows is crowded. A subquery reads early whether or not its statement's row is. We first asked that too, and gained nothing: a statement with a snapshot joins no chain, so it never heard of the crowd.

## Conflicts

One conflict made an INSERT with DO NOTHING lock its key first for 32 runs. So with 5% of repeats most did, and had their earlier rows to themselves. A second run can now assume the conflict, so the statement stops assuming only if over a third of its runs meet one.

## Afterwards

These runs are of `29e6245d`, which also has the dry runs, the wider increments and the lazy turns in rank. It was a dev build, and `8571ec1e` a release build. Three or four runs and some tests shared four cores, so the twin itself had between 499 and 720 a second.
**A share between 45% and 75% therefore decides nothing.** Every audit passed, on all three servers.

| Meet the goals | `8571ec1e` | `29e6245d` |
|---|---|---|
| `--each pipeline --gently` | 60 of 107 | 90 of 107 |
| `--each lazy --gently` | 60 of 104 | 82 of 104 |
| `--seed 41 --count 44`, from a cold start, with the twins and beside PostgreSQL | 15 of 48 | 39 of 48 |

After each of the six disturbances, the pipeline and the lazy transfer had 94% or more of their rate back 3 s later. Before, the pipeline had 2% after DDL, and the lazy one 6 to 11% after readers, duplicates or a restart.
With no delay we tried only six spellings. Five had 72% of their twin's rate or more, and twice PostgreSQL's or nearly. `function+default-clock` had 22%, and half of PostgreSQL's.

### What still misses

| Kind | Such as | Of its twin | Cause |
|---|---|---|---|
| It takes the time after its increment | `pipeline+default-clock`, `+uuidv7` | 4% | Times are promised in the order of the row's holders, and only ids have ranks. |
| A function call between BEGIN and COMMIT in requests of their own, under `lazy` | `lazy-call` | 7% | By its counters, the call joins the row's chain for its draw, and must then answer. Not traced. |
| A lazy transfer reads, takes the time, or has a savepoint | `lazy+tariff-after-the-fee`, `+all-protected` | 3 to 12% | Its client hears the answer, so no commit could validate it: see [the turns](turns-in-rank.md). A list of keys or a subquery counts as a read there. |
| An UPDATE with FROM | `pipeline+fee-by-join` | 2% | It is no increment. |
| A list of hot rows | `pipeline+two-hot-in-a-list` | 1%, and 46% in another run | It is an increment only while a row counts as crowded. A list that locks its rows need not join a chain, and so may never hear of the crowd. |
| The start of a load that reads after its increment | `function+tariff-after-the-fee+second-serial` | 7% at 3 to 5 s; a like one had 93% at 7 s | The first transaction of each client reads in place, since the row is not yet crowded. They pass at about 25 a second, so more clients take longer. |
| A Sync after each statement | `pipeline+sync-each` | 2% | Each answer is sent before the next request begins, so the row is locked as for a client that waits. |
| A savepoint catches one transfer's error in twenty | `pipeline+caught-duplicates-first`, `-last` | 16 to 20% | Its client has heard of the transaction, which can then have no rank. |
| It commits though a guard after the fee has failed | `pipeline+failing-guard-after-the-fee` | 11% | Only a rollback can verify that finding. |
| A WITH whose refusal or whose reading part comes after the fee | `with+hot-payee+overdrafts`, `with+returning-payers-balance` | 27%, 1% (on an earlier build) | Those parts lock, and the earlier increments become locks too. |
| It reads the payer after its id | `pipeline+payer-read-last` | 51% | It has added to that row, so it goes by the chain. |
| DO | `do+coalesce` | 30 to 56% | Each is compiled anew, at four to seven times the CPU, and needs a dry run. |
| REPEATABLE READ and SERIALIZABLE | `pipeline+serializable` | 1% | An update there depends on its row's version. PostgreSQL fails all but one too. |

### Seed 41

| Spelling | `8571ec1e` (of its twin) | `29e6245d` | PostgreSQL 18 with two standbys |
| --- | --- | --- | --- |
| `simple+record-by-select+default-clock` | 14 (2%) | 19 (4%) | 44 |
| `function+default-clock` | 21 (3%) | 19 (4%) | 44 |
| `lazy-call+payer-locked-first+repeated-keys-last+id-before-too` | 7 (5%) | 9 (6%) | 18 |
| `lazy-call+rollbacks+lock-timeout+payer-read-first` | 8 (5%) | 11 (7%) | 19 |
| `function+tariff-after-the-fee+second-serial` | 16 (3%) | 34 (7%) | 44 |
| `lazy-call+comment-first+rare-tariff-after-the-fee+caught-overdrafts` | 10 (6%) | 11 (7%) | 24 |
| `pipeline+keys-to-accounts+caught-duplicates-last+rare-second-id` | 14 (2%) | 81 (16%) | 40 |
| `do+hot-after-the-id+repeated-keys+comment-last` | 25 (4%) | 151 (30%) | 48 |
| `do+coalesce` | 31 (5%) | 278 (56%) | 44 |
| `function+accounts-in-one-update` | 279 (43%) | 314 (63%) | 44 |
| `deferred+payer-locked-first` | 158 (82%) | 110 (64%) | 11 |
| `simple+deferred-trigger` | 25 (4%) | 339 (68%) | 43 |
| `pipeline+two-hot` | 4 (1%) | 364 (73%) | 45 |
| `lazy+payee-by-number+debit-last` | 5 (3%) | 117 (73%) | 7 |
| `do+overdrafts-last+idempotency-key/procedure+all-protected+second-serial+tariff-first` | 21 (3%) | 368 (74%) | 23 |
| `lazy+numeric` | 9 (6%) | 122 (76%) | 10 |
| `deferred+missing-payees+payer-read-last+rollbacks` | 161 (83%) | 140 (81%) | 9 |
| `pipeline+id-between-too+second-id` | 18 (3%) | 427 (86%) | 44 |
| `function+overdrafts-last+caught-duplicates-last` | 23 (4%) | 429 (86%) | 47 |
| `simple+missing-payees` | 584 (90%) | 436 (88%) | 44 |
| `lazy+uuid+second-serial+keys-to-accounts` | 8 (5%) | 141 (88%) | 11 |
| `procedure+id-before-too` | 34 (5%) | 451 (90%) | 45 |
| `deferred+indexed-history` | 190 (98%) | 159 (92%) | 10 |
| `simple+identity+comment-last` | 635 (98%) | 458 (92%) | 44 |
| `pipeline+partitioned-history+rollbacks+upsert/simple+advisory-lock` | 240 (37%) | 461 (93%) | 45 |
| `lazy+debit-last+upsert` | 5 (3%) | 151 (94%) | 8 |
| `function+two-columns+partitioned-history+partitioned-accounts` | 704 (108%) | 485 (97%) | 45 |
| `pipeline+failing-guard/function+repeated-keys` | 326 (50%) | 488 (98%) | 46 |
| `deferred/pipeline` | 100 (100%) | 126 (100%) | 20 |
| `pipeline` | 649 (100%) | 499 (100%) | 45 |
| `lazy` | 159 (100%) | 160 (100%) | 15 |
| `deferred` | 194 (100%) | 172 (100%) | 15 |
| `lazy+key-to-hot` | 8 (5%) | 162 (101%) | 10 |
| `pipeline+idle-trigger+missing-numbers+debit-last` | 10 (2%) | 514 (103%) | 44 |
| `pipeline+returning-payers-balance` | 375 (58%) | 530 (106%) | 45 |
| `deferred+two-columns+debit-last` | 192 (99%) | 184 (107%) | 8 |
| `function+returning-payers-balance` | 357 (55%) | 561 (113%) | 45 |
| `pipeline+returning-hot-key+duplicates-first+comment-last` | 84 (13%) | 588 (118%) | 46 |
| `function+hot-twice+rare-tariff-after-the-fee` | 33 (5%) | 607 (122%) | 44 |
| `lazy+after-readers+fee-by-trigger` | 217 (136%, then 99%) | 202 (126%, then 97%) | 17 |
| `pipeline+idempotency-key+two-columns+comment-first` | 82 (13%) | 613 (123%) | 45 |
| `procedure+identity+after-restart+hot-payee` | 14 (2%, then 125%) | 705 (141%, then 99%) | 43 |
| `with+comment-first+identity` | 11 (2%) | 720 (144%) | 45 |
| `function+literals+caught-duplicates-first+uuid` | 821 (127%) | 736 (148%) | 44 |
| `simple+three-hot-in-any-order+uuid` | 869 (134%) | 736 (148%) | 0 |
| `pipeline+cached-id` | 848 (131%) | 745 (149%) | 45 |
| `simple+cached-id+one-of-two-hot+policy` | 336 (52%) | 848 (170%) | 90 |
| `deferred+statement-trigger+some-entries+returning-hot-key/function+id-before-the-fee` | 13 (13%) | 264 (209%) | 14 |
