package muster.cli.serve;

import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import muster.client.input.RefusedException;
import muster.client.read.ApiException;
import muster.client.unit.Unit;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorAnswer;
import muster.depot.mirror.MirrorReader;
import muster.proof.file.ShortProof;
import muster.proof.merge.Keys;

/** {@code GET /v1/query} at a running unit, which answers from its mirror. */
final class MirrorRoute {
  static final String PATH = "/v1/query";
  static final String[] PARAMETERS = {"kind", "key", "prefix", "format"};

  private final Unit unit;
  private final MirrorReader reader;

  MirrorRoute(Unit unit, Mirror mirror) {
    this.unit = unit;
    this.reader = new MirrorReader(mirror, unit.offline().kept());
  }

  HttpResponse answer(Map<String, String> parameters) throws IOException {
    String kind = parameters.get("kind");
    String key = parameters.get("key");
    String format = parameters.getOrDefault("format", "json");
    if (kind == null
        || (key != null && parameters.containsKey("prefix"))
        || !Set.of("json", "short").contains(format)) {
      throw new RefusedException(
          "Give kind, and perhaps one of key and prefix.", "format may be json or short.");
    }
    Keys keys =
        key != null
            ? Keys.one(kind, key)
            : Keys.prefix(kind, parameters.getOrDefault("prefix", ""));
    try {
      MirrorAnswer answer = reader.read(keys, unit.folder(), Instant.now());
      if (format.equals("json")) {
        return LocalRoutes.json(200, answer.json());
      }
      ShortProof proof = answer.proof();
      return proof == null
          ? LocalRoutes.refusal(404, "The mirror has no answers on those keys, and so no proof.")
          : LocalRoutes.bytes(proof.toBytes());
    } catch (ApiException e) {
      return LocalRoutes.refusal(e.httpStatus(), String.valueOf(e.getMessage()));
    }
  }
}
