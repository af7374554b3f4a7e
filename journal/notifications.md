# A notification is a row

Job queues such as Procrastinate, and outboxes such as Cala's, sleep on LISTEN. A worker on one node
must wake when a job is committed on another, and must not wake for a job that was rolled back.

| Option | Why not, or why |
|---|---|
| Send a message after the commit | The sender can die between the two. The job is then there, and no one hears of it. |
| Put it in the commit record, and have every node read every log | Each node would read all commits, for the sake of a few. |
| One shared queue, as PostgreSQL has | All notifiers would append to one page, and readers would have to agree on what may be deleted. |
| **A row in the inbox of each node that listens** | It is as atomic and durable as any write, with no new protocol. Only its reader deletes it. |

Only the last was built. The others were turned down on paper, and have no numbers.

Two things needed care. A NOTIFY that races the first LISTEN on a channel must either be delivered
or commit before the LISTEN does. The channel has a table lock for that, as a table has for DDL. And
most triggers that notify have no listener, so the list of listeners is cached like the catalog: such
a NOTIFY writes nothing and sends nothing.

The price is that a node polls its inbox, every 10 ms while anyone listens on it. A hint from the
sender would cut that delay, and would not need to be reliable. It is not built.

The inbox of an evicted node stops being filled. Its listeners are disconnected, because clients
already reconnect and look for missed work, and silence would leave them waiting for ever.
`tests/cluster/notifications.rs` tries this with failing nodes.
