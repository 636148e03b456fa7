package muster.hub.read;

import java.util.Base64;
import muster.client.read.ApiException;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.merge.Filter;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import org.jspecify.annotations.Nullable;

/**
 * Where the next page starts, and what all pages share: the proof's frontier, and the times into
 * which a filter's ages were turned.
 */
record Cursor(
    SharedProof.Name proof, Place after, @Nullable Long afterMillis, @Nullable Long beforeMillis) {
  private static final int VERSION = 2;

  /** The text that asks for the next page, if there is one. */
  static @Nullable String after(SharedProof.Name proof, Answered page) {
    Place last = page.next();
    if (last == null) {
      return null;
    }
    Filter filter =
        Query.decode(page.query()) instanceof Query.Select select ? select.filter() : Filter.NONE;
    return new Cursor(proof, last, filter.afterMillis(), filter.beforeMillis()).text();
  }

  static Cursor parse(String text) throws ApiException {
    try {
      return Decoder.whole(
          Base64.getUrlDecoder().decode(text),
          in -> {
            in.version(VERSION, "a cursor");
            return new Cursor(
                new SharedProof.Name(Hash.read(in), in.bool()), Place.read(in), time(in), time(in));
          });
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest("That is no cursor. Pass the one from the page before, as is.");
    }
  }

  private static @Nullable Long time(Decoder in) {
    return in.remaining() == 0 ? null : in.optional(Decoder::i64);
  }

  String text() {
    Encoder out = new Encoder().u8(VERSION).hash(proof.hash()).bool(proof.historical());
    after.write(out);
    if (afterMillis != null || beforeMillis != null) {
      out.optional(afterMillis, (millis, to) -> to.i64(millis));
      out.optional(beforeMillis, (millis, to) -> to.i64(millis));
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toByteArray());
  }
}
