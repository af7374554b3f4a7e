# A second id in one transfer of a hundred took the rate to a twentieth

Area: stalls. Kind: promise. Outcome: fixed.

A tester found it. `rare_second_id_ends_the_sharing_of_a_hot_row.py` shows it.

**Cause.** A transfer ranked only if its first statement's habit was trusted. One with other draws cost 160 of that trust, and a usual one earned 1. Without ranks each took the hot row for itself, so the trust came back at the collapsed rate.

**Fix.** A request finds its own draws by a dry run, and the habit only spares that ([the design](../courses.md)).

**Test.** `ranked_draws::each_request_ranks_by_its_own_course_whatever_came_before_and_leaves_no_gap`.

**Cost.** A transfer whose draws differ from the last three's runs its SQL twice.
