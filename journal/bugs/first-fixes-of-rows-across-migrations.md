# The first fixes of rows and catalogs across migrations left or made four bugs

Area: schema-changes. Kind: wrong. Outcome: fixed.

A test of the fixes of [row variables](row-variable-keeps-old-columns.md) and [dumps](dump-pairs-new-definitions-with-old-rows.md) found them. Only the second was in a release.

| Script | Cause | Fix |
|---|---|---|
| `schema-changes/row_loses_a_replaced_column.py` | Fields were paired by column alone, so one that was added, filled and renamed was NULL. | A column with no counterpart takes the value of a dropped one of its name. |
| `schema-changes/field_keeps_the_scale_from_before_a_migration.py` | A row keeps its fields, so a value that was read into one after a widening was rounded. | The assigned field gets its present type. |
| `schema-changes/unused_array_of_rows_fails_its_routine.py` | Every array had to fit as soon as DDL came. | One that doesn't stays as it is, as a row does. |
| `schema-changes/serializable_reader_fails_after_a_look_at_the_catalog.py` | Any reader of the catalog counted as a dump, though drivers read it by themselves. | It must also have locked a table IN ACCESS SHARE MODE. |

**Tests.** The last steps of the scenarios `rows-across-migrations.txt` and `catalog-at-a-snapshot.txt`.

**Cost.** None.
