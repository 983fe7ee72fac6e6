"""Gives pytest the dialect, and the plugin that SQLAlchemy's suite needs."""

import pytest
from sqlalchemy.dialects import registry

registry.register("sqlite.tidewater", "tidewater.sqlalchemy", "Dialect")
pytest.register_assert_rewrite("sqlalchemy.testing.assertions")

from sqlalchemy.testing.plugin.pytestplugin import *  # noqa: E402, F403
