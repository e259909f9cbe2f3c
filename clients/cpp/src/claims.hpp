// The words and replies that Client and Worker share.
#pragma once

#include "link.hpp"

namespace evbuf {

// The options that EV.CLAIM and EV.WORK have in common.
std::vector<std::string> words_for(const ClaimOptions& options, std::int64_t worker);

std::vector<Claim> claims_of(const Item& array, const Reply& storage);

// The command points into the action.
void add_action(Command& command, const Action& action);

}  // namespace evbuf
