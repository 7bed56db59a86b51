# A salvage that lost the retention of older streams made them expire early everywhere

Rank 1, fixed.

A model read it in the code, and a unit test showed it. No release had this code.

**Cause.** Streams from 0.7.0 and earlier take their retention from one entry. A member that lost it read them with
today's setting, and saved its peers' value without applying it. If the setting had been lowered, it expired them, and
its erasures spread.

**Fix.** It lengthens their lives to the peers' value before it can tell the time. A lone coordinator has nobody to ask,
and gives that entry up with whatever else `moehub declare-lost` gives up.

**Test.** `Formats/Upgrade.AMemberWhoseSalvageLosesTheOldRetentionTakesItsPeers`.
