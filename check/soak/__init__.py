"""The soak run: every fault in turn, under a load that uses every feature."""
