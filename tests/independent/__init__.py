"""A black-box check of docs/guarantees.md. It shares no code with the product's own checks."""
