# A sequence went backwards after a cancelled draw

Area: fast-paths. Kind: wrong. Outcome: fixed.

The test of the core under faults found it, with `sequence_goes_back_after_a_cancelled_draw.py`: `nextval` gave 33, and then 1. After ALTER SEQUENCE it gave 33 again.

**Cause.** A lock kept the dispenser's stocks in order. A timeout freed it while its holder's stock was still on its way, and that stock then replaced a later one.

**Fix.** The dispenser counts its stocks. A stocker reads the count before it takes values out of the row, and its stock is refused if the count has changed.
So each stock that is taken was drawn after the last one arrived, whatever happens to the lock. Comparing values would not do for a sequence that cycles.

**Test.** `dispenser::a_stock_that_another_has_overtaken_is_refused`, which fails without the comparison.

**Cost.** One more round trip for a stock that is taken ahead. A refused stock leaves a gap.
