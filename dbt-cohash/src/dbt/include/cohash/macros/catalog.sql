{# Queries of the system catalogs. #}

{% macro cohash__list_schemas(database) %}
  {{ return(run_query("select nspname from pg_namespace")) }}
{% endmacro %}

{% macro cohash__check_schema_exists(information_schema, schema) %}
  {{ return(run_query("select count(*) from pg_namespace where nspname = " ~ quote_text(schema))) }}
{% endmacro %}

{% macro cohash__list_relations_without_caching(schema_relation) %}
  {% set sql %}
    select current_database(), relname, nspname, case relkind when 'v' then 'view' else 'table' end
    from pg_class join pg_namespace n on n.oid = relnamespace
    where relkind in ('r', 'v') and nspname = {{ quote_text(schema_relation.schema) }}
  {% endset %}
  {{ return(run_query(sql)) }}
{% endmacro %}

{% macro cohash__list_view_dependencies() %}
  {% set sql %}
    select current_database(), source_schema.nspname as source_schema, source.relname as source_name,
      view_schema.nspname as view_schema, v.relname as view_name
    from pg_depend
      join pg_rewrite r on r.oid = objid and classid = 'pg_rewrite'::regclass and deptype = 'n'
      join pg_class v on v.oid = r.ev_class
      join pg_namespace view_schema on view_schema.oid = v.relnamespace
      join pg_class source on source.oid = refobjid
      join pg_namespace source_schema on source_schema.oid = source.relnamespace
  {% endset %}
  {{ return(run_query(sql)) }}
{% endmacro %}

{% macro cohash__get_columns_in_relation(relation) %}
  {% set sql %}
    select column_name, data_type, character_maximum_length, numeric_precision, numeric_scale
    from information_schema.columns
    where table_schema = {{ quote_text(relation.schema) }} and table_name = {{ quote_text(relation.identifier) }}
    order by ordinal_position
  {% endset %}
  {{ return(sql_convert_columns_in_relation(run_query(sql))) }}
{% endmacro %}

{% macro list_primary_key_columns(relation) %}
  {% set sql %}
    select attname, format_type(atttypid, null) from pg_constraint
      join pg_attribute on attrelid = conrelid and attnum = any (conkey)
      join pg_class c on c.oid = conrelid
      join pg_namespace n on n.oid = relnamespace
    where contype = 'p' and nspname = {{ quote_text(relation.schema) }} and relname = {{ quote_text(relation.identifier) }}
  {% endset %}
  {{ return(sql_convert_columns_in_relation(run_query(sql))) }}
{% endmacro %}

{% macro cohash__get_catalog(information_schema, schemas) %}
  {% set sql %}
    select current_database() as table_database, nspname as table_schema, relname as table_name,
      case relkind when 'v' then 'VIEW' else 'BASE TABLE' end as table_type,
      obj_description(c.oid) as table_comment, attname as column_name, attnum as column_index,
      format_type(atttypid, atttypmod) as column_type, d.description as column_comment,
      pg_get_userbyid(relowner) as table_owner
    from pg_class c
      join pg_namespace n on n.oid = relnamespace
      join pg_attribute on attrelid = c.oid
      left join pg_description d on objoid = c.oid and objsubid = attnum
    where relkind in ('r', 'v') and lower(nspname) in (
      {%- for schema in schemas %}lower({{ quote_text(schema) }}){{ ', ' if not loop.last }}{% endfor -%})
    order by nspname, relname, attnum
  {% endset %}
  {{ return(run_query(sql)) }}
{% endmacro %}

{% macro cohash__get_show_grant_sql(relation) %}
  select grantee, privilege_type from information_schema.table_privileges
  where table_schema = {{ quote_text(relation.schema) }} and table_name = {{ quote_text(relation.identifier) }}
    and grantor = current_user and grantee <> grantor
{% endmacro %}
