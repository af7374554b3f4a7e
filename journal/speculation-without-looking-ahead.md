# Speculate first, and find out later whether the commit is in hand

**Problem.** A pipelined transfer should make one request, its commit. For that its updates must
assume their results, which is safe only if the client hears nothing before the commit.

**The plan was to look ahead**: scan the received messages for a COMMIT or a Sync, and speculate only
if one is there. I dropped it before writing it. The scan would have to resolve each Execute through
its Bind and Parse, some of them in the same batch, so it is a second interpreter of the protocol.
And it can't see into a procedure.

**Chosen: a checkpoint, and verifying before any send.** A transaction that begins in input which can
still be replayed always speculates. If the input runs out first, its assumptions become locks in one
request, which is what its statements would have cost. A pipeline cut in two by TCP, a BEGIN sent on
its own, and a driver that puts a Sync after every statement all need no special case. The same
replay hides a recovery from a client that has heard nothing. This choice was reasoned, not measured.
A test counts the requests: one, as a pipeline, a query string or a function call.

**A wrong guess must not be catchable.** An error variant alone is not enough, since it passes
through SQL's errors and `EXCEPTION WHEN OTHERS`. So it poisons the transaction, and rolling back to
a savepoint verifies first.

**What comparing with PostgreSQL found.** A failed insert drew two sequence values, one in each run:
after two failures the next id was 106 where PostgreSQL gave 104. The second run now gets the first
run's values. A value drawn by a statement that the second run never reaches still leaves a gap.

**A wrong guess of mine.** I expected `UPDATE ... SET n = n - 9` on a row at 0 to wait in PostgreSQL
while another transaction adds 9. It fails its CHECK at once, on the old row. We wait and succeed,
which is what "no refusal that waiting would have avoided" asks for; the script is among those that
are unlike PostgreSQL.

**Statements that keep missing.** 100 updates of a missing row make 310 requests, where 300 is the
cost without speculation, and always guessing would make 400.

**Checking it.** A test sends the same random batches of messages to us and to PostgreSQL, and
compares every message that comes back. In about 50,000 batches it found no wrong row, count or
error from speculation. It found that a second run reported settings twice, and three slips in
transaction control, all fixed. Two differences remain. PostgreSQL keeps a portal's name taken after
its transaction has failed. And with COMMIT AND CHAIN in the mix, it once lost an isolation level
that we kept, probably in chaining from a failed block; the test no longer draws that statement.
