"""The Django backend, for `"ENGINE": "tidewater.django"`."""
