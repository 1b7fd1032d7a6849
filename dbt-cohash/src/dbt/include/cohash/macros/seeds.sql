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

{% macro cohash__load_csv_rows(model, agate_table) %}
  {% set sql %}
    copy {{ this }} ({{ get_seed_column_quoted_csv(model, agate_table.column_names) }}) from stdin
  {% endset %}
  {% do adapter.copy_rows(sql, agate_table) %}
  {{ return(sql) }}
{% endmacro %}
