{# The merge strategy. MERGE cannot assign a column of the primary key, even its own value. #}

{% macro cohash__get_merge_sql(target, source, unique_key, dest_columns, incremental_predicates=none) %}
  {% set sql = default__get_merge_sql(target, source, unique_key, dest_columns, incremental_predicates) %}
  {% if not unique_key %}
    {{ return(sql) }}
  {% endif %}
  {% set settings = (config.get('merge_update_columns'), config.get('merge_exclude_columns'), dest_columns) %}
  {% set match_names = [unique_key] if unique_key is string else unique_key %}
  {% for column in list_primary_key_columns(target)
      if includes_column(default__get_merge_update_columns(*settings), column) and not includes_column(match_names, column) %}
    {% do check_unchanged_key(target, source, match_names, column, incremental_predicates) %}
  {% endfor %}
  {{ return(sql if get_merge_update_columns(*settings) else sql | replace('when matched then update set', '')) }}
{% endmacro %}

{% macro cohash__get_merge_update_columns(merge_update_columns, merge_exclude_columns, dest_columns) %}
  {% set key_columns = list_primary_key_columns(this) %}
  {% set names = [] %}
  {% for name in default__get_merge_update_columns(merge_update_columns, merge_exclude_columns, dest_columns) %}
    {% for column in key_columns if matches_column_name(column, name) %}
    {% else %}
      {% do names.append(name) %}
    {% endfor %}
  {% endfor %}
  {{ return(names) }}
{% endmacro %}

{% macro includes_column(identifiers, column) %}
  {% for identifier in identifiers if matches_column_name(column, identifier) %}
    {{ return(true) }}
  {% endfor %}
  {{ return(false) }}
{% endmacro %}

{# Fails if a matched row has a new value in a column of the primary key, which the merge would ignore. #}
{% macro check_unchanged_key(target, source, match_names, column, incremental_predicates) %}
  {% set sql %}
    select count(*) from {{ target }} as DBT_INTERNAL_DEST, {{ source }} as DBT_INTERNAL_SOURCE
    where DBT_INTERNAL_DEST.{{ adapter.quote(column.name) }} is distinct from DBT_INTERNAL_SOURCE.{{ adapter.quote(column.name) }}
      {% for name in match_names %} and {{ equals('DBT_INTERNAL_DEST.' ~ name, 'DBT_INTERNAL_SOURCE.' ~ name) }} {% endfor %}
      {% for predicate in incremental_predicates or [] %} and ({{ predicate }}) {% endfor %}
  {% endset %}
  {% if run_query(sql)[0][0] > 0 %}
    {{ exceptions.raise_compiler_error("merge cannot change the primary key column " ~ column.quoted
      ~ " of a matched row; use incremental_strategy='delete+insert'") }}
  {% endif %}
{% endmacro %}
