# Restored intents gave a needless 40001

Area: backups. Kind: promise. Outcome: fixed.

Listed without a script, and confirmed by reading. An intent stores when its base was written. In a restored cluster that is the source's timestamp, which may be above every snapshot, so REPEATABLE READ took
the row for changed.

A base is older than its intent, so the timestamp is now read as no later than that.

Test: `intent::tests::a_restored_intent_has_no_base_that_is_newer_than_itself`. A cluster would sweep the intents within seconds.
