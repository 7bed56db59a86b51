"""An erased or expired stream stays gone, and its text leaves every node."""
