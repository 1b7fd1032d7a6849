{# Statements that create and change relations. #}

{% macro get_distribution_clause(default_value=none) %}
  {%- set distribution = config.get('distribution') or default_value -%}
  {%- if distribution is none -%}
  {%- elif distribution == 'replicated' -%}
    distributed replicated
  {%- elif distribution is mapping and distribution.keys() | list == ['by'] -%}
    distributed by ({{ join_column_names(distribution['by']) }})
  {%- elif distribution is mapping and distribution.keys() | sort == ['by', 'colocate_with'] -%}
    {#- A derived table must not prevent deletions from its source. -#}
    colocate with {{ distribution['colocate_with'] }} ({{ join_column_names(distribution['by']) }}) on delete cascade
  {%- else -%}
    {{ exceptions.raise_compiler_error("distribution must be 'replicated', {'by': columns} or"
      ~ " {'colocate_with': table, 'by': columns}, not " ~ distribution) }}
  {%- endif -%}
{% endmacro %}

{% macro join_column_names(names) %}
  {{- names if names is string else names | join(', ') -}}
{% endmacro %}

{# By default the server colocates a table with the one that it references, which dbt could then not rebuild. #}
{% macro get_contract_distribution() %}
  {% set names, key_names = [], [] %}
  {% for name, column in model.columns.items() %}
    {% do names.append(adapter.quote(name) if column.get('quote') else name) %}
    {% if column.get('constraints', []) | selectattr('type', 'eq', 'primary_key') | list %}
      {% do key_names.append(names[-1]) %}
    {% endif %}
  {% endfor %}
  {% for constraint in model.get('constraints', []) | selectattr('type', 'eq', 'primary_key') %}
    {% do key_names.extend(constraint['columns']) %}
  {% endfor %}
  {{ return({'by': key_names or names}) }}
{% endmacro %}

{% macro cohash__create_schema(relation) %}
  {% call statement('create_schema') %}
    create schema if not exists {{ relation.without_identifier().include(database=false) }}
  {% endcall %}
{% endmacro %}

{% macro cohash__drop_schema(relation) %}
  {% call statement('drop_schema') %}
    drop schema if exists {{ relation.without_identifier().include(database=false) }} cascade
  {% endcall %}
{% endmacro %}

{# New rows that one statement reads once need only a view. delete+insert reads them twice. #}
{% macro cohash__make_temp_relation(base_relation, suffix) %}
  {% set path = {'identifier': base_relation.identifier ~ suffix} %}
  {% if config.get('materialized') == 'incremental' and config.get('incremental_strategy') == 'delete+insert' %}
    {{ return(base_relation.incorporate(path=path, type='table')) }}
  {% endif %}
  {% do path.update({'schema': 'pg_temp'}) %}
  {{ return(base_relation.incorporate(
    path=path, type='view' if config.get('materialized') in ('incremental', 'snapshot') else 'table')) }}
{% endmacro %}

{% macro cohash__create_table_as(temporary, relation, sql) %}
  {#- The staging relation and the changes of columns that follow it must fail with the model. #}
  {% if execute and temporary and config.get('materialized') == 'incremental' %}
    {% do adapter.begin_transaction() %}
  {% endif %}
  {{ config.get('sql_header') or '' }}
  {% if relation.schema == 'pg_temp' %}
    create temporary {{ relation.type }} {{ relation }} as (
      {{ sql }}
    );
  {% elif config.get('contract').enforced and not temporary %}
    {{ get_assert_columns_equivalent(sql) }}
    create table {{ relation }} {{ get_table_columns_and_constraints() }}
      {{ get_distribution_clause(get_contract_distribution()) }};
    insert into {{ relation }} {{ get_select_subquery(sql) }};
  {% else %}
    create table {{ relation }} as (
      {{ sql }}
    ) {{ get_distribution_clause() }};
  {% endif %}
{% endmacro %}

{% macro cohash__get_incremental_default_sql(arg_dict) %}
  {{ return(get_incremental_merge_sql(arg_dict) if arg_dict['unique_key'] else get_incremental_append_sql(arg_dict)) }}
{% endmacro %}

{# The staging table is created and dropped in one transaction, so no failure leaves it behind. #}
{% macro cohash__get_incremental_delete_insert_sql(arg_dict) %}
  {{ default__get_incremental_delete_insert_sql(arg_dict) }};
  drop table {{ arg_dict['temp_relation'] }}
{% endmacro %}

{% macro cohash__alter_relation_comment(relation, relation_comment) %}
  comment on {{ relation.type }} {{ relation }} is {{ quote_text(relation_comment) }}
{% endmacro %}

{% macro cohash__alter_column_comment(relation, column_dict) %}
  {% set existing_names = adapter.get_columns_in_relation(relation) | map(attribute='name') | list %}
  {% for name, column in column_dict.items() %}
    {% set stored_name = name if column.get('quote') or name in existing_names else name | lower %}
    {% if stored_name in existing_names %}
      comment on column {{ relation }}.{{ adapter.quote(stored_name) }} is {{ quote_text(column['description']) }};
    {% endif %}
  {% endfor %}
{% endmacro %}
