package muster.hub.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import muster.client.read.ApiException;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;

/** A request that has passed the token check. Each accessor refuses a bad value with a 400. */
public final class Request {
  /** Checks a request against its token as that stands now. */
  interface TokenCheck {
    void admit(Request request) throws ApiException;
  }

  private final String path;
  private final Map<String, List<String>> parameters;
  private final @Nullable String lastEventId;
  private final byte[] body;
  private final Grant grant;
  private final TokenCheck check;

  /** The memory of its answers, and then of its reply. */
  final ApiMemory.Lease lease;

  Request(
      String path,
      Map<String, List<String>> parameters,
      @Nullable String lastEventId,
      byte[] body,
      ApiMemory.Lease lease,
      Grant grant,
      TokenCheck check) {
    this.path = path;
    this.parameters = parameters;
    this.lastEventId = lastEventId;
    this.body = body;
    this.lease = lease;
    this.grant = grant;
    this.check = check;
  }

  /** What the token may read, for a route with {@link Disclosure#GRANTED_KINDS}. */
  public Kinds kinds() {
    return grant.kinds();
  }

  public Role role() {
    return grant.role();
  }

  @Nullable Instant tokenExpires() {
    return grant.expires();
  }

  String tokenName() {
    return grant.name();
  }

  /**
   * Refuses if the token has been revoked or has expired since, and logs the read again. A reply
   * that goes on sending calls this as it does.
   */
  public void checkTokenAgain() throws ApiException {
    check.admit(this);
  }

  /** The last segment of the path. */
  public String lastSegment() {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  public Hash lastSegmentAsHash() throws ApiException {
    return hash("The hash", lastSegment());
  }

  public @Nullable String text(String name) throws ApiException {
    List<String> values = parameters.get(name);
    if (values == null) {
      return null;
    }
    if (values.size() > 1) {
      throw ApiException.badRequest("Give " + name + " once.");
    }
    return values.getFirst();
  }

  /** Every value of a parameter that may be repeated. */
  List<String> texts(String name) {
    return parameters.getOrDefault(name, List.of());
  }

  public boolean flag(String name) throws ApiException {
    return switch (text(name)) {
      case null -> false;
      case "false" -> false;
      case "true", "" -> true;
      default -> throw ApiException.badRequest(name + " must be true or false.");
    };
  }

  /** A whole number from 0 to {@code max}. */
  public @Nullable Long number(String name, long max) throws ApiException {
    String text = text(name);
    return text == null ? null : number(name, text, max);
  }

  public long requiredNumber(String name, long max) throws ApiException {
    return number(name, String.valueOf(text(name)), max);
  }

  static long number(String name, String text, long max) throws ApiException {
    try {
      long value = Long.parseLong(text);
      if (value >= 0 && value <= max) {
        return value;
      }
    } catch (NumberFormatException e) {
      // Refused below, in the same words as a number out of range.
    }
    throw ApiException.badRequest(name + " must be a whole number from 0 to " + max + ".");
  }

  public @Nullable Hash hash(String name) throws ApiException {
    String text = text(name);
    return text == null ? null : hash(name, text);
  }

  static Hash hash(String name, String text) throws ApiException {
    if (!text.matches("[0-9a-f]{64}")) {
      throw ApiException.badRequest(name + " must be 64 lower-case hex digits.");
    }
    return Hash.fromHex(text);
  }

  /** The header with which a client of server-sent events goes on. */
  @Nullable String lastEventId() {
    return lastEventId == null || lastEventId.isEmpty() ? null : lastEventId;
  }

  String bodyText() {
    return new String(body, UTF_8);
  }

  /** Decodes the whole body, which {@code what} describes for the error. */
  public <T> T body(String what, Function<Decoder, T> reader) throws ApiException {
    try {
      return Decoder.whole(body, reader);
    } catch (MalformedException e) {
      throw ApiException.badRequest("The body is not " + what + ": " + e.getMessage());
    }
  }
}
