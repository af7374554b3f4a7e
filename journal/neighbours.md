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
