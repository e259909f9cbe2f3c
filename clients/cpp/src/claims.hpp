// The exchanges that Client and Worker share.
#pragma once

#include "link.hpp"

namespace evbuf {

std::vector<Claim> claim_on(Link& link, std::int64_t worker, const ClaimOptions& options,
                            std::optional<Event> event = std::nullopt);

// Gathered actions cost the cluster less, and are answered later.
std::vector<Outcome> act_on(Link& link, const std::vector<Action>& actions, bool gathered);

}  // namespace evbuf
