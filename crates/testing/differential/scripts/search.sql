-- Full text search.
SELECT to_tsvector('The quick brown foxes jumped over the lazy dogs'' kennels, generously');
SELECT to_tsvector('simple', 'Paid 1,250.00 EUR to bob.smith@mail.example.com on 2024-03-01 (ref AB-12x/7)');
SELECT to_tsvector('See https://example.com:8080/a/b?c=1 or /usr/local/x.txt, v1.2.3, -1.5e+3 and well-known café-crème');
SELECT to_tsvector('<p class="a">Hello &amp; <b>world</b></p><script>hidden()</script><!-- no --> end');
SELECT to_tsvector('english', '{"a": "fat cats", "b": ["the", "rats", 1]}'::jsonb), jsonb_to_tsvector('{"a": "cats", "b": 12}', '["key", "numeric"]');
SELECT to_tsvector('nonsense', 'a');
SELECT $$ 'b c':3A,1 a:2b,2 'it''s' \: $$::tsvector, 'a:1'::tsvector || 'a:1 b:2C', strip('a:1'), length('a b'::tsvector);
SELECT 'a:0'::tsvector;
SELECT setweight('a:1 b:2', 'A'), setweight('a:1 b:2', 'B', '{b}'), ts_delete('a b', 'a'), ts_filter('a:1A b:2', '{a}');
SELECT tsvector_to_array('b a'), array_to_tsvector('{b,a,b}');
SELECT * FROM unnest('a:1A,2 b'::tsvector);
SELECT 'a & !(b | c:*AB) <2> d <-> (e <-> f)'::tsquery, numnode('a & b'), 'a'::tsquery && 'b' || !!'c'::tsquery, tsquery_phrase('a', 'b', 3);
SELECT 'a b'::tsquery;
SELECT to_tsquery('fat <-> the <-> cats & !(a | dogs:*)'), plainto_tsquery('The Fat Rats'), phraseto_tsquery('the cat of the house');
SELECT websearch_to_tsquery('"sad cats" or fat -rat & (well-known'), websearch_to_tsquery('simple', 'or a or');
CREATE TABLE memos (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED);
CREATE INDEX ON memos USING gin (words);
CREATE INDEX memos_simple ON memos USING gin (to_tsvector('simple', body));
CREATE INDEX ON memos USING gin (to_tsvector(body));
SELECT pg_get_indexdef('memos_simple'::regclass) LIKE '%(to_tsvector(''simple''::regconfig, body))';
INSERT INTO memos VALUES (1, 'Refund of the shipping fees'), (2, 'Fees for shipping, and more fees'), (3, 'Monthly interest'), (4, NULL);
SELECT id FROM memos WHERE words @@ to_tsquery('english', 'fee & ship') ORDER BY id;
SELECT id FROM memos WHERE words @@ 'refund | interest' ORDER BY id;
SELECT id FROM memos WHERE words @@ 'ship <-> fee | month:*' ORDER BY id;
SELECT id FROM memos WHERE words @@ '!fee' ORDER BY id;
SELECT id FROM memos WHERE to_tsvector('simple', body) @@ 'fees' AND body @@ 'shipped' ORDER BY id;
SELECT id, ts_rank(words, q), ts_rank(words, q, 33), ts_rank_cd(words, q), ts_rank_cd('{1,1,1,1}', words, q, 6), ts_headline(body, q) FROM memos, to_tsquery('fee & ship') q ORDER BY id;
SELECT ts_headline('english', body, 'fee', 'StartSel=[, StopSel="] ", MaxWords=3, MinWords=1') FROM memos ORDER BY words;

-- ctid, as far as it tells rows apart.
CREATE TABLE copies (a int);
INSERT INTO copies SELECT i % 3 FROM generate_series(1, 12) i;
DELETE FROM copies WHERE ctid IN (SELECT ctid FROM copies WHERE a = 0 LIMIT 2);
DELETE FROM copies WHERE ctid = ANY (ARRAY(SELECT ctid FROM copies WHERE a = 1 LIMIT 1 FOR UPDATE SKIP LOCKED));
DELETE FROM copies x USING copies y WHERE x.a = 2 AND x.a = y.a AND x.ctid > y.ctid;
DELETE FROM copies WHERE ctid NOT IN (SELECT min(ctid) FROM copies GROUP BY a);
SELECT a FROM copies ORDER BY a;
