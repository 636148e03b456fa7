package muster.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.client.read.HubReplies.MAX_REPLY_BYTES;
import static muster.client.read.HubReplies.NOT_A_HUB;
import static muster.client.read.HubReplies.json;
import static muster.client.read.HubReplies.whole;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import muster.api.Words;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.file.Attestation;
import muster.proof.file.Proof;
import muster.proof.file.ProofPatch;
import muster.proof.merge.QueryVersion;
import org.jspecify.annotations.Nullable;

/**
 * Makes a client's reads, each at the hub that it is given. It keeps the last proof, so that a hub
 * need send only the changes. Thread-safe.
 */
final class ReadRequests {
  private static final String VERSION = "query_version";
  private static final String CHECKS = "checks";

  private static final Duration LAG_WAIT = Duration.ofSeconds(5);

  private volatile @Nullable HeldProof lastProof;

  void startFrom(Proof proof) {
    lastProof = new HeldProof(proof.hash(), proof.bytes());
  }

  Reading prove(HubConnection hub, ReadOptions options) throws IOException {
    return read(hub, "/v1/prove", new LinkedHashMap<>(), options, false);
  }

  Reading query(HubConnection hub, Question question, ReadOptions options) throws IOException {
    Map<String, @Nullable Object> parameters = new LinkedHashMap<>();
    question.addTo(parameters);
    parameters.put(VERSION, question.version().number());
    parameters.put("abridged", true);
    parameters.put(CHECKS, question.checked() ? "true" : null);
    boolean mayBeLong =
        question.subject() instanceof Question.Selected
            || question.subject() instanceof Question.ContestedKeys;
    try {
      return read(hub, "/v1/query", parameters, options, mayBeLong);
    } catch (ApiException refusal) {
      // A hub of 0.5.0 refuses a later version than its own, and signs which it went by.
      String why = String.valueOf(refusal.getMessage());
      if (!why.contains(VERSION + " must be") && !why.startsWith("Unknown parameter " + CHECKS)) {
        throw refusal;
      }
      parameters.remove(CHECKS);
      parameters.put(VERSION, QueryVersion.V3.number());
      return read(hub, "/v1/query", parameters, options, mayBeLong);
    }
  }

  static ShortReply proveShort(
      HubConnection hub, ShortRequest request, ReadOptions options, Duration wait)
      throws IOException {
    Map<String, @Nullable Object> parameters = new LinkedHashMap<>();
    options.addTo(parameters);
    parameters.keySet().removeAll(Set.of("include_proof", "confirmable"));
    parameters.put("wait_ms", wait.toMillis());
    Duration held = wait.plus(Objects.requireNonNullElse(options.fresh(), Duration.ZERO));
    return ShortReply.fromBytes(
        whole(hub.open("/v1/answers", parameters, request.toBytes(), held)));
  }

  static Reading kindsAt(HubConnection hub, @Nullable String cursor, ReadOptions options)
      throws IOException {
    Map<String, @Nullable Object> parameters = new LinkedHashMap<>();
    parameters.put("cursor", cursor);
    return json(openCurrent(hub, "/v1/kinds", parameters, null, options), Reading.class);
  }

  static InputStream openChanges(
      HubConnection hub,
      String path,
      ChangeFilter filter,
      @Nullable FeedCursor since,
      ReadOptions options)
      throws IOException {
    Map<String, @Nullable Object> parameters = new LinkedHashMap<>();
    filter.addTo(parameters);
    return openCurrent(
        hub, path, parameters, since == null ? null : since.text().getBytes(UTF_8), options);
  }

  static byte[] proofAt(HubConnection hub, String hash) throws IOException {
    // With a wait it passes the reads that are held back, behind which the hub might drop it.
    return whole(hub.open("/v1/proofs/" + hash, Map.of(), null, Duration.ofMillis(1)));
  }

  private static InputStream openCurrent(
      HubConnection hub,
      String path,
      Map<String, @Nullable Object> parameters,
      byte @Nullable [] body,
      ReadOptions options)
      throws IOException {
    if (options.at() != null) {
      throw new IllegalArgumentException(path + " reads only at the hub's current frontier");
    }
    options.addTo(parameters);
    parameters.remove("include_proof");
    return hub.open(
        path, parameters, body, Objects.requireNonNullElse(options.fresh(), Duration.ZERO));
  }

  private Reading read(
      HubConnection hub,
      String path,
      Map<String, @Nullable Object> parameters,
      ReadOptions options,
      boolean mayBeLong)
      throws IOException {
    long askedMillis = System.currentTimeMillis();
    Reading reading = readOnce(hub, path, parameters, options, mayBeLong);
    boolean named = options.proof() != null || parameters.get("cursor") != null;
    if (named || !reading.complete() || reading.evidence() == null) {
      return reading;
    }
    long hubMillis = hubMillis(reading.evidence(), askedMillis);
    var lag = new ClockLag.Sample(askedMillis - hubMillis, System.currentTimeMillis() - hubMillis);
    if (options.fresh() != null) {
      hub.clockLag().provedCurrent(lag);
    } else if (hub.clockLag().hasGrownTo(lag)) {
      return unlessPaused(
          read(hub, path, parameters, options.withFresh(LAG_WAIT), mayBeLong), lag.leastMillis());
    }
    return reading;
  }

  private static long hubMillis(Evidence evidence, long otherwise) {
    try {
      return Decoder.whole(evidence.attestation(), Attestation::read).timeMillis();
    } catch (MalformedException _) {
      // That is for a checker to report.
      return otherwise;
    }
  }

  private static Reading unlessPaused(Reading fresh, long lagMillis) {
    String why =
        "This hub's clock %s this machine's, so it may have been paused, and only a fresh proof will do."
            .formatted(
                lagMillis > 0 ? "is " + Words.duration(lagMillis) + " behind" : "has lost time on");
    return fresh.complete()
        ? fresh
        : fresh.withReasons(Stream.concat(fresh.reasons().stream(), Stream.of(why)).toList());
  }

  private Reading readOnce(
      HubConnection hub,
      String path,
      Map<String, @Nullable Object> parameters,
      ReadOptions options,
      boolean mayBeLong)
      throws IOException {
    options.addTo(parameters);
    byte[] body = options.at() == null ? null : Encoder.bytesOf(options.at()::write);
    Duration wait = options.fresh() == null ? Duration.ZERO : options.fresh();
    parameters.put("format", "split");
    if (path.equals("/v1/prove")) {
      parameters.remove("include_proof");
    }
    boolean getsProof = options.includeProof() || path.equals("/v1/prove");
    HeldProof base = getsProof ? lastProof : null;
    parameters.put("have", base == null ? null : base.hash().hex());
    try (var reply = new DataInputStream(hub.open(path, parameters, body, wait, mayBeLong))) {
      int jsonBytes = length(reply, MAX_REPLY_BYTES);
      int proofBytes = length(reply, Proof.MAX_BYTES);
      byte[] json = part(reply, jsonBytes);
      byte[] proof = part(reply, proofBytes);
      Reading reading = json(json, Reading.class);
      Evidence evidence = reading.evidence();
      if (proof.length == 0 || evidence == null) {
        return reading;
      }
      HeldProof whole =
          base != null && ProofPatch.isPatch(proof)
              ? base.patched(proof, evidence.proofHash())
              : HeldProof.of(proof);
      lastProof = whole;
      return reading.withProof(whole.bytes().clone());
    } catch (EOFException e) {
      throw new IOException("The hub's reply ends too early. Try again, or ask another hub.", e);
    }
  }

  private static int length(DataInputStream reply, int maxBytes) throws IOException {
    int length = reply.readInt();
    if (length < 0 || length > maxBytes) {
      throw new IOException(NOT_A_HUB);
    }
    return length;
  }

  /** Takes memory as the bytes come, since the length is only the hub's word. */
  private static byte[] part(InputStream reply, int length) throws IOException {
    byte[] bytes = reply.readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException();
    }
    return bytes;
  }
}
