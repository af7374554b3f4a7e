# Applications went on writing to the source after the cutover

Area: moving. Kind: loss. Outcome: fixed.

Shown by `moving/cut_over_leaves_the_source_writable.py`.

**Cause.** Read-only was only a default, which `BEGIN READ WRITE` overrides. A sibling: any session that called itself `tidepool import` was spared.

**Fix.** The cutover also sets the database's connection limit to 0, ends logins that are under way, and spares only its own role. It refuses while a subscription is enabled. No setting of PostgreSQL keeps a superuser from writing, so it names those whose sessions it ended, and its last line says who is still admitted. [Triggers now refuse their writes](superuser-wrote-to-the-closed-side.md).

**Test.** In `cluster/importing.rs`: `no_application_writes_to_the_source_after_the_cutover`.
