package muster.client.read;

import java.io.IOException;
import java.io.InputStream;

/** Unlike a {@code FilterInputStream}, it takes every read and skip through one method. */
abstract class ReplyStream extends InputStream {
  InputStream in;

  ReplyStream(InputStream in) {
    this.in = in;
  }

  @Override
  public abstract int read(byte[] into, int offset, int length) throws IOException;

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
