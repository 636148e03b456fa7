package muster.client.table;

import java.io.IOException;
import java.io.InputStream;

/** A table's file, which can be read more than once. */
public interface TableBytes {
  InputStream open() throws IOException;
}
