"""Gives Django's test command a database that already exists, and empties it before and after."""

import contextlib
import sys

import tidewater
from django.core.exceptions import ImproperlyConfigured
from django.db.backends.base.creation import BaseDatabaseCreation
from tidewater.address import Address

# Dropping a virtual table drops the tables behind it.
_OBJECTS = """SELECT iif(type = 'view', 'VIEW', 'TABLE'), name FROM pragma_table_list
    WHERE schema = 'main' AND type != 'shadow' AND name NOT LIKE 'sqlite\\_%' ESCAPE '\\'"""


class DatabaseCreation(BaseDatabaseCreation):  # type: ignore[misc]
    def _get_test_db_name(self) -> str:
        url = self.connection.settings_dict["TEST"]["NAME"]
        if not url:
            raise ImproperlyConfigured(
                "tests need a database of their own: make one with `tidewater db create`, and put "
                f'its URL in DATABASES["{self.connection.alias}"]["TEST"]["NAME"]'
            )
        return str(url)

    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        url = self._get_test_db_name()
        # Two hosts may be one cluster.
        live = self.connection.settings_dict["NAME"]
        if live and (Address(url).name or url) == (Address(live).name or live):
            raise ImproperlyConfigured(
                'the database in TEST["NAME"] is emptied, so it must have another name than that '
                "in NAME"
            )
        if not keepdb:
            self._empty(url, asks=not autoclobber)
        return url

    def _destroy_test_db(self, test_database_name: str, verbosity: int) -> None:
        self._empty(test_database_name, asks=False)

    def _empty(self, url: str, *, asks: bool) -> None:
        options = self.connection.get_connection_params() | {"url": url}
        with contextlib.closing(tidewater.connect(**options)) as connection:
            objects = connection.execute(_OBJECTS).fetchall()
            question = (
                f"Type 'yes' to drop all tables of the test database {url}, or 'no' to cancel: "
            )
            if objects and asks and input(question) != "yes":
                self.log("Tests cancelled.")
                sys.exit(1)
            connection.execute("PRAGMA foreign_keys = OFF")
            with connection:
                for kind, name in objects:
                    quoted = name.replace('"', '""')
                    connection.execute(f'DROP {kind} "{quoted}"')
