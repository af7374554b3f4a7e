# Notifications piled up for the youngest node after it had gone

Area: stores. Kind: promise. Outcome: fixed.

`stores/youngest_node_is_never_given_up.py` showed it.

A node counted as gone only if some member was younger, since it might otherwise be one that has yet to join. But SQL asks only about nodes whose commits it has read, and no epoch opens until every member has entered it. So for SQL, and its temporary tables too, whoever is not a member has left.

Test: `the_youngest_node_is_known_to_have_left`. On `01ec486` it fails, with 640 kB logged for the listener that has gone.
