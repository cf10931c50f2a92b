"""Plays the operator's procedures in random order, and restores the backups after each."""
