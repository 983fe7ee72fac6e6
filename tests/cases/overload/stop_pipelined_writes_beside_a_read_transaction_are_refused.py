"""Beside an open read transaction, a WebSocket's pipelined bulk load is not slowed down, and fails."""

from bulk_load_kit import judge_load_beside

judge_load_beside("BEGIN TRANSACTION READONLY", "FAILED")
