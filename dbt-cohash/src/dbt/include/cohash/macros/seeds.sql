{# A seed is small, so it is replicated by default, and joins locally with every table. #}
{% macro cohash__create_csv_table(model, agate_table) %}
  {% set sql %}
    create table {{ this }} (
      {%- for name in agate_table.column_names %}
        {{ adapter.quote_seed_column(name, config.get('quote_columns')) }}
        {{ config.get('column_types').get(name) or adapter.convert_type(agate_table, loop.index0) }}
        {{- ',' if not loop.last }}
      {%- endfor %}
    ) {{ get_distribution_clause('replicated') }}
  {% endset %}
  {% call statement('create_seed') %}{{ sql }}{% endcall %}
  {{ return(sql) }}
{% endmacro %}

{# A full refresh drops the table and its views first, which a bad row must undo. #}
{% macro cohash__reset_csv_table(model, full_refresh, old_relation, agate_table) %}
  {% do adapter.begin_transaction() %}
  {{ return(default__reset_csv_table(model, full_refresh, old_relation, agate_table)) }}
{% endmacro %}

{% macro cohash__load_csv_rows(model, agate_table) %}
  {% set sql %}
    copy {{ this }} ({{ get_seed_column_quoted_csv(model, agate_table.column_names) }}) from stdin
  {% endset %}
  {% set table_columns = adapter.get_columns_in_relation(this) %}
  {% set columns = [] %}
  {% for name in agate_table.column_names %}
    {% set stored_name = name | lower if config.get('quote_columns') is false else name %}
    {#- COPY reports a column that does not exist. #}
    {% do columns.append(table_columns | selectattr('name', 'eq', stored_name) | first or api.Column(name, 'text')) %}
  {% endfor %}
  {% do adapter.copy_rows(sql, agate_table, columns, config.get('delimiter')) %}
  {{ return(sql) }}
{% endmacro %}
