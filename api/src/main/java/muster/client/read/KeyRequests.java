package muster.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import muster.api.secret.KeyState;
import muster.api.secret.WantedKey;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;
import muster.proof.roster.Erasures;

/** Asks one hub for records' keys. */
record KeyRequests(HubConnection hub) {
  List<KeyState> checked(Hash cluster, List<WantedKey> wanted) throws IOException {
    return RecordKeys.checked(wanted, this::say, () -> orders(cluster));
  }

  List<RecordKeys.Said> say(List<RecordId> ids) throws IOException {
    List<RecordKeys.Said> all = new ArrayList<>();
    for (List<RecordId> some :
        ids.stream().gather(Gatherers.windowFixed(RecordKeys.MAX_IDS)).toList()) {
      byte[] body =
          some.stream().map(RecordId::text).collect(Collectors.joining("\n")).getBytes(UTF_8);
      List<RecordKeys.Said> said =
          HubReplies.json(hub.open("/v1/keys", Map.of(), body, Duration.ZERO), RecordKeys.class)
              .keys();
      if (said == null || said.size() != some.size() || said.stream().anyMatch(Objects::isNull)) {
        throw new IOException("The hub did not answer for each record's key. Ask another hub.");
      }
      all.addAll(said);
    }
    return all;
  }

  private Erasures orders(Hash cluster) throws IOException {
    try (var file = new TransferReader(hub.open("/v1/roster", Map.of(), null, Duration.ZERO))) {
      MalformedException.require(file.cluster().equals(cluster), "it is of another cluster");
      return Erasures.onAny(
          SignedRoster.readFrom(file).stream().map(SignedRoster::roster).toList());
    } catch (MalformedException e) {
      throw HubReplies.willNotDo("roster", e);
    }
  }
}
