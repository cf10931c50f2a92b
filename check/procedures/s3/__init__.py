"""The S3 store of a run."""
