# Upgrades that roll

## The problem

Every release so far changed a message, and a message was its struct's fields in order, so nodes of two releases refused each other. Each upgrade stopped the whole service.
The store was already tagged, but a program converted it at its first start, whatever its peers ran.

## Messages

| Option | For | Against |
|---|---|---|
| `protoc` and generated classes | The usual tool | About 130 structs would be written twice, or the logic would use generated types |
| Flat, with fields only appended | No new code | Fails for nested structs, and `Request` is nested in a dozen messages |
| Each release keeps the last one's encoder | Any change is possible | Every message is written twice, for ever |
| **The store's tagged encoding, but flat columns for what every token sends** | One struct for each message, and a library that was already there | A hot message can only gain columns. One file's compile time rose by a quarter (8.6 to 10.8 s) |

The first design gave a changed flat message a new kind, and let a sender ask for its peer's version. That was dropped: a reader that stops at the end of the bytes, or of its own fields,
takes ten lines, and no sender needs to know who reads.

Tagging lost information in two places that the store had never met. protozero leaves out an empty nested message, so an optional struct of empty vectors would have arrived as absent.
An array has no `emplace_back`. A test now fills every message with random values and compares what arrives.

A cache's name was a hash of the flat bytes of its `Generation`, which two releases would have disagreed on. It now uses the hash of keyed ids, in which a field at its default is absent.
The sums by which members compare their erasures still hash flat bytes. If those differ, a restarted member is sent the whole list, which is only slower.

## The store's format

| Option | For | Against |
|---|---|---|
| An operator's command begins the new format | Going back stays possible for as long as they like | It gets forgotten, and the release after that must then still write the old format |
| **It begins when every member reads it** | Nothing to do | Going back ends with the last coordinator, so a trial leaves one out |

A member that raises its format tells its peers before it sends anything else, so none saves a new value under the old mark. A member that is declared lost is not waited for, and is kept out if it returns too old.

## The test

A switch in the product that plays the next release was considered, and would have left dead fields in it. The test instead edits a copy of the sources and builds that: higher versions, and new fields in the hello, a nested tagged struct,
two flat messages, the stored request and its `Generation`.

Its stock clients passed at once. The independent check, which also sends one key to several nodes at a time, [did not](bugs/two-releases-refuse-each-others-keys.md).

## From a real release

The first roll was between a build and a copy of it with made-up fields. Since 0.11.0, CI also builds the last release from the history and rolls from it, and `moehub chaos --other-program` strikes
clusters that are half-way. A saved binary would spare that build, but it is 140 MB and needs its libraries. The linters now run beside these tests at idle priority, which pays for it.

The simulator has one program, so its next release differs only by the store's format. Its first seeds all reported lost requests. That was the recovery drill, which started the old release on upgraded disks.
It switches groups too, though with one model, and that found [a flex place that was rounded away](bugs/spare-flex-place-rounded-away.md).
