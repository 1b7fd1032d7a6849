pricing:
  target: development
  outputs:
    development:
      type: cohash
      host: "{{ env_var('PGHOST') }}"
      port: "{{ env_var('PGPORT') }}"
      user: "{{ env_var('PGUSER') }}"
      schema: pricing
      threads: 4
