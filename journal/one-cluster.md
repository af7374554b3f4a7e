# Staying with one cluster

The test of the operator's tools found four losses with one root. Sites share a secret, and the secret was all that a tool's question showed.
There are three ways to be in the wrong cluster, and no single fact tells them all.

| The other cluster | Has the same | What tells it |
|---|---|---|
| Another site, or one made anew | secret, perhaps addresses | Its id |
| The original of a copy | secret and id | Its addresses |
| The same one, put back to older disks | secret, id and addresses | What it lacks |

**The id.** Comparing it in each tool leaves a gap between the look and the act. So every question names the asker's cluster in its greeting (`admin.rs`), and
the callee hangs up. A store tells anyone its status, and the book turns a foreign one into an error. A check in the handshake was considered, but leases,
consensus and replicas compare ids themselves, and need the link to say which directory is wrong.

**The addresses.** These were weighed, and only the last was built.

- *Refuse to start a store whose twin runs.* That forbids rehearsals on copies, which the manual allows.
- *Let the copy enter its addresses in its map.* The first guess. Stores do so one by one, so for a moment, or for good if a disk was not copied, the map leads to both clusters.
- *Give a copy a new id.* The id is in every store's journal and in the names of backups, and a cluster that has only moved must keep it.
- *Stores tell where they have their peers* (`routes.rs`). That holds from a store's first answer, and stores nothing. A proxy is told from a copy by the address that the store behind it gives as its own.

That left a copy with a short list, which was at first refused only if its twin ran. A twin that is down proves nothing, though. What a store does know is that it is not
where its map says. From then on it believes no address on its disk (`store/displacement.rs`).

**What it lacks.** Demanding that a turn's number follow the lane's would do for a standby. But a restore's lanes skip numbers, and a lost lane of pages gets no further turn.
So a turn names the latest confirmed turns of its run, in any lane. Naming only the last would not do, since answers come in another order than commits.

**A new process.** It took the cluster of whoever answered, since a list whose other stores are down looks like one whose other stores have moved away.

| Option | What decided |
|---|---|
| Require an id everywhere | Command lines that work must go on working |
| Write the id into the secret's file, or beside it | Sites share that file, and a node keeps nothing on disk |
| Require most of the list to answer | One store that remains must do, and `status` and `accept-loss` are needed when most are down |
| **Require the cluster to know most of the list, or else `--cluster`** (`adoption.rs`) | A map keeps removed stores' addresses, and a store that was started with the old list still has that. A foreign store knows neither |

**Between stores.** They named no cluster, since replicas compare theirs. But an empty one has none to compare. Now `connect` names it in every greeting, and an empty lane is told which map to take,
since release 0.6 names none. Consensus still gives a foreigner its record, and nothing else: hanging up would leave a store with the wrong directory waiting, where it now says so and exits.

**`up`.** Storing the id at `init` would miss older directories, and refuse one whose stores' disks were replaced on purpose. So each `up` asks the stores that it runs, and then starts the nodes.
Its stores get no flag: they start before the id exists, and are found again by their arguments.

## What remains

- A store of release 0.6 names no cluster to the control plane.
- Without `--cluster`, a list means the cluster that has taken over most of its addresses, or that once had them and still has one.
- A restore's pages go straight to the stores. If the disks are copied and put back around the writing of a file, with no turn confirmed in between, nothing shows it.
- A copy that has entered its addresses in its map is no longer displaced. If one of its stores never ran, the map still has the original's address for that one, so its lists must stay whole.
