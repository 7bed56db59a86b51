#pragma once

#include "protocol/block_names.h"
