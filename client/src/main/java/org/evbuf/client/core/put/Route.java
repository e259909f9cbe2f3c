package org.evbuf.client.core.put;

import org.evbuf.client.core.routing.GroupSender;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.routing.RunPlacement;

/** The way of one slot's puts to one of its groups. */
record Route(Router router, RunPlacement placement, int slot, int group) {
  long run() {
    return placement.run().run();
  }

  GroupSender sender() {
    return router.to(group);
  }

  /** The same group, if the run has no stand-ins. */
  Route other() {
    int home = placement.groups()[slot];
    return new Route(router, placement, slot, group == home ? placement.standIns()[slot] : home);
  }

  boolean isKnownToHold(long event) {
    return router.holders.isKnownToHold(group, placement, event);
  }

  void learnThatItHolds(long event) {
    router.holders.learn(group, placement, event);
  }
}
