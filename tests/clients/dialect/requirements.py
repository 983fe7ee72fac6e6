"""What the suite may take for granted, and why it may not take the rest.

This names every feature that the suite assumes a dialect to lack, and those that it wrongly assumes.
"""

from sqlalchemy.testing import exclusions
from sqlalchemy.testing.requirements import SuiteRequirements

HAS = """
    autocommit check_constraint_reflection computed_columns computed_columns_reflect_persisted
    computed_columns_stored computed_columns_virtual create_table_as ctes ctes_with_values
    date_historic datetime_historic datetime_literals dbapi_lastrowid empty_inserts except_
    expression_server_defaults fk_constraint_option_reflection_ondelete_noaction
    fk_constraint_option_reflection_ondelete_restrict
    fk_constraint_option_reflection_onupdate_restrict float_or_double_precision_behaves_generically
    foreign_key_constraint_name_reflection foreign_key_constraint_option_reflection_ondelete
    foreign_key_constraint_option_reflection_onupdate index_ddl_if_exists indexes_check_column_order
    indexes_with_expressions infinity_floats inline_check_constraint_reflection intersect json_type
    legacy_unconditional_json_extract nvarchar_types order_by_col_from_union percent_schema_names
    reflect_table_options reflects_pk_names regexp_match repeated_column_foreign_keys
    repeated_remote_col_foreign_keys savepoints server_defaults skip_autocommit_rollback
    supports_bitwise_and supports_bitwise_not supports_bitwise_or supports_bitwise_shift
    table_ddl_if_exists timestamp_microseconds tuple_in unicode_ddl update_from
    view_column_reflection view_reflection views window_functions window_range window_range_numeric
"""
LACKS = {
    "a second schema needs ATTACH, which the server refuses": """
        cross_schema_fk_reflection default_schema_name_switch schema_create_delete schemas""",
    "the server refuses temporary tables and views": """
        create_temp_table_as has_temp_table temp_table_comment_reflection temp_table_names
        temp_table_reflection temporary_tables temporary_views""",
    "the test needs a second level of isolation, and every transaction is serializable": """
        isolation_level""",
    "SQLite lacks this type": """
        array_type datetime_interval datetime_timezone datetime_timezone_historic
        json_deserializer_binary precision_numerics_many_significant_digits
        precision_numerics_retains_significant_digits time_timezone uuid_data_type""",
    "SQLite lacks this syntax": """
        comment_reflection comment_reflection_full_unicode constraint_comment_reflection
        create_or_replace_view ctes_with_update_delete delete_from fetch_expression fetch_first
        fetch_no_order_by fetch_offset_with_options fetch_percent fetch_ties identity_columns
        identity_columns_standard index_reflects_included_columns materialized_views
        materialized_views_reflect_pk parens_in_union_contained_select_w_limit_offset
        parens_in_union_contained_select_wo_limit_offset reflect_tables_no_columns regexp_replace
        supports_bitwise_xor supports_distinct_on table_value_constructor
        window_range_non_numeric""",
    "SQLAlchemy reflects this otherwise on any SQLite": """
        column_collation_reflection computed_columns_default_persisted foreign_keys_reflect_as_index
        implicitly_named_constraints reflect_indexes_with_ascdesc_as_expression
        reflect_indexes_with_expressions unique_constraints_reflect_as_index
        unique_index_reflect_as_unique_constraints""",
}


class Requirements(SuiteRequirements):
    pass


for name in HAS.split():
    setattr(Requirements, name, property(lambda _: exclusions.open()))
for reason, names in LACKS.items():
    for name in names.split():
        setattr(Requirements, name, property(lambda _, reason=reason: exclusions.closed(reason)))
