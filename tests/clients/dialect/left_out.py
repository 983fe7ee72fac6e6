"""Skips the tests that can't pass, where no requirement in requirements.py covers them."""

import re

import pytest

NO_SCHEMAS = "it uses a second schema without asking for that requirement"
REASONS = {
    r"test_check_constraint_\w+\[True": NO_SCHEMAS,
    r"test_metadata\[.*True\]": NO_SCHEMAS,
    r"UnicodeSchemaTest": "its foreign key has no unique parent, which works only while keys are off",
}


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    for item in items:
        for pattern, reason in REASONS.items():
            if re.search(pattern, item.nodeid):
                item.add_marker(pytest.mark.skip(reason=reason))
