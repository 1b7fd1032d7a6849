# `format_type` gave names that declare other types

- **Found by** a model, testing an earlier fix.
- **Symptom.** A dbt model could not widen a column under a view with a delegated grant, if the view had a `bpchar` column or an array such as `varchar(3)[]`.
- **Cause.** The adapter declares the view's columns by `format_type`. That returned `character`, which means `char(1)`, and `atttypmod` omitted the modifier of an array's elements.
- **Fix.** Both now follow PostgreSQL: `bpchar`, and `character varying(3)[]`.
- **Cost.** None.
- **Tests.** The scenario `format_type_declares_view_columns.test`, and `dbt_bpchar_view_blocks_column_change.py`.
