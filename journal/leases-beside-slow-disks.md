# Leases while an entry is slow to commit

A grant named the revision of its voter's whole log, and counted only for a node that had seen as much. Nodes see only committed states. So no lease was renewed
while any entry was being synced, and with syncs of 0.6 s one join ended every open transaction ([the bug](bugs/join-on-slow-disks-ends-every-lease.md)).
That rule bought one property: a node with a lease has seen every state that was committed before it asked.

| Option | Verdict |
|---|---|
| The leader vouches that the entry is not committed yet | It keeps the property, but leases would again depend on a leader, and on one whose disk is slow. Not built. |
| Nodes take uncommitted states | They would act on views that may be undone. Not built. |
| **A grant names the last revision that its voter knows to be committed** | Built. |

[An earlier entry](leases-from-the-stores.md) guessed that something relies on the property. A reading of every use of the lease found nothing: each asks only whether this node is still a member.
Nor could a use rely on it unawares. A lease runs for 250 ms after it was asked for, so a node has always served for that long on a view that was out of date.
A new view takes effect through the barriers of its epoch, which every member must reach.

That an evicted node's lease is over does not rest on revisions. A voter still grants only to members of its whole log, and still waits out its grants before it acknowledges.
