package muster.client.read;

import java.io.IOException;
import java.io.InputStream;

/** A reply that is the same at every hub. If it breaks off, the rest comes from the next. */
final class ResumedReply extends ReplyStream {
  interface Source {
    InputStream open() throws IOException;
  }

  private final Source source;
  private long givenBytes;
  private int retries;

  ResumedReply(Source source) throws IOException {
    super(source.open());
    this.source = source;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    for (long knownBytes = 0; ; knownBytes = givenBytes) {
      try {
        in.skipNBytes(knownBytes);
        int count = in.read(into, offset, length);
        givenBytes += Math.max(0, count);
        return count;
      } catch (BrokenReplyException e) {
        if (retries++ >= BrokenReplyException.MAX_RETRIES) {
          throw e;
        }
        in.close();
        in = source.open();
      }
    }
  }
}
