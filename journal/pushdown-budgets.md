# An owner may decline a page

**Problem.** A page's owner ran a scan's filter and partial aggregates between other transactions'
operations, with no limit. A list of forbidden functions was meant to keep that short, and a read-only role
got round it twice. `concat` of ten constants made a summary of 240 MB from one page, which was too long for
a frame and aborted every owner. A `LIKE` that took 40 ms a row froze the owners until they were evicted.

| Option | Verdict |
|---|---|
| Forbid more functions | The list had already failed. Time depends on the data as much as on the function. |
| Run programs on other threads, and cancel them by message | Pages would have to be copied or shared, and the slow work would still use the owners' cores. |
| Fail the statement when the owner's budget is spent | Whether a query works would depend on the load. |
| **The owner returns the page's rows, and the reader does the work** | Built. |

The reader's session can already yield, be cancelled, count its memory and outlive a panic, so declining needs
no new mechanism. It also replaced the encoding of errors in answers: a page whose program fails is declined,
and the reader meets the error itself, in the order of the rows.

There are three limits. One call of a function is not begun if its arguments are large (`allowance.rs`). One
page gets a millisecond (`pushdown.rs`). One batch of input gets a millisecond for all its pages
(`programs.rs`), since a scan asks for up to 1,024 at once. After three declined pages an owner stops trying,
so a cancelled scan leaves almost no work behind. The forbidden list stays for functions that make much of
little, such as `repeat` and regular expressions.

**Frames.** Three things could outgrow a frame, and each now has a rule in place of an assertion.

- A message between nodes, such as a page that grew while it waited to move, is cut into frames of 256 KiB.
- A key that a client asks for is cut at four times the longest that can be stored. It compares with every
  stored key as before, so the answer is the same.
- A page takes no more installs once it is oversized and a write in flight may yet need its image.

Any other frame that is too long closes its link, and fails that request.
