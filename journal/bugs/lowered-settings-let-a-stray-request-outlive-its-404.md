# After `deadline_s` or `retention_s` was lowered, a stray request could outlive its 404 or `DELETE`

Rank 2, fixed.

A review by a model saw it in the code, and a unit test showed it. A request had reached only a coordinator that then
stayed away. The others, with lower settings, answered 404 for it. When the coordinator returned, the stream existed.

The erasure that keeps such a request out lasted as long as a new record would, by the present settings.

Heartbeats now carry each member's deadline plus retention, and each stores the longest. That falls only while every
member is heard, and the time by which the older records expire is kept. An erasure takes the latest time that any member
in its majority lists. Cost: such erasures stay longer after a lowering, and count towards an owner's 10,000 meanwhile.
Settings that were in force only under 0.7.0 or earlier are not known, since those stored none.

Test: `Strays.ADenialOutlastsOneThatWasMadeUnderLongerSettings` and `Strays.SoDoesAnErasure`.
