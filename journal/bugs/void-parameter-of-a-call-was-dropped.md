# JDBC could not call a procedure with an OUT parameter, or called another

Area: statements. Kind: wrong. Outcome: fixed.

Found by an independent test of clients: `jdbc_cannot_call_a_procedure_with_out.py`. A CallableStatement got 42883. If there was an overload without the OUT parameter, that one ran.

**Cause.** The driver gives such a parameter the type `void`. It was left out of the call, which is right only for a function.

**Fix.** As an argument of CALL it has no type until the procedure gives it one.

**Cost.** None.

**Test.** `extended::a_void_parameter_stands_for_a_procedures_output`.
