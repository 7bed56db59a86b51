"""Keys, their limits and their usage hold for the whole cluster."""
