"""An answer equals the reference, whichever nodes compute it and whichever fail."""
