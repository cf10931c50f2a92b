"""Open bugs that only real processes show, each as a case that is expected to fail."""
