package muster.proof.roster;

import muster.proof.crypto.VerifyingKey;

/** A hub that is enrolled, or once was. Ids count from 0 and are never reused. */
public record HubInfo(int id, String name, String region, VerifyingKey key, String host, int port) {
  /**
   * The host of a hub that has no address. No name that ends so can be looked up (RFC 2606), so
   * older programs take such hubs to be out of reach.
   */
  public static final String NO_HOST = "none.invalid";

  /** Follows the host of a hub that only its own site can dial. */
  public static final String LAN = ".lan.invalid";

  /** Whether every hub and unit may dial it. */
  public boolean isPublic() {
    return !host.equals(NO_HOST) && !isOnLan();
  }

  public boolean isOnLan() {
    return host.endsWith(LAN);
  }

  /** The host as a name service knows it. */
  public String dialledHost() {
    return isOnLan() ? host.substring(0, host.length() - LAN.length()) : host;
  }

  /** As an operator writes it. */
  public String address() {
    return host.equals(NO_HOST) ? "none" : (isOnLan() ? "lan:" : "") + dialledHost() + ":" + port;
  }
}
