"""A prompt is computed once, and shared only with those who may see it."""
