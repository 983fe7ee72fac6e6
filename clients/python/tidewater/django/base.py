"""Django's SQLite backend on this package's driver. `NAME` is the URL, and `PASSWORD` the token."""

from typing import Any

import django
import tidewater
from django.core.exceptions import ImproperlyConfigured
from django.db.backends.sqlite3 import base, features

from .creation import DatabaseCreation
from .cursor import Cursor
from .operations import DatabaseOperations

# This builds on parts of Django that change between its versions.
if django.VERSION[:2] != (5, 2):
    raise ImproperlyConfigured(f"tidewater.django needs Django 5.2, not {django.__version__}")


class DatabaseFeatures(features.DatabaseFeatures):  # type: ignore[misc]
    can_clone_databases = False


class DatabaseWrapper(base.DatabaseWrapper):  # type: ignore[misc]
    display_name = "Tidewater"
    Database = tidewater
    creation_class = DatabaseCreation
    features_class = DatabaseFeatures
    ops_class = DatabaseOperations
    # A transaction that reads and then writes must not fail because another wrote in between.
    transaction_mode = "IMMEDIATE"

    def get_connection_params(self) -> dict[str, Any]:
        settings = self.settings_dict
        return {"url": settings["NAME"], "token": settings["PASSWORD"], **settings["OPTIONS"]}

    def get_new_connection(self, conn_params: dict[str, Any]) -> tidewater.Connection:
        return tidewater.connect(**conn_params)

    def create_cursor(self, name: str | None = None) -> Cursor:
        return Cursor(self.connection)

    def is_in_memory_db(self) -> bool:
        return False

    def disable_constraint_checking(self) -> bool:
        # Django's own backend tries it within a transaction too, and finds that nothing changed.
        self.ensure_connection()
        if not self.connection.in_transaction:
            return bool(super().disable_constraint_checking())
        with self.cursor() as cursor:
            return not cursor.execute("PRAGMA foreign_keys").fetchone()[0]
