# Code run by REFRESH or REINDEX left traps in the superuser's connection

Area: privileges. Kind: security. Outcome: fixed.

Shown by `privileges/maintenance_plants_objects.py`. A temporary view or a prepared statement ran the owner's code
later, as the superuser.

**Cause.** Only deferred triggers and held cursors asked whether the work was restricted.

**Fix.** `Host::act_as` is the one way to take on another role, and says whether the work is restricted. If so, every
temporary object, PREPARE, DEALLOCATE, CLOSE, DISCARD, LISTEN and UNLISTEN is denied.

**Test.** `rights.sql` in the differential scripts, which differed from PostgreSQL there on the older build.
