"""Runs devices and faults, and writes down what happens. It judges nothing."""
