# Object ids end at 2^31, and are never used again

Area: hangs. Kind: stop. Outcome: left.

Listed without a script. Every object takes ids from one counter, temporary tables too, and at its end no object can
be created.

It is left. Wrapping around needs to know every id in use, also those of other connections' temporary objects, which
no node knows. And loading the catalog relies on a type's id being higher than those of its fields' types.

Test: `catalog/tests/object_ids.rs`, which is expected to fail.
