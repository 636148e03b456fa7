package muster.client.table;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.util.function.IntPredicate;
import org.apache.commons.io.input.CharacterFilterReader;

/** A table's file, which can be read more than once. */
public interface TableBytes {
  InputStream open() throws IOException;

  /**
   * Bytes that are not of the encoding are an error. A byte-order mark is dropped at the start of
   * any line, since files that were joined together have one each.
   */
  default Reader text(Charset encoding) throws IOException {
    int[] last = {'\n'};
    IntPredicate isMark =
        next -> {
          boolean isDropped = next == '\uFEFF' && (last[0] == '\n' || last[0] == '\r');
          last[0] = isDropped ? last[0] : next;
          return isDropped;
        };
    return new BufferedReader(
        new CharacterFilterReader(new InputStreamReader(open(), encoding.newDecoder()), isMark),
        1 << 16);
  }
}
