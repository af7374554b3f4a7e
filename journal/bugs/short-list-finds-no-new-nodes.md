# After `add-stores`, a running backup and an old store's console never heard of new nodes

Area: backups. Kind: stop. Outcome: fixed.

Newly found, by reading. Two fixes met, and `01ec486` does not have it. A `backup --follow` that ran through `add-stores` stopped
archiving once the nodes had been restarted. The console of a store that still had the short list could check no password.

**Cause.** One fix let a backup go on with its short list. The other refused such a list in `ask_stores`, by which a tool also learns who
the members are. The first fix's test still passed, because a tool that can't renew its list of members keeps the old one, and one of those lived.

**Fix.** The members are learnt from the voters, who are in every list. A backup, a restore or a standby checks its list once, when it starts.

**Test.** `archives::a_backup_and_a_console_that_list_only_the_first_stores_find_new_nodes`, seen to fail on `26ad91b`.
