package muster.proof.roster;

import muster.proof.crypto.VerifyingKey;

/** A hub that is enrolled, or once was. Ids count from 0 and are never reused. */
public record HubInfo(int id, String name, String region, VerifyingKey key, String host, int port) {
  public String address() {
    return host + ":" + port;
  }
}
