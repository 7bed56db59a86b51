"""A request has one stream, one date and one ending, for every reader."""
