# An erased stream was readable again after `retention_s` was raised

Rank 1, fixed.

A check by a model erased a stream while a coordinator was away, and later brought that back with a longer
retention.

The erasure had been forgotten by the old setting, and the absent member judged its copy by the new one.

Records and erasures now save the times at which they lapse, and no setting moves them.

Test: `Erasing.OutlastsACopyWhoseMemberReturnsWithALongerRetention`.
