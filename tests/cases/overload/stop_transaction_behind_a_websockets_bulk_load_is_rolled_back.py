"""A transaction is rolled back as idle if its next request is behind more than a WebSocket reads ahead."""

from bulk_load_kit import judge_load_beside

judge_load_beside("BEGIN IMMEDIATE", "tx FAILED")
