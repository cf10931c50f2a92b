"""The soak run's load and faults. It judges nothing."""
