"""A WebSocket that looks for a transaction's next request fills a small budget, and is closed."""

from bulk_load_kit import judge_load_beside

judge_load_beside("BEGIN IMMEDIATE", "write FAILED", "read FAILED")
