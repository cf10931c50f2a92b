"""Tests that each judgement passes a good record and fails a bad one."""
