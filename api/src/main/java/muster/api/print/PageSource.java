package muster.api.print;

import java.io.IOException;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;

/** Whatever answers questions: a hub, near or far, or an export. Any thread may ask. */
public interface PageSource {
  /** One page of an answer. */
  Reading query(Question question, ReadOptions options) throws IOException;
}
