# Merging sparse leaves

**The problem.** Only a leaf without rows left its tree. After a `DELETE` of nineteen rows in twenty, a scan visited as many
pages as before, and each page kept its entry in the stores' index and its place in a cache.

**Options.** Only the last was built; the others were rejected by reasoning.

- *Move the rows by a transaction, and retire the empty leaf.* Keys can't move: a row belongs where its key does.
- *Write the rows into the left neighbour first, and then retire the leaf.* Two owners must hold still together, and between the two writes
  a key is on two stored pages. Every rule about ghosts would need a second look.
- *Put the rows into the retired page, and let the heir take them when it absorbs.* It is still one write that counts, and absorbing can still be
  done again with the same result. The argument grew by four points (`compute/cache/README.md`).

**Three things that the first sketch lacked,** all found by reasoning before it ran:

- The retired page would keep its rows for ever, so no space would come back. It now drops them once the heir has written.
- If all leaves of a thinned table retire at once, every row goes through the first leaf, split after split, while readers wait. Choosing partners
  would take messages. Instead a leaf stays with a chance in proportion to its rows, by a hash of its number. Between two that stay there is about three fifths of a page.
- A split may cut off a small piece, which would be merged back, for ever. Only a fresh deletion now makes a leaf a candidate.

**One that a test found.** The head of an idle queue is sparse. It was merged, and the next taker, who knew where the head had been, paid a
detour. A leaf that takers have visited now stays until it is empty.

**One that the simulator found,** in one seed of 4,200 (`--seed 921893 --stack full`). A merge that is missed must be outranked, so a leaf may be merged only if
whoever loads its stored version sees that it is sparse, and that includes seeing a deletion. But the piece of a split remembered, in memory only, a deletion that
went to its neighbour. It was merged, the write reached one store, and the next owner used the leaf without writing it. That could have lost a commit. A merge now
needs a *forgotten* deletion, which every stored version shows in some form.

**Checked** by scenarios that crash at every third step of a merge, and by 1,500 seeds of the simulator with 9,439 merges. The model in
`crates/testing/models` has only empty leaves. Four bugs were planted, here and in [hollow pages](hollow-pages.md), and all were caught:

| Planted bug | Seed | Rule |
|---|---|---|
| merged-rows-dropped-early | 19 | snapshot |
| merge-not-outranked | 603 | retired |
| hollow-page-is-read | 18 | snapshot |
| outline-outlives-epoch | 217 | assertion |

**What stays.** A leaf above a quarter of a page is left alone. A leaf that is busy at its visit, or whose node dies first, waits for its next
deletion. Inner pages are not merged. A retired page keeps its fences for good, about 100 bytes.
