"""The operator's tools tell the truth and destroy nothing."""
