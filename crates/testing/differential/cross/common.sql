-- What every cell has before its table. Old rows have the even ids, and new ones the odd.
CREATE VIEW source AS
SELECT i, 2 * i - 1 AS id, i AS account, (i % 97 + 1)::bigint AS amount,
       rpad(i::text, CASE i WHEN {rows} - 1 THEN {widest} ELSE {width} END, 'x') AS note
FROM generate_series(1, {rows}) i;
CREATE TABLE rates (id int PRIMARY KEY, rate bigint, label text);
INSERT INTO rates SELECT i, i + 1, 'rate ' || i FROM generate_series(0, 9) i;
CREATE TABLE log (event text, id bigint, amount numeric);
CREATE FUNCTION record_row() RETURNS trigger LANGUAGE plpgsql
AS 'BEGIN INSERT INTO log VALUES (TG_OP, coalesce(NEW.id, OLD.id), NEW.amount); RETURN NULL; END';
