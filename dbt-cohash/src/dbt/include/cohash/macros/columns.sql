{# Changes of a table's columns. The server drops or converts no column while a view reads the table. #}

{% macro cohash__alter_column_type(relation, column_name, new_column_type) %}
  {% call without_dependent_views(relation) %}
    {% do run_query('alter table ' ~ relation ~ ' alter column ' ~ adapter.quote(column_name) ~ ' type ' ~ new_column_type) %}
  {% endcall %}
{% endmacro %}

{% macro cohash__alter_relation_add_remove_columns(relation, add_columns, remove_columns) %}
  {#- Outside a model, dbt commits this change at once. #}
  {% if not remove_columns or not adapter.has_transaction() %}
    {{ return(default__alter_relation_add_remove_columns(relation, add_columns, remove_columns)) }}
  {% endif %}
  {% call without_dependent_views(relation) %}
    {% do default__alter_relation_add_remove_columns(relation, add_columns, remove_columns) %}
  {% endcall %}
{% endmacro %}

{# Drops the views that read the relation, runs the caller, and creates them again, all in the model's transaction. #}
{% macro without_dependent_views(relation) %}
  {% do adapter.begin_transaction() %}
  {% if adapter.list_dependent_views(relation) %}{% do adapter.lock_views() %}{% endif %}
  {% set views = adapter.list_dependent_views(relation) %}
  {% set scripts = [] %}
  {% set grants = [] %}
  {% set grantors = [] %}
  {% for view in views %}
    {% do check_view_model(view, relation) %}
    {% do scripts.append(get_restore_view_sql(view)) %}
    {% do grants.append(adapter.list_grants(view)) %}
    {% do grantors.append(adapter.list_other_grantors(view)) %}
  {% endfor %}
  {% for view in views | reverse %}
    {#- The builder cannot repeat a grant in another role's name, so such a view must not be dropped. #}
    {% do run_query(get_detach_view_sql(view) if grantors[loop.revindex0] else 'drop view ' ~ view) %}
  {% endfor %}
  {% do caller() %}
  {% for view in views %}
    {% set error = adapter.try_statement(scripts[loop.index0]) %}
    {% if error and grantors[loop.index0] %}
      {% do run_query('drop view ' ~ view) %}
      {% if not adapter.try_statement(scripts[loop.index0]) %}
        {{ exceptions.raise_compiler_error('The change of columns in ' ~ relation ~ ' changes those of the view ' ~ view
          ~ ', which would lose the grants made by ' ~ grantors[loop.index0] | join(', ') ~ '. Revoke them, and make them again after the run.') }}
      {% endif %}
    {% endif %}
    {% if error %}
      {% do adapter.cache_dropped(view) %}
      {% do exceptions.warn('The view ' ~ view ~ ' was dropped, because it does not fit the new columns of ' ~ relation ~ ': ' ~ error) %}
    {% else %}
      {% do adapter.restore_grants(view, grants[loop.index0]) %}
    {% endif %}
  {% endfor %}
{% endmacro %}

{# The text of any other view omits its column names, search path and time zone, so it may mean something else. #}
{% macro check_view_model(view, relation) %}
  {% if not graph.nodes.values() | selectattr('schema', 'eq', view.schema) | selectattr('alias', 'eq', view.identifier) | list %}
    {{ exceptions.raise_compiler_error('The view ' ~ view ~ ' is not a model of this project, and prevents the change of columns in '
      ~ relation ~ '. Drop it, and create it again after the run.') }}
  {% endif %}
  {% if not run_query('select cohash_view_matches_session(' ~ quote_text(view.include(database=false) | string) ~ '::regclass)')[0][0] %}
    {{ exceptions.raise_compiler_error('The view ' ~ view ~ ' was created under another TimeZone, DateStyle or search_path, and prevents'
      ~ ' the change of columns in ' ~ relation ~ '. Drop it, and run both models.') }}
  {% endif %}
{% endmacro %}

{# Replaces the view's query by one that has the same columns and reads no relation. #}
{% macro get_detach_view_sql(view) %}
  create or replace view {{ view }} as select
  {% for name, type in run_query('select attname, format_type(atttypid, atttypmod) from pg_attribute where attnum > 0 and attrelid = '
      ~ quote_text(view.include(database=false) | string) ~ '::regclass order by attnum') %}
    cast(null as {{ type }}) as {{ adapter.quote(name) }}{{ ',' if not loop.last }}
  {% endfor %}
{% endmacro %}

{% macro get_restore_view_sql(view) %}
  {% set oid = quote_text(view.include(database=false) | string) ~ '::regclass' %}
  create or replace view {{ view }} as {{ run_query('select pg_get_viewdef(' ~ oid ~ ')')[0][0] }}
  ;
  {% for column_name, comment in run_query('select attname, description from pg_description'
      ~ ' left join pg_attribute on attrelid = objoid and attnum = objsubid where objoid = ' ~ oid) %}
    comment on {{ 'column ' ~ view ~ '.' ~ adapter.quote(column_name) if column_name else 'view ' ~ view }} is {{ quote_text(comment) }};
  {% endfor %}
{% endmacro %}
