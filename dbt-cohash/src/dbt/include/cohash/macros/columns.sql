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
  {% for view in views %}
    {% do check_view_model(view, relation) %}
    {% do scripts.append(get_restore_view_sql(view)) %}
    {% do grants.append(adapter.list_grants(view)) %}
  {% endfor %}
  {% for view in views | reverse %}
    {% do run_query('drop view ' ~ view) %}
  {% endfor %}
  {% do caller() %}
  {% for view in views %}
    {% set error = adapter.try_statement(scripts[loop.index0]) %}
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

{% macro get_restore_view_sql(view) %}
  {% set oid = quote_text(view.include(database=false) | string) ~ '::regclass' %}
  create view {{ view }} as {{ run_query('select pg_get_viewdef(' ~ oid ~ ')')[0][0] }}
  ;
  {% for column_name, comment in run_query('select attname, description from pg_description'
      ~ ' left join pg_attribute on attrelid = objoid and attnum = objsubid where objoid = ' ~ oid) %}
    comment on {{ 'column ' ~ view ~ '.' ~ adapter.quote(column_name) if column_name else 'view ' ~ view }} is {{ quote_text(comment) }};
  {% endfor %}
{% endmacro %}
