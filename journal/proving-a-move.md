# A cutover or a return succeeds only with proof

**Problem.** The review of `69d893fa` showed many ways for the two sides to drift apart, and each ended in "done". To keep the pause short, only tables under 64 MB were compared, for a few seconds.
Neither log carries DDL, so the list of such causes can't be closed. Only the last option of each question was built, and none was timed on a large database.

| Question | Option | What decided |
|---|---|---|
| Comparing at a cutover | All tables in the pause | The pause would grow with the database |
| | **The large ones just before it, at one point of the log; 64 MiB in the pause** | The import can already hold the target at a snapshot's position. After that point a large table is trusted to the log, so a superuser's write to the target in that time is not seen |
| Comparing at a return | Before the pause | PostgreSQL's worker can't be stopped at a given position |
| | **All in the pause, in parallel, after saying how much** | It is plainly right. `--skip-comparison` trades the proof for time, table by table |
| A table that differs | Copy it over PostgreSQL's, unasked | tidepool's may be the wrong one, and the reason for going back |
| | **Refuse, open tidepool again, and give the steps to copy it** | PostgreSQL's own first copy needs no pause |
| Remembering what was done | A table that stays | It would be in every dump and every publication FOR ALL TABLES |
| | **Settings of the database** | They commit with the closing that they describe |
| Guarding roles | A check in each statement that touches one | There are many, and the cutover's undoing too |
| | **Read the roles before and after** | Nothing is forgotten, and a second database of the same server needs no consent |
| A column dropped on PostgreSQL too early | An event trigger there that puts a stand-in back | It would break a migration that then gives that name to another column |
| | **The manual's order, a refusal, and a remedy** | Nothing is lost meanwhile, since the slot keeps the changes |

**Wrong guesses.** That tidepool has `aclexplode`: `go-back` reads the text of the database's privileges instead. And that a lock on a table of the target would hold a cutover at its comparison:
it waits earlier, with the source still open, at `ALTER DATABASE ... OWNER`. The same statement runs in the pause, so waits for locks there now end after a minute.
