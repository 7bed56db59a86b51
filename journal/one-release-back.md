# Serve beside one release, and read the stores of all

## The problem

0.13.1 rolled with both 0.12.0 and 0.13.0. Each difference had a branch, and some branches weakened a rule for everyone. A hello without an address was accepted.
A follow-up needed no mark from a group whose news showed format 5. Several open bugs needed one of those releases to be running, and none could be fixed, because the fault lay in the older program.

## Options

| Option | For | Against |
|---|---|---|
| Go on rolling from 0.12.0 | No stop for anyone | Those bugs stay open, and each new mechanism needs a branch for two more programs |
| **Roll only from 0.13.1, and open every store** | The bugs cannot happen | A cluster of 0.13.0 or earlier must stop once, or roll through 0.13.1 |
| Drop the old stores too | `src/streams/upgrade` could go | Saved streams, usage and revocations would be lost |

## What went

- The second search of a plain `DELETE`, and the bars in memory that it guarded. A `DELETE` takes one round fewer. 0.13.1 still asks for that search, and gets an empty answer at once.
- Every test for store format 6 around closures, the census and the marks of follow-ups.
- The guess that a group had been removed by 0.12.0.
- The exception for a hello without an address.
- The operator's commands' allowances for older answers.

## A store begins in format 6

A new group used to report format 5 until all of its coordinators had met. So a test for "older than format 6" served two cases, an old program and a new group, and could not simply be deleted.
0.13.1 reads format 6 and follows any peer that uses it. A store therefore now begins in that format, and one of format 5 is converted when it opens. That conversion only writes the version.

A new group of 0.13.1 can still report format 5. That is harmless: its coordinators ask for marks and give them whatever their format.

## What stayed

Several comments that name an old release describe stored data, and their code stays. Examples are a follow-up that lists only its parent, a group that saved no generation, and sources without ages.

## Tests

The tests that needed 0.12.0 or 0.13.0 to run now take 0.13.1, and their expected failures pass. A roll all the way back now leaves one coordinator of each group on the last release, since this one has a new format.
The two tests of log marks in an upgrade went, because 0.13.1 marks every line.
