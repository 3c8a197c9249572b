package meridian.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import meridian.client.http.Address;

/** One region's gateways. Calls stay with the first of them until that fails. */
final class Route {
  /** A region whose gateways have all failed or refused is avoided for this long. */
  private static final Duration AVOID_FOR = Duration.ofSeconds(3);

  /** An older stamp is not given to a new request, which might be taken for a forgotten one. */
  private static final Duration STAMP_LIFE = Duration.ofMinutes(1);

  /** The time between requests for the list of gateways, for each gateway that is known. */
  private static final Duration LIST_EVERY = Duration.ofSeconds(20);

  /** The same at the start and after a failure. A short program therefore never asks. */
  private static final Duration LIST_SOON = Duration.ofSeconds(1);

  /** After this many gateways in a row have let a probe time out, their region counts as down. */
  private static final int MOST_TIMEOUTS = 3;

  private final List<Address> gateways;
  private final Set<Address> everListed = new HashSet<>();

  /** The regions that have answered. Behind a balancer there may be several. */
  private final Set<Integer> regionsHeard = new HashSet<>();

  final Hold hold = new Hold();

  // These are of the latest answer.
  private Address heardFrom;
  private long heardAt;
  private Level level;

  private String regionName;

  // These count since the last answer to any of the client's calls.
  private int silences;
  private int failedProbes;
  private int timeouts;

  // These are the gateways whose probes last ended so.
  private Address running;
  private Address timedOut;

  private Deadline dialAt = Deadline.after(Duration.ZERO);
  private Deadline avoidUntil = Deadline.after(Duration.ZERO);
  private Deadline listAt;

  private Stamp stamp;
  private Address stampedBy;
  private Deadline stampExpiry;

  Route(List<Address> given) {
    gateways = new ArrayList<>(new LinkedHashSet<>(given));
    Collections.shuffle(gateways);
    listAt = soon();
  }

  private Deadline soon() {
    long spread = LIST_SOON.toNanos() * (gateways.size() - 1) + 1;
    return Deadline.after(LIST_SOON.plusNanos(ThreadLocalRandom.current().nextLong(spread)));
  }

  synchronized Address gateway() {
    return gateways.get(0);
  }

  synchronized int size() {
    return gateways.size();
  }

  /** Whether every one of the gateways has failed to answer, or several have taken too long. */
  synchronized boolean isDown() {
    return silences >= gateways.size() || timeouts >= MOST_TIMEOUTS;
  }

  /** After a silence one probe goes first, or every waiting call would dial the next gateway. */
  synchronized boolean needsProbe(Address gateway) {
    return silences > 0 && !gateway.equals(running);
  }

  /** Of a probe's timeout. A call that can go elsewhere spends little on a region that is down. */
  synchronized int doublings(boolean canLeave) {
    return canLeave && isDown() ? 0 : Math.min(timeouts, MOST_TIMEOUTS);
  }

  /** Once every gateway has failed a probe, there is a growing pause before each further one. */
  synchronized long nanosToDial() {
    return dialAt.nanosLeft();
  }

  synchronized void probed(Address gateway, boolean isRunning, boolean hasTimedOut) {
    running = isRunning ? gateway : null;
    timedOut = !isRunning && hasTimedOut ? gateway : null;
    if (!isRunning && ++failedProbes >= gateways.size()) {
      long pause = Backoff.after(failedProbes - gateways.size(), Duration.ZERO);
      dialAt = Deadline.after(Duration.ofNanos(pause));
    }
  }

  synchronized boolean isAvoided() {
    return !avoidUntil.hasPassed();
  }

  synchronized boolean hasLedTo(int region) {
    return regionsHeard.contains(region);
  }

  synchronized boolean mayLeadTo(int region) {
    return regionsHeard.isEmpty() || regionsHeard.contains(region);
  }

  /** A stamp that this gateway gave lately, or null. Another address may lead to another region. */
  synchronized Stamp recentStamp(Address gateway) {
    return stamp != null && gateway.equals(stampedBy) && !stampExpiry.hasPassed() ? stamp : null;
  }

  /** Null drops the stamp. */
  synchronized void keepStamp(Address gateway, Stamp given) {
    stamp = given;
    stampedBy = gateway;
    stampExpiry = Deadline.after(STAMP_LIFE);
  }

  synchronized long nanosSinceAnswer(Address gateway) {
    return gateway.equals(heardFrom) ? System.nanoTime() - heardAt : Long.MAX_VALUE;
  }

  /** Null unless the gateway has just said that it is busy. */
  synchronized Level level(Address gateway) {
    return nanosSinceAnswer(gateway) < Level.LIFE.toNanos() ? level : null;
  }

  synchronized void answered(Address gateway, int region, Level given) {
    silences = 0;
    failedProbes = 0;
    timeouts = 0;
    heardFrom = gateway;
    heardAt = System.nanoTime();
    level = given;
    if (region != Answer.NO_REGION) {
      regionsHeard.add(region);
    }
  }

  /** Moves on from a gateway, for a call that has now failed this often in this region. */
  synchronized void failed(Address gateway, boolean wasSilent, int failuresOfCall) {
    // Many calls meet the same failure, and it counts once.
    if (gateway.equals(gateways.get(0))) {
      Collections.rotate(gateways, -1);
      if (wasSilent) {
        silences++;
        timeouts += gateway.equals(timedOut) ? 1 : 0;
        running = null;
        timedOut = null;
        listAt = listAt.earlierOf(soon());
      }
    }
    if (isDown() || failuresOfCall >= gateways.size()) {
      avoidUntil = Deadline.after(AVOID_FOR);
    }
  }

  /** Returns true to one caller each time that the list of gateways should be asked for. */
  synchronized boolean claimListing() {
    if (!listAt.hasPassed()) {
      return false;
    }
    listAt = Deadline.after(LIST_EVERY.multipliedBy(gateways.size()));
    return true;
  }

  /** Follows the list, unless this route was given only other addresses, such as a balancer's. */
  synchronized void revise(ListedRegion region) {
    var named = new HashSet<>(region.gateways());
    named.addAll(region.leaving());
    if (regionName == null && !Collections.disjoint(named, gateways)) {
      regionName = region.name();
    }
    if (!region.name().equals(regionName) || region.gateways().isEmpty()) {
      return;
    }
    everListed.addAll(named);
    var added = new ArrayList<>(region.suited());
    added.removeAll(gateways);
    Collections.shuffle(added);
    gateways.removeIf(it -> everListed.contains(it) && !region.gateways().contains(it));
    gateways.addAll(added);
  }
}
