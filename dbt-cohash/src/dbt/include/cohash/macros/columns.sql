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
  {% set views = adapter.list_dependent_views(relation) %}
  {% set scripts = [] %}
  {% for view in views %}
    {% do check_view_model(view, relation) %}
    {% do scripts.append(get_restore_view_sql(view)) %}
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
    {% endif %}
  {% endfor %}
{% endmacro %}

{# The text of any other view omits its column names, search path and time zone, so it may mean something else. #}
{% macro check_view_model(view, relation) %}
  {% if not graph.nodes.values() | selectattr('schema', 'eq', view.schema) | selectattr('alias', 'eq', view.identifier) | list %}
    {{ exceptions.raise_compiler_error('The view ' ~ view ~ ' is not a model of this project, and prevents the change of columns in '
      ~ relation ~ '. Drop it, and create it again after the run.') }}
  {% endif %}
{% endmacro %}

{% macro get_restore_view_sql(view) %}
  {% set oid = quote_text(view.include(database=false) | string) ~ '::regclass' %}
  create view {{ view }} as {{ run_query('select pg_get_viewdef(' ~ oid ~ ')')[0][0] }}
  ;
  {% for grantee, privilege in run_query(get_show_grant_sql(view)) %}
    grant {{ privilege }} on {{ view }} to {{ grantee if grantee == 'PUBLIC' else adapter.quote(grantee) }};
  {% endfor %}
  {% for column_name, comment in run_query('select attname, description from pg_description'
      ~ ' left join pg_attribute on attrelid = objoid and attnum = objsubid where objoid = ' ~ oid) %}
    comment on {{ 'column ' ~ view ~ '.' ~ adapter.quote(column_name) if column_name else 'view ' ~ view }} is {{ quote_text(comment) }};
  {% endfor %}
{% endmacro %}
