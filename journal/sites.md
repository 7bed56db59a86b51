# Racks and sites

## The problem

`init` filled one group after another from the top of the hosts file. People list hosts rack by rack, so a group's three coordinators stood in one
rack, and losing it failed 28 of 90 streams for good. Copies of a part already avoided one `machine`, but nothing told `init` about racks, and the status did not warn.

## Options

| Option | Why not, or why |
|---|---|
| Save each stream in a second group too | A second replication protocol, and twice the writes |
| Placement with two levels, sites as a preference and racks as a rule | A preference fails in silence, and every rule about moves would need both levels |
| **One failure domain for a group: the site if its workers stand on three or more, else the rack** | The placement and its fault tests stay as they are. A cluster that cannot survive a site is refused when it is planned |

With two sites, one always has a majority of the coordinators, so demanding a copy in each would cost room and save nothing. The status names that site instead.
With `min_copies = 3` and three sites, each site needs room for the whole model.

## Tested

A property test deals three to five uneven sites or racks to up to three groups. Cluster tests kill or freeze one of three under 16 streams in two groups, in every layout: no stream fails, keyed
retries join their streams, and saved answers stay readable. The pause has not been timed, and neither the simulator nor `moehub chaos` loses a whole site yet.
