{# The cross-database macros whose default is not PostgreSQL's dialect. #}

{% macro quote_text(text) -%}
  '{{ text | replace("'", "''") }}'
{%- endmacro %}

{# Returns whether the identifier, as SQL spells it, names the column. #}
{% macro matches_column_name(column, identifier) -%}
  {{ return(identifier | trim | lower == column.name or identifier | trim == adapter.quote(column.name)) }}
{%- endmacro %}

{% macro cohash__current_timestamp() -%}
  now()
{%- endmacro %}

{# A timestamptz column would read a timestamp in the session's time zone. #}
{% macro cohash__snapshot_get_time() -%}
  {%- if execute and model is defined and model.resource_type == 'snapshot' -%}
    {%- set name = (config.get('snapshot_table_column_names') or get_snapshot_table_column_names())['dbt_valid_to'] -%}
    {%- for column in adapter.get_columns_in_relation(this)
        if matches_column_name(column, name) and column.dtype == 'timestamp with time zone' -%}
      {{ return('now()') }}
    {%- endfor -%}
  {%- endif -%}
  (now() at time zone 'UTC')
{%- endmacro %}

{% macro cohash__snapshot_string_as_time(timestamp) -%}
  timestamp {{ quote_text(timestamp) }}
{%- endmacro %}

{% macro cohash__dateadd(datepart, interval, from_date_or_timestamp) -%}
  {%- set step = '3 months' if datepart | lower == 'quarter' else '1 ' ~ datepart -%}
  (({{ from_date_or_timestamp }}) + ({{ interval }}) * interval {{ quote_text(step) }})
{%- endmacro %}

{# Counts the boundaries of datepart between the two values. A week starts on Monday. #}
{% macro cohash__datediff(first_date, second_date, datepart) -%}
  ({{ count_periods(second_date, datepart | lower) }} - {{ count_periods(first_date, datepart | lower) }})
{%- endmacro %}

{% macro count_periods(value, datepart) -%}
  {%- set month_counts = {'year': 12, 'quarter': 3, 'month': 1} -%}
  {%- set second_counts = {'week': 604800, 'day': 86400, 'hour': 3600, 'minute': 60, 'second': 1,
    'millisecond': '0.001', 'microsecond': '0.000001'} -%}
  {%- set start = 'date_trunc(' ~ quote_text(datepart) ~ ', (' ~ value ~ ')::timestamp)' -%}
  {%- if datepart in month_counts -%}
    floor((extract(year from {{ start }}) * 12 + extract(month from {{ start }}) - 1) / {{ month_counts[datepart] }})::bigint
  {%- elif datepart in second_counts -%}
    floor(extract(epoch from {{ start }}) / {{ second_counts[datepart] }})::bigint
  {%- else -%}
    {{ exceptions.raise_compiler_error('datediff does not support the datepart ' ~ datepart) }}
  {%- endif -%}
{%- endmacro %}

{% macro cohash__listagg(measure, delimiter_text, order_by_clause, limit_num) -%}
  case when count({{ measure }}) > 0 then array_to_string((array_remove(array_agg({{ measure }} {{ order_by_clause or '' }}), null))
    [:{{ limit_num or '' }}], {{ delimiter_text }}) end
{%- endmacro %}
