package muster.hub.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLDecoder;
import muster.proof.codec.MalformedException;
import muster.proof.codec.Utf8Text;

/** Reads the path and parameters of a request, at hubs and units alike. */
public final class RequestTarget {
  private static final String NOT_UTF_8 = "The URL's % escapes are not UTF-8. Write é as %C3%A9.";

  private RequestTarget() {}

  /** Throws {@link MalformedException} where Netty alone would garble a name. */
  public static QueryStringDecoder decode(String uri) {
    MalformedException.require(
        uri.chars().allMatch(c -> c < 0x80),
        "Percent-encode the characters of the URL that are not ASCII.");
    try {
      String _ = Utf8Text.decode(URLDecoder.decode(uri, ISO_8859_1).getBytes(ISO_8859_1));
      var target = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri);
      String _ = target.path();
      var _ = target.parameters();
      return target;
    } catch (MalformedException _) {
      throw new MalformedException(NOT_UTF_8);
    } catch (IllegalArgumentException _) {
      throw new MalformedException("The URL has a bad % escape. Write a plain % as %25.");
    }
  }
}
