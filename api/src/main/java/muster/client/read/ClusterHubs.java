package muster.client.read;

import java.util.List;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The hubs in service, as the roster with that many records lists them.
 *
 * @param id the cluster id, in hex
 */
public record ClusterHubs(String id, long rosterSize, List<Listed> hubs) {
  /** A hub's replies carry the {@link #digest} of its own list, so that a reader sees a change. */
  public static final String HEADER = "Muster-Hubs";

  /** One hub, with its key in hex. */
  public record Listed(String name, String host, int port, String key) {
    public Listed {
      MalformedException.require(
          !name.isEmpty() && !host.isEmpty(), "a hub needs a name and a host");
      key = VerifyingKey.fromHex(key).hex();
    }

    /** One that is on a LAN serves only the readers whose home it is. */
    boolean mayBeDialledFrom(@Nullable String home) {
      return !host.equals(HubInfo.NO_HOST) && (!host.endsWith(HubInfo.LAN) || name.equals(home));
    }

    String url() {
      String host = this.host.replace(HubInfo.LAN, "");
      return "https://"
          + (host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host)
          + ":"
          + port;
    }
  }

  public ClusterHubs {
    MalformedException.require(!hubs.isEmpty(), "it lists no hubs");
    id = Hash.fromHex(id).hex();
    hubs = List.copyOf(hubs);
  }

  public static ClusterHubs of(Roster roster) {
    return new ClusterHubs(
        roster.cluster().hex(),
        roster.size(),
        roster.quorum().hubs().stream()
            .map(roster.hubs()::get)
            .map(hub -> new Listed(hub.name(), hub.host(), hub.port(), hub.key().hex()))
            .toList());
  }

  public String digest() {
    Encoder all =
        new Encoder().list(hubs, (hub, out) -> out.text(hub.name).text(hub.url()).text(hub.key));
    return Long.toHexString(Hash.of(all.toByteArray()).w0());
  }
}
