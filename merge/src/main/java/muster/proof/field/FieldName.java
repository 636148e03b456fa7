package muster.proof.field;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.regex.Pattern;
import muster.proof.codec.MalformedException;

/** The names that a question gives fields. Some stand for a row's key, or for a part of it. */
public final class FieldName {
  public static final int MAX_BYTES = 256;

  /** Stands for the place in a list of what rows lack. */
  public static final String PLACE = "@place";

  private static final String KEY = "@key";
  private static final Pattern OF_KEY = Pattern.compile("@key(\\.[1-9])?");

  private FieldName() {}

  public static boolean isOfKey(String field) {
    return field.startsWith(KEY) && OF_KEY.matcher(field).matches();
  }

  /** What a field that {@link #isOfKey} holds. A key's parts lie between its slashes. */
  public static JsonNode inKey(String key, String field) {
    if (field.equals(KEY)) {
      return TextNode.valueOf(key);
    }
    String[] parts = key.split("/", -1);
    int index = field.charAt(field.length() - 1) - '1';
    return index < parts.length ? TextNode.valueOf(parts[index]) : MissingNode.getInstance();
  }

  public static void check(String field) {
    byte[] bytes = field.getBytes(UTF_8);
    MalformedException.require(
        !field.isEmpty() && bytes.length <= MAX_BYTES && new String(bytes, UTF_8).equals(field),
        "a field's name is Unicode text of 1 to " + MAX_BYTES + " bytes");
    MalformedException.require(!field.equals(PLACE), "@place is no field; use near");
  }
}
