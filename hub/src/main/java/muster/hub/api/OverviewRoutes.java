package muster.hub.api;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.api.ReadableKinds;
import muster.client.read.ApiException;
import muster.client.read.ChangeFilter;
import muster.client.read.FeedCursor;
import muster.hub.read.Overview;
import muster.hub.read.Overview.Start;
import muster.hub.read.Subscription;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.merge.Filter;
import muster.proof.merge.Query;

/** Changes, as pages and as a stream, the list of kinds, and the checks of a page's keys. */
public record OverviewRoutes(Supplier<Overview> overview) {
  private static final Set<String> CHANGES =
      Set.of(
          "kind",
          "key",
          "prefix",
          "unit",
          "where",
          "after",
          "before",
          "near",
          "limit",
          "blobs",
          "cursor",
          "since",
          "max_age_ms",
          "fresh_ms");

  public List<Route> routes() {
    Route intake =
        Route.get("/v1/intake", Role.READ, Set.of("within_ms"), this::intake)
            .disclosing(Disclosure.NO_RECORDS);
    Route checks =
        Route.get("/v1/checks", Role.READ, Set.of("kind", "query", "proof"), this::checks)
            .disclosing(Disclosure.NAMED_KIND);
    Route token =
        Route.get(ReadableKinds.PATH, Role.READ, Set.of(), OverviewRoutes::token)
            .disclosing(Disclosure.NO_RECORDS);
    Stream<Route> ofRecords =
        Stream.of(
                Route.get("/v1/changes", Role.READ, CHANGES, this::page),
                Route.post("/v1/changes", Role.READ, CHANGES, this::page),
                Route.get("/v1/changes/stream", Role.READ, CHANGES, this::stream),
                Route.post("/v1/changes/stream", Role.READ, CHANGES, this::stream),
                Route.get(
                    "/v1/kinds",
                    Role.READ,
                    Set.of("cursor", "max_age_ms", "fresh_ms", "proof"),
                    this::kinds))
            .map(route -> route.disclosing(Disclosure.GRANTED_KINDS));
    return Stream.concat(ofRecords, Stream.of(intake, checks, token)).toList();
  }

  private static Reply token(Request request) throws IOException {
    List<String> kinds = request.kinds() instanceof Kinds.Only(List<String> names) ? names : null;
    return Reply.json(ReadableKinds.of(kinds, request.tokenExpires()));
  }

  private Reply intake(Request request) throws IOException {
    return Reply.json(
        overview.get().intake(request.requiredNumber("within_ms", Integer.MAX_VALUE)));
  }

  private Reply checks(Request request) throws IOException, InterruptedException {
    Hash proof = request.hash("proof");
    String encoded = request.text("query");
    if (proof == null || encoded == null) {
      throw ApiException.badRequest("Give kind, and the query and proof of a page's evidence.");
    }
    Query page;
    try {
      page = Query.decode(Base64.getDecoder().decode(encoded));
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest("Bad query: " + e.getMessage() + ".");
    }
    ReadParameters.requireAnswered(page);
    // The token was checked against the parameter.
    if (page.keys() == null || !page.keys().kind().equals(request.text("kind"))) {
      throw ApiException.badRequest("Give the kind whose keys that query reads.");
    }
    return Reply.json(overview.get().check(page, proof));
  }

  private Reply page(Request request) throws IOException, InterruptedException {
    return Reply.json(feed(request).page(start(request), ReadParameters.options(request, null)));
  }

  private Reply stream(Request request) throws IOException, InterruptedException {
    return new Reply.Events(
        new ChangeEvents(
            feed(request),
            start(request),
            ReadParameters.options(request, null),
            request::checkTokenAgain));
  }

  private Overview.Feed feed(Request request) throws ApiException {
    List<String> granted = request.kinds() instanceof Kinds.Only(List<String> names) ? names : null;
    Subscription subscription = new Subscription(request.tokenName(), granted, filter(request));
    return overview.get().feed(subscription);
  }

  private Reply kinds(Request request) throws IOException, InterruptedException {
    return Reply.json(
        overview
            .get()
            .kinds(
                request.kinds()::includes,
                request.text("cursor"),
                ReadParameters.options(request, null)));
  }

  private static ChangeFilter filter(Request request) throws ApiException {
    String kind = request.text("kind");
    String key = request.text("key");
    String prefix = request.text("prefix");
    if ((key != null && prefix != null) || (kind == null && (key != null || prefix != null))) {
      throw ApiException.badRequest("Give at most one of key and prefix, and a kind with it.");
    }
    Filter rows = ReadParameters.filter(request);
    if (rows.contested() || (kind == null && !rows.equals(Filter.NONE))) {
      throw ApiException.badRequest(
          "A filter on changes needs a kind, and cannot ask for @contested.");
    }
    return new ChangeFilter(
        kind,
        key,
        prefix,
        request.text("unit"),
        ReadParameters.limit(request),
        request.flag("blobs"),
        rows);
  }

  /** A client that reconnects repeats its first request, and adds the id of its last event. */
  private static Start start(Request request) throws ApiException {
    String since = request.text("since");
    String body = request.bodyText();
    String cursor = body.isEmpty() ? request.text("cursor") : body;
    if ((since != null && cursor != null) || (!body.isEmpty() && request.text("cursor") != null)) {
      throw ApiException.badRequest("Give one of since, cursor, and a cursor as the body.");
    }
    String resumed = request.lastEventId() != null ? request.lastEventId() : cursor;
    try {
      return resumed != null
          ? new Start.AtCursor(FeedCursor.parse(resumed))
          : switch (since) {
            case null -> new Start.Now();
            case "now" -> new Start.Now();
            case "start" -> new Start.Beginning();
            default -> new Start.AtProof(Request.hash("since, unless it is now or start,", since));
          };
    } catch (MalformedException e) {
      throw ApiException.badRequest(
          "Bad cursor: " + e.getMessage() + ". Pass the last one as it came.");
    }
  }
}
