package muster.cli.write;

import java.io.IOException;
import java.util.List;
import muster.client.decision.Dispatcher;
import muster.client.outbox.Outbox;
import muster.proof.log.FieldRecord;

/** A dispatcher's log, whoever has the unit open. */
public record CourierLog(Courier courier) implements Dispatcher.OwnLog {
  @Override
  public Outbox.Span append(List<FieldRecord> records) throws IOException {
    try (Spool spool = new Spool(courier.folder().path())) {
      for (FieldRecord record : records) {
        spool.add(record);
      }
      return courier.append(spool);
    }
  }

  @Override
  public void send() throws IOException {
    courier.outlet();
  }
}
