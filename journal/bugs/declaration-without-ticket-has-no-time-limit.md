# A declaration without a ticket took effect however long it had waited

Rank 3, fixed.

A model read it in the code. `POST /admin/nodes/NAME/lost` needs no ticket, because 0.7.0's manual gives it without one.

It is now refused if it lay in a frozen node's socket for over 5 s. A gateway first gets a ticket for it, as
`moehub declare-lost` does, so one that it has passed to a frozen coordinator lapses too. That costs a round trip.

Tests: `test_requests_that_waited_in_a_frozen_coordinators_sockets_do_nothing` and
`GatewayTest.ADeclarationThatAFrozenCoordinatorHeldDoesNothing`.
