# An old model folder refused harmless chats if its template refuses an empty turn

Rank 3, fixed.

**Found in** a check by a model. No release had this.

**Cause.** To [spare the assistant's turns](old-folder-check-misses-and-overreaches.md), the check for forged control tokens rendered the chat with those turns emptied.

**Fix.** It replaces only the control tokens in them.

**Test.** `OldFolder.TakesAChatWhoseTemplateRefusesAnEmptyTurn`.
