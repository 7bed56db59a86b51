#pragma once

// Takes an erasure's steps through an API lane.

#include "api/erasing/deletion.h"
#include "api/lane/readers.h"

namespace moehub {

// On behalf of the client of that reading. No answer comes once that has left.
SendErase sender_for(Reading reading, Readers& readers);

// Deletes the reading's stream. The steps outlast the client, so they leave neither bars nor half an erasure.
void delete_for(Reading reading, FollowUps follow_ups, Readers& readers, DeleteDone done);

}  // namespace moehub
