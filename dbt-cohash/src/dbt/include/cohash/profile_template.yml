fixed:
  type: cohash
prompts:
  host:
    hint: a coordinator, or several separated by commas
  port:
    default: 5433
    type: int
  user:
    hint: a role that can create tables in the schema
  password:
    hide_input: true
  schema:
    hint: where dbt builds its models
  threads:
    default: 4
    type: int
