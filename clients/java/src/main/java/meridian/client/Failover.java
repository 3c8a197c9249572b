package meridian.client;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.client.http.Address;

/** Counts one call's failures in each region, and moves on once each gateway there has failed. */
final class Failover {
  private final List<Route> routes;
  private final Map<Route, Integer> failures = new HashMap<>();

  /** The routes are in the order of preference. */
  Failover(List<Route> routes) {
    this.routes = routes;
  }

  /** The best route for a call that only this region will take, or that any will. */
  Route choose(int region) {
    Comparator<Route> order = Comparator.comparingInt(it -> rounds(it) + (it.isAvoided() ? 1 : 0));
    if (region != Answer.NO_REGION) {
      order =
          Comparator.comparing((Route it) -> !it.mayLeadTo(region))
              .thenComparing(order)
              .thenComparing(it -> !it.hasLedTo(region));
    }
    return Collections.min(routes, order);
  }

  /** How many times every gateway there has failed this call. */
  int rounds(Route route) {
    return failures.getOrDefault(route, 0) / route.size();
  }

  /** Passes over a region, for this call alone. */
  void skip(Route route) {
    failures.merge(route, route.size(), Integer::sum);
  }

  void failed(Route route, Address gateway, boolean wasSilent) {
    route.failed(gateway, wasSilent, failures.merge(route, 1, Integer::sum));
  }

  void reset() {
    failures.clear();
  }
}
