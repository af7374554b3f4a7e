-- What d6ca74a0 ran before it wrote old-classes.tar.gz, with `tidepool backup --to archive`.
CREATE EXTENSION citext;
CREATE TABLE padded AS SELECT 'a'::varchar AS k;
CREATE TABLE cased AS SELECT 'a'::citext AS k;
CREATE TABLE twins AS SELECT unnest('{a,"a "}'::varchar[]) AS k;
CREATE TABLE parents AS TABLE cased;
CREATE UNIQUE INDEX ON padded (k bpchar_pattern_ops);
CREATE UNIQUE INDEX ON cased (k text_pattern_ops);
CREATE UNIQUE INDEX ON twins (k bpchar_pattern_ops);
CREATE UNIQUE INDEX ON parents (k text_pattern_ops);
CREATE TABLE children (k citext REFERENCES parents (k));
CREATE TABLE split (n int, k varchar) PARTITION BY LIST (n);
CREATE TABLE whole PARTITION OF split DEFAULT;
CREATE UNIQUE INDEX ON split (n, k bpchar_pattern_ops);
INSERT INTO split VALUES (1, 'a');
CREATE VIEW guarded WITH (security_barrier, security_invoker) AS TABLE padded WITH CHECK OPTION;
