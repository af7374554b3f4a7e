-- What 01ec486 ran before it wrote old-rows.tar.gz, with `tidepool backup --to archive`.
CREATE TABLE payees (name text COLLATE "C", is_word bool GENERATED ALWAYS AS (name ~ '^\w+$') STORED);
INSERT INTO payees VALUES ('Müller');
CREATE TABLE names (name text COLLATE "C") PARTITION BY LIST ((name ~ '^\w+$'));
CREATE TABLE words PARTITION OF names FOR VALUES IN (true);
CREATE TABLE others PARTITION OF names FOR VALUES IN (false);
INSERT INTO names VALUES ('Müller');
