package meridian.client;

import java.util.ArrayList;
import java.util.List;
import meridian.client.http.Address;

/**
 * A region as {@code /v1/gateways} lists it.
 *
 * @param suited the gateways that a client may take up without having been given them
 * @param leaving the gateways that are about to stop
 */
record ListedRegion(
    String name, List<Address> gateways, List<Address> suited, List<Address> leaving) {
  /** A client that uses TLS never takes up a gateway without it, nor the other way round. */
  static ListedRegion fromJson(JsonObject region, boolean isSecure) {
    var gateways = new ArrayList<Address>();
    var ordinary = new ArrayList<Address>();
    for (JsonObject gateway : region.objects("gateways")) {
      Address address = Address.parse(gateway.text("url"), isSecure);
      if (address.isSecure() == isSecure) {
        gateways.add(address);
        if (!gateway.isTrue("express")) {
          ordinary.add(address);
        }
      }
    }
    List<Address> leaving =
        region.list("leaving", String.class).stream()
            .map(url -> Address.parse(url, isSecure))
            .toList();
    return new ListedRegion(
        region.text("name"), gateways, ordinary.isEmpty() ? gateways : ordinary, leaving);
  }
}
