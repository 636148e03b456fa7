package muster.hub.api;

import muster.api.mirror.MirrorScope;
import muster.client.read.ApiException;
import muster.proof.merge.Keys;

/**
 * The one check of a token's kinds. Every request passes it, and what it lets through is logged.
 */
record KindGuard(ReadLog log) {
  void admit(Grant grant, Disclosure disclosure, Request request) throws ApiException {
    switch (disclosure) {
      case NO_RECORDS -> {}
      case GRANTED_KINDS -> {
        if (!admitsNamedKind(grant, request)) {
          log.read(grant.name(), grant.kinds().text());
        }
      }
      case EVERY_KIND -> admitToEveryKind(grant);
      case NAMED_KIND -> {
        if (!admitsNamedKind(grant, request)) {
          admitToEveryKind(grant);
        }
      }
    }
  }

  static void requireScope(Kinds readable, MirrorScope scope) throws ApiException {
    for (Keys area : scope.areas()) {
      if (!readable.includes(area.kind())) {
        throw new ApiException(
            403,
            "This token reads %s, so it cannot mirror %s."
                .formatted(readable.text(), ReadLog.kind(area.kind())));
      }
    }
  }

  /** False if the request names no kind. */
  private boolean admitsNamedKind(Grant grant, Request request) throws ApiException {
    String kind = request.text("kind");
    if (kind != null) {
      require(grant, grant.kinds().includes(kind), ReadLog.kind(kind));
    }
    return kind != null;
  }

  private void admitToEveryKind(Grant grant) throws ApiException {
    require(grant, grant.kinds() instanceof Kinds.All, Kinds.ALL.text());
  }

  private void require(Grant grant, boolean allowed, String wanted) throws ApiException {
    if (!allowed) {
      log.refused(grant.name(), wanted);
      throw new ApiException(
          403,
          "This needs a token for %s, and this one reads %s. Make one with `muster token add`."
              .formatted(wanted, grant.kinds().text()));
    }
    log.read(grant.name(), wanted);
  }
}
