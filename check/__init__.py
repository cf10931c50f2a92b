"""A black-box check of Lanternpost's promises, through its command line."""
