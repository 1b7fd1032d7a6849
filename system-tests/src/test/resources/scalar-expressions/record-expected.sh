#!/bin/bash
# Rewrites the expected values in expected.tsv from the PostgreSQL 15 server (UTF8, locale C.UTF-8)
# that the PG* variables name. To add a case, append a line with only the expression.
set -euo pipefail
cd "$(dirname "$0")"
output=$(
  {
    cat <<'SQL'
SET timezone = 'America/New_York';
CREATE FUNCTION pg_temp.evaluate_expression(expression text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE result text;
BEGIN
  EXECUTE 'SELECT CASE WHEN value IS NULL THEN ''NULL'' ELSE format(''[%s]'', value) END'
    || ' FROM (SELECT ' || expression || ' AS value) AS single_row' INTO result;
  RETURN result;
EXCEPTION WHEN OTHERS THEN RETURN 'ERROR ' || SQLSTATE;
END $$;
SQL
    cut -f1 expected.tsv | sed 's/.*/SELECT e, pg_temp.evaluate_expression(e) FROM (VALUES ($e$&$e$)) AS v (e);/'
  } | psql -XAtq -F $'\t' -v ON_ERROR_STOP=1
)
echo "$output" > expected.tsv
