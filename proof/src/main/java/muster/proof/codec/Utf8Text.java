package muster.proof.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Decodes what users send. A lenient decoder would make another key of one with a bad byte. */
public final class Utf8Text {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private Utf8Text() {}

  /** The text without its byte order mark. Throws {@link MalformedException} if it is not UTF-8. */
  public static String decode(byte[] bytes) {
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (CharacterCodingException _) {
      throw new MalformedException("it is not UTF-8 text; save or send it as UTF-8");
    }
  }
}
