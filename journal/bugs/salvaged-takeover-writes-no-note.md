# Going from three coordinators to one whose store was salvaged wrote no takeover note

Rank 2, fixed.

**Found in** a check by a model. The two old folders could then return as an intact majority. No release had this.

**Cause.** [Writing the note only for a known former group](restore-note-blocks-streams-at-next-restart.md) missed damage that destroys the store's header, which is what names that group.

**Fix.** A lone coordinator that accepts a loss always gets the note. It has no peer to wait for, so that costs nothing.

**Test.** `test_a_lone_salvage_writes_the_note_since_damage_may_hide_a_former_group`. It replaces a test that expected no note there, which was wrong.
