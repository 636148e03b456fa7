package muster.hub.api;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** The body of a long reply, which breaks off soon after its token is revoked or expires. */
final class WhileAllowed extends FilterOutputStream {
  private static final int BYTES_BETWEEN_CHECKS = 128 << 10;

  private final Request request;
  private long uncheckedBytes;

  WhileAllowed(OutputStream out, Request request) {
    super(out);
    this.request = request;
  }

  @Override
  public void write(int value) throws IOException {
    count(1);
    out.write(value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    count(length);
    out.write(bytes, offset, length);
  }

  private void count(int bytes) throws IOException {
    uncheckedBytes += bytes;
    if (uncheckedBytes >= BYTES_BETWEEN_CHECKS) {
      uncheckedBytes = 0;
      request.checkTokenAgain();
    }
  }
}
