package muster.hub.attach;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import muster.client.read.ApiException;
import muster.client.read.RecordKeys;
import muster.hub.api.Disclosure;
import muster.hub.api.Reply;
import muster.hub.api.Request;
import muster.hub.api.Role;
import muster.hub.api.Route;
import muster.hub.read.KeyReader;
import muster.proof.claim.ErasureNotice;
import muster.proof.codec.Encoder;
import muster.proof.log.RecordId;

/** The API that gives out records' keys, and says which hubs have wiped the erased ones. */
public record ErasureRoutes(AttachmentLoop loop) {
  public List<Route> routes() {
    return List.of(
        Route.post("/v1/keys", Role.READ, Set.of(), this::keys)
            .disclosing(Disclosure.GRANTED_KINDS),
        Route.get("/v1/erased", Role.READ, Set.of("nonce"), this::reports)
            .disclosing(Disclosure.NO_RECORDS));
  }

  private Reply keys(Request request) throws ApiException {
    List<RecordId> ids =
        request.body(
            "record ids, one on each line",
            in ->
                new String(in.raw(in.remaining()), UTF_8)
                    .lines()
                    .limit(RecordKeys.MAX_IDS + 1L)
                    .map(RecordId::parse)
                    .toList());
    if (ids.size() > RecordKeys.MAX_IDS) {
      throw ApiException.badRequest("Ask for at most " + RecordKeys.MAX_IDS + " keys at a time.");
    }
    return Reply.json(
        new RecordKeys(KeyReader.ofHub(loop.view()).keysOf(ids, request.kinds()::includes)));
  }

  private Reply reports(Request request) throws IOException {
    long nonce = request.requiredNumber("nonce", Long.MAX_VALUE);
    List<ErasureNotice> reports =
        loop.<List<ErasureNotice>>ask((node, answer) -> node.erasureReports(nonce, answer));
    return Reply.binary(
        new Encoder().list(Objects.requireNonNull(reports), ErasureNotice::write).toByteArray());
  }
}
