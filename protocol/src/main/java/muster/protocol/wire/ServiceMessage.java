package muster.protocol.wire;

import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.transport.circuit.TrafficClass;

/** Between the services that run beside two hubs' state machines, which only pass these on. */
public sealed interface ServiceMessage extends Message {
  /** A message that goes by a route, signed so that no hub on the way can forge or change it. */
  record Envelope(Message content, Signature signature) implements ServiceMessage {
    public static byte[] signed(Hash cluster, int from, int to, Message content) {
      return Domain.ENVELOPE
          .begin(cluster)
          .varint(from)
          .varint(to)
          .hash(Hash.of(Wire.encode(content)))
          .toByteArray();
    }

    @Override
    public void write(Encoder out) {
      Wire.write(content, out);
      signature.write(out);
    }

    @Override
    public TrafficClass trafficClass(int bytes) {
      return content.trafficClass(bytes - ENVELOPE_BYTES);
    }

    private static final int ENVELOPE_BYTES = 70;
  }

  /** Asks how a hub is, for an operator at another. */
  record AskHealth(long id) implements ServiceMessage {
    @Override
    public void write(Encoder out) {
      out.i64(id);
    }
  }

  /** The answer, as the JSON of the HTTP API. */
  record TellHealth(long id, String json) implements ServiceMessage {
    static final int MAX_BYTES = 4 << 10;

    @Override
    public void write(Encoder out) {
      out.i64(id).text(json);
    }
  }
}
