CREATE TABLE calls (place integer, value integer);
CREATE FUNCTION logged(place integer, value integer) RETURNS integer LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO calls VALUES (place, value); RETURN value; END';
-- A planner may put the bodies of these in place of their calls.
CREATE FUNCTION twice(n integer) RETURNS integer IMMUTABLE LANGUAGE sql AS 'SELECT n + n';
CREATE FUNCTION ignored(n integer) RETURNS integer IMMUTABLE STRICT LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION passed_on(n integer) RETURNS integer LANGUAGE sql AS 'SELECT logged(0, n)';
