# An upgrade after a TRUNCATE ended every slot

Area: feed. Kind: loss. Outcome: fixed.

Found by two tests of the upgrade from `69d893fa`: `upgrade_ends_every_slot_after_a_truncate.py` and `upgrade_loses_every_slot_after_a_truncate.py`.
If a TRUNCATE or rewrite was prepared, or not yet captured, all slots got 55000.

**Cause.** `Table` gained a field at its end. The catalog pads its rows with zeros for that, but a note of the feed has a list of tables in its middle.

**Fix.** The field is left out of a table's stored form, and the catalog's row keeps it after the table. The only other stored forms that embed
a definition are the feed's relations (a `Column`) and a view's triggers, and neither has changed.

**Test.** `the_last_release_is_understood_where_it_embedded_a_table`, in `catalog/src/stored.rs`, reads recorded tables without padding.

**Cost.** None.
