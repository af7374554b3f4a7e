//! Updates that find no row, or none that matches, behind an increment that serves as a mutex.
//!
//! Whoever holds the first row finds just one of rows 2 and 3, and a key in just one of rows 4 and 5.
//! Rows 6 and 7 count alike, though the guard of the first one's increment always fails.

use crate::sql::client::{Client, Result};
use crate::sql::connection::sql;

pub const SCHEMA: &str = "\
CREATE TABLE hatches (id int PRIMARY KEY, passes bigint NOT NULL, keys int NOT NULL);

INSERT INTO hatches VALUES (1, 0, 0), (2, 0, 0), (4, 0, 1), (5, 0, 0), (6, 0, 0), (7, 0, 0);

CREATE TABLE passages (id bigserial PRIMARY KEY);

CREATE FUNCTION pass(way int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE count int := 0;
BEGIN
    UPDATE hatches SET passes = passes + 1 WHERE id = 1;
    FOR hatch IN 0..1 LOOP
        IF way < 4 THEN
            UPDATE hatches SET passes = passes + 1 WHERE id = 2 + hatch;
        ELSE
            UPDATE hatches SET passes = passes + 1 WHERE id = 4 + hatch AND keys >= 1;
        END IF;
        count := count + FOUND::int;
    END LOOP;
    IF way % 4 >= 2 THEN
        INSERT INTO passages DEFAULT VALUES;
    END IF;
    IF way % 2 = 1 AND count = 1 THEN
        RAISE check_violation;
    ELSIF way % 2 = 1 THEN
        RAISE 'it has passed % hatches', count;
    END IF;
    RETURN count;
END $$;

CREATE FUNCTION swap_hatches() RETURNS int LANGUAGE plpgsql AS $$
DECLARE was int;
BEGIN
    PERFORM FROM hatches WHERE id = 1 FOR UPDATE;
    DELETE FROM hatches WHERE id IN (2, 3) RETURNING id INTO STRICT was;
    INSERT INTO hatches VALUES (5 - was, 0, 0);
    UPDATE hatches SET keys = 1 - keys WHERE id IN (4, 5);
    RETURN 1;
END $$;

CREATE FUNCTION turn_wheel() RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    UPDATE hatches SET keys = CASE WHEN keys < 0 THEN keys + 1 ELSE abs(keys) + 1 END WHERE id = 6;
    UPDATE hatches SET keys = keys + 1 WHERE id = 7;
    RETURN 1;
END $$;";

impl Client {
    pub(super) async fn pass_hatch(&mut self) -> Result {
        self.expected = &["23514"];
        let statement = match self.random.below(14) as i64 {
            13 => "select (min(keys) = max(keys))::int from hatches where id > 5".into(),
            11.. => "select turn_wheel()".into(),
            8.. => "select swap_hatches()".into(),
            way => sql("select pass($1)", [way]),
        };
        let count = self.value(statement).await?;
        self.require(count == 1, "hatch", || format!("the answer is {count}, and not 1"));
        Ok(())
    }
}
