# A request waited for a row that only a made-up id had picked

Area: fast-paths. Kind: wrong. Outcome: fixed.

A tester found it in an unreleased build. A payment that picked a row by its id, between two draws, waited for the row of the id 1. If that had a crowd, its holder could get a 40P01 that no program had made.

**Cause.** A dry run's steps are reserved before any real id exists, and a crowd exempts its waiters from being sent back. A dry run also waited for a closed table.

**Fix.** Such a reservation is sent back from any row that stands still, and after an eighth of a statement's timeout. A dry run waits for no table.

**Test.** `ranked_draws::a_made_up_id_leads_to_no_wait_no_record_and_no_count`.
