# A declaration without a ticket took effect however long it had waited

Rank 3, partly fixed.

A model read it in the code. `POST /admin/nodes/NAME/lost` needs no ticket, because 0.7.0's manual gives it without one.

It is now refused if it lay in a frozen node's socket for over 5 s. One that a gateway has already passed to a frozen
coordinator can still be late. That costs no token: it counts only among a majority of intact disks, only while that
coordinator is away, and lapses when it is heard again. `moehub declare-lost` always sends a ticket.

Test: `test_requests_that_waited_in_a_frozen_coordinators_sockets_do_nothing`.
