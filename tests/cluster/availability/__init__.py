"""Service goes on through lost nodes and sites, upgrades and changes of model."""
