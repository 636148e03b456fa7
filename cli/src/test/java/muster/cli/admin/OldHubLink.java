package muster.cli.admin;

import java.io.IOException;
import java.util.List;
import muster.client.unit.Connector;
import muster.protocol.wire.Message;
import muster.protocol.wire.PreviousRelease;
import muster.protocol.wire.Wire;

/** A link to a hub that says it runs that version. It notes what is sent. */
record OldHubLink(String version, Connector.Link real, List<Message> sent)
    implements Connector.Link {
  @Override
  public boolean isOutdated() {
    return PreviousRelease.isAfter(version);
  }

  @Override
  public void send(List<byte[]> frames) throws IOException {
    frames.forEach(frame -> sent.add(Wire.decode(frame)));
    real.send(frames);
  }

  @Override
  public byte[] receive() throws IOException {
    return real.receive();
  }

  @Override
  public void close() throws IOException {
    real.close();
  }
}
