# A database's default role kept a standby from ending its readers

Area: backups. Kind: stop. Outcome: fixed.

The review of `69d893fa` found it, with `copies/database_role_disarms_the_standby.py`. One reader held up the standby, and `promote`, for good.

**Cause.** The tools' session took the role that ALTER DATABASE had set. So did that of an upgrade.

**Fix.** Both reset the role, and all timeouts. They keep the other settings, which an indexed function may read.

**Test.** `standby_sessions::the_role_of_the_database_does_not_keep_a_promotion_from_ending_readers`.

**Cost.** None.
