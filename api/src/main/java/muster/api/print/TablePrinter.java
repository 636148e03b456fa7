package muster.api.print;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** Prints an answer as rows. What it has written is whole only once it has finished. */
public interface TablePrinter extends Closeable {
  void print(JsonNode result) throws IOException;

  void finish() throws IOException;

  /** What to tell the user once all rows are out. */
  List<String> notes();

  @Override
  default void close() throws IOException {}
}
