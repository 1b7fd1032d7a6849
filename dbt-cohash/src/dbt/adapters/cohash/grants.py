"""The privileges on a view that dbt drops and creates again."""

import re
from typing import NamedTuple

import psycopg
from psycopg import sql

GRANTS_QUERY = """
    SELECT grantee, privilege_type, {column}, is_grantable = 'YES' FROM information_schema.{view}
    WHERE table_schema = %s AND table_name = %s AND grantee <> grantor"""
COLUMNS_QUERY = "SELECT column_name FROM information_schema.columns WHERE table_schema = %s AND table_name = %s"
# Unlike information_schema, these lists have the grants between other roles.
ACL_QUERY = """
    SELECT pg_get_userbyid(relowner), relacl, attacl FROM pg_class c
      JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
    WHERE nspname = %s AND relname = %s"""
ACL_ITEM = re.compile(r'(?:"[^"]*"|[^"=])*=[^/]*/"?(?P<grantor>.*?)"?', re.DOTALL)


class Grant(NamedTuple):
    grantee: str
    privilege: str
    column_name: str | None
    is_grantable: bool


def list_grants(session: psycopg.Connection, schema: str, name: str) -> set[Grant]:
    """Omits a column's grant that follows from one on the whole relation."""

    def read_grants(view: str, column: str) -> set[Grant]:
        rows = session.execute(GRANTS_QUERY.format(view=view, column=column), (schema, name))
        return {Grant(*row) for row in rows}

    relation_grants = read_grants("table_privileges", "NULL::text")
    return relation_grants | {
        grant
        for grant in read_grants("column_privileges", "column_name")
        if grant._replace(column_name=None) not in relation_grants
    }


def list_other_grantors(session: psycopg.Connection, schema: str, name: str) -> list[str]:
    """Returns the roles besides the owner that have granted a privilege on the relation or on a column."""
    return sorted(
        {
            grantor
            for owner, relation_acl, column_acl in session.execute(ACL_QUERY, (schema, name))
            for item in (relation_acl or []) + (column_acl or [])
            if (match := ACL_ITEM.fullmatch(item)) and (grantor := match["grantor"].replace('""', '"')) != owner
        }
    )


def restore_grants(session: psycopg.Connection, schema: str, name: str, expected: set[Grant]) -> None:
    """Changes only what differs."""
    current = list_grants(session, schema, name)
    column_names = {None} | {column_name for (column_name,) in session.execute(COLUMNS_QUERY, (schema, name))}
    expected = {grant for grant in expected if grant.column_name in column_names}
    for template, grants in [
        ("REVOKE {privilege} ON {relation} FROM {grantee}", current - expected),
        ("GRANT {privilege} ON {relation} TO {grantee} {option}", expected - current),
    ]:
        for grant in grants:
            privilege: sql.Composable = sql.SQL(grant.privilege)
            if grant.column_name is not None:
                privilege += sql.SQL(" ({})").format(sql.Identifier(grant.column_name))
            session.execute(
                sql.SQL(template).format(
                    privilege=privilege,
                    relation=sql.Identifier(schema, name),
                    grantee=sql.SQL("PUBLIC") if grant.grantee == "PUBLIC" else sql.Identifier(grant.grantee),
                    option=sql.SQL("WITH GRANT OPTION" if grant.is_grantable else ""),
                )
            )
