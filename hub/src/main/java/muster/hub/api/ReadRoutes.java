package muster.hub.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.api.mirror.MirrorRequest;
import muster.client.read.ApiException;
import muster.client.read.Evidence;
import muster.client.read.HubStatus;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.ShortRequest;
import muster.hub.read.ReadLimiter;
import muster.hub.read.ReadRoom;
import muster.hub.read.Reads;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.ShortProof;
import muster.proof.log.Frontier;
import muster.proof.merge.Query;
import org.jspecify.annotations.Nullable;

/** Queries, proofs, status and monitoring. */
final class ReadRoutes {
  private enum Format {
    JSON,
    /** Two lengths, the JSON, and then any proof as it is, which spares it base64. */
    SPLIT,
    FILE,
    SHORT
  }

  private static final long CONFIRM_WAIT_MILLIS = 5_000;

  /** With a frontier, they must fit one message to a peer. */
  private static final int MAX_CONFIRM_BYTES = 2 << 20;

  /** It leaves time for the read itself, before a client takes the silence for a dead hub. */
  private static final Duration ROOM_PATIENCE = Duration.ofSeconds(20);

  private final Reads reads;
  private final ReadLimiter turns;

  /** For fresh reads and for what finishes them, which no crowd of plain reads may hold up. */
  private final ReadLimiter freshTurns;

  private final TableReplies tables;

  ReadRoutes(Reads reads, ReadLimiter turns) {
    this.turns = turns;
    this.freshTurns = turns.otherLine();
    this.reads = reads;
    this.tables = new TableReplies(reads, turns);
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/query", Role.READ, ReadParameters.QUERY, inTurn(r -> query(r, null)))
            .disclosing(Disclosure.NAMED_KIND),
        Route.post(
                "/v1/query", Role.READ, ReadParameters.QUERY_AT, inTurn(r -> query(r, frontier(r))))
            .disclosing(Disclosure.NAMED_KIND),
        Route.get("/v1/prove", Role.READ, ReadParameters.PROVE, inTurn(r -> prove(r, null)))
            .disclosing(Disclosure.NO_RECORDS),
        Route.post(
                "/v1/prove", Role.READ, ReadParameters.PROVE_AT, inTurn(r -> prove(r, frontier(r))))
            .disclosing(Disclosure.NO_RECORDS),
        Route.post(
                "/v1/confirm",
                Role.READ,
                Set.of("proof", "wait_ms", "newest"),
                inTurn(this::confirm))
            .disclosing(Disclosure.GRANTED_KINDS),
        Route.post("/v1/shorten", Role.READ, Set.of("proof", "wait_ms"), inTurn(this::shorten))
            .disclosing(Disclosure.GRANTED_KINDS),
        Route.post("/v1/answers", Role.READ, ReadParameters.ANSWERS, inTurn(this::proveShort))
            .disclosing(Disclosure.GRANTED_KINDS),
        Route.post("/v1/mirror", Role.READ, Set.of(), inTurn(this::mirror))
            .disclosing(Disclosure.GRANTED_KINDS),
        Route.post("/v1/frontier", Role.READ, Set.of(), inTurn(this::frontierOf))
            .disclosing(Disclosure.NO_RECORDS),
        Route.get(
                "/v1/proofs/{hash}",
                Role.READ,
                Set.of(),
                r -> freshTurns.take(() -> inRoom(this::proof, r)))
            .disclosing(Disclosure.NO_RECORDS),
        Route.get("/v1/status", Role.READ, Set.of("units", "omit_silent"), this::status)
            .disclosing(Disclosure.NO_RECORDS));
  }

  /** The other routes are cheap, and must work while reads are being refused. */
  private Route.Handler inTurn(Route.Handler handler) {
    return request -> {
      boolean fresh = request.text("fresh_ms") != null || request.text("proof") != null;
      return (fresh ? freshTurns : turns).take(() -> inRoom(handler, request));
    };
  }

  /** A read whose answers find no room drops them, waits for it, and starts again. */
  private static Reply inRoom(Route.Handler handler, Request request)
      throws IOException, InterruptedException {
    ReadRoom room = new ReadRoom(request.lease);
    Duration left = ROOM_PATIENCE;
    for (long wantedBytes = 0; ; ) {
      try {
        Reply reply = room.run(() -> handler.handle(request));
        if (request.lease.resize(reply.heldBytes())) {
          return reply;
        }
        wantedBytes = Math.max(wantedBytes, reply.heldBytes() * 9 / 8);
        reply.discard();
      } catch (ReadRoom.Lacking e) {
        wantedBytes = Math.max(wantedBytes, e.wantedBytes);
      }
      long startNanos = System.nanoTime();
      if (left.isNegative() || !request.lease.await(wantedBytes, left)) {
        throw new ApiException(503, ApiMemory.FULL);
      }
      left = left.minusNanos(System.nanoTime() - startNanos);
    }
  }

  private Reply query(Request request, @Nullable Frontier at)
      throws ApiException, InterruptedException {
    ReadOptions options = ReadParameters.options(request, at);
    if (TableReplies.areWanted(request)) {
      return tables.of(request, options);
    }
    Format format = format(request);
    boolean takesAbridged = request.flag("abridged");
    boolean makesFile = format == Format.FILE || format == Format.SHORT;
    Question question = ReadParameters.question(request);
    Reading reading =
        reads.query(
            makesFile ? question.withChecks() : question,
            format == Format.FILE ? options.withProof() : forFormat(options, format));
    if (!takesAbridged && isAbridged(reading)) {
      throw new ApiException(
          HttpURLConnection.HTTP_NOT_ACCEPTABLE,
          "A key here has over 4 MiB of reports, so some must be left out. Ask with abridged=true, and fetch each that is marked omitted with candidate=RECORD_ID.");
    }
    List<Evidence> doubts = new ArrayList<>();
    for (Question behind : question.behind(makesFile ? reading.doubts() : null)) {
      doubts.add(evidenceOf(reads.query(behind, sameProofAs(reading, options))));
    }
    return reply(reading, doubts, format, request.hash("have"));
  }

  private static ReadOptions sameProofAs(Reading reading, ReadOptions options) throws ApiException {
    return options.at() == null
        ? ReadOptions.RECENT.citing(Hash.fromHex(evidenceOf(reading).proofHash()))
        : ReadOptions.RECENT.at(options.at());
  }

  /** A reader that does not expect omitted candidates would show them as blank reports. */
  private static boolean isAbridged(Reading reading) {
    byte[] query = reading.evidence() == null ? null : reading.evidence().query();
    return query != null && Query.decode(query).page().abridged();
  }

  private Reply prove(Request request, @Nullable Frontier at)
      throws ApiException, InterruptedException {
    Format format = format(request);
    return reply(
        reads.prove(forFormat(ReadParameters.options(request, at), format)),
        List.of(),
        format,
        request.hash("have"));
  }

  private Reply confirm(Request request) throws ApiException, InterruptedException {
    return Reply.json(
        reads.confirm(
            citedProof(request), answers(request), confirmWait(request), request.flag("newest")));
  }

  private Reply shorten(Request request) throws ApiException, InterruptedException {
    return Reply.binary(
        reads.shorten(citedProof(request), answers(request), confirmWait(request)).toBytes());
  }

  private Reply proveShort(Request request) throws IOException, InterruptedException {
    ShortRequest asked =
        request.body(
            "a request for answers",
            in -> withinLimit(in, ShortRequest::read, ShortRequest::queries));
    List<Bytes> allowed = new ArrayList<>();
    for (Bytes query : asked.queries()) {
      if (mayRead(request, query)) {
        allowed.add(query);
      }
    }
    return Reply.binary(
        reads
            .proveShort(
                asked.withQueries(allowed),
                ReadParameters.options(request, null),
                confirmWait(request))
            .toBytes());
  }

  private Reply mirror(Request request) throws ApiException, InterruptedException {
    MirrorRequest asked = request.body("a request for a mirror", MirrorRequest::read);
    KindGuard.requireScope(request.kinds(), asked.scope());
    return Reply.binary(reads.mirror(asked));
  }

  private Reply frontierOf(Request request) throws ApiException {
    ShortProof proof = request.body("a short proof", ShortProof::read);
    if (proof.frontier() == null) {
      throw ApiException.badRequest("That short proof does not have its frontier's sizes.");
    }
    return Reply.binary(Encoder.bytesOf(reads.frontierOf(proof)::write));
  }

  private static ReadOptions forFormat(ReadOptions options, Format format) {
    return format == Format.SHORT ? options.withConfirmable(true) : options;
  }

  private static Hash citedProof(Request request) throws ApiException {
    Hash proof = request.hash("proof");
    if (proof == null) {
      throw ApiException.badRequest("Give proof, the proof_hash that the answers cite.");
    }
    return proof;
  }

  private static Duration confirmWait(Request request) throws ApiException {
    Long waitMillis = request.number("wait_ms", ReadOptions.MAX_FRESH.toMillis());
    return Duration.ofMillis(Objects.requireNonNullElse(waitMillis, CONFIRM_WAIT_MILLIS));
  }

  private static Answers answers(Request request) throws ApiException {
    Answers answers =
        request.body(
            "queries and their answers' hashes",
            in -> withinLimit(in, Answers::read, Answers::queries));
    // Even a refusal would tell whether a guess at an answer was right.
    for (Bytes query : answers.queries()) {
      if (!mayRead(request, query)) {
        throw new ApiException(403, "This token may not read all that those queries ask for.");
      }
    }
    return answers;
  }

  private static boolean mayRead(Request request, Bytes query) throws ApiException {
    Query asked = Query.decode(query.toArray());
    ReadParameters.requireAnswered(asked);
    String kind = asked.kind();
    return kind == null ? request.kinds() instanceof Kinds.All : request.kinds().includes(kind);
  }

  /** Reads a body whose queries must all parse. */
  private static <T> T withinLimit(
      Decoder in, Function<Decoder, T> reader, Function<T, List<Bytes>> queries) {
    MalformedException.require(in.remaining() <= MAX_CONFIRM_BYTES, "they may have at most 2 MiB");
    T body = reader.apply(in);
    queries.apply(body).forEach(query -> Query.decode(query.toArray()));
    return body;
  }

  /** The roll call has a line for each unit, so it costs as much as a page does. */
  private Reply status(Request request) throws IOException, InterruptedException {
    return request.flag("units")
        ? turns.take(() -> status(reads.status(true), request))
        : status(reads.status(false), request);
  }

  private static Reply status(HubStatus status, Request request) throws ApiException {
    if (!request.flag("omit_silent")) {
      return Reply.json(status);
    }
    ObjectNode brief = ApiJson.MAPPER.valueToTree(status);
    brief.putArray("silent");
    return Reply.json(brief);
  }

  private Reply proof(Request request) throws ApiException {
    Hash hash = Request.hash("A proof's hash", request.lastSegment());
    return Reply.binary(reads.proof(hash));
  }

  private static Frontier frontier(Request request) throws ApiException {
    return request.body("a frontier", Frontier::read);
  }

  private static Format format(Request request) throws ApiException {
    return switch (request.text("format")) {
      case null -> Format.JSON;
      case "json" -> Format.JSON;
      case "split" -> Format.SPLIT;
      case "file" -> Format.FILE;
      case "short" -> Format.SHORT;
      default ->
          throw ApiException.badRequest(
              "format must be json, split, file or short, or for a query csv or geojson.");
    };
  }

  /** A file has {@code more} signed pages after that of the reading. */
  private Reply reply(Reading reading, List<Evidence> more, Format format, @Nullable Hash held)
      throws ApiException, InterruptedException {
    return switch (format) {
      case JSON -> Reply.json(patched(reading, held));
      case SPLIT -> split(patched(reading, held));
      case FILE -> Reply.binary(Evidence.toFile(pagesOf(reading, more)).toBytes());
      case SHORT -> shortened(reading, more);
    };
  }

  /** With only the changes from a proof that the reader holds, if those are less. */
  private Reading patched(Reading reading, @Nullable Hash held) {
    Evidence evidence = reading.evidence();
    if (held == null || evidence == null || evidence.proof() == null) {
      return reading;
    }
    byte[] patch = reads.patch(held, Hash.fromHex(evidence.proofHash()));
    return patch != null && patch.length < evidence.proof().length
        ? reading.withProof(patch)
        : reading;
  }

  private static Reply split(Reading reading) {
    byte[] proof = reading.evidence() == null ? null : reading.evidence().proof();
    ByteBuf json = ReplyJson.of(reading.withProof(null));
    ByteBuf rest = proof == null ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(proof);
    ByteBuf lengths = Unpooled.copyInt(json.readableBytes(), rest.readableBytes());
    ByteBuf body = Unpooled.wrappedBuffer(lengths, json, rest);
    return new Reply.Whole(200, Reply.BINARY, body);
  }

  private Reply shortened(Reading reading, List<Evidence> more)
      throws ApiException, InterruptedException {
    if (!reading.complete()) {
      throw new ApiException(
          409,
          ("Only a complete read has a short proof. " + String.join(" ", reading.reasons()))
              .strip());
    }
    Evidence evidence = evidenceOf(reading);
    Answers answers = Answers.of(pagesOf(reading, more).stream().map(Evidence::attested).toList());
    return Reply.binary(
        reads
            .shorten(
                Hash.fromHex(evidence.proofHash()), answers, Duration.ofMillis(CONFIRM_WAIT_MILLIS))
            .toBytes());
  }

  private static List<Evidence> pagesOf(Reading first, List<Evidence> more) throws ApiException {
    return Stream.concat(Stream.of(evidenceOf(first)), more.stream()).toList();
  }

  private static Evidence evidenceOf(Reading reading) throws ApiException {
    Evidence evidence = reading.evidence();
    if (evidence == null) {
      throw new ApiException(409, String.join(" ", reading.reasons()));
    }
    return evidence;
  }
}
