# Changing `retention_s` lost `"store": false` streams at once, or kept them for hours

Rank 1, fixed.

A check by a model found it by rolling a new `retention_s` through a group.

A short retention was stored by dating the ending back by the cluster's setting, and expiry then added whatever the
setting had become. No record saved its own lifetime.

A record now saves its retention, and an ending saves the time at which it expires. That is store format 3. Rewriting
every old value at the upgrade would have made one huge commit, so the upgrade saves the setting once, and old values
are read with it. A store's old streams therefore still take on a `retention_s` that is changed in the very restart that
upgrades it: the old one was never written down.

Test: `Expiry.ARecordKeepsTheRetentionThatItWasMadeWith`, and `Formats/Upgrade.*`.
