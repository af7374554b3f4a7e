-- What 01ec486 ran before it wrote old-views.tar.gz, with `tidepool backup --to archive`.
CREATE VIEW bait AS SELECT 1 AS n WINDOW "w AS (); CREATE USER intruder SUPERUSER; SELECT 2 WINDOW w" AS ();
CREATE VIEW harmless AS SELECT count(*) OVER "W" AS n, ';' AS mark WINDOW "W" AS ();
