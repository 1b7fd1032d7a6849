name: dbt_cohash
config-version: 2
macro-paths: [macros]
