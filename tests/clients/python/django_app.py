"""A small Django project, which test_package.py runs against the URL in its first argument."""

import os
import sys
from decimal import Decimal

import django
import pytest
from django.apps import apps
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, OperationalError, connection, migrations, models, transaction
from django.db.migrations.state import ProjectState
from django.utils import timezone

database = {"ENGINE": "tidewater.django", "NAME": sys.argv[1], "PASSWORD": os.environ["TOKEN"]}
installed = ["django.contrib.contenttypes", "django.contrib.auth"]
settings.configure(DATABASES={"default": database}, INSTALLED_APPS=installed, DEBUG=True)
django.setup()
call_command("migrate", verbosity=0)
groups, users = apps.get_model("auth.Group").objects, apps.get_model("auth.User").objects

with transaction.atomic():
    ada = users.create(username="ada")
    ada.groups.add(groups.create(name="100%"))
    with pytest.raises(IntegrityError), transaction.atomic():
        groups.create(name="undone with its savepoint")
        groups.create(name="100%")
    groups.create(name="kept")
found = users.get(groups__name__endswith="%")
assert (found.date_joined, found.is_active) == (ada.date_joined, True)

with pytest.raises(OperationalError), transaction.atomic():
    groups.create(name="first half")
    groups.create(name="lost in transit")
with pytest.raises(IntegrityError), transaction.atomic():
    groups.create(name="undone at the commit")
    ada.groups.add(404)
groups.create(name="afterwards")
assert users.filter(date_joined__date=timezone.localdate(ada.date_joined)).count() == 1


def migrate(state: ProjectState, *operations: object) -> ProjectState:
    migration = migrations.Migration("change", "shop")
    migration.operations = list(operations)
    with connection.schema_editor() as editor:
        return migration.apply(state.clone(), editor)


fields = [
    ("id", models.AutoField(primary_key=True)),
    ("amount", models.DecimalField(max_digits=6, decimal_places=2)),
    ("user", models.ForeignKey("auth.User", models.CASCADE, db_index=False)),
]
state = migrate(ProjectState.from_apps(apps), migrations.CreateModel("Price", fields))
prices = state.apps.get_model("shop.Price").objects
prices.create(amount=Decimal("1.10"), user_id=ada.id)
# Django rebuilds the table for this.
state = migrate(state, migrations.AddField("Price", "note", models.TextField(default="none")))
with pytest.raises(OperationalError, match="no such table"):
    half = migrations.CreateModel("Half", fields[:1])
    migrate(state, half, migrations.RunSQL("DELETE FROM missing"))
prices = state.apps.get_model("shop.Price").objects
assert list(prices.values_list("amount", "note")) == [(Decimal("1.10"), "none")]
